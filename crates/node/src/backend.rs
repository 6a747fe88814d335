//! The adapter through which the HTTP API calls on the validator's threads.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use tidewater_api::{Backend, LedgerNews, Reply, Vitals};
use tidewater_store::StoreReader;
use tidewater_types::api::Awaited;
use tidewater_types::{Batch, Digest, HandOver, IncompatiblePeer, Question, Verified};
use tidewater_validator::{Asker, Execution, Look, QueueFull, Status, Watch, Witness};

use crate::metrics::Metrics;
use crate::threads::canvasser::Outcome;
use crate::threads::{Inbox, Input, Task};

/// The queues of the ordering and execution threads, and what the threads measure.
pub(crate) struct Threads {
    pub ordering: Inbox,
    pub execution: Sender<Task>,
    pub ledger: LedgerNews,
    pub metrics: Arc<Metrics>,
}

impl Backend for Threads {
    fn submit(
        &self,
        batches: Vec<Verified<Batch>>,
        hold: Duration,
        reply: Reply<Vec<Result<(), QueueFull>>>,
    ) {
        self.ordering.send(Input::Submit { batches, hold, reply });
    }

    fn look(&self, batches: Vec<Awaited>, watch: Watch, reply: Reply<Look>) {
        self.ordering.send(Input::Look(batches, watch, reply));
    }

    fn ask(&self, asker: Asker, question: Question, reply: Reply<bool>) {
        self.ordering.send(Input::Ask(asker, question, reply));
    }

    fn ledger(&self) -> &LedgerNews {
        &self.ledger
    }

    fn witness(&self, witness: Witness, reply: Reply<()>) {
        self.ordering.send(Input::Witness(witness, Some(reply)));
    }

    fn canvass(&self, challenge: Digest, is_patient: bool, reply: Reply<Outcome>) {
        self.ordering.send(Input::Canvass(challenge, is_patient, reply));
    }

    fn stop_for_rival(&self, rival: Arc<HandOver>) {
        self.ordering.send(Input::Rival(rival));
    }

    fn status(&self, reply: Reply<Arc<Status>>) {
        self.ordering.send(Input::Status(reply));
    }

    fn read(&self, read: Box<dyn FnOnce(&mut Execution) + Send>) {
        let _ = self.execution.send(Task::Read(read));
    }

    fn incompatible_peers(&self) -> Vec<IncompatiblePeer> {
        self.metrics.greeter.incompatible()
    }

    fn vitals(&self) -> Vitals {
        self.metrics.signs.read()
    }

    fn metrics(&self, status: &Status, store: &StoreReader) -> String {
        self.metrics.encode(status, store)
    }
}
