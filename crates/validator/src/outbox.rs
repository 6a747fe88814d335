//! The effects of one step, in the order that they arose.
//!
//! Each epoch's instance of the protocol has an outbox of its own, which marks its messages with that
//! epoch and broadcasts only to that committee. So the modules that send know nothing of epochs.

use bytes::Bytes;
use tidewater_types::{Chain, Epoch, ValidatorId, ValidatorSet, Wire};

use crate::finality::Task;
use crate::{Effect, Job, Message, Urgency};

pub(crate) struct Outbox {
    epoch: Epoch,
    audience: ValidatorSet,
    effects: Vec<Effect>,
}

/// For what belongs to no graph. It marks nothing, and broadcasts on every link.
impl Default for Outbox {
    fn default() -> Self {
        Self { epoch: Epoch(0), audience: ValidatorSet::ALL, effects: Vec::new() }
    }
}

impl Outbox {
    pub(crate) fn of(chain: &Chain) -> Self {
        Self { epoch: chain.epoch(), audience: chain.committee().set(), effects: Vec::new() }
    }

    /// The epoch of the graph that it serves.
    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn push(&mut self, effect: Effect) {
        self.effects.push(match effect {
            Effect::Send(to, message) => Effect::Send(to, Message::mark(self.epoch, message)),
            other => other,
        });
    }

    pub(crate) fn send(&mut self, to: ValidatorId, message: &Message) {
        self.push(Effect::Send(to, message.encode()));
    }

    pub(crate) fn broadcast(&mut self, message: &Message, urgency: Urgency) {
        self.broadcast_encoded(message.encode(), urgency);
    }

    pub(crate) fn broadcast_encoded(&mut self, message: Bytes, urgency: Urgency) {
        self.push(Effect::Broadcast(self.audience, Message::mark(self.epoch, message), urgency));
    }

    pub(crate) fn execute(&mut self, task: Task) {
        self.push(Effect::Execute(Job(task)));
    }

    pub(crate) fn take(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }
}
