//! Times a venue's first cycle from a cold start, in each region of the `internet` profile, and then
//! again with a validator that never answers. See `journal/decisions/039-liars-next-door.md`.
//!
//! Its arguments are the `tidewater` program and a number of validators.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use tidewater_cli::testnet::{LocalNetwork, Signal};
use tidewater_client::{Cycle, Options, Venue};
use tidewater_node::DelayProfile;
use tidewater_types::{Transaction, ValidatorId, VenueId};

const REGIONS: u16 = 8;
const LEDGER: &str = "
venues = 16
assets = ['USD']
accounts = [{ count = 1, asset = 0, venue = 0, balance = 1 }]
";

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |nth| std::env::args().nth(nth).context("name the program, and a size");
    let (program, size) = (PathBuf::from(argument(1)?), argument(2)?.parse()?);
    let (folder, ledger) = (tempfile::tempdir()?, toml::from_str(LEDGER)?);
    let network = LocalNetwork::start(&program, folder.path(), size, &ledger, "internet").await?;
    let delays = DelayProfile::named("internet")?;
    for id in (0..2 * REGIONS).map(VenueId) {
        if id.0 == REGIONS {
            println!("validator 0 is now stopped");
            network.fleet.signal(&[ValidatorId(0)], Signal::STOP);
        }
        let started = Instant::now();
        let sender = network.testnet.connect_venue(id, &delays, Options::default()).await?;
        let (client, connected) = (sender.client().clone(), started.elapsed());
        let journal = folder.path().join(format!("journal-{id}"));
        let venue = Venue::open(client, id, network.testnet.venue_key(id), &journal)?;
        venue.settle(1, Cycle::new(vec![Transaction::Noop {}; 1000])).await?;
        let (connected, settled) = (connected.as_millis(), started.elapsed().as_millis());
        println!("region {}: connected at {connected} ms, settled at {settled} ms", id.0 % REGIONS);
    }
    Ok(())
}
