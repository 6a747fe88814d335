//! Venues' questions that wait for a place in this validator's notes.
//!
//! Askers take turns, so one that asks without end delays another's question by one of its own.

use std::collections::{HashMap, VecDeque};

use tidewater_types::{Question, VenueId};

/// The most of one asker's that wait. A client has at most 16 open for each thing that it does.
const MAX_OF_ONE_ASKER: usize = 64;

/// Whose turn a question takes. That need not be the venue that it is answered for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Asker {
    /// A venue, by its own key.
    Venue(VenueId),
    /// All of a venue's read keys.
    Reader(VenueId),
    /// Auditors, the operator, and strangers on a test chain.
    Other,
}

#[derive(Default)]
pub(crate) struct Questions {
    /// None is empty.
    queues: HashMap<Asker, VecDeque<Question>>,
    /// The askers that have one.
    turns: VecDeque<Asker>,
}

impl Questions {
    /// Says whether there was room.
    pub(crate) fn push(&mut self, asker: Asker, question: Question) -> bool {
        let queue = self.queues.entry(asker).or_default();
        self.turns.extend(queue.is_empty().then_some(asker));
        let has_room = queue.len() < MAX_OF_ONE_ASKER;
        queue.extend(has_room.then_some(question));
        has_room
    }

    /// An asker that has only pages waiting keeps its turn while no page fits.
    pub(crate) fn pop(&mut self, does_a_page_fit: bool) -> Option<(Asker, Question)> {
        let fits = |question: &Question| does_a_page_fit || !question.kind.is_large();
        let mut queues = self.turns.iter().map(|asker| &self.queues[asker]).enumerate();
        let (turn, at) = queues.find_map(|(turn, it)| Some((turn, it.iter().position(fits)?)))?;
        let asker = self.turns.remove(turn)?;
        let queue = self.queues.get_mut(&asker)?;
        let question = queue.remove(at)?;
        if queue.is_empty() {
            self.queues.remove(&asker);
        } else {
            self.turns.push_back(asker);
        }
        Some((asker, question))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{AccountId, Asked, Salt};

    use super::*;

    #[test]
    fn a_venue_or_a_read_key_that_fills_its_queue_takes_only_its_turn() {
        let (salt, account, kind) = (Salt::default(), AccountId(0), Asked::Account);
        let ask = |venue| Question { salt, venue: VenueId(venue), account, kind };
        let own = (Asker::Venue(VenueId(0)), ask(0));
        for flood in [(Asker::Venue(VenueId(1)), ask(1)), (Asker::Reader(VenueId(0)), ask(0))] {
            let mut questions = Questions::default();
            while questions.push(flood.0, flood.1) {}
            assert!(questions.push(own.0, own.1));
            assert_eq!([questions.pop(true), questions.pop(true)], [Some(flood), Some(own)]);
        }
    }

    #[test]
    fn pages_that_do_not_fit_keep_their_turn_and_hold_up_nothing_else() {
        let (salt, account) = (Salt::default(), AccountId(0));
        let ask = |venue, kind| Question { salt, venue: VenueId(venue), account, kind };
        let all = [ask(0, Asked::Page), ask(1, Asked::Page), ask(1, Asked::Account)];
        let mut questions = Questions::default();
        assert!(all.into_iter().all(|it| questions.push(Asker::Venue(it.venue), it)));
        let popped = [false, false, true, true].map(|fits| Some(questions.pop(fits)?.1));
        assert_eq!(popped, [Some(all[2]), None, Some(all[0]), Some(all[1])]);
    }
}
