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

    pub(crate) fn pop(&mut self) -> Option<Question> {
        let mut queue = self.0.pop_front()?;
        let question = queue.pop_front();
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
        assert_eq!([questions.pop(), questions.pop()], [Some(flood), Some(other)]);
    }
}
