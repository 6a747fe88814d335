//! Slowing the rounds for a parcel that needs the acknowledgement of a validator that is far away.
//!
//! At `n = 3f + 1` the quickest quorum may have only `f + 1` honest members, and a parcel needs
//! `f + 2` holders. The others' vertices are collected before they arrive, unless the rounds wait.
//!
//! Invariant: rounds are slowed only while a bare quorum is present, and `f` of it have left a present
//! carrier's parcel unacknowledged for most of its life. A liar in that quorum gains little, since it
//! could make every round wait for the far validators by falling silent.
//!
//! No delay is too long: each time that a batch is waited for again, it is for twice as long. That
//! is counted by batch, so a long wait for one does not lengthen the wait for another.

use std::collections::BTreeMap;

use tidewater_consensus::{Graph, ParcelId};
use tidewater_types::{Digest, Round, ValidatorId};

use crate::peers::Peers;

/// So many rounds are slowed for one parcel, each twice as much as the last. At first that is 21 s.
const SLOWED_ROUNDS: u64 = 5;
/// So many make a wait of decades.
const MOST_DOUBLINGS: u64 = 26;
/// The most batches of one carrier that are remembered. Only the first of each parcel is.
const MOST_BATCHES: usize = 512;

/// A batch that has been waited for.
struct Awaited {
    /// The round of its last parcel.
    named: Round,
    /// How many earlier ones have lapsed although they were waited for.
    lapses: u64,
}

pub(super) struct FarHolders {
    life: u64,
    /// The round of each peer's highest proposal, and our top round when it came.
    proposals: BTreeMap<ValidatorId, (Round, Round)>,
    awaited: BTreeMap<ValidatorId, BTreeMap<Digest, Awaited>>,
    waits: u32,
}

impl FarHolders {
    pub(super) fn new(life: u64) -> Self {
        Self { life, proposals: BTreeMap::new(), awaited: BTreeMap::new(), waits: 0 }
    }

    pub(super) fn hear_proposal(&mut self, from: ValidatorId, round: Round, top: Round) {
        let last = self.proposals.entry(from).or_default();
        if round > last.0 {
            *last = (round, top);
        }
    }

    /// For how many of a round's usual waits the next vertex is held back.
    pub(super) fn waits(&self) -> u32 {
        self.waits
    }

    pub(super) fn are_awaited(&self) -> bool {
        self.waits > 0
    }

    /// Takes the parcels that are `short` of a holder, each with its first batch. One is waited for
    /// if some peer is signing its way through the rounds in which it would acknowledge it, and only
    /// a bare quorum has passed them.
    pub(super) fn review(
        &mut self,
        short: impl Iterator<Item = (ParcelId, Digest)>,
        graph: &Graph,
        peers: &Peers,
    ) {
        let (linked, committee) = (peers.connected() - peers.convicted(), graph.committee());
        self.waits = 0;
        for (id, batch) in short {
            let (named, passed) = (id.slot.round, id.slot.round + self.life / 2);
            let slowed = graph.top().since(named + 5 * self.life / 8 - 2);
            let is_coming = |(peer, &(round, came_in)): (&ValidatorId, &(Round, Round))| {
                linked.contains(*peer) && came_in > named && round < passed
            };
            let have_passed = committee.members().filter(|id| graph.latest(*id) >= passed);
            if (1..=SLOWED_ROUNDS).contains(&slowed)
                && self.proposals.iter().any(is_coming)
                && have_passed.count() <= committee.quorum()
            {
                let doublings = self.lapses_before(id, batch).min(MOST_DOUBLINGS);
                self.waits = self.waits.max(1 << (slowed + doublings));
            }
        }
    }

    /// Notes a wait for `batch` in the parcel `id`, and says how often one has been in vain.
    fn lapses_before(&mut self, id: ParcelId, batch: Digest) -> u64 {
        let (batches, named) = (self.awaited.entry(id.carrier()).or_default(), id.slot.round);
        if batches.len() == MOST_BATCHES {
            batches.clear();
        }
        let awaited = batches.entry(batch).or_insert(Awaited { named, lapses: 0 });
        if named >= awaited.named + self.life / 2 {
            *awaited = Awaited { named, lapses: awaited.lapses + 1 };
        }
        awaited.lapses
    }
}
