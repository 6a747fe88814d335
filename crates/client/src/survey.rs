//! Finds the nearby validators by asking after their health, and keeps connections to them warm.

use std::sync::Weak;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep, timeout};

use crate::client::Shared;
use crate::{Client, Fault};

/// Connections are kept to this many of the nearest, which reaches past one region of 150...
const KEPT_NEAREST: usize = 28;
/// ...and to this many of the best, who are others when the nearest are down.
const KEPT_BEST: usize = 8;
const TICK: Duration = Duration::from_secs(1);
/// A healthy validator is checked once in this many ticks, and any other on every tick.
const TICKS_BETWEEN_CHECKS: usize = 5;
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Measures every validator, and leaves connections open to those that will be used.
pub(crate) async fn first_survey(client: &Client) {
    // The first request on a connection is slowed by everyone else's handshakes.
    let twice = |id| async move { check(client, id).await && check(client, id).await };
    join_all(client.chain().committee().members().map(twice)).await;
    let kept = keep_connections(client);
    let reached = kept.iter().filter(|&id| client.round_trip(id).is_some());
    join_all(reached.map(|id| check(client, id))).await;
}

/// Keeps the measurements fresh until the client is dropped.
pub(crate) async fn keep_surveying(client: Weak<Shared>) {
    for tick in rand::random::<u16>() as usize.. {
        sleep(TICK).await;
        let Some(client) = client.upgrade().map(Client) else { return };
        let mut due: ValidatorSet = (keep_connections(&client).iter())
            .filter(|&id| {
                (tick + id.index()).is_multiple_of(TICKS_BETWEEN_CHECKS)
                    || !client.ranking().is_healthy(id)
                    || client.link(id).is_broken()
            })
            .collect();
        // Everyone has a turn, in case they have moved, come back, or were measured badly.
        due.insert(ValidatorId((tick % client.chain().committee().size()) as u16));
        join_all(due.iter().map(|id| check(&client, id))).await;
    }
}

/// Closes the connections that are not worth keeping, and returns whose are.
fn keep_connections(client: &Client) -> ValidatorSet {
    let nearest = client.ranking().by_distance().into_iter().take(KEPT_NEAREST);
    let best = client.order().validators.into_iter().take(KEPT_BEST);
    let kept: ValidatorSet = nearest.chain(best).collect();
    let members = client.chain().committee().members();
    members.filter(|&id| !kept.contains(id)).for_each(|id| client.link(id).close());
    kept
}

/// Times one health check, and says whether it was answered.
async fn check(client: &Client, id: ValidatorId) -> bool {
    let ask = async {
        client.link(id).connect().await?;
        let start = Instant::now();
        match client.validator(id).health().await {
            Ok(()) => Ok((start.elapsed(), true)),
            Err(Fault::Refused(_)) => Ok((start.elapsed(), false)),
            Err(fault) => Err(fault),
        }
    };
    match timeout(CHECK_TIMEOUT, ask).await.unwrap_or(Err(Fault::TimedOut)) {
        Ok((round_trip, healthy)) => {
            client.ranking().measured(id, round_trip, healthy);
            true
        }
        Err(fault) => {
            client.ranking().failed(id, &fault, Instant::now());
            // A machine that lost power never says that the connection is dead.
            client.link(id).close();
            false
        }
    }
}
