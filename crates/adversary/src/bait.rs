//! `bait` and `bait-heirs`: `spoil`, aimed at the two rounds in which a conviction is fresh.
//!
//! As in `spoil` the liars abstain, and a **striker** shows its vertex to one honest **mule** alone.
//! But that bait is a vote, so the mule has cause to cite it, and an accomplice cites it too, so
//! it does not stand out. The proof goes at once to those furthest from the mule, and every liar
//! lists the convict, so that the conviction has aged by the time the mule's vote is needed.
//!
//! In `bait` one liar strikes in every round. In `bait-heirs` two strike in every third, and the
//! second's vertex is shown only to an **heir**, which is a liar that is not convicted. The heir
//! offers a few other mules a vote that rests on it, in place of the first mule's. If they take
//! that in the last round of freshness, nobody else may cite them.

use std::time::Duration;

use tidewater_consensus::Slot;
use tidewater_types::{Round, ValidatorSet};

use super::abstain::abstention;
use super::{Pen, Plot, Recipe};

/// How many are offered the heir's vote.
const SECOND_MULES: usize = 3;

pub(super) struct Bait {
    has_heir: bool,
    /// The round of the vertex that the mule has been shown, until the mule has signed its next.
    bait: Option<Round>,
}

impl Bait {
    pub fn plain() -> Self {
        Self { has_heir: false, bait: None }
    }

    pub fn with_heirs() -> Self {
        Self { has_heir: true, bait: None }
    }

    /// The first of the crew never strikes, and cites what is hidden.
    fn citer(pen: &Pen<'_>) -> ValidatorSet {
        pen.pact().crew.iter().take(1).collect()
    }

    /// Who strikes in `round`: the one that baits the mule, and the one that leaves to the heir.
    fn strikers(&self, pen: &Pen<'_>, round: Round) -> [ValidatorSet; 2] {
        let crew = Vec::from_iter(pen.pact().crew.iter().skip(1));
        let nth = |turn: u64| crew.get(turn as usize % crew.len().max(1)).copied();
        match self.has_heir {
            false => [nth(round.0), None],
            true if round.0.is_multiple_of(3) => [0, 1].map(|it| nth(round.0 / 3 * 2 + it)),
            true => [None, None],
        }
        .map(ValidatorSet::from_iter)
    }

    /// A vote that rests on honest vertices alone.
    fn vote(pen: &Pen<'_>, round: Round) -> Option<Recipe> {
        let prompt = pen.clean_draft(round);
        let is_late = pen.since_quorum(round - 1)? >= pen.grace(round - 1);
        prompt.or(pen.innocent_draft(round).filter(|_| is_late))
    }
}

impl Plot for Bait {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, mule, victims) = (pen.me(), pen.furthest(), pen.pact().victims);
        if self.bait.is_some() || pen.convicted().contains(me) {
            return Some(());
        }
        let ([baiter, testator], [baited, left]) =
            (self.strikers(pen, round), self.strikers(pen, round - 1));
        let hidden = baited | left;
        let plain = abstention(pen, round, hidden)?;
        let plain = Recipe { convicts: hidden | pen.convicted(), ..plain };
        let cited = |pen: &Pen<'_>, authors: ValidatorSet| {
            let slots = authors.iter().map(|author| Slot { round: round - 1, author });
            Vec::from_iter(slots.filter_map(|slot| pen.view().citation(slot)))
        };
        if baiter.contains(me) {
            let parents = plain.parents | pen.timely_draft(round)?.parents & victims;
            pen.write(Recipe { parents, to: mule | Self::citer(pen), ..plain });
            let far = pen.nearest_to(mule, victims).into_iter().rev();
            pen.confess(round, far.take(pen.committee().one_honest()).collect());
            self.bait = Some(round);
        } else if testator.contains(me) {
            pen.write(Recipe { to: Self::citer(pen), ..plain });
            pen.confess(round, victims);
        } else if !Self::citer(pen).contains(me) {
            pen.write(plain);
        } else if left.is_empty() {
            let baits = cited(pen, baited);
            let to = if baits.is_empty() { pen.peers() } else { mule | pen.pact().crew };
            pen.write_on(Recipe { to, ..plain }, &baits);
        } else {
            let to = pen.nearest_to(mule, victims - mule).into_iter().take(SECOND_MULES).collect();
            pen.write_on(Recipe { to, ..Self::vote(pen, round)? }, &cited(pen, left));
        }
        Some(())
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let is_over = |round: &mut Round| {
            !(pen.view().authors(*round + 1) & pen.furthest()).is_empty()
                || pen.view().top() > *round + 1
        };
        if let Some(round) = self.bait.take_if(is_over) {
            pen.confess(round, pen.peers());
        }
        None
    }
}
