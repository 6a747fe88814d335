//! The wrapper that turns a real validator into a liar.
//!
//! A liar lies afresh in the graph of each epoch, so while two graphs run it has two [`Act`]s. The marks
//! of epochs are taken off the validator's messages here and put on again, and no lie knows of them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_node::Participant;
use tidewater_types::{Batch, Epoch, HandOver, Height, ValidatorId, ValidatorSet, Verified, Wire};
use tidewater_validator::{
    Config, Declined, Effect, History, Message, Now, Record, Report, Status, Synced, Urgency,
    Validator,
};

use crate::stage::{Puppet, Speech, Stage};
use crate::toolkit::{Ghost, format};
use crate::{Lie, Part, Role, Truthful, lie_of};

/// What a liar was last told to do.
#[derive(PartialEq)]
enum Orders {
    BeHonest,
    Play(Part),
    FollowPlot,
}

/// What a liar does in one graph.
struct Act {
    stage: Stage,
    orders: Orders,
    lie: Box<dyn Lie>,
    next_act: Option<Duration>,
}

impl Act {
    fn epoch(&self) -> Epoch {
        self.stage.config.chain.epoch()
    }

    fn follow_role(&mut self) {
        let Self { stage, lie, orders, .. } = self;
        let role = stage.role.clone();
        match (role.plotter(), role.part()) {
            (Some(plotter), _) if *orders != Orders::FollowPlot => {
                lie.end(stage);
                stage.join(None);
                (*lie, *orders) = (Box::new(Ghost::new(plotter())), Orders::FollowPlot);
            }
            (None, Some(part)) if *orders != Orders::Play(part) => {
                lie.end(stage);
                stage.join(part.crew);
                (*lie, *orders) = (lie_of(part.behaviour), Orders::Play(part));
            }
            _ => {}
        }
    }

    /// What becomes of the validator's effects in one step.
    fn step(&mut self, mut effects: Vec<Effect>, now: Now) -> Vec<Effect> {
        self.lie.stifle(&mut effects);
        self.stage.now = now;
        effects.iter().for_each(|effect| format::observe(&mut self.stage, effect));
        if self.orders == Orders::BeHonest {
            return effects;
        }
        self.stage.take_bearings();
        effects.into_iter().for_each(|effect| self.tamper(effect));
        self.next_act = self.lie.act(&mut self.stage);
        std::mem::take(&mut self.stage.effects)
    }

    fn tamper(&mut self, effect: Effect) {
        let Self { stage, lie, .. } = self;
        let (to, bytes, urgency) = match effect {
            Effect::Send(peer, bytes) => ([peer].into_iter().collect(), bytes, Urgency::Now),
            Effect::Broadcast(_, bytes, urgency) => (stage.peers(), bytes, urgency),
            Effect::Serve(peer, request) => return lie.serve(stage, peer, request),
            other => return lie.pass_on(stage, other),
        };
        let message = Message::decode(&bytes).expect("a validator's own messages decode");
        lie.say(stage, Speech { to, message, urgency });
    }
}

/// A validator that does what its [`Role`] says.
pub struct Liar {
    validator: Puppet,
    config: Config,
    history: Arc<dyn History + Send + Sync>,
    accomplices: ValidatorSet,
    role: Arc<Role>,
    /// One for each graph that the validator runs, oldest first.
    acts: Vec<Act>,
}

impl Liar {
    /// Wraps the validator that was made from `config`. Its randomness comes from the config's
    /// salt.
    ///
    /// Accomplices are never shunned, and are sent its true vertices. `history` is its own store.
    pub fn new(
        validator: Validator,
        config: &Config,
        history: impl History + Send + Sync + 'static,
        accomplices: ValidatorSet,
        role: Arc<Role>,
    ) -> Self {
        let (validator, config, history) =
            (Puppet::new(validator), config.clone(), Arc::new(history));
        let mut liar = Self { validator, config, history, accomplices, role, acts: Vec::new() };
        liar.follow_graphs();
        liar
    }

    fn follow_graphs(&mut self) {
        let graphs = Vec::from_iter(self.validator.whole().graphs().cloned());
        self.acts.retain(|act| graphs.iter().any(|chain| chain.epoch() == act.epoch()));
        for chain in graphs.into_iter().skip(self.acts.len()) {
            let validator = self.validator.in_epoch(chain.epoch());
            let (config, history) = (Config { chain, ..self.config.clone() }, self.history.clone());
            let stage = Stage::new(validator, config, history, self.accomplices, self.role.clone());
            self.acts.push(Act {
                stage,
                orders: Orders::BeHonest,
                lie: Box::new(Truthful),
                next_act: None,
            });
        }
    }

    /// The validator's effects for each act, and last those that no act may touch. What belongs to no graph
    /// goes to the oldest act, whose committee certifies the next heights.
    fn sort(&self, effects: Vec<Effect>) -> Vec<Vec<Effect>> {
        let mut sorted = Vec::from_iter((0..=self.acts.len()).map(|_| Vec::new()));
        let mut appended_in = None;
        for mut effect in effects {
            let graph = match &mut effect {
                Effect::Send(_, bytes) | Effect::Broadcast(_, bytes, _) => {
                    let (epoch, message) =
                        Message::unmark(bytes).expect("it is the validator's own");
                    let is_kept = self.acts.iter().any(|act| act.epoch() == epoch);
                    let graph = Message::is_about_a_graph(&message).then_some(epoch);
                    *bytes = if is_kept { message } else { bytes.clone() };
                    graph
                }
                // A sync follows the record that it is for.
                Effect::Sync(_) => appended_in,
                Effect::Append(record) => {
                    appended_in = graph_of(record);
                    appended_in
                }
                _ => None,
            };
            let at =
                graph.map_or(Some(0), |epoch| self.acts.iter().position(|it| it.epoch() == epoch));
            sorted[at.unwrap_or(self.acts.len())].push(effect);
        }
        sorted
    }
}

fn graph_of(record: &Record) -> Option<Epoch> {
    match *record {
        Record::Accepted(epoch, _)
        | Record::Signed(epoch, _)
        | Record::Said(epoch, _)
        | Record::Parcel(epoch, _)
        | Record::Forgotten(epoch) => Some(epoch),
        Record::NeverSignedFrom(_) | Record::HandOver(_) | Record::Height { .. } => None,
    }
}

/// A message that is about no graph is heard whatever its mark.
fn marked(epoch: Epoch, effect: Effect) -> Effect {
    match effect {
        Effect::Send(to, bytes) => Effect::Send(to, Message::mark(epoch, bytes)),
        Effect::Broadcast(to, bytes, urgency) => {
            Effect::Broadcast(to, Message::mark(epoch, bytes), urgency)
        }
        other => other,
    }
}

impl Participant for Liar {
    fn connected(&mut self, peer: ValidatorId) {
        self.validator.whole().connected(peer);
    }

    fn disconnected(&mut self, peer: ValidatorId) {
        self.validator.whole().disconnected(peer);
    }

    fn receive(&mut self, peer: ValidatorId, message: Bytes) {
        if let Ok((epoch, message)) = Message::unmark(&message)
            && let Some(act) = self.acts.iter_mut().find(|act| act.epoch() == epoch)
            && act.orders != Orders::BeHonest
            && act.stage.accomplices.contains(peer)
        {
            format::overhear(&mut act.stage, peer, &message);
        }
        self.validator.whole().receive(peer, message);
    }

    fn synced(&mut self, synced: Synced) {
        self.validator.whole().synced(synced);
    }

    fn executed(&mut self, report: Report) {
        self.validator.whole().executed(report);
    }

    fn learn(&mut self, hand_over: HandOver) {
        self.validator.whole().learn(hand_over);
    }

    fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), Declined> {
        if self.role.sits_on_batches() {
            self.role.count(1);
            return Ok(());
        }
        if self.acts.last_mut().is_some_and(|newest| newest.lie.takes(&batch, hold)) {
            return Ok(());
        }
        self.validator.whole().submit(batch, hold)
    }

    fn mend(&mut self, heights: RangeInclusive<Height>) {
        self.validator.whole().mend(heights);
    }

    fn step(&mut self, now: Now) -> Vec<Effect> {
        self.acts.iter_mut().for_each(Act::follow_role);
        let effects = self.validator.whole().step(now);
        self.follow_graphs();
        let mut sorted = self.sort(effects);
        let mut effects = sorted.pop().expect("the last are for no act");
        for (act, its) in self.acts.iter_mut().zip(sorted) {
            let epoch = act.epoch();
            effects.extend(act.step(its, now).into_iter().map(|effect| marked(epoch, effect)));
        }
        effects
    }

    fn deadline(&self) -> Duration {
        let acts = self.acts.iter().filter_map(|act| act.next_act);
        acts.fold(self.validator.whole().deadline(), Duration::min)
    }

    fn status(&self) -> Status {
        self.validator.whole().status()
    }
}
