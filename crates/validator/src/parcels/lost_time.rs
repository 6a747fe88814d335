//! Getting time that was lost in a stall into the ordering state.
//!
//! Only the monotonic clocks of validators that ran through the stall know of it, and a start forgets it. So those
//! **report** it in their vertices, and `f + 1` reports make a standstill. Then all refuse the same drafts, for good.
//! A validator that was away cannot tell, so it seconds the first report that it hears.
//!
//! Invariant: where its clock is right and no time is lost, a validator reports for at most one short spell after each start or checkpoint.

use tidewater_types::Round;

/// The time must have moved on so often, and still be behind. The first heights after any stall are.
const HEIGHTS_TO_BE_SURE: u64 = 6;
/// Enough for peers to be sure, and for their reports and ours to be ordered. A parcel lives for twice as many rounds.
const HEIGHTS_TO_HEAR: u64 = 16;

#[derive(Default)]
pub(crate) struct LostTime {
    /// For how many heights in a row the time has moved, and been behind the running time.
    behind_for: u64,
    /// Whether there is a gap in what this validator has seen, and it has heard no report since.
    was_away: bool,
    /// The round of its first vertex since that gap. Earlier heights are not counted below.
    first_round: Option<Round>,
    /// For how many more heights drafts wait, and for how many more it seconds a report.
    heights_to_hear: u64,
    heights_to_second: u64,
}

impl LostTime {
    /// It has started, or taken a checkpoint.
    pub(super) fn came_back(&mut self) {
        (self.was_away, self.first_round, self.heights_to_hear) = (true, None, HEIGHTS_TO_HEAR);
    }

    /// Takes the round of a certified height's anchor.
    pub(super) fn certified(&mut self, round: Round) {
        if self.first_round.is_some_and(|first| round >= first) {
            self.heights_to_hear = self.heights_to_hear.saturating_sub(1);
            self.heights_to_second = self.heights_to_second.saturating_sub(1);
        }
    }

    /// A height has moved the chain's time, which may still be behind the running time.
    pub(super) fn moved(&mut self, is_behind: bool) {
        self.behind_for = if is_behind { self.behind_for + 1 } else { 0 };
    }

    pub(crate) fn hear_report(&mut self) {
        if std::mem::take(&mut self.was_away) {
            self.heights_to_second = HEIGHTS_TO_HEAR;
        }
    }

    pub(super) fn is_reported(&self, is_stamp_behind: bool) -> bool {
        self.heights_to_second > 0 || is_stamp_behind && self.behind_for >= HEIGHTS_TO_BE_SURE
    }

    /// Whether our vertex of `round` is too early to acknowledge a draft, since a report may be on its way.
    pub(super) fn holds_drafts_back(&mut self, round: Round) -> bool {
        self.first_round.get_or_insert(round);
        self.heights_to_hear > 0
    }
}
