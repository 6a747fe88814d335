//! Other carriers' parcels, from their arrival until they are checked.
//!
//! Carriers are served round robin, a bounded amount in each step. A carrier's parcels wait here while
//! we hold too much of its weight that is not yet ordered, and those with waste while it is in debt.
//! Both limits are local policy: another validator may acknowledge a parcel that this one does not.

use std::collections::VecDeque;

use tidewater_consensus::{Resume, Slot};
use tidewater_types::{Chain, Claim, Committee, Round, ValidatorId, ValidatorSet};

use super::store::ParcelStore;
use tidewater_types::{Opened, Parcel};

/// An honest carrier sends one parcel a round, and a few more in a burst.
const MAX_WAITING: usize = 32;
/// A parcel's signatures are checked this many together, so that a false one ends the work early.
pub const CHECKED_TOGETHER: usize = 256;

#[derive(Clone)]
pub(super) struct Waiting {
    pub(super) parcel: Parcel,
    /// The round from which it is due to be checked. That is usually when it came.
    due: Round,
    /// Whether a glance has found waste in it.
    has_waste: bool,
}

pub(super) struct Inbox {
    /// The graph's round.
    pub(super) top: Round,
    waiting: Vec<VecDeque<Waiting>>,
    /// Until which round [`Inbox::take_stale`] gives nothing more of each carrier's.
    rests_until: Vec<Round>,
    /// The carriers that have any.
    carriers: ValidatorSet,
    /// The carrier that was last taken.
    turn: ValidatorId,
}

impl Inbox {
    pub(super) fn new(committee: Committee, me: ValidatorId) -> Self {
        let waiting = vec![VecDeque::new(); committee.size()];
        let rests_until = vec![Round(0); committee.size()];
        Self { top: Round(0), waiting, rests_until, carriers: ValidatorSet::default(), turn: me }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.carriers.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.waiting.iter().flatten().map(|it| it.parcel.bytes()).sum()
    }

    /// The same without the parcels that are known to have waste, which may never be checked.
    pub(super) fn clean_bytes(&self) -> usize {
        self.waiting.iter().flatten().filter(|it| !it.has_waste).map(|it| it.parcel.bytes()).sum()
    }

    /// Those who have a parcel waiting.
    pub(super) fn carriers(&self) -> ValidatorSet {
        self.carriers
    }

    /// Takes a carrier's oldest parcel, if that has waited for so many `rounds` and the carrier does not [rest](Self::rest).
    pub(super) fn take_stale(
        &mut self,
        carrier: ValidatorId,
        rounds: u64,
        top: Round,
    ) -> Option<Parcel> {
        let rests_until = self.rests_until[carrier.index()];
        let is_stale = |it: &Waiting| top >= rests_until.max(it.due) && top.since(it.due) >= rounds;
        take_first(&mut self.waiting[carrier.index()], is_stale).map(|it| it.parcel)
    }

    pub(super) fn rest(&mut self, carrier: ValidatorId, until: Round) {
        self.rests_until[carrier.index()] = until;
    }

    /// The first parcel of `slot` that waits.
    pub(super) fn in_slot(&self, slot: Slot) -> Option<&Parcel> {
        self.waiting[slot.author.index()]
            .iter()
            .map(|it| &it.parcel)
            .find(|parcel| parcel.slot() == slot)
    }

    /// Takes a parcel from its carrier, and returns how many of its oldest had to make way.
    pub(super) fn add(&mut self, parcel: Parcel, due: Round, most_bytes: usize) -> u64 {
        let carrier = parcel.slot().author;
        let waiting = &mut self.waiting[carrier.index()];
        waiting.push_back(Waiting { parcel, due, has_waste: false });
        self.carriers.insert(carrier);
        let before = waiting.len();
        while waiting.len() > MAX_WAITING
            || waiting.iter().map(|it| it.parcel.bytes()).sum::<usize>() > most_bytes
        {
            waiting.pop_front();
        }
        (before - waiting.len()) as u64
    }

    /// Takes back what [`Inbox::next`] has just given, since a glance has found waste in it.
    pub(super) fn put_back_as_waste(&mut self, taken: Waiting) {
        let carrier = taken.parcel.slot().author;
        let waiting = &mut self.waiting[carrier.index()];
        let place = waiting.iter().take_while(|it| it.has_waste).count();
        waiting.insert(place, Waiting { has_waste: true, ..taken });
        self.carriers.insert(carrier);
    }

    /// The next carrier's oldest parcel that `may` be checked, given whether it is known to have
    /// waste. It passes over any that could no longer be acknowledged.
    pub(super) fn next(
        &mut self,
        may: impl Fn(ValidatorId, bool) -> bool,
        store: &ParcelStore,
        resume: &Resume,
    ) -> Option<Waiting> {
        let (before, after): (Vec<_>, Vec<_>) =
            self.carriers.iter().partition(|id| *id <= self.turn);
        for carrier in after.into_iter().chain(before) {
            let waiting = &mut self.waiting[carrier.index()];
            waiting.retain(|Waiting { parcel, .. }| {
                resume.is_open(parcel.slot()) && !store.has_checked_slot(parcel.slot())
            });
            let parcel = take_first(waiting, |it| it.due <= self.top && may(carrier, it.has_waste));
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

fn take_first(waiting: &mut VecDeque<Waiting>, may: impl Fn(&Waiting) -> bool) -> Option<Waiting> {
    let place = waiting.iter().position(may)?;
    waiting.remove(place)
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
