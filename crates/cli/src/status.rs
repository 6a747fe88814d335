//! `tidewater status`: what each validator shows, as this machine sees it.

use std::fmt;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::Serialize;
use tidewater_client::{Client, Error, Fault, Remote};
use tidewater_types::{Digest, Height, ProofError, ValidatorId};
use tokio::time::timeout;

use crate::output::{Failure, Format};
use crate::venue::{Caller, Genesis, block_on};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    /// How long to wait for the slowest validator.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Status {
    chain_id: Digest,
    /// The highest that any validator proved.
    height: Option<Height>,
    healthy: usize,
    quorum: usize,
    validators: Vec<Shown>,
}

#[derive(Serialize)]
struct Shown {
    validator: ValidatorId,
    /// Its newest certified height, verified.
    height: Option<Height>,
    answer_ms: Option<u128>,
    /// Why it is not healthy, by its own word or by our failure to reach it.
    problem: Option<String>,
    /// Why its newest header does not count.
    #[serde(skip)]
    refuted: Option<ProofError>,
}

pub fn run(options: &Options) -> ExitCode {
    let status = block_on(gather(options));
    let has_quorum = status.as_ref().is_ok_and(|status| status.healthy >= status.quorum);
    let printed = options.format.finish(status);
    if has_quorum { printed } else { ExitCode::FAILURE }
}

async fn gather(options: &Options) -> Result<Status, Failure> {
    let chain = options.genesis.load()?;
    let identity = options.caller.identity(&chain)?;
    let settings = tidewater_client::Options { identity, ..Default::default() };
    let client = Client::unsurveyed(chain.clone(), settings)?;
    let patience = Duration::from_secs(options.timeout.into());
    let ask = |id| ask(id, client.validator(id), patience);
    // An answer from a later epoch shows who sits now.
    let validators = loop {
        let seated = client.validators();
        let shown = join_all(seated.iter().map(ask)).await;
        if seated == client.validators() {
            break shown;
        }
    };
    for shown in &validators {
        if let Some(ProofError::RivalHandOver(epoch)) = shown.refuted {
            return Err(Error::RivalHandOvers(epoch).into());
        }
    }
    Ok(Status {
        chain_id: chain.id(),
        height: validators.iter().filter_map(|shown| shown.height).max(),
        healthy: validators.iter().filter(|shown| shown.problem.is_none()).count(),
        quorum: client.committee().quorum(),
        validators,
    })
}

async fn ask(validator: ValidatorId, remote: Remote, patience: Duration) -> Shown {
    let problem = Some(Fault::TimedOut.to_string());
    let mut shown = Shown { validator, height: None, answer_ms: None, problem, refuted: None };
    let asking = async {
        // A stranger is refused this, and may still ask for health.
        let mut latest = remote.latest_header().await;
        if latest.as_ref().is_err_and(|fault| !matches!(fault, Fault::False(_))) {
            // One that has been unseated refuses it too, but knows who has followed it.
            if let Err(fault @ Fault::False(_)) = remote.follow_epochs().await {
                latest = Err(fault);
            }
        }
        match latest {
            Ok(latest) => shown.height = Some(latest.header.height),
            Err(Fault::False(why)) => shown.refuted = Some(why),
            Err(_) => {}
        }
        let asked_at = Instant::now();
        let health = remote.health().await;
        shown.answer_ms = health.is_ok().then(|| asked_at.elapsed().as_millis());
        shown.problem =
            health.err().or(shown.refuted.map(Fault::False)).map(|fault| fault.to_string());
    };
    _ = timeout(patience, asking).await;
    shown
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { chain_id, healthy, quorum, validators, .. } = self;
        writeln!(f, "Chain {chain_id}\nValidator      Height  Health")?;
        for Shown { validator, height, answer_ms, problem, .. } in validators {
            let height = height.map_or("-".into(), |height| height.to_string());
            let well = answer_ms.map(|ms| format!("ok, in {ms} ms"));
            let health = problem.as_deref().or(well.as_deref()).unwrap_or_default();
            writeln!(f, "{:>9}  {height:>10}  {health}", validator.0)?;
        }
        write!(f, "{healthy} of {} are healthy, and the chain needs {quorum}.", validators.len())
    }
}
