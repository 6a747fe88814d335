//! What a validator shows its operator. None of it is certified, and the promises about reads of the
//! ledger do not apply to it.

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::{Epoch, Height, Round, Timestamp};

use crate::{Fork, Number, Numbers};

/// A snapshot of one validator's view.
#[derive(Clone, Debug, Default, Serialize, JsonSchema)]
pub struct Status {
    /// Which validator this is.
    pub validator: Number,
    /// The epoch that it is in.
    pub epoch: Epoch,
    /// What it is doing.
    pub phase: Phase,
    /// The highest round in which it holds a quorum.
    pub round: Round,
    /// The last round in which it proposed since it started, or 0.
    pub proposed_round: Round,
    /// The last height that it has ordered.
    pub ordered_height: Height,
    /// The last height that it knows to be certified, and holds.
    pub certified_height: Height,
    /// That height's timestamp.
    pub certified_timestamp: Timestamp,
    /// How often the chain's time had been set back in its epoch by that height.
    pub setbacks: u64,
    /// How far its wall clock is certainly ahead of most that it hears. Negative if it is behind.
    pub clock_error_ms: i64,
    /// The height that `f + 1` peers say they have reached.
    pub network_height: Height,
    /// A higher height whose certificate it has been shown. It signs no header below that.
    pub witness_height: Option<Height>,
    /// The silent peers that its start waits for, since nearly all validators were down.
    #[serde(skip)]
    pub awaited_peers: Numbers,
    /// Whether no timer ends that wait, but only their answers or the operator.
    #[serde(skip)]
    pub awaits_operator: bool,
    /// Whether it has no seat, and is given none because it may have signed before.
    #[serde(skip)]
    pub is_unvouched: bool,
    /// The number under which a decree would seat its key, if that is not its own.
    #[serde(skip)]
    pub misnumbered: Option<Number>,
    /// Why it has halted, if the chain has forked.
    pub fork: Option<Fork>,
    /// Whether it serves reads: it has reached a height that is known to have been decided since it started.
    pub serves_reads: bool,
    /// The weight of the batches that it has taken from venues and not yet seen ordered. That is
    /// somewhat more than their bytes.
    pub queued_bytes: usize,
    /// How long a batch that it was asked to carry has waited, while none of those was ordered, and
    /// no other of that venue's.
    pub queue_stalled_ms: u64,
    /// Bytes of vertices that wait for their parents.
    pub parked_bytes: usize,
    /// Bytes of accepted twins that too few validators cite, and that their senders are charged for.
    pub twin_bytes: usize,
    /// How many vertices it has proposed since it started.
    pub proposals: u64,
    /// The size of those proposals as messages.
    pub proposal_overhead_bytes: u64,
    /// How many anchors it has committed since it started.
    pub anchors_committed: u64,
    /// How many anchor slots it has skipped since it started.
    pub anchors_skipped: u64,
    /// How many slots it could decide only through a later anchor.
    pub anchors_indirect: u64,
    /// How many vertices it has had to fetch.
    pub vertices_fetched: u64,
    /// How many parcels it has had to fetch.
    pub parcels_fetched: u64,
    /// How many parcels it has dropped because their carriers were over budget.
    pub parcels_refused: u64,
    /// Bytes of parcels that it holds, or has yet to check.
    pub parcel_bytes: usize,
    /// How many heights it took from peers instead of ordering them.
    pub heights_fetched: u64,
    /// How many checkpoints it took from peers.
    pub checkpoints_fetched: u64,
    /// How many transactions committed in the heights that it has ordered since it started.
    pub transactions_committed: u64,
    /// For each validator, by its number, how many that it carried were ordered in those heights and dropped.
    pub transactions_dropped: Vec<u64>,
    /// Every validator's standing, itself included.
    pub peers: Vec<PeerStatus>,
    /// The latest rounds of its graph, oldest first.
    pub graph: Vec<RoundStatus>,
    /// The latest proof against each validator that has signed twins, in any epoch.
    #[serde(skip)]
    pub evidence: Vec<crate::Evidence>,
}

impl Status {
    /// What to tell the operator, if the start waits for silent peers.
    pub fn start_warning(&self) -> Option<String> {
        let awaited = Vec::from_iter(self.awaited_peers.iter().map(|peer| peer.0.0));
        let end = if self.awaits_operator { "" } else { ", or its timer runs out" };
        (!awaited.is_empty()).then(|| {
            format!(
                "is starting after an outage, and waits for validators {awaited:?}, whose disks may \
                 hold later heights, until they answer from those or its operator sends \
                 SIGUSR1{end}; see \"After an outage\" in docs/operators/recovering.md"
            )
        })
    }

    /// What to tell the operator, if this machine's clock is wrong.
    pub fn clock_warning(&self) -> Option<String> {
        let side = if self.clock_error_ms > 0 { "ahead of" } else { "behind" };
        let seconds = self.clock_error_ms.unsigned_abs() as f64 / 1e3;
        (seconds > 1.0).then(|| {
            format!(
                "this machine's clock is at least {seconds:.1} s {side} most validators' clocks; \
                 see \"Clocks\" in docs/operators/running.md"
            )
        })
    }
}

/// What a validator is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Waiting for a quorum to say what it last signed.
    #[default]
    Starting,
    /// It has forgotten what it signed, and waits until signing is safe again.
    Forgotten,
    /// Fetching heights or a checkpoint.
    CatchingUp,
    /// Proposing and ordering.
    Running,
    /// Halted, since it was shown a certified header that contradicts its own.
    Forked,
    /// It has no seat in this epoch: it is waiting for one, or has left.
    Unseated,
}

/// One validator's standing with this one.
#[derive(Clone, Debug, Default, Serialize, JsonSchema)]
pub struct PeerStatus {
    /// Which validator.
    pub validator: Number,
    /// Whether there is a link to it.
    pub connected: bool,
    /// The round of its latest accepted vertex.
    pub round: Round,
    /// Whether this validator accuses it, for what it has seen itself.
    pub accused: bool,
    /// Whether its vertices are being left uncited: too many accuse it, or it is proved to have lied.
    pub suspect: bool,
    /// Whether it is in the leader set.
    pub in_leader_set: bool,
    /// Its reputation in the committed prefix. Higher is better.
    pub score: u32,
    /// How often it has been replaced as a primary leader.
    pub strikes: u32,
    /// Whether it has ever been proved here to have signed twins.
    pub equivocated: bool,
}

/// One round of the graph.
#[derive(Clone, Debug, Default, Serialize, JsonSchema)]
pub struct RoundStatus {
    /// Which round.
    pub round: Round,
    /// Who has a vertex in it.
    pub authors: Numbers,
    /// Who has more than one.
    pub twins: Numbers,
    /// Anchors that were committed.
    pub committed: Numbers,
    /// Anchor slots that were skipped.
    pub skipped: Numbers,
    /// Whom each author cites in the round before, if the committee is small enough to draw them.
    pub parents: Option<Vec<Numbers>>,
}
