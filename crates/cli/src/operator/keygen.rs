//! `tidewater keygen`: a new private key, and the public contribution that goes with it.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use tidewater_node::{KeyFile, KeyUse, NodeConfig};
use tidewater_settings::create_folder;
use tidewater_types::contribution::check_name;
use tidewater_types::{Contribution, PublicKey, Role as Offer};

use super::contribution::{self, Addresses};
use super::{cannot_write, refuse_to_replace, ticket};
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
    Venue(Options),
    /// Makes a councillor's folder, with its key and its contribution to the genesis.
    Councillor {
        /// What the other members will see you called.
        #[arg(long, default_value = "", hide_default_value = true)]
        name: String,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct Options {
    /// The folder. It is made if there is none.
    dir: PathBuf,
    /// Mark the key as a test key, which a real chain refuses.
    #[arg(long)]
    test: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Generated {
    public_key: PublicKey,
    key_file: PathBuf,
    contribution: PathBuf,
}

impl fmt::Display for Generated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Public key   {}", self.public_key)?;
        writeln!(
            f,
            "Keep secret  {} (back it up: it cannot be replaced)",
            self.key_file.display()
        )?;
        write!(f, "Hand over    {}", self.contribution.display())
    }
}

pub fn run(role: Role) -> ExitCode {
    match role {
        Role::Validator { addresses, options } => {
            options.format.finish(generate(&options, addresses.role(), ""))
        }
        Role::Venue(options) => options.format.finish(generate(&options, Offer::Venue, "")),
        Role::Councillor { name, options } => {
            options.format.finish(generate(&options, Offer::Councillor, &name))
        }
    }
}

fn generate(
    Options { dir, test, .. }: &Options,
    offer: Offer,
    name: &str,
) -> Result<Generated, Failure> {
    check_name("--name", name).map_err(|flaw| Failure::new("bad_name", flaw))?;
    let secret = KeyFile::generate(if *test { KeyUse::Test } else { KeyUse::Real });
    let public_key = secret.key.public();
    let unsigned = Contribution::unsigned(public_key.clone(), secret.usage, offer);
    let public = Contribution { name: name.into(), ..unsigned }.signed_by(&secret.key);
    let key_file = dir.join(public.role.name()).with_extension("key");
    let contribution = key_file.with_extension("toml");
    refuse_to_replace(&key_file)?;
    refuse_to_replace(&contribution)?;

    create_folder(dir, 0o700).map_err(|error| cannot_write(dir, error))?;
    let data_dir = dir.join(NodeConfig::default().data_dir);
    if !test && matches!(public.role, Offer::Validator { .. }) {
        ticket::demand_births(&data_dir)?;
    }
    secret.save(&key_file)?;
    if let Offer::Validator { .. } = public.role {
        ticket::issue(&data_dir, &public_key)?;
    }
    contribution::save(&contribution, &public)?;
    Ok(Generated { public_key, key_file, contribution })
}
