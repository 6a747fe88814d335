//! Expiry of drafts by the monotonic clock, for when the chain's time stands still.
//!
//! The chain's time never falls, so it stops when clocks are set back, and then nothing expires. That does no harm
//! to a venue's own batch. A co-signed one is an option for whoever holds it, so it is **overdue** once its
//! `valid_until` is behind the **running time**: the furthest that any certified height's time has been carried on
//! by the monotonic clock. An overdue batch is neither carried nor acknowledged.
//!
//! Invariant: the running time never falls, and is at most [`CARRIED_FOR`] ahead of the chain's.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::protocol::MAX_ACK_LEAD_MS;
use tidewater_types::{Batch, Timestamp};

/// A batch does not say when it was signed. So this is both the longest life that is enforced, and how long new
/// drafts are refused once the chain's time moves again.
const CARRIED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Overdue {
    /// The time of the last height on disk at the start, and of the last certified one.
    at_start: Timestamp,
    of_chain: Timestamp,
    /// Times that are still being carried on, and when each came. The first has got furthest.
    carried: VecDeque<(Timestamp, Duration)>,
    running: Timestamp,
    /// Whether the chain's time was stuck before this start, for nobody knows how long.
    was_stuck: bool,
}

impl Overdue {
    pub(crate) fn new(at_start: Timestamp) -> Self {
        Self { at_start, ..Self::default() }
    }

    /// Takes the time of the last certified height, and this validator's clocks.
    pub(crate) fn step(&mut self, of_chain: Timestamp, wall: Timestamp, now: Duration) {
        let carry = |&(time, since): &(Timestamp, Duration)| {
            time + (now - since).min(CARRIED_FOR).as_millis() as u64
        };
        if of_chain > self.of_chain {
            self.of_chain = of_chain;
            while self.carried.pop_back_if(|earlier| carry(earlier) <= of_chain).is_some() {}
            self.carried.push_back((of_chain, now));
        }
        while let Some(first) = self.carried.front() {
            self.running = self.running.max(carry(first));
            if now < first.1 + CARRIED_FOR {
                break;
            }
            self.carried.pop_front();
        }
        // Rounds from before the stop can still move the time a little.
        self.was_stuck =
            wall + MAX_ACK_LEAD_MS < self.at_start && of_chain <= self.at_start + MAX_ACK_LEAD_MS;
    }

    /// A carrier gives a batch up before its peers do, since they would refuse its whole parcel.
    pub(crate) fn is_too_late_to_carry(&self, batch: &Batch) -> bool {
        batch.signature_count() > 1 && self.is_past(batch.terms().valid_until, MAX_ACK_LEAD_MS / 2)
    }

    /// Whether a vertex with this `stamp` could help an overdue batch to commit. It cannot if the chain's time is
    /// past the batch already, or if the stamp is too late to count at any height which is not.
    pub(crate) fn is_too_late_to_acknowledge(&self, batch: &Batch, stamp: Timestamp) -> bool {
        let until = batch.terms().valid_until;
        batch.signature_count() > 1
            && self.is_past(until, MAX_ACK_LEAD_MS)
            && until >= self.of_chain.max(stamp - MAX_ACK_LEAD_MS)
    }

    fn is_past(&self, time: Timestamp, by_ms: u64) -> bool {
        let at_most = self.at_start + CARRIED_FOR.as_millis() as u64;
        self.running.since(time) > by_ms || self.was_stuck && at_most.since(time) > by_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STUCK: Timestamp = Timestamp(1_000_000);

    #[test]
    fn a_start_behind_the_chains_time_ends_every_draft_until_that_time_moves() {
        let is_past = |of_chain, wall| {
            let mut overdue = Overdue::new(STUCK);
            overdue.step(of_chain, wall, Duration::ZERO);
            overdue.is_past(STUCK + 20_000, MAX_ACK_LEAD_MS)
        };
        assert!(is_past(STUCK, STUCK - 5000) && is_past(STUCK + 1000, STUCK - 5000));
        assert!(!is_past(STUCK, STUCK + 100), "an ordinary restart");
        assert!(!is_past(STUCK + 3000, STUCK - 5000), "only this clock is slow");
    }

    #[test]
    fn liars_that_move_the_time_a_little_do_not_hold_the_running_time_back() {
        let mut overdue = Overdue::default();
        for second in 0..200 {
            overdue.step(STUCK + second, Timestamp(0), Duration::from_secs(second));
            let expected = (1000 * second).min(60_000 + second.saturating_sub(60));
            assert_eq!(overdue.running, STUCK + expected);
            assert!(overdue.carried.len() <= 60);
        }
    }
}
