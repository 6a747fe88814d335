//! Backoff for standbys, as TCP has after a retransmission that turns out to be spurious.
//!
//! On an overloaded chain every carrier is late, so every hold runs out, and the copies make carriers later
//! still. No timeout can tell that from a liar that sits on a batch. The outcome can: a copy is **needless** if
//! another carrier turns out to have carried the batch too. The standby then **rests**: it carries no more copies
//! while the chain is [crowded](super::rate_limiter::RateLimiter::is_crowded).
//!
//! Invariant: a rest lasts at most [`REST_ROUNDS`], and between two rests the standby carries a parcel. So liars
//! that make copies needless can delay a standby, and never stop it.

use tidewater_types::Round;

/// It takes a round or two to see that a copy was needless, so standbys then copy about a tenth of the time.
const REST_ROUNDS: u64 = 16;

#[derive(Default)]
pub(super) struct Backoff {
    round: Round,
    rests_until: Round,
}

impl Backoff {
    pub(super) fn enter(&mut self, round: Round) {
        self.round = round;
    }

    /// A copy that was carried in round `carried` has proved needless. One from before the end of the last
    /// rest counts for nothing, or liars could keep the rest up by copying old copies one at a time.
    pub(super) fn copied_needlessly(&mut self, carried: Round) {
        if carried >= self.rests_until {
            self.rests_until = self.round + REST_ROUNDS;
        }
    }

    pub(super) fn round(&self) -> Round {
        self.round
    }

    pub(super) fn is_resting(&self) -> bool {
        self.round < self.rests_until
    }
}
