//! Times cycles of 25,000 transactions with a journal and without. See `journal/decisions/026-never-paying-twice.md`.
//!
//! Its argument is the folder of a new, running `tidewater localnet`.

#![allow(clippy::disallowed_methods, reason = "it serves no requests")]

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_client::{Client, Cycle, Observation, Observer, Options, Sender, Venue};
use tidewater_node::{KeyFile, load_chain};
use tidewater_types::{AccountId, Nonce, Posting, Transaction, VenueId};

const CYCLES: usize = 40;
const TRANSACTIONS: usize = 25_000;

/// When a cycle's first batch left, and when its last answer came.
#[derive(Default)]
struct Marks(Mutex<(Option<Instant>, Option<Instant>)>);

impl Observer for Marks {
    fn observe(&self, observation: Observation<'_>) {
        let mut marks = self.0.lock().expect("no panic under the lock");
        match observation {
            Observation::Sent { .. } => _ = marks.0.get_or_insert_with(Instant::now),
            Observation::Answered { .. } => marks.1 = Some(Instant::now()),
            _ => {}
        }
    }
}

/// Cash against bonds, among the accounts of one of the local network's venues.
fn trade(venue: u32) -> Transaction {
    let (buyer, seller) = (rand::random_range(0..500), rand::random_range(500..1000));
    let (cash, bonds) = (rand::random_range(1..10_000), rand::random_range(1..100));
    let legs = [(buyer, -cash), (seller, cash), (1000 + buyer, bonds), (1000 + seller, -bonds)];
    let posting = |(account, delta)| Posting { account: AccountId(2000 * venue + account), delta };
    Transaction::Settle(legs.map(posting).into())
}

#[tokio::main]
async fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("name a local network's folder")?);
    let chain = Arc::new(load_chain(&folder.join("genesis.toml"))?);
    let key = |venue| KeyFile::load_for(&folder.join(format!("venues/venue-{venue}.key")), &chain);
    let (marks, journal) = (Arc::new(Marks::default()), folder.join("journal"));
    let options = Options { observer: Some(marks.clone()), ..Options::default() };
    let client = Client::connect(chain.clone(), options).await?;
    let sender = Sender::new(client.clone(), VenueId(0), key(0)?, Nonce(0))?;
    let venue = Venue::open(client.clone(), VenueId(1), key(1)?, &journal)?;

    let mut times: [[Vec<Duration>; 3]; 2] = Default::default();
    for turn in 0..2 * CYCLES {
        let cycle = Cycle::new((0..TRANSACTIONS).map(|_| trade(turn as u32 % 2)).collect());
        let started = Instant::now();
        match turn % 2 {
            0 => sender.settle(cycle)?.await?,
            _ => venue.settle(turn as u64 / 2, cycle).await?,
        };
        let (sent, answered) = std::mem::take(&mut *marks.0.lock().expect("no panic"));
        let (sent, answered) = sent.zip(answered).context("nothing was sent")?;
        let stages = [sent - started, answered.elapsed(), started.elapsed()];
        times[turn % 2].iter_mut().zip(stages).for_each(|(all, one)| all.push(one));
    }
    for (name, stages) in ["no journal", "journal"].into_iter().zip(times) {
        for (stage, mut all) in ["until sent", "after the answers", "whole"].iter().zip(stages) {
            all.sort();
            println!(
                "{name}, {stage}: median {:.1?}, worst {:.1?}",
                all[CYCLES / 2],
                all[CYCLES - 1]
            );
        }
    }

    drop(venue);
    let (key, started) = (key(1)?, Instant::now());
    Venue::open(client, VenueId(1), key, &journal)?;
    println!("opening {} bytes: {:.1?}", journal.metadata()?.len(), started.elapsed());
    Ok(())
}
