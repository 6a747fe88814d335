//! `forerun`: has `f` honest validators order heights that the rest cannot, so that nobody waits for the rotation.
//!
//! The liars leave the first slots of two turns undecided, as `topple` does. They then show the **forerunners** abstentions
//! that skip the first slot. Nobody cites those, since each has a later vertex of its author above it. The forerunners go on
//! ordering heights, but are too few to certify one.
//!
//! For everyone else the rotation has begun. For the forerunners it has not, so they do not wait for its leaders. With the
//! liars they are `f + 1` that have proposed. If the rest took that as a reason not to wait, an anchor of the rotation would
//! fail whenever it needs a fetch, however long the waits had grown. Where a liar has the slot, the rest wait in full.
//!
//! An anchor is made to need a fetch by **baits**. Those go to everyone, but rest on **keys**, of which only its leader has all.
//! In the rotation the keys also make it too heavy to cite, as in `seesaw`, which takes about 60 validators or more.

use std::time::Duration;

use tidewater_consensus::Slot;
use tidewater_types::protocol::WAVE_ROUNDS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::abstain::past;
use super::{Acks, Draft, Hidden, Pen, Plot};

/// A strike can begin once in so many rounds.
const CYCLE: u64 = 8;
/// A leader broadcasts a missing history of up to four vertices, and some baits may reach it too late.
const BAITS: usize = 7;
/// A slot's keys are so many rounds older than it, in a slot that was left empty. Newer keys were cited by validators that lagged.
const KEY_AGE: u64 = 3 * WAVE_ROUNDS + 1;

/// A slot that is under attack.
#[derive(Clone, Copy)]
struct Target {
    round: Round,
    leader: ValidatorId,
    is_in_rotation: bool,
    /// Who signs its keys. For a scheduled slot that is one liar, who then has itself convicted. In the rotation it is two,
    /// and each hides its key from half of the honest, who are too few to make it a suspect.
    keysmiths: ValidatorSet,
}

#[derive(Default)]
pub(super) struct Forerun {
    /// Whether it only leaves two slots undecided, and has no forerunners.
    only_opens: bool,
    /// The round of the first slot that is left undecided, until the heights go on again.
    strike: Option<Round>,
    /// The present target, and the next.
    targets: Vec<Target>,
    /// The last round for which it has chosen a target, or none.
    aimed_at: Round,
    /// The liars that are not convicted, and are not about to be.
    crew: ValidatorSet,
    /// The anchor on whose coming this liar has itself convicted.
    confesses_at: Option<Slot>,
    /// Its abstention for the first slot.
    abstention: Option<Hidden>,
}

fn only(id: ValidatorId) -> ValidatorSet {
    ValidatorSet::from_iter([id])
}

/// A vertex that cites all of the round before who are `among` these, once that is a quorum.
fn citing(pen: &Pen<'_>, round: Round, among: ValidatorSet) -> Option<Draft> {
    let (parents, late) = (pen.view().authors(round - 1) & among, ValidatorSet::EMPTY);
    let draft = Draft { parents, late, carries: false, ..pen.draft(round) };
    pen.committee().is_quorum(parents).then_some(draft)
}

/// Every other honest validator, from the first or from the second.
fn half(pen: &Pen<'_>, which: usize) -> ValidatorSet {
    pen.pact().victims.iter().skip(which).step_by(2).collect()
}

impl Forerun {
    /// Makes the rotation begin, for another plot to attack.
    pub fn opening() -> Self {
        Self { only_opens: true, ..Self::default() }
    }

    /// The place of its targets in a turn. An opening takes the second slots, which leaves a whole turn before the rotation.
    fn place(&self) -> u64 {
        self.only_opens.into()
    }

    /// The keysmiths of the rotation. Two pairs take turns, so that each has empty slots for its keys. They have the highest
    /// ids, so that a leader cites the baits before it comes to their full vertices.
    fn regulars(&self) -> ValidatorSet {
        self.crew.iter().skip(self.crew.len().saturating_sub(4)).collect()
    }

    /// Those who sign the baits for an honest leader.
    fn baiters(&self, pen: &Pen<'_>, leader: ValidatorId) -> ValidatorSet {
        let count = if pen.pact().victims.contains(leader) { BAITS } else { 0 };
        pen.nearest_to(only(leader), self.crew - self.regulars()).into_iter().take(count).collect()
    }

    /// Begins or ends a strike, and makes a target of the first slot in `round`.
    fn aim(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let leaders = pen.leaders_of(round);
        let (leader, is_in_rotation) = (*leaders.first()?, leaders.len() == 1);
        self.strike.take_if(|strike| round > *strike + WAVE_ROUNDS && !is_in_rotation);
        let primaries = pen.anchors(round - 1) | only(leader);
        let may_begin = !is_in_rotation
            && round.0 % CYCLE == self.place()
            && round > pen.first_round() + KEY_AGE
            && (primaries & pen.pact().crew).is_empty()
            && self.targets.is_empty();
        if self.strike.is_none() && may_begin {
            (self.strike, self.crew) = (Some(round), pen.pact().crew - pen.convicted());
        }
        self.strike?;

        let free = self.crew - self.regulars() - pen.view().authors(round - KEY_AGE);
        let nearest = pen.nearest_to(only(leader), free).into_iter().take(1).collect();
        let pair = self.regulars().iter().skip((round.0 / WAVE_ROUNDS) as usize % 2).step_by(2);
        let keysmiths = if is_in_rotation { pair.collect() } else { nearest };
        self.targets.push(Target { round, leader, is_in_rotation, keysmiths });
        self.crew = self.crew - (keysmiths - self.regulars());

        let which = keysmiths.iter().position(|id| id == pen.me())?;
        let key = citing(pen, round - KEY_AGE, pen.pact().victims)?;
        let acks = if is_in_rotation { Acks::Invented } else { Acks::Nothing };
        let key = pen.sign_hidden(Draft { acks, ..key }, &[]);
        pen.confide(&key);
        let others = if is_in_rotation { half(pen, which) } else { ValidatorSet::EMPTY };
        pen.propose(&[key], others | only(leader));
        self.confesses_at = (!is_in_rotation).then_some(Slot { round, author: leader });
        Some(())
    }

    /// Plays the round before a target, and the three from it on.
    fn attack(&mut self, pen: &mut Pen<'_>, round: Round, target: Target) -> Option<()> {
        let Target { round: slot, leader, is_in_rotation, keysmiths } = target;
        let (me, victims) = (pen.me(), pen.pact().victims);
        let trusted = victims | self.crew;
        let baiters = self.baiters(pen, leader);
        if round < slot {
            // With one honest parent fewer, a vertex is no late certificate for the slot before.
            let among = trusted - keysmiths;
            let draft =
                citing(pen, round, among - pen.furthest()).or_else(|| citing(pen, round, among));
            if leader == me && !self.regulars().contains(me) {
                // It is waited for only if it has a vertex in the round before.
                pen.write(draft?);
            } else if baiters.contains(me) {
                let key = |author| pen.view().citation(Slot { round: slot - KEY_AGE, author });
                let keys = Vec::from_iter(keysmiths.iter().filter_map(key));
                pen.write_on(draft?, &keys);
            } else if is_in_rotation && keysmiths.contains(me) {
                // With the key this is more than a share, so whoever cites it may not cite the anchor for a round.
                pen.write(Draft { acks: Acks::Invented, ..draft? });
            } else if is_in_rotation && !self.regulars().contains(me) {
                pen.write(draft?);
            }
        } else if round == slot {
            if leader != me {
                pen.write(citing(pen, round, trusted - baiters - keysmiths)?);
            }
        } else if round == slot + 1 {
            let honest = pen.view().authors(round) & victims;
            let have_waited = honest.len() >= pen.committee().one_honest();
            let draft = citing(pen, round, trusted - only(leader));
            pen.write(draft.filter(|_| victims.contains(leader) || have_waited)?);
        } else {
            let abstention = citing(pen, round, trusted - pen.view().voters(slot, leader));
            if is_in_rotation {
                pen.write(abstention?);
            } else if self.strike == Some(slot) {
                self.abstention = Some(pen.sign_hidden(abstention?, &[]));
            } else if !self.only_opens {
                let forerunners = half(pen, 0).iter().take(pen.committee().max_faulty()).collect();
                pen.propose(self.abstention.take().as_slice(), forerunners);
            }
        }
        Some(())
    }
}

impl Plot for Forerun {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        self.targets.retain(|target| round <= target.round + 2);
        let next = Round((round.0 - self.place()).next_multiple_of(WAVE_ROUNDS) + self.place());
        if std::mem::replace(&mut self.aimed_at, next) < next {
            self.aim(pen, next);
        }
        if self.confesses_at.is_some() || pen.convicted().contains(pen.me()) {
            return Some(());
        }
        match self.targets.first().filter(|target| round + 1 >= target.round) {
            Some(&target) if self.crew.contains(pen.me()) => {
                return self.attack(pen, round, target);
            }
            Some(_) => {}
            // A lying leader lets itself be replaced.
            None if pen.anchors(round).contains(pen.me()) => {}
            None if (round.0 + KEY_AGE) % WAVE_ROUNDS == self.place() => {}
            None => pen.write(Draft { late: ValidatorSet::EMPTY, ..pen.innocent_draft(round)? }),
        }
        Some(())
    }

    /// A leader of the rotation is the last to have its quorum.
    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let is_next = |target: &&Target| target.is_in_rotation && target.round == round + 1;
        match self.targets.iter().find(is_next) {
            Some(&Target { leader, .. }) if !self.baiters(pen, leader).contains(pen.me()) => {
                (pen.peers() - only(leader)) | pen.accomplices() | past(pen, round)
            }
            _ => pen.peers(),
        }
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let has_come = |anchor: &mut Slot| pen.view().citation(*anchor).is_some();
        let anchor = self.confesses_at.take_if(has_come)?;
        pen.confess(anchor.round, pen.peers());
        None
    }
}
