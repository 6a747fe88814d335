//! Which validators a new version would stop.
//!
//! An epoch ends once a quorum says that it is ready, and liars may say so at once. So a decree
//! could stop `f` honest validators, and leave the chain at the mercy of those liars.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_api::Peers;
use tidewater_client::{Error, Remote, Venue};
use tidewater_types::{Decree, Nonce, Order, ValidatorId};
use tokio::time::timeout;

use crate::output::Failure;
use crate::venue::desk::Open;

/// How long a validator has to say what it runs.
const PATIENCE: Duration = Duration::from_secs(10);

/// Refuses a `decree` that raises the version, unless each validator says that it has that version,
/// or the council goes on `without` it.
pub async fn check(open: &Open, decree: &Decree, without: &[u16]) -> Result<(), Failure> {
    let versions = decree.orders.iter().filter_map(|order| match order {
        Order::Version(version) => Some(*version),
        _ => None,
    });
    let Some(version) = versions.max() else { return Ok(()) };
    if open.in_time(is_over(&open.venue, open.id, decree)).await? {
        return Ok(());
    }
    let client = open.venue.client();
    let ask = async |id: ValidatorId| match peers(client.validator(id)).await {
        Some(peers) if peers.newest_protocol >= Some(version) => None,
        Some(_) => Some(format!("validator {id} lacks it")),
        None => Some(format!("validator {id} does not answer")),
    };
    let asked = client.validators().iter().filter(|id| !without.contains(&id.0));
    let behind = Vec::from_iter(join_all(asked.map(ask)).await.into_iter().flatten());
    if behind.is_empty() {
        return Ok(());
    }
    let message = format!(
        "the decree was not sent, since protocol {version} stops every older program: {}. Upgrade \
         them, or name each with --without",
        behind.join(", ")
    );
    Err(Failure::new("not_upgraded", message))
}

/// Whether sending it could change nothing. A repeat must get its receipt, whoever is down.
async fn is_over(venue: &Venue, id: u64, decree: &Decree) -> Result<bool, Error> {
    Ok(Nonce::is_number(id) && venue.has_all_receipts(id).await?
        || venue.client().now().await?.council().await?.value.serial >= decree.serial)
}

async fn peers(remote: Remote) -> Option<Peers> {
    let json = timeout(PATIENCE, remote.unverified("/v1/peers", None)).await.ok()?.ok()?;
    serde_json::from_slice(&json).ok()
}
