//! Finding the leaders, for a scenario that names them.
//!
//! The venues' checks must know from the start who is faulty. So the scenario is cast before the
//! trace begins, and a run in which others lead by the scenario's time does not pass.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use serde::Deserialize;
use tidewater_client::{Client, Options};
use tidewater_types::protocol::{PRIMARY_LEADERS, SCHEDULED_ROUNDS, SETTLING_ROUNDS};
use tidewater_types::{Chain, Round, ValidatorId, ValidatorSet};
use tidewater_workload::{Leaders, Scenario};

use crate::clock::RunClock;

const PATIENCE: Duration = Duration::from_secs(120);
const ASK_EVERY: Duration = Duration::from_millis(250);
/// The leaders are looked at this long before their fault.
const AHEAD_MS: u64 = 200;
/// By then the first leaders have been reviewed, and their successors have anchored.
const SETTLED: Round = Round(SETTLING_ROUNDS + 2 * SCHEDULED_ROUNDS);
/// So many validators are asked.
const ASKED: usize = 4;

#[derive(Deserialize)]
struct Status {
    peers: Vec<Peer>,
    graph: Vec<Row>,
}

#[derive(Deserialize)]
struct Peer {
    validator: ValidatorId,
    in_leader_set: bool,
}

#[derive(Deserialize)]
struct Row {
    round: Round,
    committed: ValidatorSet,
    skipped: ValidatorSet,
}

impl Status {
    /// The leaders, if the last anchors were the primaries' and were of round `from` or later.
    fn leaders(&self, from: Round) -> Option<Leaders> {
        let members = self.peers.iter().filter(|peer| peer.in_leader_set);
        let all = ValidatorSet::from_iter(members.map(|peer| peer.validator));
        let decided = self.graph.iter().rev().skip_while(|row| row.committed.is_empty());
        let last = decided.take(PRIMARY_LEADERS as usize);
        let calm = last.filter(|row| row.round >= from && row.skipped.is_empty());
        let primaries = calm.fold(ValidatorSet::EMPTY, |all, row| all | row.committed) & all;
        (!all.is_empty() && primaries.len() == all.len().min(PRIMARY_LEADERS as usize))
            .then(|| Leaders { primaries: primaries.iter().collect(), all })
    }
}

/// The leaders that the quickest of a few validators names, once it has reached round `from`.
async fn ask(chain: &Arc<Chain>, from: Round) -> Result<Leaders> {
    let client = Client::unsurveyed(chain.clone(), Options::default())?;
    let ask = |id| {
        let validator = client.validator(id);
        async move {
            loop {
                let status = validator.status().await.ok();
                let status = status.and_then(|it| serde_json::from_value::<Status>(it).ok());
                if let Some(leaders) = status.and_then(|it| it.leaders(from)) {
                    return leaders;
                }
                tokio::time::sleep(ASK_EVERY).await;
            }
        }
    };
    let mut answers = FuturesUnordered::from_iter(chain.committee().members().take(ASKED).map(ask));
    let answer = tokio::time::timeout(PATIENCE, answers.next()).await;
    answer.ok().flatten().context("no validator says who leads")
}

/// The leaders of a new chain, once they have settled.
pub(super) async fn find(chain: &Arc<Chain>) -> Result<Leaders> {
    ask(chain, SETTLED).await
}

/// Waits for the scenario's time, and says what is wrong if the leaders are not then as it asks.
pub(super) async fn confirm(
    chain: Arc<Chain>,
    scenario: Scenario,
    clock: RunClock,
) -> Option<String> {
    // A fault at the very start comes as soon as the cast has been made.
    let at_ms = scenario.cast_at_ms()?.checked_sub(AHEAD_MS)?;
    clock.reach(at_ms).await;
    match ask(&chain, Round(0)).await {
        Ok(leaders) if scenario.is_cast(&leaders) => None,
        Ok(Leaders { primaries, .. }) => Some(format!(
            "the lead had passed to validators {:?} by {at_ms} ms, so the run is not the one that \
             the scenario asks for",
            Vec::from_iter(primaries.iter().map(|id| id.0))
        )),
        Err(error) => Some(format!("at {at_ms} ms, {error}")),
    }
}
