//! A limit on open connections, with fair eviction. A new connection is never refused: when the
//! limit is reached, the party that has the most connections loses its oldest.
//!
//! Until its handshake ends, only its address tells a venue's connection from a flood's. So the first few from an
//! address at which a member has lately proved itself are not counted against it, while such connections have
//! no more than half of the places. Other addresses wait in a [`Line`] rather than evict each other in mid-handshake.
//! Those that it has just admitted have at most the other half, so no arrival need cut one of them short.
//!
//! No call goes through the parties, or a flood's every arrival would cost more for each that it has.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::line::Line;
use crate::party::Party;

/// How many addresses are remembered for each member, and how many connections each is spared.
const ADDRESSES_OF_A_MEMBER: usize = 4;
const SPARED_CONNECTIONS: usize = 4;
/// Long enough to finish a handshake across the world.
const TENURE: Duration = Duration::from_millis(500);

pub(super) struct ConnectionLimit {
    most: usize,
    most_of_one: usize,
    taken: Mutex<Taken>,
    line: Line,
}

#[derive(Default)]
struct Taken {
    /// No party's slots are empty.
    by_party: HashMap<Party, Slots>,
    /// The same parties by greed: those that are spared nothing, and the others.
    by_greed: [BTreeMap<Greed, Party>; 2],
    /// When the first of those came, for each that may still be within its [`TENURE`].
    young: BTreeSet<(Instant, u64)>,
    count: usize,
    /// How many of those are spared.
    spared: usize,
    arrivals: u64,
    /// Each member's addresses, the latest first, and how many members have each address.
    addresses: HashMap<Party, VecDeque<Party>>,
    familiar: HashMap<Party, usize>,
}

/// One party's connections.
struct Slots {
    /// How to evict each, by order of arrival.
    open: BTreeMap<u64, Arc<Notify>>,
    spared: usize,
    /// Since when it has had any, and that arrival's number. Replacing one does not make it younger.
    since: (Instant, u64),
}

/// The greatest is of the party that has the most, and among equals of the one that came first.
type Greed = (isize, usize, Reverse<u64>);

impl Slots {
    fn greed(&self) -> Greed {
        (self.open.len() as isize - self.spared as isize, self.open.len(), Reverse(self.since.1))
    }
}

impl Taken {
    /// Takes a party's slots off the books, to be changed and [put](Self::put) back.
    fn remove(&mut self, party: Party) -> Option<Slots> {
        let slots = self.by_party.remove(&party)?;
        self.by_greed[usize::from(slots.spared > 0)].remove(&slots.greed());
        self.young.remove(&slots.since);
        self.count -= slots.open.len();
        self.spared -= slots.spared.min(slots.open.len());
        Some(slots)
    }

    fn put(&mut self, party: Party, slots: Slots) {
        if slots.open.is_empty() {
            return;
        }
        self.by_greed[usize::from(slots.spared > 0)].insert(slots.greed(), party);
        self.young.extend((slots.spared == 0).then_some(slots.since));
        self.count += slots.open.len();
        self.spared += slots.spared.min(slots.open.len());
        self.by_party.insert(party, slots);
    }

    fn vacate(&mut self, party: Party, number: u64) -> Option<Arc<Notify>> {
        let mut slots = self.remove(party)?;
        let evict = slots.open.remove(&number);
        self.put(party, slots);
        evict
    }

    /// If over half of the connections are spared it is one of theirs, or a few members could keep
    /// every new address out.
    fn greediest(&self) -> Option<Party> {
        let among = &self.by_greed[usize::from(2 * self.spared > self.count)..];
        among.iter().filter_map(BTreeMap::last_key_value).max().map(|(_, &party)| party)
    }

    fn evict_from_the_greediest(&mut self) -> Option<()> {
        let party = self.greediest()?;
        let oldest = *self.by_party[&party].open.first_key_value()?.0;
        self.vacate(party, oldest).map(|evict| evict.notify_one())
    }
}

impl ConnectionLimit {
    pub fn new(most: usize, most_of_one: usize) -> Arc<Self> {
        Arc::new(Self { most, most_of_one, taken: Mutex::default(), line: Default::default() })
    }

    /// Admits a connection, which must close when `evict` is notified.
    pub fn take(self: &Arc<Self>, party: Party, evict: Arc<Notify>) -> Slot {
        let mut taken = self.lock();
        taken.arrivals += 1;
        let spared = if taken.familiar.contains_key(&party) { SPARED_CONNECTIONS } else { 0 };
        let number = taken.arrivals;
        let none = Slots { open: BTreeMap::new(), spared, since: (Instant::now(), number) };
        let mut own = taken.remove(party).unwrap_or(none);
        own.spared = spared;
        own.open.insert(number, evict);
        let has_too_many = own.open.len() > self.most_of_one;
        taken.put(party, own);
        if has_too_many || taken.count > self.most {
            taken.evict_from_the_greediest();
        }
        assert!(taken.count <= self.most);
        Slot { limit: self.clone(), party, number }
    }

    /// Waits in line until `party` can be admitted without cutting short another's only connection.
    /// An address has one place in that line, for which it awaits `own_turn`.
    pub async fn room_for(&self, party: Party, own_turn: impl Future) {
        let is_exempt = |taken: &Taken| {
            // One that has a connection already makes room by losing its own.
            taken.familiar.contains_key(&party) || taken.by_party.contains_key(&party)
        };
        if is_exempt(&self.lock()) || (self.line.is_empty() && self.full_until().is_none()) {
            return;
        }
        let _turn = own_turn.await;
        if is_exempt(&self.lock()) {
            return;
        }
        let place = self.line.join(party);
        loop {
            place.is_first().await;
            let Some(until) = self.full_until() else { return place.serve() };
            sleep_until(until).await;
        }
    }

    fn full_until(&self) -> Option<Instant> {
        let (mut taken, now) = (self.lock(), Instant::now());
        if 2 * (taken.by_party.len() + 1) <= self.most {
            return None;
        }
        while taken.young.first().is_some_and(|&(since, _)| since + TENURE <= now) {
            taken.young.pop_first();
        }
        let &(since, _) = taken.young.first()?;
        (2 * (taken.young.len() + 1) > self.most).then_some(since + TENURE)
    }

    /// Notes that `member` has proved itself at `address`, and says whether that is news.
    pub fn vouch(&self, member: Party, address: Party) -> bool {
        let mut taken = self.lock();
        let own = taken.addresses.entry(member).or_default();
        let known = own.iter().position(|&known| known == address).and_then(|at| own.remove(at));
        own.push_front(address);
        let forgotten = own.remove(ADDRESSES_OF_A_MEMBER);
        *taken.familiar.entry(address).or_default() += usize::from(known.is_none());
        if let Some(Entry::Occupied(mut members)) = forgotten.map(|it| taken.familiar.entry(it)) {
            *members.get_mut() -= 1;
            if *members.get() == 0 {
                members.remove();
            }
        }
        known.is_none()
    }

    /// What has been vouched for, with each member's latest address last.
    pub fn addresses(&self) -> Vec<(Party, IpAddr)> {
        let (taken, mut all) = (self.lock(), Vec::new());
        for (&member, addresses) in &taken.addresses {
            all.extend(addresses.iter().rev().filter_map(|address| match address {
                Party::Stranger(address) => Some((member, *address)),
                _ => None,
            }));
        }
        all
    }

    fn lock(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().expect("no panic under the lock")
    }
}

/// Dropping it frees it.
pub(super) struct Slot {
    limit: Arc<ConnectionLimit>,
    party: Party,
    number: u64,
}

impl Slot {
    pub fn is_of(&self, limit: &Arc<ConnectionLimit>, party: Party) -> bool {
        Arc::ptr_eq(&self.limit, limit) && self.party == party
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.limit.lock().vacate(self.party, self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_types::VenueId;

    use super::*;

    /// Which of these arrivals are evicted, by their places in the list.
    fn evicted(limit: &Arc<ConnectionLimit>, arrivals: &[u16]) -> Vec<usize> {
        let slot = |&venue| {
            let evict = Arc::new(Notify::new());
            (limit.take(Party::Venue(VenueId(venue)), evict.clone()), evict)
        };
        let admitted: Vec<_> = arrivals.iter().map(slot).collect();
        (0..admitted.len())
            .filter(|&at| admitted[at].1.notified().now_or_never().is_some())
            .collect()
    }

    #[test]
    fn the_party_with_the_most_makes_room_and_among_equals_the_oldest() {
        let limit = ConnectionLimit::new(4, usize::MAX);
        assert_eq!(evicted(&limit, &[0, 1, 1, 1, 1, 1, 2]), [1, 2, 3]);
        assert_eq!(evicted(&limit, &[0, 1, 2, 3, 4]), [0]);
        assert_eq!(limit.lock().count, 0);
    }

    /// Eight venues fill every place from the addresses that are remembered for them and their readers.
    #[tokio::test(start_paused = true)]
    async fn remembered_addresses_leave_room_for_a_new_one() {
        let limit = ConnectionLimit::new(256, usize::MAX);
        let address = |number: u16| Party::at([10, 0, 0, number as u8].into());
        let arrive = |number| {
            let evict = Arc::new(Notify::new());
            (limit.take(address(number), evict.clone()), evict)
        };
        for number in 0..65 {
            limit.vouch(Party::Venue(VenueId(number / 4)), address(number));
        }
        let flood = || Vec::from_iter((0..256).map(|nth| arrive(nth / 4)));
        let _first = flood();
        assert!(limit.room_for(address(200), async {}).now_or_never().is_some());
        let (new, known) = (arrive(200), arrive(64));
        let _again = [flood(), flood()];
        assert!(new.1.notified().now_or_never().is_none(), "the new address was evicted");
        assert!(known.1.notified().now_or_never().is_none(), "the known address was evicted");
    }

    #[test]
    fn one_party_has_only_so_many_even_when_there_is_room() {
        assert_eq!(evicted(&ConnectionLimit::new(100, 2), &[0, 0, 1, 1, 1]), [2]);
    }
}
