//! One change of epoch, with a liar, a lost disk and any cuts of power.
//!
//! The liar signs and answers everything, so a quorum takes two honest validators. Two quorums for
//! different anchors of the new epoch's first round are a fork.

use stateright::{Model, Property};

use crate::{breaks, holds};

const LEAVER: usize = 0;
const STAYER: usize = 1;
/// It stays too, and may lose its disk.
const VICTIM: usize = 2;
const NEWCOMER: usize = 3;
const NO_FORK: &str = "the new epoch does not fork";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    AsBuilt,
    AnswersUntilItEnters,
    SignsBeforeItSyncs,
    EntersAsNew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Validator {
    has_ended: bool,
    has_synced: bool,
    has_entered: bool,
    has_voted: bool,
    has_forgotten: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    validators: [Validator; 4],
    /// Who has ever signed the hand-over, and voted for each anchor.
    signers: [bool; 4],
    voters: [[bool; 4]; 2],
    is_disk_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    ExecuteLastHeight,
    Sync,
    Sign,
    LosePower,
    Enter,
    Vote(usize),
    LoseDisk,
    RejoinOldEpoch,
}

fn is_quorum(honest: &[bool; 4]) -> bool {
    honest.iter().filter(|has| **has).count() >= 2
}

impl Model for Rules {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        for who in [LEAVER, STAYER, VICTIM] {
            let steps = [Step::ExecuteLastHeight, Step::Sync, Step::Sign, Step::LosePower];
            actions.extend(steps.map(|step| (who, step)));
        }
        for who in [STAYER, VICTIM, NEWCOMER] {
            actions.extend([Step::Enter, Step::Vote(0), Step::Vote(1)].map(|step| (who, step)));
        }
        actions.extend([
            (LEAVER, Step::Enter),
            (VICTIM, Step::LoseDisk),
            (VICTIM, Step::RejoinOldEpoch),
        ]);
    }

    fn next_state(&self, world: &World, (who, step): Self::Action) -> Option<World> {
        let answers = |peer: usize| {
            let Validator { has_ended, has_entered, .. } = world.validators[peer];
            !has_entered && (!has_ended || *self == Self::AnswersUntilItEnters)
        };
        let mut next = world.clone();
        let it = &mut next.validators[who];
        match step {
            Step::ExecuteLastHeight => it.has_ended = true,
            Step::Sync => it.has_synced = it.has_ended,
            Step::LosePower => it.has_ended = it.has_synced,
            Step::Sign if it.has_synced || it.has_ended && *self == Self::SignsBeforeItSyncs => {
                next.signers[who] = true;
            }
            Step::Enter if is_quorum(&world.signers) => {
                it.has_entered = true;
                it.has_forgotten &= *self != Self::EntersAsNew;
            }
            Step::Vote(anchor) if it.has_entered && !it.has_voted && !it.has_forgotten => {
                (it.has_voted, next.voters[anchor][who]) = (true, true);
            }
            Step::LoseDisk if !world.is_disk_lost => {
                *it = Validator { has_forgotten: true, ..Validator::default() };
                next.is_disk_lost = true;
            }
            Step::RejoinOldEpoch if !it.has_entered && answers(LEAVER) && answers(STAYER) => {
                it.has_forgotten = false;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |_, world| !world.voters.iter().all(is_quorum)),
            Property::<Self>::sometimes(
                "one that lost its disk votes in the new epoch",
                |_, world| world.is_disk_lost && world.validators[VICTIM].has_voted,
            ),
        ]
    }
}

#[test]
fn a_lost_disk_cannot_fork_the_next_epoch() {
    holds(Rules::AsBuilt);
}

#[test]
fn each_planted_error_forks_it() {
    for error in [Rules::AnswersUntilItEnters, Rules::SignsBeforeItSyncs, Rules::EntersAsNew] {
        breaks(error, NO_FORK);
    }
}
