//! Sets of vertices within one round.
//!
//! The first vertex accepted in a slot is known by its author, so a set is nearly always just a
//! bitmap. Twins that came later are numbered. Both depend on the order of arrival at this
//! validator, so they are never sent or logged.

use std::collections::BTreeSet;

use tidewater_types::{ValidatorId, ValidatorSet};

/// One vertex of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// The first that was accepted of this author.
    First(ValidatorId),
    /// A twin, by its order of arrival in the round.
    Later(usize),
}

/// A set of vertices of one round.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The authors whose first vertices are in it.
    pub firsts: ValidatorSet,
    later: BTreeSet<usize>,
}

impl Selection {
    /// No vertices.
    pub const EMPTY: Self = Self { firsts: ValidatorSet::EMPTY, later: BTreeSet::new() };

    /// The first vertices of these authors.
    pub fn of_firsts(firsts: ValidatorSet) -> Self {
        Self { firsts, later: BTreeSet::new() }
    }

    /// Whether it has no vertex.
    pub fn is_empty(&self) -> bool {
        self.firsts.is_empty() && self.later.is_empty()
    }

    /// Adds one vertex, and returns whether that is new.
    pub fn insert(&mut self, place: Place) -> bool {
        match place {
            Place::First(author) => self.firsts.insert(author),
            Place::Later(number) => self.later.insert(number),
        }
    }

    /// Whether it has this vertex.
    pub fn contains(&self, place: Place) -> bool {
        match place {
            Place::First(author) => self.firsts.contains(author),
            Place::Later(number) => self.later.contains(&number),
        }
    }

    /// Adds all of `other`.
    pub fn add_all(&mut self, other: &Self) {
        self.firsts |= other.firsts;
        self.later.extend(&other.later);
    }

    /// Those that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        Self {
            firsts: self.firsts - other.firsts,
            later: self
                .later
                .iter()
                .copied()
                .filter(|number| !other.later.contains(number))
                .collect(),
        }
    }

    /// How many vertices are in both sets.
    pub fn overlap(&self, other: &Self) -> usize {
        (self.firsts & other.firsts).len() + self.later.intersection(&other.later).count()
    }

    /// Its vertices.
    pub fn iter(&self) -> impl Iterator<Item = Place> {
        self.firsts.iter().map(Place::First).chain(self.later.iter().copied().map(Place::Later))
    }
}

impl FromIterator<Place> for Selection {
    fn from_iter<I: IntoIterator<Item = Place>>(places: I) -> Self {
        let mut selection = Self::default();
        places.into_iter().for_each(|place| _ = selection.insert(place));
        selection
    }
}
