//! Getting time that was lost in a stall into the ordering state.
//!
//! Only the monotonic clocks of validators that ran through the stall know of it. So those **report** it in their vertices,
//! and `f + 1` reports make a standstill. One that has **forgotten** its running time reports too, since it cannot tell: after a
//! boot its disk and clocks are the same whether time was lost or not. So does one whose wall clock has leapt ahead of its
//! monotonic clock, once peers bear that out, since its machine may have been paused.
//!
//! One that merely missed some heights reports nothing. It was no part of the quorum that committed them, so nobody relies on it
//! to know their age.
//!
//! Invariant: where its clock is right and no time is lost, a validator that is never paused reports only for a few heights after it has forgotten.

use tidewater_types::Round;

/// The time must have moved on so often, and still be behind. The first heights after any stall are.
const HEIGHTS_TO_BE_SURE: u64 = 6;
/// Enough for peers to be sure, and for their reports to be ordered with ours. A parcel lives for twice as many rounds.
const HEIGHTS_TO_REPORT: u64 = 16;

#[derive(Default)]
pub(crate) struct LostTime {
    /// For how many heights in a row the time has moved, and the stamps have been behind the running time.
    behind_for: u64,
    /// The round of its first vertex since this start.
    signed: Option<Round>,
    /// For how many more heights, from that first round on, it is unsure.
    unsure_for: u64,
    has_recalled: bool,
}

impl LostTime {
    /// It has come to a height by a start or a checkpoint. Before its first vertex, that may be after a lost disk.
    pub(super) fn was_away(&mut self) {
        if self.signed.is_none() && !self.has_recalled {
            self.unsure_for = HEIGHTS_TO_REPORT;
        }
    }

    /// It has lost vertices that it signed, and so what it saw then, or has been paused. A note covers only the times that the log shows.
    pub(super) fn forgot(&mut self) {
        (self.signed, self.unsure_for) = (None, HEIGHTS_TO_REPORT);
    }

    /// This start has a note of its running time.
    pub(super) fn recalled(&mut self) {
        (self.has_recalled, self.unsure_for) = (true, 0);
    }

    /// Takes the round of a vertex that is about to be signed.
    pub(super) fn signs(&mut self, round: Round) {
        self.signed.get_or_insert(round);
    }

    /// Takes the round of a certified height's anchor, and whether its time is a standstill.
    pub(super) fn certified(&mut self, round: Round, is_recorded: bool) {
        if self.signed.is_some_and(|first| round >= first) {
            self.unsure_for = if is_recorded { 0 } else { self.unsure_for.saturating_sub(1) };
        }
    }

    /// A height has moved the chain's time, and the stamps may still be behind the running time.
    pub(super) fn moved(&mut self, is_behind: bool) {
        self.behind_for = if is_behind { self.behind_for + 1 } else { 0 };
    }

    /// Whether it has forgotten so lately that a standstill may be about to be recorded. It acknowledges no draft yet.
    pub(super) fn is_unsure(&self) -> bool {
        self.unsure_for > 0
    }

    pub(super) fn is_reported(&self, is_stamp_behind: bool) -> bool {
        self.is_unsure() || is_stamp_behind && self.behind_for >= HEIGHTS_TO_BE_SURE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_was_away_is_unsure_until_a_later_height_records_it_or_enough_have_passed() {
        for (is_recorded, heights) in [(true, 1), (false, HEIGHTS_TO_REPORT)] {
            let mut lost = LostTime::default();
            assert!(!lost.is_unsure() && !lost.is_reported(true));
            lost.was_away();
            lost.signs(Round(66));
            (0..66).for_each(|round| lost.certified(Round(round), true));
            for height in 0..heights {
                assert!(lost.is_unsure() && lost.is_reported(false));
                lost.certified(Round(66 + height), is_recorded);
            }
            lost.was_away();
            lost.signs(Round(200));
            assert!(!lost.is_unsure() && !lost.is_reported(false));
        }
    }
}
