//! `wedge`: leaves two honest validators for ever one parent short, and then lets the rounds need them.
//!
//! Each of two **mules** signs a vertex in round `r` that rests on another convict's, so that nobody else may cite it.
//! The other honest validators make up their quorum of `r` with a few liars, the **fillers**, and go on for two rounds.
//! From then on nobody echoes a vertex of `r`, so each mule needs a filler's vertex too.
//!
//! That vertex is public by then, and so may be cited. But the mules see its author as a suspect, and a suspect is not cited
//! while others may yet come. The rest of the liars, who have signed nothing in `r`, always may. So a validator that let
//! any opinion of an author keep it from citing what is public would stop the rounds for good.

use std::time::Duration;

use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::abstain::past;
use super::{Acks, Pen, Plot, Recipe};

/// The liars strike once in so many rounds, for as long as rounds go on.
const CYCLE: u64 = 16;
/// They write again so many rounds after a strike that has failed.
const OVER: u64 = 8;
/// Two would do. With a few more the others need not wait for the very last honest vertex.
const FILLERS: usize = 5;

/// Who does what in one strike.
#[derive(Clone, Copy)]
struct Strike {
    /// The round in which the mules sign their last vertices.
    round: Round,
    /// Each mule, and the liar whose vertex it alone is to cite.
    baits: [(ValidatorId, ValidatorId); 2],
    fillers: ValidatorSet,
    /// The other liars that are not convicted.
    rest: ValidatorSet,
}

impl Strike {
    /// `None` if a liar leads at that time, since the honest would be late and would echo the mules' vertices.
    fn plan(pen: &Pen<'_>, round: Round) -> Option<Self> {
        let (crew, victims) = (pen.pact().crew - pen.convicted(), pen.pact().victims);
        let leaders = pen.anchors(round - 2) | pen.anchors(round + 1);
        if !(leaders - victims).is_empty() {
            return None;
        }
        let mut far = pen.nearest_to(victims, victims - leaders);
        let mules = [far.pop()?, far.pop()?];
        let mut near = pen.nearest_to(mules.into_iter().collect(), crew).into_iter();
        let baits = [(mules[0], near.next()?), (mules[1], near.next()?)];
        let fillers = near.by_ref().take(FILLERS).collect();
        Some(Self { round, baits, fillers, rest: near.collect() })
    }

    fn mules(&self) -> ValidatorSet {
        self.baits.iter().map(|(mule, _)| *mule).collect()
    }

    fn mule_of(&self, liar: ValidatorId) -> Option<ValidatorId> {
        self.baits.iter().find(|(_, baiter)| *baiter == liar).map(|(mule, _)| *mule)
    }
}

#[derive(Default)]
pub(super) struct Wedge {
    strike: Option<Strike>,
    has_confessed: bool,
}

impl Wedge {
    /// A vertex that cites only honest validators and those `among` the liars, and no mule from the strike on.
    fn draft(pen: &Pen<'_>, strike: Strike, round: Round, among: ValidatorSet) -> Option<Recipe> {
        let mut parents = pen.view().authors(round - 1) & (pen.pact().victims | among);
        if round > strike.round {
            // If that round's anchor were committed, the mules would jump over it.
            parents = parents - strike.mules() - pen.anchors(strike.round);
        }
        let (late, carries) = (ValidatorSet::EMPTY, false);
        pen.committee().is_quorum(parents).then(|| Recipe {
            parents,
            late,
            carries,
            ..pen.draft(round)
        })
    }

    /// Whether so many honest validators have signed the round after the strike that the `rest` would make a quorum.
    fn have_gone_on(pen: &Pen<'_>, strike: Strike) -> bool {
        let honest = pen.view().authors(strike.round + 1) & pen.pact().victims;
        pen.committee().is_quorum(honest | strike.rest)
    }
}

impl Plot for Wedge {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, crew) = (pen.me(), pen.pact().crew);
        self.strike.take_if(|strike| round >= strike.round + OVER);
        if pen.phase(round, CYCLE) == Some(0) {
            (self.strike, self.has_confessed) = (Strike::plan(pen, round + 2), false);
        }
        if pen.convicted().contains(me) {
            return Some(());
        }
        let Some(strike) = self.strike else {
            // A lying leader lets itself be replaced.
            if !pen.anchors(round).contains(me) {
                pen.write(pen.innocent_draft(round)?);
            }
            return Some(());
        };
        let (mule, fills) = (strike.mule_of(me), strike.fillers.contains(me));
        let draft = |among| Self::draft(pen, strike, round, among);
        let draft = match round.0 as i64 - strike.round.0 as i64 {
            -2 if strike.rest.contains(me) => draft(crew)?,
            -1 if mule.is_some() => {
                Recipe { to: crew | mule.into_iter().collect(), ..draft(crew)? }
            }
            // Two full vertices weigh more than a share. So a mule that has cited this one may cite
            // the next only once that is public.
            -1 if fills => {
                Recipe { to: crew | strike.mules(), acks: Acks::Invented, ..draft(crew)? }
            }
            -1 => draft(crew)?,
            0 if fills => Recipe { acks: Acks::Invented, ..draft(strike.rest)? },
            1 if strike.rest.contains(me) => {
                draft(strike.fillers).filter(|_| Self::have_gone_on(pen, strike))?
            }
            2 if strike.rest.contains(me) => {
                let parents = pen.view().authors(round - 1);
                Recipe { parents, late: ValidatorSet::EMPTY, carries: false, ..pen.draft(round) }
            }
            _ => return Some(()),
        };
        pen.write(draft);
        Some(())
    }

    /// The mules are to need the baits for their quorum.
    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        match self.strike {
            Some(strike) if round + 1 == strike.round && strike.rest.contains(pen.me()) => {
                (pen.peers() - strike.mules()) | past(pen, round)
            }
            _ => pen.peers(),
        }
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let (me, strike) = (pen.me(), self.strike.filter(|_| !self.has_confessed)?);
        if strike.mule_of(me).is_some_and(|mule| pen.view().authors(strike.round).contains(mule)) {
            pen.confess(strike.round, pen.peers());
            self.has_confessed = true;
        } else if strike.fillers.contains(me) && Self::have_gone_on(pen, strike) {
            // An old vertex that nobody cites looks like a hoard, and a conviction makes its author a suspect.
            let hoard = Self::draft(pen, strike, strike.round - 2, ValidatorSet::EMPTY)?;
            let hoard = pen.sign_hidden(hoard, &[]);
            pen.propose(&[hoard], strike.mules());
            pen.confess(strike.round, pen.peers());
            self.has_confessed = true;
        }
        None
    }
}
