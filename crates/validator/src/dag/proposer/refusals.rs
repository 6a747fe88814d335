//! Refusing votes to a leader that has just spoilt a slot.
//!
//! The schedule cannot change in a stall, so a lying leader keeps its next slots, and could leave
//! each of them undecided. But a slot that every honest validator refuses is skipped directly,
//! whatever its leader does, and the next in rank stands for the round.
//!
//! The evidence is read from the graph, so honest validators soon agree on it. Safety does not need
//! that, and nor does liveness: refusals end after a few rounds of [lockstep](super::lockstep).
//!
//! Invariant: at most `f` are refused at once, so some honest validator may always lead.

use std::collections::{BTreeSet, VecDeque};

use tidewater_consensus::commit::{directly, is_doomed};
use tidewater_consensus::{Graph, Orderer, Slot, Verdict};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::complaints::ROUNDS_TO_COMMIT;
use super::lockstep;

/// A refusal outlasts the rounds in which a stall is blamed on leaders, and the slots that are then
/// scheduled.
const REFUSAL_ROUNDS: u64 = 48;
/// A direct commit that shows within so many rounds clears its leader.
const ROUNDS_TO_APPEAL: u64 = 2 * ROUNDS_TO_COMMIT;

#[derive(Default)]
pub(super) struct Refusals {
    /// The rounds that we have voted on and have yet to judge, each with its leaders as they were
    /// then. A height can give a past round to leaders for whom nobody waited.
    voted: VecDeque<(Round, Vec<ValidatorId>)>,
    spoilt: BTreeSet<Slot>,
}

impl Refusals {
    /// Whom our vertex of `round` refuses. `certified` is the last certified anchor's round.
    pub(super) fn judge(
        &mut self,
        graph: &Graph,
        orderer: &Orderer,
        certified: Round,
        round: Round,
    ) -> ValidatorSet {
        let Self { voted, spoilt } = self;
        voted.retain(|(at, then)| {
            let is_due = *at + ROUNDS_TO_COMMIT <= round;
            // A lower lot may have come since.
            let by_lot = orderer.is_by_lot(*at).then(|| orderer.leaders_in(graph, *at));
            let leaders = by_lot.as_ref().unwrap_or(then);
            *at > graph.collected() && !blame(graph, (*at, leaders), is_due, spoilt) && !is_due
        });
        spoilt.retain(|slot| {
            let is_cleared = round <= slot.round + ROUNDS_TO_APPEAL
                && matches!(directly(graph, *slot), Some(Verdict::Commit(_)));
            round < slot.round + REFUSAL_ROUNDS && !is_cleared
        });
        let mut refused = ValidatorSet::EMPTY;
        // If more than `f` have failed, the network is to blame too.
        for slot in spoilt.iter().rev().filter(|_| lockstep::blames_leaders(certified, round)) {
            if refused.len() < graph.committee().max_faulty() {
                refused.insert(slot.author);
            }
        }
        refused
    }

    /// Takes our proposal in `round`, which voted among these `leaders` of the round before.
    pub(super) fn proposed(&mut self, round: Round, leaders: Vec<ValidatorId>) {
        self.voted.push_back((round - 1, leaders));
    }
}

/// Adds the `spoilt` slots of one round, and says whether that round has a direct commit.
///
/// The slot that holds the round up is spoilt once it is doomed, or its commit `is_due`. A backup
/// that is skipped may never have been waited for, so it is not blamed.
fn blame(
    graph: &Graph,
    (round, leaders): (Round, &[ValidatorId]),
    is_due: bool,
    spoilt: &mut BTreeSet<Slot>,
) -> bool {
    for (rank, &author) in leaders.iter().enumerate() {
        let slot = Slot { round, author };
        match directly(graph, slot) {
            Some(Verdict::Commit(_)) => return true,
            // A primary that is silent once could split the votes next time. A refusal itself has
            // slots skipped, and must not be renewed by that.
            Some(Verdict::Skip) if rank == 0 && spoilt.iter().all(|it| it.author != author) => {
                spoilt.insert(slot);
            }
            Some(Verdict::Skip) => {}
            None => {
                spoilt.extend((is_due || is_doomed(graph, slot)).then_some(slot));
                break;
            }
        }
    }
    false
}
