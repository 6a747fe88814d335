//! `tidewater delegate`, `client-certificate` and `certificate`: what other programs need to reach
//! the API.

use std::fmt;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use serde::Serialize;
use tidewater_api::authority_pem;
use tidewater_client::tls::expose_pem;
use tidewater_client::{Error, venue_of};
use tidewater_node::{KeyFile, KeyUse, wall_clock};
use tidewater_settings::FileKind;
use tidewater_types::api::{Delegation, Identity};
use tidewater_types::{Chain, Timestamp, ValidatorId, VenueId};

use super::desk::load_venue_key;
use crate::chain::Genesis;
use crate::output::{Failure, Format};

const CLIENT_CERTIFICATE: FileKind = FileKind::new("client certificate", "bad_certificate");
const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct DelegateOptions {
    /// The read key's file, which must not exist yet.
    file: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    /// The venue's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How long the read key works, unless you revoke it sooner.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3660))]
    days: u64,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct ClientCertificateOptions {
    /// The file to write, which must not exist yet. It holds the private key too.
    file: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    /// A read key's file. A venue's own key is needed only to hand in batches.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct ValidatorOptions {
    /// The validator's number.
    validator: u16,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    pub(super) format: Format,
}

#[derive(Serialize)]
struct Delegated {
    key_file: PathBuf,
    venue: VenueId,
    valid_until: Timestamp,
    revoking_id: u64,
    #[serde(skip)]
    days: u64,
    /// False if no quorum confirmed the epoch, so that an unknown hand-over may have ended the key.
    current: bool,
}

#[derive(Serialize)]
struct Authority {
    pem: String,
}

#[derive(Serialize)]
struct Certified {
    certificate_file: PathBuf,
}

pub fn delegate(options: &DelegateOptions) -> ExitCode {
    options.format.finish(make_read_key(options))
}

pub fn client_certificate(options: &ClientCertificateOptions) -> ExitCode {
    options.format.finish(write_client_certificate(options))
}

pub fn certificate(options: &ValidatorOptions) -> ExitCode {
    options.format.finish(options.load().and_then(|(chain, id)| {
        crate::chain::known_validator(&chain, id)?;
        Ok(Authority { pem: authority_pem(&chain, id).expect("it is a validator") })
    }))
}

fn write_client_certificate(options: &ClientCertificateOptions) -> Result<Certified, Failure> {
    let chain = options.genesis.load()?;
    KeyFile::load_in_memory(&options.key, &chain)?;
    let pem = expose_pem(&chain, &crate::chain::load_identity(&options.key, &chain)?);
    (File::options().write(true).create_new(true).mode(0o600).open(&options.file))
        .and_then(|mut file| file.write_all(pem.as_bytes()))
        .map_err(|error| CLIENT_CERTIFICATE.error(&options.file, error))?;
    Ok(Certified { certificate_file: options.file.clone() })
}

fn make_read_key(options: &DelegateOptions) -> Result<Delegated, Failure> {
    let chain = options.genesis.load()?;
    let (venue, key) = load_venue_key(&options.key, None, &chain, crate::chain::read_timeout())?;
    let identity = Identity::venue(&chain, key.clone());
    // A give-up ends the read keys that do not name it.
    let current = crate::chain::block_on(async {
        let client = crate::chain::client_of(&chain, identity)?;
        if let Err(refused @ Error::NotAdmitted(_)) = client.ask_for_hand_overs().await {
            return Err(refused.into());
        }
        client.follow_epochs().await?;
        venue_of(&chain, &key.public())?;
        Ok(client.knows_newest_epoch())
    })?;
    let mut file = KeyFile::generate(KeyUse::Real);
    let valid_until = wall_clock() + options.days * DAY_MS;
    let delegate = |key: &_| Delegation::sign(&chain, (venue, key), file.key.public(), valid_until);
    let revoking_id = file.delegation.insert(key.signing(delegate)?).revoking_id();
    file.save(&options.file)?;
    Ok(Delegated {
        key_file: options.file.clone(),
        venue,
        valid_until,
        revoking_id,
        days: options.days,
        current,
    })
}

impl ValidatorOptions {
    pub(super) fn load(&self) -> Result<(Arc<Chain>, ValidatorId), Failure> {
        Ok((self.genesis.load()?, ValidatorId(self.validator)))
    }
}

impl fmt::Display for Delegated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, Self { venue, days, revoking_id, .. }) = (self.key_file.display(), self);
        writeln!(f, "{file} can read as venue {venue} for {days} days, and can move nothing.")?;
        if !self.current {
            writeln!(
                f,
                "No quorum answered. If a hand-over has ended the read keys, repeat with --epochs."
            )?;
        }
        write!(f, "To revoke it sooner, run `tidewater withdraw --id {revoking_id}` as that venue.")
    }
}

impl fmt::Display for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.pem.trim_end())
    }
}

impl fmt::Display for Certified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let file = self.certificate_file.display();
        write!(f, "Wrote {file}. It holds the private key, so guard it as you do the key file.")
    }
}
