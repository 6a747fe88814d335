//! `hollow`: a lying leader shows everyone its anchor, and hides one of the anchor's parents.
//!
//! The anchor seems to be on its way, and is never whole. Meanwhile the liars vote for no leader.

use tidewater_types::{Round, ValidatorSet};

use super::{Pen, Plot, Recipe};

#[derive(Default)]
pub(super) struct Hollow {
    /// The round that it last wrote in, and the liar whose vertex there is hidden, if one is.
    hidden: (Round, ValidatorSet),
}

impl Hollow {
    /// The liar whose vertex of `round` is to be hidden under the next anchor. It is one that does
    /// not lead, so that the anchor's own chain is whole, unless the leader has no such accomplice.
    fn hider(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let (crew, next) = (pen.pact().crew, pen.anchors(round + 1));
        let spare = (crew - next - pen.anchors(round)).iter().last();
        match (next & crew).is_empty() {
            true => ValidatorSet::EMPTY,
            false => spare.map_or(next, |id| [id].into_iter().collect()),
        }
    }
}

impl Plot for Hollow {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, crew, hider) = (pen.me(), pen.pact().crew, Self::hider(pen, round));
        let hidden = if self.hidden.0 + 1 == round { self.hidden.1 } else { ValidatorSet::EMPTY };
        let (held, leader) = (pen.citable(round - 1), pen.anchors(round - 1));
        let has_waited = pen.since_quorum(round - 1)? >= pen.grace(round - 1);
        let is_anchor = pen.anchors(round).contains(me);
        let clean = held - hidden - leader;
        let parents = match (is_anchor, has_waited) {
            (true, false) if !(hidden - held).is_empty() => return None,
            (true, _) => held,
            (false, true) if !pen.committee().is_quorum(clean) => held - hidden,
            (false, _) => clean,
        };
        if !pen.committee().is_quorum(parents) {
            return None;
        }
        let to = if hider.contains(me) && !is_anchor { crew } else { pen.peers() };
        pen.write(Recipe { parents, late: ValidatorSet::EMPTY, to, ..pen.draft(round) });
        self.hidden = (round, hider);
        Some(())
    }
}
