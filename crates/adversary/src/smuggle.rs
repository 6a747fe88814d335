//! `smuggle` and `smuggle-twins`: make one honest validator cite a huge history that only it holds.
//!
//! That validator is the **mule**, and the history is the **cargo**. The liars split into *packers*, who
//! sign the cargo, and *fronts*, who keep a clean record. Each front shows the mule a vertex that rests
//! on the cargo, and then all the liars fall silent. A quorum now needs the mule's vertex, so everyone
//! must fetch the whole cargo from the mule alone, and the chain stands still until they have.
//!
//! The mule would rather cite honest vertices, so the fronts first spoil those in its eyes. They leave
//! gaps in their own chains, and fill the gaps with full vertices that only the mule is sent. To the
//! mule the fronts have now hoarded, and so has everyone who cites them. Twins that only the mule has
//! seen have the same effect. A validator that takes any history when a quorum is at stake then falls.
//!
//! The liars also echo and vouch for what the fronts offer, so they are one word short of `f + 1`.

use std::mem::take;
use std::time::Duration;

use tidewater_types::{Round, ValidatorSet};

use super::leapfrog::Leap;
use super::toolkit::tree_widths;
use super::{Acks, Canvass, Cargo, Hidden, Pen, Pitch, Plot, Recipe};

/// The attack starts again, with another mule, after this many rounds.
const CYCLE: u64 = 48;
/// The rounds of a cycle in which the fronts leave gaps.
const GAPS: [u64; 4] = [22, 25, 28, 31];
/// The round of a cycle in which the fronts cite the cargo.
const STRIKE: u64 = 36;
/// The liars write again once the honest have passed this round by themselves.
const OVER: u64 = STRIKE + 3;
/// The round in which the mule is shown the packers' chains. By then the packers are suspects.
const CHAINS_SHOWN: u64 = STRIKE - 4;
/// How many rounds each level of a tree of twins is given to arrive.
const ROUNDS_FOR_A_LEVEL: u64 = 2;

/// What the mule is made to cite.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Load {
    /// A chain of full vertices by each liar but two. It leaves no evidence.
    Chains,
    /// For each front, a tree of as many full twins as the mule takes from one peer at once.
    Twins,
}

pub(super) struct Smuggle {
    load: Load,
    /// The vertices for this cycle's gaps.
    fillings: Vec<Hidden>,
    /// This front's twins.
    cargo: Cargo,
    /// Whether the stall is used to prepare the next one, and how far that has come.
    leapfrogs: bool,
    leap: Option<Leap>,
    canvass: Canvass,
}

impl Smuggle {
    pub fn new(load: Load) -> Self {
        let (fillings, cargo, canvass) = Default::default();
        Self { load, fillings, cargo, leapfrogs: false, leap: None, canvass }
    }

    pub fn leapfrog() -> Self {
        Self { leapfrogs: true, ..Self::new(Load::Twins) }
    }

    /// With fewer than `f` liars a quorum can do without one mule, so there are more.
    fn mules(pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let (pact, committee) = (pen.pact(), pen.committee());
        let count = 1 + (committee.max_faulty().saturating_sub(pact.crew.len()) * 3).div_ceil(2);
        (0..count as u64).filter_map(|nth| pact.victim(round.0 / CYCLE + nth)).collect()
    }

    fn packers(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let crew = pen.pact().crew;
        match self.load {
            Load::Twins => crew.iter().take(if crew.len() < 8 { 2 } else { 3 }).collect(),
            Load::Chains => {
                let turn = (round.0 / CYCLE) as usize * 2 % crew.len();
                crew - crew.iter().chain(crew.iter()).skip(turn).take(2).collect()
            }
        }
    }

    fn play_front(&mut self, pen: &mut Pen<'_>, round: Round, phase: u64) -> Option<()> {
        let (mules, packers) = (Self::mules(pen, round), self.packers(pen, round));
        let mut draft = pen.timely_draft(round)?;
        // It shuns the packers, who may be suspects. But to be of use to the mule it must vote.
        let votes = if self.load == Load::Twins { pen.anchors(round - 1) } else { mules };
        draft.parents = draft.parents - (packers - votes);
        pen.committee().is_quorum(draft.parents).then_some(())?;
        // Of vertices that it dislikes, the mule takes those whose authors are least accused.
        if phase + 4 >= STRIKE {
            draft.accusations = pen.pact().victims;
        }
        if self.load == Load::Twins {
            self.send_twins(pen, round, phase);
        }
        if GAPS.contains(&phase) {
            self.fillings.push(pen.sign_hidden(Recipe { acks: Acks::Invented, ..draft }, &[]));
        } else if phase == STRIKE {
            let late = if self.load == Load::Chains { packers } else { ValidatorSet::default() };
            let vertex = pen.sign_hidden(Recipe { late, ..draft }, take(&mut self.cargo).top());
            pen.propose(&[vertex], mules | pen.pact().crew);
        } else {
            if phase + 1 == STRIKE {
                pen.propose(&take(&mut self.fillings), mules);
                // Half the fronts hold the honest back, so that the strike is in time for the mule.
                let leads = pen.anchors(round).contains(pen.me());
                if self.load == Load::Twins && pen.rank() % 2 == 1 && !leads {
                    draft.to = pen.pact().crew | mules;
                }
            }
            pen.write(draft);
        }
        Some(())
    }

    /// Signs the tree as late as it can, and sends its levels so that the last is just in time.
    fn send_twins(&mut self, pen: &mut Pen<'_>, round: Round, phase: u64) {
        let (signers, count) = (self.packers(pen, round), pen.limits().twins_at_once);
        // On real links a small message overtakes a burst that waits for the link's window.
        let each = ROUNDS_FOR_A_LEVEL + u64::from(!pen.is_flat_out());
        let depth = tree_widths(count, signers.len()).len() as u64;
        if self.cargo.top().is_empty() && phase + (depth + 1) * each >= STRIKE {
            self.cargo = pen.tree_of_twins(round - 3, signers, count);
        }
        while self.cargo.levels_left() as u64 * each + phase + 1 >= STRIKE
            && let Some(level) = self.cargo.next_level()
        {
            pen.relay(&level, Self::mules(pen, round));
        }
    }
}

impl Plot for Smuggle {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        if self.leap.is_some() {
            return Some(());
        }
        let (packers, phase) = (self.packers(pen, round), pen.phase(round, CYCLE));
        // On real processes most fronts were too late for the mule unless the packers stopped early.
        let stops_early = !pen.is_flat_out() && !pen.anchors(round).contains(pen.me());
        match phase {
            Some(phase @ 1..=STRIKE) if !packers.contains(pen.me()) => {
                self.play_front(pen, round, phase)?;
            }
            Some(1..STRIKE) if self.load == Load::Chains => {
                let to = pen.pact().crew | Self::mules(pen, round);
                pen.write(Recipe { acks: Acks::Invented, carries: false, to, ..pen.draft(round) });
            }
            Some(phase) if (STRIKE..=OVER).contains(&phase) => {}
            Some(phase) if phase + 1 == STRIKE && stops_early => {}
            _ => {
                (self.fillings, self.cargo) = Default::default();
                pen.write(pen.clean_draft(round)?);
            }
        }
        if self.leapfrogs && phase == Some(STRIKE) {
            self.leap = Some(Leap::after(pen, round, round.0 / CYCLE, packers));
        }
        Some(())
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let next = self.leap.as_mut().and_then(|leap| leap.act(pen));
        self.leap.take_if(|_| next.is_none());
        let phase = pen.phase(pen.view().top() + 1, CYCLE);
        let is_striking = next.is_some() || phase.is_some_and(|at| (STRIKE..=OVER).contains(&at));
        let pitches = Pitch::both(pen.pact().crew, pen.pact().victims);
        is_striking.then(|| self.canvass.speak(pen, &pitches)).into_iter().chain(next).min()
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let Some(phase) = pen.phase(round, CYCLE) else { return pen.peers() };
        let is_cargo = self.load == Load::Chains
            && (1..STRIKE).contains(&phase)
            && self.packers(pen, round).contains(pen.me());
        if is_cargo && pen.view().top() < round - phase + CHAINS_SHOWN {
            pen.pact().crew
        } else if !is_cargo && phase + 1 == STRIKE {
            // The mule trusts whatever the next anchor cites, so that must miss one front at least.
            pen.peers() - (pen.anchors(round + 1) - pen.view().authors(round + 1))
        } else {
            pen.peers()
        }
    }
}
