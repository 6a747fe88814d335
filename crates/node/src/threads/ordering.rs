//! The thread that drives the links and the validator.
//!
//! One turn takes everything that has arrived, steps the validator once, hands work to the other
//! threads, and only then writes to sockets. It never waits for a disk or a peer.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Sender, SyncSender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_api::{Certified, Recent, Reply};
use tidewater_settings::NodeTimers;
use tidewater_transport::{Event, Mesh};
use tidewater_types::{Batch, Chain, ValidatorId, Verified, Wire};
use tidewater_validator::{Effect, Lane, Message, Status, Urgency};

use super::canvasser::{Canvasser, Outcome};
use super::coalescing::Coalescing;
use super::decisions::Half;
use super::history::{Asked, Errand};
use super::inbox::Inputs;
use super::log::LogQueue;
use super::timeline::{Timeline, Work};
use super::watch::Watch;
use super::{Input, Task};
use crate::clock::Clock;
use crate::metrics::Metrics;
use crate::{NodeError, Participant};

const STATUS_LIFETIME: Duration = Duration::from_millis(50);

/// Where the validator's effects go.
pub(crate) struct Outlets {
    pub id: ValidatorId,
    /// As it was at the start.
    pub chain: Arc<Chain>,
    pub mesh: Mesh,
    pub canvasser: Canvasser<Reply<Outcome>>,
    pub log: LogQueue,
    pub execution: Sender<Task>,
    pub history: SyncSender<Asked>,
    pub evidence: Sender<Vec<tidewater_validator::Evidence>>,
    pub decisions: Sender<Half>,
    pub recent: Recent,
    pub metrics: Arc<Metrics>,
}

impl Drop for Outlets {
    fn drop(&mut self) {
        let _ = self.execution.send(Task::Stop);
    }
}

pub(crate) struct Driver<P> {
    validator: P,
    clock: Clock,
    inputs: Inputs,
    outlets: Outlets,
    coalescing: Coalescing,
    watch: Watch,
    timeline: Timeline,
    /// When the validator must next be stepped.
    deadline: Option<Instant>,
    status: Option<(Instant, Arc<Status>)>,
    /// The clients whose witnesses the next step takes.
    shown_by: Vec<Reply<()>>,
}

/// How a sleep ended.
enum Wake {
    /// Only to write: there is nothing for the validator.
    Flush,
    /// For a turn, with an input or with how long to wait on the sockets first.
    Turn(Option<Input>, Duration),
}

impl<P: Participant> Driver<P> {
    pub fn new(
        validator: P,
        clock: Clock,
        inputs: Inputs,
        outlets: Outlets,
        timers: NodeTimers,
    ) -> Self {
        let now = Instant::now();
        let (coalescing, watch) =
            (Coalescing::new(timers.max_bulk, now), Watch::new(timers.warn_after, now));
        Self {
            validator,
            clock,
            inputs,
            outlets,
            coalescing,
            watch,
            timeline: Timeline::new(),
            deadline: Some(now),
            status: None,
            shown_by: Vec::new(),
        }
    }

    /// Runs until it is told to stop, or the validator halts.
    pub fn run(mut self) -> Result<(), NodeError> {
        let ending = self.drive();
        if let Err(NodeError::Rival(rival)) = &ending {
            self.say_last(&Message::HandOver(rival.clone()).encode());
        }
        ending
    }

    /// Broadcasts a message, and keeps the links up for long enough to deliver it.
    fn say_last(&mut self, message: &Bytes) {
        let (mesh, began) = (&mut self.outlets.mesh, Instant::now());
        mesh.broadcast(message, Message::lane(message), Urgency::Now, began);
        while began.elapsed() < Duration::from_secs(1)
            && mesh.receive(Duration::from_millis(10)).is_ok()
        {
            mesh.flush(Instant::now());
        }
    }

    fn drive(&mut self) -> Result<(), NodeError> {
        loop {
            let now = Instant::now();
            self.timeline.worked(Work::Computing);
            self.outlets.log.flush(now);
            self.outlets.mesh.flush(now);
            self.timeline.worked(Work::Sending);
            if let Wake::Turn(input, timeout) = self.sleep()
                && self.turn(input, timeout)?.is_break()
            {
                return Ok(());
            }
        }
    }

    /// Sleeps through whatever time the sockets need not be watched.
    fn sleep(&mut self) -> Wake {
        let (now, Outlets { mesh, log, canvasser, .. }) = (Instant::now(), &self.outlets);
        let deadlines = self.deadline.into_iter().chain(canvasser.deadline());
        let next_turn = deadlines.fold(mesh.next_receive(now), Instant::min);
        let next_timer =
            mesh.next_flush(now).into_iter().chain(log.due()).fold(next_turn, Instant::min);
        let gathered = self.coalescing.gathers_until();

        // The poller counts in milliseconds, so the last fraction of one is slept here.
        let whole_ms = Duration::from_millis((next_timer - now).as_millis() as u64);
        if gathered <= now && !whole_ms.is_zero() {
            return match self.inputs.arm() {
                None => Wake::Turn(None, whole_ms),
                input => Wake::Turn(input, Duration::ZERO),
            };
        }
        let until = if gathered > now { next_timer.min(gathered) } else { next_timer };
        if until > now {
            if let Some(input) = self.inputs.wait(until - now) {
                return Wake::Turn(Some(input), Duration::ZERO);
            }
            self.coalescing.woke(until.elapsed());
        }
        // Being awake already, take a turn a little early rather than wake again for it.
        if Instant::now() < next_turn.min(gathered - self.coalescing.interval() / 4) {
            Wake::Flush
        } else {
            Wake::Turn(None, Duration::ZERO)
        }
    }

    fn turn(
        &mut self,
        mut input: Option<Input>,
        timeout: Duration,
    ) -> Result<ControlFlow<()>, NodeError> {
        let events = self.outlets.mesh.receive(timeout).map_err(NodeError::System)?;
        self.inputs.disarm();
        self.timeline.worked(Work::Receiving);
        let now = Instant::now();
        self.coalescing.handled(events.len(), now);
        let canvasser = &mut self.outlets.canvasser;
        for event in events {
            match event {
                Event::Connected(peer) => {
                    canvasser.connected(peer);
                    self.validator.connected(peer);
                }
                Event::Disconnected(peer) => {
                    canvasser.disconnected(peer);
                    self.validator.disconnected(peer);
                }
                Event::Message(peer, message) => {
                    if Message::is_of_a_canvass(&message)
                        && let Ok(message) = Message::decode(&message)
                    {
                        canvasser.hear(peer, message, now);
                        continue;
                    }
                    self.validator.receive(peer, message);
                }
            }
            self.deadline = Some(now);
        }
        while let Some(input) = input.take().or_else(|| self.inputs.next()) {
            if let ControlFlow::Break(ending) = self.take(input, now) {
                return ending.map(ControlFlow::Break);
            }
        }

        if self.deadline.is_some_and(|deadline| deadline <= now) {
            // What fell due while we waited should not also wait for the step.
            self.timeline.worked(Work::Computing);
            self.outlets.mesh.flush(now);
            self.timeline.worked(Work::Sending);
            let effects = self.validator.step(self.clock.now());
            self.deadline = self.clock.instant(self.validator.deadline());
            self.outlets.metrics.steps.fetch_add(1, Relaxed);
            let now = Instant::now();
            // Before any vertex leaves, so that no request takes it for unsent afterwards.
            self.outlets.recent.set_read_index(self.validator.read_index());
            for effect in effects {
                self.timeline.effect(&effect, self.outlets.id, &self.outlets.chain);
                self.outlets.apply(effect, now)?;
            }
            for reply in self.shown_by.drain(..) {
                self.status = None;
                reply.send(());
            }
        }
        self.outlets.canvass(now);
        if self.watch.is_due(now) {
            let status = self.status(now);
            self.watch.look(&status, &self.outlets.metrics.signs, now);
            crate::heap::trim(status.peers.len());
        }
        Ok(ControlFlow::Continue(()))
    }

    fn take(&mut self, input: Input, now: Instant) -> ControlFlow<Result<(), NodeError>> {
        if !matches!(
            input,
            Input::Served(..) | Input::Status(_) | Input::Look(..) | Input::Canvass(..)
        ) {
            self.deadline = Some(now);
        }
        match input {
            Input::Synced(synced) => {
                self.timeline.synced();
                self.validator.synced(synced);
            }
            Input::Executed(report) => self.validator.executed(report),
            Input::Submit { batches, hold, reply } => {
                let submit = |batch: Verified<Batch>| {
                    let venue = batch.terms().venue;
                    self.timeline.submitted(&batch);
                    let verdict = self.validator.submit(batch, hold);
                    verdict.inspect_err(|_| self.outlets.metrics.refused(venue))
                };
                reply.send(batches.into_iter().map(submit).collect());
            }
            Input::Look(batches, watch, reply) => reply.send(self.validator.look(&batches, watch)),
            Input::Ask(asker, question, reply) => reply.send(self.validator.ask(asker, question)),
            Input::Canvass(challenge, is_patient, reply) => {
                self.outlets.canvasser.add(challenge, is_patient, reply, now);
            }
            Input::Served(peer, answer) => {
                self.outlets.mesh.offer(peer, answer, Lane::History, now)
            }
            Input::Witness(witness, reply) => {
                self.validator.witness(witness);
                self.shown_by.extend(reply);
            }
            Input::Lacking(heights) => self.validator.mend(heights),
            Input::Recalled(record) => self.validator.recalled(record),
            Input::Status(reply) => reply.send(self.status(now)),
            Input::Readdress(chain) => self.outlets.mesh.readdress(&chain, now),
            Input::Rival(rival) => return ControlFlow::Break(Err(NodeError::Rival(rival))),
            Input::StopWaiting => self.validator.stop_waiting(),
            Input::Stop => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }

    /// However often it is asked for, it is gathered at most twenty times a second.
    fn status(&mut self, now: Instant) -> Arc<Status> {
        self.status.take_if(|(taken, _)| now > *taken + STATUS_LIFETIME);
        let (_, status) = self.status.get_or_insert_with(|| {
            let Outlets { mesh, metrics, .. } = &self.outlets;
            metrics.bulk_microseconds.store(self.coalescing.interval().as_micros() as u64, Relaxed);
            if let Ok(mut traffic) = metrics.traffic.lock() {
                traffic.copy_from_slice(mesh.traffic_by_peer());
            }
            (now, Arc::new(self.validator.status()))
        });
        status.clone()
    }
}

impl Outlets {
    fn canvass(&mut self, now: Instant) {
        self.canvasser.step(now);
        for (peers, message) in self.canvasser.messages.drain(..) {
            let message = message.encode();
            for peer in peers.iter() {
                self.mesh.offer(peer, message.clone(), Message::lane(&message), now);
            }
        }
        self.canvasser.outcomes.drain(..).for_each(|(reply, outcome)| reply.send(outcome));
    }

    /// A thread that has failed has said why, so a send that finds it gone is let pass.
    fn apply(&mut self, effect: Effect, now: Instant) -> Result<(), NodeError> {
        match effect {
            Effect::Send(peer, message) => {
                let lane = Message::lane(&message);
                if Message::is_routine(&message) {
                    self.mesh.offer_routine(peer, message, now);
                } else if Message::may_be_lost(&message) {
                    self.mesh.offer(peer, message, lane, now);
                } else {
                    self.mesh.send(peer, message, lane, now);
                }
            }
            Effect::Broadcast(message, urgency) => {
                self.mesh.broadcast(&message, Message::lane(&message), urgency, now);
            }
            Effect::Lapsed(round) => {
                self.mesh.withdraw(Lane::Parcel, |sent| Message::is_parcel_of(round, sent), now);
            }
            Effect::Append(record) => self.log.append(record, now),
            Effect::Sync(unsent) => self.log.sync(unsent),
            Effect::Execute(job) => _ = self.execution.send(Task::Run(job)),
            Effect::Serve(peer, request) => {
                _ = self.history.try_send((peer, Errand::Serve(request)))
            }
            Effect::Compare(peer, shown) => {
                _ = self.history.try_send((peer, Errand::Compare(shown)))
            }
            Effect::Recall(height) => _ = self.history.try_send((self.id, Errand::Recall(height))),
            Effect::Forked(fork) => {
                tracing::error!("error[forked]: {fork}");
                self.recent.halt(fork);
            }
            Effect::Unforked => {
                tracing::warn!("going on, since our heights lead to the base of a hand-over");
                self.recent.resume();
            }
            Effect::Certified { record, dropped } => {
                self.metrics.certified(&record);
                _ = self.decisions.send(Half::Certified(record.certified.clone()));
                self.recent.push(Certified::new(record, dropped));
            }
            Effect::Halt(halt) => return Err(halt.into()),
            Effect::Evidence(all) => _ = self.evidence.send(all),
            Effect::LetGo => self.recent.let_go(),
            Effect::Roster(roster) => self.mesh.set_roster(&roster, now),
            Effect::UpgradeNeeded(version) => {
                // Its signature on the hand-over may still be queued.
                self.mesh.flush(now);
                return Err(NodeError::UpgradeNeeded(version));
            }
            Effect::EpochEnded => return Err(NodeError::EpochEnded),
            Effect::Rival(rival) => return Err(NodeError::Rival(rival)),
        }
        Ok(())
    }
}
