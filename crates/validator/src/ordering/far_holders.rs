//! Slowing the rounds for a parcel that needs the acknowledgement of a validator that is far away.
//!
//! At `n = 3f + 1` the quickest quorum may have only `f + 1` honest members, and a parcel needs
//! `f + 2` holders. The others' vertices are collected before they arrive, unless the rounds wait.
//!
//! Invariant: rounds are slowed only while a bare quorum is present, and `f` of it have left a present
//! carrier's parcel unacknowledged for most of its life. A liar in that quorum gains little, since it
//! could make every round wait for the far validators by falling silent.

use std::collections::BTreeMap;

use tidewater_consensus::ParcelId;
use tidewater_types::{Round, ValidatorId};

use crate::peers::Peers;

/// So many rounds are slowed for one parcel, each twice as much as the last. That is 21 s in all.
const SLOWED_ROUNDS: u64 = 5;

pub(super) struct FarHolders {
    life: u64,
    /// The round of each peer's highest proposal, and our top round when it came.
    proposals: BTreeMap<ValidatorId, (Round, Round)>,
    waits: u32,
}

impl FarHolders {
    pub(super) fn new(life: u64) -> Self {
        Self { life, proposals: BTreeMap::new(), waits: 0 }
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

    /// Takes the parcels that are `short` of a holder. One is waited for if some peer is signing its
    /// way through the rounds, and has yet to pass those in which it would acknowledge it.
    pub(super) fn review(
        &mut self,
        short: impl Iterator<Item = ParcelId>,
        top: Round,
        peers: &Peers,
    ) {
        let linked = peers.connected() - peers.convicted();
        let waits = short.map(|id| id.slot.round).filter_map(|named| {
            let slowed = top.since(named + 5 * self.life / 8 - 2);
            let is_coming = |(peer, &(round, came_in)): (&ValidatorId, &(Round, Round))| {
                linked.contains(*peer) && came_in > named && round < named + self.life / 2
            };
            let is_due = (1..=SLOWED_ROUNDS).contains(&slowed);
            (is_due && self.proposals.iter().any(is_coming)).then(|| 1 << slowed)
        });
        self.waits = waits.max().unwrap_or(0);
    }
}
