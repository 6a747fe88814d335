//! Admission control: a validator acknowledges a little less than it can execute.
//!
//! So under overload the excess waits in fair order, before it is ordered. Once ordered, it would
//! stand in line before everyone's later batches.

use std::time::Duration;

/// The share of the measured speed that is acknowledged.
const PERCENT: u32 = 95;
/// A quicker height is mostly fixed costs, which say nothing of the speed.
const MEASURABLE: Duration = Duration::from_millis(10);
/// How much execution may be acknowledged at once. It outlasts a round.
const BURST: Duration = Duration::from_millis(250);
/// A pause that is mistaken for execution slows acknowledgements to no less than this.
const LEAST_WEIGHT_PER_S: f64 = (1 << 18) as f64;
/// The measure loses one part in this many at each height.
const MEMORY: u32 = 16;

/// A token bucket whose tokens are execution's time.
#[derive(Default)]
pub(super) struct Pace {
    weight: u64,
    took: Duration,
    /// When all that has been acknowledged could have been executed.
    done_at: Duration,
}

impl Pace {
    pub(super) fn executed(&mut self, weight: u64, took: Duration) {
        if weight > 0 {
            let took = if took < MEASURABLE { Duration::ZERO } else { took };
            self.weight = self.weight - self.weight / u64::from(MEMORY) + weight;
            self.took = self.took - self.took / MEMORY + took.min(slowest(weight));
        }
    }

    /// A quick stripe may overdraw further. It would otherwise wait for a heavy one twice: here,
    /// and again in execution.
    pub(super) fn allows(&self, weight: u64, now: Duration) -> bool {
        let burst = if self.time_for(weight) <= BURST / 8 { 4 * BURST } else { BURST };
        self.done_at < now + burst
    }

    pub(super) fn spend(&mut self, weight: u32, now: Duration) {
        self.done_at = self.done_at.max(now) + self.time_for(weight.into());
    }

    fn time_for(&self, weight: u64) -> Duration {
        self.took.mul_f64(weight as f64 / self.weight.max(1) as f64) * 100 / PERCENT
    }
}

fn slowest(weight: u64) -> Duration {
    Duration::from_secs_f64(weight as f64 / LEAST_WEIGHT_PER_S)
}
