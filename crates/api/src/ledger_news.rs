//! What the execution thread of a private chain leaves for the API after each height, so that no
//! request has to wait for that thread to learn what its caller may see.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_types::state::CouncilState;
use tidewater_types::{Height, Keepers, Question, Told};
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
}

/// Ends the wait for a question when it is dropped.
struct Awaiting<'a>(&'a LedgerNews, Question);

impl LedgerNews {
    /// Takes the news. The execution thread calls this as it starts, and after each job.
    pub fn update(&self, execution: &Execution) {
        let (height, state) = (execution.height(), execution.state());
        let (council, keepers) = (state.council().cloned(), state.keepers().clone());
        self.latest.send_replace(Latest { height, council, keepers });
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

    /// The keepers of every account that exists at a private `height`, once that is executed.
    pub(crate) async fn keepers(&self, height: Height) -> Arc<Keepers> {
        let mut news = self.latest.subscribe();
        let latest = news.wait_for(|latest| latest.height >= height).await;
        latest.expect("the sender is in `self`").keepers.clone()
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
