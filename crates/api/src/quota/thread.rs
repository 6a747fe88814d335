//! Fair shares of the thread that is kept for [quiet](super::quiet) parties, on a virtual clock, as
//! in generalised processor sharing.
//!
//! Each member owes the processor's time that it has taken. All debts together are repaid at a
//! fraction of real time, which the debtors divide by their shares. So one that takes less than its
//! part owes little, however many are busy. A debt only decides which thread serves a party.
//!
//! The clock counts what one share has earned, and a debt is the reading at which it ends. So no
//! call goes through the debtors.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{QUIET_BURST, QUIET_FRACTION};
use crate::party::Party;

/// Nobody is held back for a debt, so nothing else would bound it.
const MOST_OWED: Duration = QUIET_BURST.saturating_mul(10);

pub(super) struct Thread {
    clock: Duration,
    /// Each debtor's shares, and the reading at which its debt ends.
    debts: HashMap<Party, (u32, Duration)>,
    by_end: BTreeSet<(Duration, Party)>,
    /// Those of all debtors.
    shares: u32,
    /// What has been earned, and is too little to divide among them.
    undivided: Duration,
    repaid_at: Instant,
}

impl Thread {
    pub fn new() -> Self {
        Self {
            clock: Duration::ZERO,
            debts: HashMap::new(),
            by_end: BTreeSet::new(),
            shares: 0,
            undivided: Duration::ZERO,
            repaid_at: Instant::now(),
        }
    }

    /// Adds to a debt. If that is then above [`QUIET_BURST`], it says until when, supposing that the
    /// same others stay busy.
    pub fn charge(&mut self, party: Party, share: u32, time: Duration) -> Option<Instant> {
        self.repay();
        let before = self.forget(party).unwrap_or(self.clock);
        let end = (before + time / share).min(self.clock + MOST_OWED);
        self.debts.insert(party, (share, end));
        self.by_end.insert((end, party));
        self.shares += share;
        let excess = end.checked_sub(self.clock + QUIET_BURST).filter(|it| !it.is_zero())?;
        Some(self.repaid_at + (excess * self.shares).div_f64(QUIET_FRACTION))
    }

    /// Takes a debt off the books, and says when it would have ended.
    fn forget(&mut self, party: Party) -> Option<Duration> {
        let (share, end) = self.debts.remove(&party)?;
        self.by_end.remove(&(end, party));
        self.shares -= share;
        Some(end)
    }

    fn repay(&mut self) {
        let now = Instant::now();
        let mut earned = (now - self.repaid_at).mul_f64(QUIET_FRACTION) + self.undivided;
        self.repaid_at = now;
        // What the smallest debt does not need goes to the others.
        while let Some(&(end, party)) = self.by_end.first() {
            let step = (end - self.clock).min(earned / self.shares);
            (self.clock, earned) = (self.clock + step, earned - step * self.shares);
            if self.clock < end {
                self.undivided = earned;
                return;
            }
            self.forget(party);
        }
        self.undivided = Duration::ZERO;
    }
}
