//! How much of one buffer each source takes.

use std::collections::BTreeMap;

use crate::Source;

#[derive(Default)]
pub(super) struct Shares {
    of_sources: BTreeMap<Source, usize>,
    total: usize,
}

impl Shares {
    pub(super) fn total(&self) -> usize {
        self.total
    }

    pub(super) fn of(&self, source: Source) -> usize {
        self.of_sources.get(&source).copied().unwrap_or(0)
    }

    /// A dynamic threshold, as in a switch: a source may hold as much as is still free of `limit`.
    pub(super) fn admits(&self, source: Source, bytes: usize, limit: usize) -> bool {
        self.of(source) + bytes + self.total <= limit
    }

    pub(super) fn add(&mut self, source: Source, bytes: usize, limit: usize) {
        *self.of_sources.entry(source).or_default() += bytes;
        self.total += bytes;
        assert!(self.total <= limit, "a buffer is over its bound");
    }

    pub(super) fn remove(&mut self, source: Source, bytes: usize) {
        *self.of_sources.get_mut(&source).expect("it was added") -= bytes;
        self.total -= bytes;
    }
}
