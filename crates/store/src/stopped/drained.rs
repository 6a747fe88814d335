//! Whether a stopped folder can vouch that nothing was paid above some height.
//!
//! A receipt is given before its height is synced anywhere, so the highest logged height proves
//! nothing. But a parcel is synced before it is acknowledged, and is ordered only when many have
//! acknowledged it. So a height that paid something leaves its batch in many folders, in a parcel
//! that is not yet collected. A folder with no such batch is **drained**.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{
    Batch, Height, Nonce, Parcel, Reader, Round, Signature, Slot, VenueId, Wire,
};

use super::{Replayed, Stopped};
use crate::blocks::BlockReader;
use crate::entry::{self, Entry, Kind};
use crate::index::Summary;
use crate::name::Name;
use crate::{Replay, StoreError};

/// Why a folder is not drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undrained {
    /// It may have held parcels that it no longer knows of.
    #[error("it has forgotten what it signed, since it is empty, a copy, or damaged at its end")]
    Forgotten,
    /// A parcel may have been where this segment cannot be read.
    #[error("segment {0} of its log is damaged")]
    Damaged(u64),
    /// It holds a later height, and cannot replay this one.
    #[error("its log lacks height {0}, and has a later one")]
    Gap(Height),
    /// It holds this batch.
    #[error("it holds a batch of venue {0}, with nonce {1}, that may have been paid later")]
    Batch(VenueId, Nonce),
}

impl Stopped {
    /// Why something may have been paid above the height of `at`, if it may.
    pub fn undrained<X: Replay>(&self, at: &Replayed<X>) -> Result<Option<Undrained>, StoreError> {
        let Some(tail) = self.tail.as_ref().filter(|_| !self.has_forgotten()) else {
            return Ok(Some(Undrained::Forgotten));
        };
        let header = at.record.as_ref().map(|record| *record.header());
        let reached = header.map(|header| header.height).unwrap_or_default();
        if self.highest().is_some_and(|highest| highest.height() > reached) {
            return Ok(Some(Undrained::Gap(reached + 1)));
        }

        // These two reasons for dropping a batch hold for good. A suspended key's batch can commit
        // only after a decree has, whose own batch counts. But a new epoch may free ids and keys.
        let has_entered = header.is_some_and(|it| it.epoch() == self.options.chain.epoch());
        let (used, council) = (at.execution.used_nonces(), at.execution.council());
        let could_commit = |batch: &Batch| {
            let terms = batch.terms();
            let has_expired = header.is_some_and(|header| terms.has_expired_at(header.time()));
            let is_used = used.get(&terms.venue).is_some_and(|it| it.overlaps(batch.nonces()));
            let is_suspended = council.as_ref().is_some_and(|it| !it.has_working_key(terms.venue));
            !(has_expired || has_entered && (is_used || is_suspended))
        };

        let sealed = self.reader.0.catalogue.lock().sealed.clone();
        let last = sealed.back().map(|summary| summary.number);
        let is_collected =
            |it: &&Arc<Summary>| it.highest_round <= at.collected && Some(it.number) != last;
        let mut found = None;
        for number in sealed.iter().skip_while(is_collected).map(|summary| summary.number) {
            let segment = BlockReader::open(&*self.reader.0.disk, Name::Segment(number))?;
            // What lies past a tear was never synced, and so never acknowledged.
            let blocks = if Some(number) == last { tail.end } else { segment.blocks() };
            entry::scan(&segment, blocks, |entry| {
                let problem = match entry.and_then(|it| self.open_batches(&it, at.collected)) {
                    Some(batches) => (batches.into_iter().find(could_commit))
                        .map(|it| Undrained::Batch(it.terms().venue, it.terms().first_nonce)),
                    None => Some(Undrained::Damaged(number)),
                };
                // Damage says more than a batch: the folder may have lost what it had synced.
                found =
                    problem.filter(|it| matches!(it, Undrained::Damaged(_))).or(found).or(problem);
            });
        }
        Ok(found)
    }

    /// An entry's batches, if it is an uncollected parcel or stripe. `None` if it cannot be read.
    fn open_batches(&self, entry: &Entry, collected: Round) -> Option<Vec<Batch>> {
        if !matches!(entry.kind, Kind::Parcel | Kind::Stripe) || entry.round()? <= collected {
            return Some(Vec::new());
        }
        if entry.kind == Kind::Stripe {
            let mut reader = Reader::new(&entry.body);
            let (_round, _prefix): (Round, Bytes) = reader.take().ok()?;
            let batches: Vec<Bytes> = reader.list(entry.body.len(), "number of batches").ok()?;
            return batches.into_iter().map(|bytes| Batch::parse(bytes).ok()).collect();
        }
        if !self.is_released_format {
            return Some(entry.contents::<Parcel>()?.open()?.batches);
        }
        // The log's round, and protocol 9's parcel: a slot, a signature, and its batches end to end.
        let (_, (_, contents)) = <((Round, Slot), (Signature, Bytes))>::decode(&entry.body).ok()?;
        let mut reader = Reader::new(&contents);
        std::iter::from_fn(|| (!reader.is_empty()).then(|| reader.take().ok())).collect()
    }
}
