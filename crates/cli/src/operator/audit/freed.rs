//! Carrying freed ids over to a successor as used, since it lacks the history that tells a
//! thief's use of an id from the venue's own.
//!
//! Invariant: every id that the venue may have paid or withdrawn is used up. Unused ids between them
//! are too, but only as far as the leaf's limit on runs demands.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use tidewater_ledger::State;
use tidewater_types::protocol::{MAX_NONCE_RUNS, MAX_OPEN_CYCLES};
use tidewater_types::{
    BatchResult, Chain, Header, Height, HeightRecord, Nonce, UsedNonces, VenueId,
};

use crate::output::Failure;

/// Freed ids fill a leaf no further than this, so that the venue has room for gaps of its own.
const MOST_RUNS: usize = MAX_NONCE_RUNS - MAX_OPEN_CYCLES;

/// Each venue's ids that were used, and have been freed since.
#[derive(Default)]
pub struct Freed {
    ids: BTreeMap<VenueId, Vec<RangeInclusive<u64>>>,
    /// The withdrawals of many ids, which may be a thief's, and the headers that have them.
    ranges: Vec<(VenueId, RangeInclusive<u64>, Rc<Header>)>,
    /// The ids that are barred, which nobody has freed.
    bars: Vec<(VenueId, RangeInclusive<u64>, Rc<Header>)>,
}

impl Freed {
    /// Those that the genesis had carried over from an earlier chain.
    pub fn in_opening(chain: &Chain, opening: &State) -> Self {
        let mut freed = Self::default();
        for series in &chain.latest().charter().series {
            let Some(leaf) = opening.venues().get(series.venue.index()) else { continue };
            let ids =
                leaf.used.runs().map(|it| it.start().cycle().max(series.from)..=it.end().cycle());
            freed.ids.entry(series.venue).or_default().extend(ids.filter(|ids| !ids.is_empty()));
        }
        freed
    }

    pub fn note(&mut self, chain: &Chain, record: &HeightRecord) {
        let (latest, header) = (chain.latest(), Rc::new(*record.header()));
        for (venue, nonces) in record.results.iter().flat_map(BatchResult::spent) {
            let (first, last) = (nonces.start().cycle(), nonces.end().cycle());
            match latest.charter().honours(venue, last, header.epoch()) {
                true => {}
                false if first == last => self.ids.entry(venue).or_default().push(first..=last),
                false => self.ranges.push((venue, first..=last, header.clone())),
            }
        }
    }

    /// Adds the ids that are barred at `header`, since a genesis has no bars.
    pub fn note_bars(&mut self, state: &State, header: Header) {
        let header = Rc::new(header);
        for (venue, leaf) in (0..=u16::MAX).map(VenueId).zip(state.venues()) {
            self.bars.extend(leaf.barred.ids().map(|ids| (venue, ids, header.clone())));
        }
    }

    /// Uses them up in `state`, but for what followed `thefts`. Every freed range of a venue that
    /// names no theft is a thief's.
    pub fn end_in(
        mut self,
        state: &mut State,
        chain: &Chain,
        thefts: &[(VenueId, Height)],
    ) -> Result<(), Failure> {
        self.ranges.retain(|range| thefts.iter().any(|theft| theft.0 == range.0));
        let is_thiefs = |venue, header: &Header| {
            let heights = Vec::from_iter(thefts.iter().filter(|it| it.0 == venue).map(|it| it.1));
            chain.is_after_theft(venue, header, &heights)
        };
        if let Some((venue, ids, header)) =
            self.ranges.iter().rfind(|it| is_thiefs(it.0, &it.2).is_none())
        {
            let (first, last, height) = (ids.start(), ids.end(), header.height);
            let message = format!(
                "the ids {first} to {last} of venue {venue} were ended at height {height}, and a \
                 new key has freed them. Ask the venue whether it or a thief ended them. Then pass \
                 --stolen-after {venue}:HEIGHT, with a height of that key's time after which the \
                 venue ended no range itself. That is {height} if this one was its own"
            );
            return Err(Failure::new("freed_range", message));
        }
        for (venue, ids, header) in self.ranges.into_iter().chain(self.bars) {
            if is_thiefs(venue, &header) != Some(true) {
                self.ids.entry(venue).or_default().push(ids);
            }
        }
        for (venue, ids) in self.ids {
            let Some(used) = widened(&state.venues()[venue.index()].used, ids) else {
                let message = format!(
                    "venue {venue} has too many gaps to carry its freed ids over. If every \
                     `--free-from` was above its venue's own ids, pass `--from checkpoint`"
                );
                return Err(Failure::new("too_many_runs", message));
            };
            state.widen_used(venue, used);
        }
        Ok(())
    }
}

/// `used`, with all of each of `ids` that it has no nonce of.
fn widened(used: &UsedNonces, mut ids: Vec<RangeInclusive<u64>>) -> Option<UsedNonces> {
    let own = Vec::from_iter(used.runs().map(RangeInclusive::into_inner));
    let whole = |first, last| (*Nonce::all_of(first).start(), *Nonce::all_of(last).end());
    let (mut runs, mut next) = (own.clone(), 0);
    ids.sort_unstable_by_key(|ids| *ids.start());
    for (first, last) in ids.into_iter().map(RangeInclusive::into_inner) {
        next = first.max(next);
        let above = &own[own.partition_point(|run| run.1.cycle() < next)..];
        for run in above.iter().take_while(|run| run.0.cycle() <= last) {
            runs.extend((next < run.0.cycle()).then(|| whole(next, run.0.cycle() - 1)));
            next = run.1.cycle() + 1;
        }
        runs.extend((next <= last).then(|| whole(next, last)));
        next = next.max(last + 1);
    }
    let mut runs = joined(runs);

    // A gap that has a part of an id belongs to a cycle that may yet be finished.
    let may_close = |&(first, last): &(Nonce, Nonce)| {
        (first, last) == whole(first.cycle(), last.cycle())
            && !(used.contains(first - 1) && used.contains(last + 1))
    };
    let gaps = runs.windows(2).map(|pair| (pair[0].1 + 1, pair[1].0 - 1));
    let mut gaps = Vec::from_iter(gaps.filter(may_close));
    // The venue's next ids are likeliest to follow its own, and to be low.
    gaps.sort_by_key(|&(first, last)| {
        (used.contains(first - 1), last.since(first), Reverse(first))
    });
    let most = MOST_RUNS.max(own.len() + 1).min(MAX_NONCE_RUNS);
    gaps.truncate(runs.len().saturating_sub(most));
    runs.extend(gaps);
    joined(runs).try_into().ok()
}

/// Sorts runs that do not overlap, and joins those that touch.
fn joined(mut runs: Vec<(Nonce, Nonce)>) -> Vec<(Nonce, Nonce)> {
    runs.sort_unstable();
    let touching = runs.chunk_by(|below, above| above.0.since(below.1) == 1);
    touching.map(|runs| (runs[0].0, runs[runs.len() - 1].1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_ids_are_all_used_and_the_venue_keeps_its_next_ids_its_open_cycle_and_some_room() {
        let (mut used, open) = (UsedNonces::default(), *Nonce::all_of(1001).start() + 5);
        used.insert(Nonce::all_of(1)).unwrap();
        used.insert(open..=open).unwrap();
        let thiefs = Vec::from_iter((0..9000).map(|n| 3 + n * 3));
        let ids = thiefs.iter().map(|&id| id..=id).chain([1..=1, 999..=1003]).collect();
        let widened = widened(&used, ids).unwrap();
        assert!(thiefs.iter().chain(&[1, 1000]).all(|&id| widened.contains_all(Nonce::all_of(id))));
        assert!(!widened.overlaps(Nonce::all_of(2)) && !widened.overlaps(Nonce::all_of(27_001)));
        assert_eq!([open - 1, open, open + 1].map(|it| widened.contains(it)), [false, true, false]);
        assert_eq!(widened.runs().len(), MOST_RUNS);
    }
}
