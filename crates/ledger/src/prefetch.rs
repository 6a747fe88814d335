//! Asking for memory before it is needed. The state is far larger than any cache, and a block names
//! its accounts in advance.

use tidewater_types::{AccountId, Batch, Transaction};

/// Starts loading the cache line that `value` begins in.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Names the accounts of a batch's transactions a little before they are executed.
pub struct Lookahead<'a> {
    batch: &'a Batch,
    next: usize,
}

impl<'a> Lookahead<'a> {
    /// Transactions between a prefetch and its use: more than one trip to memory takes.
    const DISTANCE: usize = 12;

    /// Looks ahead from transaction `first` of `batch`.
    pub fn new(batch: &'a Batch, first: usize) -> Self {
        Self { batch, next: first }
    }

    /// Calls `warm` with the accounts that have come into view, now that `current` is to run.
    #[inline]
    pub fn advance(&mut self, current: usize, warm: impl Fn(AccountId)) {
        while self.next < self.batch.count().min(current + Self::DISTANCE) {
            match self.batch.transaction(self.next) {
                Transaction::Settle(postings) => postings.iter().for_each(|p| warm(p.account)),
                Transaction::Sweep { from, to, .. } => [from, to].into_iter().for_each(&warm),
                _ => {}
            }
            self.next += 1;
        }
    }
}
