//! Withholding attacks, in which valid vertices are shown to some validators and not to others:
//! `burden` and `hoard`.
//!
//! Their intent is to make one honest validator, the mule, the only source of something heavy that
//! everybody needs. The others hear nothing in time from the liars, so a quorum needs the mule, and
//! the chain stands until all have fetched those bytes from it.

use tidewater_types::{Round, ValidatorSet};

use super::clique::audience_of_bait;
use super::toolkit::LINKS_IN_A_SHARE;
use super::{Acks, Pen, Plot, Recipe};

/// In each round a few liars each show a full vertex to a mule, and the far validators must fetch it from
/// there. They are too few to make it a suspect, and the mule is a new one, who does not know to send
/// it along. The other liars stay a round behind, which helps no quorum and makes nobody accuse them.
pub(super) struct Burden;

impl Burden {
    /// The share of the crew whose turn it is.
    const ONE_IN: u64 = 4;

    /// The mule of this round, if it is this liar's turn.
    fn mule(pen: &Pen<'_>, round: Round) -> Option<ValidatorSet> {
        let turns = Self::ONE_IN.min(pen.pact().crew.len() as u64);
        let turn = round.0 + pen.rank() as u64;
        let nth =
            ((turn / turns) as usize + pen.rank()) % pen.confidants().len().div_ceil(2).max(1);
        turn.is_multiple_of(turns).then(|| pen.nearest(nth + 1) - pen.nearest(nth))
    }
}

impl Plot for Burden {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let acks = if Self::mule(pen, round).is_some() { Acks::Invented } else { Acks::Nothing };
        pen.write(Recipe { acks, ..pen.draft(round) });
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        match Self::mule(pen, round) {
            Some(mule) => audience_of_bait(pen, round, mule),
            None if pen.view().top() <= round && Self::mule(pen, round + 1).is_none() => {
                ValidatorSet::default()
            }
            None => pen.peers(),
        }
    }
}

/// The whole crew builds chains in private, too briefly to be thought idle. Each weighs a share, which is the
/// most that is cited. It hands them all to the mule at once, and falls silent.
pub(super) struct Hoard;

impl Hoard {
    /// It starts again every so many rounds, with another mule. By then it is no longer accused.
    const CYCLE: u64 = 16;
    /// Where in a cycle the chains end, and where everything is let out.
    const BUILT: u64 = LINKS_IN_A_SHARE;
    const OVER: u64 = 6;

    /// The round's place in its cycle, unless that is over or began before this liar did.
    fn phase(pen: &Pen<'_>, round: Round) -> Option<u64> {
        let phase = round.0 % Self::CYCLE;
        (phase < Self::OVER && round - phase >= pen.first_round()).then_some(phase)
    }
}

impl Plot for Hoard {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        pen.write(match Self::phase(pen, round) {
            Some(..Self::BUILT) => {
                Recipe { acks: Acks::PartOfAShare(Self::BUILT), carries: false, ..pen.draft(round) }
            }
            _ => pen.timely_draft(round)?,
        });
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let Some(phase) = Self::phase(pen, round) else { return pen.peers() };
        let reached = pen.view().top().since(round - phase);
        if reached >= Self::OVER {
            pen.peers()
        } else if phase < Self::BUILT && reached + 2 >= Self::BUILT {
            pen.pact().crew | pen.pact().victim(round.0 / Self::CYCLE).into_iter().collect()
        } else {
            pen.pact().crew
        }
    }
}
