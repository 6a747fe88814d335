//! Getting time that was lost in a stall into the ordering state.
//!
//! Only the monotonic clocks of validators that ran through the stall know of it. So those **report** it in their vertices,
//! and `f + 1` reports make a standstill. A validator that has been away reports too, since it cannot tell: its disk and
//! clocks are the same whether time was lost or not.
//!
//! Invariant: where its clock is right and no time is lost, a validator reports only for a few heights after it was away.

use tidewater_types::Round;

/// The time must have moved on so often, and still be behind. The first heights after any stall are.
const HEIGHTS_TO_BE_SURE: u64 = 6;
/// Enough for peers to be sure, and for their reports to be ordered with ours. A parcel lives for twice as many rounds.
const HEIGHTS_TO_REPORT: u64 = 16;
/// After so many, a loss that is still not recorded is this validator's alone.
const HEIGHTS_TO_BE_RECORDED: u64 = 64;
/// One that skips so many rounds has been away.
const ROUNDS_AWAY: u64 = 32;

#[derive(Default)]
pub(crate) struct LostTime {
    /// For how many heights in a row the time has moved, and been behind the running time.
    behind_for: u64,
    /// The rounds of its first vertex since it was away, and of its last.
    signed: Option<(Round, Round)>,
    /// For how many more heights, from that first round on, it reports that it was away.
    to_report: u64,
}

impl LostTime {
    pub(super) fn was_away(&mut self) {
        (self.signed, self.to_report) = (None, HEIGHTS_TO_REPORT);
    }

    /// Takes the round of a vertex that is about to be signed.
    pub(super) fn signs(&mut self, round: Round) {
        if self.signed.is_some_and(|(_, last)| round > last + ROUNDS_AWAY) {
            self.was_away();
        }
        self.signed.get_or_insert((round, round)).1 = round;
    }

    /// Takes the round of a certified height's anchor, and whether its time is a standstill.
    pub(super) fn certified(&mut self, round: Round, is_recorded: bool) {
        if self.signed.is_some_and(|(first, _)| round >= first) {
            self.to_report = if is_recorded { 0 } else { self.to_report.saturating_sub(1) };
        }
    }

    /// A height has moved the chain's time, which may still be behind the running time.
    pub(super) fn moved(&mut self, is_behind: bool) {
        self.behind_for = if is_behind { self.behind_for + 1 } else { 0 };
    }

    /// Whether it was away so lately that a standstill may be about to be recorded. It acknowledges no draft yet.
    pub(super) fn is_unsure(&self) -> bool {
        self.to_report > 0
    }

    pub(super) fn is_reported(&self, is_stamp_behind: bool) -> bool {
        self.is_unsure() || is_stamp_behind && self.behind_for >= HEIGHTS_TO_BE_SURE
    }

    pub(super) fn may_yet_be_recorded(&self) -> bool {
        self.behind_for < HEIGHTS_TO_BE_RECORDED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_skips_many_rounds_reports_until_a_later_height_records_it_or_enough_have_passed() {
        for (is_recorded, heights) in [(true, 1), (false, HEIGHTS_TO_REPORT)] {
            let mut lost = LostTime::default();
            [1, 33].into_iter().for_each(|round| lost.signs(Round(round)));
            assert!(!lost.is_reported(true));
            lost.signs(Round(66));
            (0..66).for_each(|round| lost.certified(Round(round), true));
            for height in 0..heights {
                assert!(lost.is_reported(false));
                lost.certified(Round(66 + height), is_recorded);
            }
            assert!(!lost.is_reported(false));
        }
    }
}
