//! Which validator a reader of the log asks: the best one that has not used up its turn.
//!
//! A liar cannot forge the log, but it can serve the truth slowly, and one source alone cannot be told
//! from a slow link. So while the reader is behind, the time spent waiting for each validator is added
//! up, and one that has wasted a turn is not asked again until all the others have.
//!
//! A liar therefore either serves at [`CATCH_UP_PACE`] times the chain's pace, or costs one turn and one
//! timeout, of 35 s at most, before every honest validator has had a turn.

use std::time::Duration;

use tidewater_types::{MAX_VALIDATORS, Timestamp, ValidatorId, ValidatorSet};

/// A reader is behind while the heights that reach it are older than this by its own clock.
const BEHIND_MS: u64 = 3000;
/// Waiting is not wasted if it brings this many times as much of the chain's time.
const CATCH_UP_PACE: u32 = 10;
const FIRST_TURN: Duration = Duration::from_secs(3);
/// Turns double in each cycle up to this, so that a reader whose only source is one slow archive
/// spends little of its time asking those that have pruned.
const LONGEST_TURN: Duration = Duration::from_secs(192);

pub(super) struct Rotation {
    /// By validator, in this cycle.
    wasted: Vec<Duration>,
    turn: Duration,
    /// The time of the last height.
    reached: Option<Timestamp>,
}

impl Rotation {
    pub fn new() -> Self {
        Self { wasted: vec![Duration::ZERO; MAX_VALIDATORS], turn: FIRST_TURN, reached: None }
    }

    /// The first of `ranked` that is not `tried` and has some of its turn left. If only those without
    /// any remain, a new cycle begins.
    pub fn choose(&mut self, ranked: &[ValidatorId], tried: ValidatorSet) -> Option<ValidatorId> {
        let mut untried = ranked.iter().copied().filter(|&id| !tried.contains(id));
        let in_turn = untried.clone().find(|&id| !self.is_over(id));
        in_turn.or_else(|| {
            let first = untried.next()?;
            self.wasted.fill(Duration::ZERO);
            self.turn = LONGEST_TURN.min(2 * self.turn);
            Some(first)
        })
    }

    /// Whether a validator has used up its turn.
    pub fn is_over(&self, id: ValidatorId) -> bool {
        self.wasted[id.index()] >= self.turn
    }

    /// Notes that a wait for `id` brought a height with this `timestamp`, when the reader's clock said `now`.
    pub fn served(
        &mut self,
        id: ValidatorId,
        waited: Duration,
        timestamp: Timestamp,
        now: Timestamp,
    ) {
        let gained = self.reached.replace(timestamp).map_or(0, |last| timestamp.since(last));
        if now.since(timestamp) <= BEHIND_MS {
            self.wasted.fill(Duration::ZERO);
            self.turn = FIRST_TURN;
        } else {
            let wasted = &mut self.wasted[id.index()];
            *wasted =
                (*wasted + waited).saturating_sub(Duration::from_millis(gained) / CATCH_UP_PACE);
        }
    }

    /// Notes that a wait for `id` brought only the end of its response.
    pub fn ended(&mut self, id: ValidatorId, waited: Duration) {
        self.wasted[id.index()] += waited;
    }

    /// Ends the turn of one that failed or refused.
    pub fn failed(&mut self, id: ValidatorId) {
        self.wasted[id.index()] = self.turn;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::Committee;

    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const HEIGHT_MS: u64 = 100;

    /// The seconds that a reader takes to make up an hour, among 150 validators ranked by number. Each
    /// serves at its `pace` times the chain's, or refuses after 200 ms.
    fn seconds_to_catch_up(pace: impl Fn(u16) -> Option<u64>) -> u64 {
        let committee = Committee::of(150);
        let (mut rotation, ranked) = (Rotation::new(), Vec::from_iter(committee.members()));
        let (mut now_ms, mut reached_ms) = (HOUR_MS, 0);
        while now_ms > reached_ms + BEHIND_MS {
            assert!(now_ms < 10 * HOUR_MS, "it never caught up");
            let id = rotation.choose(&ranked, ValidatorSet::default()).unwrap();
            let Some(pace) = pace(id.0) else {
                now_ms += 200;
                rotation.failed(id);
                continue;
            };
            (now_ms, reached_ms) = (now_ms + HEIGHT_MS / pace, reached_ms + HEIGHT_MS);
            let waited = Duration::from_millis(HEIGHT_MS / pace);
            rotation.served(id, waited, Timestamp(reached_ms), Timestamp(now_ms));
        }
        (now_ms - HOUR_MS) / 1000
    }

    #[test]
    fn the_49_nearest_delay_a_reader_by_a_bounded_time_whatever_their_pace() {
        assert_eq!(seconds_to_catch_up(|_| Some(100)), 36);
        for liars in [1, 2, 5, 10, 20, 50] {
            let took = seconds_to_catch_up(|id| Some(if id < 49 { liars } else { 100 }));
            assert!(took <= 3600 / 9, "{took} s with liars at {liars} times the chain's pace");
        }
    }

    #[test]
    fn a_reader_of_one_slow_archive_loses_little_by_asking_the_rest() {
        let alone = 3600 / 4;
        let took = seconds_to_catch_up(|id| (id == 149).then_some(5));
        assert!(took < alone * 3 / 2, "{took} s");
    }

    /// Heights that seem fresh by the reader's clock give it no reason to leave, and older ones do.
    #[test]
    fn a_liar_keeps_a_reader_behind_by_no_more_than_its_clock_is_slow() {
        const SLOW_MS: u64 = 60_000;
        let stays = |lag_ms| {
            let mut rotation = Rotation::new();
            (0..60).all(|second| {
                let timestamp = Timestamp(1000 * second);
                let now = timestamp + (lag_ms - SLOW_MS);
                rotation.served(ValidatorId(0), Duration::from_secs(1), timestamp, now);
                !rotation.is_over(ValidatorId(0))
            })
        };
        assert!(stays(SLOW_MS + BEHIND_MS) && !stays(SLOW_MS + BEHIND_MS + 1));
    }

    #[test]
    fn a_reader_that_has_caught_up_goes_back_to_the_nearest_and_stays() {
        let (mut rotation, ranked) = (Rotation::new(), [0, 1, 2, 3].map(ValidatorId));
        rotation.failed(ranked[0]);
        assert_eq!(rotation.choose(&ranked, ValidatorSet::default()), Some(ranked[1]));
        for second in 1..100 {
            let id = rotation.choose(&ranked, ValidatorSet::default()).unwrap();
            assert_eq!(id, ranked[usize::from(second == 1)]);
            let timestamp = Timestamp(1000 * second);
            rotation.served(id, Duration::from_secs(1), timestamp, timestamp + 900);
        }
    }
}
