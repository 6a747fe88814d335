//! Other carriers' parcels, from their arrival until they are checked.
//!
//! Carriers are served round robin, a bounded amount in each step. A carrier's parcels wait here while
//! it is over its budget for waste, or while we hold too much of its weight that is not yet ordered.
//! Only one parcel of a slot waits, since only one could be acknowledged.
//! Both limits are local policy: another validator may acknowledge a parcel that this one does not.

use std::collections::BTreeMap;

use tidewater_consensus::{Orderer, Slot};
use tidewater_types::{Chain, Claim, Committee, Round, ValidatorId, ValidatorSet};

use super::parcel::{Opened, Parcel};
use super::store::ParcelStore;

/// A parcel's signatures are checked this many together, so that a false one ends the work early.
pub const CHECKED_TOGETHER: usize = 256;

pub(super) struct Inbox {
    waiting: Vec<BTreeMap<Round, Parcel>>,
    /// The carriers that have any.
    carriers: ValidatorSet,
    /// The carrier that was last taken.
    turn: ValidatorId,
}

impl Inbox {
    pub(super) fn new(committee: Committee, me: ValidatorId) -> Self {
        let waiting = vec![BTreeMap::new(); committee.span()];
        Self { waiting, carriers: ValidatorSet::default(), turn: me }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.carriers.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.waiting.iter().flat_map(BTreeMap::values).map(Parcel::bytes).sum()
    }

    /// The parcel of `slot` that waits.
    pub(super) fn in_slot(&self, slot: Slot) -> Option<&Parcel> {
        self.waiting[slot.author.index()].get(&slot.round)
    }

    /// Takes a parcel from its carrier, unless its slot has one. Returns how many of the carrier's oldest had
    /// to make way.
    pub(super) fn add(&mut self, parcel: Parcel, most_bytes: usize) -> u64 {
        let Slot { round, author: carrier } = parcel.slot();
        let waiting = &mut self.waiting[carrier.index()];
        waiting.entry(round).or_insert(parcel);
        self.carriers.insert(carrier);
        let before = waiting.len();
        while waiting.values().map(Parcel::bytes).sum::<usize>() > most_bytes {
            waiting.pop_first();
        }
        (before - waiting.len()) as u64
    }

    /// The oldest parcel of the next carrier that `may` have one checked, passing over any that
    /// could no longer be acknowledged.
    pub(super) fn next(
        &mut self,
        may: impl Fn(ValidatorId) -> bool,
        store: &ParcelStore,
        orderer: &Orderer,
    ) -> Option<Parcel> {
        let (before, after): (Vec<_>, Vec<_>) =
            self.carriers.iter().partition(|id| *id <= self.turn);
        for carrier in after.into_iter().chain(before) {
            let waiting = &mut self.waiting[carrier.index()];
            waiting.retain(|_, parcel| {
                orderer.is_open(parcel.slot()) && !store.has_checked_slot(parcel.slot())
            });
            let parcel =
                waiting.first_entry().filter(|_| may(carrier)).map(|oldest| oldest.remove());
            if waiting.is_empty() {
                self.carriers.remove(carrier);
            }
            if parcel.is_some() {
                self.turn = carrier;
                return parcel;
            }
        }
        None
    }
}

/// Whether the carrier's signature on the parcel is valid, and so is every signature on its batches.
/// They are verified in bulk, and the parcel fails as a whole: finding which signature is false would
/// be extra work that a liar could cause at will.
pub(super) fn is_signed(opened: &Opened, store: &ParcelStore, chain: &Chain) -> bool {
    let Some(mut claims) = opened.claim(chain).map(|carriers| vec![carriers]) else { return false };
    let mut unchecked = opened.batches.iter().filter(|batch| !store.has_checked(batch));
    unchecked.all(|batch| batch.add_claims(chain, &mut claims).is_ok())
        && claims.chunks(CHECKED_TOGETHER).all(Claim::all_hold)
}
