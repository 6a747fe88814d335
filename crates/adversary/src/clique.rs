//! Attacks on the leader schedule and the round timeout: `clique`, `drag`, `unseat` and `split`.
//!
//! The intent of `clique` is to hold the anchor slots: it cites its accomplices, as few honest
//! validators as a quorum allows, and no primary or backup, and it does so promptly. An
//! honest anchor then needs the vote and the certificate of every honest validator. The others
//! build on that.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewater_types::protocol::SCHEDULED_ROUNDS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::{Pen, Plot, Recipe};

/// How long after a quorum to wait for the crew, and for those whom we must cite.
const WAIT_FOR_THE_CREW: Duration = Duration::from_millis(25);
const WAIT_FOR_THE_OWED: Duration = Duration::from_millis(150);
/// After this long, anyone is cited if there is no quorum without them.
const WAIT_FOR_A_QUORUM: Duration = Duration::from_secs(1);
/// An anchor is aimed this far inside each peer's wait.
const IN_TIME_BY: Duration = Duration::from_millis(40);

/// A split begins once in so many rounds, and goes on by itself once it has lasted so many.
const ROUNDS_BETWEEN_SPLITS: u64 = 32;
const ROUNDS_TO_STALL: u64 = 4;
/// So many of a liar's nearest take turns as its mule. One that has been asked sends its vertices along.
const MULES: usize = 3;

/// What a clique is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aim {
    /// Nothing more.
    Keep,
    /// Sends each peer its anchors at that peer's last moment. Every slot is to commit directly, so
    /// that no liar is replaced as a leader.
    Drag,
    /// Drags, and has validators far from the next leader cite what that leader must then fetch. Its
    /// anchor comes too late for some. Once one fails, it hurries the rounds, to leave backups out.
    Unseat,
    /// Unseats, and leaves its own anchors a few votes short. So no slot is decided directly, and
    /// without one nothing is decided at all.
    Split,
}

/// How one of our vertices is let out, if not at once.
#[derive(Clone, Copy)]
enum Release {
    /// To this honest validator, who is to cite it.
    Bait(ValidatorSet),
    /// As an anchor, at the last moment. These get it only when they have stopped waiting.
    Anchor { denied: ValidatorSet },
}

pub(super) struct Clique {
    aim: Aim,
    releases: BTreeMap<Round, Release>,
}

impl Clique {
    pub fn new(aim: Aim) -> Self {
        Self { aim, releases: BTreeMap::new() }
    }

    fn crew_leads(pen: &Pen<'_>, round: Round) -> bool {
        !(pen.anchors(round) & pen.pact().crew).is_empty()
    }

    /// Whether a primary is about to be replaced, so that its backups will be looked at.
    fn churns(&self, pen: &Pen<'_>, round: Round) -> bool {
        let lacks_votes = |at: Round| {
            let votes = |anchor| pen.view().voters(at, anchor);
            pen.anchors(at).iter().any(|anchor| !pen.committee().is_quorum(votes(anchor)))
        };
        matches!(self.aim, Aim::Unseat | Aim::Split)
            && (3..=SCHEDULED_ROUNDS).any(|back| lacks_votes(round - back))
    }

    /// Whether our slots of `round` are to be left undecided. That has them replaced, so they are
    /// dragged for a while first.
    fn splits(&self, pen: &Pen<'_>, round: Round) -> bool {
        self.aim == Aim::Split
            && (round.0 % ROUNDS_BETWEEN_SPLITS < ROUNDS_TO_STALL || self.churns(pen, round))
    }

    /// Whom our vertex of `round` must cite, and whom it must not.
    fn owed_and_shunned(&self, pen: &Pen<'_>, round: Round) -> (ValidatorSet, ValidatorSet) {
        let (leader, victims) = (pen.anchors(round - 1), pen.pact().victims);
        let [mut owed, mut shunned] = [ValidatorSet::default(); 2];
        if Self::crew_leads(pen, round - 1) && self.splits(pen, round - 1) {
            shunned |= leader;
        } else if (leader & victims).is_empty() || self.churns(pen, round) {
            owed |= leader;
        }
        // A quorum can spare `f`, and leaving out more than half as many would make it slow.
        let faulty = pen.committee().max_faulty();
        let in_line = pen.leaders_of(round - 1).into_iter().filter(|id| victims.contains(*id));
        let shunned = shunned.iter().chain(in_line.take(faulty / 2 + 1));
        (owed, shunned.filter(|id| !owed.contains(*id)).take(faulty).collect())
    }

    fn parents(&self, pen: &mut Pen<'_>, round: Round) -> Option<ValidatorSet> {
        let (held, waited) = (pen.view().authors(round - 1), pen.since_quorum(round - 1)?);
        let (owed, shunned) = self.owed_and_shunned(pen, round);
        if (!(pen.pact().crew - held).is_empty() && waited < WAIT_FOR_THE_CREW)
            || (!(owed - held).is_empty() && waited < WAIT_FOR_THE_OWED)
        {
            return None;
        }
        let friends = held & (owed | (pen.accomplices() - shunned));
        let needed = pen.committee().quorum().saturating_sub(friends.len());
        let others = (held - friends - shunned).iter().sample(pen.random(), needed);
        if others.len() < needed {
            return (waited >= WAIT_FOR_A_QUORUM).then_some(held);
        }
        Some(friends | others.into_iter().collect())
    }

    fn release(&self, pen: &Pen<'_>, round: Round) -> Option<Release> {
        let victims = pen.pact().victims;
        if self.aim != Aim::Keep && pen.anchors(round).contains(pen.me()) {
            let few = pen.committee().max_faulty() / 4 + 2;
            let denied = if self.splits(pen, round) { few } else { 0 };
            let denied = victims - pen.nearest(victims.len().saturating_sub(denied));
            return Some(Release::Anchor { denied });
        }
        // Those who have leader slots must not be accused, and the rest take turns.
        let baits = matches!(self.aim, Aim::Unseat | Aim::Split)
            && !pen.leaders_of(round).contains(&pen.me())
            && (round.0 as usize + pen.rank()).is_multiple_of(2)
            && (pen.anchors(round + 2) & pen.confidants()).is_empty();
        let nth = round.0 as usize / 4 % MULES;
        baits.then(|| Release::Bait(pen.nearest(nth + 1) - pen.nearest(nth)))
    }
}

/// Those of `among` whom the anchor of `round` must now be sent, and those who have stopped waiting.
pub(super) fn due(pen: &Pen<'_>, round: Round, among: ValidatorSet) -> ValidatorSet {
    let is_due = |peer: &ValidatorId| {
        let left = pen.still_waits(round, *peer);
        left.is_some_and(|left| left <= pen.view().delay(*peer) + IN_TIME_BY)
    };
    pen.accomplices() | pen.view().authors(round + 1) | among.iter().filter(is_due).collect()
}

/// Who may be sent a vertex that the `mule` is to cite. The confidants get it once the mule has, or
/// they themselves cannot, and so never accuse its author. The rest get it when it is too late.
pub(super) fn audience_of_bait(pen: &Pen<'_>, round: Round, mule: ValidatorSet) -> ValidatorSet {
    let written = pen.view().authors(round + 1);
    if pen.view().top() >= round + 2 {
        pen.peers()
    } else if (mule & written).is_empty() {
        mule | (pen.confidants() & written)
    } else {
        mule | pen.confidants()
    }
}

impl Plot for Clique {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let parents = self.parents(pen, round)?;
        self.releases = self.releases.split_off(&pen.view().floor());
        self.releases.extend(self.release(pen, round).map(|release| (round, release)));
        pen.write(Recipe { parents, ..pen.draft(round) });
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let (victims, top) = (pen.pact().victims, pen.view().top());
        let audience = match self.releases.get(&round) {
            // The crew cites it too, so as to be asked for it before the mule is.
            Some(Release::Bait(mule)) => pen.accomplices() | audience_of_bait(pen, round, *mule),
            Some(Release::Anchor { denied }) if top <= round + 1 => {
                due(pen, round, victims - *denied)
            }
            _ => pen.peers(),
        };
        // A vote that came well before its anchor would have that accused.
        if self.aim != Aim::Keep && Self::crew_leads(pen, round - 1) && top <= round {
            audience & due(pen, round - 1, victims)
        } else {
            audience
        }
    }
}
