//! A bitmap of the units of one message that have yet to be received or acknowledged.

use std::collections::BTreeSet;
use std::ops::Range;

/// A set of units that starts full and only shrinks. Removing them in order allocates nothing.
pub(super) struct Missing {
    /// The lowest that is missing, or `end`.
    lowest: u16,
    end: u16,
    /// Those above `lowest` that are not missing.
    early: BTreeSet<u16>,
}

impl Missing {
    pub fn all(units: u16) -> Self {
        Self { lowest: 0, end: units, early: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.lowest == self.end
    }

    pub fn contains_any(&self, mut indexes: Range<u16>) -> bool {
        indexes.any(|index| self.contains(index))
    }

    fn contains(&self, index: u16) -> bool {
        (self.lowest..self.end).contains(&index) && !self.early.contains(&index)
    }

    /// Says whether it was missing.
    pub fn remove(&mut self, index: u16) -> bool {
        if !self.contains(index) {
            return false;
        }
        if index > self.lowest {
            return self.early.insert(index);
        }
        self.lowest += 1;
        while self.early.remove(&self.lowest) {
            self.lowest += 1;
        }
        true
    }
}
