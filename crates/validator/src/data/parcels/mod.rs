//! Data dissemination, as in Narwhal's workers: batches travel to every validator apart from the graph.
//!
//! A **carrier** packs the batches in its [mempool](crate::data::mempool) into a [`Parcel`] and sends it to everyone at
//! once. Each validator takes it from its [`inbox`], checks it, logs it, keeps it in its [`store`],
//! and acknowledges it in its next vertex. One that lacks an attested parcel can [`fetch`] it.
//!
//! No vertex waits for a parcel to come.

mod confirming;
mod debtors;
mod fetch;
pub(crate) mod inbox;
mod standby_clock;
mod store;
#[cfg(test)]
mod tests;
pub(crate) mod waste;
mod watch;

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use tidewater_consensus::{Acknowledgements, ParcelId, Resume, Slot};
use tidewater_ledger::{InDoubt, LeftOut, TariffChange};
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{
    Batch, Digest, Height, HeightRecord, Opened, Parcel, Round, Timestamp, UnpackedAllowance,
    UsedNonces, ValidatorId, ValidatorSet, VenueId, Verified, Wire,
};

use self::confirming::Unconfirmed;
use self::fetch::{ParcelFetcher, Requests};
use self::inbox::Inbox;
use self::standby_clock::StandbyClock;
use self::store::Held;
pub(crate) use self::store::ParcelStore;
pub(crate) use self::waste::Spent;
use self::waste::{Contents, Waste};
pub use self::watch::{Look, Watch};
use crate::context::Context;
use crate::dag::bounded::most_acknowledgements;
use crate::data::mempool::Uplink;
use crate::data::mempool::{Capacity, Elsewhere, Queue};
use crate::data::mempool::{CarrierWindow, MAX_LEAD};
use crate::parts::Decided;
use crate::{Config, Effect, Message, QueueFull, Record, Status, Urgency, Waits};

/// Parcels whose heights are certified are kept for peers only while all parcels take less than this. It is
/// what the uncollected rounds hold at about 200,000 transactions a second.
pub(crate) const MOST_KEPT_BYTES: usize = 32 << 20;
/// About what an ordinary batch weighs for each of its bytes.
const WEIGHT_FOR_A_BYTE: usize = 2;

/// How many rounds an acknowledgement that has come may take to be cited, or to have its parcel
/// ordered.
const ROUNDS_TO_COUNT: u32 = 1;
/// An attested parcel is given this long to be acknowledged by enough more. If liars acknowledge
/// nothing, those are far away.
const ROUNDS_TO_SPREAD: u32 = 2;

/// A parcel's carrier, and how many batches it holds.
type Carried = (ValidatorId, usize);

/// What this module needs to know of the graph and the order.
#[derive(Clone, Copy)]
pub(crate) struct Progress<'a> {
    pub(crate) resume: &'a Resume,
    pub(crate) acks: &'a Acknowledgements,
    /// The round of each validator's latest vertex.
    pub(crate) latest: &'a [Round],
    /// The acknowledgements in the history of our own last vertex. Any others are in vertices that may
    /// never be cited, and so may never count.
    pub(crate) cited_acks: Option<&'a Acknowledgements>,
    /// The highest round that has a quorum, and that of our last vertex since this start.
    pub(crate) top: Round,
    pub(crate) proposed: Round,
}

pub(crate) struct Parcels {
    config: Config,
    queue: Queue,
    window: CarrierWindow,
    uplink: Uplink,
    inbox: Inbox,
    /// Those whose last parcel came late. They will try far leads, so an early one is kept for its round.
    slow_carriers: ValidatorSet,
    store: ParcelStore,
    unconfirmed: Unconfirmed,
    /// What our queue has lost to each height that may yet leave some batches out.
    may_return: BTreeMap<Height, HashSet<Digest>>,
    /// The memory in which batches wait for execution decoded.
    unpacked: UnpackedAllowance,
    spent: Spent,
    fetcher: ParcelFetcher,
    requests: Requests,
    clock: StandbyClock,
    /// The lowest round that our next parcel may name. It is above any round that we named before this
    /// start, unless that parcel had a [lead](CarrierWindow::lead). In that case the slot may get two parcels,
    /// of which one is ordered and the other lapses.
    next_round: Option<Round>,
    /// How many [light parcels](crate::Tuning::light_parcels) we have sent since our last vertex.
    light_parcels: usize,
    deadline: Option<Duration>,
    fetched: u64,
    refused: u64,
}

impl Parcels {
    /// Starts with the parcels that the log held. They are acknowledged again, which is harmless.
    pub(crate) fn new(config: &Config, logged: Vec<Parcel>, now: Duration) -> Self {
        let (committee, mut store) = (config.chain.committee(), ParcelStore::default());
        let mut unconfirmed = Unconfirmed::default();
        for opened in logged.into_iter().filter_map(Parcel::open) {
            unconfirmed.add(opened.id, now);
            let is_first = !store.has_checked_slot(opened.id.slot);
            store.put(opened, is_first, Duration::ZERO);
        }
        Self {
            config: config.clone(),
            queue: Queue::new(config),
            window: CarrierWindow::new(widest_window(config)),
            uplink: Uplink::new(config),
            inbox: Inbox::new(committee, config.id),
            slow_carriers: ValidatorSet::EMPTY,
            store,
            unconfirmed,
            may_return: BTreeMap::new(),
            unpacked: UnpackedAllowance::new(config.tuning.unpacked_bytes),
            spent: Spent::default(),
            fetcher: ParcelFetcher::new(committee, config.id, config.tuning),
            requests: Requests::default(),
            clock: StandbyClock::new(config, now),
            next_round: None,
            light_parcels: 0,
            deadline: None,
            fetched: 0,
            refused: 0,
        }
    }

    /// Begins anew in the epoch of `config`, but for what is known of prices and venues. Gives the
    /// batches that have yet to be ordered, each with the hold that it was submitted with.
    pub(crate) fn enter_epoch(
        &mut self,
        config: &Config,
        now: Duration,
    ) -> Vec<(Verified<Batch>, Duration)> {
        let ended = std::mem::replace(self, Self::new(config, Vec::new(), now));
        self.queue.succeed(ended.queue).collect()
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.deadline.into_iter().chain(self.fetcher.deadline()).min()
    }

    pub(crate) fn describe(&self, status: &mut Status, now: Duration) {
        status.queue_stalled_ms = self.queue.stalled_for(now).as_millis() as u64;
        status.queued_bytes = self.queue.weight();
        status.parcel_bytes = self.store.bytes() + self.inbox.bytes();
        status.parcels_fetched = self.fetched;
        status.parcels_refused = self.refused;
    }

    pub(crate) fn submit(
        &mut self,
        batch: Verified<Batch>,
        hold: Duration,
        now: Duration,
    ) -> Result<(), QueueFull> {
        if self.spent.is_dead(&batch) {
            Ok(())
        } else {
            let hold = hold + hold.min(slower_upload(batch.bytes().len(), &self.config));
            self.queue.submit(batch.clone(), hold, self.clock.read(now))?;
            self.queue.begin_wait(&batch, now);
            Ok(())
        }
    }

    /// Sends our unordered parcels to a peer that has just connected, as far as its budget goes. One
    /// that was fetched back after a lost disk is left out: a liar may have spoiled its signature.
    pub(crate) fn greet(&mut self, peer: ValidatorId, resume: &Resume, cx: &mut Context) {
        self.fetcher.reconnected(peer, cx.now);
        let budget = &mut cx.peers.get_mut(peer).parcels_out;
        for opened in self.store.open(resume).filter(|one| one.id.carrier() == self.config.id) {
            let is_checked = self.store.get(&opened.id).is_some_and(|held| held.checked);
            if is_checked && budget.allows(cx.now) {
                let message = Message::Parcel(opened.parcel.clone()).encode();
                budget.spend(message.len(), cx.now);
                cx.outbox.push(Effect::Send(peer, message));
            }
        }
    }

    pub(crate) fn hear_parcel(
        &mut self,
        from: ValidatorId,
        parcel: Parcel,
        is_too_far: bool,
        cx: &mut Context,
    ) {
        if parcel.slot().author != from {
            return cx.nonsense(from, "carried another's parcel");
        }
        let (round, top) = (parcel.slot().round, self.clock.round);
        let due = if !is_too_far {
            match top.since(round) >= life_rounds(&self.config) / 2 {
                true => _ = self.slow_carriers.insert(from),
                false => self.slow_carriers.remove(from),
            }
            top
        } else if self.slow_carriers.contains(from) && round > cx.peers.round() + 2 * MAX_LEAD {
            round - MAX_LEAD
        } else {
            return;
        };
        self.refused += self.inbox.add(parcel, due, widest_window(&self.config));
    }

    pub(crate) fn hear_fetch(&mut self, from: ValidatorId, parcels: &[ParcelId]) {
        self.requests.hear(from, parcels);
    }

    /// An attested parcel was checked by an honest validator, so its digest is all that is checked.
    pub(crate) fn hear_fetched(&mut self, from: ValidatorId, parcel: Parcel, cx: &mut Context) {
        if !self.fetcher.awaits(from, parcel.slot()) {
            return;
        }
        let Some(opened) = self.open(parcel) else {
            return cx.nonsense(from, "served a malformed parcel");
        };
        let was_asked_for = self.fetcher.answered(from, &opened.id, cx.now);
        if self.fetcher.got(&opened.id) {
            self.fetched += 1;
            self.keep_attested(opened, cx);
        } else if self.store.get(&opened.id).is_none() && !was_asked_for {
            cx.nonsense(from, "served a false parcel");
        }
    }

    /// Starts on parcels that are not here, rounds before a height will need them.
    pub(crate) fn expect(&mut self, parcels: &[ParcelId], resume: &Resume, now: Duration) {
        let mut missing = parcels.iter().filter(|id| self.store.get(id).is_none()).peekable();
        if missing.peek().is_none() {
            return;
        }
        let weights = self.store.open_weights(self.config.chain.committee(), resume);
        for id in missing {
            let wanted = self.fetcher.wanted_of(id.carrier()).map(|id| id.weight as usize);
            if weights[id.carrier().index()] + wanted.sum::<usize>()
                < 2 * widest_window(&self.config)
            {
                self.fetcher.want(*id, now + self.config.tuning.parcel_within);
            }
        }
    }

    /// Takes the parcels of the height that `resume` has just ordered.
    pub(crate) fn ordered(&mut self, parcels: &[ParcelId], resume: &Resume, cx: &mut Context) {
        for id in parcels {
            // It may be here unread, if its carrier is in debt with us and not with others.
            self.take_unread(id, cx);
            self.store.note_ordered(id);
            match self.store.checked_in(id.slot) {
                Some(twin) if twin != id && id.carrier() != self.config.id => {
                    self.queue.limiter.note_displaced(id.slot);
                }
                _ => self.queue.limiter.ordered(id.slot, resume.height),
            }
            if id.carrier() == self.config.id {
                tracing::debug!(round = %id.slot.round, "our parcel is ordered");
                self.window.ordered(id.slot.round, resume);
                self.queue.look_at(self.clock.showed);
            }
        }
    }

    /// Keeps an attested parcel if it waits in the inbox, as if it had been fetched.
    fn take_unread(&mut self, id: &ParcelId, cx: &mut Context) {
        let unread = self.inbox.in_slot(id.slot).filter(|_| self.store.get(id).is_none());
        let opened = unread.and_then(|it| it.clone().open());
        if let Some(opened) = opened.filter(|it| it.id == *id) {
            self.fetcher.got(id);
            self.keep_attested(opened, cx);
        }
    }

    /// Fetches at once whatever an ordered height lacks.
    pub(crate) fn need(&mut self, parcels: &[ParcelId], now: Duration) {
        for id in parcels.iter().filter(|id| self.store.get(id).is_none()) {
            self.fetcher.want(*id, now);
        }
    }

    /// The batches of an ordered height's parcels, if all of those are here, which of them are in
    /// doubt, and who carried how many of them.
    pub(crate) fn unpack(
        &mut self,
        Decided { height, parcels, in_doubt, .. }: &Decided,
        now: Duration,
    ) -> Option<(Vec<Batch>, InDoubt, Vec<Carried>)> {
        let opened = parcels.iter().map(|id| self.store.get(id).map(|held| &held.opened));
        let opened: Vec<_> = opened.collect::<Option<_>>()?;
        let batches = Vec::from_iter(opened.iter().flat_map(|one| &one.batches).cloned());
        let doubts = InDoubt::new(&opened, |it| in_doubt.binary_search(&it.id).is_ok());
        if !doubts.is_empty() {
            let queued = batches.iter().map(Batch::digest).filter(|it| self.queue.has(it));
            self.may_return.insert(*height, queued.collect());
        }
        batches.iter().for_each(|batch| self.queue.ordered(batch, now));
        let carried = |one: &&Opened| (one.id.carrier(), one.batches.len());
        Some((batches, doubts, opened.iter().map(carried).collect()))
    }

    /// Carries those of our batches that `height` has left out, in parcels that can show them to be
    /// in time. A standby does so at once too, since a lying carrier could be left out for ever.
    pub(crate) fn carry_again(&mut self, height: Height, left_out: Vec<LeftOut>, now: Duration) {
        let ours = self.may_return.remove(&height).unwrap_or_default();
        self.may_return.retain(|later, _| *later > height);
        for LeftOut { batch, due } in left_out {
            if ours.contains(&batch.digest()) {
                let batch = Verified::vouch(batch.detached());
                // If the queue is full, the venue sends it again.
                _ = self.submit(batch.clone(), Duration::ZERO, now);
                self.queue.set_due(&batch, due);
            }
        }
    }

    /// Follows a change in what batches cost.
    pub(crate) fn change_tariff(&mut self, change: TariffChange) {
        self.queue.limiter.tariff.apply(change);
    }

    /// Notes how long execution `took` over `height`.
    pub(crate) fn executed(&mut self, height: Height, more: isize, took: Duration, now: Duration) {
        self.queue.limiter.executed(height, more, took, now);
    }

    /// Holds floods to their steady share while a peer is catching up.
    pub(crate) fn slow_floods(&mut self, is_peer_catching_up: bool) {
        self.queue.limiter.is_peer_catching_up = is_peer_catching_up;
    }

    /// Takes a height that is certified and has gone to the log, with its collection round.
    pub(crate) fn certified(&mut self, record: &HeightRecord, collected: Round, now: Duration) {
        self.spent.add(record, self.config.tuning.late_copy);
        self.queue.remove_dead(|batch| self.spent.is_dead(batch));
        for (venue, nonces) in record.results.iter().flat_map(|result| result.spent()) {
            self.queue.chains.committed(venue, nonces);
        }
        self.queue.note_used(|venue, nonce| self.spent.is_used(venue, nonce));
        self.queue.limiter.certified(record.height(), collected, now);
        self.queue.look_at(self.clock.showed);
        self.store.collect(collected);
        self.fetcher.collect(collected);
        self.unconfirmed.collect(collected);
    }

    /// Takes the ordering state after that height, and frees what it has ordered if memory is short.
    /// An overload fills the queue and the inbox too, so those count against the same budget.
    pub(crate) fn shed(&mut self, certified: &Resume) {
        let waiting = self.queue.weight() / WEIGHT_FOR_A_BYTE + self.inbox.bytes();
        self.store.shed(certified, MOST_KEPT_BYTES.saturating_sub(waiting));
    }

    /// Takes the used nonces of a checkpoint, or of the state at a start. The heights that were jumped may
    /// have committed our whole queue, and peers would charge us for carrying it.
    pub(crate) fn jumped(&mut self, nonces: BTreeMap<VenueId, UsedNonces>) {
        self.spent.jump(nonces);
        self.queue.remove_dead(|batch| self.spent.is_dead(batch));
    }

    /// At `most` so many acknowledgements for our vertex of `round`. Their parcels are already in the log.
    pub(crate) fn acknowledge(
        &mut self,
        round: Round,
        most: usize,
        resume: &Resume,
        latest_at: impl Fn(Duration) -> Option<Timestamp>,
    ) -> Vec<ParcelId> {
        self.queue.sorter.latest = latest_at(Duration::ZERO).unwrap_or_default();
        let withheld = self.confirm(round, resume, latest_at);
        let acks = self.store.acknowledge(round, most, resume, &withheld);
        // A vertex holds no more acknowledgements than there are carriers. So a backlog of
        // acknowledgements drains only if carriers skip a round, and we skip one when our own parcel is
        // in that backlog. Other carriers are skipping too, so no standby should replace them.
        if self.store.is_unacknowledged_up_to(Slot { round, author: self.config.id }) {
            self.next_round = self.next_round.max(Some(round + self.window.lead() + 1));
            self.queue.note_blocked(self.clock.showed);
        }
        self.light_parcels = 0;
        acks
    }

    /// The first batch of a parcel that [is still needed](Self::is_needed), if the parcel is held.
    pub(crate) fn first_needed(&self, id: &ParcelId) -> Option<Digest> {
        self.store.get(id)?.opened.batches.iter().find(|it| self.is_needed(it)).map(Batch::digest)
    }

    /// Whether a batch can commit, and has not been ordered.
    fn is_needed(&self, batch: &Batch) -> bool {
        is_needed(batch, &self.spent, &self.store)
    }

    /// Checks parcels that have come, and carries our own.
    pub(crate) fn step(&mut self, at: Progress<'_>, cx: &mut Context) {
        self.deadline = None;
        if at.top > self.clock.round {
            self.queue.limiter.round_ended(cx.now - self.clock.reached_at);
            self.clock.enter(at.top, &cx.peers.lag, cx.now);
            self.queue.enter(at.top, self.clock.showed);
            self.inbox.top = at.top;
            self.window.count(at.acks, at.resume);
            self.note_sure(at);
            self.forget_surplus();
        }
        self.check(at.resume, cx);
        self.clock.note_backlog(self.deadline.is_some(), cx.now);
        self.carry(at, cx);
    }

    /// Tells the rate limiter which parcels are common, with half their lives left. Clocks can
    /// still keep out one with a deadline.
    fn note_sure(&mut self, at: Progress<'_>) {
        let young_from = at.resume.collected + life_rounds(&self.config) / 2;
        for Opened { id, .. } in self.store.open(at.resume) {
            if id.slot.round >= young_from
                && !id.has_deadline
                && at.resume.is_common(at.acks.of(id))
                && self.store.checked_in(id.slot) == Some(id)
            {
                self.queue.limiter.note_sure(id.slot);
            }
        }
    }

    /// Frees the window of our parcels that peers leave unread, once others' copies are ordered.
    fn forget_surplus(&mut self) {
        let Self { window, queue, spent, store, .. } = self;
        let is_surplus =
            |it: &Batch| queue.sorter.is_apart(it.terms().venue) && !is_needed(it, spent, store);
        window
            .forget(|id| store.get(id).is_some_and(|it| it.opened.batches.iter().all(is_surplus)));
    }

    /// Asks for missing parcels, and answers others who do. Returns those who asked for one that is
    /// not held. A validator that is `behind` asks for none: they would delay the heights that hold them.
    pub(crate) fn repair(
        &mut self,
        acks: &Acknowledgements,
        behind: bool,
        cx: &mut Context,
    ) -> ValidatorSet {
        if behind {
            self.fetcher.want_nothing();
        }
        // A busy validator's inbox is long. If it fetched what waits there, the copies would make it busier still.
        for id in self.fetcher.look_in(&self.inbox, cx.now) {
            self.take_unread(&id, cx);
        }
        self.fetcher.ask(acks, cx);
        self.requests.serve(&self.store, cx)
    }

    fn check(&mut self, resume: &Resume, cx: &mut Context) {
        if self.inbox.is_empty() {
            return;
        }
        let mut weights = self.store.open_weights(self.config.chain.committee(), resume);
        // Twice a carrier's own window, since we may be a height or two behind it.
        let (limit, mut capacity) =
            (2 * widest_window(&self.config), self.config.tuning.step_weight);
        let is_in_credit = |id, cx: &Context| cx.peers.get(id).waste.allows(cx.now);
        while let Some(waiting) = self.inbox.next(
            |id, has_waste| weights[id.index()] < limit && (!has_waste || is_in_credit(id, cx)),
            &self.store,
            resume,
        ) {
            let (carrier, mut work) = (waiting.parcel.slot().author, waiting.parcel.bytes());
            if is_in_credit(carrier, cx) || !self.shows_waste(&waiting.parcel, cx.now) {
                work = self.admit(waiting.parcel, cx);
                weights[carrier.index()] += work;
            } else {
                self.inbox.put_back_as_waste(waiting);
            }
            capacity = capacity.saturating_sub(work);
            if capacity == 0 {
                self.deadline = Some(cx.now);
                break;
            }
        }
        // Liars can use up every step, so debtors do not wait for one with room to spare.
        self.check_stale(&weights, cx);
    }

    /// Checks one parcel and keeps it if it is good. Returns the weight of that work.
    fn admit(&mut self, parcel: Parcel, cx: &mut Context) -> usize {
        let (carrier, bytes) = (parcel.slot().author, parcel.bytes());
        let Some(opened) = self.open(parcel) else {
            cx.nonsense(carrier, "carried a malformed parcel");
            return bytes;
        };
        let (id, floor) = (opened.id, self.config.tuning.waste.burst);
        let waste = self.waste_in(&Contents::of(&opened), cx.now);
        // An honest carrier that is behind does not know the latest nonces, so it may carry dead batches.
        // We refuse a parcel with many of them. That parcel lapses, and the carrier's window shrinks
        // until its parcels are small or hold one batch. Those are accepted, so that it can make
        // progress.
        let cost = if waste.dead > floor && opened.batches.len() > 1 {
            self.refused += 1;
            (floor / 2).max(id.weight as usize / 4)
        } else if inbox::is_signed(&opened, &self.store, &self.config.chain) {
            let was_fetched = self.store.get(&id).is_some();
            self.spent.charge_venues(&opened, &self.store, &mut self.queue);
            self.keep(opened, cx);
            if was_fetched { 0 } else { waste.cost(floor) }
        } else {
            cx.nonsense(carrier, "carried a parcel with a false signature");
            floor + id.weight as usize
        };
        cx.peers.get_mut(carrier).waste.spend(cost, cx.now);
        id.weight as usize
    }

    /// Opens a parcel that is likely to be executed.
    fn open(&self, parcel: Parcel) -> Option<Opened> {
        let is_allowed =
            parcel.deadline().is_none() || self.config.chain.rules().lists_only_in_time();
        is_allowed.then(|| parcel.open_keeping(Some(&self.unpacked)))?
    }

    fn shows_waste(&self, parcel: &Parcel, now: Duration) -> bool {
        Contents::glimpsed_in(parcel).is_some_and(|it| self.waste_in(&it, now).cost(0) > 0)
    }

    fn waste_in(&self, parcel: &Contents, now: Duration) -> Waste {
        let (clock, timeout) = (self.clock.read(now), self.config.tuning.acks_within);
        let on_course = |held: &Held| held.ordered || clock < held.seen_at + timeout;
        let just_carried = life_rounds(&self.config) / 4;
        let is_repeated = |held: &Held| {
            let may_have_been_left_out = parcel.is_dated && held.opened.parcel.deadline().is_none();
            !may_have_been_left_out
                && (held.ordered || held.opened.id.slot.round + just_carried > parcel.id.slot.round)
        };
        self.spent.waste_in(parcel, &self.store, on_course, is_repeated)
    }

    fn keep(&mut self, opened: Opened, cx: &mut Context) {
        cx.outbox.push(Effect::Append(Record::Parcel(opened.parcel.clone())));
        self.fetcher.got(&opened.id);
        self.unconfirmed.add(opened.id, cx.now);
        self.store.put(opened, true, self.clock.read(cx.now));
    }

    /// Keeps a parcel that others have attested, without checking or acknowledging it. Its waste is
    /// still charged to its carrier. Otherwise a liar could send waste to only enough validators to
    /// have it ordered, and everyone else would do the work without charging for it.
    fn keep_attested(&mut self, opened: Opened, cx: &mut Context) {
        let cost =
            self.waste_in(&Contents::of(&opened), cx.now).cost(self.config.tuning.waste.burst);
        cx.peers.get_mut(opened.id.carrier()).waste.spend(cost, cx.now);
        self.store.put(opened, false, self.clock.read(cx.now));
    }

    /// Sends the batches that are due, without waiting for a round.
    fn carry(&mut self, at: Progress<'_>, cx: &mut Context) {
        for round in self.window.expire(at.resume) {
            cx.outbox.push(Effect::Lapsed(round));
        }
        let clock = self.clock.read(cx.now);
        while !self.has_sent_enough()
            && let Some(slot) = self.free_slot(at)
            && let Some(due) = self.queue.due()
        {
            if due > clock {
                // If the clock stops before then, the next round starts it again.
                self.deadline = self.deadline.or(self.clock.when(due));
                return;
            }
            self.queue.limiter.unchecked = WEIGHT_FOR_A_BYTE * self.inbox.clean_bytes();
            let Self { config, queue, store, window, uplink, .. } = self;
            let elsewhere =
                |it: &Batch| elsewhere(it.terms().venue, it.digest(), store, config, at, clock);
            let (weight, takes_any) = window.capacity();
            let (bytes, by_kind) = (uplink.capacity(cx.now), window.capacity_by_kind());
            let capacity = Capacity { weight, takes_any, bytes, by_kind };
            let batches = queue.pack(slot, at.resume.collected, capacity, elsewhere, clock);
            if batches.is_empty() {
                uplink.wait(cx.now).into_iter().for_each(|wait| queue.look_at(clock + wait));
            } else {
                let bytes = batches.iter().map(|batch| batch.bytes());
                let dues = batches.iter().filter_map(|batch| queue.due_of(batch));
                let due = dues.filter(|it| *it >= self.spent.time()).min_by_key(|it| it.ms);
                let parcel = Parcel::sign_dated(&config.chain, &config.key, slot, due, bytes);
                tracing::debug!(round = %slot.round, batches = batches.len(), "carrying");
                cx.outbox.broadcast(&Message::Parcel(parcel.clone()), Urgency::Now);
                self.uplink.sent(parcel.bytes(), cx.now);
                self.next_round = Some(slot.round + 1);
                let opened = self.open(parcel);
                let opened = opened.expect("checked batches make a good parcel");
                self.light_parcels += usize::from(opened.id.weight < MAX_PARCEL_WEIGHT / 2);
                self.window.sent(&opened.id, self.queue.sorter.last_carried().kind);
                self.keep(opened, cx);
            }
        }
    }

    /// Whether further batches should wait for our next vertex, and then share a parcel.
    ///
    /// A vertex has room for fewer acknowledgements than there are carriers, and a parcel takes one
    /// however light it is. If each batch of a crowd went as it came, all carriers would spend their
    /// past rounds at once, and none could send again for as many rounds as those took to acknowledge.
    fn has_sent_enough(&self) -> bool {
        let room = most_acknowledgements(self.config.chain.committee());
        let is_filling = 2 * self.store.unacknowledged() >= room;
        let most = self.config.tuning.light_parcels;
        self.light_parcels >= if is_filling { most / 2 } else { most }
    }

    /// The lowest recent round that has had no parcel of ours. A carrier has one parcel for each round, and
    /// may use past rounds for a burst, as long as a parcel keeps three quarters of its life.
    fn free_slot(&mut self, at: Progress<'_>) -> Option<Slot> {
        let proposed = Some(at.proposed).filter(|round| *round > Round(0))?;
        let burst = life_rounds(&self.config) / 4 - 1;
        let highest = proposed + self.window.lead();
        let lowest = (*self.next_round.get_or_insert(proposed)).max(highest - burst);
        let slots = (lowest.0..=highest.0)
            .map(|round| Slot { round: Round(round), author: self.config.id });
        slots
            .into_iter()
            .find(|slot| at.resume.is_open(*slot) && !self.store.has_checked_slot(*slot))
    }
}

fn is_needed(batch: &Batch, spent: &Spent, store: &ParcelStore) -> bool {
    !spent.is_dead(batch) && !store.holders(batch).any(|held| held.ordered)
}

/// How many rounds after the one that it names a parcel lapses. Waits that are told in rounds are
/// shares of this.
pub(crate) fn life_rounds(config: &Config) -> u64 {
    config.chain.protocol().collection_depth
}

/// The most weight that one carrier may have sent and not yet seen ordered. Any parcel fits.
fn widest_window(config: &Config) -> usize {
    (config.tuning.window_weight / config.chain.committee().size()).max(MAX_PARCEL_WEIGHT as usize)
}

/// What a standby knows of other carriers' copies of `batch`. Having seen a parcel of it is not enough,
/// since a liar can show one to the standbys alone: the parcel must also become common. The time
/// allowed for that runs from the first parcel that was seen, since liars could send any number of
/// later ones.
fn elsewhere(
    venue: VenueId,
    batch: Digest,
    store: &ParcelStore,
    config: &Config,
    at: Progress<'_>,
    clock: Duration,
) -> Elsewhere {
    // A venue that names a digest learns nothing of another's batch.
    let Some(seen) = store.sighting(batch).filter(|seen| seen.venue == venue) else {
        return Elsewhere::Unseen;
    };
    let open = store.holders_of(batch).map(|held| &held.opened.id);
    let open = Vec::from_iter(open.filter(|id| at.resume.is_open(id.slot)));
    // Wrong clocks can keep out a parcel into which a liar has put another batch's deadline.
    let sound = open.iter().filter(|id| id.has_deadline == seen.has_deadline);
    let mut cited = sound.filter_map(|id| Some((id, at.cited_acks?.of(id))));
    if store.holders_of(batch).any(|held| held.ordered)
        || cited.clone().any(|(_, holders)| at.resume.is_common(holders))
    {
        return Elsewhere::Safe;
    }
    let rounds = open.iter().map(|id| rounds_to_order(id, config, at)).max().unwrap_or(0);
    let to_cite = config.tuning.standby_round * rounds;
    let to_send = slower_upload(seen.bytes as usize, config);
    let given_until = seen.seen_at + to_send + config.tuning.acks_within + to_cite;
    // After a crash, and in a new epoch, heights take some rounds to show who is absent. Until then
    // a parcel is common only if every survivor has it, so one lost packet would have it copied.
    // Only the first that was seen is excused, or liars that sign late could renew this for ever.
    let awaits_absences = cited.any(|(id, holders)| {
        id.slot == seen.first_in && at.resume.is_common_among(holders, signers_since(id, at))
    });
    let next_look = awaits_absences.then_some(clock + config.tuning.standby_round / 2);
    Elsewhere::InFlight(given_until.max(next_look.unwrap_or_default()))
}

/// Those who have signed in a later round than the first that acknowledges a parcel. Liars cannot
/// stay out of this set and go on being present, so they cannot keep a standby waiting with it.
fn signers_since(id: &ParcelId, at: Progress<'_>) -> ValidatorSet {
    let first = at.acks.first_round(id);
    (0..).map(ValidatorId).zip(at.latest).filter(|it| *it.1 > first).map(|it| it.0).collect()
}

/// How many more rounds a standby gives a parcel for the acknowledgements that it has seen.
fn rounds_to_order(id: &ParcelId, config: &Config, at: Progress<'_>) -> u32 {
    let holders = at.acks.of(id);
    if at.cited_acks.is_some() {
        return if at.resume.is_common(holders) { ROUNDS_TO_COUNT } else { 0 };
    }
    if at.resume.is_ready(id, holders) {
        ROUNDS_TO_COUNT
    } else if holders.len() >= config.chain.committee().one_honest() {
        ROUNDS_TO_SPREAD
    } else {
        0
    }
}

/// How much longer an uplink like ours takes to send `bytes` to everyone than the default one does. It
/// is added to holds and to the wait for acknowledgements, which assume the default. It comes from our
/// own settings, so no liar can lengthen it.
fn slower_upload(bytes: usize, config: &Config) -> Duration {
    let slower = config.tuning.waits.to_send_a_mib.saturating_sub(Waits::default().to_send_a_mib);
    slower * (bytes * config.chain.committee().size()) as u32 / (1 << 20)
}
