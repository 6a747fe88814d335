//! Backoff for standbys, as TCP has after a retransmission that turns out to be spurious.
//!
//! On an overloaded chain every carrier is late, so every hold runs out, and the copies make carriers later
//! still. No timeout can tell that from a liar that sits on a batch. The outcome can: a copy is **needless** if
//! another carrier turns out to have carried the batch too. The standby then **rests**: it carries no more copies
//! while the chain is [crowded](super::rate_limiter::RateLimiter::is_crowded).
//!
//! Invariant: rests hold back no batch for more than [`LONGEST_HELD_ROUNDS`]. So those who make copies needless can
//! delay a batch, and never keep it out.

use tidewater_types::Round;

/// It takes a round or two to see that a copy was needless, so standbys then copy about a tenth of the time.
const REST_ROUNDS: u64 = 16;
/// Only one parcel need go between two rests, and another venue can fill it every time.
const LONGEST_HELD_ROUNDS: u64 = 2 * REST_ROUNDS;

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

    /// Whether a rest holds back a batch that `came` in that round.
    pub(super) fn holds_back(&self, came: Round) -> bool {
        self.round < self.rests_until.min(came + LONGEST_HELD_ROUNDS)
    }
}
