//! `veto`: cites the leaders, and chooses for itself whom it refuses.
//!
//! A vertex that cites an anchor and refuses its author is an abstention, and must count as one
//! everywhere. So each liar votes or refuses by its own dice, and the crew keeps its vertices from
//! half of the honest for a round. Those then count a slot's votes in different graphs. Now and then
//! a liar signs twins that differ only in their refusals.

use rand::RngExt;
use tidewater_types::{Round, ValidatorSet};

use super::abstain::past;
use super::{Pact, Pen, Plot, Recipe};

/// A liar signs twins in one round of so many.
const ROUNDS_FOR_TWINS: u32 = 24;

pub(super) struct Veto;

impl Veto {
    /// Those who are sent the crew's vertices of `round` at once.
    fn favoured(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let mut dice = Pact::dice(0, round);
        pen.pact().victims.iter().filter(|_| dice.random()).collect()
    }
}

impl Plot for Veto {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let plain = pen.innocent_draft(round)?;
        // The honest fill the rest of the list, so that a majority may come to refuse them.
        let (leaders, victims) = (pen.leaders_of(round - 1), pen.pact().victims);
        let most = pen.random().random_range(0..=2) * pen.committee().max_faulty();
        let refusals = leaders.into_iter().chain(victims.iter()).take(most.div_ceil(2)).collect();
        if pen.random().random_ratio(1, ROUNDS_FOR_TWINS) {
            let favoured = Self::favoured(pen, round);
            pen.write(Recipe { refusals, to: favoured, ..plain });
            pen.write(Recipe { to: pen.peers() - favoured, ..plain });
        } else {
            pen.write(Recipe { refusals, ..plain });
        }
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        Self::favoured(pen, round) | pen.accomplices() | past(pen, round)
    }
}
