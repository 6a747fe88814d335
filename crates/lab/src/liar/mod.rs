//! Validators that lie, in the eight ways of `docs/workloads.md`.
//!
//! A [`Liar`] wraps a real validator and tampers with what it says. Like the validator it does no
//! I/O of its own and is deterministic, so real processes and the simulator run the same lies.
//! Every lie is counted, so that a run in which nobody lied cannot pass for a test.

mod api;
mod equivocate;
mod flood;
mod forge;
mod forgery;
mod process;
mod quiet;
mod slow;
mod stage;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tidewater_node::Participant;
use tidewater_types::{Batch, ValidatorId, ValidatorSet, Verified, Wire};
use tidewater_validator::{
    Config, Effect, History, Message, Now, QueueFull, Report, Request, Status, Synced, Urgency,
    Validator,
};

pub use self::process::{Options, Tally, run};
use self::stage::{Speech, Stage};
use crate::workload::Behaviour;

/// What a liar is to do, and how many lies it has told. Its validator and its API share one.
#[derive(Debug, Default)]
pub struct Role {
    behaviour: Mutex<Option<Behaviour>>,
    lies: AtomicU64,
}

impl Role {
    /// Lies in this way from the next step on. A role starts honest.
    pub fn assume(&self, behaviour: Behaviour) {
        *self.behaviour.lock().expect("nothing panics under the lock") = Some(behaviour);
    }

    /// How many messages, batches and answers it has falsified, invented, delayed or held back.
    pub fn lies(&self) -> u64 {
        self.lies.load(Relaxed)
    }

    fn behaviour(&self) -> Option<Behaviour> {
        *self.behaviour.lock().expect("nothing panics under the lock")
    }

    fn count(&self, lies: usize) {
        self.lies.fetch_add(lies as u64, Relaxed);
    }
}

/// One way of lying. Whatever it does not override is done honestly.
trait Lie: Send {
    /// The validator wants to say this.
    fn say(&mut self, stage: &mut Stage, speech: Speech) {
        stage.say(speech);
    }

    /// The validator wants to serve this history.
    fn serve(&mut self, stage: &mut Stage, peer: ValidatorId, request: Request) {
        stage.effects.push(Effect::Serve(peer, request));
    }

    /// Sees any other effect on its way out.
    fn observe(&mut self, _effect: &Effect) {}

    /// Acts unprompted, after each step, and says when it next wants to.
    fn act(&mut self, _stage: &mut Stage) -> Option<Duration> {
        None
    }
}

/// Says nothing false. It is a liar before its time, or a censor, whose lie is what it leaves out.
struct Truthful;

impl Lie for Truthful {}

/// A validator that does what its [`Role`] says.
pub struct Liar {
    stage: Stage,
    behaviour: Option<Behaviour>,
    lie: Box<dyn Lie>,
    next_act: Option<Duration>,
}

impl Liar {
    /// Wraps the validator that was made from `config`. Its randomness comes from the config's
    /// salt.
    ///
    /// Accomplices are never shunned, and are sent its true vertices. `history` is its own store.
    pub fn new(
        validator: Validator,
        config: &Config,
        history: impl History + Send + 'static,
        accomplices: ValidatorSet,
        role: Arc<Role>,
    ) -> Self {
        let stage = Stage::new(validator, config.clone(), Box::new(history), accomplices, role);
        Self { stage, behaviour: None, lie: Box::new(Truthful), next_act: None }
    }

    fn follow_role(&mut self) {
        let behaviour = self.stage.role.behaviour();
        if std::mem::replace(&mut self.behaviour, behaviour) == behaviour {
            return;
        }
        self.lie = match behaviour {
            None | Some(Behaviour::Censor) => Box::new(Truthful),
            Some(Behaviour::Silent) => Box::new(quiet::Silent),
            Some(Behaviour::SilentAnchor) => Box::new(quiet::SilentAnchor::default()),
            Some(Behaviour::Withhold) => Box::new(quiet::Withhold::default()),
            Some(Behaviour::Slow) => Box::new(slow::Slow::new(self.stage.config.id)),
            Some(Behaviour::Equivocate) => Box::new(equivocate::Equivocate::default()),
            Some(Behaviour::Forge) => Box::new(forge::Forge::default()),
            Some(Behaviour::Flood) => Box::new(flood::Flood::default()),
        };
    }

    fn tamper(&mut self, effect: Effect) {
        let Self { stage, lie, .. } = self;
        let (to, bytes, urgency) = match effect {
            Effect::Send(peer, bytes) => ([peer].into_iter().collect(), bytes, Urgency::Now),
            Effect::Broadcast(bytes, urgency) => (stage.peers(), bytes, urgency),
            Effect::Serve(peer, request) => return lie.serve(stage, peer, request),
            other => {
                lie.observe(&other);
                return stage.effects.push(other);
            }
        };
        let message = Message::decode(&bytes).expect("a validator's own messages decode");
        if !stage.accuses_an_accomplice(&message) {
            lie.say(stage, Speech { to, message, urgency });
        }
    }
}

impl Participant for Liar {
    fn connected(&mut self, peer: ValidatorId) {
        self.stage.validator.connected(peer);
    }

    fn disconnected(&mut self, peer: ValidatorId) {
        self.stage.validator.disconnected(peer);
    }

    fn receive(&mut self, peer: ValidatorId, message: Bytes) {
        let accuses = |message| self.stage.accuses_an_accomplice(&message);
        if self.behaviour.is_none() || !Message::decode(&message).is_ok_and(accuses) {
            self.stage.validator.receive(peer, message);
        }
    }

    fn synced(&mut self, synced: Synced) {
        self.stage.validator.synced(synced);
    }

    fn executed(&mut self, report: Report) {
        self.stage.validator.executed(report);
    }

    fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), QueueFull> {
        if matches!(self.stage.role.behaviour(), Some(Behaviour::Silent | Behaviour::Censor)) {
            self.stage.role.count(1);
            return Ok(());
        }
        self.stage.validator.submit(batch, hold)
    }

    fn step(&mut self, now: Now) -> Vec<Effect> {
        self.follow_role();
        let effects = self.stage.validator.step(now);
        if self.behaviour.is_none() {
            return effects;
        }
        self.stage.now = now;
        effects.into_iter().for_each(|effect| self.tamper(effect));
        self.next_act = self.lie.act(&mut self.stage);
        std::mem::take(&mut self.stage.effects)
    }

    fn deadline(&self) -> Duration {
        self.next_act.into_iter().fold(self.stage.validator.deadline(), Duration::min)
    }

    fn status(&self) -> Status {
        self.stage.validator.status()
    }
}
