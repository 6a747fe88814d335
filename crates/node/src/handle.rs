//! How the HTTP API reaches the running validator.
//!
//! Each call waits its turn for a permit, so venues can never queue unbounded work for the threads
//! that order and execute.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use tidewater_ledger::State;
use tidewater_store::StoreReader;
use tidewater_types::{Batch, Chain, Height, ValidatorId, Verified};
use tidewater_validator::{Execution, QueueFull, Status};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::Recent;
use crate::greeting::Incompatible;
use crate::metrics::Metrics;
use crate::threads::{Inbox, Input, Task};

const CALLS_IN_FLIGHT: usize = 64;

/// The validator is no longer running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the validator is stopping; use another")]
pub struct Stopped;

/// Where a thread puts its answer to a call. The call's permit is held until then.
pub(crate) struct Reply<T> {
    sender: oneshot::Sender<T>,
    _permit: OwnedSemaphorePermit,
}

impl<T> Reply<T> {
    pub fn send(self, answer: T) {
        // The caller may have hung up.
        let _ = self.sender.send(answer);
    }
}

/// A running validator. Clones are cheap.
#[derive(Clone)]
pub struct Handle(Arc<Inner>);

struct Inner {
    parts: Parts,
    /// Reads have their own permits, so that slow execution does not hold up submissions.
    ordering_calls: Arc<Semaphore>,
    execution_calls: Arc<Semaphore>,
}

pub(crate) struct Parts {
    pub chain: Arc<Chain>,
    pub id: ValidatorId,
    pub store: StoreReader,
    pub ordering: Inbox,
    pub execution: Sender<Task>,
    pub recent: Recent,
    pub metrics: Arc<Metrics>,
}

impl Handle {
    pub(crate) fn new(parts: Parts) -> Self {
        let permits = || Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
        Self(Arc::new(Inner { parts, ordering_calls: permits(), execution_calls: permits() }))
    }

    /// The chain.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.0.parts.chain
    }

    /// Which validator this is.
    pub fn id(&self) -> ValidatorId {
        self.0.parts.id
    }

    /// The committed history. Its calls may read the disk.
    pub fn store(&self) -> &StoreReader {
        &self.0.parts.store
    }

    /// The latest certified heights. The store has each a moment later.
    pub fn recent(&self) -> &Recent {
        &self.0.parts.recent
    }

    /// Queues batches in the order given, and says for each whether there was room.
    ///
    /// With a `hold`, a batch is proposed only if it is not seen in the graph within that time.
    pub async fn submit(
        &self,
        batches: Vec<Verified<Batch>>,
        hold: Duration,
    ) -> Result<Vec<Result<(), QueueFull>>, Stopped> {
        let send = |reply| self.0.parts.ordering.send(Input::Submit { batches, hold, reply });
        call(&self.0.ordering_calls, send).await
    }

    /// The validator's view, as of a moment ago.
    pub async fn status(&self) -> Result<Arc<Status>, Stopped> {
        call(&self.0.ordering_calls, |reply| self.0.parts.ordering.send(Input::Status(reply))).await
    }

    /// Reads the state between two heights. `None` while this validator may not serve reads.
    ///
    /// The height is the executed one. The answer must be held back until that height is certified.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<Option<(Height, T)>, Stopped> {
        let send = |reply: Reply<_>| {
            let read = move |execution: &mut Execution| reply.send(execution.read(read));
            let _ = self.0.parts.execution.send(Task::Read(Box::new(read)));
        };
        call(&self.0.execution_calls, send).await
    }

    /// The peers that have no link because they have another version.
    pub(crate) fn incompatible_peers(&self) -> Vec<Incompatible> {
        self.0.parts.metrics.greeter.incompatible()
    }

    /// The metrics, in the OpenMetrics text format. It asks the system for some, and so may block.
    pub(crate) fn metrics(&self, status: &Status) -> String {
        self.0.parts.metrics.encode(status, self.store())
    }
}

/// A thread that has stopped drops the reply, which ends the wait.
async fn call<T>(permits: &Arc<Semaphore>, send: impl FnOnce(Reply<T>)) -> Result<T, Stopped> {
    let permit = permits.clone().acquire_owned().await.map_err(|_| Stopped)?;
    let (sender, answer) = oneshot::channel();
    send(Reply { sender, _permit: permit });
    answer.await.map_err(|_| Stopped)
}
