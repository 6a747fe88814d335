//! `tidewater genesis`: the ceremony.
//!
//! Whoever assembles the genesis need not be trusted. Each member checks its own entry, reads what
//! the ledger starts with, and compares the chain id with the others'.

use std::collections::BTreeSet;
use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde::Serialize;
use tidewater_node::{
    KeyUse, load_chain, load_ledger, opening_state, save_genesis, survey_accounts,
};
use tidewater_types::{AccountsFile, Chain, Digest, Genesis, ValidatorEntry, amount};

use super::cannot_write;
use super::contribution::{Contribution, is_private, refuse};
use crate::output::{Failure, Format};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Writes a genesis file from the members' contributions and the opening balances.
    Assemble(Assemble),
    /// Checks a genesis file, and shows its chain id and what it holds.
    Confirm(Confirm),
}

#[derive(clap::Args)]
pub struct Assemble {
    /// The contributions. Validators and venues are each numbered from 0, in this order.
    #[arg(required = true, value_name = "CONTRIBUTION")]
    contributions: Vec<PathBuf>,
    /// The chain's name.
    #[arg(long)]
    name: String,
    /// The assets and opening balances.
    #[arg(long, value_name = "FILE")]
    ledger: PathBuf,
    /// The opening accounts as CSV, in place of the ledger file's. The genesis has only its digest.
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// The file to write.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    out: PathBuf,
    /// Make a test chain, the only kind that takes test keys.
    #[arg(long)]
    test: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct Confirm {
    /// The genesis file.
    genesis: PathBuf,
    /// Your own contribution, which must be in it unchanged.
    #[arg(long, value_name = "FILE")]
    contribution: Option<PathBuf>,
    /// The file of accounts that the genesis names, to check it and add up its supplies.
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

pub fn run(step: &Step) -> ExitCode {
    match step {
        Step::Assemble(options) => options.format.finish(assemble(options)),
        Step::Confirm(options) => options.format.finish(confirm(options)),
    }
}

fn assemble(options: &Assemble) -> Result<Summary, Failure> {
    let ledger = load_ledger(&options.ledger)?;
    let (mut validators, mut venues) = (Vec::new(), Vec::new());
    let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for path in &options.contributions {
        let contribution = Contribution::load(path)?;
        if contribution.usage() == KeyUse::Test && !options.test {
            return Err(refuse(path, "it is of a test key; ask for a real one, or pass --test"));
        }
        if !keys.insert(contribution.key().clone()) {
            return Err(refuse(path, "an earlier contribution has the same key"));
        }
        match contribution {
            Contribution::Validator { address, api, .. }
                if !addresses.insert(address.clone()) || !addresses.insert(api.clone()) =>
            {
                return Err(refuse(path, "an earlier contribution has the same address"));
            }
            Contribution::Validator { api, .. } if !options.test && !is_private(&api) => {
                return Err(refuse(path, "its `api` would send trades in the clear; use https://"));
            }
            Contribution::Validator { key, address, api, .. } => {
                validators.push(ValidatorEntry { key, address, api })
            }
            Contribution::Venue { key, .. } => venues.push(key),
        }
    }
    if venues.len() != ledger.venues {
        let (path, listed, given) = (options.ledger.display(), ledger.venues, venues.len());
        let message = format!("{path} says `venues = {listed}`, but {given} contributed");
        return Err(Failure::new("bad_ledger", message));
    }

    let draft = ledger.test_genesis(&options.name, venues, validators);
    let accounts_file = options.accounts.as_deref().map(survey_accounts).transpose()?;
    let chain = Chain::new(Genesis { test: options.test, accounts_file, ..draft })
        .map_err(|error| Failure::new("bad_genesis", format!("in the genesis, {error}")))?;
    if options.out.exists() {
        return Err(cannot_write(&options.out, ErrorKind::AlreadyExists.into()));
    }
    let summary = Summary::new(&chain, options.accounts.as_deref())?;
    save_genesis(&options.out, chain.genesis())?;
    Ok(summary)
}

fn confirm(options: &Confirm) -> Result<Summary, Failure> {
    let chain = load_chain(&options.genesis)?;
    let summary = Summary::new(&chain, options.accounts.as_deref())?;
    let Some(path) = &options.contribution else { return Ok(summary) };
    let (contribution, genesis) = (Contribution::load(path)?, chain.genesis());
    let number = match &contribution {
        Contribution::Validator { key, address, api, .. } => (genesis.validators.iter())
            .position(|entry| (&entry.key, &entry.address, &entry.api) == (key, address, api)),
        Contribution::Venue { key, .. } => genesis.venues.iter().position(|k| k == key),
    };
    let number = number.ok_or_else(|| {
        let problem = "is missing from this genesis, or was changed; do not accept it";
        Failure::new("not_in_genesis", format!("{} {problem}", path.display()))
    })?;
    Ok(Summary { you: Some(Member { role: contribution.role(), number }), ..summary })
}

#[derive(Serialize)]
struct Summary {
    chain_id: Digest,
    name: String,
    test: bool,
    validators: usize,
    max_faulty: usize,
    venues: usize,
    accounts: u64,
    accounts_file: Option<AccountsFile>,
    /// Empty if they are in a file of accounts that was not given.
    assets: Vec<Asset>,
    you: Option<Member>,
}

#[derive(Serialize)]
struct Asset {
    name: String,
    decimals: u8,
    #[serde(with = "amount")]
    supply: u64,
}

#[derive(Serialize)]
struct Member {
    role: &'static str,
    number: usize,
}

/// Nothing, if they can be known only from a file of accounts and that is not given.
fn supplies(chain: &Chain, accounts: Option<&Path>) -> Result<Vec<u64>, Failure> {
    let genesis = chain.genesis();
    match (genesis.accounts_file, accounts) {
        (Some(_), Some(path)) => Ok(opening_state(chain, path)?.supplies()),
        (Some(_), None) => Ok(Vec::new()),
        (None, Some(_)) => Err(Failure::new("bad_genesis", "it names no file of accounts")),
        (None, None) => {
            let mut supplies = vec![0; genesis.assets.len()];
            for range in &genesis.accounts {
                supplies[range.asset.index()] += u64::from(range.count) * range.balance;
            }
            Ok(supplies)
        }
    }
}

impl Summary {
    fn new(chain: &Chain, accounts: Option<&Path>) -> Result<Self, Failure> {
        let genesis = chain.genesis();
        let asset = |(of, supply): (&tidewater_types::Asset, u64)| Asset {
            name: of.name.clone(),
            decimals: of.decimals,
            supply,
        };
        let assets = genesis.assets.iter().zip(supplies(chain, accounts)?).map(asset).collect();
        Ok(Self {
            chain_id: chain.id(),
            name: genesis.name.clone(),
            test: genesis.test,
            validators: chain.committee().size(),
            max_faulty: chain.committee().max_faulty(),
            venues: genesis.venues.len(),
            accounts: genesis.account_count(),
            accounts_file: genesis.accounts_file,
            assets,
            you: None,
        })
    }
}

/// Names are escaped, or an assembler could draw a false chain id on the terminal.
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.test { "a TEST chain" } else { "a real chain" };
        writeln!(f, "Name        {:?}, {kind}", self.name)?;
        writeln!(f, "Validators  {}, of which {} may fail", self.validators, self.max_faulty)?;
        writeln!(f, "Venues      {}", self.venues)?;
        writeln!(f, "Accounts    {}", self.accounts)?;
        if let Some(file) = self.accounts_file {
            let checked =
                if self.assets.is_empty() { "NOT checked: pass --accounts" } else { "checked" };
            writeln!(f, "Their file  {} ({checked})", file.digest)?;
        }
        for Asset { name, decimals, supply } in &self.assets {
            let asset = tidewater_types::Asset { name: name.clone(), decimals: *decimals };
            writeln!(f, "Supply      {}", asset.display(*supply))?;
        }
        if let Some(Member { role, number }) = &self.you {
            writeln!(f, "You are     {role} {number}")?;
        }
        write!(f, "Chain id    {}", self.chain_id)
    }
}
