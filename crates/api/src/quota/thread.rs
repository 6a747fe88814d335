//! Fair queueing for the threads that serve connections, which together count as one.
//!
//! Each member owes the processor's time that it has taken there. All debts together are repaid at a
//! fraction of real time, which the debtors divide by their shares. So the thread is mostly free, however
//! many are busy, and one that takes less than its part never waits.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::THREAD_FRACTION;
use crate::party::Party;

pub(super) struct Thread {
    debts: Vec<Debt>,
    repaid_at: Instant,
}

struct Debt {
    party: Party,
    share: u32,
    /// For each of its shares.
    owed: Duration,
}

impl Thread {
    pub fn new() -> Self {
        Self { debts: Vec::new(), repaid_at: Instant::now() }
    }

    pub fn charge(&mut self, party: Party, share: u32, time: Duration) {
        self.repay();
        match self.debts.iter_mut().find(|debt| debt.party == party) {
            Some(debt) => debt.owed += time / share,
            None => self.debts.push(Debt { party, share, owed: time / share }),
        }
    }

    /// When `party` will owe no more than `most` if the same others stay busy, unless that is now.
    pub fn owes_until(&mut self, party: Party, most: Duration) -> Option<Instant> {
        self.repay();
        let owed = self.debts.iter().find(|debt| debt.party == party)?.owed;
        let excess = owed.checked_sub(most).filter(|excess| !excess.is_zero())?;
        Some(self.repaid_at + (excess * self.shares()).div_f64(THREAD_FRACTION))
    }

    fn shares(&self) -> u32 {
        self.debts.iter().fold(0, |sum, debt| sum.saturating_add(debt.share))
    }

    fn repay(&mut self) {
        let now = Instant::now();
        let mut earned = (now - self.repaid_at).mul_f64(THREAD_FRACTION);
        self.repaid_at = now;
        // What the smallest debt does not need goes to the others.
        while let Some(least) = self.debts.iter().map(|debt| debt.owed).min() {
            let shares = self.shares();
            let step = least.min(earned / shares);
            self.debts.iter_mut().for_each(|debt| debt.owed -= step);
            if step < least {
                return;
            }
            self.debts.retain(|debt| !debt.owed.is_zero());
            earned -= step * shares;
        }
    }
}
