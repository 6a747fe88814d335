//! Exponential backoff with jitter, and a client's budget for dials.
//!
//! A dial costs both ends many times what a request does, and dials fail when they have no CPU to
//! spare. So a client may dial only at a fixed rate, whatever fails. Each link has an equal part of
//! that budget, so a validator that keeps hanging up delays the dials to no other.

use std::time::Duration;

use tidewater_types::Chain;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// The gap between one client's dials while all of them fail, and between those that all venues
/// together then give one validator. Jitter takes up to half off.
const GAP_AT_A_CLIENT: Duration = Duration::from_millis(25);
const GAP_AT_A_VALIDATOR: Duration = Duration::from_millis(2);
/// Bounds on one link's gap. The second is less than a request waits for its connection.
const LEAST_GAP: Duration = Duration::from_millis(500);
const MOST_GAP: Duration = Duration::from_secs(4);
/// A finished handshake costs about so many dials that are refused.
const HANDSHAKE_IN_DIALS: u32 = 8;

/// When something that keeps failing may be tried again.
#[derive(Default)]
pub(crate) struct Backoff {
    /// The pause after the next try, before jitter.
    pause: Duration,
    tried_at: Option<Instant>,
    due_at: Option<Instant>,
}

impl Backoff {
    /// Notes a try. The first after a quiet time may be repeated at once, and the pause then doubles.
    pub fn tried(&mut self, longest: Duration, now: Instant) {
        if self.tried_at.replace(now).is_some_and(|at| now > at + 2 * longest) {
            self.pause = Duration::ZERO;
        }
        self.due_at = Some(now + by_lot(self.pause / 2));
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, longest);
    }
}

/// One link's part of the budget.
#[derive(Default)]
pub(crate) struct DialBudget {
    dials: Backoff,
    handshakes: Backoff,
}

impl DialBudget {
    /// Notes the end of a dial.
    pub fn spend(&mut self, chain: &Chain, has_shaken_hands: bool, now: Instant) {
        let (validators, venues) = (chain.committee().size(), chain.charter().venues.len());
        let gap = (GAP_AT_A_CLIENT * validators as u32).max(GAP_AT_A_VALIDATOR * venues as u32);
        let gap = gap.clamp(LEAST_GAP, MOST_GAP);
        self.dials.tried(gap, now);
        if has_shaken_hands {
            self.handshakes.tried(HANDSHAKE_IN_DIALS * gap, now);
        }
    }

    /// When the next dial may begin, unless that is now.
    pub fn spent_until(&self) -> Option<Instant> {
        self.dials.due_at.max(self.handshakes.due_at).filter(|&at| at > Instant::now())
    }
}

/// Between once and twice `least`, so that clients which fail together do not return together.
pub(crate) fn by_lot(least: Duration) -> Duration {
    least.mul_f64(1.0 + rand::random::<f64>())
}
