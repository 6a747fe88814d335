//! Which validators to use, best first, from what this client has itself measured and suffered.
//!
//! Nothing here is for ever, and nobody is left out: the worst validator is merely last.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::api::Code;
use tidewater_types::{MAX_VALIDATORS, ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::health::{median, remember};
use super::{Health, Recipient};
use crate::Fault;

/// Round trips are compared in steps of this, so the validators of one region are equally near.
pub(super) const NEAR: Duration = Duration::from_millis(15);
/// No path on Earth is longer, and a liar must not lengthen the holds of others by seeming far.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(320);
/// A recipient is suspected if the answer came this much later than its carrying would explain.
const SUSPICIOUS: Duration = Duration::from_millis(150);
const WAIT_SAMPLES: usize = 15;
const BUSY_FOR: Duration = Duration::from_millis(500);
const REFUSING_FOR: Duration = Duration::from_secs(5);
/// How long a suspicion or a false answer counts. For lies it doubles each time, up to 64 times this.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// One client's knowledge of every validator.
pub struct Ranking {
    /// Who is up, and how far away.
    pub health: Health,
    conducts: Vec<Conduct>,
    /// How long the latest deliveries took.
    waits: VecDeque<Duration>,
}

#[derive(Default)]
struct Conduct {
    /// Breaks ties. It differs between venues, to spread them, and is fixed, so that a venue stays
    /// with validators that have served it well instead of meeting every bad one in turn.
    tie_break: u64,
    /// It was holding a batch that came back late. That may have been chance.
    suspected_until: Option<Instant>,
    avoided_until: Option<Instant>,
    lies: u32,
}

/// The ranking at one moment.
#[derive(Clone, Debug)]
pub struct Order {
    /// Every validator, best first. Those who are usable come by distance, and then any others
    /// that are up.
    pub validators: Vec<ValidatorId>,
    /// How many of the first are in the panel, and neither down nor avoided.
    pub usable: usize,
    /// Over how many of the first a large cycle is spread. It is 1 at least.
    pub carriers: usize,
    /// The round trip to allow for, by validator.
    pub round_trips: Vec<Duration>,
    /// The median of the latest waits for an answer, or zero before the first.
    pub usual_wait: Duration,
}

impl Ranking {
    /// Starts with no measurements, and one random number to break ties for each validator.
    pub fn new(tie_breaks: impl Iterator<Item = u64>, now: Instant) -> Self {
        let conducts: Vec<_> =
            tie_breaks.map(|tie_break| Conduct { tie_break, ..Conduct::default() }).collect();
        let health = Health::new(conducts.len(), conducts[0].tie_break as usize, now);
        Self { health, conducts, waits: VecDeque::new() }
    }

    /// From now on ranks the validators with these numbers, and no others.
    pub fn seat(&mut self, members: ValidatorSet, mut tie_break: impl FnMut() -> u64) {
        if self.health.seat(members) {
            let new = || Conduct { tie_break: tie_break(), ..Conduct::default() };
            self.conducts.resize_with(MAX_VALIDATORS, new);
        }
    }

    /// The order to try validators in. Those who have not answered yet count as the furthest.
    pub fn order(&self, now: Instant) -> Order {
        let Self { health, conducts, .. } = self;
        let is_avoided = |id: ValidatorId| conducts[id.index()].avoided_until > Some(now);
        // If most of the panel is late or busy then so are the rest, who would each cost a dial.
        let fit = (health.panel() - health.down()).iter().filter(|&id| !is_avoided(id)).count();
        let is_ailing = 2 * fit < health.panel().len() && health.seem_most_in_reach();
        let is_bad = |id: ValidatorId| {
            let (is_down, is_outside) = (health.down().contains(id), !health.panel().contains(id));
            [is_ailing && is_outside, is_avoided(id), is_down, is_outside]
        };
        let round_trip = |id| health.round_trip(id).unwrap_or(MAX_ROUND_TRIP).min(MAX_ROUND_TRIP);
        let usable = || health.ids().filter(|&id| is_bad(id) == [false; 4]);
        let edge = usable().map(round_trip).min().unwrap_or_default() + NEAR;
        let demerits = |id: ValidatorId| {
            let distance =
                round_trip(id).saturating_sub(edge).as_micros().div_ceil(NEAR.as_micros());
            // Among suspects the oldest suspicion comes first, so the innocent get their turn.
            (
                is_bad(id),
                distance,
                conducts[id.index()].suspected_until.filter(|&until| until > now),
            )
        };

        let mut validators: Vec<_> = health.ids().collect();
        validators.sort_by_cached_key(|&id| (demerits(id), conducts[id.index()].tie_break));
        let trusted = validators.partition_point(|&id| demerits(id) == Default::default());
        let near = validators.partition_point(|&id| demerits(id) < ([false; 4], 1, None));
        Order {
            validators,
            usable: usable().count(),
            // A chain that slows down makes suspects of everyone, and one carrier would be slower still.
            carriers: trusted.max(near / 2).max(1),
            round_trips: (0..conducts.len() as u16).map(ValidatorId).map(round_trip).collect(),
            usual_wait: median(&self.waits).unwrap_or_default(),
        }
    }

    /// Notes a failed request.
    pub fn failed(&mut self, id: ValidatorId, fault: &Fault, now: Instant) {
        let conduct = &mut self.conducts[id.index()];
        let avoid_for = match fault {
            Fault::Unreachable(_) | Fault::TimedOut => return self.health.lost(id),
            Fault::Refused(refusal) => match refusal.code {
                Code::NotHeld => return,
                Code::RetryLater => BUSY_FOR,
                _ => REFUSING_FOR,
            },
            Fault::Garbled(_) | Fault::False(_) => {
                conduct.lies = conduct.lies.saturating_add(1);
                let avoid_for = REMEMBERED_FOR * (1 << (conduct.lies - 1).min(6));
                self.health.distrust(id, Some(now + avoid_for));
                avoid_for
            }
        };
        conduct.avoided_until = conduct.avoided_until.max(Some(now + avoid_for));
    }

    /// Notes how long a part took that was first sent to `recipients`.
    ///
    /// A validator that sits on a batch still returns the receipt that a standby earned, so only
    /// the lateness gives it away. A suspect goes behind the others that are as near, for a while.
    pub fn delivered(&mut self, recipients: &[Recipient], wait: Duration, now: Instant) {
        let lateness = wait.saturating_sub(median(&self.waits).unwrap_or(wait));
        for &Recipient { validator, hold, round_trip, .. } in recipients {
            let conduct = &mut self.conducts[validator.index()];
            if hold + 2 * round_trip + SUSPICIOUS < lateness {
                // The carrier goes behind its standbys, or a region of suspects would keep its order.
                conduct.suspected_until = Some(now + REMEMBERED_FOR - hold);
            } else if hold.is_zero() {
                conduct.suspected_until = None;
            }
            // A standby is suspected with its carrier, and seldom rightly.
            if hold.is_zero() && conduct.avoided_until <= Some(now) {
                self.health.distrust(validator, conduct.suspected_until);
            }
        }
        remember(&mut self.waits, wait, WAIT_SAMPLES);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::ProofError;
    use tidewater_types::api::ApiError;

    use super::super::fixture::ms;
    use super::*;

    /// Validators 0, 1 and 2 are near, 3 is a region away and 4 is across the world.
    fn measured() -> Ranking {
        let mut ranking = Ranking::new(0..5, Instant::now());
        for (id, millis) in [(0, 3), (1, 1), (2, 2), (3, 65), (4, 200)] {
            ranking.health.answered(ValidatorId(id), ms(millis), true);
        }
        ranking
    }

    fn order(ranking: &Ranking, now: Instant) -> (Vec<u16>, usize) {
        let order = ranking.order(now);
        (order.validators.iter().map(|id| id.0).collect(), order.carriers)
    }

    fn deliver(ranking: &mut Ranking, carrier: u16, wait_ms: u64, now: Instant) {
        let (validator, [hold, round_trip]) = (ValidatorId(carrier), [Duration::ZERO; 2]);
        ranking.delivered(
            &[Recipient { validator, hold, watches: false, round_trip }],
            ms(wait_ms),
            now,
        );
    }

    #[test]
    fn suspects_take_turns_and_one_that_carries_in_time_is_cleared() {
        let (mut ranking, now) = (measured(), Instant::now());
        (0..5).for_each(|_| deliver(&mut ranking, 0, 700, now));
        for (seconds, carrier) in (0..).zip([1, 2, 0]) {
            deliver(&mut ranking, carrier, 1200, now + Duration::from_secs(seconds));
        }
        assert_eq!(order(&ranking, now), (vec![1, 2, 0, 3, 4], 1));
        deliver(&mut ranking, 0, 750, now);
        assert_eq!(order(&ranking, now).0, [0, 1, 2, 3, 4]);
    }

    #[test]
    fn when_a_part_is_very_late_its_carrier_is_the_last_to_be_tried_again() {
        let (mut ranking, now) = (measured(), Instant::now());
        deliver(&mut ranking, 0, 700, now);
        let recipient = |id| Recipient {
            validator: ValidatorId(id),
            hold: ms(100) * id.into(),
            watches: false,
            round_trip: ms(1),
        };
        ranking.delivered(&[0, 1, 2].map(recipient), ms(2000), now);
        assert_eq!(order(&ranking, now).0, [2, 1, 0, 3, 4]);
    }

    #[test]
    fn validators_that_have_not_answered_yet_count_as_far() {
        let mut ranking = Ranking::new(0..10, Instant::now());
        (7..9).for_each(|id| ranking.health.answered(ValidatorId(id), ms(1), true));
        assert_eq!(order(&ranking, Instant::now()), (vec![7, 8, 0, 1, 2, 3, 4, 5, 6, 9], 2));
    }

    #[test]
    fn the_near_come_first_by_lot_and_one_slow_sample_changes_nothing() {
        let mut ranking = measured();
        ranking.health.answered(ValidatorId(0), Duration::from_millis(90), true);
        assert_eq!(order(&ranking, Instant::now()), (vec![0, 1, 2, 3, 4], 3));
    }

    #[test]
    fn a_suspect_stays_ahead_of_the_far_and_a_liar_goes_last_until_forgiven() {
        let (mut ranking, now) = (measured(), Instant::now());
        deliver(&mut ranking, 1, 700, now);
        deliver(&mut ranking, 0, 900, now);
        ranking.failed(ValidatorId(1), &ProofError::BadSignature.into(), now);
        assert_eq!(order(&ranking, now), (vec![2, 0, 3, 4, 1], 1));
        assert_eq!(order(&ranking, now + REMEMBERED_FOR), (vec![0, 1, 2, 3, 4], 3));

        ranking.failed(ValidatorId(1), &ProofError::BadSignature.into(), now);
        assert_eq!(order(&ranking, now + REMEMBERED_FOR).0, [0, 2, 3, 4, 1]);
    }

    #[test]
    fn when_the_near_are_gone_the_next_nearest_count_as_near() {
        let (mut ranking, now) = (measured(), Instant::now());
        ranking.failed(ValidatorId(0), &Fault::TimedOut, now);
        ranking.failed(ValidatorId(1), &ApiError::new(Code::RetryLater, "").into(), now);
        ranking.health.lost(ValidatorId(2));
        let order = ranking.order(now);
        assert_eq!((order.validators[0], order.carriers), (ValidatorId(3), 1));
    }
}
