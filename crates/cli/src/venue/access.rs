//! `tidewater delegate`, `credential` and `certificate`: what other programs need to reach the API.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_api::authority_pem;
use tidewater_node::{KeyFile, KeyUse, wall_clock};
use tidewater_types::api::{Delegation, Identity, Signer};
use tidewater_types::{Chain, Timestamp, ValidatorId, VenueId};

use super::Genesis;
use crate::output::{Failure, Format};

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
    /// How long the read key works. It cannot be taken back sooner.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3660))]
    days: u64,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct CredentialOptions {
    #[command(flatten)]
    validator: ValidatorOptions,
    /// A venue's key file, or a read key's.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The validator's time, if it has said that this machine's will not do.
    #[arg(long, value_name = "MS")]
    now: Option<u64>,
}

#[derive(clap::Args)]
pub struct ValidatorOptions {
    /// The validator's number.
    validator: u16,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Delegated {
    key_file: PathBuf,
    venue: VenueId,
    valid_until: Timestamp,
    #[serde(skip)]
    days: u64,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Text {
    Authorization(String),
    Pem(String),
}

pub fn delegate(options: &DelegateOptions) -> ExitCode {
    options.format.finish(make_read_key(options))
}

pub fn credential(CredentialOptions { validator, key, now }: &CredentialOptions) -> ExitCode {
    validator.print(|chain, id| {
        let identity = KeyFile::load_identity(key, chain)?;
        let now = now.map_or_else(wall_clock, Timestamp);
        let credential = identity.credential(chain, id, now, rand::random());
        // A lying validator's page may have asked for another's.
        let api = chain.genesis().validators[id.index()].api.escape_debug();
        eprintln!("Show this only to {api}. Anyone else could call that validator in your name.");
        Ok(Text::Authorization(credential.to_string()))
    })
}

pub fn certificate(options: &ValidatorOptions) -> ExitCode {
    options.print(|chain, id| Ok(Text::Pem(authority_pem(chain, id).expect("it is a validator"))))
}

fn make_read_key(options: &DelegateOptions) -> Result<Delegated, Failure> {
    let chain = options.genesis.load()?;
    let key = KeyFile::load_for(&options.key, &chain)?;
    let identity = Identity::venue(&chain, key.clone());
    let Some(&Signer::Venue(venue)) = identity.as_ref().map(Identity::signer) else {
        let message = format!("{} is not the key of a venue in the genesis", options.key.display());
        return Err(Failure::new("unknown_venue", message));
    };
    let mut file = KeyFile::generate(KeyUse::Real);
    let valid_until = wall_clock() + options.days * DAY_MS;
    file.delegation = Some(Delegation::sign(&chain, (venue, &key), file.key.public(), valid_until));
    file.save(&options.file)?;
    Ok(Delegated { key_file: options.file.clone(), venue, valid_until, days: options.days })
}

impl ValidatorOptions {
    fn print(&self, text: impl FnOnce(&Chain, ValidatorId) -> Result<Text, Failure>) -> ExitCode {
        let id = ValidatorId(self.validator);
        self.format.finish(self.genesis.load().and_then(|chain| {
            if !chain.committee().contains(id) {
                let message = format!("there is no validator {id}; they are numbered from 0");
                return Err(Failure::new("not_in_genesis", message));
            }
            text(&chain, id)
        }))
    }
}

impl fmt::Display for Delegated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, Self { venue, days, .. }) = (self.key_file.display(), self);
        write!(f, "{file} can read as venue {venue} for {days} days, and can move nothing.")
    }
}

impl fmt::Display for Text {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Authorization(value) => write!(f, "Authorization: {value}"),
            Self::Pem(pem) => f.write_str(pem.trim_end()),
        }
    }
}
