//! How the HTTP API reaches the running validator.
//!
//! Each call waits its turn for a permit, so venues can never queue unbounded work for the threads
//! that order and execute.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::Refusal;
use tidewater_ledger::State;
use tidewater_store::StoreReader;
use tidewater_types::api::{Awaited, Code, Confirmation};
use tidewater_types::{
    Batch, Chain, Digest, HandOver, Height, IncompatiblePeer, MerkleTree, Question, SecretKey,
    Signature, ValidatorId, Verified,
};
use tidewater_validator::{Asker, Execution, Look, QueueFull, Status, Watch, Witness};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{LedgerNews, Recent};

const CALLS_IN_FLIGHT: usize = 64;
/// Each waits for a second or so, and holds about 200 bytes.
const CHALLENGES_IN_FLIGHT: usize = 1 << 15;

/// The validator is no longer running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the validator is stopping; use another")]
pub struct Stopped;

impl From<Stopped> for Refusal {
    fn from(stopped: Stopped) -> Self {
        Self::new(Code::NotReady, stopped)
    }
}

/// Where a thread puts its answer to a call. The call's permit is held until then.
pub struct Reply<T> {
    sender: oneshot::Sender<T>,
    _permit: OwnedSemaphorePermit,
}

impl<T> Reply<T> {
    /// Answers the call, and frees its permit.
    pub fn send(self, answer: T) {
        // The caller may have hung up.
        let _ = self.sender.send(answer);
    }
}

/// A quorum's signatures on the root of a tree of callers' challenges.
pub struct Canvassed {
    /// The tree.
    pub tree: MerkleTree,
    /// The signatures, in rising order of seat.
    pub signatures: Vec<(ValidatorId, Signature)>,
}

/// What can be told of a validator even while its threads hang.
#[derive(Default)]
pub struct Vitals {
    /// How long its log has waited for the write or the sync that is under way.
    pub disk_wait: Duration,
    /// The status that its ordering thread leaves once a second, and when it did so.
    pub last_status: Option<(Instant, Arc<Status>)>,
    /// The percentage of the last minute in which it has seen each validator propose.
    pub attendance: BTreeMap<ValidatorId, u8>,
}

/// The validator's threads, as the API calls on them. The node implements it.
///
/// Only [`Backend::metrics`] may block. A thread that has stopped drops what it is given.
pub trait Backend: Send + Sync {
    /// Has the ordering thread queue batches. See [`Handle::submit`].
    fn submit(
        &self,
        batches: Vec<Verified<Batch>>,
        hold: Duration,
        reply: Reply<Vec<Result<(), QueueFull>>>,
    );

    /// Has the ordering thread look whether others are carrying these batches.
    fn look(&self, batches: Vec<Awaited>, watch: Watch, reply: Reply<Look>);

    /// Has the ordering thread put a question in a note. It replies whether it had room.
    fn ask(&self, asker: Asker, question: Question, reply: Reply<bool>);

    /// What the execution thread has left for the API.
    fn ledger(&self) -> &LedgerNews;

    /// Shows the ordering thread a witness. It replies once the validator has acted on it.
    fn witness(&self, witness: Witness, reply: Reply<()>);

    /// Has the ordering thread put a challenge in its next canvass. It replies with that and the
    /// challenge's place in it, unless it finds no quorum.
    fn canvass(
        &self,
        challenge: Digest,
        is_patient: bool,
        reply: Reply<Option<(Arc<Canvassed>, usize)>>,
    );

    /// Stops the validator for good, since this hand-over [forks](Chain::is_forked_by) its chain.
    fn stop_for_rival(&self, rival: Arc<HandOver>);

    /// Asks the ordering thread for its status.
    fn status(&self, reply: Reply<Arc<Status>>);

    /// Has the execution thread run `read` between two heights.
    fn read(&self, read: Box<dyn FnOnce(&mut Execution) + Send>);

    /// The peers that have no link because they have another version.
    fn incompatible_peers(&self) -> Vec<IncompatiblePeer>;

    /// What it can tell without asking any thread.
    fn vitals(&self) -> Vitals;

    /// The metrics, in the OpenMetrics text format.
    fn metrics(&self, status: &Status, store: &StoreReader) -> String;
}

/// A running validator. Clones are cheap.
#[derive(Clone)]
pub struct Handle(Arc<Inner>);

struct Inner {
    chain: Arc<Chain>,
    id: ValidatorId,
    key: SecretKey,
    store: StoreReader,
    recent: Recent,
    backend: Box<dyn Backend>,
    /// Reads have their own permits, so that slow execution does not hold up submissions.
    ordering_calls: Arc<Semaphore>,
    execution_calls: Arc<Semaphore>,
    earlier_reads: Arc<Semaphore>,
    challenges: Arc<Semaphore>,
}

impl Handle {
    /// A handle to validator `id`, whose threads `backend` reaches.
    pub fn new(
        chain: Arc<Chain>,
        id: ValidatorId,
        key: SecretKey,
        store: StoreReader,
        recent: Recent,
        backend: impl Backend + 'static,
    ) -> Self {
        let permits = || Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
        Self(Arc::new(Inner {
            chain,
            id,
            key,
            store,
            recent,
            backend: Box::new(backend),
            ordering_calls: permits(),
            execution_calls: permits(),
            earlier_reads: Arc::new(Semaphore::new(1)),
            challenges: Arc::new(Semaphore::new(CHALLENGES_IN_FLIGHT)),
        }))
    }

    /// The chain.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.0.chain
    }

    /// Which validator this is.
    pub fn id(&self) -> ValidatorId {
        self.0.id
    }

    /// Signs `challenge` in the newest known epoch, for a caller whose newest has the id `after`.
    pub(crate) fn confirm(&self, after: Digest, challenge: Digest) -> Confirmation {
        Confirmation::sign(&self.0.chain, &self.0.key, after, challenge)
    }

    /// See [`Backend::canvass`].
    pub(crate) async fn canvass(
        &self,
        challenge: Digest,
        is_patient: bool,
    ) -> Result<Option<(Arc<Canvassed>, usize)>, Stopped> {
        call(&self.0.challenges, |reply| self.0.backend.canvass(challenge, is_patient, reply)).await
    }

    /// The committed history. Its calls may read the disk.
    pub fn store(&self) -> &StoreReader {
        &self.0.store
    }

    /// The latest certified heights. The store has each a moment later.
    pub fn recent(&self) -> &Recent {
        &self.0.recent
    }

    /// Queues batches in the order given, and says for each whether the queue took it.
    ///
    /// With a `hold`, a batch is proposed only if it is not seen in the graph within that time.
    pub async fn submit(
        &self,
        batches: Vec<Verified<Batch>>,
        hold: Duration,
    ) -> Result<Vec<Result<(), QueueFull>>, Stopped> {
        let send = |reply| self.0.backend.submit(batches, hold, reply);
        call(&self.0.ordering_calls, send).await
    }

    /// See [`Backend::look`].
    pub(crate) async fn look(&self, batches: Vec<Awaited>, watch: Watch) -> Result<Look, Stopped> {
        call(&self.0.ordering_calls, |reply| self.0.backend.look(batches, watch, reply)).await
    }

    /// Queues a question, to be ordered and answered by every validator.
    pub(crate) async fn ask(&self, asker: Asker, question: Question) -> Result<(), Refusal> {
        let is_queued =
            call(&self.0.ordering_calls, |reply| self.0.backend.ask(asker, question, reply));
        let problem = "too many of your questions are waiting; ask for less, or ask another";
        is_queued.await?.then_some(()).ok_or_else(|| Refusal::new(Code::RetryLater, problem))
    }

    /// What the execution thread has left for the API.
    pub fn ledger(&self) -> &LedgerNews {
        self.0.backend.ledger()
    }

    /// Shows the validator a witness, and returns once it has acted on it.
    pub async fn witness(&self, witness: Witness) -> Result<(), Stopped> {
        call(&self.0.ordering_calls, |reply| self.0.backend.witness(witness, reply)).await
    }

    pub(crate) fn stop_for_rival(&self, rival: Arc<HandOver>) {
        self.0.backend.stop_for_rival(rival);
    }

    /// The validator's view, as of a moment ago.
    pub async fn status(&self) -> Result<Arc<Status>, Stopped> {
        call(&self.0.ordering_calls, |reply| self.0.backend.status(reply)).await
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
            self.0.backend.read(Box::new(read));
        };
        call(&self.0.execution_calls, send).await
    }

    /// The same at the last certified `height`, while later ones are executed.
    pub(crate) async fn read_at<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<Option<T>, Stopped> {
        // Each may take as long as a few heights, so they do not queue up before the next one.
        let send = |reply: Reply<_>| {
            let read = move |execution: &mut Execution| reply.send(execution.read_at(height, read));
            self.0.backend.read(Box::new(read));
        };
        call(&self.0.earlier_reads, send).await
    }

    /// The same even while this validator may not serve reads. It may
    /// have served a later height before it started, so this is only for what never changes.
    pub(crate) async fn read_stale<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<Option<T>, Stopped> {
        let send = |reply: Reply<_>| {
            self.0.backend.read(Box::new(move |execution: &mut Execution| {
                reply.send(execution.read_stale(height, read));
            }));
        };
        call(&self.0.earlier_reads, send).await
    }

    /// The peers that have no link because they have another version.
    pub(crate) fn incompatible_peers(&self) -> Vec<IncompatiblePeer> {
        self.0.backend.incompatible_peers()
    }

    pub(crate) fn vitals(&self) -> Vitals {
        self.0.backend.vitals()
    }

    /// The metrics, in the OpenMetrics text format. It asks the system for some, and so may block.
    pub(crate) fn metrics(&self, status: &Status) -> String {
        self.0.backend.metrics(status, self.store())
    }
}

/// A thread that has stopped drops the reply, which ends the wait.
async fn call<T>(permits: &Arc<Semaphore>, send: impl FnOnce(Reply<T>)) -> Result<T, Stopped> {
    let permit = permits.clone().acquire_owned().await.map_err(|_| Stopped)?;
    let (sender, answer) = oneshot::channel();
    send(Reply { sender, _permit: permit });
    answer.await.map_err(|_| Stopped)
}
