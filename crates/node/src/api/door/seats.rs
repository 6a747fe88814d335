//! Room for so many connections. A newcomer is never turned away: when the room is full, the party
//! that has the most loses its oldest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;

use crate::api::party::Party;

pub(super) struct Seats {
    most: usize,
    most_of_one: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    /// How to evict each, by order of arrival. No party's map is empty.
    by_party: HashMap<Party, BTreeMap<u64, Arc<Notify>>>,
    count: usize,
    arrivals: u64,
}

impl Taken {
    fn vacate(&mut self, party: Party, number: u64) -> Option<Arc<Notify>> {
        let seats = self.by_party.get_mut(&party)?;
        let evict = seats.remove(&number)?;
        if seats.is_empty() {
            self.by_party.remove(&party);
        }
        self.count -= 1;
        Some(evict)
    }

    fn evict_from_the_greediest(&mut self) -> Option<()> {
        let claims = self.by_party.iter().filter_map(|(&party, seats)| {
            Some((seats.len(), Reverse(*seats.first_key_value()?.0), party))
        });
        let (_, Reverse(oldest), party) = claims.max()?;
        self.vacate(party, oldest).map(|evict| evict.notify_one())
    }
}

impl Seats {
    pub fn new(most: usize, most_of_one: usize) -> Arc<Self> {
        Arc::new(Self { most, most_of_one, taken: Mutex::default() })
    }

    /// Seats a connection, which must close when `evict` is notified.
    pub fn take(self: &Arc<Self>, party: Party, evict: Arc<Notify>) -> Seat {
        let mut taken = self.lock();
        (taken.arrivals, taken.count) = (taken.arrivals + 1, taken.count + 1);
        let (number, own) = (taken.arrivals, taken.by_party.entry(party).or_default());
        own.insert(number, evict);
        if own.len() > self.most_of_one || taken.count > self.most {
            taken.evict_from_the_greediest();
        }
        assert!(taken.count <= self.most);
        Seat { seats: self.clone(), party, number }
    }

    fn lock(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().expect("no panic under the lock")
    }
}

/// Dropping it frees it.
pub(super) struct Seat {
    seats: Arc<Seats>,
    party: Party,
    number: u64,
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.lock().vacate(self.party, self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_types::VenueId;

    use super::*;

    /// Which of these arrivals are evicted, by their places in the list.
    fn evicted(seats: &Arc<Seats>, arrivals: &[u16]) -> Vec<usize> {
        let seat = |&venue| {
            let evict = Arc::new(Notify::new());
            (seats.take(Party::Venue(VenueId(venue)), evict.clone()), evict)
        };
        let seated: Vec<_> = arrivals.iter().map(seat).collect();
        (0..seated.len()).filter(|&at| seated[at].1.notified().now_or_never().is_some()).collect()
    }

    #[test]
    fn the_party_with_the_most_makes_room_and_among_equals_the_oldest() {
        let seats = Seats::new(4, usize::MAX);
        assert_eq!(evicted(&seats, &[0, 1, 1, 1, 1, 1, 2]), [1, 2, 3]);
        assert_eq!(evicted(&seats, &[0, 1, 2, 3, 4]), [0]);
        assert_eq!(seats.lock().count, 0);
    }

    #[test]
    fn one_party_has_only_so_many_even_when_there_is_room() {
        assert_eq!(evicted(&Seats::new(100, 2), &[0, 0, 1, 1, 1]), [2]);
    }
}
