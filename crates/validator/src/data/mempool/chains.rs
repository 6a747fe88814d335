//! How far each ordered cycle has got on its way to the ledger.
//!
//! A cycle's **front** is its first nonce that has been seen in no parcel. A batch's **depth** is how
//! far it lies beyond that. Deep batches only wait in the ledger, where they feed execution nothing
//! and are later run all at once, ahead of every small cycle.
//!
//! This is only a hint. A liar can move a front on, and the cycle is then carried as if unordered.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_types::{Nonce, Round, VenueId};

/// As long as an early batch waits in the ledger.
const REMEMBERED_ROUNDS: u64 = tidewater_types::protocol::early::EARLY_HEIGHTS;
/// Of one venue. A cycle that is forgotten is found again when its next batch commits.
const MOST_CYCLES: usize = 8;
/// Of one cycle: all the batches of the largest, if they are full.
const MOST_AHEAD: usize = 1024;

#[derive(Default)]
pub(crate) struct Chains(BTreeMap<VenueId, Vec<Chain>>);

struct Chain {
    cycle: u64,
    front: Nonce,
    /// The first and last nonce of each batch that has been seen beyond it.
    ahead: BTreeMap<Nonce, Nonce>,
    seen_in: Round,
}

impl Chains {
    /// Notes a batch that is in a parcel.
    pub(crate) fn saw(&mut self, venue: VenueId, nonces: RangeInclusive<Nonce>, round: Round) {
        let cycle = nonces.start().cycle();
        if nonces == Nonce::all_of(cycle) {
            return;
        }
        let chains = self.0.entry(venue).or_default();
        let known = chains.iter().position(|it| it.cycle == cycle).map(|at| chains.remove(at));
        let front = *Nonce::all_of(cycle).start();
        let mut chain =
            known.unwrap_or(Chain { cycle, front, ahead: BTreeMap::new(), seen_in: round });
        chain.seen_in = round;
        if *nonces.start() <= chain.front {
            chain.pass(*nonces.end());
        } else if chain.ahead.len() < MOST_AHEAD {
            chain.ahead.insert(*nonces.start(), *nonces.end());
        }
        chains.truncate(MOST_CYCLES - 1);
        chains.insert(0, chain);
    }

    /// Notes a batch that has committed, and so has all that it follows.
    pub(crate) fn committed(&mut self, venue: VenueId, nonces: RangeInclusive<Nonce>) {
        let mut chains = self.0.get_mut(&venue).into_iter().flatten();
        if let Some(chain) = chains.find(|it| it.cycle == nonces.start().cycle()) {
            chain.pass(*nonces.end());
        }
    }

    pub(crate) fn enter(&mut self, round: Round) {
        self.0.retain(|_, chains| {
            chains.retain(|it| round < it.seen_in + REMEMBERED_ROUNDS);
            !chains.is_empty()
        });
    }

    /// The depth, in transactions, of a batch that begins at `first`.
    pub(crate) fn depth(&self, venue: VenueId, first: Nonce) -> usize {
        let chain = self.0.get(&venue).into_iter().flatten().find(|it| it.cycle == first.cycle());
        first.since(chain.map_or(*Nonce::all_of(first.cycle()).start(), |it| it.front)) as usize
    }
}

impl Chain {
    fn pass(&mut self, last: Nonce) {
        self.front = self.front.max(last + 1);
        while let Some(next) = self.ahead.first_entry().filter(|it| *it.key() <= self.front) {
            self.front = self.front.max(next.remove() + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VENUE: VenueId = VenueId(3);

    fn at(offset: u64) -> Nonce {
        *Nonce::all_of(7).start() + offset
    }

    #[test]
    fn a_batch_is_as_deep_as_what_lies_between_it_and_the_first_gap() {
        let mut chains = Chains::default();
        let mut depth_after = |first, last| {
            chains.saw(VENUE, at(first)..=at(last), Round(1));
            chains.depth(VENUE, at(400))
        };
        assert_eq!([depth_after(100, 199), depth_after(0, 99)], [400, 200]);
        assert_eq!([depth_after(300, 399), depth_after(200, 299)], [200, 0]);
    }

    #[test]
    fn a_commit_closes_a_gap_that_was_never_seen() {
        let mut chains = Chains::default();
        chains.saw(VENUE, at(200)..=at(299), Round(1));
        chains.committed(VENUE, at(100)..=at(199));
        assert_eq!(chains.depth(VENUE, at(300)), 0);
    }
}
