//! The ids that a venue's key has barred: what it gives up without committing anything.
//!
//! A suspended key may be a thief's, so nothing that it signs commits. But its withdrawal bars its
//! ids, and only a withdrawal can then use them. A read key is revoked by barring a number that is
//! above all ids. Bars end with the key that made them, so a thief's leave nothing behind.
//!
//! Invariant: ranges are never joined. So each bar takes room, and that bounds what validators
//! carry for a suspended key.

use std::ops::{Range, RangeInclusive};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::VenueState;
use crate::api::Delegation;
use crate::protocol::barring::MAX_BARRED;
use crate::{Batch, DecodeError, Digest, Nonce, Reader, Transaction, UsedNonces, Wire};

/// Ranges of ids, in rising order, that do not overlap. In JSON each is `[first, last]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "Vec<(u64, u64)>")]
pub struct Barred(Vec<(u64, u64)>);

impl Barred {
    /// How many ranges there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ranges of cycles' ids, without the revoked read keys.
    pub fn ids(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().filter(|(_, last)| Nonce::is_number(*last)).map(|&(first, last)| first..=last)
    }

    /// Whether any of `ids` is barred.
    pub fn overlaps(&self, ids: RangeInclusive<u64>) -> bool {
        !self.places_of(&ids).is_empty()
    }

    /// Whether all of them are.
    pub fn covers(&self, ids: RangeInclusive<u64>) -> bool {
        self.first_gap(ids).is_none()
    }

    /// Whether [`Self::insert`] would change anything.
    pub fn would_grow(&self, ids: RangeInclusive<u64>) -> bool {
        self.0.len() < MAX_BARRED && !self.covers(ids)
    }

    /// Bars the lowest stretch of `ids` that is not barred yet, if there is room.
    pub fn insert(&mut self, ids: RangeInclusive<u64>) {
        if let Some(gap) = self.first_gap(ids).filter(|_| self.0.len() < MAX_BARRED) {
            self.0.insert(self.0.partition_point(|range| *range < gap), gap);
        }
    }

    /// Removes the range that has `id`, if all its nonces are `used`.
    pub(super) fn release(&mut self, id: u64, used: &UsedNonces) {
        let Some(at) = self.places_of(&(id..=id)).next() else { return };
        let (first, last) = self.0[at];
        if used.contains_all(*Nonce::all_of(first).start()..=*Nonce::all_of(last).end()) {
            self.0.remove(at);
        }
    }

    fn first_gap(&self, ids: RangeInclusive<u64>) -> Option<(u64, u64)> {
        let mut next = *ids.start();
        for &(first, last) in &self.0[self.places_of(&ids)] {
            if next < first {
                return Some((next, first - 1));
            }
            next = last.checked_add(1)?;
        }
        (next <= *ids.end()).then_some((next, *ids.end()))
    }

    fn places_of(&self, ids: &RangeInclusive<u64>) -> Range<usize> {
        self.0.partition_point(|(_, last)| last < ids.start())
            ..self.0.partition_point(|(first, _)| first <= ids.end())
    }
}

impl TryFrom<Vec<(u64, u64)>> for Barred {
    type Error = DecodeError;

    fn try_from(ranges: Vec<(u64, u64)>) -> Result<Self, DecodeError> {
        let is_sound = ranges.len() <= MAX_BARRED
            && ranges.iter().all(|(first, last)| first <= last)
            && ranges.is_sorted_by(|below, above| below.1 < above.0);
        if is_sound { Ok(Self(ranges)) } else { Err(DecodeError::Invalid("barred ids")) }
    }
}

impl Wire for Barred {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.list(MAX_BARRED, "barred ids")?.try_into()
    }
}

impl VenueState {
    /// Whether a bar keeps one of the venue's own batches from committing. Only a withdrawal passes.
    pub fn bars_out(&self, batch: &Batch) -> bool {
        // A withdrawal must name the cycle that has begun under its id, and so differs from that
        // cycle's own `noop` only in its `signing`.
        let open = || self.open_cycle(*batch.ids().start()).unwrap_or_default();
        let is_withdrawal = || {
            (batch.signing(), batch.terms().after) == (0, None)
                && batch.part().is_none_or(|part| part.cycle == open())
                && batch.is_lone_noop()
        };
        self.barred.overlaps(batch.ids()) && !is_withdrawal()
    }
}

impl Batch {
    /// The ids that own its nonces.
    pub fn ids(&self) -> RangeInclusive<u64> {
        let (first, last) = self.nonces().into_inner();
        first.cycle()..=last.cycle()
    }

    /// Whether it is one `noop` with no cosigner.
    fn is_lone_noop(&self) -> bool {
        (self.count(), self.signature_count(), self.posting_count()) == (1, 1, 0)
            && self.transactions().eq([Transaction::Noop {}])
    }

    /// What it bars when the ledger drops it, under protocol 11.
    ///
    /// A revocation waits for its own nonce, and so is always dropped, and uses up no id. No cycle
    /// has a digest of zeros, so those mean a withdrawal, whatever its `signing` and whatever is open.
    pub fn bars(&self, is_suspended: bool) -> Option<RangeInclusive<u64>> {
        let (terms, cycle) = (self.terms(), self.part()?.cycle);
        let ids = match terms.after {
            Some(after) if after == terms.first_nonce => {
                let id = Delegation::revoking_id_of(cycle.0);
                id..=id
            }
            None if is_suspended && cycle == Digest::default() => self.ids(),
            _ => return None,
        };
        (terms.deadline.is_none() && self.is_lone_noop()).then_some(ids)
    }
}
