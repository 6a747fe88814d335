//! `hush`: decoys use up the turns to fetch a slot, so that an honest vote cannot be cited in time.
//!
//! As in `spoil` the liars abstain, and a **striker** shows its vertex to one honest **mule** alone.
//! It signs no twin. Before the mule's vote can arrive, every other liar sends a **decoy**, which
//! cites that vertex and one that does not exist. So each is asked at once, and none answers. The
//! mule is asked only when its turn comes after all of theirs.

use tidewater_consensus::Slot;
use tidewater_types::{Round, ValidatorSet};

use super::abstain::abstention;
use super::{Pen, Plot, Recipe};

/// A liar's next decoy counts only once its last has been collected.
const ROUNDS_BETWEEN_STRIKES: u64 = 40;

pub(super) struct Hush;

impl Hush {
    fn striker(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let crew = Vec::from_iter(pen.pact().crew.iter());
        let turn = (round.0 / ROUNDS_BETWEEN_STRIKES) as usize % crew.len().max(1);
        let is_a_turn = round.0.is_multiple_of(ROUNDS_BETWEEN_STRIKES);
        crew.get(turn).copied().filter(|_| is_a_turn).into_iter().collect()
    }
}

impl Plot for Hush {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, striker, struck) =
            (pen.me(), Self::striker(pen, round), Self::striker(pen, round - 1));
        if striker.contains(me) {
            let draft = abstention(pen, round, ValidatorSet::EMPTY)?;
            pen.write(Recipe { to: pen.furthest() | pen.pact().crew, ..draft });
        } else if let Some(author) = struck.iter().find(|it| *it != me) {
            let hidden = pen.view().citation(Slot { round: round - 1, author })?;
            let invented = pen.invent(Slot { round: round - 1, author: me });
            let parents = pen.citable(round - 1) - struck;
            let draft = Recipe { parents, late: ValidatorSet::EMPTY, ..pen.draft(round) };
            let decoy = pen.sign_hidden(draft, &[hidden, invented]);
            pen.propose(&[decoy], pen.pact().victims);
        } else if striker.is_empty() && struck.is_empty() {
            let draft = abstention(pen, round, ValidatorSet::EMPTY)?;
            pen.write(draft);
        }
        Some(())
    }

    /// An empty answer makes a liar count for the next strike.
    fn helps(&self, pen: &Pen<'_>) -> ValidatorSet {
        let is_striking = pen.view().top().0 % ROUNDS_BETWEEN_STRIKES < ROUNDS_BETWEEN_STRIKES / 4;
        if is_striking { pen.accomplices() } else { pen.peers() }
    }
}
