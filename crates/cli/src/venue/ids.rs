//! `tidewater ids`: which ids a venue can still use, and how many accounts it may open, with proof.

use std::fmt;
use std::process::ExitCode;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::Client;
use tidewater_types::state::LAST_CEILING;
use tidewater_types::{Height, VenueId};

use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, with_client};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The venue's number.
    venue: u16,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Ids")]
pub struct Report {
    venue: VenueId,
    height: Height,
    /// The first and the last of each range of ids that are wholly or partly used.
    used: Vec<[u64; 2]>,
    /// The ids of which only some batches have committed.
    partly_paid: Vec<u64>,
    /// The first id above all that are used.
    first_fresh_id: u64,
    /// Every id must be below this.
    ceiling: u64,
    /// How many accounts and meters it has opened, of its quota.
    opened: u64,
    /// How many more it may open.
    may_open: u64,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(read(options))
}

fn read(options: &Options) -> Result<Report, Failure> {
    let chain = options.genesis.load()?;
    let identity = options.caller.identity(&chain)?;
    let venue = crate::chain::find_venue(&chain, identity.clone(), options.venue)?;
    with_client(chain, identity, async |client| report(&client, venue).await)
}

pub async fn report(client: &Client, venue: VenueId) -> Result<Report, Failure> {
    let read = client.now().await?.nonce_read(venue).await?;
    let (header, leaf) = (&read.certified.header, &read.proof.leaf);
    let chain = client.chain().in_epoch(header.epoch()).expect("the read is verified");
    let quota = chain.charter().quota(venue, chain.genesis().open_quota);
    Ok(Report {
        venue,
        height: header.height,
        used: leaf.used.runs().map(|run| [run.start().cycle(), run.end().cycle()]).collect(),
        partly_paid: leaf.open.iter().map(|&(id, _)| id).collect(),
        first_fresh_id: leaf.first_fresh_id(),
        ceiling: leaf.ceiling.unwrap_or(LAST_CEILING),
        opened: leaf.opened,
        may_open: quota.saturating_sub(leaf.opened),
        anchored: Anchored(client.is_anchored(header)),
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { venue, height, first_fresh_id, ceiling, opened, may_open, .. } = self;
        writeln!(f, "The ids of venue {venue} at height {height}, verified:")?;
        for [first, last] in &self.used {
            writeln!(f, "Used            {first} to {last}")?;
        }
        for id in &self.partly_paid {
            writeln!(f, "Partly paid     {id}")?;
        }
        if first_fresh_id < ceiling {
            writeln!(f, "First fresh id  {first_fresh_id}, above all that are used")?;
        } else {
            writeln!(f, "First fresh id  none: the last id below the ceiling is used")?;
        }
        writeln!(f, "Ceiling         {ceiling}, which only a new key raises")?;
        write!(
            f,
            "Accounts        {opened} opened, and it may open {may_open} more{}",
            self.anchored
        )
    }
}
