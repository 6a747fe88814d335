//! The two threads that serve connections. One is kept for *quiet* parties: venues and readers that have
//! lately taken little time. Everyone else, and every connection that has yet to prove anything, is on the main one.
//!
//! Invariant: a task takes a step on the quiet thread only if its party is quiet just before.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use tokio::runtime::Handle;

#[derive(Clone)]
pub(crate) struct Threads {
    pub main: Handle,
    pub quiet: Handle,
}

impl Threads {
    /// Runs `task`, and moves it between two of its steps whenever `is_quiet` changes.
    pub fn spawn(
        self,
        is_quiet: impl Fn() -> bool + Send + Sync + 'static,
        mut task: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        let was_quiet = is_quiet();
        let thread = if was_quiet { &self.quiet } else { &self.main };
        thread.clone().spawn(async move {
            let must_move = poll_fn(|context| {
                if is_quiet() != was_quiet {
                    return Poll::Ready(true);
                }
                match task.as_mut().poll(context) {
                    // A connection that has just proved its key must not wait here for its next request.
                    Poll::Pending if is_quiet() != was_quiet => Poll::Ready(true),
                    poll => poll.map(|()| false),
                }
            });
            if must_move.await {
                self.spawn(is_quiet, task);
            }
        });
    }
}
