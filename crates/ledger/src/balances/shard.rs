//! A shard: 4,096 balances, and the four levels of the tree above them.
//!
//! It is a heap of 128-byte cells. Cell 0 holds the children of the shard's root, cell `i` holds
//! the digests of cells `4i + 1` to `4i + 4`, and the last 256 cells are the balances themselves,
//! stored as they are hashed.

use tidewater_types::AccountId;
use tidewater_types::state::layout::{ARITY, LEAF_ACCOUNTS};

use crate::hashing::Cell;

/// Levels of nodes in a shard, its root included.
pub(super) const DEPTH: usize = 4;
const LEAVES: usize = ARITY.pow(DEPTH as u32);
const FIRST_LEAF: usize = (LEAVES - 1) / (ARITY - 1);

/// Accounts in a shard: the unit in which they are dealt to [partitions](crate::Partition).
pub const SHARD_ACCOUNTS: usize = LEAVES * LEAF_ACCOUNTS;

pub(super) type Shard = [Cell; FIRST_LEAF + LEAVES];

/// The number of the shard that holds `account`.
#[inline]
pub(super) fn number(account: AccountId) -> usize {
    account.index() / SHARD_ACCOUNTS
}

/// The cell of its shard that holds `account`.
pub(super) fn leaf(account: AccountId) -> usize {
    FIRST_LEAF + account.index() % SHARD_ACCOUNTS / LEAF_ACCOUNTS
}

/// The cell, and the slot in it, that hold the digest of `cell`.
#[inline]
pub(super) fn parent(cell: usize) -> (usize, usize) {
    ((cell - 1) / ARITY, (cell - 1) % ARITY)
}

#[inline]
pub(super) fn balances(shard: &Shard) -> &[[u8; 8]] {
    shard[FIRST_LEAF..].as_flattened().as_chunks().0
}

#[inline]
pub(super) fn balances_mut(shard: &mut Shard) -> &mut [[u8; 8]] {
    shard[FIRST_LEAF..].as_flattened_mut().as_chunks_mut().0
}

/// The bytes of the balance of `account`, which is in `shard`.
#[inline]
pub(super) fn balance(shard: &Shard, account: AccountId) -> &[u8; 8] {
    &balances(shard)[account.index() % SHARD_ACCOUNTS]
}

/// What is kept beside a shard. One cache line, so that neighbours can belong to different threads.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Changes {
    /// A bit for each leaf that was written since the last root.
    dirty: [u64; LEAVES / 64],
    /// Whether the shard is in a list of those to be hashed.
    listed: bool,
    pub frozen: Frozen,
}
const _: () = assert!(size_of::<Changes>() == 64);

/// How to get back what a shard held when a snapshot began. It never takes more memory than the
/// shard's balances do.
#[derive(Default)]
pub(super) enum Frozen {
    /// No snapshot waits for the shard.
    #[default]
    No,
    /// An undo log: each account that has been written since, with what it held just before.
    Logged(Vec<(AccountId, u64)>),
    /// The balances themselves, which replace a log that is as large. Later writes cost nothing.
    Copied(Box<[u64]>),
}

impl Frozen {
    const LONGEST_LOG: usize = SHARD_ACCOUNTS * size_of::<u64>() / size_of::<(AccountId, u64)>();

    /// Appends what the accounts of `shard` held when it was frozen.
    pub fn thaw(self, shard: &Shard, out: &mut Vec<u64>) {
        let log = match self {
            Self::Copied(balances) => return out.extend_from_slice(&balances),
            Self::Logged(log) => log,
            Self::No => Vec::new(),
        };
        let first = out.len();
        out.extend(balances(shard).iter().copied().map(u64::from_le_bytes));
        for (account, balance) in log.into_iter().rev() {
            out[first + account.index() % SHARD_ACCOUNTS] = balance;
        }
    }

    #[cold]
    fn copy(&mut self, shard: &Shard) {
        let mut balances = Vec::with_capacity(SHARD_ACCOUNTS);
        std::mem::take(self).thaw(shard, &mut balances);
        *self = Self::Copied(balances.into());
    }
}

impl Changes {
    /// Adds `delta` to `account` in `shard` modulo 2^64, and returns its balance before.
    #[inline(always)]
    pub fn add(
        &mut self,
        shard: &mut Shard,
        account: AccountId,
        delta: i64,
        listed: &mut Vec<u32>,
    ) -> u64 {
        let bytes = &mut balances_mut(shard)[account.index() % SHARD_ACCOUNTS];
        let before = u64::from_le_bytes(*bytes);
        *bytes = before.wrapping_add_signed(delta).to_le_bytes();
        self.mark_if(delta != 0, account, listed);
        if let Frozen::Logged(log) = &mut self.frozen {
            log.push((account, before));
            if log.len() == Frozen::LONGEST_LOG {
                self.frozen.copy(shard);
            }
        }
        before
    }

    /// An executor's reads and writes come mixed, in no order that a branch could predict.
    #[inline(always)]
    pub fn mark_if(&mut self, written: bool, account: AccountId, listed: &mut Vec<u32>) {
        let leaf = account.index() / LEAF_ACCOUNTS % LEAVES;
        self.dirty[leaf / 64] |= u64::from(written) << (leaf % 64);
        if !self.listed {
            self.listed = true;
            listed.push(number(account) as u32);
        }
    }

    /// How many leaves were written since the last root.
    pub fn dirty_leaves(&self) -> usize {
        self.dirty.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    /// Calls `visit` with each dirty leaf's cell, in rising order, and leaves them clean.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(usize)) {
        self.listed = false;
        for (word, mut bits) in std::mem::take(&mut self.dirty).into_iter().enumerate() {
            while bits != 0 {
                visit(FIRST_LEAF + word * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }
}
