//! Where things are in a shard: 65,536 balances, and the six levels of the tree above them.
//!
//! A shard is a heap of 128-byte cells. Cell 0 holds the children of the shard's root, cell `i` holds
//! the digests of cells `4i + 1` to `4i + 4`, and the last 4,096 cells are the balances themselves,
//! stored as they are hashed.

use foldhash::HashMap;
use tidewater_types::state::layout::{ARITY, LEAF_ACCOUNTS};
use tidewater_types::{AccountId, Digest};

use crate::hashing::Cell;

/// Levels of nodes in a shard, its root included.
pub(crate) const DEPTH: usize = 6;
pub(super) const LEAVES: usize = ARITY.pow(DEPTH as u32);
pub(super) const FIRST_LEAF: usize = (LEAVES - 1) / (ARITY - 1);
pub(super) const CELLS: usize = FIRST_LEAF + LEAVES;
pub(super) const BYTES: usize = CELLS * size_of::<Cell>();

/// Accounts in a shard: the unit of a [`crate::Partition`], and of a snapshot's pieces.
pub const SHARD_ACCOUNTS: usize = LEAVES * LEAF_ACCOUNTS;

/// Which 8-byte word of the shards' memory holds the balance of the account at `index`.
#[inline]
pub(super) fn word(index: usize) -> usize {
    (index / SHARD_ACCOUNTS * CELLS + FIRST_LEAF) * LEAF_ACCOUNTS + index % SHARD_ACCOUNTS
}

/// The cell, and the slot in it, that hold the digest of `cell`. Both count within a shard.
#[inline]
pub(super) fn parent(cell: usize) -> (usize, usize) {
    ((cell - 1) / ARITY, (cell - 1) % ARITY)
}

/// What is kept beside a shard's cells.
pub(super) struct Changes {
    /// The shard's root, as of the last hashing.
    pub root: Digest,
    /// A bit for each leaf that was written since.
    dirty: [u64; LEAVES / 64],
    /// While a snapshot waits for this shard: what each written account held when it began.
    pub overwritten: Option<HashMap<AccountId, u64>>,
}

impl Changes {
    pub fn new() -> Self {
        Self { root: Digest::default(), dirty: [0; _], overwritten: None }
    }

    pub fn mark(&mut self, account: usize) {
        self.mark_if(true, account);
    }

    /// Reads and writes come mixed, in no order that a branch could predict.
    #[inline]
    pub fn mark_if(&mut self, written: bool, account: usize) {
        let leaf = account / LEAF_ACCOUNTS % LEAVES;
        self.dirty[leaf / 64] |= u64::from(written) << (leaf % 64);
    }

    /// Calls `visit` with each dirty leaf's cell, in rising order, and leaves them clean.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(usize)) {
        // Most words are clean, at random: a branch on each would be mispredicted all the time.
        let mut words = (self.dirty.iter().enumerate())
            .fold(0, |words, (word, &bits)| words | u64::from(bits != 0) << word);
        while words != 0 {
            let word = words.trailing_zeros() as usize;
            let mut bits = std::mem::take(&mut self.dirty[word]);
            while bits != 0 {
                visit(FIRST_LEAF + word * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
            words &= words - 1;
        }
    }
}
