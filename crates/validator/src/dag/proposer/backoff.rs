//! Exponential backoff of the round timeouts (the *waits*), which partial synchrony needs for liveness.
//!
//! The timeouts double once the slots of more than `f` distinct leaders have failed, even if others
//! committed in between. One of those leaders was honest, so the network may be slower than the
//! timeouts allow for.
//!
//! But an honest leader also fails when nobody waits for it, as a suspect or after a complaint, and no timeout mends that.
//! So long timeouts grow only if they have also run out after the anchors of more than `f` leaders.
//!
//! A Byzantine leader can delay its round by a whole timeout, so they must shrink again when the
//! network recovers. They do so after a run of rounds whose quorums came quickly enough for shorter
//! timeouts. Honest validators can bring that about by themselves.
//!
//! Liars can also make quorums come quickly, by sending promptly on a network that is slow for the
//! honest. So each time that the timeouts shrink and then have to grow again, the run must be four
//! times as long.

use std::time::Duration;

use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

const MAX_DOUBLINGS: u32 = 5;
/// Failures alone make this many.
const CHEAP_DOUBLINGS: u32 = 2;
/// After this many rounds with no change the waits are halved anyway, and old failures forgotten.
const MEMORY_ROUNDS: u64 = 512;

pub(crate) struct Backoff {
    committee: Committee,
    /// A quorum that comes within this, three quarters of the base timeout, shows that no backoff is
    /// needed.
    brisk: Duration,
    doublings: u32,
    /// The round in which that last changed, and the anchors that have failed since.
    since: Round,
    failed: ValidatorSet,
    /// The leaders of the rounds in which we have since signed only because the wait had run out.
    timed_out: ValidatorSet,
    /// How many quorums in a row would have done with shorter waits, and the doublings that the
    /// slowest of them needed.
    run: (u64, u32),
    run_needed: u64,
    /// Whether the last change was a decrease after a run of quick quorums.
    has_fallen: bool,
}

impl Backoff {
    /// `round_wait` is how long a round waits before any growth.
    pub(crate) fn new(committee: Committee, round_wait: Duration, since: Round) -> Self {
        Self {
            committee,
            brisk: round_wait * 3 / 4,
            doublings: 0,
            since,
            failed: ValidatorSet::default(),
            timed_out: ValidatorSet::default(),
            run: (0, 0),
            run_needed: shortest_run(committee),
            has_fallen: false,
        }
    }

    /// What every wait is multiplied by.
    pub(crate) fn factor(&self) -> u32 {
        1 << self.doublings
    }

    /// Takes an anchor that was not committed directly.
    pub(crate) fn note_failure(&mut self, anchor: ValidatorId) {
        self.failed.insert(anchor);
    }

    /// Takes the leader of a round that we leave only because its wait has run out.
    pub(crate) fn note_timeout(&mut self, anchor: ValidatorId) {
        self.timed_out.insert(anchor);
    }

    /// Takes our proposal in `round`, whose quorum of parents `took` this long from our proposal
    /// before.
    pub(crate) fn adapt(&mut self, round: Round, took: Duration) {
        let enough = (0..self.doublings).find(|doublings| took <= self.brisk * (1 << doublings));
        let (length, most) = self.run;
        self.run = enough.map_or((0, 0), |doublings| (length + 1, most.max(doublings)));

        let are_many = |leaders: ValidatorSet| leaders.len() > self.committee.max_faulty();
        let is_short = self.doublings < CHEAP_DOUBLINGS || are_many(self.timed_out);
        (self.doublings, self.has_fallen) = if are_many(self.failed) && is_short {
            if self.has_fallen {
                self.run_needed = MEMORY_ROUNDS.min(4 * self.run_needed);
            }
            (MAX_DOUBLINGS.min(self.doublings + 1), false)
        } else if self.run.0 >= self.run_needed {
            (self.run.1, true)
        } else if round >= self.since + MEMORY_ROUNDS {
            self.run_needed = shortest_run(self.committee).max(self.run_needed / 2);
            (self.doublings.saturating_sub(1), false)
        } else {
            return;
        };
        self.since = round;
        (self.failed, self.timed_out, self.run) = Default::default();
    }
}

/// The fewest quick quorums in a row that shrink the timeouts. If that proves wrong, `f + 1` leaders
/// fail before they grow again, so the run must be longer than that.
fn shortest_run(committee: Committee) -> u64 {
    committee.one_honest() as u64 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_four() -> Backoff {
        Backoff::new(Committee::of(4), Duration::from_millis(240), Round(0))
    }

    /// Plays rounds whose quorums take `took_ms`, and in which every anchor fails unless the waits
    /// have grown to `needed`. Returns the factor after each.
    fn play(backoff: &mut Backoff, rounds: u64, took_ms: u64, needed: u32) -> Vec<u32> {
        let first = backoff.since.0 + 1;
        let round = |round: u64| {
            if backoff.factor() < needed {
                backoff.note_failure(ValidatorId(round as u16 % 4));
                backoff.note_timeout(ValidatorId(round as u16 % 4));
            }
            backoff.adapt(Round(round), Duration::from_millis(took_ms));
            backoff.factor()
        };
        (first..first + rounds).map(round).collect()
    }

    #[test]
    fn waits_that_a_storm_has_made_long_fall_a_few_rounds_after_it() {
        let mut backoff = of_four();
        assert_eq!(play(&mut backoff, 20, 5000, 32).last(), Some(&32));
        assert_eq!(play(&mut backoff, 4, 100, 1), [32, 32, 1, 1]);
    }

    #[test]
    fn waits_stay_long_while_quorums_are_slow() {
        let factors = play(&mut of_four(), 500, 600, 4);
        assert!(factors[4..].iter().all(|factor| *factor == 4));
    }

    #[test]
    fn failures_alone_make_the_waits_only_four_times_as_long() {
        let mut backoff = of_four();
        for round in 1..100 {
            backoff.note_failure(ValidatorId(round % 4));
            backoff.note_timeout(ValidatorId(3));
            backoff.adapt(Round(round.into()), Duration::from_millis(600));
        }
        assert_eq!(backoff.factor(), 4);
    }

    #[test]
    fn liars_that_make_quorums_brisk_on_a_slow_network_spoil_ever_fewer_rounds() {
        let factors = play(&mut of_four(), 2000, 10, 2);
        let spoiled = |rounds: &[u32]| rounds.iter().filter(|factor| **factor < 2).count();
        assert!(spoiled(&factors[..100]) <= 12 && spoiled(&factors[1000..]) <= 6, "{factors:?}");
    }
}
