//! The heights that a folder should hold and does not, and the order in which to ask peers for them.
//!
//! Repair, an archive's health and the metrics all read [`StoreReader::lacking`]. Any folder should
//! hold what it has lost to damage. An archive should also hold every height from its first.

use std::ops::RangeInclusive;

use tidewater_types::Height;

use crate::catalogue::Catalogue;
use crate::index::Run;
use crate::{Retention, StoreReader};

/// The most heights that are named at once.
const AT_ONCE: u64 = 256;
/// A part is named for this many steps after the last height came. That outlasts the validator's
/// wait for the part before it, so none is passed over.
const STEPS_IN_A_TURN: u32 = 5;

impl StoreReader {
    /// The heights that the folder should hold and cannot read, as runs in rising order. It reads
    /// no file, so damage counts from when a start, a reader or the scrubber has met it.
    pub fn lacking(&self, retention: Retention) -> Vec<RangeInclusive<Height>> {
        let lacking = self.0.catalogue.lock().lacking(retention);
        lacking.into_iter().map(|run| Height(run.first)..=Height(run.last)).collect()
    }
}

impl Catalogue {
    pub(crate) fn lacking(&self, retention: Retention) -> Vec<Run> {
        let mut lacking = Run::covering(self.damaged.iter().copied());
        if let Some(Height(from)) = retention.archive_from() {
            lacking.extend(&self.gaps);
            lacking.iter_mut().for_each(|run| run.first = run.first.max(from));
            lacking.retain(|run| run.first <= run.last);
            lacking.sort_by_key(|run| run.first);
            lacking.dedup_by(|next, kept| kept.absorb(*next));
        }
        lacking
    }
}

/// Round robin over the gaps, which stays wherever heights are coming.
///
/// Peers prune while a gap is filled, and a gap may have millions of heights that nobody holds. So
/// the newest gap goes first, and none is walked through. Each is tried at its bottom, which is
/// pruned next, then at its top, which is pruned last, and then somewhere inside. Heights that come
/// from inside split the gap, and so give it new ends.
#[derive(Default)]
pub(crate) struct Turns {
    turn: usize,
    laps: u64,
    /// How many heights were lacking at the last step, and for how many steps of this turn.
    lacked: u64,
    idle_steps: u32,
}

impl Turns {
    /// The part of the `gaps` to ask for now, when `lacked` heights are lacking in all.
    pub(crate) fn next(&mut self, gaps: &[Run], lacked: u64) -> Option<Run> {
        self.idle_steps = if lacked == self.lacked { self.idle_steps + 1 } else { 0 };
        if lacked > std::mem::replace(&mut self.lacked, lacked) {
            self.turn = 0;
        } else if self.idle_steps == STEPS_IN_A_TURN {
            (self.turn, self.idle_steps) = (self.turn + 1, 0);
        }
        let parts = |lap| gaps.iter().rev().flat_map(move |gap| parts_of(*gap, lap));
        parts(self.laps).nth(self.turn).or_else(|| {
            (self.turn, self.laps) = (0, self.laps + 1);
            parts(self.laps).next()
        })
    }
}

fn parts_of(gap: Run, lap: u64) -> Vec<Run> {
    if gap.len() <= AT_ONCE {
        return vec![gap];
    }
    let top = gap.len() - AT_ONCE;
    // The van der Corput sequence: a half, a quarter, three quarters, an eighth, and so on.
    let inside = ((u128::from((lap + 1).reverse_bits()) * u128::from(top)) >> u64::BITS) as u64;
    let part = |offset| Run { first: gap.first + offset, last: gap.first + offset + AT_ONCE - 1 };
    [0, top, inside].map(part).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many steps it takes to fetch the part of the `gaps` that peers hold.
    fn steps_to_fetch(gaps: &[(u64, u64)], held: RangeInclusive<u64>) -> u64 {
        let mut gaps = Vec::from_iter(gaps.iter().map(|&(first, last)| Run { first, last }));
        let (mut turns, mut left, mut steps) = (Turns::default(), held.clone().count() as u64, 0);
        while left > 0 && steps < 10_000 {
            let part = turns.next(&gaps, gaps.iter().map(|gap| gap.len()).sum()).unwrap();
            let (first, last) = (part.first.max(*held.start()), part.last.min(*held.end()));
            if first <= last {
                let at = gaps.iter().position(|gap| gap.contains(first)).unwrap();
                let rest =
                    [Run { last: first - 1, ..gaps[at] }, Run { first: last + 1, ..gaps[at] }];
                gaps.splice(at..=at, rest.into_iter().filter(|run| run.first <= run.last));
                left -= last + 1 - first;
            }
            steps += 1;
        }
        steps
    }

    #[test]
    fn millions_of_heights_that_nobody_holds_do_not_delay_those_that_peers_still_have() {
        const M: u64 = 1_000_000;
        assert_eq!(steps_to_fetch(&[(1, 3 * M), (4 * M, 4 * M + 70)], 4 * M..=4 * M + 70), 1);
        assert!(steps_to_fetch(&[(1, 3 * M)], 3 * M - 1000..=3 * M) < 15);
        assert!(steps_to_fetch(&[(7, 7), (M, 3 * M)], 7..=7) < 30);
        assert!(steps_to_fetch(&[(1, M)], M / 10..=M / 5) < 1000);
    }
}
