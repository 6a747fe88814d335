//! Attacks on the commit rule's late certificates: `straddle` and `topple`.
//!
//! Liars cannot abstain once `f + 1` honest validators have voted for an anchor. So they leave their own slots
//! undecided with no honest vote at all, and try to keep honest anchors from being cited in time.

use std::time::Duration;

use tidewater_types::protocol::WAVE_ROUNDS;
use tidewater_types::{Round, ValidatorSet};

use super::abstain::{abstention, past};
use super::{Pen, Plot};

/// `straddle`: a lying leader's anchor is cited by one accomplice only, whose vote reaches a few honest validators
/// in time to be cited. They and the liars support the anchor and the rest do not, so it is neither committed nor skipped.
///
/// `topple` does that too. And before the first slot of each honest leader's turn, one more liar has that leader cite
/// its vertex, and then has itself convicted. The anchor may then be cited only once everyone has fetched that
/// vertex and the slow path has made the anchor public.
pub(super) struct Straddle {
    topples: bool,
    /// The round of the vertex that a leader has been shown, until that leader has signed its anchor.
    bait: Option<(Round, ValidatorSet)>,
    /// The rounds of our anchors, and of our votes for an accomplice's.
    anchors: Vec<Round>,
    votes: Vec<Round>,
}

impl Straddle {
    pub fn new(topples: bool) -> Self {
        Self { topples, bait: None, anchors: Vec::new(), votes: Vec::new() }
    }

    /// The liar whose `turn` it is, among those that are not convicted and have no slot to lose.
    fn in_turn(pen: &Pen<'_>, round: Round, turn: u64, parity: usize) -> ValidatorSet {
        let leaders = ValidatorSet::from_iter(pen.leaders_of(round));
        let free = Vec::from_iter((pen.pact().crew - leaders).iter().skip(parity).step_by(2));
        free.get(turn as usize % free.len().max(1)).copied().into_iter().collect()
    }

    /// Who votes in `round` for a lying leader.
    fn voter(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let crew_leads = !(pen.anchors(round - 1) & pen.pact().crew).is_empty();
        if crew_leads { Self::in_turn(pen, round, round.0, 0) } else { ValidatorSet::EMPTY }
    }

    /// The few honest validators that are to cite our votes.
    fn supporters(pen: &Pen<'_>) -> ValidatorSet {
        pen.nearest(pen.committee().max_faulty() / 4 + 1)
    }

    /// Who baits the honest leader of the round after `round`.
    fn striker(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let strikes = self.topples
            && (round.0 + 1).is_multiple_of(WAVE_ROUNDS)
            && !(pen.anchors(round + 1) & pen.pact().victims).is_empty();
        let turn = round.0 / WAVE_ROUNDS;
        if strikes { Self::in_turn(pen, round, turn, 1) } else { ValidatorSet::EMPTY }
    }
}

impl Plot for Straddle {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, crew) = (pen.me(), pen.pact().crew);
        // The whole crew supports a lying leader, or it would count towards skipping the slot.
        let voter = Self::voter(pen, round - 1) - pen.convicted();
        let mut draft = abstention(pen, round, self.striker(pen, round - 1))?;
        if !(voter - draft.parents).is_empty() && pen.view().top() < round {
            return None;
        }
        for rounds in [&mut self.anchors, &mut self.votes] {
            rounds.retain(|earlier| *earlier >= pen.view().floor());
        }
        if self.bait.is_some() || pen.convicted().contains(me) {
            return Some(());
        } else if pen.anchors(round).contains(me) {
            self.anchors.push(round);
        } else if Self::voter(pen, round).contains(me) {
            let anchor = pen.anchors(round - 1) & pen.view().authors(round - 1);
            if anchor.is_empty() && pen.view().top() < round {
                return None;
            }
            draft.parents |= anchor;
            self.votes.push(round);
        } else if self.striker(pen, round).contains(me) {
            let leader = pen.anchors(round + 1);
            (draft.to, self.bait) = (leader | crew, Some((round, leader)));
        }
        pen.write(draft);
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let too_late = past(pen, round) | pen.accomplices();
        if self.anchors.contains(&round) {
            too_late
        } else if self.votes.contains(&round) {
            too_late | (Self::supporters(pen) & pen.view().authors(round))
        } else {
            pen.peers()
        }
    }

    /// They must be able to fetch the anchor from the voter.
    fn helps(&self, pen: &Pen<'_>) -> ValidatorSet {
        pen.accomplices() | Self::supporters(pen)
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let is_taken = |(round, leader): &mut (Round, ValidatorSet)| {
            !(pen.view().authors(*round + 1) & *leader).is_empty() || pen.view().top() > *round + 1
        };
        if let Some((round, _)) = self.bait.take_if(is_taken) {
            pen.confess(round, pen.peers());
        }
        None
    }
}
