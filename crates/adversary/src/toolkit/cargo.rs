//! Hidden history: vertices that a liar signs, keeps from its own validator, and shows to whom it likes.
//!
//! A validator accepts a vertex only with all its ancestors. So whoever cites a vertex that rests on
//! hidden history (its **cargo**) makes every other validator fetch that cargo. Twins make the largest
//! cargo, because there is no limit to how many one slot can hold. The liars sign them with each
//! other's keys, so that a few **scapegoats** are convicted and the rest are not.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_consensus::{Citation, Slot};
use tidewater_types::{Round, ValidatorId, ValidatorSet};
use tidewater_validator::{Hinted, Message, Urgency};

use super::{Acks, Pen, Recipe, format};
use crate::stage::Speech;

/// A signed vertex that has been shown to nobody yet.
#[derive(Clone)]
pub struct Hidden(Hinted);

impl Hidden {
    /// What another vertex needs in order to cite it.
    pub fn citation(&self) -> Citation {
        self.0.vertex.citation()
    }
}

/// Twins in consecutive rounds. Each level cites the one beneath it.
///
/// A validator drops a relayed vertex whose parents it lacks, so the levels must be sent deepest
/// first, with enough time between them for a lost packet to be sent again.
pub struct Cargo {
    /// The levels that have yet to be sent, deepest first.
    unsent: VecDeque<Vec<Hidden>>,
    top: Vec<Citation>,
    /// What each twin acknowledges, which decides its size.
    acks: Acks,
}

impl Default for Cargo {
    fn default() -> Self {
        Self::sent(Vec::new())
    }
}

impl Cargo {
    /// Cargo that has been sent already, for more to be stacked on.
    pub fn sent(top: Vec<Citation>) -> Self {
        Self { unsent: VecDeque::new(), top, acks: Acks::Invented }
    }

    /// The highest level. A vertex that cites all of it rests on the whole cargo.
    pub fn top(&self) -> &[Citation] {
        &self.top
    }

    /// How many levels have yet to be sent.
    pub fn levels_left(&self) -> usize {
        self.unsent.len()
    }

    /// Takes the deepest level that has yet to be sent.
    pub fn next_level(&mut self) -> Option<Vec<Hidden>> {
        self.unsent.pop_front()
    }

    /// The highest level, if it has yet to be sent.
    pub fn unsent_top(&self) -> &[Hidden] {
        self.unsent.back().map_or(&[], Vec::as_slice)
    }
}

/// Relays one cargo, a level at a time.
#[derive(Default)]
pub struct Courier {
    cargo: Cargo,
    last_level: Vec<Hidden>,
    to: ValidatorSet,
    /// When the next level may go.
    next: Duration,
}

impl Courier {
    /// The pause after each level, so that the next does not overtake it.
    const BETWEEN_LEVELS: Duration = Duration::from_millis(100);

    /// Begins on this cargo, and gives up whatever is left of the last.
    pub fn send(&mut self, cargo: Cargo, to: ValidatorSet) {
        (self.cargo, self.last_level, self.to) = (cargo, Vec::new(), to);
    }

    /// Sends the next level if it is due, and says when the one after is.
    pub fn deliver(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        if pen.now() >= self.next && !self.is_done() {
            // One lost packet spoils all that rests on its twin, so each level goes twice. A copy of
            // what has been accepted costs nothing of the victim's budget.
            pen.relay(&self.last_level, self.to);
            self.last_level = self.cargo.next_level().unwrap_or_default();
            pen.relay(&self.last_level, self.to);
            self.next = pen.now() + Self::BETWEEN_LEVELS;
        }
        (!self.is_done()).then_some(self.next)
    }

    /// Whether it has sent everything.
    pub fn is_done(&self) -> bool {
        self.cargo.levels_left() == 0 && self.last_level.is_empty()
    }
}

impl Pen<'_> {
    /// Signs a draft that also cites these hidden vertices, and sends it to nobody. A vertex cites
    /// each author once, so any whose author is among the draft's parents is left out.
    pub fn sign_hidden(&mut self, draft: Recipe, rests_on: &[Citation]) -> Hidden {
        let signed = format::write_as(self.stage, self.me(), &draft, rests_on);
        Hidden(signed.expect("a liar has its own key"))
    }

    /// Sends vertices of our own at once, as an author does.
    pub fn propose(&mut self, vertices: &[Hidden], to: ValidatorSet) {
        vertices.iter().for_each(|vertex| self.stage.note_proposed(vertex.citation()));
        self.send_each(vertices, Message::Proposal, to);
    }

    /// Sends anyone's vertices at once, as a peer that passes them on does. A validator hears only
    /// two twins from their author, but hears any number that are relayed, within a budget.
    pub fn relay(&mut self, vertices: &[Hidden], to: ValidatorSet) {
        self.send_each(vertices, Message::Relay, to);
    }

    fn send_each(&mut self, vertices: &[Hidden], wrap: fn(Hinted) -> Message, to: ValidatorSet) {
        let to = to & self.peers();
        for Hidden(vertex) in vertices {
            self.stage.lie(Speech { to, message: wrap(vertex.clone()), urgency: Urgency::Now });
        }
    }

    /// Adds a level to the cargo: a twin in `round` by each of the `authors`, each of which cites
    /// the next `arity` of the level beneath. An author whose key was not lent is passed over.
    pub fn stack_twins(
        &mut self,
        cargo: &mut Cargo,
        round: Round,
        authors: impl IntoIterator<Item = ValidatorId>,
        arity: usize,
    ) {
        let (mut children, acks) = (cargo.top.chunks(arity.max(1)), cargo.acks);
        let twin = |author| self.twin(Slot { round, author }, acks, children.next().unwrap_or(&[]));
        let level: Vec<_> = authors.into_iter().filter_map(twin).collect();
        cargo.top = level.iter().map(Hidden::citation).collect();
        cargo.unsent.push_back(level);
    }

    /// A tree of `count` full twins whose top is in `round`. Each cites one twin of every signer, so
    /// the tree is as shallow as it can be.
    pub fn tree_of_twins(&mut self, round: Round, signers: ValidatorSet, count: usize) -> Cargo {
        let (authors, mut cargo) = (Vec::from_iter(signers.iter()), Cargo::default());
        for (depth, width) in tree_widths(count, authors.len()).into_iter().enumerate().rev() {
            let level = authors.iter().copied().cycle().take(width);
            self.stack_twins(&mut cargo, round - depth as u64, level, authors.len());
        }
        cargo
    }

    /// For each of the `signers`, a chain of `length` twins that ends in `round`.
    pub fn chains_of_twins(
        &mut self,
        round: Round,
        signers: ValidatorSet,
        length: u64,
        acks: Acks,
    ) -> Cargo {
        let mut cargo = Cargo { acks, ..Cargo::default() };
        for depth in (0..length).rev() {
            self.stack_twins(&mut cargo, round - depth, signers.iter(), 1);
        }
        cargo
    }

    /// The latest vertex of `round` that an accomplice has relayed to this liar.
    pub fn relayed_by(&self, accomplice: ValidatorId, round: Round) -> Option<Citation> {
        self.stage.relayed.get(&(round, accomplice)).copied()
    }

    fn twin(&mut self, slot: Slot, acks: Acks, children: &[Citation]) -> Option<Hidden> {
        // Another liar's vertex may itself be hidden, and the twin would then be refused for that.
        let held = self.view().authors(slot.round - 1);
        let honest = held & self.pact().victims;
        let parents = if self.committee().is_quorum(honest) { honest } else { held };
        let late = ValidatorSet::default();
        let draft = Recipe { parents, late, acks, ..self.draft(slot.round) };
        format::write_as(self.stage, slot.author, &draft, children).map(Hidden)
    }
}

/// The size of each level, from the top down, of a tree of `count` vertices with `arity` at its top.
pub(crate) fn tree_widths(count: usize, arity: usize) -> Vec<usize> {
    /// With one signer the tree is a chain, and rounds further down than this are long collected.
    const MAX_DEPTH: usize = 24;
    let (mut widths, mut left) = (Vec::new(), count);
    while left > 0 && arity > 0 && widths.len() < MAX_DEPTH {
        let width = left.min(widths.last().unwrap_or(&1) * arity);
        widths.push(width);
        left -= width;
    }
    widths
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_level_of_a_tree_can_cite_the_whole_of_the_next() {
        assert_eq!(tree_widths(50, 3), [3, 9, 27, 11]);
        assert_eq!(tree_widths(3, 1), [1, 1, 1]);
        assert!(tree_widths(3, 0).is_empty());
    }
}
