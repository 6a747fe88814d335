//! `tidewater keygen`: a new private key, and the public contribution that goes with it.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_node::{KeyFile, KeyUse, NodeConfig};
use tidewater_settings::{TokenKey, create_folder};
use tidewater_types::contribution::check_name;
use tidewater_types::{Contribution, PublicKey, Role as Offer, SecretKey};

use super::ticket;
use crate::contribution::{self, Addresses};
use crate::files::{cannot_write, refuse_to_replace};
use crate::output::{Failure, Format};

#[derive(clap::Subcommand)]
pub enum Role {
    /// Makes a validator's folder, with its key and its contribution to the genesis.
    Validator {
        #[command(flatten)]
        addresses: Addresses,
        #[command(flatten)]
        options: Options,
    },
    /// Makes a venue's folder, with its key and its contribution to the genesis.
    Venue {
        #[command(flatten)]
        options: Options,
    },
    /// Makes a councillor's folder, with its key and its contribution to the genesis.
    Councillor {
        #[command(flatten)]
        options: Options,
    },
    /// Makes an auditor's folder. Its key reads all of a private chain, and can move nothing.
    Auditor {
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct Options {
    /// The folder. It is made if there is none.
    dir: PathBuf,
    /// What the other members will see you called.
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    /// Mark the key as a test key, which a real chain refuses.
    #[arg(long)]
    test: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    token: InToken,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A venue's or a councillor's key in an HSM")]
struct InToken {
    /// The HSM's PKCS #11 library. The key is made in the token, and never leaves it.
    #[arg(long, value_name = "MODULE", requires = "token")]
    pkcs11: Option<PathBuf>,
    /// The token's label.
    #[arg(long, value_name = "LABEL", requires = "pkcs11")]
    token: Option<String>,
    /// Use the Ed25519 key pair that has this label, and make none.
    #[arg(long, value_name = "LABEL", requires = "pkcs11")]
    existing_key: Option<String>,
    /// A file that has the token's PIN, now and whenever the key is used [default: $TIDEWATER_PIN].
    #[arg(long, value_name = "FILE", requires = "pkcs11")]
    pin_file: Option<PathBuf>,
}

impl InToken {
    fn key(&self, offer: &Offer) -> Result<Option<(SecretKey, TokenKey)>, Failure> {
        let (Some(module), Some(token)) = (&self.pkcs11, self.token.clone()) else {
            return Ok(None);
        };
        let failure = |why: &dyn fmt::Display| Failure::new("bad_key", why);
        if matches!(offer, Offer::Validator { .. }) {
            return Err(failure(&"a validator's key cannot be in a token; leave out --pkcs11"));
        }
        let absolute = |path: &PathBuf| std::path::absolute(path).map_err(|why| failure(&why));
        let fresh = || format!("tidewater-{}-{:08x}", offer.name(), rand::random::<u32>());
        let place = TokenKey {
            module: absolute(module)?,
            token,
            label: self.existing_key.clone().unwrap_or_else(fresh),
            pin_file: self.pin_file.as_ref().map(absolute).transpose()?,
        };
        let key = if self.existing_key.is_some() { place.find() } else { place.generate() };
        Ok(Some((key.map_err(|why| failure(&why))?, place)))
    }
}

#[derive(Serialize)]
struct Generated {
    public_key: PublicKey,
    key_file: PathBuf,
    contribution: PathBuf,
    #[serde(skip)]
    is_in_token: bool,
}

impl fmt::Display for Generated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Public key   {}", self.public_key)?;
        let (label, advice) = match self.is_in_token {
            true => ("Key's place", "it holds no key: use the token's own backup"),
            false => ("Keep secret", "back it up: it cannot be recovered"),
        };
        writeln!(f, "{label}  {} ({advice})", self.key_file.display())?;
        write!(f, "Hand over    {}", self.contribution.display())
    }
}

pub fn run(role: Role) -> ExitCode {
    let (options, offer) = match role {
        Role::Validator { addresses, options } => (options, addresses.role()),
        Role::Venue { options } => (options, Offer::Venue),
        Role::Councillor { options } => (options, Offer::Councillor),
        Role::Auditor { options } => (options, Offer::Auditor),
    };
    options.format.finish(generate(&options, offer))
}

fn generate(options: &Options, offer: Offer) -> Result<Generated, Failure> {
    let Options { dir, name, test, token, .. } = options;
    check_name("--name", name).map_err(|flaw| Failure::new("bad_name", flaw))?;
    let key_file = dir.join(offer.name()).with_extension("key");
    let contribution = key_file.with_extension("toml");
    refuse_to_replace(&key_file)?;
    refuse_to_replace(&contribution)?;

    let mut secret = KeyFile::generate(if *test { KeyUse::Test } else { KeyUse::Real });
    let in_token = token.key(&offer)?;
    secret.key = in_token.as_ref().map_or(secret.key, |(key, _)| key.clone());
    let public_key = secret.key.public();
    let unsigned = Contribution::unsigned(public_key.clone(), secret.usage, offer);
    let unsigned = Contribution { name: name.into(), ..unsigned };
    let public = secret.key.signing(|key| unsigned.signed_by(key))?;

    create_folder(dir, 0o700).map_err(|error| cannot_write(dir, error))?;
    let data_dir = dir.join(NodeConfig::default().data_dir);
    if !test && matches!(public.role, Offer::Validator { .. }) {
        ticket::demand_births(&data_dir)?;
    }
    let is_in_token = in_token.is_some();
    match in_token {
        Some((_, place)) => secret.save_place(&key_file, place)?,
        None => secret.save(&key_file)?,
    }
    if let Offer::Validator { .. } = public.role {
        ticket::issue(&data_dir, &public_key)?;
    }
    contribution::save(&contribution, &public)?;
    Ok(Generated { public_key, key_file, contribution, is_in_token })
}
