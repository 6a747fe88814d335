//! Attacks that stay just inside the bound on history: `brim`, `brim-twins` and `trickle`.
//!
//! An honest validator cites up to a share of each author that is not public. So a liar shows a mule a
//! short chain that weighs exactly a share, shows it to nobody else, and falls silent. Everyone then has
//! to fetch every such chain from its mule. This is the first row of the bound in
//! `journal/designs/default-core.md`.

use tidewater_types::{Round, ValidatorSet};

use super::toolkit::LINKS_IN_A_SHARE;
use super::{Acks, Hidden, Pen, Plot, Recipe};

/// The attack starts again after this many rounds, in time for the last accusations to have lapsed.
const CYCLE: u64 = 16;
/// The round of a cycle in which the chains end, and the first in which the liars write again.
const STRIKE: u64 = LINKS_IN_A_SHARE - 1;
const OVER: u64 = STRIKE + 3;
/// When the liars take turns, so many rounds pass between two turns, and there are so many turns.
const ROUNDS_FOR_A_TURN: u64 = 6;
const TURNS: u64 = 16;

/// Who is shown the chains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Brim {
    /// The whole crew picks the leader of the next round, so that its anchor is the heavy vertex. Nothing
    /// is signed twice.
    OneMule,
    /// Every honest validator is a mule, and each is shown other twins. They all cite theirs before any
    /// has seen a proof.
    Everyone,
    /// The same, but a few liars at a time. A conviction makes a liar harmless for minutes, so this
    /// spends the crew slowly.
    InTurn,
}

impl Brim {
    fn phase(self, pen: &Pen<'_>, round: Round) -> Option<u64> {
        if self != Self::InTurn {
            return pen.phase(round, CYCLE);
        }
        let is_my_turn = round.0 / ROUNDS_FOR_A_TURN % TURNS == pen.rank() as u64 % TURNS;
        pen.phase(round, ROUNDS_FOR_A_TURN).filter(|_| is_my_turn)
    }

    fn mules(self, pen: &Pen<'_>, strike: Round) -> ValidatorSet {
        let pact = pen.pact();
        if self != Self::OneMule {
            return pact.victims;
        }
        let leader = (pen.anchors(strike + 1) & pact.victims).iter().next();
        leader.or(pact.victim(strike.0 / CYCLE)).into_iter().collect()
    }
}

/// A chain of our own that ends in `round`, weighs a share, and otherwise cites only authors `among` these.
pub(super) fn chain(pen: &mut Pen<'_>, round: Round, among: ValidatorSet) -> Vec<Hidden> {
    let mut chain: Vec<Hidden> = Vec::new();
    for round in (0..LINKS_IN_A_SHARE).rev().map(|depth| round - depth) {
        let (parents, late) = (pen.citable(round - 1) & among, ValidatorSet::default());
        let acks = Acks::PartOfAShare(LINKS_IN_A_SHARE);
        let below = chain.last().map(Hidden::citation);
        let draft = Recipe { parents, late, acks, ..pen.draft(round) };
        chain.push(pen.sign_hidden(draft, below.as_slice()));
    }
    chain
}

impl Plot for Brim {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        match self.phase(pen, round) {
            Some(STRIKE) => {
                pen.innocent_draft(round)?;
                for mule in self.mules(pen, round).iter() {
                    let chain = chain(pen, round, pen.peers());
                    pen.propose(&chain, [mule].into_iter().collect());
                }
            }
            Some(..OVER) => {}
            // Its last open vertex would bring nothing, and one that a mule has cited may be a twin.
            _ => pen.write(Recipe { late: ValidatorSet::default(), ..pen.innocent_draft(round)? }),
        }
        Some(())
    }
}
