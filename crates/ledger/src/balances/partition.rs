//! Sole access to every n-th shard, so that threads write and hash side by side without locks.
//!
//! Shards are dealt out in turn because a batch keeps mostly to its own venue's accounts, which
//! tend to be neighbours: spans of accounts would leave all its work to one thread.

use ndarray::ArrayViewMut1;
use tidewater_types::state::layout;
use tidewater_types::{AccountId, Digest, Domain};

use super::shard::{self, Changes, Shard};
use crate::hashing::{Hasher, LANES};
use crate::{prefetch, prefetch_to_write};

/// Leaves that are hashed up to their shards' roots together. Their parents fit in a core's cache.
const LEAVES_AT_ONCE: usize = 2048;

/// How shards are dealt to some number of partitions.
#[derive(Clone, Copy, Debug)]
pub struct Partitioning {
    count: u32,
    /// 2^32 / `count`, rounded up: exact for 20-bit shard numbers, and cheaper than dividing.
    reciprocal: u64,
}

impl Partitioning {
    /// The most partitions that there can be.
    pub const MAX: usize = 256;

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

    pub(super) fn count(self) -> usize {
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
    /// The new root of each that was.
    pub roots: Vec<(u32, Digest)>,
    pending: Vec<Pending>,
}

/// A cell that is to be hashed.
#[derive(Clone, Copy, PartialEq)]
struct Pending {
    row: u32,
    cell: u32,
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
        self.changes[row].add(&mut self.shards[row], account, delta, &mut self.work.listed)
    }

    #[inline]
    fn row(&self, shard: usize) -> usize {
        let (partition, row) = self.partitioning.deal(shard);
        debug_assert_eq!(partition, self.index);
        row
    }

    /// Hashes every written leaf and the nodes above it, up to its shard's root.
    ///
    /// It goes a level at a time across many shards, which keeps the SIMD lanes full.
    pub fn rehash(&mut self, hasher: Hasher) {
        for &shard in &self.work.listed {
            prefetch(&self.changes[self.row(shard as usize)]);
        }
        while !self.work.listed.is_empty() {
            while self.work.pending.len() < LEAVES_AT_ONCE
                && let Some(shard) = self.work.listed.pop()
            {
                let row = self.row(shard as usize);
                self.changes[row].drain(|cell| {
                    self.work.pending.push(Pending { row: row as u32, cell: cell as u32 });
                });
            }
            self.hash_level(hasher, layout::BALANCES);
            for _ in 1..shard::DEPTH {
                self.hash_level(hasher, layout::NODE);
            }
            self.hash_roots(hasher);
        }
    }

    /// Stores the digest of each pending cell in its parent, and makes the parents pending.
    fn hash_level(&mut self, hasher: Hasher, domain: Domain) {
        let pending = self.work.pending.as_mut_slice();
        let (mut parents, mut last_parent) = (0, None);
        for start in (0..pending.len()).step_by(LANES) {
            for &Pending { row, cell } in pending.iter().skip(start + LANES).take(LANES) {
                let shard = &self.shards[row as usize];
                for cell in [&shard[cell as usize], &shard[shard::parent(cell as usize).0]] {
                    prefetch(&cell[0]);
                    prefetch(&cell[64]);
                }
            }
            let group = start..pending.len().min(start + LANES);
            let digests = hash(hasher, domain, &self.shards, &pending[group.clone()]);
            for (at, digest) in group.zip(&digests) {
                let Pending { row, cell } = pending[at];
                let (cell, slot) = shard::parent(cell as usize);
                self.shards[row as usize][cell].as_chunks_mut().0[slot] = *digest;
                let parent = Pending { row, cell: cell as u32 };
                parents += usize::from(last_parent.replace(parent) != Some(parent));
                pending[parents - 1] = parent;
            }
        }
        self.work.pending.truncate(parents);
    }

    fn hash_roots(&mut self, hasher: Hasher) {
        let number = |top: &Pending| top.row * self.partitioning.count + self.index as u32;
        for group in self.work.pending.chunks(LANES) {
            let roots = hash(hasher, layout::NODE, &self.shards, group).map(Digest);
            self.work.roots.extend(group.iter().map(number).zip(roots));
        }
        self.work.pending.clear();
    }
}

#[inline]
fn hash(
    hasher: Hasher,
    domain: Domain,
    shards: &ArrayViewMut1<'_, Shard>,
    group: &[Pending],
) -> [[u8; 32]; LANES] {
    let cell = |at: &Pending| &shards[at.row as usize][at.cell as usize];
    hasher.hash(domain, group.iter().map(cell))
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
