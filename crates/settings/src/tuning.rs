//! The timers and budgets of one validator, in one value.
//!
//! Nothing in the committed order depends on them, so validators need not agree on them, and the
//! simulator varies them. What validators must agree on is in the genesis.
//!
//! An operator sets any `Duration` here by its name, in the `[timers]` table of the config file. Each
//! is listed in `deploy/config.toml`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_types::{Budget, Committee};

/// One validator's timers and budgets. The defaults suit a network that spans the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// How long it waits in a round.
    pub waits: Waits,
    /// The longest that it goes without a step.
    pub tick: Duration,
    /// With no new round, or no new certified height, for this long, it is stalled: it asks peers for
    /// what it may lack, and retransmits what they may lack.
    pub stall: Duration,
    /// At a start, how long the other peers are given to link and answer, once enough have answered. Any of
    /// them may be the only one that knows this disk to be an old one. It is also the longest wait for most
    /// clocks to agree, after a start or a step of the wall clock.
    pub hear_all_within: Duration,
    /// The most that they are given instead, after nearly all were down for over a minute.
    pub hear_all_after_outage: Duration,

    /// The longest that a vertex waits to be checked together with others.
    pub check_within: Duration,
    /// How long something that is missing is given to come by itself, before it is fetched.
    pub fetch_after: Duration,
    /// A fetch of vertices goes to twice as many peers each time that this much has passed.
    pub widen_after: Duration,
    /// How long a parcel that is ready to be ordered is given to come from its carrier, and then from whoever is asked.
    pub parcel_within: Duration,
    /// How long a peer is given to answer a fetch, a challenge, a request for committed history, or what we
    /// repeat in a stall. The other timeouts of catching up are multiples of it.
    pub answer_within: Duration,
    /// An author is accused if its vertex comes this long after one that cites it.
    pub accuse_after: Duration,
    /// How long it is then accused. A lost packet looks just like a hidden vertex, so if the next loss
    /// usually came within this time, the honest would all come to suspect each other.
    pub accuse_for: Duration,
    /// How long a peer is ignored after a message that no honest validator would send.
    pub ignore_for: Duration,

    /// How many bytes of vertices each peer may have waiting for their history.
    pub parked_bytes: usize,
    /// How many relayed vertices to check in one step, so that proposals do not wait behind them.
    pub step_relays: usize,
    /// The bytes of twins that peers may have it check and keep.
    pub twins: Allowance,
    /// The bytes of vertices that it sends in answer to fetches and challenges. As many again go to parcels.
    pub serving: Allowance,
    /// The weight of expired, replayed and needlessly copied batches that it takes from carriers. The
    /// code calls this allowance's burst the `floor`.
    pub waste: Allowance,

    /// The most weight of venues' batches to hold until they are ordered.
    pub queue_bytes: usize,
    /// The most parcels that a carrier sends in one round, of those that had room for as much again.
    /// It sends half as many while vertices are filling with acknowledgements.
    pub light_parcels: usize,
    /// The weight that all carriers together may have under way for a venue, however little the others send.
    pub venue_window: usize,
    /// How many of those a venue may have carried beyond its limit, after a quiet minute.
    pub burst_windows: usize,
    /// How fast it can send to all its peers together.
    pub uplink_mbit: u64,
    /// How much of the uplink's time one parcel may take. There is one parcel a round, so less than a
    /// round would leave the uplink idle.
    pub uplink_burst: Duration,
    /// The weight of parcels that all carriers together may have sent and not yet seen ordered.
    pub window_weight: usize,
    /// The weight of parcels to check in one step, so that rounds do not wait behind them.
    pub step_weight: usize,
    /// How long a standby gives a parcel that it has seen to get its acknowledgements.
    pub acks_within: Duration,
    /// A standby's copy of a batch may arrive this long after the batch has committed. Until then it is
    /// not charged to its carrier as a replay.
    pub late_copy: Duration,
    /// Once a venue's backlog here has been held back for this long, this validator stands by for no more of
    /// its batches. They would fill the queue with copies, which the carriers' own backlogs would make it carry.
    pub backlogged_after: Duration,
    /// A standby's clock runs for at most this long in one round. On a slow chain everything is
    /// late, and copies would slow it further.
    pub standby_round: Duration,
    /// With this much waiting to be executed, no more heights are handed to execution.
    pub executing_bytes: usize,
    /// The memory in which batches wait for execution decoded. Those beyond it are decoded again.
    pub unpacked_bytes: usize,
}

/// How long a validator waits in a round, on a network where anchors commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// The least time between two proposals, unless others are ahead.
    pub min_round: Duration,
    /// The round timeout: anchors and votes are waited for until this long after our last proposal. If
    /// it ran from the quorum instead, liars could first make the quorum late, and then use the whole
    /// timeout. It is long enough for one fetch, or a liar could make any honest anchor fail by showing
    /// a vertex to that anchor's author alone.
    pub round: Duration,
    /// They are waited for at least this long after the quorum, which matters after a stall.
    pub grace: Duration,
    /// Primaries are complained of if their rounds take longer than this on average. Rounds across the
    /// world take 110 ms, and 170 with a third of the validators down. On a network that is always
    /// slower than this, the primaries are replaced again and again, so that leaders in effect rotate.
    pub slow_round: Duration,
    /// How long our uplink takes over a mebibyte.
    pub to_send_a_mib: Duration,
    /// Whether the first rounds after a start keep a short pause, however long a stall has lasted.
    pub hurries_after_start: bool,
}

impl Default for Waits {
    fn default() -> Self {
        let [min_round, round, grace, slow_round, to_send_a_mib] =
            [50, 340, 150, 210, 8].map(Duration::from_millis);
        Self { min_round, round, grace, slow_round, to_send_a_mib, hurries_after_start: false }
    }
}

impl Waits {
    /// The round timeout, for the rules on which liveness rests. An operator can lengthen those,
    /// and cannot shorten them: one hasty validator and the liars would end everyone's pause, and
    /// so use up the graph.
    pub fn at_least_usual(self) -> Duration {
        self.round.max(Self::default().round)
    }
}

/// How much of something peers may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// For all of them together, in a second. Each has an equal share.
    pub total_per_s: usize,
    /// For each of them at once.
    pub burst: usize,
}

impl Allowance {
    /// One peer's share.
    pub fn for_one_of(self, committee: Committee) -> Budget {
        Budget::new(self.total_per_s / committee.size(), self.burst)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            waits: Waits::default(),
            tick: ms(100),
            stall: ms(600),
            hear_all_within: ms(2000),
            hear_all_after_outage: ms(600_000),
            check_within: ms(90),
            fetch_after: ms(20),
            widen_after: ms(100),
            parcel_within: ms(200),
            answer_within: ms(1000),
            accuse_after: ms(75),
            accuse_for: ms(10_000),
            ignore_for: ms(5000),
            parked_bytes: 2 << 20,
            step_relays: 256,
            twins: Allowance { total_per_s: 16 << 20, burst: 1 << 20 },
            serving: Allowance { total_per_s: 32 << 20, burst: 2 << 20 },
            waste: Allowance { total_per_s: 8 << 20, burst: 128 << 10 },
            queue_bytes: 32 << 20,
            light_parcels: 2,
            // About 170,000 settles, which is five times the largest cycle at 40,000 transactions a
            // second.
            venue_window: 8 << 20,
            // A cycle of 2^20 ordinary transactions weighs 51 MiB.
            burst_windows: 7,
            uplink_mbit: 1000,
            uplink_burst: ms(150),
            window_weight: 64 << 20,
            step_weight: 512 << 10,
            acks_within: ms(450),
            late_copy: ms(2000),
            backlogged_after: ms(1000),
            // A parcel is acknowledged in the vertices of the next round or two, however slow those are.
            standby_round: ms(225),
            executing_bytes: 16 << 20,
            unpacked_bytes: 8 << 20,
        }
    }
}
