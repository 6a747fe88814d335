//! Every account's balance, in one dense array that is also the bottom of the balance tree.
//!
//! Address space for all the accounts that the genesis allows is reserved at the start, so the
//! array grows without moving until a decree has allowed more and they are all in use. The kernel
//! supplies it as zeros, which is both an empty account and the digest of an empty subtree.

mod deltas;
mod partition;
mod rehash;
mod shard;

use std::ops::Range;

use memmap2::{MmapMut, MmapOptions};
use ndarray::ArrayViewMut2;
use tidewater_types::state::layout::{BALANCE_DEPTH, LEAF_ACCOUNTS};
use tidewater_types::{AccountId, Digest};

pub(crate) use self::deltas::Delta;
use self::deltas::Deltas;
use self::partition::Worklist;
pub use self::partition::{Partition, Partitioning};
use self::rehash::Backlog;
pub use self::shard::SHARD_ACCOUNTS;
use self::shard::{Changes, Frozen, Shard};
use crate::hashing::Cell;
use crate::tree::{self, Span, Tree};
use crate::{Hasher, OneThread, Threads, each_line, prefetch, prefetch_to_write};

/// With fewer accounts than this, huge pages would mostly be waste.
const WORTH_HUGE_PAGES: usize = 1 << 18;

/// The balances, and their tree.
pub struct Balances {
    memory: Memory,
    count: usize,
    /// One for each shard in use, and perhaps some more.
    changes: Vec<Changes>,
    /// The tree above the shards' roots.
    top: Tree,
    /// One for each partition.
    work: Vec<Worklist>,
}

/// What [`Balances::split_off`] has set aside.
pub(crate) struct SplitOff {
    count: usize,
    shards: Vec<Shard>,
    top: Tree,
}

/// Consecutive shards, which one thread can fill while others fill theirs.
pub(crate) struct Stretch<'a>(&'a mut [Shard]);

impl Stretch<'_> {
    /// Copies all of `hashed`, whose root is fresh, and gives the roots of its shards.
    pub(crate) fn fill(self, hashed: &Balances) -> Vec<Digest> {
        let shards = &hashed.memory.shards()[..hashed.count.div_ceil(SHARD_ACCOUNTS)];
        self.0[..shards.len()].copy_from_slice(shards);
        (0..shards.len()).map(|nth| hashed.top.node(0, nth)).collect()
    }
}

struct Memory(MmapMut);

impl Memory {
    fn reserve(capacity: usize, expected: usize) -> Self {
        let shards = capacity.div_ceil(SHARD_ACCOUNTS) + Partitioning::MAX;
        let memory = (MmapOptions::new().len(shards * size_of::<Shard>()).no_reserve_swap())
            .map_anon()
            .expect("no address space for the accounts; raise `ulimit -v`, or allow overcommit");
        if expected >= WORTH_HUGE_PAGES {
            // Without huge pages everything is slower, and just as right.
            #[cfg(target_os = "linux")]
            let _ = memory.advise(memmap2::Advice::HugePage);
        }
        Self(memory)
    }

    #[inline]
    fn shards(&self) -> &[Shard] {
        self.0.as_chunks().0.as_chunks().0
    }

    #[inline]
    fn shards_mut(&mut self) -> &mut [Shard] {
        self.0.as_chunks_mut().0.as_chunks_mut().0
    }
}

impl Balances {
    /// No accounts yet, and room for `capacity`. About `expected` will be in use.
    pub(crate) fn reserve(capacity: usize, expected: usize) -> Self {
        Self {
            memory: Memory::reserve(capacity, expected),
            count: 0,
            changes: Vec::new(),
            top: Tree::new(BALANCE_DEPTH - shard::DEPTH),
            work: vec![Worklist::default()],
        }
    }

    /// The balance of `account`, which exists.
    #[inline]
    pub fn get(&self, account: AccountId) -> u64 {
        u64::from_le_bytes(*shard::balance(&self.memory.shards()[shard::number(account)], account))
    }

    /// Starts loading the balance of `account`, which need not exist.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        if let Some(shard) = self.memory.shards().get(shard::number(account)) {
            prefetch(shard::balance(shard, account));
        }
    }

    /// The same if `wanted`, which no branch could predict.
    #[inline]
    pub fn prefetch_if(&self, wanted: bool, account: AccountId) {
        if let Some(shard) = self.memory.shards().get(shard::number(account)) {
            let balance = shard::balance(shard, account);
            prefetch(std::hint::select_unpredictable(wanted, balance, &[0; 8]));
        }
    }

    /// Starts loading all that [`Self::add`] will touch for `account`, which need not exist.
    #[inline]
    pub fn prefetch_to_add(&self, account: AccountId) {
        let number = shard::number(account);
        if let Some((shard, changes)) =
            self.memory.shards().get(number).zip(self.changes.get(number))
        {
            prefetch_to_write(shard::balance(shard, account));
            prefetch_to_write(changes);
        }
    }

    /// Adds `delta` to `account`, which exists, and returns its balance before. The sum is modulo
    /// 2^64, so that deltas can be added in any order and a wrong guess can be taken back exactly.
    #[inline(always)]
    pub fn add(&mut self, account: AccountId, delta: i64) -> u64 {
        let number = shard::number(account);
        let shard = &mut self.memory.shards_mut()[number];
        self.work[0].note(account, delta);
        self.changes[number].add(shard, account, delta, &mut self.work[0].listed)
    }

    /// All the balances, in parts that can be written side by side.
    pub fn partitions(&mut self, partitioning: Partitioning) -> Vec<Partition<'_>> {
        let count = partitioning.count();
        let rows = self.count.div_ceil(SHARD_ACCOUNTS).div_ceil(count);
        grow(&mut self.changes, rows * count);
        grow(&mut self.work, count);
        if self.work[0].undo.is_some() {
            self.begin_undo();
        }
        let shards = columns(self.memory.shards_mut(), rows, count);
        let parts = shards.zip(columns(&mut self.changes, rows, count)).zip(&mut self.work);
        let partition = |(index, ((shards, changes), work))| Partition {
            index,
            partitioning,
            shards,
            changes,
            work,
        };
        parts.enumerate().map(partition).collect()
    }

    /// The root of the balance tree. Each partition's thread hashes shards up to their roots, and
    /// then each thread hashes a span of the tree above those. Each first does its `chores`.
    pub(crate) fn root_beside(
        &mut self,
        threads: &mut impl Threads,
        partitioning: Partitioning,
        hasher: Hasher,
        chores: impl Fn(usize) + Sync,
    ) -> Digest {
        let shards = self.count.div_ceil(SHARD_ACCOUNTS);
        let span_shards = Tree::span_leaves(shards, partitioning.count());
        self.deal_listed(partitioning);
        {
            let backlog = Backlog::new(partitioning);
            threads.each(&mut self.partitions(partitioning), |index, partition| {
                partition.offer(&backlog);
                chores(index);
                partition.rehash(&backlog, hasher, span_shards);
            });
        }
        let (mut spans, work) =
            (self.top.spans(shards, span_shards), &self.work[..partitioning.count()]);
        threads.each(&mut spans, |index, span| {
            let lanes = work.iter().filter_map(|work| work.roots.get(index));
            lanes.clone().for_each(prefetch);
            lanes.clone().flat_map(|lane| each_line(lane)).for_each(prefetch);
            span.update(lanes.flatten());
        });
        let changed = spans.into_iter().flat_map(Span::into_changed).collect();
        self.top.root_above_spans(changed)
    }

    /// Moves each listed shard to the list of its partition, however it was dealt when written.
    fn deal_listed(&mut self, partitioning: Partitioning) {
        grow(&mut self.work, partitioning.count());
        self.work.iter().flat_map(|work| each_line(&work.listed)).for_each(prefetch);
        for index in 0..self.work.len() {
            let mut listed = std::mem::take(&mut self.work[index].listed);
            let owner = |shard: u32| partitioning.deal(shard as usize).0;
            for stray in listed.extract_if(.., |shard| owner(*shard) != index) {
                self.work[owner(stray)].listed.push(stray);
            }
            self.work[index].listed = listed;
        }
    }

    /// The tree whose leaves are the shards' roots, as of the last root.
    pub(crate) fn top(&self) -> &Tree {
        &self.top
    }

    /// The leaf that holds `account`, and its path.
    pub(crate) fn prove(&self, account: AccountId) -> (Cell, Vec<Digest>) {
        let shard = &self.memory.shards()[shard::number(account)];
        let mut path = Vec::new();
        let mut cell = shard::leaf(account);
        while cell > 0 {
            let (parent, slot) = shard::parent(cell);
            path.extend(tree::siblings(&shard[parent], slot));
            cell = parent;
        }
        path.extend(self.top.path(shard::number(account)));
        (shard[shard::leaf(account)], path)
    }

    /// Adds `count` accounts that hold `balance` each.
    pub(crate) fn extend(&mut self, count: usize, balance: u64) {
        let mut accounts = self.count..self.count + count;
        self.grow_to(accounts.end);
        while !accounts.is_empty() {
            let first = AccountId(accounts.start as u32);
            let end = accounts.end.min((accounts.start + 1).next_multiple_of(LEAF_ACCOUNTS));
            let balances = shard::balances_mut(&mut self.memory.shards_mut()[shard::number(first)]);
            balances[first.index() % SHARD_ACCOUNTS..][..end - accounts.start]
                .fill(balance.to_le_bytes());
            self.changes[shard::number(first)].mark_if(true, first, &mut self.work[0].listed);
            accounts.start = end;
        }
    }

    /// Only a decree can allow more accounts than there is address space for.
    fn grow_to(&mut self, count: usize) {
        let shards = count.div_ceil(SHARD_ACCOUNTS);
        if shards + Partitioning::MAX > self.memory.shards().len() {
            let (mut larger, used) =
                (Memory::reserve(2 * count, count), ..self.count.div_ceil(SHARD_ACCOUNTS));
            larger.shards_mut()[used].copy_from_slice(&self.memory.shards()[used]);
            self.memory = larger;
        }
        self.count = count;
        grow(&mut self.changes, shards);
    }

    /// Notes every delta from now on, in whichever partition adds it.
    pub(crate) fn begin_undo(&mut self) {
        self.work.iter_mut().for_each(|work| _ = work.undo.get_or_insert_default());
    }

    pub(crate) fn end_undo(&mut self) -> Vec<Vec<Delta>> {
        let undos = self.work.iter_mut().filter_map(|work| work.undo.take());
        undos.flat_map(Deltas::into_chunks).collect()
    }

    pub(crate) fn rehash(&mut self) {
        self.root_beside(&mut OneThread, Partitioning::new(1), Hasher::fastest(), drop);
    }

    /// Keeps only the first `count` accounts. None may be written until [`Self::append`].
    pub(crate) fn split_off(&mut self, count: usize) -> SplitOff {
        self.rehash();
        let (kept, used) = (count / SHARD_ACCOUNTS, self.count.div_ceil(SHARD_ACCOUNTS));
        let first = kept * SHARD_ACCOUNTS;
        let rest = Vec::from_iter((first..count).map(|index| self.get(AccountId(index as u32))));
        let shards = self.memory.shards()[kept..used].to_vec();
        // An empty account has another digest than none, so these shards are hashed from nothing.
        self.memory.shards_mut()[kept..used].as_flattened_mut().fill([0; _]);
        let top = self.top.prefix(kept);
        let top = std::mem::replace(&mut self.top, top);
        let split_off = SplitOff { count: std::mem::replace(&mut self.count, first), shards, top };
        self.load(first, &rest);
        self.rehash();
        split_off
    }

    pub(crate) fn append(&mut self, SplitOff { count, shards, top }: SplitOff) {
        let kept = self.count / SHARD_ACCOUNTS;
        self.memory.shards_mut()[kept..][..shards.len()].copy_from_slice(&shards);
        (self.count, self.top) = (count, top);
    }

    /// From now on, remembers what each account held before its first write, or forgets all of that.
    pub(crate) fn set_frozen(&mut self, frozen: bool) {
        for changes in &mut self.changes[..self.count.div_ceil(SHARD_ACCOUNTS)] {
            changes.frozen = if frozen { Frozen::Logged(Vec::new()) } else { Frozen::No };
        }
    }

    /// Fills `out` with what `accounts`, which begin a shard, held when frozen, and forgets that.
    pub(crate) fn thaw(&mut self, accounts: Range<usize>, out: &mut Vec<u64>) {
        out.clear();
        for number in accounts.start / SHARD_ACCOUNTS..accounts.end.div_ceil(SHARD_ACCOUNTS) {
            std::mem::take(&mut self.changes[number].frozen)
                .thaw(&self.memory.shards()[number], out);
        }
        out.truncate(accounts.len());
    }

    /// Sets the accounts from `first`, which begins a shard, to all of `hashed`, whose root is fresh.
    /// It copies the digests too.
    pub(crate) fn copy_hashed(&mut self, first: usize, hashed: &Self) {
        self.grow_to(self.count.max(first + hashed.count));
        let roots = Stretch(&mut self.memory.shards_mut()[first / SHARD_ACCOUNTS..]).fill(hashed);
        self.set_roots(first, roots);
    }

    /// Makes room for `count` accounts, in stretches of `each`, which is a number of whole shards.
    pub(crate) fn stretches(&mut self, count: usize, each: usize) -> Vec<Stretch<'_>> {
        self.grow_to(count);
        let shards = &mut self.memory.shards_mut()[..count.div_ceil(SHARD_ACCOUNTS)];
        shards.chunks_mut(each / SHARD_ACCOUNTS).map(Stretch).collect()
    }

    /// Takes what [`Stretch::fill`] gave for the accounts from `first`.
    pub(crate) fn set_roots(&mut self, first: usize, roots: Vec<Digest>) {
        (first / SHARD_ACCOUNTS..).zip(roots).for_each(|(shard, root)| self.top.set(shard, root));
    }

    /// Hashes the tree above the shards that were [copied](Self::copy_hashed).
    pub(crate) fn finish_copying(&mut self) {
        self.top.root();
    }

    /// Sets the accounts from `first`, which begins a shard, adding any that are not there yet.
    pub(crate) fn load(&mut self, first: usize, balances: &[u64]) {
        self.grow_to(self.count.max(first + balances.len()));
        for (balances, number) in balances.chunks(SHARD_ACCOUNTS).zip(first / SHARD_ACCOUNTS..) {
            let stored = shard::balances_mut(&mut self.memory.shards_mut()[number]);
            stored.iter_mut().zip(balances).for_each(|(to, from)| *to = from.to_le_bytes());
            for offset in (0..balances.len()).step_by(LEAF_ACCOUNTS) {
                let account = AccountId((number * SHARD_ACCOUNTS + offset) as u32);
                self.changes[number].mark_if(true, account, &mut self.work[0].listed);
            }
        }
    }
}

fn grow<T: Default>(items: &mut Vec<T>, len: usize) {
    items.resize_with(len.max(items.len()), T::default);
}

/// Every `count`-th item, from each of the first `count`.
fn columns<T>(
    items: &mut [T],
    rows: usize,
    count: usize,
) -> impl Iterator<Item = ndarray::ArrayViewMut1<'_, T>> {
    let table = ArrayViewMut2::from_shape((rows, count), items).expect("there are spare items");
    table.into_axis_iter_mut(ndarray::Axis(1))
}
