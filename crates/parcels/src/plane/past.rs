//! What a validator knows to be over: used nonces, the chain's time, and ordered parcels.
//!
//! It may know too little, which only lets a stripe be ordered again. The ledger drops its batches.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use tidewater_types::{Batch, Nonce, Time, UsedNonces, VenueId};

use crate::stripe::Fingerprint;
use crate::{Head, Limits, Name, StripeId};

#[derive(Default)]
pub(super) struct Past {
    pub(super) time: Time,
    pub(super) nonces: BTreeMap<VenueId, UsedNonces>,
    /// How many stripes of each parcel are ordered. A batch that was ordered and dropped uses no
    /// nonce, so only this stops liars from replaying it at its venue's expense.
    ordered: BTreeMap<Fingerprint, u8>,
    oldest_first: VecDeque<Fingerprint>,
}

impl Past {
    pub(super) fn spend(&mut self, venue: VenueId, nonces: RangeInclusive<Nonce>) {
        // After a jump this can lack some of the ledger's nonces, and so have too many runs.
        let used = self.nonces.entry(venue).or_default();
        if !used.overlaps(nonces.clone()) && used.insert(nonces).is_err() {
            *used = UsedNonces::default();
        }
    }

    pub(super) fn is_used(&self, venue: VenueId, nonce: Nonce) -> bool {
        self.nonces.get(&venue).is_some_and(|used| used.contains(nonce))
    }

    /// Whether the ledger would refuse a parcel's last batch for good.
    pub(super) fn is_dead(&self, head: &Head) -> bool {
        head.deadline.is_some_and(|deadline| deadline < self.time)
            || self.is_used(head.owner, head.last_nonce)
    }

    /// The same for any batch.
    pub(super) fn is_dead_batch(&self, batch: &Batch) -> bool {
        let used = self.nonces.get(&batch.terms().venue);
        batch.terms().has_expired_at(self.time)
            || used.is_some_and(|it| it.overlaps(batch.nonces()))
    }

    pub(super) fn note_ordered(&mut self, parcel: Fingerprint, next: u8) {
        let known = self.ordered.entry(parcel).or_insert_with(|| {
            self.oldest_first.push_back(parcel);
            next
        });
        *known = next.max(*known);
        if self.oldest_first.len() > Limits::REMEMBERED {
            self.ordered.remove(&self.oldest_first.pop_front().expect("there are many"));
        }
    }

    /// The first stripe of a parcel that is not known to be ordered.
    pub(super) fn next(&self, name: &Name) -> u8 {
        self.ordered.get(&name.fingerprint()).copied().unwrap_or(0)
    }

    /// Whether a stripe is still worth ordering.
    pub(super) fn is_open(&self, id: StripeId, head: &Head) -> bool {
        id.index >= self.next(&id.name) && !self.is_dead(head)
    }
}
