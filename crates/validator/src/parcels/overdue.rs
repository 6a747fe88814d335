//! Expiry of drafts, for when the chain's time stands still.
//!
//! The chain's time never falls, so it stops when clocks are set back, and then nothing expires. That does no harm
//! to a venue's own batch. A co-signed one is an option for whoever holds it, so it is neither carried nor
//! acknowledged if it is **overdue**:
//!
//! - Every one is, while the chain's time is ahead of this validator's clock and stands still.
//! - So is one whose `valid_until` is behind the **running time**: the furthest that any certified height's time has
//!   been carried on by the monotonic clock. Otherwise its holder could wait until the time moves again.
//!
//! Invariant: the running time never falls, and is at most [`CARRIED_FOR`] ahead of the chain's.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::protocol::MAX_ACK_LEAD_MS;
use tidewater_types::{Batch, Height, Round, Timestamp};

/// A batch does not say when it was signed. So this is both the longest life that is enforced once the chain's time
/// moves again, and how long new drafts are then refused.
const CARRIED_FOR: Duration = Duration::from_secs(60);

/// How far past its time a batch is still taken, and for how many rounds the chain's time may stand still. Those are
/// rounds and not seconds, so that a validator that has only just caught up counts the same as the others.
struct Grace {
    ms: u64,
    rounds: u64,
}

/// A carrier gives a batch up before its peers do, since they would refuse its whole parcel.
const TO_CARRY: Grace = Grace { ms: MAX_ACK_LEAD_MS / 2, rounds: 32 };
const TO_ACKNOWLEDGE: Grace = Grace { ms: MAX_ACK_LEAD_MS, rounds: 40 };

#[derive(Default)]
pub(crate) struct Overdue {
    /// The last certified height, its time, and the round in which that time was reached.
    height: Height,
    of_chain: Timestamp,
    moved_in: Round,
    /// The time at the start or at the last checkpoint taken. It may have stood there for any number of rounds.
    first_seen: Timestamp,
    /// Times that are still being carried on, and when each came. The first has got furthest.
    carried: VecDeque<(Timestamp, Duration)>,
    running: Timestamp,
    /// For how many rounds the time has stood still, if it is ahead of this validator's clock.
    stuck_for: u64,
}

impl Overdue {
    /// Takes a certified height, whose anchor is of `round`.
    pub(crate) fn certified(
        &mut self,
        height: Height,
        time: Timestamp,
        round: Round,
        now: Duration,
    ) {
        if std::mem::replace(&mut self.height, height) + 1 != height {
            self.first_seen = time;
        }
        if time > self.of_chain {
            (self.of_chain, self.moved_in) = (time, round);
            while self.carried.pop_back_if(|earlier| carry(earlier, now) <= time).is_some() {}
            self.carried.push_back((time, now));
        }
    }

    /// Takes the highest round that has a quorum, and this validator's clocks.
    pub(crate) fn step(&mut self, top: Round, wall: Timestamp, now: Duration) {
        while let Some(first) = self.carried.front() {
            self.running = self.running.max(carry(first, now));
            if now < first.1 + CARRIED_FOR {
                break;
            }
            self.carried.pop_front();
        }
        // Rounds from before a stop can still move the time a little.
        let has_moved = self.of_chain.since(self.first_seen) > MAX_ACK_LEAD_MS;
        // No rounds pass in a stall, and the running time covers only its first minute.
        let is_counted = has_moved && !self.carried.is_empty();
        let still_for = if is_counted { top.since(self.moved_in) } else { u64::MAX };
        self.stuck_for = if self.of_chain.since(wall) > MAX_ACK_LEAD_MS { still_for } else { 0 };
    }

    pub(crate) fn is_too_late_to_carry(&self, batch: &Batch) -> bool {
        batch.signature_count() > 1 && self.is_past(batch.terms().valid_until, TO_CARRY)
    }

    /// Whether a vertex with this `stamp` could help an overdue batch to commit. It cannot if the chain's time is
    /// past the batch already, or if the stamp is too late to count at any height which is not.
    pub(crate) fn is_too_late_to_acknowledge(&self, batch: &Batch, stamp: Timestamp) -> bool {
        let until = batch.terms().valid_until;
        batch.signature_count() > 1
            && self.is_past(until, TO_ACKNOWLEDGE)
            && until >= self.of_chain.max(stamp - MAX_ACK_LEAD_MS)
    }

    fn is_past(&self, time: Timestamp, grace: Grace) -> bool {
        self.running.since(time) > grace.ms || self.stuck_for > grace.rounds
    }
}

fn carry(&(time, since): &(Timestamp, Duration), now: Duration) -> Timestamp {
    time + (now - since).min(CARRIED_FOR).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const STUCK: Timestamp = Timestamp(1_000_000);

    #[test]
    fn a_start_behind_the_chains_time_ends_every_draft_until_that_time_moves() {
        let is_past = |height, of_chain, wall| {
            let mut overdue = Overdue::default();
            overdue.certified(Height(7), STUCK, Round(9), Duration::ZERO);
            overdue.certified(Height(height), of_chain, Round(height + 2), Duration::ZERO);
            overdue.step(Round(height + 5), wall, Duration::ZERO);
            overdue.is_past(STUCK + 20_000, TO_ACKNOWLEDGE)
        };
        assert!(is_past(8, STUCK, STUCK - 5000) && is_past(8, STUCK + 1000, STUCK - 5000));
        assert!(is_past(500, STUCK + 3000, STUCK - 5000), "a checkpoint shows no movement");
        assert!(!is_past(8, STUCK, STUCK + 100), "an ordinary restart");
        assert!(!is_past(8, STUCK + 3000, STUCK - 5000), "only this clock is slow");
    }

    #[test]
    fn liars_that_move_the_time_a_little_do_not_hold_the_running_time_back() {
        let mut overdue = Overdue::default();
        for second in 0..200 {
            let now = Duration::from_secs(second);
            overdue.certified(Height(second + 1), STUCK + second, Round(second), now);
            overdue.step(Round(second), Timestamp(0), now);
            let expected = (1000 * second).min(60_000 + second.saturating_sub(60));
            assert_eq!(overdue.running, STUCK + expected);
            assert!(overdue.carried.len() <= 60);
        }
    }
}
