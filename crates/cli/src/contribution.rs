//! The file of a [`Contribution`], which a member hands to whoever assembles the genesis.

use std::path::Path;

use serde::Deserialize;
use tidewater_node::FileKind;
use tidewater_types::contribution::{api_host_and_port, can_be_dialled, host_and_port};
use tidewater_types::{Contribution, Flaw, KeyUse, PublicKey, Role, Signature};

use crate::files::write_new;
use crate::output::Failure;

const CONTRIBUTION: FileKind = FileKind::new("contribution", "bad_contribution");

/// The file's keys. Serde would read a tagged enum through a buffer that has no lines.
#[derive(Deserialize)]
struct Written {
    role: RoleName,
    #[serde(rename = "use")]
    usage: KeyUse,
    key: PublicKey,
    address: Option<String>,
    api: Option<String>,
    #[serde(default)]
    serial: u64,
    #[serde(default)]
    name: String,
    free_from: Option<u64>,
    signature: Signature,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum RoleName {
    Validator,
    Venue,
    Councillor,
    Auditor,
}

impl Written {
    fn check(self) -> Result<Contribution, Flaw> {
        let Self { role, usage, key, address, api, serial, name, free_from, signature } = self;
        let advice = "is from an earlier release: ids are no longer freed, so make a new key";
        Flaw::unless(free_from.is_none(), "free_from", advice)?;
        if !matches!(role, RoleName::Validator) {
            Flaw::unless(address.is_none(), "address", "is for validators only")?;
            Flaw::unless(api.is_none(), "api", "is for validators only")?;
        }
        let role = match role {
            RoleName::Validator => Role::Validator {
                address: address.unwrap_or_default(),
                api: api.unwrap_or_default(),
            },
            RoleName::Venue => Role::Venue,
            RoleName::Councillor => Role::Councillor,
            RoleName::Auditor => Role::Auditor,
        };
        let contribution = Contribution { role, usage, key, serial, name, free_from, signature };
        contribution.check().map(|()| contribution)
    }
}

/// Reads a contribution that its key has signed.
pub fn load(path: &Path) -> Result<Contribution, Failure> {
    Ok(CONTRIBUTION.load(path, Written::check)?)
}

pub fn save(path: &Path, contribution: &Contribution) -> Result<(), Failure> {
    let text = toml::to_string(contribution).expect("a few strings are valid TOML");
    let heading = "# A contribution to a genesis. It is public, and signed, so do not edit it.";
    write_new(path, &format!("{heading}\n{text}"))
}

pub fn refuse(path: &Path, problem: &str) -> Failure {
    CONTRIBUTION.error(path, problem).into()
}

/// Where a validator is reached.
#[derive(clap::Args)]
pub struct Addresses {
    /// Where other validators will connect.
    #[arg(long, value_name = "HOST:PORT", value_parser = peer_address)]
    address: String,
    /// Where venues will reach the API, as HOST:PORT. That means TLS, which http://HOST:PORT
    /// turns off for a test chain or on loopback.
    #[arg(long, value_name = "URL", value_parser = api_url)]
    api: String,
}

impl Addresses {
    pub fn role(&self) -> Role {
        Role::Validator { address: self.address.clone(), api: self.api.clone() }
    }
}

fn peer_address(text: &str) -> Result<String, String> {
    let is_sound = host_and_port(text).is_some_and(|(host, _)| can_be_dialled(host));
    is_sound.then(|| text.into()).ok_or_else(|| format!("{text:?} is not host:port"))
}

/// With no scheme, it is `https`.
pub fn api_url(text: &str) -> Result<String, String> {
    let url = if text.contains("://") { text.into() } else { format!("https://{text}") };
    let is_sound = api_host_and_port(&url).is_some_and(|(host, _)| can_be_dialled(host));
    is_sound.then_some(url).ok_or_else(|| format!("{text:?} is not https://host:port"))
}
