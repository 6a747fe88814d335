//! What a height has added to balances, noted through a write-back cache.
//!
//! Deltas add up in any order, so those of one account can be summed whenever they meet. They meet
//! in a small direct-mapped table, which costs a few instructions and no branch. Sorting would sum
//! them all, but costs as much as executing, and saves nothing when the accounts all differ.
//!
//! Invariant: beside 24 kB, each change to a balance takes at most one [`Delta`], and a read none.

use tidewater_types::AccountId;

/// The table stays in the nearest cache.
const SLOTS: usize = 1024;
/// The log grows by so many deltas at a time, so it is never copied and has little spare room.
const CHUNK: usize = 1024;

/// An amount that was added to one balance, modulo 2^64.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(crate) struct Delta {
    pub account: AccountId,
    pub amount: i64,
}

/// The deltas of one partition in one height.
#[derive(Default)]
pub(super) struct Deltas {
    /// Made with the first chunk, so by the thread that will use it.
    slots: Vec<Delta>,
    chunk: Vec<Delta>,
    full: Vec<Vec<Delta>>,
}

impl Deltas {
    #[inline(always)]
    pub fn note(&mut self, account: AccountId, amount: i64) {
        if self.chunk.len() == self.chunk.capacity() {
            self.begin_chunk();
        }
        let slot = &mut self.slots[account.index() % SLOTS];
        let (evicted, length) = (*slot, self.chunk.len());
        let is_same = { evicted.account } == account;
        let earlier = std::hint::select_unpredictable(is_same, evicted.amount, 0);
        *slot = Delta { account, amount: amount.wrapping_add(earlier) };
        self.chunk.push(evicted);
        self.chunk.truncate(length + usize::from(!is_same & (evicted.amount != 0)));
    }

    #[cold]
    fn begin_chunk(&mut self) {
        self.slots.resize(SLOTS, Delta { account: AccountId(0), amount: 0 });
        let full = std::mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK));
        self.full.extend((!full.is_empty()).then_some(full));
    }

    /// All of them, in no order. A table that is mostly in use is kept as it is, since reading it
    /// would fetch it from another core.
    pub fn into_chunks(mut self) -> Vec<Vec<Delta>> {
        if self.full.is_empty() && self.chunk.len() < SLOTS / 2 {
            let cached = self.slots.iter().filter(|slot| slot.amount != 0);
            return vec![self.chunk.iter().chain(cached).copied().collect()];
        }
        self.full.extend([self.chunk, self.slots]);
        self.full
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Notes a million deltas among so many accounts. Gives the bytes that they take.
    fn bytes_among(accounts: u32) -> usize {
        let (mut deltas, mut sums) = (Deltas::default(), BTreeMap::<_, i64>::new());
        for nth in 0..1_000_000u32 {
            let account = AccountId(nth.wrapping_mul(0x9e37_79b9) % accounts);
            let amount = [0, i64::MAX, -7, 1][nth as usize / 3 % 4];
            deltas.note(account, amount);
            let sum = sums.entry(account).or_default();
            *sum = sum.wrapping_add(amount);
        }
        let chunks = deltas.into_chunks();
        for &Delta { account, amount } in chunks.iter().flatten() {
            sums.entry(account).and_modify(|sum| *sum = sum.wrapping_sub(amount));
        }
        assert!(sums.values().all(|&sum| sum == 0), "every sum is kept");
        chunks.iter().map(|chunk| chunk.capacity() * size_of::<Delta>()).sum()
    }

    #[test]
    fn a_change_takes_twelve_bytes_at_most_and_a_few_busy_accounts_take_next_to_nothing() {
        assert!(bytes_among(u32::MAX) < 12 * 760_000);
        assert!(bytes_among(500) < 10_000);
    }
}
