//! Every account's balance, in one dense array that is also the bottom of the balance tree.
//!
//! Address space for all the accounts that can ever be opened is reserved at the start, so the array
//! grows without moving. The kernel supplies it as zeros, which is both an empty account and the
//! digest of an empty subtree.

mod partition;
mod shard;

use std::ops::Range;

use foldhash::HashMap;
use memmap2::{MmapMut, MmapOptions};
use tidewater_types::state::layout::{BALANCE_DEPTH, LEAF_ACCOUNTS};
use tidewater_types::{AccountId, Digest};

pub use self::partition::Partition;
pub use self::shard::SHARD_ACCOUNTS;
use self::shard::{CELLS, Changes};
use crate::hashing::Cell;
use crate::prefetch;
use crate::tree::{self, Tree};

/// Levels of the balance tree above the shards' roots.
pub(crate) const TOP_DEPTH: usize = BALANCE_DEPTH - shard::DEPTH;

/// The balances, and their tree.
pub struct Balances {
    memory: MmapMut,
    count: usize,
    changes: Vec<Changes>,
    top: Tree,
    /// Each partition's [`Partition::pending`].
    pending: Vec<Vec<u32>>,
}

impl Balances {
    /// No accounts yet, and room for `capacity`. About `expected` will be in use.
    pub(crate) fn reserve(capacity: usize, expected: usize) -> Self {
        let bytes = capacity.div_ceil(SHARD_ACCOUNTS).max(1) * shard::BYTES;
        let memory = (MmapOptions::new().len(bytes).no_reserve_swap().map_anon())
            .expect("no address space for the accounts; raise `ulimit -v`, or allow overcommit");
        if expected > 4 * SHARD_ACCOUNTS {
            // Without huge pages all is slower, but as right.
            #[cfg(target_os = "linux")]
            let _ = memory.advise(memmap2::Advice::HugePage);
        }
        let top = Tree::new(TOP_DEPTH);
        Self { memory, count: 0, changes: Vec::new(), top, pending: vec![Vec::new()] }
    }

    /// The balance of `account`, which exists.
    #[inline]
    pub fn get(&self, account: AccountId) -> u64 {
        u64::from_le_bytes(self.memory.as_chunks().0[shard::word(account.index())])
    }

    /// Starts loading the balance of `account`, which need not exist.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        if let Some(word) = self.memory.as_chunks::<8>().0.get(shard::word(account.index())) {
            prefetch(word);
        }
    }

    /// How many shards hold accounts.
    pub fn shard_count(&self) -> usize {
        self.changes.len()
    }

    /// Every shard, as one partition.
    #[inline]
    pub fn whole(&mut self) -> Partition<'_> {
        Partition {
            first_account: 0,
            cells: self.memory.as_chunks_mut().0,
            changes: &mut self.changes,
            pending: &mut self.pending[0],
        }
    }

    /// The shards in order, `shards_each` to a partition.
    pub fn partitions(&mut self, shards_each: usize) -> impl Iterator<Item = Partition<'_>> {
        let count = self.changes.len().div_ceil(shards_each);
        self.pending.resize_with(count.max(self.pending.len()), Vec::new);
        let cells = self.memory.as_chunks_mut().0.chunks_mut(shards_each * CELLS);
        let parts = cells.zip(self.changes.chunks_mut(shards_each)).zip(&mut self.pending);
        parts.enumerate().map(move |(index, ((cells, changes), pending))| Partition {
            first_account: index * shards_each * SHARD_ACCOUNTS,
            cells,
            changes,
            pending,
        })
    }

    /// Adds `count` accounts that hold `balance` each.
    pub(crate) fn extend(&mut self, count: usize, balance: u64) {
        let mut accounts = self.count..self.count + count;
        self.count = accounts.end;
        self.changes.resize_with(self.count.div_ceil(SHARD_ACCOUNTS), Changes::new);
        while !accounts.is_empty() {
            let end = accounts.end.min((accounts.start + 1).next_multiple_of(LEAF_ACCOUNTS));
            let words = &mut self.memory.as_chunks_mut().0[shard::word(accounts.start)..];
            words[..end - accounts.start].fill(balance.to_le_bytes());
            self.changes[accounts.start / SHARD_ACCOUNTS].mark(accounts.start);
            accounts.start = end;
        }
    }

    /// The root of the balance tree, once every partition has been rehashed.
    pub(crate) fn root(&mut self) -> Digest {
        for (shard, changes) in self.changes.iter().enumerate() {
            if self.top.node(0, shard) != changes.root {
                self.top.set(shard, changes.root);
            }
        }
        self.top.root()
    }

    pub(crate) fn shard_root(&self, shard: usize) -> Digest {
        self.changes[shard].root
    }

    /// The leaf that holds `account`, and its path.
    pub(crate) fn prove(&self, account: AccountId) -> (Cell, Vec<Digest>) {
        let shard = account.index() / SHARD_ACCOUNTS;
        let cells = &self.memory.as_chunks().0[shard * CELLS..];
        let leaf = shard::word(account.index() % SHARD_ACCOUNTS) / LEAF_ACCOUNTS;
        let mut path = Vec::new();
        let mut cell = leaf;
        while cell > 0 {
            let (parent, slot) = shard::parent(cell);
            path.extend(tree::siblings(&cells[parent], slot));
            cell = parent;
        }
        path.extend(self.top.path(shard));
        (cells[leaf], path)
    }

    /// From now on, remembers what each account held before its first write.
    pub(crate) fn freeze(&mut self) {
        for changes in &mut self.changes {
            changes.overwritten = Some(HashMap::default());
        }
    }

    /// Fills `out` with what one shard's `accounts` held when frozen, and stops remembering that.
    pub(crate) fn thaw(&mut self, accounts: Range<usize>, out: &mut Vec<u64>) {
        let words = &self.memory.as_chunks().0[shard::word(accounts.start)..][..accounts.len()];
        out.clear();
        out.extend(words.iter().copied().map(u64::from_le_bytes));
        let overwritten = self.changes[accounts.start / SHARD_ACCOUNTS].overwritten.take();
        for (account, balance) in overwritten.into_iter().flatten() {
            if let Some(slot) = out.get_mut(account.index() - accounts.start) {
                *slot = balance;
            }
        }
    }

    /// Counts `count` accounts as present. Each shard is then to be given by [`Self::copy_shard`].
    pub(crate) fn expect(&mut self, count: usize) {
        self.count = count;
        self.changes.resize_with(count.div_ceil(SHARD_ACCOUNTS), Changes::new);
    }

    /// Becomes a single shard, not yet hashed, that holds `balances`.
    pub(crate) fn load(&mut self, balances: &[u64]) {
        if balances.len() < self.count {
            self.memory.fill(0);
        }
        self.expect(balances.len());
        let words = &mut self.memory.as_chunks_mut().0[shard::word(0)..];
        words.iter_mut().zip(balances).for_each(|(word, balance)| *word = balance.to_le_bytes());
        (0..self.count).step_by(LEAF_ACCOUNTS).for_each(|account| self.changes[0].mark(account));
    }

    /// Takes the single, hashed shard of `source` as its own shard `shard`.
    pub(crate) fn copy_shard(&mut self, shard: usize, source: &Self) {
        const PAGE_BYTES: usize = 4096;
        let target = self.memory[shard * shard::BYTES..][..shard::BYTES].chunks_mut(PAGE_BYTES);
        for (target, source) in target.zip(source.memory.chunks(PAGE_BYTES)) {
            // Writing the zeros of a nearly empty shard would make the kernel supply them.
            if source.iter().any(|&byte| byte != 0) {
                target.copy_from_slice(source);
            }
        }
        self.changes[shard].root = source.changes[0].root;
    }
}
