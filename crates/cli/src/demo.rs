//! `tidewater demo`: four venues settle cycles on four validators, across imitated oceans.
//!
//! In a terminal it then goes on until it is interrupted, so that the page stays open for whoever
//! is looking. Anywhere else, such as in a script, it stops by itself.

use std::io::{IsTerminal, stdout};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_cli::testnet::{Founding, LocalNetwork, Scratch};
use tidewater_client::{Cycle, Sender};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::{AccountId, Outcome, Posting, Transaction, VenueId};
use tokio::task::JoinSet;

use crate::localnet::{ACCOUNTS_EACH, usual_ledger};

const VALIDATORS: usize = 4;
const PROFILE: &str = "world";
const CYCLE_EVERY: Duration = Duration::from_secs(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// For how long cycles are shown one by one, unless `--seconds` says otherwise.
const SHOWN_FOR: Duration = Duration::from_secs(10);
/// Each validator's share of the temporary folder, however long the demo is left running.
const RETENTION_MB: u64 = 128;

#[derive(clap::Args)]
pub struct Options {
    /// Stop after this long. Without it, the demo runs until Ctrl-C in a terminal, and for 10 s
    /// anywhere else.
    #[arg(long, value_name = "S")]
    seconds: Option<u64>,
}

/// One settled cycle.
struct Settled {
    trades: usize,
    wait: Duration,
    /// A line about it and its first receipt.
    summary: String,
}

pub async fn run(options: &Options) -> Result<()> {
    let dir = std::env::temp_dir().join(format!("tidewater-demo-{:016x}", rand::random::<u64>()));
    let _scratch = Scratch::new(&dir)?;
    println!(
        "Starting {VALIDATORS} validators, with the delays between {VALIDATORS} cloud regions."
    );
    let (program, ledger) = (std::env::current_exe()?, usual_ledger());
    let base = NodeConfig { retention_mb: RETENTION_MB, ..NodeConfig::default() };
    let network = LocalNetwork::start_from(
        base,
        Founding::default(),
        &program,
        &dir,
        VALIDATORS,
        &ledger,
        PROFILE,
    )
    .await?;
    let testnet = &network.testnet;
    let page = &testnet.chain().genesis().validators[0].api;
    println!("They are committing. Watch the graph at {page}\n");

    let mut venues = JoinSet::new();
    let phase = |id: VenueId| CYCLE_EVERY * u32::from(id.0) / ledger.venues as u32;
    for id in (0..ledger.venues as u16).map(VenueId) {
        let (testnet, delays) = (testnet.clone(), DelayProfile::named(PROFILE)?);
        let length = options.seconds.map_or(SHOWN_FOR, Duration::from_secs);
        let phase = phase(id).min(length);
        venues.spawn(async move {
            let venue = testnet.connect_venue(id, &delays, Default::default()).await?;
            tokio::time::sleep(phase).await;
            let settled = trade(id, &venue, length - phase).await?;
            anyhow::Ok(((id, venue), settled))
        });
    }
    let (venues, settled): (Vec<_>, Vec<_>) =
        venues.join_all().await.into_iter().collect::<Result<_>>()?;
    sum_up(settled.into_iter().flatten().collect());
    if options.seconds.is_some() || !stdout().is_terminal() {
        return Ok(());
    }

    println!("\nThe venues go on trading, and the page stays open at {page}");
    println!("Press Ctrl-C to stop.");
    let mut trading = JoinSet::new();
    for (id, venue) in venues {
        trading.spawn(trade_quietly(id, venue, phase(id)));
    }
    trading.join_next().await.context("the demo has no venue")??
}

fn sum_up(mut settled: Vec<Settled>) {
    settled.sort_by_key(|cycle| cycle.wait);

    let trades: usize = settled.iter().map(|cycle| cycle.trades).sum();
    let [median, longest] =
        [settled.len() / 2, settled.len() - 1].map(|i| settled[i].wait.as_millis());
    println!("\nSettled {trades} trades in {} cycles.", settled.len());
    println!(
        "The wait for verified receipts was {median} ms at the median, and {longest} ms at worst."
    );
}

/// Settles a cycle now, and one every so often for `length`.
async fn trade(id: VenueId, venue: &Sender, length: Duration) -> Result<Vec<Settled>> {
    let mut ticks = tokio::time::interval(CYCLE_EVERY);
    let mut settled = Vec::new();
    for _ in 0..length.div_duration_f64(CYCLE_EVERY).ceil().max(1.0) as u64 {
        ticks.tick().await;
        let cycle = settle_a_cycle(id, venue).await?;
        println!("{}", cycle.summary);
        settled.push(cycle);
    }
    Ok(settled)
}

/// Settles a cycle after `phase` and every so often from then on, until one fails.
async fn trade_quietly(id: VenueId, venue: Sender, phase: Duration) -> Result<()> {
    tokio::time::sleep(phase).await;
    loop {
        let wait = settle_a_cycle(id, &venue).await?.wait;
        tokio::time::sleep(CYCLE_EVERY.saturating_sub(wait)).await;
    }
}

async fn settle_a_cycle(id: VenueId, venue: &Sender) -> Result<Settled> {
    let trades = rand::random_range(500..3000);
    let cycle = Cycle::new((0..trades).map(|_| random_trade(id)).collect());
    let began = Instant::now();
    let answers = tokio::time::timeout(GIVE_UP_AFTER, venue.settle(cycle)?).await;
    let answers = answers.context("a cycle got no answer in a minute")??;
    let wait = began.elapsed();

    let receipts = answers.iter().map(|answer| answer.receipt().context("a batch did not commit"));
    let receipts = receipts.collect::<Result<Vec<_>>>()?;
    let outcomes = receipts.iter().flat_map(|receipt| receipt.result.outcomes.iter());
    let short = outcomes.filter(|outcome| matches!(outcome, Outcome::Failed(_))).count();
    let first = receipts[0];
    let summary = format!(
        "venue {id}: {trades:>4} trades, {short:>2} short of funds. Receipts verified in {:>4} ms: \
         height {}, position {}, signed by {} validators",
        wait.as_millis(),
        first.certified.header.height,
        first.result.first_position,
        first.certified.certificate.signatures.len(),
    );
    Ok(Settled { trades, wait, summary })
}

/// A delivery against payment between two of a venue's customers. A few are too large to afford.
fn random_trade(venue: VenueId) -> Transaction {
    let buyer = rand::random_range(0..ACCOUNTS_EACH);
    let seller = (buyer + rand::random_range(1..ACCOUNTS_EACH)) % ACCOUNTS_EACH;
    let bonds = if rand::random_bool(0.01) { 50_000 } else { rand::random_range(1..100) };
    let price = bonds * rand::random_range(95..105);
    let (cash, gilts) = (0, 1);
    let posting = |asset: u32, customer: u32, delta| {
        let account = AccountId((2 * u32::from(venue.0) + asset) * ACCOUNTS_EACH + customer);
        Posting { account, delta }
    };
    Transaction::Settle(vec![
        posting(cash, buyer, -price),
        posting(cash, seller, price),
        posting(gilts, seller, -bonds),
        posting(gilts, buyer, bonds),
    ])
}
