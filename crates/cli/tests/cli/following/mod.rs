//! Every verifier follows hand-overs from the genesis alone, and believes nothing that they gave up.

mod ancestry;
mod books;
mod client;
mod commands;
mod crowd;
mod cursors;
mod damage;
mod events;
mod idling;
mod journals;
mod leases;
mod lookups;
mod narrow_links;
mod near_liars;
mod patience;
mod repeats;
mod restarts;
mod stage;
mod traces;

use std::time::Duration;

use tidewater_client::{Cycle, Error, Settled, Venue};

/// Far longer than anything takes. It only keeps a broken test from hanging.
const PATIENCE: Duration = Duration::from_secs(90);

async fn in_time<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("it never ended")
}

/// Settles a cycle, and allows its repeat only if that is asked for. Allowing looks for hand-overs,
/// which the first call must find by itself.
async fn settle_or_repeat(venue: &Venue, id: u64, cycle: Cycle) -> Result<Vec<Settled>, Error> {
    match in_time(venue.settle(id, cycle.clone())).await {
        Err(Error::RepeatNotAllowed(_)) => venue.allow_repeat(id).await?,
        answer => return answer,
    }
    in_time(venue.settle(id, cycle)).await
}
