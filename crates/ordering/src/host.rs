//! What passes between the core and the validator that hosts it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{
    Budget, Chain, DecodeError, Height, Round, SecretKey, Timestamp, ValidatorId, ValidatorSet,
};

use crate::{Rank, Resume};

/// The parameters of an epoch. Every validator must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Params {
    /// `d`, from 1 to 4: round `r` may be signed once a quorum has reached `r - d`.
    pub depth: u64,
    /// The least time between one validator's vertices. It is at most `T/12`.
    pub beat: Duration,
    /// The time between rounds while nothing waits to be ordered.
    pub idle_beat: Duration,
    /// `T`, before any backoff: how long a round may stay uncommitted.
    pub timeout: Duration,
    /// The most bytes of payload in one vertex, up to 16 KiB.
    pub max_payload: usize,
}

impl Default for Params {
    fn default() -> Self {
        let timeout = Duration::from_millis(1500);
        let idle_beat = Duration::from_secs(2);
        Self { depth: 1, beat: timeout / 24, idle_beat, timeout, max_payload: 3000 }
    }
}

/// One run of the core: a committee and its rules. Rounds and terms begin at 1 in each.
#[derive(Clone, Debug)]
pub struct Epoch {
    /// Only its epoch's number and id, and its validators' keys, are read.
    pub chain: Arc<Chain>,
    /// Who leads term 1. With `None` that is drawn by lot, like every later term.
    pub first_leader: Option<ValidatorId>,
    /// The parameters.
    pub params: Params,
}

/// Who this validator is.
#[derive(Clone, Debug)]
pub struct Config {
    /// The epoch that it orders.
    pub epoch: Epoch,
    /// Its place in the committee.
    pub id: ValidatorId,
    /// Its key.
    pub key: SecretKey,
    /// Random, and new at every start. It ties peers' answers to this start.
    pub salt: [u8; 8],
    /// The bytes that each peer may be sent in answer to its requests.
    pub serving: Budget,
    /// How long a start waits for the rest, once a quorum has answered its challenge.
    pub patience: Duration,
}

/// What a core starts from.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The last certified height that the host has, or [`Resume::genesis`].
    pub resume: Resume,
    /// The surviving [`Output::Log`] records of this epoch, oldest first.
    pub records: Vec<Bytes>,
    /// True if the disk was empty, or is damaged where the last promise may have been. It is false
    /// if set-up wrote that this validator has never signed.
    pub is_lost: bool,
}

/// What the host knows at one step.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The stamp for a vertex that is signed now. With `None`, none is signed.
    pub stamp: Option<Timestamp>,
    /// True if the host has a payload to give, or needs heights for any other reason. The core
    /// sees for itself that a payload which is already in a vertex waits to be ordered.
    pub is_waiting: bool,
    /// The highest height that the host knows to be certified, even if it lacks that height.
    pub certified: Height,
}

/// Something that the host must do. Records and syncs must reach the log in this order.
#[derive(Debug)]
pub enum Output {
    /// Send these bytes to each of these peers, for their [`crate::Core::receive`]. Any message
    /// may be lost, repeated or overtaken.
    Send {
        /// Never includes this validator.
        to: ValidatorSet,
        /// How urgent it is.
        traffic: Traffic,
        /// An encoded [`crate::Message`].
        bytes: Bytes,
    },
    /// Append a record to the log.
    Log {
        /// The record may go once a synced height's [`Resume::collected`] is at or above this.
        round: Round,
        /// The last record that has this set must be kept, whatever its round.
        is_promise: bool,
        /// An encoded [`crate::Record`].
        bytes: Bytes,
    },
    /// This validator may have signed what it no longer knows of. The host's log must say so until
    /// the next promise, for whoever else opens it.
    Forgotten,
    /// Make every earlier record durable, and then call [`crate::Core::synced`].
    Sync(SyncToken),
    /// A vertex with a payload has been accepted, and will probably be ordered. This is only a
    /// hint, for fetching early: a [`Commit`] may have others, or another of the same slot.
    Seen(Payload),
    /// This peer has sent what no honest validator sends. The host may stop listening for a while.
    Misbehaved(ValidatorId, Fault),
    /// A quorum has committed an anchor that does not extend this validator's last commit, so
    /// more than `f` validators are faulty. The host must halt.
    Forked(Rank),
}

/// The kinds of message, for the host's queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// This validator's vertex.
    Vertex,
    /// The same, if the chain would wait for it, so that a lossy link should carry several copies.
    Critical,
    /// An answer to a peer that has lately been sent many. It must not delay anyone's payloads.
    Bulk,
    /// A request, any other answer, or a ping.
    Other,
}

/// Names one [`Output::Sync`].
#[derive(Debug)]
pub struct SyncToken(pub(crate) u64);

/// Why a message was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// It does not decode.
    #[error("sent a malformed message: {0}")]
    Malformed(#[from] DecodeError),
    /// It breaks the named rule.
    #[error("sent {0}")]
    Invalid(&'static str),
    /// A signature in it is false.
    #[error("sent a false signature")]
    Forged,
}

/// What one vertex carries for the host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// Who signed it.
    pub author: ValidatorId,
    /// Its round.
    pub round: Round,
    /// Its author's clock.
    pub stamp: Timestamp,
    /// At most [`Params::max_payload`] bytes. A liar's can be anything.
    pub bytes: Bytes,
}

/// What one of an anchor's parents says about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    /// Who signed it.
    pub author: ValidatorId,
    /// Its author's clock.
    pub stamp: Timestamp,
    /// The last anchor that its author had committed. Compare it with [`Resume::rank`].
    pub commit: Rank,
}

/// One height: a committed anchor. It is the same on every validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The anchor's author.
    pub leader: ValidatorId,
    /// The vertices that it newly orders, by round and then author, empty ones included. No slot
    /// is ever ordered twice.
    pub vertices: Vec<Payload>,
    /// A quorum or more, by author.
    pub parents: Vec<Parent>,
    /// The state after it, which has its height, term and round.
    pub resume: Resume,
}

/// Whether a validator may sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It waits for peers to answer this start's challenge.
    Starting,
    /// It has lost its record of what it signed, and waits to learn from which round it is safe.
    Forgotten,
    /// It has lost that record, and signs vertices without marks until it sees a new proof.
    Rejoining,
    /// It signs and votes.
    Voting,
}

/// Why a validator wishes for the next term (rule 14).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Complaint {
    /// An anchor has not come.
    LateAnchor,
    /// A quorum has not committed an old round.
    LateCommit,
    /// Its lock has stopped rising.
    NoProof,
    /// It has heard nothing from the leader.
    Silence,
    /// The term has had a raised `T` for long enough.
    Expiry,
}

impl Complaint {
    /// Its name in a validator's status.
    pub fn name(self) -> &'static str {
        match self {
            Self::LateAnchor => "late_anchor",
            Self::LateCommit => "late_commit",
            Self::NoProof => "no_proof",
            Self::Silence => "silence",
            Self::Expiry => "expiry",
        }
    }
}

/// A snapshot for the operator and for tests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Whether it may sign.
    pub standing: Standing,
    /// The last round that it signed.
    pub round: Round,
    /// The highest round that a quorum has reached.
    pub quorum_round: Round,
    /// Its term.
    pub term: u64,
    /// Whom it takes for the leader.
    pub leader: Option<ValidatorId>,
    /// Why its last vertex wished for the next term, if it did.
    pub wish: Option<Complaint>,
    /// The last anchor that it has committed.
    pub committed: Rank,
    /// That anchor's height.
    pub height: Height,
    /// `T`, with its backoff.
    pub timeout: Duration,
    /// True while nothing waits, so that rounds are slow.
    pub is_idle: bool,
    /// Who is proved to have signed twins.
    pub equivocators: ValidatorSet,
    /// Whose vertices it would pin only once a quorum cites them.
    pub doubted: ValidatorSet,
    /// How many vertices it has had to fetch since it started.
    pub fetched: u64,
    /// How many vertices and anchors it holds, for bounds on memory.
    pub held: usize,
}
