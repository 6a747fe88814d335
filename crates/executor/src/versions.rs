//! The multi-version memory of one window, partitioned by account.
//!
//! Each run publishes into a lane of its own for each partition. One partition's lanes, in the order
//! of the runs, hold every access to its accounts in the committed order.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_types::AccountId;

/// Which balances a read allows, compared with its operand. A mask of less, equal and greater.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Predicate {
    Below = 0b001,
    Exactly = 0b010,
    AtLeast = 0b110,
    Anything = 0b111,
}

/// One transaction's access to one balance: a read that expects something, or a write of a delta.
pub(crate) struct Version {
    pub account: AccountId,
    predicate: Predicate,
    writes: bool,
    operand: u64,
    /// The balance just before, if every guess in the window was right. One partition's thread stores
    /// it, and it is loaded only after the threads have joined.
    seen: AtomicU64,
}

impl Version {
    #[inline]
    pub fn read(account: AccountId, predicate: Predicate, operand: u64) -> Self {
        Self { account, predicate, writes: false, operand, seen: AtomicU64::new(0) }
    }

    #[inline]
    pub fn write(account: AccountId, delta: i64) -> Self {
        Self { writes: true, ..Self::read(account, Predicate::Anything, delta as u64) }
    }

    /// What it adds to the balance.
    #[inline]
    pub fn delta(&self) -> i64 {
        self.operand as i64 * i64::from(self.writes)
    }

    /// Whether its transaction's outcome stands, as far as this access goes, given the balance.
    #[inline]
    pub fn allows(&self, balance: u64) -> bool {
        self.predicate as u8 >> (balance.cmp(&self.operand) as i8 + 1) & 1 == 1
    }

    #[inline]
    pub fn see(&self, balance: u64) {
        self.seen.store(balance, Relaxed);
    }

    #[inline]
    pub fn seen(&self) -> u64 {
        self.seen.load(Relaxed)
    }
}
