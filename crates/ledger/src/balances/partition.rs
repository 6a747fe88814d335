//! Sole access to consecutive shards, so that threads write and hash side by side without locks.

use tidewater_types::state::layout::{self, ARITY};
use tidewater_types::{AccountId, Digest, Domain};

use super::shard::{self, CELLS, Changes, SHARD_ACCOUNTS};
use crate::hashing::{Cell, Hasher, LANES};
use crate::prefetch;

/// The balances of consecutive shards. Every account that it reads or writes must be one of theirs.
pub struct Partition<'a> {
    pub(super) first_account: usize,
    pub(super) cells: &'a mut [Cell],
    pub(super) changes: &'a mut [Changes],
    /// Room for the cells to be hashed, kept from one root to the next.
    pub(super) pending: &'a mut Vec<u32>,
}

impl Partition<'_> {
    /// The balance of `account`.
    #[inline]
    pub fn get(&self, account: AccountId) -> u64 {
        let word = shard::word(account.index() - self.first_account);
        u64::from_le_bytes(self.cells.as_flattened().as_chunks().0[word])
    }

    /// Starts loading the balance of `account`.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        let word = shard::word(account.index() - self.first_account);
        if let Some(word) = self.cells.as_flattened().as_chunks::<8>().0.get(word) {
            prefetch(word);
        }
    }

    /// Adds `delta` modulo 2^64, so that a wrong guess can always be taken back exactly. Returns
    /// the balance before.
    #[inline]
    pub fn add(&mut self, account: AccountId, delta: i64) -> u64 {
        let index = account.index() - self.first_account;
        let word = &mut self.cells.as_flattened_mut().as_chunks_mut().0[shard::word(index)];
        let before = u64::from_le_bytes(*word);
        *word = before.wrapping_add_signed(delta).to_le_bytes();

        let changes = &mut self.changes[index / SHARD_ACCOUNTS];
        changes.mark_if(delta != 0, index);
        if let Some(overwritten) = &mut changes.overwritten {
            overwritten.entry(account).or_insert(before);
        }
        before
    }

    /// Hashes every written leaf and the nodes above it, up to its shard's root.
    ///
    /// It goes a level at a time across all its shards, which keeps the SIMD lanes full.
    pub fn rehash(&mut self, hasher: Hasher) {
        self.pending.clear();
        for (shard, changes) in self.changes.iter_mut().enumerate() {
            changes.drain(|cell| self.pending.push((shard * CELLS + cell) as u32));
        }
        self.hash_level(hasher, layout::BALANCES);
        for _ in 1..shard::DEPTH {
            self.hash_level(hasher, layout::NODE);
        }
        for group in self.pending.chunks(LANES) {
            for (&top, root) in group.iter().zip(hash(hasher, layout::NODE, self.cells, group)) {
                self.changes[top as usize / CELLS].root = Digest(root);
            }
        }
    }

    /// Stores the digest of each pending cell in its parent, and makes the parents pending.
    fn hash_level(&mut self, hasher: Hasher, domain: Domain) {
        let pending = self.pending.as_mut_slice();
        let mut parents = 0;
        let mut last_parent = usize::MAX;
        for start in (0..pending.len()).step_by(LANES) {
            for &coming in pending.iter().skip(start + LANES).take(LANES) {
                warm(&self.cells[coming as usize]);
                warm(&self.cells[parent(coming).0]);
            }
            let group = start..pending.len().min(start + LANES);
            let digests = hash(hasher, domain, self.cells, &pending[group.clone()]);
            for (at, digest) in group.zip(&digests) {
                let (parent, slot) = parent(pending[at]);
                self.cells[parent].as_chunks_mut().0[slot % ARITY] = *digest;
                parents += usize::from(parent != last_parent);
                pending[parents - 1] = parent as u32;
                last_parent = parent;
            }
        }
        self.pending.truncate(parents);
    }
}

/// [`shard::parent`], counting cells from the start of the partition.
#[inline]
fn parent(cell: u32) -> (usize, usize) {
    let within = cell % CELLS as u32;
    let (parent, slot) = shard::parent(within as usize);
    ((cell - within) as usize + parent, slot)
}

#[inline]
fn warm(cell: &Cell) {
    prefetch(&cell[0]);
    prefetch(&cell[64]);
}

#[inline]
fn hash(hasher: Hasher, domain: Domain, cells: &[Cell], group: &[u32]) -> [[u8; 32]; LANES] {
    let mut inputs = [&cells[0]; LANES];
    for (input, &cell) in inputs.iter_mut().zip(group) {
        *input = &cells[cell as usize];
    }
    hasher.hash(domain, &inputs[..group.len()])
}
