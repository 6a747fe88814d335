//! Other carriers' parcels, from their arrival until they are checked.
//!
//! Carriers are served round robin, a bounded amount in each step. A carrier's parcels wait here while
//! it is over its budget for waste, or while we hold too much of its weight that is not yet ordered.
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

pub(super) struct Inbox {
    /// The graph's round.
    pub(super) top: Round,
    /// Each with the round from which it is due to be checked. That is usually when it came.
    waiting: Vec<VecDeque<(Parcel, Round)>>,
    /// The highest round of each carrier's that [`Inbox::glance`] has returned.
    glanced: Vec<Round>,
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
        let glanced = vec![Round(0); committee.size()];
        let rests_until = glanced.clone();
        Self {
            top: Round(0),
            waiting,
            glanced,
            rests_until,
            carriers: ValidatorSet::default(),
            turn: me,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.carriers.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.waiting.iter().flatten().map(|(parcel, _)| parcel.bytes()).sum()
    }

    /// Those who have a parcel waiting.
    pub(super) fn carriers(&self) -> ValidatorSet {
        self.carriers
    }

    /// Peeks at a carrier's next parcel of at most `bytes`, without removing it. No round is returned
    /// twice.
    pub(super) fn glance(&mut self, carrier: ValidatorId, bytes: usize) -> Option<Parcel> {
        let glanced = &mut self.glanced[carrier.index()];
        let is_new = |parcel: &&Parcel| parcel.slot().round > *glanced && parcel.bytes() <= bytes;
        let due = self.waiting[carrier.index()].iter().filter(|(_, due)| *due <= self.top);
        let parcel = due.map(|(parcel, _)| parcel).find(is_new)?;
        *glanced = parcel.slot().round;
        Some(parcel.clone())
    }

    /// Takes a carrier's oldest parcel, if that has waited for so many `rounds` and the carrier does not [rest](Self::rest).
    pub(super) fn take_stale(
        &mut self,
        carrier: ValidatorId,
        rounds: u64,
        top: Round,
    ) -> Option<Parcel> {
        let rests_until = self.rests_until[carrier.index()];
        take_first(&mut self.waiting[carrier.index()], |due| {
            top >= rests_until.max(due) && top.since(due) >= rounds
        })
    }

    pub(super) fn rest(&mut self, carrier: ValidatorId, until: Round) {
        self.rests_until[carrier.index()] = until;
    }

    /// The first parcel of `slot` that waits.
    pub(super) fn in_slot(&self, slot: Slot) -> Option<&Parcel> {
        self.waiting[slot.author.index()]
            .iter()
            .map(|(parcel, _)| parcel)
            .find(|parcel| parcel.slot() == slot)
    }

    /// Takes a parcel from its carrier, and returns how many of its oldest had to make way.
    pub(super) fn add(&mut self, parcel: Parcel, due: Round, most_bytes: usize) -> u64 {
        let carrier = parcel.slot().author;
        let waiting = &mut self.waiting[carrier.index()];
        waiting.push_back((parcel, due));
        self.carriers.insert(carrier);
        let before = waiting.len();
        while waiting.len() > MAX_WAITING
            || waiting.iter().map(|(parcel, _)| parcel.bytes()).sum::<usize>() > most_bytes
        {
            waiting.pop_front();
        }
        (before - waiting.len()) as u64
    }

    /// The oldest parcel of the next carrier that `may` have one checked, passing over any that
    /// could no longer be acknowledged.
    pub(super) fn next(
        &mut self,
        may: impl Fn(ValidatorId) -> bool,
        store: &ParcelStore,
        resume: &Resume,
    ) -> Option<Parcel> {
        let (before, after): (Vec<_>, Vec<_>) =
            self.carriers.iter().partition(|id| *id <= self.turn);
        for carrier in after.into_iter().chain(before) {
            let waiting = &mut self.waiting[carrier.index()];
            waiting.retain(|(parcel, _)| {
                resume.is_open(parcel.slot()) && !store.has_checked_slot(parcel.slot())
            });
            let parcel = take_first(waiting, |due| due <= self.top && may(carrier));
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

fn take_first(
    waiting: &mut VecDeque<(Parcel, Round)>,
    may: impl Fn(Round) -> bool,
) -> Option<Parcel> {
    let place = waiting.iter().position(|(_, due)| may(*due))?;
    waiting.remove(place).map(|(parcel, _)| parcel)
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
