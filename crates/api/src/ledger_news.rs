//! What the execution thread leaves for the API after each height, so that no request has
//! to wait for that thread to learn what its caller may see.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_ledger::State;
use tidewater_types::api::Delegation;
use tidewater_types::state::CouncilState;
use tidewater_types::{Height, Keepers, Nonce, Question, Told, UsedNonces, VenueId};
use tidewater_validator::Execution;
use tokio::sync::{oneshot, watch};

/// A question's answer, and the height that ordered it.
type Answer = (Height, Told);

/// The latest news. Clones share it.
#[derive(Clone, Default)]
pub struct LedgerNews {
    latest: watch::Sender<Latest>,
    /// The questions that this validator's callers are waiting for.
    awaited: Arc<Mutex<HashMap<Question, oneshot::Sender<Answer>>>>,
}

#[derive(Default)]
struct Latest {
    height: Height,
    council: Option<Arc<CouncilState>>,
    keepers: Arc<Keepers>,
    /// The used nonces of each venue that may have revoked a read key.
    revoking: HashMap<VenueId, UsedNonces>,
}

/// Ends the wait for a question when it is dropped.
struct Awaiting<'a>(&'a LedgerNews, Question);

impl LedgerNews {
    /// Takes the news. The execution thread calls this as it starts, and after each job.
    pub fn update(&self, execution: &Execution) {
        let (height, state) = (execution.height(), execution.state());
        let (council, keepers) = (state.council().cloned(), state.keepers().clone());
        self.latest.send_replace(Latest { height, council, keepers, revoking: revoking(state) });
        for question in execution.questions() {
            if let Some(asker) = self.awaited().remove(question) {
                // The caller may have hung up.
                let _ = asker.send((height, state.answer(question)));
            }
        }
    }

    pub(crate) fn council(&self) -> Option<Arc<CouncilState>> {
        self.latest.borrow().council.clone()
    }

    /// Whether `venue` has used the id that revokes one of its read keys.
    pub(crate) fn has_revoked(&self, venue: VenueId, id: u64) -> bool {
        let latest = self.latest.borrow();
        latest.revoking.get(&venue).is_some_and(|used| used.overlaps(Nonce::all_of(id)))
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

fn revoking(state: &State) -> HashMap<VenueId, UsedNonces> {
    let ids = Delegation::REVOKING_IDS;
    let nonces = *Nonce::all_of(ids.start).start()..=*Nonce::all_of(ids.end - 1).end();
    let venues = (0..=u16::MAX).map(VenueId).map_while(|id| Some((id, state.used_nonces(id)?)));
    let revoking = venues.filter(|(_, used)| used.overlaps(nonces.clone()));
    revoking.map(|(id, used)| (id, used.clone())).collect()
}

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        self.0.awaited().remove(&self.1);
    }
}
