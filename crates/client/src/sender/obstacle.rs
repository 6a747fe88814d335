//! Proving that the ledger will go on dropping some batches.
//!
//! A dropped batch with no deadline never gets a final answer, so only the venue's leaf can end the
//! wait. Such a batch stays payable, and commits if the obstacle goes and anyone sends it again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::api::NonceRead;
use tidewater_types::protocol::MAX_OPEN_CYCLES;
use tidewater_types::state::VenueState;
use tidewater_types::{Batch, Nonce, Time, Timestamp, VenueId};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::delivery::News;
use crate::present::WIDELY_ONE_IN;
use crate::{Client, Error};

/// How often the leaf is read, once a batch has been dropped.
const WATCH_EVERY: Duration = Duration::from_millis(500);
/// An obstacle that lasts for less than this may be there only because other batches are on their way.
const LASTS_MS: u64 = 5000;
/// The most that the time between two reads counts for. In a stall of the chain no obstacle can go.
const LONGEST_STEP_MS: u64 = 2000;

/// A client's last read of each venue's leaf, which all its dropped cycles share. A thousand of them then ask
/// no more than one does.
#[derive(Default)]
pub(crate) struct LeafWatch(Mutex<BTreeMap<VenueId, Arc<Mutex<Option<Look>>>>>);

struct Look {
    is_wide: bool,
    began_at: Instant,
    read: Option<Arc<NonceRead>>,
}

/// How long an obstacle has lasted by the chain's time, while nothing that could end it has moved.
struct Lasting {
    seen_at: Timestamp,
    for_ms: u64,
    partly_paid: Vec<RangeInclusive<Nonce>>,
}

impl Lasting {
    fn after(before: Option<Self>, obstacle: &Error, leaf: &VenueState, now: Timestamp) -> Self {
        // Other cycles can end only the limit on those that are partly paid.
        let is_full =
            matches!(obstacle, Error::TooManyRuns(_)) && leaf.open.len() == MAX_OPEN_CYCLES;
        let is_open = |nonce: &Nonce| is_full && leaf.open_cycle(nonce.cycle()).is_some();
        let runs = leaf.used.runs().filter(|run| is_open(run.start()) || is_open(run.end()));
        let partly_paid = Vec::from_iter(runs);
        match before.filter(|before| before.partly_paid == partly_paid) {
            Some(Self { seen_at, for_ms, .. }) => {
                let for_ms = for_ms + now.since(seen_at).min(LONGEST_STEP_MS);
                Self { seen_at: now, for_ms, partly_paid }
            }
            None => Self { seen_at: now, for_ms: 0, partly_paid },
        }
    }
}

impl Client {
    /// Waits for that proof about the batches of the first one's venue. Meanwhile it tells `news`
    /// whether the ledger has room for them.
    pub(crate) async fn obstacle(&self, batches: &[Batch], news: &News) -> Error {
        news.dropped.notified().await;
        let venue = batches[0].terms().venue;
        let batches =
            Vec::from_iter(batches.iter().filter(|it| it.terms().venue == venue).cloned());
        let (mut lasting, mut asked) = (None, 0);
        loop {
            // A liar could show a leaf that was full long ago, or one that had room.
            asked += 1;
            let is_wide = lasting.is_some() || asked % WIDELY_ONE_IN == 0;
            let Some(read) = self.next_leaf(venue, is_wide).await else {
                news.lacks_room.send_replace(false);
                continue;
            };
            let obstacle = obstacle_in(&read.proof.leaf, &batches);
            news.lacks_room
                .send_replace(is_wide && matches!(obstacle, Some(Error::TooManyRuns(_))));
            match obstacle {
                Some(never @ (Error::IdReused(_) | Error::Superseded(_))) => return never,
                // A near validator's leaf may be from before a raise, so look once more.
                Some(never @ Error::AboveCeiling { .. }) if lasting.is_some() => return never,
                Some(other) => {
                    let now = read.certified.header.time().ms;
                    let so_far = Lasting::after(lasting, &other, &read.proof.leaf, now);
                    if so_far.for_ms >= LASTS_MS {
                        return other;
                    }
                    lasting = Some(so_far);
                }
                None => lasting = None,
            }
        }
    }

    /// A read of the leaf that began after this call, at `f + 1` validators if it `is_wide`.
    async fn next_leaf(&self, venue: VenueId, is_wide: bool) -> Option<Arc<NonceRead>> {
        let asked_at = Instant::now();
        let last = self.0.leaves.0.lock().await.entry(venue).or_default().clone();
        let mut last = last.lock().await;
        if let Some(look) = last.as_ref().filter(|it| it.is_wide >= is_wide) {
            if look.began_at > asked_at {
                return look.read.clone();
            }
            sleep_until(look.began_at + WATCH_EVERY).await;
        }
        let began_at = Instant::now();
        let read = match is_wide {
            true => self.latest_nonce_read(venue).await,
            false => self.nonce_read(venue).await,
        };
        last.insert(Look { is_wide, began_at, read: read.ok().map(Arc::new) }).read.clone()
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

#[cfg(test)]
mod tests {
    use tidewater_types::Digest;

    use super::*;

    /// Whether an obstacle is taken to last, while so many cycles are `open` and one keeps moving.
    fn lasts_beside(open: usize, obstacle: Error) -> bool {
        let (mut leaf, mut lasting) = (VenueState::default(), None);
        let mut pay = |id, line| {
            let nonce = *Nonce::all_of(id).start() + line;
            leaf.take_nonces(nonce..=nonce, Some(Digest([1; 32]))).unwrap();
            leaf.clone()
        };
        (1..=open as u64).for_each(|id| drop(pay(id, 0)));
        for second in 1..20 {
            let now = Timestamp(1000 * second);
            lasting = Some(Lasting::after(lasting, &obstacle, &pay(1, second), now));
        }
        lasting.unwrap().for_ms >= LASTS_MS
    }

    #[test]
    fn other_cycles_progress_puts_off_only_a_refusal_that_it_can_mend() {
        assert!(!lasts_beside(MAX_OPEN_CYCLES, Error::TooManyRuns(0)));
        assert!(lasts_beside(3, Error::TooManyRuns(0)), "the venue has too many gaps");
        assert!(lasts_beside(3, Error::Stranded(Nonce(0))));
        assert!(lasts_beside(MAX_OPEN_CYCLES, Error::Stranded(Nonce(0))));
    }
}
