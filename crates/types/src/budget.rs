//! A bound on the work that others can make this validator do in a second.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A token bucket that may go into debt, so that one large item always passes in the end.
///
/// `Time` is the time since the validator started, or an `Instant` in a driver that has a clock.
#[derive(Clone, Copy, Debug)]
pub struct Budget<Time = Duration> {
    per_s: u64,
    burst: Duration,
    /// When everything spent so far will have been earned back.
    repaid_at: Time,
}

impl Budget {
    /// A full budget, for a clock that starts at zero.
    pub fn new(per_s: usize, burst: usize) -> Self {
        Self::full_at(Duration::ZERO, per_s, burst)
    }
}

impl<Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>> Budget<Time> {
    /// A budget that holds its whole `burst` at `start`, and earns `per_s` each second.
    pub fn full_at(start: Time, per_s: usize, burst: usize) -> Self {
        let empty = Self { per_s: per_s as u64, burst: Duration::ZERO, repaid_at: start };
        Self { burst: empty.time_to_earn(burst), ..empty }
    }

    /// Whether anything is left.
    pub fn allows(&self, now: Time) -> bool {
        self.repaid_at < now + self.burst
    }

    /// How much is left.
    pub fn left(&self, now: Time) -> usize {
        let limit = now + self.burst;
        ((limit - self.repaid_at.clamp(now, limit)).as_micros() * u128::from(self.per_s)
            / 1_000_000) as usize
    }

    /// How long until it is out of debt.
    pub fn wait(&self, now: Time) -> Duration {
        let limit = now + self.burst;
        self.repaid_at.max(limit) - limit
    }

    /// Pays for work that has been done.
    pub fn spend(&mut self, cost: usize, now: Time) {
        self.repaid_at = self.repaid_at.max(now) + self.time_to_earn(cost);
    }

    /// Charges for a refused request, so that a peer that never stops asking is never served.
    /// The debt is capped: one that does stop is soon forgiven.
    pub fn fine(&mut self, cost: usize, now: Time) {
        if self.wait(now) < Duration::from_secs(1) {
            self.spend(cost, now);
        }
    }

    /// Gives back what was paid for work that has turned out to be needed.
    pub fn refund(&mut self, cost: usize, now: Time) {
        let owed = self.repaid_at.max(now) - now;
        self.repaid_at = now + owed.saturating_sub(self.time_to_earn(cost));
    }

    fn time_to_earn(&self, cost: usize) -> Duration {
        Duration::from_micros(cost as u64 * 1_000_000 / self.per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_allowed_and_then_earned_back() {
        let mut budget = Budget::new(1000, 500);
        assert!(budget.allows(Duration::ZERO));
        budget.spend(2000, Duration::ZERO);
        assert_eq!(budget.wait(Duration::from_millis(1000)), Duration::from_millis(500));
        assert!(!budget.allows(Duration::from_millis(1500)));
        assert!(budget.allows(Duration::from_millis(1501)));
    }

    #[test]
    fn fines_starve_a_peer_only_while_it_keeps_asking() {
        let mut budget = Budget::new(1000, 500);
        budget.spend(600, Duration::ZERO);
        for now in (0..10_000).step_by(10).map(Duration::from_millis) {
            assert!(!budget.allows(now));
            budget.fine(100, now);
        }
        assert!(budget.allows(Duration::from_millis(11_200)));
    }
}
