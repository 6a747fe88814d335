//! A validator's number, as a type that no seat can pass for.
//!
//! Links, the council and people know a validator by its number. The protocol knows it by its
//! [seat](Chain::seat_of), and within this crate a bare [`ValidatorId`] is always a seat. The two
//! are equal until a decree leaves a gap in the numbers, so few tests would notice them mixed.
//!
//! Invariant: whatever outlasts an epoch, or is shown to people, names a [`Number`].

use std::fmt;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::{Chain, ValidatorId, ValidatorSet};

/// The number that the council has given a validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, JsonSchema)]
#[serde(transparent)]
pub struct Number(
    /// As the links, the charter and the other crates have it.
    pub ValidatorId,
);

impl Number {
    /// That of the validator in a `seat` of the epoch that `chain` is in.
    pub(crate) fn of(seat: ValidatorId, chain: &Chain) -> Self {
        Self(chain.number_of(seat))
    }

    /// Its seat, if it has one in that epoch.
    pub(crate) fn seat(self, chain: &Chain) -> Option<ValidatorId> {
        chain.seat_of(self.0)
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(transparent)]
pub struct Numbers(
    /// As the other crates have it.
    pub ValidatorSet,
);

impl Numbers {
    /// Those of the validators in these `seats` of the epoch that `chain` is in.
    pub(crate) fn of(seats: ValidatorSet, chain: &Chain) -> Self {
        seats.iter().map(|seat| Number::of(seat, chain)).collect()
    }

    /// Whether it has `number`.
    pub fn contains(&self, number: Number) -> bool {
        self.0.contains(number.0)
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In rising order.
    pub fn iter(&self) -> impl Iterator<Item = Number> + use<> {
        self.0.iter().map(Number)
    }

    pub(crate) fn insert(&mut self, number: Number) -> bool {
        self.0.insert(number.0)
    }

    pub(crate) fn remove(&mut self, number: Number) {
        self.0.remove(number.0);
    }
}

impl FromIterator<Number> for Numbers {
    fn from_iter<I: IntoIterator<Item = Number>>(numbers: I) -> Self {
        Self(numbers.into_iter().map(|number| number.0).collect())
    }
}
