//! A token bucket, for bounding what others can make this validator do in a second.

use std::time::{Duration, Instant};

/// An allowance that refills at a steady rate. Work is paid for afterwards, so it can go into debt.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    per_second: f64,
    burst: Duration,
    /// When the allowance will be full again, if nothing more is spent.
    full_at: Instant,
}

impl Budget {
    pub fn new(per_second: usize, burst: usize, now: Instant) -> Self {
        let per_second = per_second as f64;
        Self { per_second, burst: Duration::from_secs_f64(burst as f64 / per_second), full_at: now }
    }

    pub fn spend(&mut self, cost: usize, now: Instant) {
        let refill = Duration::from_secs_f64(cost as f64 / self.per_second);
        self.full_at = self.full_at.max(now) + refill;
    }

    /// How long until it is out of debt.
    pub fn wait(&self, now: Instant) -> Duration {
        self.full_at.saturating_duration_since(now + self.burst)
    }

    pub fn allows(&self, now: Instant) -> bool {
        self.wait(now).is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_free_and_a_debt_is_repaid_at_the_rate() {
        let start = Instant::now();
        let later = start + Duration::from_secs(60);
        let mut budget = Budget::new(100, 200, start);
        budget.spend(200, later);
        assert!(budget.allows(later));
        budget.spend(50, later);
        assert_eq!(budget.wait(later), Duration::from_millis(500));
        assert!(budget.allows(later + Duration::from_millis(500)));
    }
}
