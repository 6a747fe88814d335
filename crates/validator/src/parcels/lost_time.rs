//! Getting time that was lost in a stall into the ordering state.
//!
//! Only the monotonic clocks of validators that ran through the stall know of it. So those **report** it in their vertices,
//! and `f + 1` reports make a standstill. One that starts or takes a checkpoint reports too, since it cannot tell: its disk and
//! clocks are the same whether time was lost or not. One that has only skipped rounds waits for those reports, and makes
//! none. Liars can make it skip, and could then end every draft.
//!
//! Where only the process has started again, the machine's monotonic clock has run on. A **note** of the running time from
//! before then **excuses** it from reporting, unless the chain's time fails to get there. Any old note is safe, since a
//! height that was made in its absence counts as having come at the moment of the note.
//!
//! Invariant: where its clock is right and no time is lost, a validator reports only for a few heights after a start or a checkpoint.

use std::time::Duration;

use tidewater_types::protocol::MAX_ACK_LEAD_MS;
use tidewater_types::{Round, Timestamp};

/// The time must have moved on so often, and still be behind. The first heights after any stall are.
const HEIGHTS_TO_BE_SURE: u64 = 6;
/// Enough for peers to be sure, and for their reports to be ordered with ours. A parcel lives for twice as many rounds.
const HEIGHTS_TO_REPORT: u64 = 16;
/// After so many, a loss that is still not recorded is this validator's alone.
const HEIGHTS_TO_BE_RECORDED: u64 = 64;
/// One that skips so many rounds has been away.
const ROUNDS_AWAY: u64 = 32;

/// Why a start need not be reported.
#[derive(Clone, Copy)]
enum Excuse {
    /// The running time is at most `time`, carried on for `age` before `at` and ever since. The chain's has yet to get there.
    Claimed {
        time: Timestamp,
        age: Duration,
        at: Duration,
    },
    BorneOut,
}

#[derive(Default)]
pub(crate) struct LostTime {
    /// For how many heights in a row the time has moved, and been behind the running time.
    behind_for: u64,
    /// The rounds of its first vertex since it was away, and of its last.
    signed: Option<(Round, Round)>,
    /// For how many more heights, from that first round on, it is unsure.
    unsure_for: u64,
    /// Whether that is for a start or a checkpoint, and so is reported.
    has_forgotten: bool,
    excuse: Option<Excuse>,
}

impl LostTime {
    /// It has started, or taken a checkpoint.
    pub(super) fn was_away(&mut self) {
        (self.signed, self.unsure_for, self.has_forgotten) = (None, HEIGHTS_TO_REPORT, true);
        self.excuse = None;
    }

    /// At the start, takes the running time of `age` ago.
    pub(super) fn recall(&mut self, time: Timestamp, age: Duration, now: Duration) {
        self.excuse = self.is_unsure().then_some(Excuse::Claimed { time, age, at: now });
    }

    /// Holds the excuse against a certified height's `time`, and the `round` of its anchor.
    pub(super) fn try_excuse(&mut self, round: Round, of_chain: Timestamp, now: Duration) {
        let Some(Excuse::Claimed { time, age, at }) = &mut self.excuse else { return };
        if self.signed.is_none_or(|(first, _)| round < first) {
            *time = of_chain.max(*time);
        } else if (*time + (*age + (now - *at)).as_millis() as u64).since(of_chain)
            <= MAX_ACK_LEAD_MS
        {
            self.excuse = Some(Excuse::BorneOut);
        } else if self.unsure_for <= HEIGHTS_TO_REPORT - HEIGHTS_TO_BE_SURE {
            (self.excuse, self.unsure_for) = (None, HEIGHTS_TO_REPORT);
        }
    }

    /// Whether the running time leaves out nothing that has yet to be reported, so that it may be noted.
    pub(super) fn remembers(&self) -> bool {
        !(self.has_forgotten && self.is_unsure()) || matches!(self.excuse, Some(Excuse::BorneOut))
    }

    /// Takes the round of a vertex that is about to be signed.
    pub(super) fn signs(&mut self, round: Round) {
        if self.signed.is_some_and(|(_, last)| round > last + ROUNDS_AWAY) {
            self.has_forgotten &= self.is_unsure();
            (self.signed, self.unsure_for, self.excuse) = (None, HEIGHTS_TO_REPORT, None);
        }
        self.signed.get_or_insert((round, round)).1 = round;
    }

    /// Takes the round of a certified height's anchor, and whether its time is a standstill.
    pub(super) fn certified(&mut self, round: Round, is_recorded: bool) {
        if self.signed.is_some_and(|(first, _)| round >= first) {
            self.unsure_for = if is_recorded { 0 } else { self.unsure_for.saturating_sub(1) };
            self.excuse = self.excuse.filter(|_| self.is_unsure());
        }
    }

    /// A height has moved the chain's time, which may still be behind the running time.
    pub(super) fn moved(&mut self, is_behind: bool) {
        self.behind_for = if is_behind { self.behind_for + 1 } else { 0 };
    }

    /// Whether it was away so lately that a standstill may be about to be recorded. It acknowledges no draft yet.
    pub(super) fn is_unsure(&self) -> bool {
        self.unsure_for > 0
    }

    pub(super) fn is_reported(&self, is_stamp_behind: bool) -> bool {
        self.has_forgotten && self.is_unsure() && self.excuse.is_none()
            || is_stamp_behind && self.behind_for >= HEIGHTS_TO_BE_SURE
    }

    pub(super) fn may_yet_be_recorded(&self) -> bool {
        self.behind_for < HEIGHTS_TO_BE_RECORDED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_skips_many_rounds_is_unsure_until_a_later_height_records_it_or_enough_have_passed()
    {
        let ends = [(true, 1), (false, HEIGHTS_TO_REPORT)];
        for (has_started, (is_recorded, heights)) in
            [false, true].into_iter().flat_map(|it| ends.map(|end| (it, end)))
        {
            let mut lost = LostTime::default();
            if has_started {
                lost.was_away();
            }
            [1, 33].into_iter().for_each(|round| lost.signs(Round(round)));
            assert_eq!((lost.is_unsure(), lost.is_reported(true)), (has_started, has_started));
            lost.signs(Round(66));
            (0..66).for_each(|round| lost.certified(Round(round), true));
            for height in 0..heights {
                assert_eq!((lost.is_unsure(), lost.is_reported(false)), (true, has_started));
                lost.certified(Round(66 + height), is_recorded);
            }
            assert!(!lost.is_unsure() && !lost.is_reported(false));
            lost.signs(Round(200));
            assert!(lost.is_unsure() && !lost.is_reported(false));
        }
    }
}
