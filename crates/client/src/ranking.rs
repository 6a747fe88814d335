//! Which validators to use, best first, from what this client has itself measured and suffered.
//!
//! Nothing here is for ever, and nobody is left out: the worst validator is merely last.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::api::Code;
use tidewater_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use crate::Fault;

/// Validators within this much of the nearest are all equally near.
const NEAR: Duration = Duration::from_millis(15);
const ROUND_TRIP_SAMPLES: usize = 8;
const WAIT_SAMPLES: usize = 15;
const SUSPECTED_FOR: Duration = Duration::from_secs(60);
const BUSY_FOR: Duration = Duration::from_millis(500);
const REFUSING_FOR: Duration = Duration::from_secs(5);
/// Doubles with each further lie, up to 64 times this.
const LIAR_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Ranking {
    standings: Vec<Standing>,
    /// How long the latest deliveries took.
    waits: VecDeque<Duration>,
}

#[derive(Default)]
struct Standing {
    /// Breaks ties. It differs between venues, to spread them, and is fixed, so that a venue stays
    /// with validators that have served it well instead of meeting every bad one in turn.
    lot: u64,
    round_trips: VecDeque<Duration>,
    /// Whether it passed its last health check, and has been reachable since.
    healthy: bool,
    /// It was holding a batch that came back late. That may have been chance.
    suspected_until: Option<Instant>,
    avoided_until: Option<Instant>,
    lies: u32,
}

impl Standing {
    /// Load and queues only ever add to a round trip, so the least is the truest.
    fn round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().unwrap_or(Duration::MAX)
    }
}

/// Every validator, best first.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    pub validators: Vec<ValidatorId>,
    /// How many of the first are near, and in good standing.
    pub near: usize,
}

impl Ranking {
    /// Starts with no measurements, and one random lot for each validator.
    pub fn new(lots: impl Iterator<Item = u64>) -> Self {
        let standings = lots.map(|lot| Standing { lot, ..Standing::default() }).collect();
        Self { standings, waits: VecDeque::new() }
    }

    /// The order to try validators in, given those whose connections have just broken.
    pub fn order(&self, broken: ValidatorSet, now: Instant) -> Order {
        let is_bad = |id: ValidatorId| {
            let standing = &self.standings[id.index()];
            (standing.avoided_until > Some(now), !standing.healthy || broken.contains(id))
        };
        let good = self.ids().filter(|&id| is_bad(id) == (false, false));
        let nearest = good.map(|id| self.standings[id.index()].round_trip()).min();
        let edge = nearest.unwrap_or_default().saturating_add(NEAR);
        let demerits = |id: ValidatorId| {
            let standing = &self.standings[id.index()];
            let bands_away = standing.round_trip().saturating_sub(edge).as_micros();
            (
                is_bad(id),
                bands_away.div_ceil(NEAR.as_micros()),
                standing.suspected_until > Some(now),
            )
        };

        let mut validators: Vec<_> = self.ids().collect();
        validators.sort_by_cached_key(|&id| (demerits(id), self.standings[id.index()].lot));
        let near = validators.partition_point(|&id| demerits(id) == Default::default());
        Order { validators, near }
    }

    /// Every validator, nearest first, whatever its standing. Those never reached come last.
    pub fn by_distance(&self) -> Vec<ValidatorId> {
        let mut validators: Vec<_> = self.ids().collect();
        validators.sort_by_cached_key(|id| self.standings[id.index()].round_trip());
        validators
    }

    pub fn is_healthy(&self, id: ValidatorId) -> bool {
        self.standings[id.index()].healthy
    }

    pub fn round_trip(&self, id: ValidatorId) -> Option<Duration> {
        self.standings[id.index()].round_trips.iter().min().copied()
    }

    /// Notes the answer to a health check.
    pub fn measured(&mut self, id: ValidatorId, round_trip: Duration, healthy: bool) {
        let standing = &mut self.standings[id.index()];
        standing.healthy = healthy;
        remember(&mut standing.round_trips, round_trip, ROUND_TRIP_SAMPLES);
    }

    /// Notes a failed request.
    pub fn failed(&mut self, id: ValidatorId, fault: &Fault, now: Instant) {
        let standing = &mut self.standings[id.index()];
        let avoid_for = match fault {
            Fault::Unreachable(_) | Fault::TimedOut => return standing.healthy = false,
            Fault::Refused(refusal) => match refusal.code {
                Code::NotHeld => return,
                Code::RetryLater => BUSY_FOR,
                _ => REFUSING_FOR,
            },
            Fault::Garbled(_) | Fault::False(_) => {
                standing.lies = standing.lies.saturating_add(1);
                LIAR_FOR * (1 << (standing.lies - 1).min(6))
            }
        };
        standing.avoided_until = standing.avoided_until.max(Some(now + avoid_for));
    }

    /// Puts a validator behind the others that are as near, for a while.
    pub fn suspect(&mut self, id: ValidatorId, now: Instant) {
        self.standings[id.index()].suspected_until = Some(now + SUSPECTED_FOR);
    }

    /// Notes how long a delivery took.
    pub fn waited(&mut self, wait: Duration) {
        remember(&mut self.waits, wait, WAIT_SAMPLES);
    }

    /// The median of the latest waits.
    pub fn usual_wait(&self) -> Option<Duration> {
        let mut waits = Vec::from(self.waits.clone());
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied()
    }

    fn ids(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (0..self.standings.len() as u16).map(ValidatorId)
    }
}

fn remember(samples: &mut VecDeque<Duration>, sample: Duration, most: usize) {
    if samples.len() == most {
        samples.pop_front();
    }
    samples.push_back(sample);
}

#[cfg(test)]
mod tests {
    use tidewater_types::ProofError;
    use tidewater_types::api::ApiError;

    use super::*;

    /// Validators 0, 1 and 2 are near, 3 is a region away and 4 is across the world.
    fn measured() -> Ranking {
        let mut ranking = Ranking::new(0..5);
        for (id, millis) in [(0, 3), (1, 1), (2, 2), (3, 65), (4, 200)] {
            ranking.measured(ValidatorId(id), Duration::from_millis(millis), true);
        }
        ranking
    }

    fn order(ranking: &Ranking, now: Instant) -> (Vec<u16>, usize) {
        let order = ranking.order(ValidatorSet::default(), now);
        (order.validators.iter().map(|id| id.0).collect(), order.near)
    }

    #[test]
    fn the_near_come_first_by_lot_and_one_slow_sample_changes_nothing() {
        let mut ranking = measured();
        ranking.measured(ValidatorId(0), Duration::from_millis(90), true);
        assert_eq!(order(&ranking, Instant::now()), (vec![0, 1, 2, 3, 4], 3));
    }

    #[test]
    fn a_suspect_stays_ahead_of_the_far_and_a_liar_goes_last_until_forgiven() {
        let (mut ranking, now) = (measured(), Instant::now());
        ranking.suspect(ValidatorId(0), now);
        ranking.failed(ValidatorId(1), &ProofError::BadSignature.into(), now);
        assert_eq!(order(&ranking, now), (vec![2, 0, 3, 4, 1], 1));
        assert_eq!(order(&ranking, now + LIAR_FOR), (vec![0, 1, 2, 3, 4], 3));

        ranking.failed(ValidatorId(1), &ProofError::BadSignature.into(), now);
        assert_eq!(order(&ranking, now + LIAR_FOR).0, [0, 2, 3, 4, 1]);
    }

    #[test]
    fn when_the_near_are_gone_the_next_nearest_count_as_near() {
        let (mut ranking, now) = (measured(), Instant::now());
        ranking.failed(ValidatorId(0), &Fault::TimedOut, now);
        ranking.failed(ValidatorId(1), &ApiError::new(Code::RetryLater, "").into(), now);
        let order = ranking.order([ValidatorId(2)].into_iter().collect(), now);
        assert_eq!((order.validators[0], order.near), (ValidatorId(3), 1));
    }
}
