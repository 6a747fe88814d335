//! What clients cost at their start and while idle, and how long their first cycles then take, with
//! all well and with `f` validators dark. See `journal/decisions/700-a-client-keeps-a-panel.md`.
//!
//! Its arguments are the `tidewater-lab` program, a number of validators and a number of clients.

#![allow(clippy::disallowed_methods, reason = "it reads only /proc")]

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tidewater_cli::testnet::{LocalNetwork, Signal};
use tidewater_client::{Cycle, Options, Outages, Sender};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::{Protocol, Timestamp, Transaction, VenueId};
use tokio::time::sleep;

const REGIONS: usize = 8;
const LEDGER: &str = "
venues = 2000
assets = ['USD']
accounts = [{ count = 1, asset = 0, venue = 0, balance = 1 }]
";
const SETTLING: Duration = Duration::from_secs(16);
const IDLE: Duration = Duration::from_secs(15);
/// Long enough for the chain to replace a dark leader.
const FAILOVER: Duration = Duration::from_secs(6);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let argument = |nth| std::env::args().nth(nth).context("name the program, and two numbers");
    let (program, size) = (PathBuf::from(argument(1)?), argument(2)?.parse()?);
    let count: u16 = argument(3)?.parse()?;
    let (folder, ledger) = (tempfile::tempdir()?, toml::from_str(LEDGER)?);
    let (base, dir) =
        (NodeConfig { fast_signatures: true, ..NodeConfig::default() }, folder.path());
    let network =
        LocalNetwork::start_from(base, Protocol::default(), &program, dir, size, &ledger, "world");
    let network = network.await?;
    let (testnet, delays) = (&network.testnet, DelayProfile::named("world")?);
    let by_tls = testnet.chain().entries().map(|(id, it)| (id, it.api.replace("http:", "https:")));
    let outages = Vec::from_iter((0..size).map(|_| Outages::default()));
    let options =
        Options { urls: by_tls.collect(), outages: outages.clone(), ..Options::default() };

    let (sockets, began) = (descriptors()?, cpu_ms()?);
    let connect = |id| testnet.connect_venue(VenueId(id), &delays, options.clone());
    let senders = try_join_all((0..count).map(connect)).await?;
    sleep(SETTLING).await;
    let (settled, count) = (cpu_ms()?, f64::from(count));
    println!("CPU in the first {SETTLING:?}, ms: {:.0}", (settled - began) / count);
    sleep(IDLE).await;
    println!("idle CPU, ms a second: {:.2}", (cpu_ms()? - settled) / count / IDLE.as_secs_f64());
    println!("connections: {:.0}", (descriptors()? - sockets) as f64 / count);

    let (healthy, others) = senders.split_at(senders.len() / 2);
    time_first_cycles("all well", healthy).await?;
    let mut dark = Vec::from_iter(testnet.chain().committee().members());
    dark.sort_by_key(|id| id.index() % REGIONS);
    dark.truncate(testnet.chain().committee().max_faulty());
    dark.iter().for_each(|id| outages[id.index()].add(Timestamp(0)..Timestamp(u64::MAX)));
    network.fleet.signal(&dark, Signal::STOP);
    sleep(FAILOVER).await;
    time_first_cycles("dark regions", others).await
}

/// Half of the cycles are small, and half need many carriers.
async fn time_first_cycles(case: &str, senders: &[Sender]) -> Result<()> {
    for (senders, transactions) in senders.chunks(senders.len() / 2).zip([100, 50_000]) {
        let (mut waits, mut unanchored) = (Vec::new(), 0);
        for sender in senders {
            let (cycle, began) = (vec![Transaction::Noop {}; transactions], Instant::now());
            let settled = sender.settle(Cycle::new(cycle))?.await?;
            waits.push(began.elapsed().as_millis());
            let header = &settled[0].receipt().context("it has no receipt")?.certified.header;
            unanchored += usize::from(!sender.client().is_anchored(header));
        }
        println!("first cycles of {transactions}, {case}, ms: {waits:?}, {unanchored} unanchored");
    }
    Ok(())
}

fn cpu_ms() -> Result<f64> {
    let mut nanoseconds = 0.0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let times = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanoseconds += times.split(' ').next().unwrap_or_default().parse::<f64>()?;
    }
    Ok(nanoseconds / 1e6)
}

fn descriptors() -> Result<usize> {
    Ok(std::fs::read_dir("/proc/self/fd")?.count())
}
