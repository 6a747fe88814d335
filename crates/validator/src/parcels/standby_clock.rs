//! The clock by which standbys' holds are timed. It runs slowly when lateness proves nothing.
//!
//! A standby cannot tell a carrier that sits on a batch from one that is short of CPU. If it guesses
//! wrongly, its copy makes every validator later still, and more holds run out. So the clock
//!
//! - runs for at most `standby_round` in each round, and so stops during a stall, and
//! - runs slower the more the committee **lags**, that is, the longer its work waits in queues.
//!
//! Lag is measured like queueing delay in LEDBAT (RFC 6817): a peer's vertex comes some time after
//! its stamp, and the lag is what that exceeds the shortest such time by. It leaves out distance,
//! the offset between the two clocks, and whatever the peer waited for before it signed. So liars
//! that make rounds slow make no lag.
//!
//! Invariant: the clock is slowed only by the lag of honest validators, and at most eightfold.
//! See `journal/decisions/320-standbys-wait-for-a-busy-committee.md`.

use std::time::Duration;

use tidewater_types::{Round, Timestamp, ValidatorId};

use crate::Config;

/// Jitter and a sync make this much lag on a chain with spare CPU.
const USUAL_LAG_MS: u64 = 10;
/// Each so much more lag lengthens a hold by as much again. A batch passes through about five
/// queues on its way to a standby, and the first hold is 130 ms.
const LAG_FOR_A_HOLD_MS: u64 = 25;
const SLOWEST_PERCENT: u64 = 800;
/// The committee lags only if, beside `f` that may be lying, one validator in this many does.
/// Otherwise one lost packet, or one sick machine, would do the liars' work.
const LAGGING_ONE_IN: usize = 15;
/// A peer's shortest time is remembered for this long at least, and twice as long at most. Routes
/// change, and clocks drift.
const MEMORY: Duration = Duration::from_secs(30);

/// How long after their stamps one peer's vertices come, in ms, with the offset between the clocks.
#[derive(Clone, Copy)]
struct Transit {
    stamp: Timestamp,
    latest: i128,
    /// The shortest since `began`, and in the span before that.
    shortest: [i128; 2],
    began: Duration,
}

impl Transit {
    fn lag_ms(&self) -> u64 {
        u64::try_from(self.latest - self.shortest[0].min(self.shortest[1])).unwrap_or(u64::MAX)
    }
}

pub(super) struct StandbyClock {
    pub(super) round: Round,
    /// What it showed when that round was reached, and when that was.
    pub(super) showed: Duration,
    pub(super) reached_at: Duration,
    longest_round: Duration,
    /// How long 100 ms of it take in this round.
    slowness_percent: u32,
    transits: Vec<Option<Transit>>,
    /// How many peers may lag while the committee does not.
    excused: usize,
    /// Since when each step has left parcels unchecked.
    backed_up_since: Option<Duration>,
}

impl StandbyClock {
    pub(super) fn new(config: &Config, now: Duration) -> Self {
        let committee = config.chain.committee();
        Self {
            round: Round(0),
            showed: Duration::ZERO,
            reached_at: now,
            longest_round: config.tuning.standby_round,
            slowness_percent: 100,
            transits: vec![None; committee.size()],
            excused: committee.max_faulty() + committee.size() / LAGGING_ONE_IN,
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
    pub(super) fn enter(&mut self, round: Round, now: Duration) {
        (self.round, self.showed, self.reached_at) = (round, self.read(now), now);
        let excess_ms = self.lag_ms(now).saturating_sub(USUAL_LAG_MS);
        let percent = 100 + excess_ms.saturating_mul(100) / LAG_FOR_A_HOLD_MS;
        self.slowness_percent = percent.min(SLOWEST_PERCENT) as u32;
    }

    /// Takes the stamp of a peer's own vertex as it arrives. One that is sent again says nothing.
    pub(super) fn hear_stamp(&mut self, from: ValidatorId, stamp: Timestamp, now: Duration) {
        let latest = now.as_millis() as i128 - i128::from(stamp.0);
        let first = Transit { stamp, latest, shortest: [latest; 2], began: now };
        let transit = self.transits[from.index()].get_or_insert(first);
        if transit.stamp == stamp {
            return;
        }
        if now >= transit.began + MEMORY {
            (transit.shortest, transit.began) = ([latest, transit.shortest[0]], now);
        }
        (transit.stamp, transit.latest) = (stamp, latest);
        transit.shortest[0] = transit.shortest[0].min(latest);
    }

    /// Notes whether a step has had to leave parcels for the next. Vertices pass those, so their
    /// wait shows in no stamp. The carrier's parcel may be among them.
    pub(super) fn note_backlog(&mut self, is_backed_up: bool, now: Duration) {
        self.backed_up_since = is_backed_up.then(|| self.backed_up_since.unwrap_or(now));
    }

    fn lag_ms(&self, now: Duration) -> u64 {
        let mut lags = Vec::from_iter(self.transits.iter().flatten().map(Transit::lag_ms));
        lags.sort_unstable_by(|one, other| other.cmp(one));
        let own = self.backed_up_since.map_or(0, |since| (now - since).as_millis() as u64);
        own.max(lags.get(self.excused).copied().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::config;

    const HOLD: Duration = Duration::from_millis(200);
    const ROUND_MS: u64 = 100;

    /// How long a hold lasts that begins at `from_ms`, among 31. Each peer is further away than the
    /// last, and its clock further ahead. `late_ms` says how late a peer's vertex is at some time.
    fn hold_ms(from_ms: u64, late_ms: impl Fn(u16, u64) -> u64) -> u64 {
        let mut clock = StandbyClock::new(&config(31), Duration::ZERO);
        let mut began = None;
        for ms in (ROUND_MS..).step_by(ROUND_MS as usize) {
            let now = Duration::from_millis(ms);
            for peer in 1..31 {
                let stamp = (1 << 40) + 1000 * u64::from(peer) + ms - late_ms(peer, ms);
                clock.hear_stamp(ValidatorId(peer), Timestamp(stamp - 5 * u64::from(peer)), now);
            }
            clock.enter(Round(ms / ROUND_MS), now);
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
            clock.enter(Round(1), ms(100));
            clock.read(ms(200)) - clock.read(ms(100))
        };
        assert!(after_a_round(true) == ms(100) && after_a_round(false) < ms(50));
    }
}
