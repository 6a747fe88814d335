//! The stripes that wait to be ordered, and this validator's acknowledgements of them.
//!
//! Invariants: a stripe is logged before it is acknowledged, for as long as that can count. It
//! stays here until it is ordered, or no acknowledgement of ours can count any more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{Committee, Digest, Round, ValidatorId, VenueId};

use super::held::Held;
use super::pace::Pace;
use super::past::Past;
use super::shares::Shares;
use super::{GIVE_UP_HEIGHTS, Output};
use crate::{Ack, Acks, Fair, Head, Limits, Name, Order, Source, StripeId};

/// A vertex is ordered by the next anchor or two. An acknowledgement that no anchor has counted
/// this many rounds on, times their depth, is overdue.
const ROUNDS_TO_COUNT: u64 = 3;
/// A stripe is logged for this many rounds more than it must be, so a repeat needs no new record.
const SPARE_ROUNDS: u64 = 16;
/// Pieces take less than this to spread, and a venue waits longer before it sends any again.
const HELD_BACK_HEIGHTS: u32 = 6;
/// The most acknowledgements of one venue in a vertex.
const ACKS_OF_A_VENUE: usize = 8;

impl Order {
    /// For how many rounds a stripe stays in the log once it is acknowledged.
    pub const LOGGED_ROUNDS: u64 = Self::HORIZON + SPARE_ROUNDS;
}

/// The round until which a stripe is logged, after the height that left `order`.
pub(super) fn logged_until(order: &Order) -> Round {
    order.round() + Order::LOGGED_ROUNDS
}

/// The part of the pool that pays for a stripe.
#[derive(Clone, Copy)]
pub(super) enum Account {
    Reserve,
    Shared,
    Relayed,
    /// It was in the log at the start, and must be kept whatever room there is.
    Recovered,
}

impl Account {
    fn limit(self) -> usize {
        match self {
            Self::Reserve => Limits::RESERVES_BYTES,
            Self::Shared => Limits::SHARED_BYTES,
            Self::Relayed => Limits::RELAYED_BYTES,
            Self::Recovered => usize::MAX,
        }
    }
}

struct Pooled {
    held: Box<Held>,
    account: Account,
    /// The log has it for every height that follows an anchor of this round or below.
    logged_until: Option<Round>,
    /// See [`Pool::note_spread`].
    spread_at: Option<Duration>,
}

struct Parcel {
    head: Head,
    stripes: BTreeMap<u8, Pooled>,
    /// Its place in the order of arrival.
    number: u64,
    heights_waited: u32,
    /// The end of the stripes that the pace has let through, and of those acknowledged.
    granted: u8,
    said: u8,
    /// The round of the vertex that first acknowledged up to `said`.
    said_in: Round,
    /// Our last acknowledgement may still enter a tally after an anchor of this round.
    fresh_until: Option<Round>,
}

impl Parcel {
    fn is_wanted(&self, past: &Past) -> bool {
        self.heights_waited < GIVE_UP_HEIGHTS && !past.is_dead(&self.head)
    }
}

pub(super) struct Pool {
    me: ValidatorId,
    committee: Committee,
    reserve_bytes: usize,
    rounds_to_count: u64,
    relay_bytes: usize,
    parcels: BTreeMap<Name, Parcel>,
    accounts: [Shares; 4],
    /// How many parcels of each venue were wanted at the last height, or have come since.
    wanted: BTreeMap<Source, usize>,
    fair: Fair<Source>,
    arrivals: u64,
}

impl Pool {
    pub(super) fn new(me: ValidatorId, limits: &Limits) -> Self {
        Self {
            me,
            committee: Committee::of(limits.validators),
            reserve_bytes: limits.reserve_bytes,
            rounds_to_count: ROUNDS_TO_COUNT * limits.depth,
            relay_bytes: limits.relay_bytes,
            parcels: BTreeMap::new(),
            accounts: Default::default(),
            wanted: BTreeMap::new(),
            fair: Fair::default(),
            arrivals: 0,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.accounts.iter().map(Shares::total).sum()
    }

    pub(super) fn has(&self, id: StripeId) -> bool {
        self.parcels.get(&id.name).is_some_and(|parcel| parcel.stripes.contains_key(&id.index))
    }

    /// Whether a stripe has been here for a while, and still waits for its turn to be acknowledged.
    pub(super) fn holds_back(&self, id: StripeId) -> bool {
        let waits = |it: &Parcel| it.granted <= id.index && it.heights_waited >= HELD_BACK_HEIGHTS;
        self.has(id) && self.parcels.get(&id.name).is_some_and(waits)
    }

    /// The digests of the pooled batches that have `owner`'s nonces.
    pub(super) fn batches_of(&self, owner: VenueId) -> BTreeSet<Digest> {
        let parcels = self.parcels.values().filter(|parcel| parcel.head.owner == owner);
        let stripes = parcels.flat_map(|parcel| parcel.stripes.values());
        stripes.flat_map(|it| &it.held.batches).map(|batch| batch.digest()).collect()
    }

    /// We have sent everyone a piece that is enough by itself.
    pub(super) fn note_spread(&mut self, id: StripeId, now: Duration) {
        if let Some(pooled) =
            self.parcels.get_mut(&id.name).and_then(|it| it.stripes.get_mut(&id.index))
        {
            pooled.spread_at.get_or_insert(now);
        }
    }

    /// When we spread the oldest stripe that we have also acknowledged. Nobody can keep such a
    /// stripe from the others, so a sound chain orders it.
    pub(super) fn first_spread_at(&self, past: &Past) -> Option<Duration> {
        let parcels = self.parcels.iter().filter(|(_, parcel)| parcel.is_wanted(past));
        let said =
            parcels.flat_map(|(name, it)| it.stripes.range(past.next(name).min(it.said)..it.said));
        said.filter_map(|(_, pooled)| pooled.spread_at).min()
    }

    pub(super) fn get_mut(&mut self, id: StripeId) -> Option<&mut Held> {
        Some(&mut self.parcels.get_mut(&id.name)?.stripes.get_mut(&id.index)?.held)
    }

    /// Whether a parcel is here, or its venue may have another. Each round looks at every parcel.
    pub(super) fn has_place(&self, name: &Name) -> bool {
        self.parcels.contains_key(name)
            || self.wanted.get(&name.source) < Some(&Limits::HELD_PARCELS)
    }

    /// Where a stripe of `bytes` has room, if the shared part may fill to `limit`.
    ///
    /// A stripe behind a gap never takes the reserve. It could keep out the one that it waits for.
    pub(super) fn room(
        &self,
        id: StripeId,
        bytes: usize,
        limit: usize,
        past: &Past,
    ) -> Option<Account> {
        let ([reserves, shared, relayed, _], source) = (&self.accounts, id.name.source);
        if let Source::Relay(_) = source {
            let fits = (relayed.of(source) == 0 || relayed.of(source) + bytes <= self.relay_bytes)
                && relayed.total() + bytes <= Limits::RELAYED_BYTES;
            return fits.then_some(Account::Relayed);
        }
        let fits_reserve = (reserves.of(source) == 0
            || reserves.of(source) + bytes <= self.reserve_bytes)
            && reserves.total() + bytes <= Limits::RESERVES_BYTES
            && (past.next(&id.name)..id.index).all(|index| self.has(StripeId { index, ..id }));
        if fits_reserve {
            return Some(Account::Reserve);
        }
        shared.admits(source, bytes, limit).then_some(Account::Shared)
    }

    /// Adds a stripe that is not here. One from the log comes with the round of its record.
    pub(super) fn add(&mut self, held: Box<Held>, account: Account, logged_until: Option<Round>) {
        let (id, head) = (held.stripe.label.id(), held.stripe.label.head);
        self.accounts[account as usize].add(head.source, held.footprint, account.limit());
        self.arrivals += 1;
        *self.wanted.entry(head.source).or_default() +=
            usize::from(!self.parcels.contains_key(&id.name));
        let parcel = self.parcels.entry(id.name).or_insert(Parcel {
            head,
            stripes: BTreeMap::new(),
            number: self.arrivals,
            heights_waited: 0,
            granted: 0,
            said: 0,
            said_in: Round(0),
            fresh_until: None,
        });
        parcel.heights_waited = 0;
        let fresh_until = logged_until.map(|until| until - (Order::HORIZON - Order::FRESH));
        parcel.fresh_until = parcel.fresh_until.max(fresh_until);
        let old = parcel
            .stripes
            .insert(id.index, Pooled { held, account, logged_until, spread_at: None });
        assert!(old.is_none(), "a stripe is pooled once");
    }

    /// Takes out a stripe that has been ordered.
    pub(super) fn take(&mut self, id: StripeId) -> Option<Box<Held>> {
        let parcel = self.parcels.get_mut(&id.name)?;
        parcel.heights_waited = 0;
        let Pooled { held, account, .. } = parcel.stripes.remove(&id.index)?;
        self.accounts[account as usize].remove(id.name.source, held.footprint);
        Some(held)
    }

    /// After a height, learns what is ordered, and drops what need not be kept.
    pub(super) fn sweep(&mut self, order: &Order, past: &mut Past) {
        self.parcels.retain(|name, parcel| {
            // After a start, only the ledger may know how far a parcel had come. Its batches are a
            // chain, so all stripes are done before one whose `after` is used.
            let follows = |it: &Pooled| {
                it.held.batches[0]
                    .terms()
                    .after
                    .is_some_and(|after| past.is_used(parcel.head.owner, after))
            };
            let admitted = parcel.stripes.iter().rfind(|(_, it)| follows(it));
            let next = order.ordered(name).max(admitted.map_or(0, |(index, _)| *index));
            if next > past.next(name) {
                past.note_ordered(name.fingerprint(), next);
            }

            parcel.heights_waited += 1;
            let may_count =
                Some(order.round()) <= parcel.fresh_until || order.counted(name, self.me) > 0;
            let first_kept = match (may_count, parcel.is_wanted(past)) {
                (true, _) => order.marked(name),
                (false, true) => past.next(name),
                (false, false) => name.stripes,
            };
            for (_, it) in parcel.stripes.extract_if(..first_kept, |_, _| true) {
                self.accounts[it.account as usize].remove(name.source, it.held.footprint);
            }
            // The next parcel of its cycle must also wait for stripes that have yet to come.
            !parcel.stripes.is_empty() || parcel.is_wanted(past) && past.next(name) < name.stripes
        });
        self.wanted.clear();
        for parcel in self.parcels.values().filter(|parcel| parcel.is_wanted(past)) {
            *self.wanted.entry(parcel.head.source).or_default() += 1;
        }
    }

    /// Lets more stripes be acknowledged, in fair order, as far as the pace allows.
    pub(super) fn grant(&mut self, order: &Order, past: &Past, pace: &mut Pace, now: Duration) {
        let wanted = self.parcels.values().filter(|parcel| parcel.is_wanted(past));
        let ends = BTreeSet::from_iter(
            wanted.map(|it| (it.head.source, it.head.owner, it.head.last_nonce)),
        );
        // The ledger would drop a parcel that was ordered ahead of the one that it follows.
        let waits = |parcel: &Parcel| {
            let after = parcel.stripes.get(&0).and_then(|it| it.held.batches[0].terms().after);
            let Head { source, owner, last_nonce, .. } = parcel.head;
            after.is_some_and(|after| after < last_nonce && ends.contains(&(source, owner, after)))
        };
        let open = self.parcels.iter_mut().filter(|(_, it)| it.is_wanted(past) && !waits(it));
        let mut open = Vec::from_iter(open);
        open.retain_mut(|(name, parcel)| {
            parcel.granted = parcel.granted.max(past.next(name));
            parcel.stripes.contains_key(&parcel.granted)
        });
        let venues = open.chunk_by(|a, b| a.0.source == b.0.source).count() as u64;
        for (name, parcel) in &mut open {
            // Validators see stripes in different orders. If each kept to its own, many stripes
            // would stay short of holders. So all join what `f + 1` have begun, and pay later.
            let begun = order.held_by(name, self.committee.one_honest());
            while parcel.granted < begun && parcel.stripes.contains_key(&parcel.granted) {
                parcel.granted += 1;
                pace.spend(name.weight, now);
                self.fair.charge(name.source, name.weight.into(), venues);
            }
        }
        loop {
            open.retain(|(_, parcel)| parcel.stripes.contains_key(&parcel.granted));
            let waiting = open.iter_mut().map(|it| (it.0.source, it.0.weight.into(), it));
            let next = self.fair.serve_if(waiting, |weight| pace.allows(weight, now));
            let Some((name, parcel)) = next else { break };
            parcel.granted += 1;
            pace.spend(name.weight, now);
        }
    }

    /// The acknowledgements for our vertex of `round`. Their records are added to `log`.
    pub(super) fn acknowledge(
        &mut self,
        round: Round,
        order: &Order,
        past: &Past,
        log: &mut Vec<Output>,
    ) -> Acks {
        let seen = order.round();
        // An overdue one goes in every vertex, so that all who repeat it do so in one height.
        let mut due = Vec::from_iter(self.parcels.iter_mut().filter(|(name, parcel)| {
            let is_overdue = parcel.said_in + self.rounds_to_count <= seen
                && order.counted(name, self.me) < parcel.said;
            (parcel.granted > parcel.said || is_overdue)
                && parcel.granted > past.next(name)
                && (past.next(name)..parcel.granted).all(|it| parcel.stripes.contains_key(&it))
                && parcel.is_wanted(past)
        }));
        // Venues take the room by turns. Shared by weight, it would starve the largest.
        due.sort_by_key(|(_, parcel)| (parcel.granted == parcel.said, parcel.number));
        let mut turns = BTreeMap::new();
        let mut due = Vec::from_iter(due.into_iter().map(|(name, parcel)| {
            (*turns.entry(name.source).and_modify(|turn| *turn += 1).or_insert(0), name, parcel)
        }));
        due.retain(|(turn, ..)| *turn < ACKS_OF_A_VENUE);
        due.sort_by_key(|(turn, ..)| *turn);

        let mut ranges = Vec::new();
        for (_, &name, parcel) in due.into_iter().take(Acks::MAX) {
            let (start, end) = (past.next(&name), parcel.granted);
            for (_, pooled) in parcel.stripes.range_mut(start..end) {
                if pooled.logged_until < Some(seen + Order::HORIZON) {
                    let until = logged_until(order);
                    pooled.logged_until = Some(until);
                    let Held { stripe, batches, .. } = &*pooled.held;
                    let batches = batches.iter().map(|batch| batch.bytes().clone()).collect();
                    let prefix = stripe.prefix();
                    log.push(Output::Log { until, prefix, batches });
                }
            }
            if end > parcel.said {
                (parcel.said, parcel.said_in) = (end, round);
            }
            parcel.fresh_until = parcel.fresh_until.max(Some(seen + Order::FRESH));
            ranges.push(Ack { name, start, end });
        }
        Acks { seen, ranges }
    }
}
