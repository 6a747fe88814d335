//! `tidewater accounts`: many accounts, proved at one height of the present.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::process::ExitCode;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::Client;
use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::state::Capped;
use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId, Asset, Height};

use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, with_client};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// Numbers and ranges, such as 0-999,4711. They must lie in at most 64 pages of 1,024.
    numbers: Numbers,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone)]
pub struct Numbers(BTreeSet<AccountId>);

impl FromStr for Numbers {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "give accounts' numbers and rising ranges of them, such as 0-999,4711";
        let mut all = BTreeSet::new();
        for part in text.split(',') {
            let ends = <[_; 2]>::from(part.split_once('-').unwrap_or((part, part)));
            let [Ok(first), Ok(last)] = ends.map(|end| end.trim().parse::<u32>()) else {
                return Err(FORM);
            };
            let more = last.checked_sub(first).ok_or(FORM)? as usize;
            if all.len() + more >= PagesProof::MAX_PAGES * PAGE_ACCOUNTS {
                return Err("one read proves at most 65,536 accounts");
            }
            all.extend((first..=last).map(AccountId));
        }
        Ok(Self(all))
    }
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Accounts")]
pub struct Report {
    height: Height,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    /// Those that have been opened.
    accounts: BTreeMap<AccountId, Account>,
    #[serde(skip)]
    assets: Vec<Asset>,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(options.genesis.load().and_then(|chain| {
        let identity = options.caller.identity(&chain)?;
        with_client(chain, identity, async |client| report(&client, &options.numbers).await)
    }))
}

pub async fn report(client: &Client, numbers: &Numbers) -> Result<Report, Failure> {
    let read = client.now().await?.accounts(&numbers.0).await?;
    let anchored = Anchored(client.is_anchored(&read.certified.header));
    Ok(Report {
        height: read.height(),
        anchored,
        accounts: read.value,
        assets: client.assets().await?,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (id, Account { asset, balance, venue, meter_of, .. }) in &self.accounts {
            let amount = self.assets[asset.index()].display(*balance);
            match meter_of {
                None => writeln!(f, "account {id}: {amount}, kept by venue {venue}")?,
                Some(Capped::NOTHING) => writeln!(f, "account {id}: retired by a hand-over")?,
                Some(_) => writeln!(f, "meter {id}: {amount} of room")?,
            }
        }
        write!(f, "{} accounts at height {} (verified)", self.accounts.len(), self.height)?;
        write!(f, "{}", self.anchored)
    }
}
