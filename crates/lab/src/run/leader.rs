//! Finding the next core's leader, for a scenario that names it.
//!
//! The venues' checks must know from the start who is faulty. So the leader is cast before the trace
//! begins, and a run in which another leads by the scenario's time does not pass.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use serde::Deserialize;
use tidewater_client::{Client, Options};
use tidewater_types::{Chain, ValidatorId};
use tidewater_workload::Scenario;

use crate::clock::Clock;

const PATIENCE: Duration = Duration::from_secs(30);
/// The leader is looked at this long before its fault.
const AHEAD_MS: u64 = 200;

#[derive(Deserialize)]
struct Status {
    peers: Vec<Peer>,
}

#[derive(Deserialize)]
struct Peer {
    validator: ValidatorId,
    in_leader_set: bool,
}

/// The leader that the quickest of a few validators names.
pub(super) async fn find(chain: &Arc<Chain>) -> Result<ValidatorId> {
    let client = Client::unsurveyed(chain.clone(), Options::default())?;
    let ask = |id| {
        let validator = client.validator(id);
        async move {
            let status: Status = serde_json::from_value(validator.status().await.ok()?).ok()?;
            status.peers.iter().find(|peer| peer.in_leader_set).map(|peer| peer.validator)
        }
    };
    let asked = chain.committee().members().take(chain.committee().one_honest());
    let mut answers = FuturesUnordered::from_iter(asked.map(ask)).filter_map(std::future::ready);
    let answer = tokio::time::timeout(PATIENCE, answers.next()).await;
    answer.ok().flatten().context("no validator says who leads")
}

/// Waits for the scenario's time, and says what is wrong if the leader is not then as it asks.
pub(super) async fn confirm(chain: Arc<Chain>, scenario: Scenario, clock: Clock) -> Option<String> {
    let at_ms = scenario.casting()?.at_ms;
    clock.reach(at_ms.saturating_sub(AHEAD_MS)).await;
    match find(&chain).await {
        Ok(leader) if scenario.is_cast(leader) => None,
        Ok(leader) => Some(format!(
            "the lead had passed to validator {leader} by {at_ms} ms, so the run is not the one \
             that the scenario asks for"
        )),
        Err(error) => Some(format!("at {at_ms} ms, {error}")),
    }
}
