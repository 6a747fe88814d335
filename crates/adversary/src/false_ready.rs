//! `false-ready`: helps to end an epoch, and then leaves the change to the others.
//!
//! It is honest until one of its vertices says that it is ready for a decree, which it lets out. From then
//! on it says nothing, so it signs no last header and takes no part in the next graph. It speaks again
//! only to tell the next decree's lie.

use tidewater_types::ValidatorId;
use tidewater_validator::{Effect, Message, Record, Request};

use super::Lie;
use super::stage::{Speech, Stage};

/// Its first vertex that is ready may be cited by nobody, so it sends this many.
const READY_VERTICES: usize = 3;

#[derive(Default)]
pub(super) struct FalseReady {
    /// How many vertices it has signed in this graph that say that it is ready.
    ready: usize,
}

impl FalseReady {
    fn is_silent(&self, stage: &Stage) -> bool {
        let has_changed = stage.config.chain.epoch().0 > 0;
        self.ready > READY_VERTICES || has_changed && self.ready == 0
    }
}

impl Lie for FalseReady {
    fn say(&mut self, stage: &mut Stage, speech: Speech) {
        // Its heights make it look caught up, and so count towards the others' being ready.
        if self.is_silent(stage) && !matches!(speech.message, Message::Progress { .. }) {
            stage.role.count(speech.to.len());
        } else {
            stage.say(speech);
        }
    }

    fn serve(&mut self, stage: &mut Stage, peer: ValidatorId, request: Request) {
        if self.is_silent(stage) {
            stage.role.count(1);
        } else {
            stage.effects.push(Effect::Serve(peer, request));
        }
    }

    fn observe(&mut self, effect: &Effect) {
        if let Effect::Append(Record::Signed(_, own)) = effect {
            self.ready += usize::from(own.vertex.draft().ready.is_some());
        }
    }
}
