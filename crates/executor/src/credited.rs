//! The step before speculation: noting which accounts each run may credit.
//!
//! A trade often spends what an earlier one in its cycle brought in. The balance before the window
//! then says that it is short, and that guess is sure to be wrong: either the account holds enough,
//! or its shortfall has changed. So speculation guesses that a credited account holds enough.

use tidewater_ledger::Cursor;
use tidewater_types::{AccountId, Transaction};

/// With two bits for each of a run's thousand or so credits, one answer in 150 is a false yes.
const WORDS: usize = 512;

/// A Bloom filter of accounts. A wrong answer costs a second execution, and changes no result.
#[repr(align(128))]
pub(crate) struct Credited([u64; WORDS]);

impl Credited {
    pub const NONE: Self = Self([0; WORDS]);

    /// Forgets the last window, and notes the accounts that the `settle`s in `transactions` credit.
    pub fn note(&mut self, transactions: Cursor<'_>) {
        transactions.prefetch_all();
        *self = Self::NONE;
        for (_, _, transaction) in transactions {
            let Transaction::Settle(postings) = transaction else { continue };
            for posting in postings {
                let (word, bits) = place_of(posting.account);
                self.0[word] |= std::hint::select_unpredictable(posting.delta > 0, bits, 0);
            }
        }
    }

    #[inline]
    pub fn may_contain(&self, account: AccountId) -> bool {
        let (word, bits) = place_of(account);
        self.0[word] & bits == bits
    }
}

/// An account's word, and its two bits there.
#[inline(always)]
fn place_of(account: AccountId) -> (usize, u64) {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = u64::from(account.0).wrapping_mul(GOLDEN_RATIO);
    ((hash >> (64 - WORDS.ilog2())) as usize, 1 << (hash >> 40 & 63) | 1 << (hash >> 46 & 63))
}
