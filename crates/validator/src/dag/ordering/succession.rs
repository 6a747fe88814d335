//! The end of an epoch's ordering, and what it leaves to the next epoch's.
//!
//! Invariant: a validator that has signed the hand-over answers no challenge and signs no vertex,
//! since [a fresh vertex counts as an answer](crate::dag::proposer::rejoin). At most `f` others
//! have not signed a complete hand-over, and `f` more may lie. So one that lost its disk in the
//! next epoch cannot get the `2f + 1` answers that would let it rejoin this one, and enter the next
//! afresh.

use tidewater_consensus::Orderer;
use tidewater_types::{Note, Round, ValidatorSet};

use super::Ordering;
use crate::dag::proposer::rejoin::State;
use crate::epochs::{CarryOver, Standing};

/// Several times what the most distant honest validator falls behind.
const RECENT_ROUNDS: u64 = 64;

/// What the operator's counters had reached, so that they do not fall at a change of epoch.
#[derive(Default)]
pub(crate) struct Counts {
    anchors: (u64, u64, u64),
    proposals: (u64, u64),
    vertices_fetched: u64,
}

impl Ordering {
    /// Those of the `awaited` seats whose latest vertex has the note that is awaited.
    ///
    /// If `f` liars never say `ready`, the epoch needs every honest validator's note. So these are
    /// cited even if they are suspects. A liar gains that only until its own note is counted.
    pub(super) fn unheard(&self, awaited: Option<(Note, ValidatorSet)>) -> ValidatorSet {
        let Some((note, seats)) = awaited else { return ValidatorSet::EMPTY };
        let has_it = |seat: &_| {
            self.intake.latest(*seat).is_some_and(|it| it.draft().notes.first() == Some(&note))
        };
        seats.iter().filter(has_it).collect()
    }

    /// The seats that have lately signed a vertex. One that has lost its disk may follow the chain
    /// for a long time without being cleared to.
    pub(crate) fn recent_authors(&self) -> ValidatorSet {
        let is_recent = |seat: &_| self.intake.graph.latest(*seat) > self.top() - RECENT_ROUNDS;
        self.config.chain.committee().members().filter(is_recent).collect()
    }

    /// The hand-over is about to be signed, so from now on nobody is helped to rejoin this epoch.
    /// Peers that lack the last height can fetch it, so none of them needs another vertex of ours.
    pub(crate) fn close(&mut self) {
        self.is_closed = true;
        self.proposer.forbid();
    }

    pub(crate) fn carry_over(&self) -> CarryOver {
        let standing = match self.rejoin.state() {
            State::Starting(_) => Standing::Starting,
            State::Running(_) | State::Following(_) | State::Returning(_) => Standing::Cleared,
            State::Forgotten(_) => Standing::Forgotten,
        };
        let at_the_tip = self.last_certified.iter().map(|state| {
            Orderer::resume(&self.config.chain, state).expect("an honest validator encoded it")
        });
        let leaders = at_the_tip.flat_map(|it| Vec::from_iter(it.leaders_by_age())).collect();
        let counts = Counts {
            anchors: (self.tallies.committed, self.tallies.skipped, self.tallies.indirect),
            proposals: (self.proposer.proposals, self.proposer.proposal_bytes),
            vertices_fetched: self.intake.fetched,
        };
        CarryOver { standing, leaders, counts }
    }

    /// Takes over from the ordering of an earlier epoch.
    pub(crate) fn inheriting(mut self, CarryOver { standing, counts, .. }: CarryOver) -> Self {
        if standing == Standing::Cleared {
            self.rejoin.carry_on();
            self.proposer.allow(Round(1));
        }
        (self.tallies.committed, self.tallies.skipped, self.tallies.indirect) = counts.anchors;
        (self.proposer.proposals, self.proposer.proposal_bytes) = counts.proposals;
        self.intake.fetched = counts.vertices_fetched;
        self
    }
}
