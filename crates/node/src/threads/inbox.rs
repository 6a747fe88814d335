//! The ordering thread's one queue of inputs from other threads.
//!
//! The channel has no bound of its own, so that no sender ever blocks on it. Each kind of input is
//! bounded where it starts: by the API's permits, or by the work that was handed out.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst, fence};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use bytes::Bytes;
use mio::Waker;
use tidewater_api::Reply;
use tidewater_types::api::Awaited;
use tidewater_types::{
    Batch, Chain, Digest, HandOver, Height, HeightRecord, Question, ValidatorId, Verified,
};
use tidewater_validator::{Asker, Look, QueueFull, Report, Status, Synced, Watch, Witness};

use super::canvasser::Outcome;

pub(crate) enum Input {
    Synced(Synced),
    Executed(Report),
    /// An answer from the history thread, for a peer.
    Served(ValidatorId, Bytes),
    /// From a client, who waits for the reply, or from the history thread.
    Witness(Witness, Option<Reply<()>>),
    /// Heights that the disk has lost.
    Lacking(RangeInclusive<Height>),
    /// A height that the validator has asked its own log for.
    Recalled(Arc<HeightRecord>),
    Submit {
        batches: Vec<Verified<Batch>>,
        hold: Duration,
        reply: Reply<Vec<Result<(), QueueFull>>>,
    },
    Look(Vec<Awaited>, Watch, Reply<Look>),
    Ask(Asker, Question, Reply<bool>),
    /// A caller's challenge, and whether that caller is patient.
    Canvass(Digest, bool, Reply<Outcome>),
    Status(Reply<Arc<Status>>),
    /// The same chain, with the addresses that its genesis file now has.
    Readdress(Box<Chain>),
    /// A true rival of the hand-over that began this epoch.
    Rival(Arc<HandOver>),
    /// The operator ends the start's wait for silent peers.
    StopWaiting,
    Stop,
}

/// The sending side.
#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Sender<Input>,
    bell: Arc<Bell>,
}

/// The receiving side.
pub(crate) struct Inputs {
    receiver: Receiver<Input>,
    bell: Arc<Bell>,
}

/// Reaches the ordering thread while it waits on its sockets, and costs no system call otherwise.
struct Bell {
    armed: AtomicBool,
    waker: Waker,
}

impl Inbox {
    pub fn new(waker: Waker) -> (Self, Inputs) {
        let (sender, receiver) = mpsc::channel();
        let bell = Arc::new(Bell { armed: AtomicBool::new(false), waker });
        (Self { sender, bell: bell.clone() }, Inputs { receiver, bell })
    }

    /// Once the ordering thread has stopped, the input is dropped.
    pub fn send(&self, input: Input) {
        let _ = self.sender.send(input);
        // With the fence in `arm`: either it sees the input, or we see the bell armed.
        fence(SeqCst);
        if self.bell.armed.swap(false, SeqCst) {
            let _ = self.bell.waker.wake();
        }
    }
}

impl Inputs {
    pub fn next(&self) -> Option<Input> {
        self.receiver.try_recv().ok()
    }

    /// Sleeps until the next input, deaf to the sockets.
    pub fn wait(&self, timeout: Duration) -> Option<Input> {
        self.receiver.recv_timeout(timeout).ok()
    }

    /// Makes the next input ring the waker, and returns one that came too early to do so.
    pub fn arm(&self) -> Option<Input> {
        self.bell.armed.store(true, SeqCst);
        fence(SeqCst);
        self.next()
    }

    pub fn disarm(&self) {
        self.bell.armed.store(false, SeqCst);
    }
}
