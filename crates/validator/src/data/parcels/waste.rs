//! Spam control for parcels: measuring the **waste** in a parcel, which is charged to its carrier's
//! budget.
//!
//! A liar cannot forge a venue's batch. So it can fill a parcel only with **dead** batches, which have
//! expired or whose nonces are used, and with copies of live ones. Only those are charged. So the
//! budget can be small, and the largest honest cycle costs none of it.
//!
//! But a venue can hand one batch to many honest carriers, and liars can copy what one is about to
//! carry. So a carrier that has overspent its budget (is *in debt*) loses only its parcels with waste.
//! A glance tells which those are, for the price of a hash.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_types::{
    Batch, BatchTerms, Digest, HeightRecord, Nonce, Opened, Parcel, ParcelId, Time, Timestamp,
    UsedNonces, VenueId, weight_of,
};

use super::store::{Held, ParcelStore};
use crate::data::mempool::Queue;
use crate::data::mempool::rate_limiter::LEAST_PARCEL_CHARGE;

/// This many copies of a batch are not waste. A venue hands a batch to five validators, but all five
/// carry it only if every standby wrongly gave up on the others, and the budget's burst pays for a few
/// such cases. It is no higher because each free copy lets liars repeat the whole honest load once
/// more.
pub const HONEST_COPIES: usize = 4;

/// The used nonces and the chain's time, from the state at the start and the heights since. They show which
/// batches are dead.
#[derive(Default)]
pub(crate) struct Spent {
    time: Time,
    /// What the chain's clock read just after its last setback.
    set_back_to: Timestamp,
    /// [`crate::Tuning::late_copy`] before `time`. After a setback it stands still for that long.
    long_ago: Time,
    nonces: Nonces,
    /// `old` has the nonces that were used more than [`crate::Tuning::late_copy`] ago by the chain's
    /// time. `recent` has the rest, oldest first.
    old: Nonces,
    recent: VecDeque<(Time, VenueId, RangeInclusive<Nonce>)>,
}

#[derive(Default)]
struct Nonces(BTreeMap<VenueId, UsedNonces>);

impl Nonces {
    fn add(&mut self, venue: VenueId, nonces: RangeInclusive<Nonce>) {
        // This is a subset of the ledger's nonces, and can have more runs. Forgetting is safe.
        let used = self.0.entry(venue).or_default();
        if used.insert(nonces).is_err() {
            *used = UsedNonces::default();
        }
    }

    fn overlap(&self, venue: VenueId, nonces: RangeInclusive<Nonce>) -> bool {
        self.0.get(&venue).is_some_and(|used| used.overlaps(nonces))
    }
}

/// What a batch is judged by.
struct Item {
    terms: BatchTerms,
    digest: Digest,
    nonces: RangeInclusive<Nonce>,
    weight: usize,
}

impl Item {
    fn of(batch: &Batch) -> Self {
        let (terms, digest) = (*batch.terms(), batch.digest());
        Self { terms, digest, nonces: batch.nonces(), weight: weight_of(batch) }
    }
}

/// A parcel's batches, as far as they are known.
pub(crate) struct Contents {
    pub(super) id: ParcelId,
    /// Whether it has a deadline of its own.
    pub(super) is_dated: bool,
    items: Vec<Item>,
}

impl Contents {
    pub(crate) fn of(opened: &Opened) -> Self {
        Self {
            id: opened.id,
            is_dated: opened.parcel.deadline().is_some(),
            items: opened.batches.iter().map(Item::of).collect(),
        }
    }

    /// What a glance shows, unless the parcel is malformed. It misses a batch that has lost only
    /// its later nonces, which no liar can make without that venue.
    pub(crate) fn glimpsed_in(parcel: &Parcel) -> Option<Self> {
        let item = |bytes| {
            let (terms, digest) = Batch::glance(bytes)?;
            let nonces = terms.first_nonce..=terms.first_nonce;
            Some(Item { terms, digest, nonces, weight: bytes.len() })
        };
        let items = parcel.batches()?.iter().map(item).collect::<Option<_>>()?;
        Some(Self {
            id: ParcelId::before(parcel.slot()),
            is_dated: parcel.deadline().is_some(),
            items,
        })
    }
}

/// The weight in a parcel that serves no venue.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waste {
    /// Batches that expired, or lost their nonces, long ago.
    pub(crate) dead: usize,
    /// Batches that several other parcels hold. Those may never be ordered, so this is a reason to
    /// charge a carrier, and not one to refuse its parcel.
    copied: usize,
    /// All the rest.
    useful: usize,
}

impl Waste {
    /// What its carrier is charged. `floor` is the burst of a carrier's budget. A parcel that is mostly
    /// waste costs at least a quarter of that however small it is, since each parcel adds an
    /// acknowledgement to every validator's vertex.
    pub(crate) fn cost(&self, floor: usize) -> usize {
        let wasted = self.dead + self.copied;
        if wasted > self.useful { wasted.max(floor / 4) } else { wasted }
    }
}

impl Spent {
    pub(crate) fn add(&mut self, record: &HeightRecord, late_copy: Duration) {
        let before = std::mem::replace(&mut self.time, record.header().time());
        if self.time.setbacks > before.setbacks {
            self.set_back_to = self.time.ms;
        }
        let ms = self.time.ms - late_copy.as_millis() as u64;
        if ms >= self.set_back_to {
            self.long_ago = Time { ms, ..self.time };
        }
        for (venue, nonces) in record.results.iter().flat_map(|result| result.spent()) {
            self.nonces.add(venue, nonces.clone());
            self.recent.push_back((self.time, venue, nonces));
        }
        while let Some((_, venue, nonces)) =
            self.recent.pop_front_if(|(at, ..)| *at < self.long_ago)
        {
            self.old.add(venue, nonces);
        }
    }

    /// Takes a checkpoint's nonces. Later heights may have been added already.
    pub(crate) fn jump(&mut self, nonces: BTreeMap<VenueId, UsedNonces>) {
        self.nonces = Nonces(nonces);
        for (_, venue, nonces) in &self.recent {
            if !self.nonces.overlap(*venue, nonces.clone()) {
                self.nonces.add(*venue, nonces.clone());
            }
        }
    }

    /// The time of the last certified height.
    pub(crate) fn time(&self) -> Time {
        self.time
    }

    pub(crate) fn is_used(&self, venue: VenueId, nonce: Nonce) -> bool {
        self.nonces.0.get(&venue).is_some_and(|used| used.overlaps(nonce..=nonce))
    }

    /// Whether the batch is known to have expired, or to have lost a nonce to itself or another.
    pub(crate) fn is_dead(&self, batch: &Batch) -> bool {
        batch.terms().has_expired_at(self.time)
            || self.nonces.overlap(batch.terms().venue, batch.nonces())
    }

    /// Whether an honest carrier would have known it to be dead. A batch may expire while its parcel is on
    /// the way, and its venue chooses when. If that were waste, a venue could put every carrier in debt.
    fn is_long_dead(&self, Item { terms, nonces, .. }: &Item) -> bool {
        let deadline = terms.expires_after();
        deadline < self.time && deadline <= self.long_ago
            || self.old.overlap(terms.venue, nonces.clone())
    }

    /// Counts another carrier's parcel against its venues' rate limits, before it is stored.
    ///
    /// Only the first copy of a batch counts, or liars could use up a venue's limit by copying its
    /// batches. But a venue could then flood by handing one batch to every carrier. So a validator that
    /// has carried the batch itself, and so knows that it was asked to, also counts the copies beyond
    /// [`HONEST_COPIES`]. A liar that adds such copies is charged for waste, and delays the venue no
    /// more than it could by censoring. That validator also [sets the venue apart](Queue::set_apart).
    pub(crate) fn charge_venues(&self, opened: &Opened, store: &ParcelStore, queue: &mut Queue) {
        let mut seen = HashSet::new();
        let mut shortfall = LEAST_PARCEL_CHARGE.saturating_sub(opened.id.weight as usize);
        for batch in opened.batches.iter().filter(|batch| seen.insert(batch.digest())) {
            let copies = store.holders(batch).take(HONEST_COPIES).count();
            let venue = batch.terms().venue;
            let is_surplus = copies == HONEST_COPIES && queue.has_carried(batch);
            if is_surplus {
                queue.set_apart(venue);
            }
            // One that has only just expired is not its carrier's waste, so it is its venue's load.
            if (copies == 0 || is_surplus)
                && !self.is_long_dead(&Item::of(batch))
                && !self.nonces.overlap(venue, batch.nonces())
            {
                let weight = queue.limiter.cost_of(batch) + std::mem::take(&mut shortfall);
                queue.limiter.charge(opened.id.slot, venue, weight);
                queue.saw(batch);
            }
        }
    }

    /// Measures the waste in a parcel. Another parcel counts as an earlier copy only if it is
    /// `on_course`: ordered, or recent enough that it may still be. Otherwise liars could have an
    /// honest standby charged, by first showing everyone copies that are never ordered. A carrier's own
    /// earlier parcel is different. An honest carrier packs a batch again only after a lapse, so a
    /// single one that `is_repeated` (ordered, or too recent to have lapsed) makes the batch waste.
    pub(crate) fn waste_in(
        &self,
        parcel: &Contents,
        store: &ParcelStore,
        on_course: impl Fn(&Held) -> bool,
        is_repeated: impl Fn(&Held) -> bool,
    ) -> Waste {
        let (mut waste, mut seen) = (Waste::default(), HashSet::new());
        let is_copy = |held: &&Held| held.opened.id != parcel.id && on_course(held);
        let is_repeat = |held: &Held| {
            let id = held.opened.id;
            id != parcel.id && id.carrier() == parcel.id.carrier() && is_repeated(held)
        };
        for item in &parcel.items {
            let holders = || store.holders_of(item.digest);
            if self.is_long_dead(item) || !seen.insert(item.digest) {
                waste.dead += item.weight;
            } else if holders().filter(is_copy).nth(HONEST_COPIES - 1).is_some()
                || holders().any(is_repeat)
            {
                waste.copied += item.weight;
            } else {
                waste.useful += item.weight;
            }
        }
        waste
    }
}
