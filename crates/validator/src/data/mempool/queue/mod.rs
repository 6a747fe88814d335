//! The queue of batches that venues have submitted to this validator, with fair queueing between
//! venues. A batch stays here until it is ordered.
//!
//! Each venue has its own queue, called its **line**, in which the batch that is least
//! [deep](super::chains) goes first, and then the oldest. The venue that has recently
//! had the least carried goes first, and none has more in flight (*under way*) than the [`RateLimiter`]
//! allows. Everything is counted in weight.
//!
//! The limiter forgets a venue's past in seconds, and in a crowd a turn comes more rarely than that.
//! So a line also keeps its **lead**: how much more it has had than the line that has had the least,
//! of those that had to wait. That does not fade, as in start-time fair queueing.
//!
//! A venue may also submit a batch as a hedged request, with a delay called its **hold**. This
//! validator is then a **standby**, and carries the batch only if it has seen nobody else do so when
//! the hold ends. That is how a venue gets past a validator that censors it, at no cost in bandwidth
//! when none does.
//!
//! Others can renew each of those waits for ever. So a line's oldest batch is **overdue** after 64
//! rounds, and its hold then starts again no more. It is also **forced**: it goes first, although its
//! venue is over the limit. A line has one such batch in 64 rounds. Forced batches go in the order in
//! which they began to wait, and make up a quarter at most of what is under way, so that a crowd of
//! long lines does not end the fair order. No venue's number decides its turn.
//!
//! Peers may hold up a parcel for one of its batches. So each [sort](super::kinds) goes in its own parcels, by turns.
//!
//! Times here are on the *standbys' clock*, which stops in a stall and is slow while the committee
//! is short of CPU, so that holds do not all run out then.

mod stall;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::time::Duration;

use tidewater_consensus::Slot;
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{
    Batch, BatchTerms, Digest, Nonce, Round, Time, Timestamp, VenueId, Verified,
};

use super::chains::Chains;
use super::kinds::Sorter;
use super::rate_limiter::{LEAST_PARCEL_CHARGE, ROUNDS_TO_FORCE, RateLimiter};
use crate::weight_of;
use crate::{Config, QueueFull};

/// A hold shorter than this does not make us a standby. It asks us to carry the batch, unless we have
/// already seen it in another validator's parcel.
const LEAST_STANDBY_HOLD: Duration = Duration::from_millis(20);
/// After a line with more entries than this has been scanned, it is not scanned again for about twenty
/// times as long as the scan took. Otherwise a venue could fill its line, and have it scanned at every
/// step.
const LONG_LINE: usize = 2048;
const REST_FOR_AN_ENTRY: Duration = Duration::from_micros(2);
/// While a venue bursts, its carriers may hold its batches for a trip. A standby gives them this long.
const ROUNDS_IN_A_BURST: u64 = 8;
/// The same while many other venues burst, as in an auction. A venue that has less than half of a
/// full batch here is served first by every carrier, and its standbys do not wait.
const ROUNDS_IN_A_CROWD: u64 = 16;
const LEAST_WEIGHT_TO_WAIT: usize = 24 << 10;
/// Once we have held nothing back for this long, most other carriers have emptied their queues too.
const ROUNDS_TO_CLEAR: u64 = 5;
/// What a transaction is taken to weigh in a batch that we know only by name.
const USUAL_WEIGHT: usize = 50;
/// An early batch takes its turn as if its venue had had so many times as much carried. If it went
/// before others that can run at once, execution would idle, and then get whole cycles in one height.
const EARLY_TIMES: usize = 4;
/// A batch is forced only while forced ones are at most one part in this many of our weight under
/// way, or weigh no more than the least parcel.
const FORCED_ONE_IN: usize = 4;
/// A few full batches. One line may be held back for long, and must not put the others ever further
/// behind each new one.
const MOST_LEAD: usize = 256 << 10;

#[derive(Clone, Copy)]
enum Stage {
    Ready,
    StandingBy {
        until: Duration,
        hold: Duration,
    },
    /// It is in our own parcel of this round.
    Carried(Round),
}

impl Stage {
    fn is_standby(self) -> bool {
        matches!(self, Self::StandingBy { hold, .. } if hold >= LEAST_STANDBY_HOLD)
    }
}

struct Entry {
    batch: Verified<Batch>,
    /// What it counts for against the rate limits.
    cost: usize,
    /// Whether it follows a batch that has not run.
    is_early: bool,
    deadline: Option<Timestamp>,
    /// The deadline that its parcel needs, if a height has left it out.
    due: Option<Time>,
    stage: Stage,
    /// The graph's round when it was submitted.
    came_in: Round,
    /// The round in which it was last carried, if it was forced.
    forced_in: Option<Round>,
    /// When we were asked to carry it, if its wait can be a [`stall`].
    waits_since: Option<Duration>,
}

impl Entry {
    /// About how much weight must be carried before it can run.
    fn depth(&self, chains: &Chains) -> usize {
        let terms = self.batch.terms();
        let depth = if self.is_early { chains.depth(terms.venue, terms.first_nonce) } else { 0 };
        depth * weight_of(&self.batch) / self.batch.count()
    }

    /// If it is overtaken, about how much weight waits for it.
    fn holds_up(&self, chains: &Chains) -> Option<usize> {
        let BatchTerms { venue, first_nonce, .. } = *self.batch.terms();
        let depth = if self.is_early { chains.depth(venue, first_nonce) } else { 0 };
        let beyond = chains.overtaken_by(venue, first_nonce, depth)?;
        Some(beyond.saturating_mul(weight_of(&self.batch) / self.batch.count()))
    }
}

/// What a standby knows of other carriers' parcels that hold a batch.
pub(crate) enum Elsewhere {
    Unseen,
    /// Such a parcel has been seen and is not yet common. It is given until this time to become so.
    InFlight(Duration),
    /// Such a parcel is common or already ordered, so no copy is needed.
    Safe,
}

/// What the next parcel may hold.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    /// What is left of the window.
    pub(crate) weight: usize,
    /// Whether it may take one batch that is heavier than that.
    pub(crate) takes_any: bool,
    /// It takes no more batches once it has this many bytes.
    pub(crate) bytes: usize,
    /// It takes no more of each [kind](super::Kind) once it has this weight.
    pub(crate) by_kind: [usize; 3],
}

/// One venue's batches.
#[derive(Default)]
struct Line {
    /// By order of arrival.
    entries: BTreeMap<u64, Entry>,
    weight: usize,
    /// Since when it has continuously had a batch that was due and could not be carried.
    held_back_since: Option<Duration>,
    /// When the rate limiter last refused it. Its holds start again then, as at `blocked_at`.
    limited_at: Duration,
    /// It is not scanned again before this.
    rests_until: Duration,
    /// The graph's round when it last had an overdue batch carried.
    forced_in: Round,
    /// When a batch of its venue was last ordered, for [`stall`].
    ordered_at: Duration,
    /// What we have carried of it for each of its shares, counted from the queue's `level`.
    served: usize,
    /// The graph's round when we last carried any of it.
    served_in: Round,
}

/// What one line has for the parcel that is being packed.
#[derive(Default)]
struct Offer {
    /// Each batch that is due: its sort's turn and its depth, its arrival and its weight. They are
    /// in that order.
    due: VecDeque<((usize, usize), u64, usize)>,
    /// The weight of those.
    waiting: usize,
    /// The weight that it has in our parcels already.
    under_way: usize,
    /// The part of that which was forced.
    forced: usize,
    /// The arrival of the batch that is overdue.
    overdue: Option<u64>,
    /// Whether that batch is the first that is due, and is to be forced.
    is_forced: bool,
}

/// Where an offer's first batch comes among those of its sort.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// The round since which it has waited.
    Forced(Round),
    /// Its [place](RateLimiter::place).
    Fair(usize),
}

pub(crate) struct Queue {
    /// [`crate::data::parcels`] tells it what the clocks say.
    pub(crate) sorter: Sorter,
    capacity: usize,
    /// None is empty.
    lines: BTreeMap<VenueId, Line>,
    /// [`crate::data::parcels`] tells it of rounds, heights and other carriers' parcels.
    pub(crate) limiter: RateLimiter,
    /// [`crate::data::parcels`] tells it what has committed.
    pub(crate) chains: Chains,
    /// The graph's round.
    round: Round,
    /// A line's lead is what it has been served beyond this. It never falls.
    level: usize,
    /// The last round in which we had to hold back a batch.
    held_back_in: Option<Round>,
    /// The first and the last round that we have skipped for one crowd.
    skipped: Option<(Round, Round)>,
    arrivals: u64,
    by_digest: HashMap<Digest, u64>,
    weight: usize,
    /// When our window, our uplink or our vertex last had no room. Other carriers were probably as full,
    /// so every hold starts again then. Otherwise all the standbys would send copies as soon as the
    /// congestion ended.
    blocked_at: Duration,
    /// No entry is due before this, unless a new round changes that.
    due: Option<Duration>,
    backlogged_after: Duration,
    /// When one of its batches was last ordered, for [`stall`].
    ordered_at: Duration,
}

impl Queue {
    pub(crate) fn new(config: &Config) -> Self {
        let (capacity, limiter) = (config.tuning.queue_bytes, RateLimiter::new(config));
        let (lines, by_digest, arrivals, weight, blocked_at) = Default::default();
        let (due, backlogged_after) = (None, config.tuning.backlogged_after);
        Self {
            sorter: Sorter::new(),
            capacity,
            lines,
            limiter,
            chains: Chains::default(),
            round: Round(0),
            level: 0,
            held_back_in: None,
            skipped: None,
            arrivals,
            by_digest,
            weight,
            blocked_at,
            due,
            backlogged_after,
            ordered_at: Duration::ZERO,
        }
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// Takes over what the `last` epoch's queue knew. Gives its batches with their holds, in each
    /// venue's order.
    pub(crate) fn succeed(
        &mut self,
        last: Self,
    ) -> impl Iterator<Item = (Verified<Batch>, Duration)> + use<> {
        self.limiter.succeed(last.limiter);
        self.sorter.succeed(last.sorter, last.round);
        let entries = last.lines.into_values().flat_map(|line| line.entries.into_values());
        entries.map(|entry| match entry.stage {
            Stage::StandingBy { hold, .. } => (entry.batch, hold),
            Stage::Ready | Stage::Carried(_) => (entry.batch, Duration::ZERO),
        })
    }

    /// When [`Queue::pack`] is next worth calling.
    pub(crate) fn due(&self) -> Option<Duration> {
        self.due
    }

    /// Takes a batch, to carry at once or to stand by with for `hold`.
    pub(crate) fn submit(
        &mut self,
        batch: Verified<Batch>,
        hold: Duration,
        clock: Duration,
    ) -> Result<(), QueueFull> {
        let stage = match hold {
            Duration::ZERO => Stage::Ready,
            _ => Stage::StandingBy { until: clock + hold, hold },
        };
        self.look_at(clock + hold);
        if let Some(entry) = self.entry(&batch) {
            if let (Stage::StandingBy { .. }, Stage::Ready) = (entry.stage, stage) {
                entry.stage = Stage::Ready;
            }
            return Ok(());
        }
        let (venue, weight) = (batch.terms().venue, weight_of(&batch));
        let line = self.lines.get(&venue);
        // A venue may fill no more of the queue than is still free, and is always assured a small
        // part, so that no group of venues can crowd out the others.
        let room = self.capacity.saturating_sub(self.weight).max(self.capacity / 128);
        let most = room * self.limiter.share(venue);
        if line.map_or(0, |line| line.weight) >= most
            || stage.is_standby()
                && line.is_some_and(|line| line.is_backlogged(clock, self.backlogged_after))
        {
            return Err(QueueFull);
        }
        let line = self.lines.entry(venue).or_default();
        self.arrivals += 1;
        self.weight += weight;
        line.weight += weight;
        self.by_digest.insert(batch.digest(), self.arrivals);
        let (came_in, deadline) = (self.round, self.sorter.deadline(&batch));
        let cost = self.limiter.cost_of(&batch);
        let is_early = batch.terms().after.is_some();
        let entry = Entry {
            batch,
            cost,
            is_early,
            deadline,
            due: None,
            stage,
            came_in,
            forced_in: None,
            waits_since: None,
        };
        line.entries.insert(self.arrivals, entry);
        Ok(())
    }

    /// Whether it has the batch with this digest.
    pub(crate) fn has(&self, batch: &Digest) -> bool {
        self.by_digest.contains_key(batch)
    }

    /// Has a batch that a height left out carried in a parcel with this deadline.
    pub(crate) fn set_due(&mut self, batch: &Batch, due: Time) {
        if let Some(entry) = self.entry(batch) {
            entry.due = Some(due);
            entry.deadline = entry.deadline.into_iter().chain([due.ms]).min();
        }
    }

    /// That deadline.
    pub(crate) fn due_of(&mut self, batch: &Batch) -> Option<Time> {
        self.entry(batch)?.due
    }

    /// Has every entry looked at again by `clock`.
    pub(crate) fn look_at(&mut self, clock: Duration) {
        look_at(&mut self.due, clock);
    }

    /// Notes that the graph has risen to `round`.
    pub(crate) fn enter(&mut self, round: Round, clock: Duration) {
        self.limiter.enter(round);
        self.sorter.enter(round);
        self.chains.enter(round);
        self.round = round;
        self.look_at(clock);
    }

    /// Notes that we skip a round, as other carriers probably do. A crowd that lasts must not shield
    /// a censor, so only its first rounds start holds again.
    pub(crate) fn note_blocked(&mut self, clock: Duration) {
        let goes_on = self.skipped.filter(|&(_, last)| self.round < last + ROUNDS_IN_A_CROWD);
        let first = goes_on.map_or(self.round, |(first, _)| first);
        self.skipped = Some((first, self.round));
        if self.round < first + ROUNDS_IN_A_CROWD {
            (self.blocked_at, self.held_back_in) = (self.blocked_at.max(clock), Some(self.round));
        }
    }

    /// Keeps a venue's batches out of other venues' parcels for a while, since peers may take them
    /// for waste.
    pub(crate) fn set_apart(&mut self, venue: VenueId) {
        self.sorter.set_apart(venue, self.round);
    }

    /// Notes a batch in another carrier's parcel, which may bring ours within reach.
    pub(crate) fn saw(&mut self, batch: &Batch) {
        let venue = batch.terms().venue;
        self.chains.saw(batch);
        if self.lines.get(&venue).is_some_and(|line| line.held_back_since.is_some()) {
            self.look_at(Duration::ZERO);
        }
    }

    /// When a hold that `began` then ends, for a batch that we [watch](crate::Watch), if it ever does.
    pub(crate) fn watch_due(
        &self,
        venue: VenueId,
        began: Duration,
        hold: Duration,
        elsewhere: Elsewhere,
    ) -> Option<Duration> {
        let limited_at = self.lines.get(&venue).map_or(Duration::ZERO, |line| line.limited_at);
        standby_due(began.max(self.blocked_at).max(limited_at) + hold, hold, elsewhere)
    }

    /// Whether an honest carrier may be holding back a batch that we have watched since `round`.
    pub(crate) fn may_be_held_back(&self, venue: VenueId, first: Nonce, round: Round) -> bool {
        let (limiter, waited) = (&self.limiter, self.round.since(round));
        let is_deep = self.chains.depth(venue, first) * USUAL_WEIGHT > limiter.reach(venue);
        let is_limited = is_deep || !limiter.allows(venue, LEAST_PARCEL_CHARGE, 0);
        waited < ROUNDS_TO_FORCE && is_limited || waited < ROUNDS_IN_A_CROWD && self.is_crowded()
    }

    /// Whether many venues are bursting, and carriers have lately had to queue their batches.
    fn is_crowded(&self) -> bool {
        self.held_back_in.is_some_and(|round| self.round <= round + ROUNDS_TO_CLEAR)
            && self.limiter.is_crowded()
    }

    /// Whether the batch is in a parcel of ours.
    pub(crate) fn has_carried(&mut self, batch: &Batch) -> bool {
        self.entry(batch).is_some_and(|entry| matches!(entry.stage, Stage::Carried(_)))
    }

    /// The batches for our parcel of `slot`. Our parcels at or below `lapsed` will never be ordered.
    pub(crate) fn pack(
        &mut self,
        slot: Slot,
        lapsed: Round,
        mut capacity: Capacity,
        elsewhere: impl Fn(&Batch) -> Elsewhere,
        clock: Duration,
    ) -> Vec<Verified<Batch>> {
        let mut offers = self.offers(lapsed, &elsewhere, clock);
        let level = self.level;
        let turn = |limiter: &RateLimiter, chains: &Chains, venue, line: &Line, offer: &Offer| {
            let &((sorts_turn, _), arrival, weight) = offer.due.front()?;
            let entry = &line.entries[&arrival];
            let times = if entry.depth(chains) > 0 { EARLY_TIMES } else { 1 };
            let (lead, since) = (line.served.saturating_sub(level), line.waiting_since(entry));
            let rank = match offer.is_forced {
                true if lead > 0 => Rank::Forced(since.max(line.served_in)),
                true => Rank::Forced(since),
                false => Rank::Fair(times * limiter.place(venue, weight, lead)),
            };
            Some(Reverse((sorts_turn, rank, arrival, venue)))
        };
        let under_way: usize = offers.values().map(|offer| offer.under_way).sum();
        let mut forced: usize = offers.values().map(|offer| offer.forced).sum();
        let most_forced = (under_way / FORCED_ONE_IN).max(LEAST_PARCEL_CHARGE);
        let mut turns: BinaryHeap<_> = offers
            .iter()
            .filter_map(|(&venue, offer)| {
                turn(&self.limiter, &self.chains, venue, &self.lines[&venue], offer)
            })
            .collect();
        let (mut batches, mut packed) = (Vec::<Verified<Batch>>::new(), 0);
        let (mut left_out, mut is_full) = (Vec::new(), false);
        while let Some(Reverse((.., venue))) = turns.pop() {
            let line = self.lines.get_mut(&venue).expect("it made an offer");
            let offer = offers.get_mut(&venue).expect("it has a turn");
            if offer.is_forced && forced > most_forced {
                offer.is_forced = false;
                offer.due.make_contiguous().sort_unstable();
                turns.extend(turn(&self.limiter, &self.chains, venue, line, offer));
                continue;
            }
            let ((_, arrival, weight), left) =
                (offer.due[0], capacity.weight.saturating_sub(packed));
            let (cost, depth) =
                (line.entries[&arrival].cost, line.entries[&arrival].depth(&self.chains));
            // Carriers judge execution's room by their own speeds. If the slowest waited for that, a
            // cycle that is most of the load would go at its pace.
            let held_up = line.entries[&arrival].holds_up(&self.chains);
            let fills_a_gap = held_up.is_some_and(|it| self.limiter.is_dominant(venue, it));
            if !offer.is_forced && !fills_a_gap && depth > 0 && depth > self.limiter.reach(venue) {
                self.held_back_in = Some(self.round);
                continue;
            }
            // What waits behind an early batch is held back by its depth, and is no sign of a flood.
            let waiting = match line.entries[&arrival].is_early {
                true => cost,
                false => cost.saturating_mul(offer.waiting) / weight,
            };
            let allows = match fills_a_gap {
                true => RateLimiter::is_within_limit,
                false => RateLimiter::allows,
            };
            if !offer.is_forced && !allows(&self.limiter, venue, cost, waiting) {
                line.limited_at = clock;
                self.limiter.refused(venue);
                if !line.entries[&arrival].stage.is_standby() {
                    self.held_back_in = Some(self.round);
                    left_out.push(venue);
                }
                continue;
            }
            let entry = line.entries.get_mut(&arrival).expect("it was offered");
            let sort = self.sorter.sort(venue, entry.deadline);
            if !batches.is_empty() && self.sorter.last_carried() != sort {
                look_at(&mut self.due, clock);
                continue;
            }
            if packed >= capacity.by_kind[sort.kind as usize] {
                // The venue's other batches must not wait behind these.
                offer.due.retain(|(_, at, _)| {
                    self.sorter.sort(venue, line.entries[at].deadline) != sort
                });
                offer.waiting = offer.due.iter().map(|&(.., weight)| weight).sum();
                offer.is_forced = false;
                turns.extend(turn(&self.limiter, &self.chains, venue, line, offer));
                continue;
            }
            let fits =
                capacity.bytes > 0 && (weight <= left || capacity.takes_any && batches.is_empty());
            if !fits && !entry.stage.is_standby() {
                (self.blocked_at, self.held_back_in) = (clock, Some(self.round));
            }
            if !fits || packed + weight > MAX_PARCEL_WEIGHT as usize {
                if !batches.is_empty() {
                    look_at(&mut self.due, clock);
                }
                left_out.push(venue);
                is_full = true;
                break;
            }
            // One venue may not take the last quarter of the window. Otherwise a small venue would have
            // to wait for a height to free some of it.
            if offer.under_way > 3 * left {
                continue;
            }
            entry.stage = Stage::Carried(slot.round);
            entry.forced_in = std::mem::take(&mut offer.is_forced).then_some(self.round);
            forced += if entry.forced_in.is_some() { weight } else { 0 };
            if offer.overdue == Some(arrival) {
                line.forced_in = self.round;
            }
            let lead = line.served.saturating_sub(level) + weight / self.limiter.share(venue);
            line.served = level + lead.min(MOST_LEAD);
            line.served_in = self.round;
            capacity.bytes = capacity.bytes.saturating_sub(entry.batch.bytes().len());
            batches.push(entry.batch.clone());
            self.sorter.carried(sort);
            (packed, offer.under_way) = (packed + weight, offer.under_way + weight);
            self.limiter.carry(slot, venue, cost);
            self.chains.saw(&entry.batch);
            offer.due.pop_front();
            offer.waiting -= weight;
            if offer.due.is_empty() {
                line.held_back_since = None;
            }
            turns.extend(turn(&self.limiter, &self.chains, venue, line, offer));
        }
        let left_out = turns.iter().map(|Reverse((.., venue))| *venue).chain(left_out);
        let least = left_out.map(|venue| self.lines[&venue].served).min();
        // If none had to wait, nobody has been served at another's cost.
        let most = || self.lines.values().map(|line| line.served).max();
        self.level = level.max(least.or_else(most).unwrap_or(level));
        // Every validator has a parcel's first venue pay its shortfall. That is usually the smallest,
        // though a full parcel would have gone without it.
        let shortfall = LEAST_PARCEL_CHARGE.saturating_sub(packed);
        if is_full && shortfall > 0 {
            let heaviest = batches.iter().min_by_key(|batch| Reverse(weight_of(batch)));
            let payer = heaviest.map(|batch| batch.terms().venue);
            batches.sort_by_key(|batch| Some(batch.terms().venue) != payer);
        }
        if let Some(first) = batches.first() {
            self.limiter.carry(slot, first.terms().venue, shortfall);
        }
        batches
    }

    /// What each line has due. Sets when the first of the rest will be.
    fn offers(
        &mut self,
        lapsed: Round,
        elsewhere: impl Fn(&Batch) -> Elsewhere,
        clock: Duration,
    ) -> BTreeMap<VenueId, Offer> {
        self.due = None;
        let is_crowded = !self.lines.is_empty() && self.is_crowded();
        let offer = |(&venue, line): (&VenueId, &mut Line)| {
            let resumed = self.blocked_at.max(line.limited_at);
            let mut offer = Offer::default();
            if line.rests_until > clock {
                look_at(&mut self.due, line.rests_until);
                return (venue, offer);
            }
            if line.entries.len() > LONG_LINE {
                line.rests_until = clock + REST_FOR_AN_ENTRY * line.entries.len() as u32;
            }
            let now = (self.round, clock);
            offer.overdue = line.overdue(now, lapsed, &self.limiter, &elsewhere);
            offer.is_forced = offer.overdue.is_some();
            let rounds_in_a_queue = match self.limiter.is_bursting(venue) {
                _ if is_crowded && line.weight >= LEAST_WEIGHT_TO_WAIT => ROUNDS_IN_A_CROWD,
                true => ROUNDS_IN_A_BURST,
                false => 0,
            };
            let reach = LazyCell::new(|| self.limiter.reach(venue));
            for (&arrival, entry) in &mut line.entries {
                if offer.overdue == Some(arrival) {
                    continue;
                }
                let depth = entry.depth(&self.chains);
                let Entry { batch, deadline, due, stage, came_in, forced_in, .. } = entry;
                // While we hold the batch back, one of the venue's standbys may carry it. So from now
                // on we check for that before carrying it ourselves. One that was left out would seem
                // to be ordered already.
                if matches!(stage, Stage::Ready) && line.held_back_since.is_some() && due.is_none()
                {
                    *stage = Stage::StandingBy { until: clock, hold: Duration::ZERO };
                }
                let may_be_queued = self.round < *came_in + rounds_in_a_queue;
                let due = match *stage {
                    Stage::Ready => Some(clock),
                    Stage::Carried(at) if at <= lapsed => Some(clock),
                    Stage::Carried(_) => {
                        offer.under_way += weight_of(batch);
                        // A parcel that is held up must not end all forcing.
                        let counts = forced_in.is_some_and(|at| self.round < at + ROUNDS_TO_FORCE);
                        offer.forced += if counts { weight_of(batch) } else { 0 };
                        None
                    }
                    Stage::StandingBy { .. } if may_be_queued && stage.is_standby() => None,
                    // Its carrier is holding it back too, so the hold has yet to begin.
                    Stage::StandingBy { hold, .. }
                        if stage.is_standby() && depth > 0 && depth > *reach =>
                    {
                        *stage = Stage::StandingBy { until: clock + 2 * hold, hold };
                        None
                    }
                    Stage::StandingBy { until, hold } => {
                        let again = if stage.is_standby() { resumed + hold } else { until };
                        standby_due(until.max(again), hold, elsewhere(batch))
                    }
                };
                match due {
                    Some(due) if due <= clock => {
                        let turn = self.sorter.turn(self.sorter.sort(venue, *deadline));
                        offer.due.push_back(((turn, depth), arrival, weight_of(batch)));
                    }
                    Some(due) => look_at(&mut self.due, due),
                    None => {}
                }
            }
            offer.due.make_contiguous().sort_unstable();
            if let Some(arrival) = offer.overdue {
                let entry = &line.entries[&arrival];
                let turn = self.sorter.turn(self.sorter.sort(venue, entry.deadline));
                let depth = entry.depth(&self.chains);
                offer.due.push_front(((turn, depth), arrival, weight_of(&entry.batch)));
            }
            offer.waiting = offer.due.iter().map(|&(.., weight)| weight).sum();
            if offer.due.is_empty() {
                line.held_back_since = None;
            } else if line.held_back_since.is_none() {
                line.held_back_since = Some(clock);
            }
            (venue, offer)
        };
        self.lines.iter_mut().map(offer).collect()
    }

    /// Forgets a batch.
    fn remove(&mut self, batch: &Batch) {
        let Some(arrival) = self.by_digest.remove(&batch.digest()) else { return };
        let (venue, weight) = (batch.terms().venue, weight_of(batch));
        let line = self.lines.get_mut(&venue).expect("every batch is in its venue's line");
        line.entries.remove(&arrival);
        line.weight -= weight;
        self.weight -= weight;
        if line.entries.is_empty() {
            assert_eq!(line.weight, 0);
            self.lines.remove(&venue);
        }
    }

    /// Notes which batches follow a nonce that `is_used`.
    pub(crate) fn note_used(&mut self, is_used: impl Fn(VenueId, Nonce) -> bool) {
        for (&venue, line) in &mut self.lines {
            for entry in line.entries.values_mut().filter(|entry| entry.is_early) {
                entry.is_early = entry.batch.terms().after.is_some_and(|it| !is_used(venue, it));
            }
        }
    }

    /// Forgets the batches that can never commit. Peers would charge us for carrying them, and
    /// their venues are answered from the log.
    pub(crate) fn remove_dead(&mut self, is_dead: impl Fn(&Batch) -> bool) {
        let entries = self.lines.values().flat_map(|line| line.entries.values());
        let batches = entries.map(|entry| &entry.batch);
        let dead: Vec<_> = batches.filter(|batch| is_dead(batch)).cloned().collect();
        dead.iter().for_each(|batch| self.remove(batch));
    }

    fn entry(&mut self, batch: &Batch) -> Option<&mut Entry> {
        let arrival = self.by_digest.get(&batch.digest())?;
        self.lines.get_mut(&batch.terms().venue)?.entries.get_mut(arrival)
    }
}

impl Line {
    /// The round from which an entry's wait to be forced counts.
    fn waiting_since(&self, entry: &Entry) -> Round {
        entry.came_in.max(self.forced_in)
    }

    /// The arrival of the oldest batch that still needs carrying, if that is overdue.
    fn overdue(
        &self,
        (round, clock): (Round, Duration),
        lapsed: Round,
        limiter: &RateLimiter,
        elsewhere: impl Fn(&Batch) -> Elsewhere,
    ) -> Option<u64> {
        let waited = |entry: &Entry| round.since(self.waiting_since(entry));
        let is_needed = |entry: &Entry| {
            let is_due = match entry.stage {
                Stage::Ready => true,
                Stage::StandingBy { until, .. } => until <= clock,
                Stage::Carried(at) => at <= lapsed,
            };
            is_due && !matches!(elsewhere(&entry.batch), Elsewhere::Safe)
        };
        let mut old = self.entries.iter().take_while(|(_, it)| waited(it) >= ROUNDS_TO_FORCE);
        let (arrival, entry) = old.find(|(_, it)| is_needed(it))?;
        (waited(entry) >= limiter.rounds_to_force(entry.cost)).then_some(*arrival)
    }

    /// Whether it has been held back for longer than `after`, with more in it than a parcel holds.
    fn is_backlogged(&self, clock: Duration, after: Duration) -> bool {
        let is_long = |since| clock >= since + after;
        self.weight > MAX_PARCEL_WEIGHT as usize && self.held_back_since.is_some_and(is_long)
    }
}

/// When a standby is to carry a batch, if it ever is.
fn standby_due(until: Duration, hold: Duration, elsewhere: Elsewhere) -> Option<Duration> {
    match elsewhere {
        Elsewhere::Unseen => Some(until),
        // A part of the hold is added so that standbys act one after another, and the later ones can
        // see the copy that an earlier one sent.
        Elsewhere::InFlight(given_until) => Some(until.max(given_until + hold / 4)),
        Elsewhere::Safe => None,
    }
}

fn look_at(due: &mut Option<Duration>, clock: Duration) {
    *due = Some(due.map_or(clock, |due| due.min(clock)));
}

#[cfg(test)]
mod tests;
