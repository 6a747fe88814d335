//! Which stripes a height orders.
//!
//! A stripe is ordered once it has a [`Supply`] of holders, and the stripe before it is ordered.
//! The counts ride in each height's ordering state, so a height follows from its anchor and the
//! state before it, and a validator can go on from any checkpoint.
//!
//! Two invariants tell a validator how long to keep what it has acknowledged:
//!
//! - An acknowledgement counts in no height that follows an anchor more than [`Order::HORIZON`]
//!   rounds past its [`Acks::seen`].
//! - Once a stripe is ordered, no acknowledgement from before that height counts for it again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_types::wire::put_list;
use tidewater_types::{
    Committee, DecodeError, MAX_VALIDATORS, Reader, Round, ValidatorId, ValidatorSet, Wire,
    wire_struct,
};

use crate::stripe::Fingerprint;
use crate::{Ack, Acks, Fair, Name, Source, StripeId, Supply};

/// A tally is dropped after this many rounds, and its holders acknowledge the parcel again.
const TALLY_ROUNDS: u64 = 32;
/// A tally with an honest holder takes one of its venue's places, so liars cannot displace it.
const PLACES_OF_A_VENUE: usize = 16;
const PLACES_OF_ALL_VENUES: usize = 1024;
/// Any other tally takes a place of one of its holders.
const PLACES_OF_A_HOLDER: usize = 8;
/// A token bucket of weight bounds the scarce stripes. Their fewest honest holders can repair this
/// much for everyone in the time of a height.
const SCARCE_WEIGHT_OF_A_HEIGHT: u64 = 512 << 10;
const SCARCE_WEIGHT_AT_ONCE: u64 = 4 << 20;
const MAX_TALLIES: usize = PLACES_OF_ALL_VENUES + PLACES_OF_A_HOLDER * MAX_VALIDATORS;

/// The acknowledgements of one vertex that an anchor orders.
#[derive(Clone, Debug)]
pub struct Vote {
    /// Who signed it.
    pub author: ValidatorId,
    /// False if it is stamped well after the height's time.
    pub is_timely: bool,
    /// What [`Acks::read`] made of its payload.
    pub acks: Acks,
}

/// A stripe of a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ordered {
    /// The stripe.
    pub id: StripeId,
    /// Who has acknowledged it.
    pub holders: ValidatorSet,
    /// Which repair they suffice for.
    pub supply: Supply,
}

/// Who holds how much of one parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Tally {
    opened: Round,
    /// The first stripe that is not ordered.
    next: u8,
    /// Each holder has the stripes from `next` up to its end here, which is above `next`.
    ends: BTreeMap<ValidatorId, u8>,
}

impl Tally {
    /// The end of the stripes that `count` validators hold.
    fn held_by(&self, count: usize) -> u8 {
        nth_highest(self.ends.values(), count).unwrap_or(self.next)
    }

    fn advance(&mut self, next: u8) {
        self.next = self.next.max(next);
        self.ends.retain(|_, end| *end > self.next);
    }

    fn add(&mut self, author: ValidatorId, start: u8, end: u8) {
        if (start..end).contains(&self.next) {
            let known = self.ends.entry(author).or_default();
            *known = end.max(*known);
        }
    }
}

fn nth_highest<'a>(values: impl Iterator<Item = &'a u8>, nth: usize) -> Option<u8> {
    let mut values = Vec::from_iter(values.copied());
    (nth <= values.len()).then(|| *values.select_nth_unstable_by_key(nth - 1, |it| Reverse(*it)).1)
}

/// How far a parcel had been ordered, so many rounds ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Mark {
    next: u8,
    age: u8,
}
wire_struct!(Mark { next, age });

/// The data plane's part of the ordering state after one height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Order {
    round: Round,
    tallies: BTreeMap<Name, Tally>,
    /// The parcels that have had a stripe ordered in the last [`Self::FRESH`] rounds.
    marks: BTreeMap<Fingerprint, Mark>,
    /// Empty unless the last height was full.
    fair: Fair<Source>,
    /// What scarce stripes have taken from their bucket.
    scarce_weight: u64,
}

impl Order {
    /// An acknowledgement is counted only within this many rounds of its [`Acks::seen`].
    /// A lying leader can keep its seat while an acknowledgement ages by about half of this.
    pub const FRESH: u64 = 64;
    /// See the module's first invariant.
    pub const HORIZON: u64 = Self::FRESH + TALLY_ROUNDS;

    /// The round of the last height's anchor.
    pub fn round(&self) -> Round {
        self.round
    }

    /// How many of a parcel's stripes this state shows to be ordered.
    pub fn ordered(&self, name: &Name) -> u8 {
        self.marked(name).max(self.tallies.get(name).map_or(0, |tally| tally.next))
    }

    /// How many of them no earlier acknowledgement can count for again.
    pub(crate) fn marked(&self, name: &Name) -> u8 {
        self.marks.get(&name.fingerprint()).map_or(0, |mark| mark.next)
    }

    /// The end of the range that is counted for `holder`, or 0.
    pub(crate) fn counted(&self, name: &Name, holder: ValidatorId) -> u8 {
        self.tallies.get(name).and_then(|tally| tally.ends.get(&holder)).copied().unwrap_or(0)
    }

    /// The end of the stripes that are counted for `count` validators, or 0.
    pub(crate) fn held_by(&self, name: &Name, count: usize) -> u8 {
        self.tallies.get(name).map_or(0, |tally| tally.held_by(count))
    }

    /// Each parcel that was lately ordered, and how far.
    pub(crate) fn marks(&self) -> impl Iterator<Item = (Fingerprint, u8)> {
        self.marks.iter().map(|(parcel, mark)| (*parcel, mark.next))
    }

    /// Makes the height of the anchor of `round`, with stripes of up to `room` in weight. They come
    /// in the order in which their batches run. One with a deadline needs `least_timely` timely votes.
    pub fn next(
        &mut self,
        round: Round,
        votes: &[Vote],
        committee: Committee,
        least_timely: usize,
        room: u64,
    ) -> Vec<Ordered> {
        assert!(round > self.round, "anchors rise");
        self.count(votes, committee, least_timely);
        let passed = u8::try_from(round.since(self.round)).unwrap_or(u8::MAX);
        self.marks.retain(|_, mark| {
            mark.age = mark.age.saturating_add(passed);
            u64::from(mark.age) < Self::FRESH
        });
        self.round = round;
        self.scarce_weight = self.scarce_weight.saturating_sub(SCARCE_WEIGHT_OF_A_HEIGHT);
        let mut ordered = self.take_ready(committee, least_timely, room);
        self.trim(committee);
        // A draft that was held in time runs before a withdrawal that came after it.
        ordered.sort_by_key(|stripe| !stripe.id.name.has_deadline);
        ordered
    }

    fn count(&mut self, votes: &[Vote], committee: Committee, least_timely: usize) {
        let mut by_parcel = BTreeMap::<Name, Vec<(&Vote, &Ack)>>::new();
        for vote in votes.iter().filter(|vote| self.round <= vote.acks.seen + Self::FRESH) {
            for ack in &vote.acks.ranges {
                by_parcel.entry(ack.name).or_default().push((vote, ack));
            }
        }
        for (name, acks) in by_parcel {
            let (opened, next) = (self.round, self.ordered(&name));
            let new = Tally { opened, next, ends: BTreeMap::new() };
            let tally = self.tallies.entry(name).or_insert(new);
            // An honest validator starts a range only past what is ordered, however long ago.
            let starts =
                BTreeMap::from_iter(acks.iter().map(|(vote, ack)| (vote.author, ack.start)));
            tally.advance(nth_highest(starts.values(), committee.one_honest()).unwrap_or(0));

            // A height may have a time from before a stall, and must not order a draft that came
            // during it. So a late vertex counts only for what enough held in time.
            let (timely, late): (Vec<_>, Vec<_>) =
                acks.into_iter().partition(|(vote, _)| vote.is_timely || !name.has_deadline);
            timely.iter().for_each(|(vote, ack)| tally.add(vote.author, ack.start, ack.end));
            let attested = tally.held_by(least_timely);
            for (vote, ack) in late {
                tally.add(vote.author, ack.start, ack.end.min(attested));
            }
        }
    }

    fn take_ready(
        &mut self,
        committee: Committee,
        least_timely: usize,
        mut room: u64,
    ) -> Vec<Ordered> {
        let least = [Supply::Common, Supply::Scarce].map(|it| it.holders(committee));
        let ends = self.tallies.iter_mut().map(|(name, tally)| {
            let timely = if name.has_deadline { least_timely } else { 0 };
            (*name, least.map(|it| tally.held_by(it.max(timely))), tally)
        });
        let (mut ready, mut ordered) = (Vec::from_iter(ends), Vec::new());
        // Nothing passes the next in fair order, so one that fits no height would stop them all.
        ready.retain(|(name, _, tally)| name.weight_at_once(tally.next) <= room);
        loop {
            let scarce_room = SCARCE_WEIGHT_AT_ONCE.saturating_sub(self.scarce_weight);
            ready.retain(|(name, [common, scarce], tally)| {
                let end =
                    if name.weight_at_once(tally.next) <= scarce_room { scarce } else { common };
                tally.next < *end && name.end_at_once(tally.next) <= *end
            });
            if ready.is_empty() {
                self.fair = Fair::default();
            }
            let waiting =
                ready.iter_mut().map(|it| (it.0.source, it.0.weight_at_once(it.2.next), it));
            let Some((name, [common, _], tally)) =
                self.fair.serve_if(waiting, |weight| weight <= room)
            else {
                return ordered;
            };
            let (end, weight) = (name.end_at_once(tally.next), name.weight_at_once(tally.next));
            room -= weight;
            let supply = if end <= *common { Supply::Common } else { Supply::Scarce };
            if supply == Supply::Scarce {
                self.scarce_weight += weight;
            }
            for index in tally.next..end {
                let holders = tally.ends.keys().copied().collect();
                ordered.push(Ordered { id: StripeId { name: *name, index }, holders, supply });
                tally.advance(index + 1);
            }
            let mark = self.marks.entry(name.fingerprint()).or_insert(Mark { next: 0, age: 0 });
            *mark = Mark { next: mark.next.max(tally.next), age: 0 };
        }
    }

    /// Drops the tallies that are old or have no place. The best held keep theirs, then the newest.
    fn trim(&mut self, committee: Committee) {
        // A venue can grind two names with one fingerprint. Holders drop whatever is marked, so a
        // mark must end the counts of both.
        for (name, tally) in &mut self.tallies {
            tally.advance(self.marks.get(&name.fingerprint()).map_or(0, |mark| mark.next));
        }
        self.tallies.retain(|_, it| !it.ends.is_empty() && self.round <= it.opened + TALLY_ROUNDS);
        let mut tallies = Vec::from_iter(std::mem::take(&mut self.tallies));
        tallies.sort_by_key(|(_, tally)| Reverse((tally.ends.len(), tally.opened)));
        let (mut of_venues, mut of_holders) = (BTreeMap::new(), vec![0; committee.size()]);
        for (name, tally) in tallies {
            let (taken, places) = if tally.ends.len() >= committee.one_honest() {
                let has_room = self.tallies.len() < PLACES_OF_ALL_VENUES;
                (
                    of_venues.entry(name.source).or_insert(0),
                    usize::from(has_room) * PLACES_OF_A_VENUE,
                )
            } else {
                let holder = tally.ends.keys().min_by_key(|id| of_holders[id.index()]);
                (&mut of_holders[holder.expect("it has one").index()], PLACES_OF_A_HOLDER)
            };
            if *taken < places {
                *taken += 1;
                self.tallies.insert(name, tally);
            }
        }
        assert!(self.tallies.len() <= MAX_TALLIES);
    }
}

/// A tally's ends are left out where only one is possible, as for every parcel of one stripe.
impl Wire for Order {
    fn put(&self, out: &mut Vec<u8>) {
        self.round.put(out);
        self.tallies.len().put(out);
        for (name, Tally { opened, next, ends }) in &self.tallies {
            ((*name, *opened), (*next, ValidatorSet::from_iter(ends.keys().copied()))).put(out);
            if next + 1 < name.stripes {
                out.extend(ends.values());
            }
        }
        put_list(&Vec::from_iter(self.marks.clone()), out);
        put_list(&Vec::from_iter(self.fair.debts.clone()), out);
        self.scarce_weight.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const WHAT: &str = "count of acknowledgements";
        let (round, mut tallies) = (reader.take()?, Vec::new());
        for _ in 0..reader.length(MAX_TALLIES, WHAT)? {
            let ((name, opened), (next, holders)): ((Name, _), (u8, ValidatorSet)) =
                reader.take()?;
            let mut ends = BTreeMap::new();
            for holder in holders.iter() {
                let is_said = next.saturating_add(1) < name.stripes;
                let end = if is_said { reader.take()? } else { name.stripes };
                ends.insert(holder, end);
            }
            let is_inside = |end: &u8| next < *end && *end <= name.stripes;
            if !name.is_valid() || ends.is_empty() || !ends.values().all(is_inside) {
                return Err(DecodeError::Invalid(WHAT));
            }
            tallies.push((name, Tally { opened, next, ends }));
        }
        let (tallies, marks) = (rising(tallies)?, rising(reader.take()?)?);
        let debts = rising(reader.list(1 << u16::BITS, "number of venues")?)?;
        Ok(Self { round, tallies, marks, fair: Fair { debts }, scarce_weight: reader.take()? })
    }
}

fn rising<K: Ord, V>(entries: Vec<(K, V)>) -> Result<BTreeMap<K, V>, DecodeError> {
    let is_rising = entries.is_sorted_by(|a, b| a.0 < b.0);
    is_rising.then(|| entries.into_iter().collect()).ok_or(DecodeError::Invalid("order of keys"))
}
