//! How much of one buffer each venue takes.

use std::collections::BTreeMap;

use tidewater_types::VenueId;

#[derive(Default)]
pub(super) struct Shares {
    of_venues: BTreeMap<VenueId, usize>,
    total: usize,
}

impl Shares {
    pub(super) fn total(&self) -> usize {
        self.total
    }

    pub(super) fn of(&self, venue: VenueId) -> usize {
        self.of_venues.get(&venue).copied().unwrap_or(0)
    }

    /// A dynamic threshold, as in a switch: a venue may hold as much as is still free of `limit`.
    pub(super) fn admits(&self, venue: VenueId, bytes: usize, limit: usize) -> bool {
        self.of(venue) + bytes + self.total <= limit
    }

    pub(super) fn add(&mut self, venue: VenueId, bytes: usize, limit: usize) {
        *self.of_venues.entry(venue).or_default() += bytes;
        self.total += bytes;
        assert!(self.total <= limit, "a buffer is over its bound");
    }

    pub(super) fn remove(&mut self, venue: VenueId, bytes: usize) {
        *self.of_venues.get_mut(&venue).expect("it was added") -= bytes;
        self.total -= bytes;
    }
}
