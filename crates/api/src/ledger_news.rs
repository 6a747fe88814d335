//! What the execution thread leaves for the API after each height, so that no request has
//! to wait for that thread to learn what its caller may see.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_types::state::{Barred, CouncilState};
use tidewater_types::{Batch, Digest, Height, Keepers, Question, Told, VenueId};
use tidewater_validator::Execution;
use tokio::sync::{oneshot, watch};

/// A validator carries so many batches for a suspended key at once, and then one in so many heights.
/// The leaf alone is no limit, since it does not show those that are under way.
const BARS_AT_ONCE: u64 = 1024;
const HEIGHTS_FOR_A_BAR: u64 = 16;

/// The height that ordered a question, its answer, and that answer's cover.
type Answer = (Height, Told, Option<Digest>);

/// The latest news. Clones share it.
#[derive(Clone, Default)]
pub struct LedgerNews {
    latest: watch::Sender<Latest>,
    /// The questions that this validator's callers are waiting for.
    awaited: Arc<Mutex<HashMap<Question, oneshot::Sender<Answer>>>>,
    /// A token bucket for each suspended venue, as the height at which it is full again.
    bars_earned_at: Arc<Mutex<HashMap<VenueId, Height>>>,
    /// Each venue's first fresh id, in any history that the validator had seen before it started.
    seen_ids: Arc<[u64]>,
}

#[derive(Default)]
struct Latest {
    height: Height,
    council: Option<Arc<CouncilState>>,
    keepers: Arc<Keepers>,
    /// Each venue's, in their order.
    barred: Vec<Barred>,
    /// The batches that have been ordered, and wait for others.
    gathered: HashSet<(VenueId, Digest)>,
}

/// Ends the wait for a question when it is dropped.
struct Awaiting<'a>(&'a LedgerNews, Question);

impl LedgerNews {
    /// With each venue's first fresh id, as the validator had noted it before this start.
    pub fn having_seen(ids: Vec<u64>) -> Self {
        Self { seen_ids: ids.into(), ..Self::default() }
    }

    pub(crate) fn first_unseen_id(&self, venue: VenueId) -> u64 {
        self.seen_ids.get(venue.index()).copied().unwrap_or_default()
    }

    /// Takes the news. The execution thread calls this as it starts, and after each job.
    pub fn update(&self, execution: &Execution) {
        let (height, state) = (execution.height(), execution.state());
        let (council, keepers) = (state.council().cloned(), state.keepers().clone());
        let barred = state.venues().iter().map(|leaf| leaf.barred.clone()).collect();
        let waiting = execution.gathering().batches();
        let gathered = waiting.map(|batch| (batch.terms().venue, batch.digest())).collect();
        self.latest.send_replace(Latest { height, council, keepers, barred, gathered });
        for question in execution.questions() {
            if let Some(asker) = self.awaited().remove(question) {
                // The caller may have hung up.
                let _ = asker.send((height, state.answer(question), state.cover(question)));
            }
        }
    }

    pub(crate) fn council(&self) -> Option<Arc<CouncilState>> {
        self.latest.borrow().council.clone()
    }

    pub(crate) fn has_gathered(&self, venue: VenueId, batch: Digest) -> bool {
        self.latest.borrow().gathered.contains(&(venue, batch))
    }

    /// Whether `venue` has barred the id that revokes one of its read keys.
    pub(crate) fn has_revoked(&self, venue: VenueId, id: u64) -> bool {
        let latest = self.latest.borrow();
        latest.barred.get(venue.index()).is_some_and(|barred| barred.overlaps(id..=id))
    }

    /// Whether to carry a suspended key's `batch`: it must bar something more, and takes a token.
    pub(crate) fn admits_bar(&self, batch: &Batch) -> bool {
        let (latest, venue) = (self.latest.borrow(), batch.terms().venue);
        let asked = latest.barred.get(venue.index()).zip(batch.bars(true));
        let mut buckets = self.bars_earned_at.lock().expect("no panic under the lock");
        let earned_at = buckets.entry(venue).or_default();
        let is_admitted = asked.is_some_and(|(barred, ids)| barred.would_grow(ids))
            && earned_at.since(latest.height) < BARS_AT_ONCE * HEIGHTS_FOR_A_BAR;
        if is_admitted {
            *earned_at = latest.height.max(*earned_at) + HEIGHTS_FOR_A_BAR;
        }
        is_admitted
    }

    /// Returns once the news are of `height` or a later one.
    pub(crate) async fn reached(&self, height: Height) {
        let mut news = self.latest.subscribe();
        news.wait_for(|latest| latest.height >= height).await.expect("the sender is in `self`");
    }

    /// The keepers of every account that exists at a private `height`, once that is executed.
    pub(crate) async fn keepers(&self, height: Height) -> Arc<Keepers> {
        self.reached(height).await;
        self.latest.borrow().keepers.clone()
    }

    /// The answer to a question that is about to be asked. The wait begins with this call.
    pub(crate) fn answer(&self, question: Question) -> impl Future<Output = Answer> {
        let (sender, answer) = oneshot::channel();
        self.awaited().insert(question, sender);
        let awaiting = Awaiting(self, question);
        async move {
            let _awaiting = awaiting;
            answer.await.expect("no two questions have one salt")
        }
    }

    fn awaited(&self) -> MutexGuard<'_, HashMap<Question, oneshot::Sender<Answer>>> {
        self.awaited.lock().expect("no panic under the lock")
    }
}

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        self.0.awaited().remove(&self.1);
    }
}
