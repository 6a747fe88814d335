//! A bound on the bytes that one peer can make this validator hold or send.

use std::time::Duration;

/// A token bucket that may go into debt, so that one large item always passes in the end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    bytes_per_s: u64,
    burst: Duration,
    /// When everything spent so far will have been earned back.
    repaid_at: Duration,
}

impl Budget {
    pub(crate) fn new(bytes_per_s: usize, burst_bytes: usize) -> Self {
        let empty = Self {
            bytes_per_s: bytes_per_s as u64,
            burst: Duration::ZERO,
            repaid_at: Duration::ZERO,
        };
        Self { burst: empty.time_to_earn(burst_bytes), ..empty }
    }

    /// Whether anything is left.
    pub(crate) fn allows(&self, now: Duration) -> bool {
        self.repaid_at < now + self.burst
    }

    pub(crate) fn spend(&mut self, bytes: usize, now: Duration) {
        self.repaid_at = self.repaid_at.max(now) + self.time_to_earn(bytes);
    }

    /// Charges for a refused request, so that a peer that never stops asking is never served.
    /// The debt is capped: one that does stop is soon forgiven.
    pub(crate) fn fine(&mut self, bytes: usize, now: Duration) {
        if self.repaid_at < now + self.burst + Duration::from_secs(1) {
            self.spend(bytes, now);
        }
    }

    fn time_to_earn(&self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1_000_000 / self.bytes_per_s)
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
