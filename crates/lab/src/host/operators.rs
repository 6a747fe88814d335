//! Plays the operators of validators whose start waits for peers that do not come.

use std::collections::{HashMap, HashSet};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewater_cli::testnet::asks_for_signal;
use tidewater_client::Client;
use tidewater_types::{ValidatorId, ValidatorSet};

use super::meter::Roster;

/// How long an operator lets a start wait before it sends SIGUSR1.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Reads each process's `/health` until that first passes, and sends `due` the validators that have
/// asked for the signal for [`PATIENCE`], each with the peers that it waits for.
pub(super) async fn watch(
    client: Client,
    roster: Roster,
    due: mpsc::Sender<(ValidatorId, ValidatorSet)>,
) {
    let (mut started, mut waiting_since) = (HashSet::new(), HashMap::new());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (running, seated) =
            (roster.lock().expect("no holder panics").clone(), client.validators());
        let starting =
            running.iter().filter(|(id, it)| seated.contains(**id) && !started.contains(&it.pid));
        let ask = async |(&id, stint): (_, &super::Stint)| {
            let health = tokio::time::timeout(PATIENCE, client.validator(id).health()).await;
            (id, stint.pid, health)
        };
        for (id, pid, health) in join_all(starting.map(ask)).await {
            let Ok(health) = health else { continue };
            if health.is_ok() {
                started.insert(pid);
            }
            if let Some(fault) = health.err().filter(asks_for_signal)
                && waiting_since.entry(pid).or_insert_with(Instant::now).elapsed() >= PATIENCE
            {
                waiting_since.remove(&pid);
                due.send((id, awaited_in(&fault.to_string()))).ok();
            }
        }
    }
}

/// The validators that a start's `/health` names, in the first list that it has.
fn awaited_in(message: &str) -> ValidatorSet {
    let list = message.split(['[', ']']).nth(1).unwrap_or_default();
    list.split(", ").flat_map(str::parse).map(ValidatorId).collect()
}
