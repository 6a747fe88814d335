//! Which drafts this validator can tell the true age of, under the next core.
//!
//! A draft is dated by a height's time. A quorum committed that height and a quorum must
//! acknowledge the draft, so one honest validator did both. It must know how long ago that was,
//! whatever the wall clocks say. But it may have voted for the anchor without seeing its parents,
//! and so have learnt the time only after a long stall.
//!
//! Invariant: a height counts as seen when this validator signed its first vertex above the anchor,
//! which is no later than any help that it gave. A date for which it cannot tell, because it has
//! restarted, has jumped to a checkpoint or has yet to reach that height, is not **known**, and no
//! draft of that date is acknowledged.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_types::{Height, Round, Timestamp};

/// In a long stall of the heights, later rounds share the time of the last that is remembered.
const MOST_ROUNDS: usize = 4096;

pub(super) struct Dates {
    /// When it signed each round above the last certified anchor.
    signed: VecDeque<(Round, Duration)>,
    /// All that it has signed from this round on was signed since this start.
    remembers_from: Option<Round>,
    height: Height,
    known: RangeInclusive<Timestamp>,
}

impl Dates {
    /// Starts at a certified height and its time. `is_new` if it has never signed a vertex.
    pub(super) fn new(height: Height, time: Timestamp, is_new: bool) -> Self {
        let earliest = if is_new { Timestamp(0) } else { time + 1 };
        let remembers_from = is_new.then_some(Round(0));
        Self { signed: VecDeque::new(), remembers_from, height, known: earliest..=time }
    }

    pub(super) fn known(&self) -> RangeInclusive<Timestamp> {
        self.known.clone()
    }

    pub(super) fn signs(&mut self, round: Round, now: Duration) {
        self.remembers_from.get_or_insert(round);
        let is_full = self.signed.len() == MOST_ROUNDS;
        match self.signed.back_mut() {
            Some((last, _)) if is_full => *last = round,
            _ => self.signed.push_back((round, now)),
        }
    }

    /// It has found that it signed vertices of which it has no record.
    pub(super) fn forgot(&mut self) {
        *self = Self::new(self.height, *self.known.end(), false);
    }

    /// Takes a certified height with its anchor's round and its time. Returns when it counts as seen.
    pub(super) fn certified(
        &mut self,
        (height, round): (Height, Round),
        time: Timestamp,
        now: Duration,
    ) -> Duration {
        let follows = std::mem::replace(&mut self.height, height) + 1 == height;
        let is_remembered = follows && self.remembers_from.is_some_and(|from| from <= round);
        self.known = if is_remembered { *self.known.start() } else { time + 1 }..=time;
        while self.signed.pop_front_if(|(signed, _)| *signed <= round).is_some() {}
        self.signed.front().map_or(now, |(_, at)| *at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certify(dates: &mut Dates, height: u64, now_s: u64) -> u64 {
        let (at, time) = ((Height(height), Round(height)), Timestamp(100 * height));
        dates.certified(at, time, Duration::from_secs(now_s)).as_secs()
    }

    fn knows(dates: &Dates, height: u64) -> bool {
        dates.known().contains(&Timestamp(100 * height))
    }

    #[test]
    fn a_height_that_is_learnt_after_a_stall_is_as_old_as_the_vote_for_it() {
        let mut dates = Dates::new(Height(0), Timestamp(0), true);
        (1..=3).for_each(|round| dates.signs(Round(round), Duration::from_secs(round)));
        assert!(!knows(&dates, 1));
        assert_eq!([1, 2, 3].map(|height| certify(&mut dates, height, 900)), [2, 3, 900]);
        assert!(knows(&dates, 1) && knows(&dates, 3));
    }

    #[test]
    fn no_date_is_known_that_a_vertex_from_before_a_start_may_have_helped_to_commit() {
        let mut dates = Dates::new(Height(1), Timestamp(100), false);
        certify(&mut dates, 2, 0);
        dates.signs(Round(4), Duration::ZERO);
        (3..=4).for_each(|height| _ = certify(&mut dates, height, 0));
        assert_eq!([1, 2, 3, 4].map(|height| knows(&dates, height)), [false, false, false, true]);
        dates.forgot();
        certify(&mut dates, 5, 0);
        assert!(!knows(&dates, 4) && !knows(&dates, 5));
    }

    #[test]
    fn no_date_is_known_that_a_checkpoint_has_jumped() {
        let mut dates = Dates::new(Height(0), Timestamp(0), true);
        [1, 5, 6].into_iter().for_each(|height| _ = certify(&mut dates, height, 0));
        assert_eq!([3, 5, 6].map(|height| knows(&dates, height)), [false, false, true]);
    }
}
