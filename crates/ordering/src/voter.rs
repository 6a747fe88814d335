//! The voter: which marks a validator may sign. It is a pure state machine, and
//! `tests/ordering/model.rs` checks it against every order of events.
//!
//! Invariants:
//! - A round is signed once, and its marks name only earlier rounds.
//! - The term and the lock never fall, and a lock is taken only in its own term.
//! - Within a term, each vote extends the last, or is a proved anchor that ranks at least as high.

use tidewater_types::Round;

use crate::{Marks, Name, Rank};

/// One validator's promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    /// Nothing more is signed in this round or below.
    last: Round,
    term: u64,
    vote: Option<Name>,
    hold: Round,
    lock: Rank,
    /// After a lost disk, no marks are signed until an anchor above this round is proved.
    silent_through: Option<Round>,
}

impl Default for Voter {
    fn default() -> Self {
        Self::resume(Round(0), Marks::default(), None)
    }
}

impl Voter {
    /// Goes on from the last round that was signed, its marks, and [`Voter::silent_through`].
    pub fn resume(last: Round, marks: Marks, silent_through: Option<Round>) -> Self {
        let Marks { term, vote, hold, lock, .. } = marks;
        Self { last, term: term.max(1), vote, hold, lock, silent_through }
    }

    /// Rule 19: starts again after a lost disk, given that `2f + 1` others have answered with
    /// `answered` or less.
    pub fn rejoin(answered: Round, depth: u64) -> Self {
        let last = answered + depth;
        Self::resume(last, Marks::default(), Some(last))
    }

    /// The last round that it has signed or given up.
    pub fn last(&self) -> Round {
        self.last
    }

    /// Its term.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Its vote in that term.
    pub fn vote(&self) -> Option<Name> {
        self.vote
    }

    /// Its lock.
    pub fn lock(&self) -> Rank {
        self.lock
    }

    /// While it rejoins, the highest round in which it may have signed what it has forgotten.
    pub fn silent_through(&self) -> Option<Round> {
        self.silent_through
    }

    /// Gives up every round up to this one.
    pub fn skip(&mut self, through: Round) {
        self.last = self.last.max(through);
    }

    /// Enters a term, if it is a later one. That is safe at any time.
    pub fn enter(&mut self, term: u64) {
        if term > self.term {
            (self.term, self.vote, self.hold) = (term, None, Round(0));
        }
    }

    /// Rule 10: whether it may vote for `anchor`, which follows `previous`.
    pub fn may_follow(&self, anchor: Name, previous: Name) -> bool {
        let extends = self.vote.map_or(previous.term < self.term, |vote| vote == previous);
        self.silent_through.is_none() && self.may_name(anchor) && extends
    }

    /// Votes for an anchor that it [may follow](Voter::may_follow).
    pub fn follow(&mut self, anchor: Name, previous: Name) {
        assert!(self.may_follow(anchor, previous), "a vote must extend the last");
        self.vote = Some(anchor);
    }

    /// Holds the vote or one of its ancestors, which is logged and valid with all before it.
    pub fn hold(&mut self, anchor: Name) {
        assert!(Some(anchor) <= self.vote, "a hold is never above the vote");
        if anchor.term == self.term {
            self.hold = self.hold.max(anchor.round);
        }
    }

    /// Rules 12 and 19: takes note that `anchor` is proved.
    pub fn see_proof(&mut self, anchor: Name) {
        self.enter(anchor.term);
        if let Some(forgotten) = self.silent_through {
            if anchor.round <= forgotten || anchor.round > self.last {
                return;
            }
            (self.silent_through, self.lock) = (None, anchor.rank());
        }
        if self.may_name(anchor) {
            self.lock = self.lock.max(anchor.rank());
            // Every proved anchor below this one is its ancestor, so no earlier vote is betrayed.
            if self.vote != Some(anchor) && self.vote.is_none_or(|it| it.round <= anchor.round) {
                (self.vote, self.hold) = (Some(anchor), Round(0));
            }
        }
    }

    /// Rule 4: uses up the next round, and gives it with its marks. The wish and the commit mark
    /// promise nothing, so the caller adds them.
    pub fn sign(&mut self) -> (Round, Marks) {
        self.last = self.last + 1;
        let Self { term, vote, hold, lock, .. } = *self;
        let marks = Marks { term, vote, hold, lock, ..Marks::default() };
        (self.last, if self.silent_through.is_some() { Marks::default() } else { marks })
    }

    fn may_name(&self, anchor: Name) -> bool {
        anchor.term == self.term && anchor.round <= self.last
    }
}
