//! The liars that only leave things unsaid: `silent`, `silent-anchor` and `withhold`.

use std::collections::VecDeque;

use rand::seq::IteratorRandom;
use tidewater_types::{Round, ValidatorId, ValidatorSet};
use tidewater_validator::{Message, Request};

use super::Lie;
use super::stage::{Speech, Stage};

/// Keeps its links up, and sends nothing over them.
pub(super) struct Silent;

impl Lie for Silent {
    fn say(&mut self, stage: &mut Stage, speech: Speech) {
        stage.role.count(speech.to.len());
    }

    fn serve(&mut self, stage: &mut Stage, _: ValidatorId, _: Request) {
        stage.role.count(1);
    }
}

/// Keeps each of its anchors back until a quorum has moved on without voting for it.
///
/// It then lets the anchor out, since its later vertices rest on it and it wants to look well.
#[derive(Default)]
pub(super) struct SilentAnchor {
    /// Proposals in order, each with the round whose proposal releases it.
    held: VecDeque<(Round, Speech)>,
}

impl Lie for SilentAnchor {
    fn say(&mut self, stage: &mut Stage, speech: Speech) {
        match &speech.message {
            Message::Proposal(hinted) => {
                let round = hinted.vertex.round();
                let anchors = stage.is_anchor(round);
                stage.role.count(if anchors { speech.to.len() } else { 0 });
                self.held.push_back((if anchors { round + 2 } else { round }, speech));
                while let Some((_, due)) = self.held.pop_front_if(|(until, _)| *until <= round) {
                    stage.say(due);
                }
            }
            Message::Relay(asked) => {
                let mut held = self.held.iter().filter_map(|(_, speech)| speech.proposed());
                if held.any(|held| held.vertex == asked.vertex) {
                    stage.role.count(1);
                } else {
                    stage.say(speech);
                }
            }
            _ => stage.say(speech),
        }
    }
}

/// Shows its vertices to a few honest peers, who cite them and so make all the others fetch.
#[derive(Default)]
pub(super) struct Withhold {
    favoured: ValidatorSet,
    /// It then turns to others, in case these have learnt not to cite it.
    favoured_until: Round,
}

impl Withhold {
    const FAVOUR_ROUNDS: u64 = 32;
    /// One honest peer in this many is favoured, and at least one.
    const FAVOUR_ONE_IN: usize = 20;
}

impl Lie for Withhold {
    fn say(&mut self, stage: &mut Stage, mut speech: Speech) {
        let denied = match &speech.message {
            Message::Proposal(hinted) => {
                let victims = stage.victims();
                if hinted.vertex.round() >= self.favoured_until {
                    let few = victims.len().div_ceil(Self::FAVOUR_ONE_IN);
                    self.favoured =
                        victims.iter().sample(&mut stage.random, few).into_iter().collect();
                    self.favoured_until = hinted.vertex.round() + Self::FAVOUR_ROUNDS;
                }
                victims - self.favoured
            }
            Message::Relay(_) => stage.victims(),
            _ => ValidatorSet::default(),
        };
        stage.role.count((speech.to & denied).len());
        speech.to = speech.to - denied;
        stage.say(speech);
    }

    fn serve(&mut self, stage: &mut Stage, _: ValidatorId, _: Request) {
        stage.role.count(1);
    }
}
