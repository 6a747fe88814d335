//! `toll`: makes every round wait for one honest validator's budget for serving vertices.
//!
//! In every round nearly all the liars sign half a share of **cargo**, and send it to everyone in good time. But it rests
//! on two small **keys**, and only one honest validator, the **mule**, has both. The mule cites the cargo, and
//! every quorum needs the mule's vertex. A request does not say which vertices are parked, so the mule answers each peer
//! with all the cargo, at the rate that it allows that peer.
//!
//! Each key is hidden from half of the honest, who are too few to make its author a suspect. No twin is signed.
//!
//! It makes rounds slow, and no more. The first peer that is answered proposes, and then serves the rest.

use std::collections::VecDeque;

use tidewater_consensus::Slot;
use tidewater_types::{Round, ValidatorSet};

use super::{Acks, Draft, Hidden, Pen, Plot};

/// Two liars sign the keys of even rounds, and two those of odd rounds.
const KEYSMITHS: usize = 4;
/// A key goes out when it is so many rounds old. Cargo cites it a round later, or it would overtake the key.
const KEY_AGE: u64 = 3;

#[derive(Default)]
pub(super) struct Toll {
    /// A keysmith's vertices that no honest validator has been sent, oldest first.
    unsent: VecDeque<Hidden>,
}

impl Toll {
    fn keysmiths_of(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        pen.pact().crew.iter().take(KEYSMITHS).skip(round.0 as usize % 2).step_by(2).collect()
    }

    /// Only an author's latest vertex is cited late. So a key goes out behind a later vertex that does not cite it,
    /// and both go too late to help make a quorum.
    fn play_keysmith(&mut self, pen: &mut Pen<'_>, draft: Draft) {
        let (mule, victims) = (pen.furthest(), pen.pact().victims);
        let is_due = |key: &mut Hidden| key.citation().slot.round + KEY_AGE <= draft.round;
        while let Some(vertex) = self.unsent.pop_front_if(is_due) {
            if Self::keysmiths_of(pen, vertex.citation().slot.round).contains(pen.me()) {
                let half = (victims - mule).iter().skip(pen.rank() / 2).step_by(2).collect();
                pen.propose(self.unsent.pop_front().as_slice(), victims);
                pen.propose(&[vertex], mule | half);
            }
        }
        if self.unsent.is_empty() && !Self::keysmiths_of(pen, draft.round).contains(pen.me()) {
            return pen.write(draft);
        }
        let vertex = pen.sign_hidden(draft, &[]);
        pen.confide(&vertex);
        self.unsent.push_back(vertex);
    }
}

impl Plot for Toll {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let parents = pen.view().authors(round - 1) & pen.pact().victims;
        let draft =
            Draft { parents, late: ValidatorSet::EMPTY, carries: false, ..pen.draft(round) };
        if !pen.committee().is_quorum(parents) {
            return None;
        } else if pen.rank() < KEYSMITHS {
            self.play_keysmith(pen, draft);
        } else if round > pen.first_round() + KEY_AGE + 1 {
            let slots = Self::keysmiths_of(pen, round - KEY_AGE - 1).iter();
            let slots = slots.map(|author| Slot { round: round - KEY_AGE - 1, author });
            let keys = Vec::from_iter(slots.filter_map(|slot| pen.view().citation(slot)));
            pen.write_on(Draft { acks: Acks::PartOfAShare(2), ..draft }, &keys);
        } else {
            pen.write(draft);
        }
        Some(())
    }
}
