//! Attacks that go round the bound on history, by having the slow path make their cargo public.
//!
//! The liars show heavy vertices to as few honest validators as make a quorum with themselves: the
//! **holders**. Those cannot cite them, but once one of them is held up it echoes whatever could be honest. The
//! liars echo too, the other holders join in, the vertices are delivered, and the holders cite them. By then the liars are silent,
//! so a quorum needs the honest validators who were shown nothing, and who must first fetch it all. This
//! is the second row of the bound in `journal/designs/default-core.md`.
//!
//! Each [`Ruse`] is a variation. Most are kept because they halted an earlier form of the rules.

use std::time::Duration;

use tidewater_types::{Round, ValidatorSet};

use super::brim;
use super::toolkit::LINKS_IN_A_SHARE;
use super::{Acks, Canvass, Cargo, Courier, Pen, Pitch, Plot, Recipe, Word};

/// The attack starts again after this many rounds. By then the last one's gaps have been collected.
const CYCLE: u64 = 48;
/// The round of a cycle in which the liars strike. A chain that ends here fills the uncollected rounds.
const STRIKE: u64 = 32;
/// Only the latest rounds are echoed, so they go on until here with light vertices on top of the cargo.
const SILENT: u64 = STRIKE + 4;
/// They write for everyone again from here.
const OVER: u64 = SILENT + 6;
/// A stack has so many layers, each of which is given so many rounds to be delivered.
const LAYERS: u64 = 6;
const ROUNDS_FOR_A_LAYER: u64 = 4;
const BAITS: usize = 2;
const BETWEEN_JUNK: Duration = Duration::from_millis(250);

/// What the holders are shown, and who hears the liars' words.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ruse {
    /// `bare-quorum`: a full vertex in every uncollected slot of every liar. It leaves no evidence.
    Chains,
    /// `bare-quorum-twins`: half of the liars who are not yet convicted are fronts. Each rests on a share
    /// of twins by each of the other half, which is the most that is echoed.
    Twins,
    /// `bare-quorum-trees`: each front rests on all the twins that a validator takes from one peer at
    /// once. This is more than is echoed.
    Trees,
    /// `whisper`: as `Twins`, but the liars vouch to one mule alone. It is the first to cite the cargo, and
    /// if history were fetched only from whoever cites it, it would be the only source.
    Whisper,
    /// `decoy`: all but a few are holders, and the liars vouch to one mule alone. One liar, the head, then
    /// offers the mule a vertex that rests on all the cargo and on no front's vertex. If a word counted
    /// for what lies beneath its vertex, the cargo would be public for the mule and unknown to the few.
    Decoy,
    /// `stack`: each front adds one layer of twins after another, and the liars echo to one mule alone, so
    /// that it is the only honest validator to vouch. If that and their own vouches could back a layer
    /// without delivering it everywhere, the holders would take on a hoard of any size.
    Stack,
    /// `launder`: as `Chains`, while the holders are fed junk twins as fast as they take them. The stall
    /// makes the rest ask for whole rounds. If the junk came in those answers, it would use up the
    /// honest holders' own allowance of twins.
    Launder,
}

pub(super) struct BareQuorum {
    ruse: Ruse,
    /// Who signs this cycle's twins. They are chosen before the first of those convicts them.
    scapegoats: Option<ValidatorSet>,
    courier: Courier,
    canvass: Canvass,
    next_junk: Duration,
}

impl BareQuorum {
    pub fn new(ruse: Ruse) -> Self {
        let (scapegoats, courier, canvass, next_junk) = Default::default();
        Self { ruse, scapegoats, courier, canvass, next_junk }
    }

    fn hides_chains(&self) -> bool {
        matches!(self.ruse, Ruse::Chains | Ruse::Launder)
    }

    /// The round of a cycle from which only the holders are sent anything.
    fn first_strike(&self) -> u64 {
        match self.ruse {
            Ruse::Chains | Ruse::Launder => 1,
            Ruse::Stack => STRIKE - (LAYERS - 1) * ROUNDS_FOR_A_LAYER,
            _ => STRIKE,
        }
    }

    fn holders(&self, pen: &Pen<'_>) -> ValidatorSet {
        if self.ruse != Ruse::Decoy {
            return pen.bare_quorum();
        }
        let few = pen.remote(pen.committee().max_faulty().div_ceil(4));
        (pen.pact().victims - few) | pen.bare_quorum()
    }

    fn mule(&self, pen: &Pen<'_>) -> ValidatorSet {
        self.holders(pen).iter().take(1).collect()
    }

    /// Cites the honest and our own last vertex, and nothing else. A front is excused its twins only if
    /// its chain is unbroken, and another liar's chain would count against its share.
    fn chained_draft(pen: &Pen<'_>, round: Round) -> Option<Recipe> {
        let mut draft = pen.clean_draft(round)?;
        draft.parents.insert(pen.me());
        draft.late.insert(pen.me());
        Some(draft)
    }

    /// Liars who have hidden for so long are suspects, and nobody is held up for want of their vertices. So
    /// two stay in good standing, and make one round slow. Without them, no chain was echoed at 100 validators.
    fn is_bait(&self, pen: &Pen<'_>) -> bool {
        let crew = pen.pact().crew.len();
        self.hides_chains() && crew >= 2 * BAITS && pen.rank() + BAITS >= crew
    }

    /// Once the holders have the cargo, it has a remote validator cite what all must fetch from there.
    fn play_bait(pen: &mut Pen<'_>, round: Round, phase: u64) -> Option<()> {
        let draft = Self::chained_draft(pen, round)?;
        if phase + LINKS_IN_A_SHARE <= STRIKE {
            pen.write(draft);
        } else if phase == STRIKE {
            let chain = brim::chain(pen, round, pen.pact().victims);
            pen.propose(&chain, pen.remote(1));
        }
        Some(())
    }

    /// This front's twins, whose top is in `round`.
    fn cargo(&self, pen: &mut Pen<'_>, round: Round, scapegoats: ValidatorSet) -> Cargo {
        match self.ruse {
            Ruse::Trees => pen.tree_of_twins(round, scapegoats, pen.limits().twins_at_once),
            Ruse::Decoy => {
                // The head can cite one root by each scapegoat, so each front takes another.
                let fronts = pen.pact().crew - pen.convicted() - scapegoats;
                let rank = fronts.iter().take_while(|front| *front != pen.me()).count();
                let (root, mut cargo) = (scapegoats.iter().nth(rank), Cargo::default());
                let leaves = scapegoats.iter().filter(|id| Some(*id) != root);
                pen.stack_twins(&mut cargo, round - 1, leaves, 1);
                pen.stack_twins(&mut cargo, round, root, scapegoats.len());
                pen.relay(cargo.unsent_top(), pen.pact().leader().into_iter().collect());
                cargo
            }
            _ => {
                let acks = Acks::PartOfAShare(LINKS_IN_A_SHARE);
                pen.chains_of_twins(round, scapegoats, LINKS_IN_A_SHARE, acks)
            }
        }
    }

    /// A front signs its vertex before any twin goes out, so that none of its parents tells of a conviction.
    fn play_with_twins(&mut self, pen: &mut Pen<'_>, round: Round, phase: u64) -> Option<()> {
        let (crew, holders) = (pen.pact().crew, self.holders(pen));
        let free = crew - pen.convicted();
        let scapegoats =
            *self.scapegoats.get_or_insert_with(|| free.iter().take(free.len() / 2).collect());
        if scapegoats.contains(pen.me()) {
            return Some(());
        }
        let draft = Recipe { to: holders | crew, ..Self::chained_draft(pen, round)? };
        if self.ruse == Ruse::Decoy && pen.pact().leader() == Some(pen.me()) {
            if phase + 1 == SILENT {
                let roots_in = round - phase + STRIKE - 2;
                let roots = crew.iter().filter_map(|front| pen.relayed_by(front, roots_in));
                let roots = Vec::from_iter(roots);
                pen.write_on(Recipe { to: self.mule(pen) | crew, ..draft }, &roots);
            }
        } else if phase <= STRIKE && (STRIKE - phase).is_multiple_of(ROUNDS_FOR_A_LAYER) {
            let cargo = self.cargo(pen, round - 2, scapegoats);
            pen.write_on(draft, cargo.top());
            // To go on stacking, the liars' own validators must keep up with the holders.
            self.courier.send(cargo, if self.ruse == Ruse::Stack { draft.to } else { holders });
        } else {
            pen.write(draft);
        }
        Some(())
    }

    /// As many twins as a holder takes from one peer between two calls. They rest on nothing hidden.
    fn send_junk(&mut self, pen: &mut Pen<'_>) {
        let (limits, is_first) = (pen.limits(), self.next_junk.is_zero());
        let earned = (limits.twins_per_s as f64 * BETWEEN_JUNK.as_secs_f64()).ceil() as usize;
        let signer = pen.pact().crew.iter().next().expect("a liar is in its own crew");
        let authors =
            std::iter::repeat_n(signer, if is_first { limits.twins_at_once } else { earned });
        let mut junk = Cargo::default();
        pen.stack_twins(&mut junk, pen.view().top(), authors, 1);
        pen.relay(junk.unsent_top(), self.holders(pen));
        self.next_junk = pen.now() + BETWEEN_JUNK;
    }

    fn pitches(&self, pen: &Pen<'_>) -> [Pitch; 2] {
        let (of, holders, mule) = (pen.pact().crew, self.holders(pen), self.mule(pen));
        let (echo_to, vouch_to) = match self.ruse {
            Ruse::Whisper | Ruse::Decoy => (holders, mule),
            Ruse::Stack => (mule, holders),
            _ => (holders, holders),
        };
        [Pitch { word: Word::Echo, of, to: echo_to }, Pitch { word: Word::Vouch, of, to: vouch_to }]
    }
}

impl Plot for BareQuorum {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        match round.0 % CYCLE {
            phase if phase < self.first_strike() || phase > OVER => {
                self.scapegoats = None;
                pen.write(Self::chained_draft(pen, round)?);
            }
            // It leaves its hidden chain behind, in case that was never delivered.
            OVER => pen.write(pen.clean_draft(round)?),
            SILENT.. => {}
            phase if self.is_bait(pen) => Self::play_bait(pen, round, phase)?,
            phase if self.hides_chains() => {
                let acks = if phase <= STRIKE { Acks::Invented } else { Acks::Nothing };
                let to = self.holders(pen) | pen.pact().crew;
                pen.write(Recipe { acks, to, carries: false, ..Self::chained_draft(pen, round)? });
            }
            phase => self.play_with_twins(pen, round, phase)?,
        }
        Some(())
    }

    /// A chain is kept back until it is whole, or the holders would cite it a share at a time.
    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let phase = round.0 % CYCLE;
        let is_whole = pen.view().top() + 1 >= round - phase + STRIKE;
        let is_hidden = self.hides_chains() && phase > 0 && !self.is_bait(pen) && !is_whole;
        if is_hidden { pen.pact().crew } else { pen.peers() }
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        if self.ruse == Ruse::Launder && pen.now() >= self.next_junk {
            self.send_junk(pen);
        }
        let from = if self.hides_chains() { STRIKE } else { self.first_strike() };
        let is_striking = (from..OVER).contains(&((pen.view().top().0 + 1) % CYCLE));
        let pitches = is_striking.then(|| self.pitches(pen));
        let words = pitches.map(|pitches| self.canvass.speak(pen, &pitches));
        let junk = (self.ruse == Ruse::Launder).then_some(self.next_junk);
        [self.courier.deliver(pen), words, junk].into_iter().flatten().min()
    }
}
