//! The kinds of batches that never share a parcel, since wrong clocks can hold up one and not another.

use tidewater_types::{Batch, Timestamp, deadlines_of};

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

/// Sorts batches into their kinds, which take turns.
#[derive(Clone, Copy)]
pub(crate) struct Sorter {
    /// A time that a majority's clocks had not passed when they were last read.
    pub(crate) latest: Timestamp,
    /// The kind that was carried last comes last.
    turns: [Kind; 3],
}

impl Sorter {
    pub(super) fn new() -> Self {
        Self { latest: Timestamp(0), turns: Kind::ALL }
    }

    /// The earliest deadline of a batch. A decree must be decoded for it, so the queue keeps it.
    pub(super) fn deadline(&self, batch: &Batch) -> Option<Timestamp> {
        deadlines_of(batch).map(|deadline| deadline.ms).min()
    }

    pub(super) fn kind(&self, deadline: Option<Timestamp>) -> Kind {
        match deadline {
            None => Kind::Plain,
            Some(ms) if ms.since(self.latest) > CONFIRMED_WITHIN_MS => Kind::InTime,
            Some(_) => Kind::Doubtful,
        }
    }

    /// How many kinds have their turn before this one.
    pub(super) fn turn(&self, kind: Kind) -> usize {
        self.turns.iter().take_while(|it| **it != kind).count()
    }

    pub(super) fn carried(&mut self, kind: Kind) {
        let turn = self.turn(kind);
        self.turns[turn..].rotate_left(1);
    }

    pub(crate) fn last_carried(&self) -> Kind {
        let [.., last] = self.turns;
        last
    }
}
