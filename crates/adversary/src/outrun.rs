//! `outrun`: gives one honest validator a certified height that nobody else can derive, and then makes
//! everyone need that height.
//!
//! A lying primary's anchor gets a few honest votes, so only the liars' abstentions can skip it. They show
//! those to one **mule**, and sign the resulting header for it alone. The mule's collection round is then ahead
//! of the others', so it cites vertices whose parents in that round do not exist. The liars fall silent, and
//! every quorum needs the mule's vertex, which nobody can accept without the height.
//!
//! Only the mule will serve that height. The liars all claim to have it, and never answer.

use tidewater_consensus::Slot;
use tidewater_types::{Round, ValidatorSet};

use super::clique::due;
use super::{Pen, Plot, Recipe};

/// The liars strike once in so many rounds, if one of them is then a primary.
const CYCLE: u64 = 40;
/// They write again so many rounds after a strike.
const OVER: u64 = 9;

#[derive(Default)]
pub(super) struct Outrun {
    /// The round of the slot that is to be skipped by the mule alone, until the attack is over.
    strike: Option<Round>,
}

impl Plot for Outrun {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let crew = pen.pact().crew;
        self.strike.take_if(|strike| round >= *strike + OVER);
        if round.0 >= CYCLE && round.0 % CYCLE < 2 && !(pen.anchors(round) & crew).is_empty() {
            self.strike.get_or_insert(round);
        }
        let (late, carries, to) = (ValidatorSet::EMPTY, false, pen.furthest() | crew);
        match self.strike.map(|strike| (strike, round.since(strike))) {
            None | Some((_, 0)) => pen.write(Recipe { late, ..pen.timely_draft(round)? }),
            Some((_, 1)) => pen.write(Recipe { to, carries, ..pen.clean_draft(round)? }),
            // Only an author's latest vertex is cited late, so the mule gives none of the abstentions away.
            Some((_, 2)) => pen.write(pen.clean_draft(round)?),
            Some((strike, 3)) => {
                let draft = Recipe { to, carries, ..pen.clean_draft(round)? };
                let slot = Slot { round: strike - pen.collection_depth(), author: pen.me() };
                let invented = pen.invent(slot);
                pen.write_on(draft, &[invented]);
                pen.boast(pen.pact().victims);
            }
            Some(_) => {}
        }
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        if self.strike == Some(round) && pen.anchors(round).contains(pen.me()) {
            due(pen, round, pen.remote(pen.committee().max_faulty() / 3))
        } else if self.strike == Some(round - 1) {
            (pen.peers() - pen.furthest()) | pen.view().authors(round + 1)
        } else {
            pen.peers()
        }
    }

    fn helps(&self, pen: &Pen<'_>) -> ValidatorSet {
        pen.accomplices() | pen.furthest()
    }

    fn serves_history(&self) -> bool {
        false
    }
}
