//! Hashing the shards that were written, on several threads, by work stealing.
//!
//! A block's writes fall unevenly on the partitions, and cores differ in speed. So each thread
//! queues its own partition's shards, which it has cached, and hashes them from the heaviest down.
//! When it has none left it takes the lightest of another's.
//!
//! Invariant: a thread ends only when its own queue is empty, so every shard is hashed.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ndarray::{ArrayViewMut1, Axis};
use tidewater_types::state::layout;
use tidewater_types::{Digest, Domain};

use super::partition::{Partition, Partitioning, Worklist};
use super::shard::{self, Changes, Shard};
use crate::hashing::{Hasher, LANES};
use crate::prefetch;

/// The most leaves that are hashed up to their shards' roots together, give or take a shard. Their
/// parents fit in a core's cache.
const MOST_LEAVES: usize = 2048;
/// The fewest. Below this, too many of the SIMD lanes would be empty.
const FEWEST_LEAVES: usize = 32;

/// The written shards that no thread has begun to hash.
pub(super) struct Backlog<'a> {
    /// One for each partition.
    queues: Vec<Queue<'a>>,
    /// A bit for each queue that has shards. It is only a hint to thieves.
    stocked: AtomicU64,
}

/// Aligned, so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Queue<'a>(Mutex<Queued<'a>>);

#[derive(Default)]
struct Queued<'a> {
    shards: VecDeque<Written<'a>>,
    leaves: usize,
}

/// Sole access to a shard that is to be hashed.
struct Written<'a> {
    number: u32,
    leaves: u32,
    shard: &'a mut Shard,
    changes: &'a mut Changes,
}

/// A cell that is to be hashed, in one of the shards that a thread has taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pending {
    taken: u32,
    cell: u32,
}

impl<'a> Backlog<'a> {
    pub(super) fn new(partitioning: Partitioning) -> Self {
        let queues = (0..partitioning.count()).map(|_| Queue::default()).collect();
        Self { queues, stocked: AtomicU64::new(0) }
    }

    fn stock(&self, own: usize, mut shards: Vec<Written<'a>>) {
        if self.queues.len() > 1 {
            shards.sort_unstable_by_key(|written| Reverse(written.leaves));
        }
        let leaves = shards.iter().map(|written| written.leaves as usize).sum();
        *self.queues[own].0.lock().expect(POISONED) = Queued { shards: shards.into(), leaves };
        self.stocked.fetch_or(1 << own, Relaxed);
    }

    /// Takes about half of what is left in one queue, so that portions shrink towards the end and
    /// the threads finish together.
    fn take(&self, from: usize, own: usize, taken: &mut Vec<Written<'a>>) {
        let mut queued = self.queues[from].0.lock().expect(POISONED);
        let share = queued.leaves / self.queues.len().min(2);
        let (wanted, mut leaves) = (share.clamp(FEWEST_LEAVES, MOST_LEAVES), 0);
        let end = if from == own { VecDeque::pop_front } else { VecDeque::pop_back };
        while leaves < wanted
            && let Some(written) = end(&mut queued.shards)
        {
            leaves += written.leaves as usize;
            taken.push(written);
        }
        queued.leaves -= leaves;
        if queued.shards.is_empty() {
            self.stocked.fetch_and(!(1 << from), Relaxed);
        }
    }

    /// The next queue after `own` that has shards, going round.
    fn victim(&self, own: usize) -> Option<usize> {
        let stocked = self.stocked.load(Relaxed).rotate_right(own as u32);
        (stocked != 0).then(|| (own + stocked.trailing_zeros() as usize) % Partitioning::MAX)
    }
}

const POISONED: &str = "another thread panicked while it held a queue of shards";

impl<'a> Partition<'a> {
    /// Moves its written shards to `backlog`, which leaves the partition empty.
    pub(super) fn offer(&mut self, backlog: &Backlog<'a>) {
        backlog.stock(self.index, self.take_written());
    }

    /// Hashes written leaves and the nodes above them, up to their shards' roots, until none of
    /// this partition's is left in `backlog`, nor any other's.
    pub(super) fn rehash(&mut self, backlog: &Backlog<'a>, hasher: Hasher, span_shards: usize) {
        let own = self.index;
        self.work.roots.resize_with(self.partitioning.count(), Vec::new);
        self.work.roots.iter_mut().for_each(Vec::clear);
        let (mut taken, mut from) = (Vec::new(), Some(own));
        while let Some(queue) = from {
            backlog.take(queue, own, &mut taken);
            if taken.is_empty() {
                from = backlog.victim(own);
            } else {
                hash_shards(&mut taken, self.work, hasher, span_shards);
                taken.clear();
            }
        }
    }

    fn take_written(&mut self) -> Vec<Written<'a>> {
        for &shard in &self.work.listed {
            prefetch(&self.changes[self.row(shard as usize)]);
        }
        self.work.listed.sort_unstable();
        let Self { partitioning, shards, changes, work, .. } = self;
        let mut passed = 0;
        let written = |number: u32| {
            let row = partitioning.deal(number as usize).1;
            let skipped = row - std::mem::replace(&mut passed, row + 1);
            let (shard, changes) = (split_off(shards, skipped), split_off(changes, skipped));
            Written { number, leaves: changes.dirty_leaves() as u32, shard, changes }
        };
        work.listed.drain(..).map(written).collect()
    }
}

/// Takes the item at `index`, and leaves only those after it.
fn split_off<'a, T>(items: &mut ArrayViewMut1<'a, T>, index: usize) -> &'a mut T {
    let all = std::mem::replace(items, ArrayViewMut1::from(&mut []));
    let (front, rest) = all.split_at(Axis(0), index + 1);
    *items = rest;
    front.index_axis_move(Axis(0), index).into_scalar()
}

/// Goes a level at a time across all of `taken`, which keeps the SIMD lanes full.
fn hash_shards(taken: &mut [Written<'_>], work: &mut Worklist, hasher: Hasher, span_shards: usize) {
    let Worklist { pending, roots, .. } = work;
    for (written, taken) in taken.iter_mut().zip(0..) {
        written.changes.drain(|cell| pending.push(Pending { taken, cell: cell as u32 }));
    }
    hash_level(taken, pending, hasher, layout::BALANCES);
    for _ in 1..shard::DEPTH {
        hash_level(taken, pending, hasher, layout::NODE);
    }
    for group in pending.chunks(LANES) {
        let digests = hash(taken, group, hasher, layout::NODE).map(Digest);
        for (number, root) in group.iter().map(|top| taken[top.taken as usize].number).zip(digests)
        {
            roots[number as usize / span_shards].push((number, root));
        }
    }
    pending.clear();
}

/// Stores the digest of each pending cell in its parent, and makes the parents pending.
fn hash_level(
    shards: &mut [Written<'_>],
    pending: &mut Vec<Pending>,
    hasher: Hasher,
    domain: Domain,
) {
    let (mut parents, mut last_parent) = (0, None);
    prefetch_group(shards, pending, 0);
    for start in (0..pending.len()).step_by(LANES) {
        prefetch_group(shards, pending, start + LANES);
        let group = start..pending.len().min(start + LANES);
        let digests = hash(shards, &pending[group.clone()], hasher, domain);
        for (at, digest) in group.zip(&digests) {
            let Pending { taken, cell } = pending[at];
            let (cell, slot) = shard::parent(cell as usize);
            shards[taken as usize].shard[cell].as_chunks_mut().0[slot] = *digest;
            let parent = Pending { taken, cell: cell as u32 };
            parents += usize::from(last_parent.replace(parent) != Some(parent));
            pending[parents - 1] = parent;
        }
    }
    pending.truncate(parents);
}

#[inline(always)]
fn prefetch_group(shards: &[Written<'_>], pending: &[Pending], start: usize) {
    for &Pending { taken, cell } in pending.iter().skip(start).take(LANES) {
        let shard = &*shards[taken as usize].shard;
        for cell in [&shard[cell as usize], &shard[shard::parent(cell as usize).0]] {
            prefetch(&cell[0]);
            prefetch(&cell[64]);
        }
    }
}

#[inline]
fn hash(
    shards: &[Written<'_>],
    group: &[Pending],
    hasher: Hasher,
    domain: Domain,
) -> [[u8; 32]; LANES] {
    hasher.hash(domain, group.iter().map(|at| &shards[at.taken as usize].shard[at.cell as usize]))
}
