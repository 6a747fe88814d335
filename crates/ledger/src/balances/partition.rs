//! Sole access to every n-th shard, so that threads write and hash side by side without locks.
//!
//! Shards are dealt out in turn because a batch keeps mostly to its own venue's accounts, which
//! tend to be neighbours: spans of accounts would leave all its work to one thread.

use ndarray::ArrayViewMut1;
use tidewater_types::{AccountId, Digest};

use super::deltas::Deltas;
use super::rehash::Pending;
use super::shard::{self, Changes, Shard};
use crate::prefetch_to_write;

/// How shards are dealt to some number of partitions.
#[derive(Clone, Copy, Debug)]
pub struct Partitioning {
    count: u32,
    /// 2^32 / `count`, rounded up: exact for 20-bit shard numbers, and cheaper than dividing.
    reciprocal: u64,
}

impl Partitioning {
    /// The most partitions that there can be: a set of them is one word.
    pub const MAX: usize = 64;

    /// Deals to `count` partitions, from 1 to [`Self::MAX`].
    pub fn new(count: usize) -> Self {
        assert!((1..=Self::MAX).contains(&count));
        Self { count: count as u32, reciprocal: (1u64 << 32).div_ceil(count as u64) }
    }

    /// The partition that holds `account`.
    #[inline]
    pub fn of(self, account: AccountId) -> usize {
        self.deal(shard::number(account)).0
    }

    #[inline]
    pub(crate) fn count(self) -> usize {
        self.count as usize
    }

    /// A shard's partition, and its row there.
    #[inline]
    pub(super) fn deal(self, shard: usize) -> (usize, usize) {
        let row = ((shard as u64 * self.reciprocal) >> 32) as usize;
        (shard - row * self.count(), row)
    }
}

/// A partition's buffers, kept from one block to the next.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Worklist {
    /// Shards that may have been written since the last root.
    pub listed: Vec<u32>,
    /// The new root of each shard that this partition's thread last hashed, by span of the tree above.
    pub roots: Vec<Vec<(u32, Digest)>>,
    pub pending: Vec<Pending>,
    /// While an [`crate::Undo`] is made, what has been added to each balance.
    pub undo: Option<Deltas>,
}

impl Worklist {
    #[inline(always)]
    pub fn note(&mut self, account: AccountId, delta: i64) {
        if let Some(undo) = &mut self.undo {
            undo.note(account, delta);
        }
    }
}

/// Some of the balances. Every account that it is given must be one of its own.
pub struct Partition<'a> {
    pub(super) index: usize,
    pub(super) partitioning: Partitioning,
    pub(super) shards: ArrayViewMut1<'a, Shard>,
    pub(super) changes: ArrayViewMut1<'a, Changes>,
    pub(super) work: &'a mut Worklist,
}

impl Partition<'_> {
    /// Starts loading all that [`Self::add`] will touch.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        let row = self.row(shard::number(account));
        prefetch_to_write(shard::balance(&self.shards[row], account));
        prefetch_to_write(&self.changes[row]);
    }

    /// [`crate::Balances::add`].
    #[inline(always)]
    pub fn add(&mut self, account: AccountId, delta: i64) -> u64 {
        let row = self.row(shard::number(account));
        self.work.note(account, delta);
        self.changes[row].add(&mut self.shards[row], account, delta, &mut self.work.listed)
    }

    #[inline]
    pub(super) fn row(&self, shard: usize) -> usize {
        let (partition, row) = self.partitioning.deal(shard);
        debug_assert_eq!(partition, self.index);
        row
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reciprocal_divides_exactly() {
        let last = shard::number(AccountId(u32::MAX));
        for count in 1..=Partitioning::MAX {
            let partitioning = Partitioning::new(count);
            for shard in (0..1000).chain(last - 1000..=last) {
                assert_eq!(partitioning.deal(shard), (shard % count, shard / count));
            }
        }
    }
}
