//! The clock by which standbys' holds are timed. It runs slowly when lateness proves nothing.
//!
//! A standby cannot tell a carrier that sits on a batch from one that is short of CPU. If it guesses
//! wrongly, its copy makes every validator later still, and more holds run out. So the clock
//!
//! - runs for at most `standby_round` in each round, and so stops during a stall, and
//! - runs slower the more the committee [lags](crate::peers::lag), or parcels wait here to be checked.
//!
//! Invariant: it is slowed at most eightfold.

use std::time::Duration;

use tidewater_types::Round;

use crate::Config;
use crate::peers::lag::{Lag, USUAL_LAG};

/// Each so much more lag lengthens a hold by as much again. A batch passes through about five
/// queues on its way to a standby, and the first hold is 130 ms.
const LAG_FOR_A_HOLD_MS: u64 = 25;
const SLOWEST_PERCENT: u64 = 800;

pub(super) struct StandbyClock {
    pub(super) round: Round,
    /// What it showed when that round was reached, and when that was.
    pub(super) showed: Duration,
    pub(super) reached_at: Duration,
    longest_round: Duration,
    /// How long 100 ms of it take in this round.
    slowness_percent: u32,
    /// Since when each step has left parcels unchecked.
    backed_up_since: Option<Duration>,
}

impl StandbyClock {
    pub(super) fn new(config: &Config, now: Duration) -> Self {
        Self {
            round: Round(0),
            showed: Duration::ZERO,
            reached_at: now,
            longest_round: config.tuning.standby_round,
            slowness_percent: 100,
            backed_up_since: None,
        }
    }

    pub(super) fn read(&self, now: Duration) -> Duration {
        self.showed + self.longest_round.min(now - self.reached_at) * 100 / self.slowness_percent
    }

    /// When it will show `due`, which is to come, unless it stops before then in this round.
    pub(super) fn when(&self, due: Duration) -> Option<Duration> {
        let after = ((due - self.showed) * self.slowness_percent + Duration::from_nanos(99)) / 100;
        (after <= self.longest_round).then(|| self.reached_at + after)
    }

    /// Notes that the graph has risen to `round`, and sets the clock's speed for that round.
    pub(super) fn enter(&mut self, round: Round, lag: &Lag, now: Duration) {
        (self.round, self.showed, self.reached_at) = (round, self.read(now), now);
        let backed_up = self.backed_up_since.map_or(Duration::ZERO, |since| now - since);
        let excess_ms = lag.excess().max(backed_up.saturating_sub(USUAL_LAG)).as_millis() as u64;
        let percent = 100 + excess_ms.saturating_mul(100) / LAG_FOR_A_HOLD_MS;
        self.slowness_percent = percent.min(SLOWEST_PERCENT) as u32;
    }

    /// Notes whether a step has had to leave parcels for the next. Vertices pass those, so their
    /// wait shows in no stamp. The carrier's parcel may be among them.
    pub(super) fn note_backlog(&mut self, is_backed_up: bool, now: Duration) {
        self.backed_up_since = is_backed_up.then(|| self.backed_up_since.unwrap_or(now));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{Committee, Timestamp, ValidatorId};

    use super::*;
    use crate::fixture::config;

    const HOLD: Duration = Duration::from_millis(200);
    const ROUND_MS: u64 = 100;

    /// How long a hold lasts that begins at `from_ms`, among 31. Each peer is further away than the
    /// last, and its clock further ahead. `late_ms` says how late a peer's vertex is at some time.
    fn hold_ms(from_ms: u64, late_ms: impl Fn(u16, u64) -> u64) -> u64 {
        let mut clock = StandbyClock::new(&config(31), Duration::ZERO);
        let (mut lag, mut began) = (Lag::new(Committee::of(31)), None);
        for ms in (ROUND_MS..).step_by(ROUND_MS as usize) {
            let now = Duration::from_millis(ms);
            for peer in 1..31 {
                let stamp = (1 << 40) + 1000 * u64::from(peer) + ms - late_ms(peer, ms);
                lag.hear_stamp(ValidatorId(peer), Timestamp(stamp - 5 * u64::from(peer)), now);
            }
            lag.review(now);
            clock.enter(Round(ms / ROUND_MS), &lag, now);
            if ms >= from_ms {
                let due = *began.get_or_insert(clock.read(now)) + HOLD;
                let ends = clock.when(due).inspect(|at| assert!(clock.read(*at) >= due));
                if let Some(ends) = ends.filter(|at| (*at - now).as_millis() <= ROUND_MS.into()) {
                    return ends.as_millis() as u64 - from_ms;
                }
            }
        }
        unreachable!("rounds go on")
    }

    /// From the first second on, so many peers' vertices are this late.
    fn lagging(peers: u16, by_ms: u64) -> impl Fn(u16, u64) -> u64 {
        move |peer, ms| if peer <= peers && ms >= 1000 { by_ms } else { 0 }
    }

    #[test]
    fn distance_wrong_clocks_and_jitter_lengthen_no_hold() {
        assert_eq!(hold_ms(2000, |peer, ms| (u64::from(peer) + ms / ROUND_MS) % 8), 200);
    }

    #[test]
    fn liars_and_a_sick_validator_lengthen_no_hold() {
        assert_eq!(hold_ms(2000, lagging(11, 1 << 39)), 200);
    }

    #[test]
    fn a_hold_is_longer_the_more_the_committee_lags_and_still_ends() {
        let holds = [0, 50, 100, 1 << 39].map(|by_ms| hold_ms(2000, lagging(15, by_ms)));
        assert!(holds.is_sorted_by(|shorter, longer| shorter < longer), "{holds:?}");
        assert!(holds[3] <= 8 * holds[0], "{holds:?}");
    }

    #[test]
    fn holds_are_as_usual_as_soon_as_the_lag_ends() {
        assert_eq!(hold_ms(2000, |_, ms| if (1000..2000).contains(&ms) { 150 } else { 0 }), 200);
    }

    #[test]
    fn routes_that_have_become_longer_pass_for_lag_for_a_minute_at_most() {
        assert_eq!(hold_ms(61_000, lagging(30, 80)), 200);
    }

    #[test]
    fn parcels_that_wait_here_to_be_checked_slow_the_clock() {
        let ms = Duration::from_millis;
        let after_a_round = |is_drained: bool| {
            let mut clock = StandbyClock::new(&config(7), ms(0));
            [(true, 0), (!is_drained, 50), (true, 100)]
                .into_iter()
                .for_each(|(is_backed_up, at)| clock.note_backlog(is_backed_up, ms(at)));
            clock.enter(Round(1), &Lag::new(Committee::of(7)), ms(100));
            clock.read(ms(200)) - clock.read(ms(100))
        };
        assert!(after_a_round(true) == ms(100) && after_a_round(false) < ms(50));
    }
}
