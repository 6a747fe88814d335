//! A probe of whether a new client can still connect, and read a height of the log, while pests
//! misuse the API.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rand::seq::IndexedRandom;
use tidewater_client::{Client, Fault, LogStart, Options};
use tidewater_types::ValidatorId;
use tidewater_workload::to_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Outlook;
use crate::record::VenuesRecord;

const EVERY_MS: usize = 500;
const PATIENCE: Duration = Duration::from_secs(3);
/// A busy machine slows every caller. So after [`PATIENCE`], a visitor is given as long as the same
/// validator takes over this many reads, one after another, by a client that is already in.
const READS_OF_A_REGULAR: usize = 20;
const MOST_PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(50);

struct Visit {
    has_key: bool,
    /// Whether it took longer than [`PATIENCE`].
    is_slow: bool,
    /// Why it did not get in.
    failure: Option<String>,
}

pub struct Visits(Vec<Visit>);

impl Visits {
    /// Strangers are counted apart. On several machines a stranger shares an address with its own
    /// machine's pests, and the API rightly takes them for one party.
    pub fn add_to(self, record: &mut VenuesRecord) {
        for (has_key, who) in [(true, "with_a_key"), (false, "without_a_key")] {
            let visits = Vec::from_iter(self.0.iter().filter(|visit| visit.has_key == has_key));
            let failures = Vec::from_iter(visits.iter().filter_map(|visit| visit.failure.as_ref()));
            let (made, turned_away) = (visits.len() as u64, failures.len() as u64);
            let slow = visits.iter().filter(|visit| visit.is_slow).count() as u64;
            if made > 0 {
                record.checked.insert(format!("newcomers_{who}_slow"), slow);
                record.checked.insert(format!("newcomers_{who}"), made);
                record.checked.insert(format!("newcomers_{who}_turned_away"), turned_away);
            }
            if let Some(first) = failures.first() {
                let who = who.replace('_', " ");
                let warning = format!("{turned_away} of {made} newcomers {who} did not get in");
                record.warnings.push(format!("{warning}; the first, at {first}"));
            }
        }
    }
}

/// While there are pests, visits one validator after another, by turns with a read key and as a
/// stranger.
pub async fn visit(outlook: Arc<Outlook>) -> Visits {
    let pests = outlook.run.scenario.pests.iter();
    let from_ms = pests.map(|pest| to_ms(pest.at_s)).min().unwrap_or(u64::MAX);
    let mut visits = JoinSet::new();
    for (number, at_ms) in (from_ms..outlook.run.script_end_ms()).step_by(EVERY_MS).enumerate() {
        outlook.clock.reach(at_ms).await;
        // A validator that the scenario is about to kill cannot be expected to listen.
        let (patience_ms, mut sources) = (PATIENCE.as_millis() as u64, outlook.best_sources());
        for near_ms in (at_ms..=at_ms + patience_ms).step_by(EVERY_MS) {
            let standing = outlook.run.scenario.standing(near_ms);
            sources.retain(|&id| standing.is_running(id));
        }
        let Some(&id) = sources.choose(&mut rand::rng()) else { continue };
        let (outlook, has_key) = (outlook.clone(), number % 2 == 0);
        let mut lately = (at_ms.saturating_sub(patience_ms)..at_ms).step_by(EVERY_MS);
        let is_restarting = lately.any(|ms| !outlook.run.scenario.standing(ms).is_running(id));
        visits.spawn(async move {
            if is_restarting {
                _ = timeout(MOST_PATIENCE, until_it_serves(&outlook, id)).await;
            }
            let visit = async {
                loop {
                    match get_in(&outlook, id, has_key).await {
                        // The library's own limit is by the clock too.
                        Err(why) if matches!(why.downcast_ref(), Some(Fault::TimedOut)) => {}
                        ended => return ended,
                    }
                }
            };
            let began = Instant::now();
            let failure = patiently(&outlook, id, visit).await.err();
            let failure = failure.map(|why| format!("validator {id}: {why:#}"));
            Visit { has_key, is_slow: began.elapsed() > PATIENCE, failure }
        });
    }
    Visits(visits.join_all().await)
}

/// Gives up on `work` with validator `id`, once a regular client has shown that it is not just slow.
async fn patiently(
    outlook: &Outlook,
    id: ValidatorId,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let began = Instant::now();
    let patience = async {
        sleep(PATIENCE).await;
        for _ in 0..READS_OF_A_REGULAR {
            _ = outlook.validator(id).latest_header().await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        _ = timeout(MOST_PATIENCE, patience) => Err(anyhow!("no height in {:.1?}", began.elapsed())),
    }
}

/// A validator must not answer anyone until it has caught up.
async fn until_it_serves(outlook: &Outlook, id: ValidatorId) {
    while outlook.validator(id).latest_header().await.is_err() {
        sleep(RETRY).await;
    }
}

async fn get_in(outlook: &Outlook, id: ValidatorId, has_key: bool) -> Result<()> {
    let identity = has_key.then(|| outlook.identity.clone());
    let options = Options { identity, ..Options::default() };
    let validator = Client::unsurveyed(outlook.chain().clone(), options)?.validator(id);
    let height = validator.latest_header().await?.header.height;
    let mut log = validator.log(LogStart::Height(height), Duration::ZERO).await?;
    log.next().await?.map(drop).context("its log was empty")
}
