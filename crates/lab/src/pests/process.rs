//! `tidewater-lab pest`: one kind of pest against some validators, until standard input ends.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_client::Client;
use tidewater_node::{KeyFile, load_chain, wall_clock};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, SecretKey, Timestamp, ValidatorId};
use tidewater_workload::PestKind;

use super::snoop::Snoop;
use super::stranger::Stranger;
use super::target::Target;
use super::venue::HostileVenue;
use super::{Findings, connections};

const THREADS: usize = 2;

/// How one pest is run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// What it does.
    pub kind: PestKind,
    /// The genesis of a test chain.
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// When to start: milliseconds since the Unix epoch.
    #[arg(long, default_value_t = 0)]
    pub from: u64,
    /// A validator to pester. Give one for each.
    #[arg(long, required = true)]
    pub validator: Vec<u16>,
    /// The last venue's key file, for a hostile venue.
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
}

/// Pesters until standard input ends, and then prints what it did.
pub fn run(options: &Options) -> Result<()> {
    let chain = Arc::new(load_chain(&options.genesis)?);
    ensure!(chain.genesis().test, "pests are for test chains only");
    let key = options.key.as_ref().map(|path| KeyFile::load_for(path, &chain)).transpose()?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
    let findings = Arc::new(Mutex::default());
    runtime.block_on(unleash(options, &chain, key, &findings))?;
    io::copy(&mut io::stdin(), &mut io::sink())?;

    runtime.shutdown_background();
    let findings = serde_json::to_vec(&*findings.lock().expect("no holder panics"))?;
    Ok(io::stdout().write_all(&findings)?)
}

/// Spawns a task for each request that is to be kept open.
async fn unleash(
    options: &Options,
    chain: &Arc<Chain>,
    key: Option<SecretKey>,
    findings: &Arc<Mutex<Findings>>,
) -> Result<()> {
    let identity = key.clone().and_then(|key| Identity::venue(chain, key));
    let as_itself = tidewater_client::Options { identity, ..Default::default() };
    let (kind, client) = (options.kind, Client::unsurveyed(chain.clone(), as_itself)?);
    let wait = Duration::from_millis(Timestamp(options.from).since(wall_clock()));
    let start = tokio::time::Instant::now() + wait;
    let stranger = Arc::new(Stranger::new(kind, chain));
    for id in options.validator.iter().copied().map(ValidatorId) {
        let target = Arc::new(Target::new(chain, kind, id, findings.clone())?);
        if kind == PestKind::Snoop {
            let snoop = Snoop::new(&client, id)?;
            tokio::spawn(async move {
                tokio::time::sleep_until(start).await;
                snoop.pester(&target).await;
            });
            continue;
        }
        for _ in 0..connections(kind) {
            let (target, stranger) = (target.clone(), stranger.clone());
            let venue = |key| HostileVenue::new(kind, chain.clone(), key, client.validator(id));
            let venue = key.clone().map(venue);
            ensure!(venue.is_some() == kind.is_a_venue(), "give --key to a hostile venue only");
            tokio::spawn(async move {
                tokio::time::sleep_until(start).await;
                match venue {
                    Some(venue) => venue.pester(&target).await,
                    None => stranger.pester(&target).await,
                }
            });
        }
    }
    Ok(())
}
