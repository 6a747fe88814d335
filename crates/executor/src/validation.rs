//! The second step: one partition's versions are applied in order, in place, and its reads checked.
//!
//! Wrong guesses are applied too. Deltas add up modulo 2^64 in any order, so repair takes them
//! back.

use tidewater_ledger::{Partition, each_line, prefetch};
use tidewater_types::AccountId;

use crate::speculation::Run;

/// Versions between a prefetch and its use.
const PREFETCH_DISTANCE: usize = 24;
/// How much of a lane is asked for at the start. The processor follows a longer one by itself.
const LANE_HEAD_LINES: usize = 32;

/// What one thread found in one partition. Aligned, so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Findings {
    /// The accounts of the reads that did not hold.
    pub doubted: Vec<AccountId>,
    /// For each version, the balance just before it if every guess in the window was right.
    seen: Vec<u64>,
    /// Where each run's part of `seen` starts.
    starts: Vec<usize>,
}

impl Findings {
    /// Forgets the last window, and applies lane `index` of every run.
    pub fn validate(&mut self, runs: &[Run], index: usize, partition: &mut Partition<'_>) {
        let lanes = runs.iter().map(|run| &run.lanes[index]);
        lanes.clone().for_each(prefetch);
        lanes.clone().flat_map(|lane| each_line(lane).take(LANE_HEAD_LINES)).for_each(prefetch);
        let mut coming = lanes.clone().flatten().map(|version| version.account);
        coming.by_ref().take(PREFETCH_DISTANCE).for_each(|account| partition.prefetch(account));
        self.doubted.clear();
        self.seen.clear();
        self.starts.clear();
        for lane in lanes {
            self.starts.push(self.seen.len());
            self.seen.extend(lane.iter().map(|version| {
                if let Some(account) = coming.next() {
                    partition.prefetch(account);
                }
                let before = partition.add(version.account, version.delta());
                if !version.allows(before) && self.doubted.last() != Some(&version.account) {
                    self.doubted.push(version.account);
                }
                before
            }));
        }
    }

    /// Starts loading what [`Self::seen`] looks at first.
    pub fn prefetch(&self) {
        each_line(&self.starts).for_each(prefetch);
    }

    /// The balance that the version in `slot` of the lane of `run` saw.
    #[inline]
    pub fn seen(&self, run: usize, slot: u32) -> &u64 {
        &self.seen[self.starts[run] + slot as usize]
    }
}
