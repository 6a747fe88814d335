//! The sorts of batches that never share a parcel, since peers may hold up one and not another.
//!
//! Wrong clocks hold up a batch with a deadline. And peers take a batch for
//! [waste](crate::data::parcels::waste) if its venue has handed it to many carriers, so a venue that has been
//! seen to do that is set **apart**. Liars can have any venue set apart, by copying its batches. So all
//! such venues share their parcels, and are no worse off than if none were.

use std::collections::BTreeMap;

use tidewater_types::{Batch, Round, Timestamp, VenueId, deadlines_of};

/// How long a venue stays apart. It is many times a parcel's life, so one gains little by waiting.
const APART_ROUNDS: u64 = 1024;
/// About the longest that a parcel waits to be confirmed. Its deadlines must outlast that.
const CONFIRMED_WITHIN_MS: u64 = 4000;

/// What a parcel of ours holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Batches with no deadline.
    Plain,
    /// Batches that are in time by a majority's clocks.
    InTime,
    /// Batches whose deadlines some clock of every majority has passed, or soon will have.
    Doubtful,
}

impl Kind {
    pub(crate) const ALL: [Self; 3] = [Self::Plain, Self::InTime, Self::Doubtful];
}

/// What all the batches of a parcel of ours have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Sort {
    pub(crate) kind: Kind,
    is_apart: bool,
}

/// Sorts batches, and has the sorts take turns.
pub(crate) struct Sorter {
    /// A time that a majority's clocks had not passed when they were last read.
    pub(crate) latest: Timestamp,
    /// The sort that was carried last comes last.
    turns: [Sort; 6],
    apart_until: BTreeMap<VenueId, Round>,
}

impl Sorter {
    pub(super) fn new() -> Self {
        let turns = std::array::from_fn(|at| Sort { kind: Kind::ALL[at % 3], is_apart: at >= 3 });
        Self { latest: Timestamp(0), turns, apart_until: BTreeMap::new() }
    }

    /// Keeps apart those whom the `last` epoch's did. That `ended_in` a round, and rounds begin again.
    pub(super) fn succeed(&mut self, last: Self, ended_in: Round) {
        let left = |(venue, until): (VenueId, Round)| (venue, Round(until.since(ended_in)));
        self.apart_until = last.apart_until.into_iter().map(left).collect();
    }

    pub(super) fn set_apart(&mut self, venue: VenueId, round: Round) {
        self.apart_until.insert(venue, round + APART_ROUNDS);
    }

    pub(crate) fn is_apart(&self, venue: VenueId) -> bool {
        self.apart_until.contains_key(&venue)
    }

    pub(super) fn enter(&mut self, round: Round) {
        self.apart_until.retain(|_, until| round < *until);
    }

    /// The earliest deadline of a batch. A decree must be decoded for it, so the queue keeps it.
    pub(super) fn deadline(&self, batch: &Batch) -> Option<Timestamp> {
        deadlines_of(batch).map(|deadline| deadline.ms).min()
    }

    pub(super) fn sort(&self, venue: VenueId, deadline: Option<Timestamp>) -> Sort {
        let kind = match deadline {
            None => Kind::Plain,
            Some(ms) if ms.since(self.latest) > CONFIRMED_WITHIN_MS => Kind::InTime,
            Some(_) => Kind::Doubtful,
        };
        Sort { kind, is_apart: self.is_apart(venue) }
    }

    /// How many sorts have their turn before this one.
    pub(super) fn turn(&self, sort: Sort) -> usize {
        self.turns.iter().take_while(|it| **it != sort).count()
    }

    pub(super) fn carried(&mut self, sort: Sort) {
        let turn = self.turn(sort);
        self.turns[turn..].rotate_left(1);
    }

    pub(crate) fn last_carried(&self) -> Sort {
        let [.., last] = self.turns;
        last
    }
}
