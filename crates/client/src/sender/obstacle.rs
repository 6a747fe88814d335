//! Proving that the ledger will go on dropping some batches.
//!
//! A dropped batch with no deadline never gets a final answer, so only the venue's leaf can end the
//! wait. Such a batch stays payable, and commits if the obstacle goes and anyone sends it again.

use std::time::Duration;

use tidewater_types::state::VenueState;
use tidewater_types::{Batch, Time};
use tokio::sync::Notify;

use crate::present::WIDELY_ONE_IN;
use crate::{Client, Error};

/// How often the leaf is read, once a batch has been dropped.
const WATCH_EVERY: Duration = Duration::from_millis(500);
/// An obstacle that lasts for less than this may be there only because other batches are on their way.
const LASTS_MS: u64 = 5000;

impl Client {
    /// Waits for that proof about the batches of the first one's venue.
    pub(crate) async fn obstacle(&self, batches: &[Batch], dropped: &Notify) -> Error {
        dropped.notified().await;
        let venue = batches[0].terms().venue;
        let batches =
            Vec::from_iter(batches.iter().filter(|it| it.terms().venue == venue).cloned());
        let (mut since, mut asked) = (None, 0);
        loop {
            // A liar could show a leaf that was full long ago, or one that had room.
            asked += 1;
            let read = match since {
                None if asked % WIDELY_ONE_IN != 0 => self.nonce_read(venue).await,
                _ => self.latest_nonce_read(venue).await,
            };
            if let Ok(read) = read {
                let time = read.certified.header.time();
                match obstacle_in(&read.proof.leaf, &batches) {
                    Some(never @ (Error::IdReused(_) | Error::Superseded(_))) => return never,
                    // A near validator's leaf may be from before a raise, so look once more.
                    Some(never @ Error::AboveCeiling { .. }) if since.is_some() => return never,
                    Some(other) if time >= *since.get_or_insert(time) + LASTS_MS => return other,
                    Some(_) => {}
                    None => since = None,
                }
            }
            tokio::time::sleep(WATCH_EVERY).await;
        }
    }
}

/// Why none of the unpaid batches can commit on this leaf, if there are some and none can.
fn obstacle_in(leaf: &VenueState, batches: &[Batch]) -> Option<Error> {
    let id = |batch: &Batch| batch.terms().first_nonce.cycle();
    let cycle = |batch: &Batch| batch.part().map(|part| part.cycle);
    let first = &batches[0];
    if leaf.open_cycle(id(first)).zip(cycle(first)).is_some_and(|(open, ours)| open != ours) {
        return Some(Error::IdReused(id(first)));
    }
    if missing(leaf, batches).any(|it| leaf.bars_out(it)) {
        return Some(Error::Superseded(id(first)));
    }
    let reach = |batch: &Batch| Error::unless_reached(leaf, *batch.ids().end());
    let has_room = |batch: &Batch| {
        reach(batch).is_ok() && leaf.clone().take_nonces(batch.nonces(), cycle(batch)).is_ok()
    };
    let mut due = missing(leaf, batches).filter(|batch| is_due(leaf, batch)).peekable();
    if let Some(&next) = due.peek() {
        return (!due.any(has_room))
            .then(|| reach(next).err().unwrap_or(Error::TooManyRuns(id(next))));
    }
    // The batch that was to use this nonce has lost another of its nonces, and so never will.
    // One that waits for it with a deadline has a final answer coming, which tells more.
    let after = missing(leaf, batches).next().filter(|batch| lasts(batch))?.terms().after?;
    batches.iter().any(|batch| batch.nonces().contains(&after)).then_some(Error::Stranded(after))
}

/// Whether it never expires.
pub(super) fn lasts(batch: &Batch) -> bool {
    batch.terms().expires_after() == Time::MAX
}

/// The batches whose nonces are all unused.
pub(crate) fn missing<'a>(
    leaf: &VenueState,
    batches: &'a [Batch],
) -> impl Iterator<Item = &'a Batch> {
    batches.iter().filter(|batch| !leaf.used.overlaps(batch.nonces()))
}

/// Whether it waits for no other batch.
pub(crate) fn is_due(leaf: &VenueState, batch: &Batch) -> bool {
    batch.terms().after.is_none_or(|after| leaf.used.contains(after))
}
