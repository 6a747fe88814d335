//! Venues' questions that wait for a place in this validator's notes.
//!
//! Venues take turns, so one that asks without end delays another's question by one of its own.

use std::collections::VecDeque;

use tidewater_types::Question;

/// The most of one venue's that wait. A client has at most 16 open for each thing that it does.
const MAX_OF_ONE_VENUE: usize = 64;

/// A queue for each venue that has any, in the order of their turns.
#[derive(Default)]
pub(crate) struct Questions(VecDeque<VecDeque<Question>>);

impl Questions {
    /// Says whether there was room.
    pub(crate) fn push(&mut self, question: Question) -> bool {
        match self.0.iter_mut().find(|queue| queue[0].venue == question.venue) {
            Some(queue) if queue.len() == MAX_OF_ONE_VENUE => return false,
            Some(queue) => queue.push_back(question),
            None => self.0.push_back([question].into()),
        }
        true
    }

    /// A venue that has only pages waiting keeps its turn while no page fits.
    pub(crate) fn pop(&mut self, does_a_page_fit: bool) -> Option<Question> {
        let fits = |question: &Question| does_a_page_fit || !question.kind.is_large();
        let mut queues = self.0.iter().enumerate();
        let (turn, at) = queues.find_map(|(turn, it)| Some((turn, it.iter().position(fits)?)))?;
        let mut queue = self.0.remove(turn)?;
        let question = queue.remove(at);
        self.0.extend((!queue.is_empty()).then_some(queue));
        question
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{AccountId, Asked, Salt, VenueId};

    use super::*;

    #[test]
    fn a_venue_that_fills_its_queue_takes_only_its_turn() {
        let (salt, account, kind) = (Salt::default(), AccountId(0), Asked::Account);
        let [flood, other] = [0, 1].map(|it| Question { salt, venue: VenueId(it), account, kind });
        let mut questions = Questions::default();
        while questions.push(flood) {}
        assert!(questions.push(other));
        assert_eq!([questions.pop(true), questions.pop(true)], [Some(flood), Some(other)]);
    }

    #[test]
    fn pages_that_do_not_fit_keep_their_turn_and_hold_up_nothing_else() {
        let (salt, account) = (Salt::default(), AccountId(0));
        let ask = |venue, kind| Question { salt, venue: VenueId(venue), account, kind };
        let all = [ask(0, Asked::Page), ask(1, Asked::Page), ask(1, Asked::Account)];
        let mut questions = Questions::default();
        assert!(all.into_iter().all(|question| questions.push(question)));
        let popped = [false, false, true, true].map(|fits| questions.pop(fits));
        assert_eq!(popped, [Some(all[2]), None, Some(all[0]), Some(all[1])]);
    }
}
