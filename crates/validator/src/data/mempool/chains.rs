//! How far each ordered cycle has got on its way to the ledger.
//!
//! A cycle's **front** is its first nonce that has been seen in no parcel. A batch's **depth** is how
//! far it lies beyond that. Deep batches only wait in the ledger, where they feed execution nothing
//! and are later run all at once, ahead of every small cycle. A batch is **overtaken** once more of
//! its cycle has been seen beyond it than is missing before it.
//!
//! A cycle begins at an id's first nonce, or at any batch that follows no other. One that has no id
//! may run on into the next id's nonces.
//!
//! This is only a hint. A liar can move a front on, and the cycle is then carried as if unordered.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use tidewater_types::{Batch, Nonce, Round, VenueId};

/// As long as an early batch waits in the ledger.
const REMEMBERED_ROUNDS: u64 = tidewater_types::protocol::early::EARLY_HEIGHTS;
/// A cycle that has not moved for this long is not taken to run on into the next id.
const MOVING_ROUNDS: u64 = 8;
/// Of one venue. A cycle that is forgotten is found again when its next batch commits.
const MOST_CYCLES: usize = 64;
/// Of one venue. The largest cycle has half as many gaps at most, if its batches are full.
const MOST_AHEAD: usize = 1024;

#[derive(Default)]
pub(crate) struct Chains {
    round: Round,
    venues: BTreeMap<VenueId, Seen>,
}

/// One venue's runs of nonces that have been seen, each by its first nonce.
#[derive(Default)]
struct Seen {
    /// Those that wait for nothing, and so end at a front.
    begun: BTreeMap<Nonce, Run>,
    /// Those beyond a gap.
    ahead: BTreeMap<Nonce, Run>,
}

#[derive(Clone, Copy)]
struct Run {
    /// The nonce after its last.
    end: Nonce,
    seen_in: Round,
    /// Whether its cycle is known to have no id.
    may_run_on: bool,
}

impl Chains {
    /// Notes a batch that is in a parcel.
    pub(crate) fn saw(&mut self, batch: &Batch) {
        let (terms, nonces) = (batch.terms(), batch.nonces());
        let Some(run) = self.run_of(&nonces, batch.part().is_none()) else { return };
        let (seen, first) = (self.venues.entry(terms.venue).or_default(), *nonces.start());
        if terms.after.is_none() || first <= seen.front(first, self.round) {
            seen.begin(first, run);
        } else {
            seen.add_ahead(first, run);
        }
    }

    /// Notes a batch that has committed, and so has all that it follows.
    pub(crate) fn committed(&mut self, venue: VenueId, nonces: RangeInclusive<Nonce>) {
        if let Some((run, seen)) = self.run_of(&nonces, false).zip(self.venues.get_mut(&venue)) {
            seen.begin(*nonces.start(), run);
        }
    }

    /// A batch that is a whole id has nothing to do with any other.
    fn run_of(&self, nonces: &RangeInclusive<Nonce>, may_run_on: bool) -> Option<Run> {
        let end = Nonce(nonces.end().0.saturating_add(1));
        let run = Run { end, seen_in: self.round, may_run_on };
        (*nonces != Nonce::all_of(nonces.start().cycle())).then_some(run)
    }

    pub(crate) fn enter(&mut self, round: Round) {
        self.round = round;
        let is_recent = |_: &Nonce, run: &mut Run| round < run.seen_in + REMEMBERED_ROUNDS;
        self.venues.retain(|_, Seen { begun, ahead }| {
            begun.retain(is_recent);
            ahead.retain(is_recent);
            !(begun.is_empty() && ahead.is_empty())
        });
    }

    /// The depth, in transactions, of a batch that begins at `first` and follows another.
    pub(crate) fn depth(&self, venue: VenueId, first: Nonce) -> usize {
        let front = self.venues.get(&venue).map(|seen| seen.front(first, self.round));
        first.since(front.unwrap_or(start_of_id(first))) as usize
    }

    /// If the batch that begins at `first` and has this `depth` is overtaken, by how many
    /// transactions.
    pub(crate) fn overtaken_by(&self, venue: VenueId, first: Nonce, depth: usize) -> Option<usize> {
        let Seen { begun, ahead } = self.venues.get(&venue)?;
        let length = |(first, run): (&Nonce, &Run)| run.end.since(*first);
        let next_cycle = begun.range(first..).next().map(|(begins, _)| begins);
        let beyond = ahead.range((Excluded(first), Unbounded));
        let beyond = beyond.take_while(|(begins, _)| next_cycle.is_none_or(|it| *begins < it));
        let before = ahead.range(first - depth as u64..first);
        let missing = || (depth as u64).saturating_sub(before.map(length).sum());
        let beyond: u64 = beyond.map(length).sum();
        (beyond > 0 && beyond > missing()).then_some(beyond as usize)
    }
}

impl Seen {
    /// The front of the cycle that has the nonce `first`.
    fn front(&self, first: Nonce, round: Round) -> Nonce {
        let runs_on = |run: &Run| {
            run.may_run_on
                && run.end.cycle() + 1 == first.cycle()
                && round < run.seen_in + MOVING_ROUNDS
        };
        match self.begun.range(..=first).next_back() {
            Some((_, run)) if run.end >= start_of_id(first) || runs_on(run) => run.end,
            _ => start_of_id(first),
        }
    }

    fn begin(&mut self, first: Nonce, mut run: Run) {
        let first = join_earlier(&self.begun, first, &mut run);
        while join_later(&mut self.begun, first, &mut run)
            || join_later(&mut self.ahead, first, &mut run)
        {}
        if self.begun.len() == MOST_CYCLES {
            let oldest = self.begun.iter().min_by_key(|(_, run)| run.seen_in).map(|it| *it.0);
            self.begun.remove(&oldest.expect("it is full"));
        }
        self.begun.insert(first, run);
    }

    fn add_ahead(&mut self, first: Nonce, mut run: Run) {
        let (round, first) = (run.seen_in, join_earlier(&self.ahead, first, &mut run));
        while join_later(&mut self.ahead, first, &mut run) {}
        if self.ahead.len() < MOST_AHEAD {
            self.ahead.insert(first, run);
        }
        let is_its_cycle = |run: &&mut Run| run.end >= start_of_id(first);
        let nearest = self.begun.range_mut(..=first).next_back().map(|(_, run)| run);
        if let Some(begun) = nearest.filter(is_its_cycle) {
            begun.seen_in = round;
        }
    }
}

/// Where a `run` that begins at `first` begins together with any of the `runs` that reaches it.
fn join_earlier(runs: &BTreeMap<Nonce, Run>, first: Nonce, run: &mut Run) -> Nonce {
    let earlier = runs.range(..=first).next_back().filter(|(_, earlier)| earlier.end >= first);
    run.may_run_on |= earlier.is_some_and(|(_, it)| it.may_run_on && it.end >= run.end);
    earlier.map_or(first, |(begins, _)| *begins)
}

/// Moves into `run` one of the `runs` that it reaches, if there is any.
fn join_later(runs: &mut BTreeMap<Nonce, Run>, first: Nonce, run: &mut Run) -> bool {
    let Some((&begins, later)) = runs.range(first..=run.end).next() else { return false };
    if later.end > run.end {
        (run.end, run.may_run_on) = (later.end, later.may_run_on);
    }
    runs.remove(&begins);
    true
}

fn start_of_id(nonce: Nonce) -> Nonce {
    *Nonce::all_of(nonce.cycle()).start()
}

#[cfg(test)]
mod tests {
    use tidewater_types::{BatchTerms, Transaction};

    use super::*;
    use crate::fixture::{batch, config, key};

    const VENUE: VenueId = VenueId(0);
    const ID: u64 = 1 << 20;

    /// Shows a batch of 100 that begins so far into id 7.
    fn show(chains: &mut Chains, offset: u64, follows: bool) {
        let chain = config(1).chain;
        let (first_nonce, after) = (at(offset), follows.then(|| at(offset) - 1));
        let terms = BatchTerms { first_nonce, after, ..*batch(&chain, 0, 2).terms() };
        chains.saw(&Batch::sign(&chain, &key(0), terms, &vec![Transaction::Noop {}; 100]).unwrap());
    }

    fn at(offset: u64) -> Nonce {
        *Nonce::all_of(7).start() + offset
    }

    #[test]
    fn a_batch_is_as_deep_as_what_lies_between_it_and_the_first_gap() {
        let mut chains = Chains::default();
        let mut depth_after = |first| {
            show(&mut chains, first, first > 0);
            chains.depth(VENUE, at(400))
        };
        assert_eq!([depth_after(100), depth_after(0)], [400, 200]);
        assert_eq!([depth_after(300), depth_after(200)], [200, 0]);
    }

    #[test]
    fn a_commit_closes_a_gap_that_was_never_seen() {
        let mut chains = Chains::default();
        show(&mut chains, 200, true);
        chains.committed(VENUE, at(100)..=at(199));
        assert_eq!(chains.depth(VENUE, at(300)), 0);
    }

    #[test]
    fn a_later_cycle_among_the_same_ids_nonces_does_not_move_an_earlier_ones_front() {
        let mut chains = Chains::default();
        [1000, 5000].into_iter().for_each(|first| show(&mut chains, first, false));
        chains.committed(VENUE, at(5000)..=at(5099));
        assert_eq!([3000, 5200].map(|first| chains.depth(VENUE, at(first))), [1900, 100]);
    }

    #[test]
    fn a_cycle_with_no_id_runs_on_into_the_next_while_it_moves() {
        let mut chains = Chains::default();
        show(&mut chains, ID - 5000, false);
        assert_eq!(chains.depth(VENUE, at(ID + 100)), 5000);
        chains.enter(Round(MOVING_ROUNDS));
        assert_eq!(chains.depth(VENUE, at(ID + 100)), 100);
    }

    #[test]
    fn a_batch_is_overtaken_by_more_of_its_own_cycle_than_is_missing_before_it() {
        let mut chains = Chains::default();
        [0, 9000].into_iter().for_each(|first| show(&mut chains, first, false));
        let mut overtaken_after = |first| {
            show(&mut chains, first, true);
            [100, 200].map(|it| chains.overtaken_by(VENUE, at(it), chains.depth(VENUE, at(it))))
        };
        assert_eq!(overtaken_after(9400), [None, None]);
        assert_eq!(overtaken_after(500), [Some(100), None]);
        assert_eq!(overtaken_after(700), [Some(200); 2]);
    }

    #[test]
    fn what_is_kept_of_a_venue_is_bounded_and_then_forgotten() {
        let mut chains = Chains::default();
        (1..3000).for_each(|nth| show(&mut chains, 200 * nth, nth % 2 == 0));
        let Seen { begun, ahead } = &chains.venues[&VENUE];
        assert_eq!((begun.len(), ahead.len()), (MOST_CYCLES, MOST_AHEAD));
        chains.enter(Round(REMEMBERED_ROUNDS));
        assert!(chains.venues.is_empty());
    }
}
