//! `hush`: makes each honest leader of the rotation fall silent just before its slot, so that nobody waits for it.
//!
//! A peer that has been silent for one wait, and has no vertex in the round before, counts as down. If that held in the
//! rotation, its growing waits would be of no use. So the liars hide a vertex from the leader alone, and keep it from fetching that.
//!
//! A validator that has asked `3 × 2ᵏ` peers for a slot asks no more until `k + 1` times `widen_after` has passed. But a
//! request about a parked vertex counts towards every slot that it lacks, and goes at once if any of those is new. So each
//! of the liars' **decoys** cites the hidden vertex and an empty slot of its own.
//!
//! The rotation is made to begin as in [`forerun`](super::forerun), at the cost of two convictions.

use std::time::Duration;

use tidewater_consensus::Slot;
use tidewater_types::protocol::WAVE_ROUNDS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::forerun::Forerun;
use super::{Acks, Draft, Pen, Plot};

/// The vertex that is hidden from a leader is so many rounds older than its slot.
const HIDDEN_AGE: u64 = 3;
/// So many liars hide one. A lost packet or a late vertex then does not spoil the attack.
const HIDERS: usize = 2;

pub(super) struct Hush {
    opening: Forerun,
    /// The rotation's last slot and its next.
    targets: Vec<Slot>,
    /// The slot whose leader has had one decoy, until it has had the second.
    decoyed: Option<Slot>,
}

impl Default for Hush {
    fn default() -> Self {
        Self { opening: Forerun::opening(), targets: Vec::new(), decoyed: None }
    }
}

impl Hush {
    /// The few liars who write in every round, so that there are quorums without the leader. The rest use half of
    /// their slots for decoys.
    fn suppliers(pen: &Pen<'_>) -> ValidatorSet {
        let crew = pen.pact().crew - pen.convicted();
        crew.iter().take(crew.len().div_ceil(7)).collect()
    }

    fn hiders(pen: &Pen<'_>) -> ValidatorSet {
        Self::suppliers(pen).iter().take(HIDERS).collect()
    }

    fn leader_of(&self, round: Round) -> Option<ValidatorId> {
        self.targets.iter().find(|slot| slot.round == round).map(|slot| slot.author)
    }

    /// Sends the leader of `target` a vertex of `round` whose parents do not exist.
    fn send_decoy(pen: &mut Pen<'_>, target: Slot, round: Round) {
        let slots_of =
            |authors: ValidatorSet, round| authors.iter().map(move |author| Slot { round, author });
        let slots = slots_of(pen.pact().victims, round - 1)
            .chain(slots_of(Self::hiders(pen), target.round - HIDDEN_AGE))
            .chain([Slot { round: round - WAVE_ROUNDS, author: pen.me() }]);
        let invented = Vec::from_iter(slots.map(|slot| pen.invent(slot)));
        let (parents, late) = Default::default();
        let decoy = pen.sign_hidden(
            Draft { parents, late, acks: Acks::Nothing, ..pen.draft(round) },
            &invented,
        );
        let leader = [target.author].into_iter().collect();
        // A peer that has left a request unanswered does not count among those who were asked.
        pen.answer_with_nothing(leader);
        pen.propose(&[decoy], leader);
    }
}

impl Plot for Hush {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (me, victims) = (pen.me(), pen.pact().victims);
        let next = Round(round.0.next_multiple_of(WAVE_ROUNDS));
        let (last, supplies) = (next - WAVE_ROUNDS, Self::suppliers(pen).contains(me));
        self.targets.retain(|slot| slot.round >= last);
        if round + HIDDEN_AGE == next
            && self.leader_of(next).is_none()
            && let [author] = pen.leaders_of(next)[..]
        {
            let target = Slot { round: next, author };
            self.targets.push(target);
            if victims.contains(target.author) && !supplies {
                // It is asked about only once the leader's graph is three rounds below it, so all the decoys are at once.
                Self::send_decoy(pen, target, next);
                self.decoyed = Some(target);
            }
        }
        if pen.convicted().contains(me) {
            return Some(());
        } else if self.leader_of(next).is_none() {
            return self.opening.play(pen, round);
        }

        let leader = ValidatorSet::from_iter(self.leader_of(next));
        let (parents, late) = (pen.citable(round - 1), ValidatorSet::EMPTY);
        let mut draft = Draft { parents, late, carries: false, ..pen.draft(round) };
        match (round.since(last), self.leader_of(last)) {
            // A lying leader is waited for in full, as long as it has a vertex in the round before.
            (3, _) if leader.contains(me) => {}
            (4, _) if leader.contains(me) => return Some(()),
            (3 | 4, _) if !supplies => return Some(()),
            (1, Some(shunned)) => draft.parents.remove(shunned),
            (2, Some(shunned)) => {
                // With many votes the slot is lost, and waiting for abstainers would spoil the next.
                let voters = pen.view().voters(last, shunned);
                if voters.len() < pen.committee().max_faulty() / 2 {
                    draft.parents = draft.parents - voters;
                }
            }
            _ => {}
        }
        if round.since(last) == 2 || round.since(last) == 1 && Self::hiders(pen).contains(me) {
            draft.to = draft.to - (leader & victims);
        }
        pen.committee().is_quorum(draft.parents).then(|| pen.write(draft))
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        self.opening.act(pen);
        let has_begun =
            |target: &mut Slot| pen.view().authors(target.round - 2).contains(target.author);
        let target = self.decoyed.take_if(has_begun)?;
        Self::send_decoy(pen, target, target.round - 1);
        None
    }
}
