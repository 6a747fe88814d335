//! The fetcher: whom to ask for what is missing, and when to ask again.
//!
//! It keeps one cost for each peer, which is its last round trips, doubled by each silence. A first
//! try goes to the two cheapest who say that they have the vertex. The nearest may all be liars, so
//! later tries share `n` requests, half of them at random. A few wants thus go to `f + 1` each, one
//! of whom is honest, and many wants between them find out who answers.
//!
//! A leader has no time to find that out. What holds up its anchor is *urgent*, and is asked of so
//! many at once that one of them is honest.
//!
//! Invariant: it wants only what it was last given, which is at most [`MAX_WANTED`] things.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{ValidatorId, ValidatorSet};

use crate::message::MAX_ASKED;
use crate::pacemaker::Wait;
use crate::tuning::URGENT_COPIES;
use crate::{Config, Name, Params, Want};

pub(crate) const MAX_WANTED: usize = 8 * MAX_ASKED;

/// Something that is missing, and the anchor that needs it, if any.
pub(crate) type Need = (Want, Option<Name>);

struct Attempt {
    anchor: Option<Name>,
    due: Duration,
    tries: u32,
    is_urgent: bool,
    /// Who was asked in the last try, and when.
    asked: ValidatorSet,
    asked_at: Duration,
}

pub(crate) struct Fetcher {
    params: Params,
    max_faulty: usize,
    others: ValidatorSet,
    wanted: BTreeMap<Want, Attempt>,
    /// When [`Fetcher::ask`] next has something to do.
    pub(crate) next: Option<Duration>,
    costs: Vec<Duration>,
    random: u64,
}

impl Fetcher {
    pub(crate) fn new(config: &Config) -> Self {
        let epoch = &config.epoch;
        Self {
            params: epoch.params,
            max_faulty: epoch.committee().max_faulty(),
            others: config.others(),
            wanted: BTreeMap::new(),
            next: None,
            costs: vec![epoch.params.wait(Wait::Lateness); epoch.committee().size()],
            random: u64::from_le_bytes(config.salt) ^ u64::from(config.id.0),
        }
    }

    /// Replaces what is wanted, each with whether it is urgent. The most needed comes first.
    pub(crate) fn want(&mut self, needs: impl Iterator<Item = (Need, bool)>, now: Duration) {
        let mut before = std::mem::take(&mut self.wanted);
        // What is missing is usually on its way.
        let due = now + self.params.beat / 8;
        for ((want, anchor), is_urgent) in needs.take(MAX_WANTED) {
            let new = Attempt {
                anchor,
                due,
                tries: 0,
                is_urgent,
                asked: ValidatorSet::EMPTY,
                asked_at: now,
            };
            let old = before.remove(&want).filter(|old| old.is_urgent || !is_urgent);
            self.wanted.entry(want).or_insert(old.unwrap_or(new));
        }
        self.next = self.wanted.values().map(|attempt| attempt.due).min();
    }

    pub(crate) fn wants(&self, want: &Want) -> bool {
        self.wanted.contains_key(want)
    }

    /// `peer` has sent this. Says whether it was wanted.
    pub(crate) fn deliver(&mut self, want: &Want, peer: ValidatorId, now: Duration) -> bool {
        let Some(attempt) = self.wanted.remove(want) else { return false };
        if attempt.asked.contains(peer) {
            let cost = (self.costs[peer.index()] + now.saturating_sub(attempt.asked_at)) / 2;
            self.measure(peer, cost);
        }
        true
    }

    pub(crate) fn measure(&mut self, peer: ValidatorId, round_trip: Duration) {
        self.costs[peer.index()] = round_trip.min(self.params.timeout);
    }

    /// The cheapest of `peers`.
    pub(crate) fn nearest(&self, peers: impl Iterator<Item = ValidatorId>) -> Option<ValidatorId> {
        peers.min_by_key(|peer| self.costs[peer.index()])
    }

    /// One of `peers`, by SplitMix64.
    pub(crate) fn any(&mut self, peers: ValidatorSet) -> Option<ValidatorId> {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ self.random >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        peers.iter().nth(((mixed ^ mixed >> 31) as usize).checked_rem(peers.len())?)
    }

    /// The requests that are due. `holders` says who claims to have a thing.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        holders: impl Fn(Need) -> ValidatorSet,
    ) -> BTreeMap<ValidatorId, Vec<Want>> {
        let mut wanted = std::mem::take(&mut self.wanted);
        let overdue = wanted.values().filter(|attempt| attempt.due <= now);
        for peer in overdue.fold(ValidatorSet::EMPTY, |all, attempt| all | attempt.asked).iter() {
            self.measure(peer, 2 * self.costs[peer.index()] + self.params.beat);
        }
        let retried = wanted.values().filter(|it| it.due <= now && it.tries > 0).count();
        let width = (self.costs.len() / retried.max(1)).min(self.costs.len().div_ceil(3)).max(4);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let mut loads = vec![0; self.costs.len()];
        for (&want, attempt) in wanted.iter_mut().filter(|(_, attempt)| attempt.due <= now) {
            let holders = holders((want, attempt.anchor)) & self.others;
            let asked = match attempt.tries {
                _ if attempt.is_urgent => self.sample(holders),
                0 => self.choose(holders, 2, &loads),
                _ => self.choose(holders, width, &loads),
            };
            let longest = asked.iter().map(|peer| self.costs[peer.index()]).max();
            let wait = longest.unwrap_or_default().min(self.params.wait(Wait::Lateness));
            attempt.due = now + wait + self.params.beat / 2 * (1 << attempt.tries.min(4));
            (attempt.tries, attempt.asked, attempt.asked_at) = (attempt.tries + 1, asked, now);
            // Claims go out of date, so a peer that makes none is tried too, but never blamed.
            let must_guess = attempt.tries > 1 || asked.is_empty();
            for peer in asked.iter().chain(self.any(self.others - holders).filter(|_| must_guess)) {
                loads[peer.index()] += 1;
                requests.entry(peer).or_default().push(want);
            }
        }
        self.next = wanted.values().map(|attempt| attempt.due).min();
        self.wanted = wanted;
        requests
    }

    /// `f + 1` of `holders`, or fewer if so many of them are honest that chance will do.
    fn sample(&mut self, holders: ValidatorSet) -> ValidatorSet {
        let honest = holders.len().saturating_sub(self.max_faulty).max(1);
        let count = (URGENT_COPIES * holders.len() / honest).min(self.max_faulty + 1);
        let mut asked = ValidatorSet::EMPTY;
        (0..count).for_each(|_| asked |= ValidatorSet::from_iter(self.any(holders - asked)));
        asked
    }

    fn choose(&mut self, holders: ValidatorSet, count: usize, loads: &[u32]) -> ValidatorSet {
        let mut asked = ValidatorSet::EMPTY;
        for turn in 0..count {
            // Each thing that a peer is already asked for counts as a little more distance.
            let cost = |peer: &ValidatorId| {
                self.costs[peer.index()] + self.params.beat / 32 * loads[peer.index()]
            };
            let peer = if count > 2 && turn % 2 == 1 {
                self.any(holders - asked)
            } else {
                (holders - asked).iter().min_by_key(cost)
            };
            asked |= ValidatorSet::from_iter(peer);
        }
        asked
    }
}
