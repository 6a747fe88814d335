//! A validator that moves signs its new addresses, and everyone else puts them in their genesis.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tidewater_node::{KeyFile, load_chain, save_genesis, wall_clock};
use tidewater_settings::load_epochs;
use tidewater_types::{Chain, Contribution, PublicKey, Role, ValidatorEntry, ValidatorId};

use super::checked;
use crate::contribution::{self, Addresses, refuse};
use crate::operator::setup::validator_of;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Move {
    /// The validator's key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    addresses: Addresses,
    /// The genesis, whose name for the validator is signed again [default: the one beside the key]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A number above that of its last move. By default it is the time, in milliseconds since 1970.
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..1 << 53))]
    serial: Option<u64>,
    /// Where to write the new contribution.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    pub format: Format,
}

#[derive(clap::Args)]
pub struct Update {
    /// The genesis file, which is replaced. Its chain id stays the same.
    genesis: PathBuf,
    /// The new contribution of the validator that has moved.
    contribution: PathBuf,
    /// The chain's hand-overs, if it takes the address of a founder that has left [default: any
    /// epochs.json beside the genesis].
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Signed {
    contribution: PathBuf,
}

#[derive(Serialize)]
pub struct Updated {
    validator: ValidatorId,
    before: ValidatorEntry,
    after: ValidatorEntry,
    /// The founder whose address it has taken.
    #[serde(skip_serializing_if = "Option::is_none")]
    takes_over_from: Option<ValidatorId>,
}

pub fn sign(options: &Move) -> Result<Signed, Failure> {
    let KeyFile { key, usage, .. } = KeyFile::load(&options.key)?;
    let serial = options.serial.unwrap_or_else(|| wall_clock().0);
    let beside = Some(options.key.with_file_name("genesis.toml")).filter(|path| path.exists());
    let chain = options.genesis.clone().or(beside).map(|path| load_chain(&path)).transpose()?;
    let name = chain.map(|chain| name_of(&chain, &key.public())).unwrap_or_default();
    let unsigned = Contribution::unsigned(key.public(), usage, options.addresses.role());
    let moved = Contribution { serial, name, ..unsigned }.signed_by(&key);
    contribution::save(&options.out, &moved)?;
    Ok(Signed { contribution: options.out.clone() })
}

fn name_of(chain: &Chain, key: &PublicKey) -> String {
    let member = chain.charter().members().find(|member| member.key == *key);
    member.map(|member| member.name.clone()).unwrap_or_default()
}

pub fn update(options: &Update) -> Result<Updated, Failure> {
    let chain = load_chain(&options.genesis)?;
    let Contribution { role, key, serial, name, signature, .. } =
        contribution::load(&options.contribution)?;
    let Role::Validator { address, api } = role else {
        return Err(refuse(&options.contribution, "it is a venue's, and a venue has no address"));
    };
    let (validator, mut genesis) = (validator_of(&chain, &key)?, chain.genesis().clone());
    if name != name_of(&chain, &key) {
        let problem = "it lacks the validator's name. Its operator must run `genesis move` again, \
                       with --genesis";
        return Err(refuse(&options.contribution, problem));
    }
    let after = ValidatorEntry { key, address, api };
    let takes_over_from = former_holder(options, &chain, &after)?;
    let before = std::mem::replace(&mut genesis.validators[validator.index()], after.clone());
    let last = genesis.signatures.serial(validator.index());
    // A test chain may have no signatures, and then anyone can edit its addresses.
    if !genesis.signatures.is_empty() {
        if serial < last || serial == last && after != before {
            let problem = format!(
                "it is no newer than what the genesis has for validator {validator}. If that has \
                 moved again, its operator must run `genesis move` with a --serial above {last}"
            );
            return Err(refuse(&options.contribution, &problem));
        }
        genesis.signatures.put_validator(validator.index(), signature, serial);
    }
    let moved = checked(genesis)?;
    assert_eq!(moved.id(), chain.id(), "the chain id leaves addresses out");
    save_genesis(&options.genesis, moved.genesis())?;
    Ok(Updated { validator, before, after, takes_over_from })
}

/// Another founder that has one of the `moved` addresses. It fails unless each such one has left.
fn former_holder(
    options: &Update,
    chain: &Chain,
    moved: &ValidatorEntry,
) -> Result<Option<ValidatorId>, Failure> {
    let mut holder = None;
    for (id, other) in (0..=u16::MAX).map(ValidatorId).zip(&chain.genesis().validators) {
        if other.key == moved.key || other.address != moved.address && other.api != moved.api {
            continue;
        }
        let beside = Some(options.genesis.with_file_name("epochs.json")).filter(|it| it.exists());
        options.epochs.iter().chain(&beside).try_for_each(|path| load_epochs(path, chain))?;
        if chain.latest().charter().validator_of(&other.key).is_some() {
            let problem = format!(
                "the new address is given twice, since validator {id} has it too. If that one has \
                 left, pass the chain's hand-overs as --epochs"
            );
            return Err(Failure::new("bad_genesis", problem));
        }
        holder = Some(id);
    }
    Ok(holder)
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let file = self.contribution.display();
        write!(f, "Hand {file} to every member, for `tidewater genesis update`.")
    }
}

impl fmt::Display for Updated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = |entry: &ValidatorEntry| {
            format!("{}, API {}", entry.address.escape_debug(), entry.api.escape_debug())
        };
        writeln!(f, "Validator {} was at {}.", self.validator, place(&self.before))?;
        write!(f, "It is now at {}.", place(&self.after))?;
        self.takes_over_from.iter().try_for_each(|id| {
            write!(
                f,
                "\nValidator {id} was there before it left. Programs from before protocol 13 refuse \
                 this genesis, so leave those the old one."
            )
        })
    }
}
