//! Moving the queue from one epoch's parcels to the next one's.
//!
//! A validator has one queue, and it belongs to the newest graph. Some of its batches are then in
//! parcels of the old graph, which is still draining. They are left to that graph until its last
//! height is known, and whatever that leaves out is carried again in the new one.

use std::time::Duration;

use tidewater_types::Batch;

use super::{Clock, ParcelStore, Parcels};

/// The parcels of the graph before the newest.
#[derive(Clone, Copy)]
pub(crate) struct Draining<'a> {
    store: &'a ParcelStore,
    /// Whether that graph has ordered its last height.
    is_closed: bool,
}

impl Draining<'_> {
    /// Whether the old graph has ordered `batch`, or may yet. A liar can show a standby a parcel that
    /// is never ordered, which delays the batch until the last height: six rounds, once in an epoch.
    pub(super) fn has(&self, batch: &Batch) -> bool {
        self.store.holders(batch).any(|held| held.ordered || !self.is_closed)
    }
}

impl Parcels {
    pub(crate) fn draining(&self, is_closed: bool) -> Draining<'_> {
        Draining { store: &self.store, is_closed }
    }

    /// Takes over the queue of an `earlier` epoch, which is left an empty one.
    pub(crate) fn succeed(&mut self, earlier: &mut Self, now: Duration) {
        std::mem::swap(&mut self.queue, &mut earlier.queue);
        self.spent = earlier.spent.clone();
        self.clock = Clock { showed: earlier.clock(now), reached_at: now, ..Clock::default() };
        self.queue.enter_epoch(&earlier.config.chain, &self.config, self.clock.showed);
    }

    /// The old graph has ordered its last height, so what that left out is due.
    pub(crate) fn drained(&mut self) {
        self.queue.look_at(self.clock.showed);
    }
}
