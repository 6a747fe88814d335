//! How much weight must be under way to keep this validator's execution busy: its bandwidth-delay
//! product, as BBR estimates a link's.
//!
//! The **delay** is the few rounds that weight takes to be ordered.
//!
//! The **speed** is a least-squares fit of time to weight, so heavy heights decide it. A light one
//! mostly measures how soon a thread wakes. If it is ordering that cannot keep up, rounds outlast
//! their timeout one after another. A height then counts as having taken that excess. One long round
//! is a stall, and does not count.

use std::time::Duration;

use tidewater_types::protocol::MAX_PARCEL_WEIGHT;

use crate::Tuning;

/// What a unit of weight stands for.
const NOMINAL_S: f64 = 15e-9;
/// The fit always includes one height of this weight at the nominal speed, so that a quiet chain
/// is ready for a burst.
const PRIOR_WEIGHT: f64 = MAX_PARCEL_WEIGHT as f64;
/// About how long a height is remembered.
const MEMORY: Duration = Duration::from_secs(3);
/// Weight is ordered about so many rounds after it is sent.
const ROUNDS_TO_ORDER: u32 = 5;
/// The backlog that is allowed beyond that, since heights are uneven.
const SLACK: Duration = Duration::from_millis(300);
/// Weight itself slows the rounds, so a delay without a limit would feed itself.
const LONGEST_DELAY: Duration = Duration::from_millis(2600);
/// The mean round moves one part in this many towards each new one.
const ROUND_MEMORY: u32 = 8;

pub(super) struct Speed {
    timeout: Duration,
    window: usize,
    mean_round: Duration,
    /// By how much each of the last two rounds outlasted its timeout.
    overruns: [Duration; 2],
    executed_at: Duration,
    /// Fading sums over heights: of the weight squared, and of the weight times the seconds.
    squares: f64,
    products: f64,
}

impl Speed {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            timeout: tuning.waits.at_least_usual(),
            window: tuning.venue_window,
            mean_round: tuning.waits.slow_round / 2,
            overruns: [Duration::ZERO; 2],
            executed_at: Duration::ZERO,
            squares: 0.0,
            products: 0.0,
        }
    }

    /// Notes how long a round has `lasted`.
    pub(super) fn round_ended(&mut self, lasted: Duration) {
        self.overruns = [lasted.saturating_sub(self.timeout), self.overruns[0]];
        let lasted = lasted.min(LONGEST_DELAY / ROUNDS_TO_ORDER);
        self.mean_round = (self.mean_round * (ROUND_MEMORY - 1) + lasted) / ROUND_MEMORY;
    }

    /// Notes how long execution `took` over a height of this `weight`.
    pub(super) fn executed(&mut self, weight: usize, took: Duration, now: Duration) {
        let took = took.max(self.overruns[0].min(self.overruns[1]));
        let since = now.saturating_sub(std::mem::replace(&mut self.executed_at, now));
        let (kept, weight) = (MEMORY.div_duration_f64(MEMORY + since), weight as f64);
        self.squares = kept * self.squares + weight * weight;
        self.products = kept * self.products + weight * took.as_secs_f64();
    }

    /// The weight under way that keeps execution busy. However slow the machine has just been, that
    /// is enough for the usual load: about half a venue's window, and all of it if rounds are slow.
    pub(super) fn busy_weight(&self) -> usize {
        let prior = PRIOR_WEIGHT * PRIOR_WEIGHT;
        let per_s = (self.squares + prior) / (self.products + prior * NOMINAL_S);
        let delay = (ROUNDS_TO_ORDER * self.mean_round + SLACK).min(LONGEST_DELAY).as_secs_f64();
        let least = self.window as f64 * (delay / 2.0).min(1.0);
        (per_s * delay).max(least) as usize
    }
}
