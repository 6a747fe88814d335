//! The rate limiter: how much of each venue's work all carriers together may have under way.
//!
//! Every validator executes everything, so a venue that floods slows all the others, whoever carries
//! for it. The limit is a congestion window, as in TCP, and has no timer: weight is **under way** from
//! when a parcel is seen until its height is certified, so a venue goes as fast as the chain does.
//! Each carrier sees every parcel, and applies this rule by itself:
//!
//! **A venue's limit is a fixed window, plus the weight that was recently certified for all other
//! venues.**
//!
//! What the chain has just certified for the others shows that it has that much capacity. So the limit
//! grows with the load, and stops growing when the chain is full. Three things count against it:
//!
//! - The venue's own weight under way.
//!
//! - Each other venue's weight under way, but only up to this venue's own, so that the smallest venues
//!   are the last to wait.
//!
//! - What was recently certified for the venue itself. That is remembered about five times as long as
//!   weight stays under way, so a steady flood gets about a fifth of the speed of a single burst.
//!
//! A venue that has been quiet may go beyond that by its [allowance for bursts](bursts).
//!
//! While a peer is catching up, the chain must be slower than that peer's fetching. A flood then
//! gets no more for being alone on the chain, or for being beside other floods.
//!
//! Liars could use up that limit with parcels that they never let be ordered. So once a parcel of a
//! venue's is overdue, its weight in others' parcels counts only from when that is **sure** to be
//! ordered. What liars then make us count, they have delivered.
//!
//! All venues together are also held to what keeps execution busy: see [`backlog`].
//!
//! `journal/designs/default-core.md` works out the bound, and
//! `journal/decisions/075-one-rate-limiter.md` has the measurements.

mod backlog;
mod bursts;
mod speed;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::Slot;
use tidewater_ledger::Tariff;
use tidewater_types::{Batch, Height, Round, VenueId, weight_of};

use self::bursts::Bursts;
use self::speed::Speed;
use crate::Config;

/// What was lately certified loses one part in this many at each height, so it is about the last
/// 2.6 s. With 16, the largest cycle at a million transactions a second waited 300 ms longer.
const MEMORY_HEIGHTS: usize = 24;
/// It is never about more than this. On a full chain heights are slow because they are large, so a memory in
/// heights alone would raise the limit, and make them larger still.
const MEMORY: Duration = Duration::from_millis(2600);
/// What was recently certified for a venue counts against it only up to this many times what was
/// certified for the others. So a venue that is alone on the chain keeps its whole window.
const OWN_PAST_TIMES: usize = 4;
/// An honest cycle goes to no more than about one carrier in this many, unless it is very large.
const CYCLE_SPREAD: usize = 4;
/// A parcel costs a venue at least this, for the acknowledgement that every vertex must carry.
pub(crate) const LEAST_PARCEL_CHARGE: usize = 32 << 10;
/// No batch is [forced](super::queue) sooner than this. It is twice a parcel's usual life.
pub(super) const ROUNDS_TO_FORCE: u64 = 64;
/// A parcel is overdue if it is not sure so many rounds after it was seen. That is twice the usual.
const OVERDUE_ROUNDS: u64 = 10;
/// How long an overdue parcel is remembered. It is many times a parcel's life, so liars gain little by waiting it out.
const WARY_ROUNDS: u64 = 1024;
/// A parcel is usually sure this long after it was sent.
const ROUNDS_TO_BE_SURE: u64 = 3;
/// Carriers that hold a venue back while little of it goes were fewer than they supposed. They
/// halve their guess after so many rounds, which is twice as long as a parcel takes to be sure.
const ROUNDS_TO_HALVE: u64 = 6;
/// No batch waits for more room than this.
const DEAREST: usize = 8 << 20;

pub(crate) struct RateLimiter {
    window: usize,
    bursts: Bursts,
    shares: BTreeMap<VenueId, u32>,
    validators: usize,
    salt: u64,
    round: Round,
    certified_at: Duration,
    /// Until when each venue that has had an overdue parcel is charged only for sure ones.
    wary_until: BTreeMap<VenueId, Round>,
    /// From when, and until when, each venue has been held back although there was room.
    held_back: BTreeMap<VenueId, (Round, Round)>,
    /// Whether a peer that is well behind is fetching history.
    pub(crate) is_peer_catching_up: bool,
    /// The weight of the parcels that have come, and are not yet checked or charged.
    pub(crate) unchecked: usize,
    speed: Speed,
    /// The weight of our parcels in this round, and in the one before.
    just_carried: [usize; 2],
    venues: BTreeMap<VenueId, Usage>,
    /// The sums over all of those of their weight under way, and of what each [lends](Self::lent_by).
    /// A crowd's batches are judged one by one, so judging must not go through the crowd.
    under_way: Weight,
    lent: [usize; 2],
    pub(crate) tariff: Tariff,
    /// Every venue's weight under way is the sum of its charges here.
    parcels: BTreeMap<Slot, UnderWay>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Usage {
    under_way: Weight,
    /// What was lately certified for it.
    lately: Weight,
}

/// One venue's weight in all carriers' parcels, and the part of that which is in ours.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Weight {
    all: usize,
    ours: usize,
}

#[derive(Default)]
struct UnderWay {
    seen_in: Round,
    is_ours: bool,
    is_sure: bool,
    charges: BTreeMap<VenueId, usize>,
    /// What is charged only if it becomes sure.
    deferred: BTreeMap<VenueId, usize>,
    ordered_at: Option<Height>,
}

impl RateLimiter {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            window: config.tuning.venue_window,
            bursts: Bursts::new(config),
            shares: config.shares.clone(),
            validators: config.chain.committee().size(),
            salt: u64::from_le_bytes(config.salt) ^ u64::from(config.id.0) << 48,
            round: Round(0),
            certified_at: Duration::ZERO,
            wary_until: BTreeMap::new(),
            held_back: BTreeMap::new(),
            is_peer_catching_up: false,
            unchecked: 0,
            speed: Speed::new(&config.tuning),
            just_carried: [0; 2],
            venues: BTreeMap::new(),
            under_way: Weight::default(),
            lent: [0; 2],
            tariff: Tariff::default(),
            parcels: BTreeMap::new(),
        }
    }

    /// Takes over the prices, the speed and each venue's past from the `last` epoch's. What was under
    /// way there is over, and rounds begin again.
    pub(super) fn succeed(&mut self, last: Self) {
        (self.tariff, self.speed, self.certified_at) = (last.tariff, last.speed, last.certified_at);
        self.bursts.succeed(last.bursts);
        self.venues = last.venues;
        self.venues.values_mut().for_each(|usage| usage.under_way = Weight::default());
        let left = |(venue, until): (VenueId, Round)| (venue, Round(until.since(last.round)));
        self.wary_until = last.wary_until.into_iter().map(left).collect();
        self.sum_up();
    }

    /// How many ordinary venues the operator counts this one as.
    pub(crate) fn share(&self, venue: VenueId) -> usize {
        self.shares.get(&venue).map_or(1, |&share| share as usize)
    }

    /// The weight that `batch` counts for here: its own, and more for what its accounts lead to.
    pub(crate) fn cost_of(&self, batch: &Batch) -> usize {
        weight_of(batch) + self.tariff.surcharge(batch, self.salt)
    }

    /// Whether we may now send a batch of this `weight` for a venue that has `waiting` weight due in
    /// our queue. The answer changes only with a charge, a round or a height.
    ///
    /// If many carriers have such a batch, there may be room for only some of them. So the batch counts
    /// for a random part of its weight, and as many go, on average, as there is room for.
    pub(crate) fn allows(&self, venue: VenueId, weight: usize, waiting: usize) -> bool {
        self.has_room(venue, weight.min(DEAREST), waiting)
            && self.is_within_limit(venue, weight, waiting)
    }

    /// The same by the venue's own limit alone, whether or not execution has room.
    pub(crate) fn is_within_limit(&self, venue: VenueId, weight: usize, waiting: usize) -> bool {
        // However dear a batch is, it must have a fair chance. It is charged in full once it goes.
        let weight = weight.min(DEAREST);
        let (own, share) = (self.usage(venue), self.share(venue));
        let case = usize::from(self.is_peer_catching_up);
        let others_lately = self.lent[case] - self.lent_by(venue, &own)[case];
        let limit = self.window + others_lately;

        let alike = self.carriers_alike(&own, waiting, limit * share);
        let supposed = |usage: &Usage| usage.under_way.all.max(alike * usage.under_way.ours);
        let batch = self.guess(venue, alike * weight.max(LEAST_PARCEL_CHARGE));
        let (extra, paid) = self.bursts.grant(venue, own.under_way.ours + waiting);
        let unpaid = own.lately.all.saturating_sub(paid);
        let (extra, past) = match self.is_peer_catching_up {
            true => (0, own.lately.all),
            false => (extra, unpaid.min(OWN_PAST_TIMES * others_lately)),
        };
        let left = (limit + extra).saturating_sub((supposed(&own) + batch + past) / share);

        let as_much = |shares| (own.under_way.all + waiting).saturating_mul(shares) / share;
        let shares = self.venues.len() + self.shares.values().sum::<u32>() as usize;
        let at_most = (self.under_way.all + alike * self.under_way.ours).min(as_much(shares));
        // Only a venue that is near its limit needs the exact weight ahead of it.
        left > at_most
            || left > 0 && {
                let others = self.venues.iter().filter(|(other, _)| **other != venue);
                let ahead = others.map(|(&id, usage)| supposed(usage).min(as_much(self.share(id))));
                ahead.sum::<usize>() < left
            }
    }

    /// What a venue's past adds to others' limits: usually, and while a peer is catching up.
    fn lent_by(&self, venue: VenueId, usage: &Usage) -> [usize; 2] {
        // Without this cap, two venues that flood would raise each other's limit without end.
        let (lately, cap) = (usage.lately.all, self.window / 2 * self.share(venue));
        if lately > cap { [cap, 0] } else { [lately; 2] }
    }

    fn sum_up(&mut self) {
        let (mut under_way, mut lent) = (Weight::default(), [0; 2]);
        for (&venue, usage) in &self.venues {
            under_way.all += usage.under_way.all;
            under_way.ours += usage.under_way.ours;
            let [usually, catching_up] = self.lent_by(venue, usage);
            lent = [lent[0] + usually, lent[1] + catching_up];
        }
        (self.under_way, self.lent) = (under_way, lent);
    }

    /// Notes that a venue's batch was not [allowed](Self::allows).
    pub(crate) fn refused(&mut self, venue: VenueId) {
        self.held_back.entry(venue).or_insert((self.round, self.round)).1 = self.round;
    }

    /// How long a batch of this `weight` waits to be forced, if it is heavy. So all carriers together force at most
    /// a window of a venue's in [`ROUNDS_TO_FORCE`], which is less than a steady flood gets anyway.
    pub(super) fn rounds_to_force(&self, weight: usize) -> u64 {
        ROUNDS_TO_FORCE * weight.min(DEAREST) as u64 * self.validators as u64 / self.window as u64
    }

    /// A batch's priority among those that are due. The lowest value goes first, and belongs to the
    /// venue that has had the least carried, which is at least its `lead` in our queue.
    ///
    /// Up to half is added at random. Otherwise a venue's turn would come at the same instant at every
    /// validator that holds its batch, and all of them would carry it.
    pub(crate) fn place(&self, venue: VenueId, weight: usize, lead: usize) -> usize {
        let share = self.share(venue);
        let carried = (self.carried(venue).max(lead * share) + weight) / share;
        carried + self.random_part(venue, carried / 2)
    }

    /// The weight that a venue has under way, or has lately had certified.
    pub(crate) fn carried(&self, venue: VenueId) -> usize {
        self.usage(venue).under_way.all + self.usage(venue).lately.all
    }

    /// Whether a venue has so much under way that its other batches may well be waiting for room.
    pub(super) fn is_bursting(&self, venue: VenueId) -> bool {
        self.usage(venue).under_way.all > self.window / 2
    }

    /// Whether many venues have far more under way than their recent pace explains, as in an
    /// auction. Each counts for a quarter at most, and a steady load for nothing.
    pub(super) fn is_crowded(&self) -> bool {
        let excess = |usage: &Usage| usage.under_way.all.saturating_sub(usage.lately.all / 2);
        self.venues.values().map(|it| excess(it).min(self.window / 4)).sum::<usize>() > self.window
    }

    /// Charges a venue for weight in the parcel of `slot`.
    pub(crate) fn charge(&mut self, slot: Slot, venue: VenueId, weight: usize) {
        let unseen = || UnderWay { seen_in: self.round, ..UnderWay::default() };
        let parcel = self.parcels.entry(slot).or_insert_with(unseen);
        if !parcel.is_sure && self.wary_until.contains_key(&venue) {
            *parcel.deferred.entry(venue).or_default() += weight;
        } else {
            *parcel.charges.entry(venue).or_default() += weight;
            self.venues.entry(venue).or_default().under_way.all += weight;
            self.under_way.all += weight;
        }
    }

    /// The same for a parcel of our own.
    pub(crate) fn carry(&mut self, slot: Slot, venue: VenueId, weight: usize) {
        let parcel = self.parcels.entry(slot).or_default();
        (parcel.is_ours, parcel.is_sure) = (true, true);
        self.charge(slot, venue, weight);
        self.just_carried[0] += weight;
        self.venues.entry(venue).or_default().under_way.ours += weight;
        self.under_way.ours += weight;
    }

    /// Notes that the parcel of `slot` is sure to be ordered.
    pub(crate) fn note_sure(&mut self, slot: Slot) {
        let Some(parcel) = self.parcels.get_mut(&slot) else { return };
        parcel.is_sure = true;
        for (venue, weight) in std::mem::take(&mut parcel.deferred) {
            *parcel.charges.entry(venue).or_default() += weight;
            self.venues.entry(venue).or_default().under_way.all += weight;
            self.under_way.all += weight;
        }
    }

    /// Notes that the parcel of `slot` will never be ordered, since its twin was.
    pub(crate) fn note_displaced(&mut self, slot: Slot) {
        if let Some(parcel) = self.parcels.get_mut(&slot).filter(|it| !it.is_ours) {
            (parcel.is_sure, parcel.seen_in) = (false, Round(0));
        }
    }

    /// Notes that the graph has risen to `round`.
    pub(crate) fn enter(&mut self, round: Round) {
        self.round = round;
        self.just_carried = [0, self.just_carried[0]];
    }

    /// Notes that `height` has ordered the parcel of `slot`.
    pub(crate) fn ordered(&mut self, slot: Slot, height: Height) {
        self.note_sure(slot);
        if let Some(parcel) = self.parcels.get_mut(&slot) {
            parcel.ordered_at = Some(height);
        }
    }

    /// Notes how long a round has `lasted`.
    pub(crate) fn round_ended(&mut self, lasted: Duration) {
        self.speed.round_ended(lasted);
    }

    /// Notes how long execution `took` over `height`, which ran so much `more` weight than it ordered.
    pub(crate) fn executed(&mut self, height: Height, more: isize, took: Duration, now: Duration) {
        let ordered = self.parcels.values().filter(|parcel| parcel.ordered_at == Some(height));
        let ordered: usize = ordered.flat_map(|parcel| parcel.charges.values()).sum();
        self.speed.executed(ordered.saturating_add_signed(more), took, now);
    }

    /// Frees the room of the parcels up to a certified `height`, and of those that have lapsed by then.
    pub(crate) fn certified(&mut self, height: Height, collected: Round, now: Duration) {
        let took = now.saturating_sub(std::mem::replace(&mut self.certified_at, now));
        let fade = |weight: &mut usize| {
            let by_time = *weight as u128 * took.as_millis() / (took + MEMORY).as_millis();
            *weight -= weight.div_ceil(MEMORY_HEIGHTS).max(by_time as usize);
        };
        self.venues.retain(|_, usage| {
            let Weight { all, ours } = &mut usage.lately;
            [all, ours].into_iter().for_each(fade);
            *usage != Usage::default()
        });
        let is_over = |slot: &Slot, parcel: &mut UnderWay| {
            slot.round <= collected || parcel.ordered_at.is_some_and(|at| at <= height)
        };
        self.defer_for_overdue(collected);
        let busy = self.busy_venues();
        let has_room = self.under_way.all < self.speed.busy_weight() / 2;
        self.held_back.retain(|venue, (_, until)| {
            has_room && !busy.contains(venue) && self.round < *until + ROUNDS_TO_BE_SURE
        });
        self.bursts.pass(took, fade, |venue| busy.contains(&venue));
        for (_, UnderWay { is_ours, charges, .. }) in self.parcels.extract_if(.., is_over) {
            for (venue, weight) in charges {
                if busy.contains(&venue) {
                    self.bursts.spend(venue, weight);
                }
                let Usage { under_way, lately } = self.venues.entry(venue).or_default();
                let ours = if is_ours { weight } else { 0 };
                assert!(
                    under_way.all >= weight && under_way.ours >= ours,
                    "a charge is freed once"
                );
                *under_way = Weight { all: under_way.all - weight, ours: under_way.ours - ours };
                *lately = Weight { all: lately.all + weight, ours: lately.ours + ours };
            }
        }
        self.sum_up();
    }

    /// Grows wary of the venues in overdue and lapsed parcels, and takes back their unsure charges.
    fn defer_for_overdue(&mut self, collected: Round) {
        self.wary_until.retain(|_, until| self.round < *until);
        for (slot, parcel) in &mut self.parcels {
            let has_lapsed = slot.round <= collected && parcel.ordered_at.is_none();
            parcel.is_sure &= parcel.is_ours || !has_lapsed;
            if !parcel.is_sure && (has_lapsed || parcel.seen_in + OVERDUE_ROUNDS <= self.round) {
                let venues = parcel.charges.keys().chain(parcel.deferred.keys());
                self.wary_until.extend(venues.map(|venue| (*venue, self.round + WARY_ROUNDS)));
            }
        }
        for parcel in self.parcels.values_mut().filter(|it| !it.is_sure) {
            let is_doubted = |venue: &VenueId, _: &mut usize| self.wary_until.contains_key(venue);
            for (venue, weight) in parcel.charges.extract_if(.., is_doubted) {
                *parcel.deferred.entry(venue).or_default() += weight;
                self.venues.entry(venue).or_default().under_way.all -= weight;
                self.under_way.all -= weight;
            }
        }
    }

    /// An estimate of how many carriers are sending for a venue at this moment, as we are. We cannot
    /// see them until their parcels come, so we use only one part in this many of what the limit
    /// leaves.
    ///
    /// If what we hold could be our part of one cycle within the limit, we assume a quarter of the
    /// committee, so that it goes at once. Otherwise it is a backlog, which every carrier may have. In
    /// either case we assume fewer if we have recently carried a larger share of the venue's weight
    /// than that.
    fn carriers_alike(&self, usage: &Usage, waiting: usize, limit: usize) -> usize {
        let spread = self.validators.div_ceil(CYCLE_SPREAD);
        let fits = spread * (usage.under_way.ours + waiting) <= limit;
        let most = if fits { spread } else { self.validators };
        usage.lately.all.checked_div(usage.lately.ours).map_or(most, |lately| lately.min(most))
    }

    /// What all carriers may be about to send for a venue, if that is at `most` so much.
    fn guess(&self, venue: VenueId, most: usize) -> usize {
        let waited = self.held_back.get(&venue).map_or(0, |(since, until)| until.since(*since));
        self.random_part(
            venue,
            most >> (waited / ROUNDS_TO_HALVE).min(self.validators.ilog2().into()),
        )
    }

    /// Less than `whole`. It is drawn anew, so that no carrier is always last, as soon as the
    /// parcels that the last draw let go would count.
    fn random_part(&self, venue: VenueId, whole: usize) -> usize {
        let rounds = if self.wary_until.contains_key(&venue) { ROUNDS_TO_BE_SURE } else { 1 };
        let mut bits = self.salt ^ u64::from(venue.0) << 32 ^ (self.round.0 / rounds);
        for _ in 0..2 {
            bits = (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
        ((u128::from(bits) * whole as u128) >> 64) as usize
    }

    fn usage(&self, venue: VenueId) -> Usage {
        self.venues.get(&venue).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
