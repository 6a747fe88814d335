//! Times cycles of 25,000 transactions, to set beside the Python example of the same name.
//!
//! Its argument is the folder of a running `tidewater localnet`, in which venue 1 has not settled yet.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_client::{Client, Cycle, Options, Venue};
use tidewater_settings::{KeyFile, load_chain};
use tidewater_types::{AccountId, Posting, Transaction, VenueId};

const CYCLES: usize = 9;
const TRANSACTIONS: u32 = 25_000;
const FIRST_ACCOUNT: u32 = 2000;

/// Payments, and deliveries against payment, in turn.
fn transaction(number: u32) -> Transaction {
    let (payer, amount) = (FIRST_ACCOUNT + number % 999, i64::from(200 + number % 800));
    let postings = [(0, -amount), (1, amount), (1000, amount), (1001, -amount)]
        .map(|(offset, delta)| Posting { account: AccountId(payer + offset), delta });
    Transaction::Settle(postings.into_iter().take(if number % 2 == 1 { 2 } else { 4 }).collect())
}

#[tokio::main]
async fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("name a localnet's folder")?);
    let chain = Arc::new(load_chain(&folder.join("genesis.toml"))?);
    let key = KeyFile::load_for(&folder.join("venues/venue-1.key"), &chain)?;
    let client = Client::connect(chain, Options::default()).await?;
    let venue = Venue::open(client, VenueId(1), key, &folder.join("rust.journal"))?;
    let mut times_ms = Vec::new();
    for number in 0..CYCLES {
        let cycle = Cycle::new((0..TRANSACTIONS).map(transaction).collect());
        let started = Instant::now();
        venue.settle(number as u64, cycle).await?;
        times_ms.push(started.elapsed().as_millis());
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    print!("rust: {times_ms:?} ms, ");
    times_ms.sort_unstable();
    println!("median {}", times_ms[CYCLES / 2]);
    Ok(())
}
