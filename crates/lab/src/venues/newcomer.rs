//! A probe of whether a new client can still connect, and read a height of the log, while pests
//! misuse the API.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rand::seq::IndexedRandom;
use tidewater_client::{Client, LogStart, Options};
use tidewater_types::{Epochs, ValidatorId};
use tidewater_workload::to_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Outlook;
use crate::record::VenuesRecord;

const EVERY_MS: usize = 500;
const PATIENCE: Duration = Duration::from_secs(3);

/// Whether each visitor had a key, and why it did not get in, if it did not.
pub struct Visits(Vec<(bool, Option<Failure>)>);

struct Failure {
    /// Whether its time ran out while the height was on its way.
    was_downloading: bool,
    story: String,
}

/// The steps of a visit, after it has connected.
const STEPS: [&str; 2] = ["had a header", "was granted the log"];

impl Visits {
    /// Strangers are counted apart. One that shares a machine with pests has their address, and the
    /// API rightly takes them for one party.
    pub fn add_to(self, record: &mut VenuesRecord) {
        for (has_key, who) in [(true, "with_a_key"), (false, "without_a_key")] {
            let visits = Vec::from_iter(self.0.iter().filter(|visit| visit.0 == has_key));
            let failures = Vec::from_iter(visits.iter().filter_map(|visit| visit.1.as_ref()));
            let (made, turned_away) = (visits.len() as u64, failures.len() as u64);
            if made > 0 {
                record.checked.insert(format!("newcomers_{who}"), made);
                record.checked.insert(format!("newcomers_{who}_turned_away"), turned_away);
                let downloading = failures.iter().filter(|it| it.was_downloading).count() as u64;
                record.checked.insert(format!("newcomers_{who}_still_downloading"), downloading);
            }
            if let Some(Failure { story: first, .. }) = failures.first() {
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
        let Some(&id) = outlook.best_sources().choose(&mut rand::rng()) else { continue };
        let (outlook, has_key) = (outlook.clone(), number % 2 == 0);
        visits.spawn(async move {
            let mut steps = Vec::new();
            let visit = timeout(PATIENCE, get_in(outlook, id, has_key, &mut steps)).await;
            let was_downloading = visit.is_err() && steps.len() == STEPS.len();
            let failure = visit.unwrap_or_else(|_| Err(anyhow!("no height in {PATIENCE:?}"))).err();
            let steps =
                STEPS.iter().zip(steps).map(|(step, at)| format!("; it {step} at {at:.0?}"));
            let story = |why| format!("validator {id}: {why:#}{}", String::from_iter(steps));
            (has_key, failure.map(story).map(|story| Failure { was_downloading, story }))
        });
    }
    Visits(visits.join_all().await)
}

/// Notes in `steps` how long it took to reach each of [`STEPS`].
async fn get_in(
    outlook: Arc<Outlook>,
    id: ValidatorId,
    has_key: bool,
    steps: &mut Vec<Duration>,
) -> Result<()> {
    let start = Instant::now();
    let identity = has_key.then(|| outlook.identity.clone());
    let options = Options { identity, ..Options::default() };
    let validator = Client::unsurveyed(Epochs::clone(&outlook.epochs()), options)?
        .validator(id)
        .without_confirming_the_epoch();
    let height = validator.latest_header().await?.header.height;
    steps.push(start.elapsed());
    let mut log = validator.log(LogStart::Height(height), Duration::ZERO).await?;
    steps.push(start.elapsed());
    log.next().await?.map(drop).context("its log was empty")
}
