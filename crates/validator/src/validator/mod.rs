//! The validator: it routes each input to the part that handles it, and steps the parts in order.

mod heights;
mod messages;
mod status;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Orderer, Valid};
use tidewater_types::{Batch, Height, Round, ValidatorId, ValidatorSet, Verified};

use self::status::Tallies;
use crate::catch_up::{CatchUp, Standpoint};
use crate::certifier::Certifier;
use crate::disk::Withheld;
use crate::execution::Task;
use crate::intake::Intake;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::proposer::{Proposer, View};
use crate::rejoin::Rejoin;
use crate::repair::{Repair, forward_last_words};
use crate::{
    Config, Effect, Halt, Memory, Message, Now, QueueFull, Record, Recovered, Report, Synced,
    Unsent, Urgency,
};

/// The longest that a validator goes without a step.
const TICK: Duration = Duration::from_millis(100);
/// With no new round, or no new certified height, for this long, a validator looks for help.
const STALL: Duration = Duration::from_millis(600);
/// How often it repeats itself while it is stalled or not yet cleared to sign.
const REPEAT: Duration = Duration::from_secs(1);

/// Inputs wait for the next step, which knows the time and takes them in order.
enum Input {
    Connected(ValidatorId),
    Disconnected(ValidatorId),
    Message(ValidatorId, Bytes),
    Synced(Synced),
    Executed(Report),
}

/// One validator's ordering, certification, recovery and catch-up.
pub struct Validator {
    config: Config,
    inputs: Vec<Input>,
    outbox: Outbox,
    peers: Peers,
    mempool: Mempool,
    intake: Intake,
    repair: Repair,
    rejoin: Rejoin,
    proposer: Proposer,
    orderer: Orderer,
    certifier: Certifier,
    catch_up: CatchUp,
    /// The bytes of each height that execution has been given and has not reported on.
    executing: VecDeque<usize>,
    /// Whose vertices carried batches, for each height ordered here and not yet executed.
    carriers: BTreeMap<Height, ValidatorSet>,
    timers: Timers,
    /// The complaints that peers were last told.
    complained_of: ValidatorSet,
    /// The peers whose links have gone in this step.
    departures: ValidatorSet,
    tallies: Tallies,
    halted: bool,
}

struct Timers {
    now: Duration,
    /// The graph's top round, and when it was reached.
    top: (Round, Duration),
    certified_at: Duration,
    repeat_at: Duration,
}

impl Timers {
    fn rounds_stalled(&self) -> bool {
        self.now >= self.top.1 + STALL
    }

    fn heights_stalled(&self) -> bool {
        self.now >= self.certified_at + STALL
    }
}

impl Validator {
    /// Starts from what the disk held. Nothing is signed until peers have answered a challenge.
    pub fn new(config: Config, recovered: Recovered, now: Now) -> Self {
        let (chain, now) = (&config.chain, now.elapsed);
        let committee = chain.committee();
        let orderer = match &recovered.height {
            Some(record) => heights::orderer_after(chain, record),
            None => Orderer::genesis(committee, *chain.protocol()),
        };
        let (last_round, last_sent) = match recovered.memory {
            Memory::NeverSigned => (Some(Round(0)), None),
            Memory::LastSigned(last) => (Some(last.vertex.round()), Some(last)),
            Memory::Forgotten => (None, None),
        };

        let mut intake = Intake::new(chain.clone());
        intake.graph.collect(orderer.collected());
        for hinted in recovered.vertices.iter().chain(&last_sent) {
            if let Ok(valid) = Valid::logged(hinted.vertex.clone(), chain) {
                intake.add_logged(valid, hinted, now);
            }
        }
        let mut validator = Self {
            inputs: Vec::new(),
            outbox: Outbox::default(),
            peers: Peers::new(committee, config.id),
            mempool: Mempool::new(config.queue_bytes),
            repair: Repair::default(),
            rejoin: Rejoin::new(committee, last_round, config.trust_forgotten_peers),
            proposer: Proposer::new(config.clone(), last_sent),
            certifier: Certifier::new(config.clone(), recovered.height.map(|last| *last.header())),
            catch_up: CatchUp::new(&config),
            executing: VecDeque::new(),
            carriers: BTreeMap::new(),
            timers: Timers {
                now,
                top: (intake.graph.top(), now),
                certified_at: now,
                repeat_at: now,
            },
            complained_of: ValidatorSet::default(),
            departures: ValidatorSet::default(),
            tallies: Tallies::default(),
            halted: false,
            intake,
            orderer,
            config,
        };
        if validator.rejoin.has_forgotten() {
            validator.mark_forgotten();
        }
        validator
    }

    /// A link to `peer` has come up. Anything sent to it before may have been lost.
    pub fn connected(&mut self, peer: ValidatorId) {
        self.inputs.push(Input::Connected(peer));
    }

    /// The link to `peer` has gone.
    pub fn disconnected(&mut self, peer: ValidatorId) {
        self.inputs.push(Input::Disconnected(peer));
    }

    /// A message has come over the authenticated link to `peer`.
    pub fn receive(&mut self, peer: ValidatorId, message: Bytes) {
        self.inputs.push(Input::Message(peer, message));
    }

    /// An [`Effect::Sync`] is done.
    pub fn synced(&mut self, synced: Synced) {
        self.inputs.push(Input::Synced(synced));
    }

    /// Execution has something to report.
    pub fn executed(&mut self, report: Report) {
        self.inputs.push(Input::Executed(report));
    }

    /// Takes a venue's batch. With a `hold`, it is proposed only if nobody else is seen to have
    /// proposed it by then. Repeats are harmless.
    pub fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), QueueFull> {
        self.mempool.submit(batch, hold, self.timers.now)
    }

    /// The anchors of `round`, as far as this validator knows. Nobody, once it is decided.
    pub fn anchors(&self, round: Round) -> ValidatorSet {
        self.orderer.anchors(round)
    }

    /// When to call [`Validator::step`] if nothing comes first, in terms of [`Now::elapsed`].
    pub fn deadline(&self) -> Duration {
        let timers = [self.proposer.deadline(), self.intake.deadline(), self.repair.deadline()];
        timers.into_iter().flatten().fold(self.timers.now + TICK, Duration::min)
    }

    /// Takes in everything that has come, and does all that can be done.
    pub fn step(&mut self, now: Now) -> Vec<Effect> {
        self.timers.now = now.elapsed;
        let inputs = std::mem::take(&mut self.inputs);
        if self.halted {
            return Vec::new();
        }
        let stepped = inputs.into_iter().try_for_each(|input| self.take(input)).and_then(|()| {
            self.adopt_history()?;
            self.certify()?;
            self.grow_graph();
            self.order();
            self.propose(now);
            self.seek_help();
            Ok(())
        });
        if let Err(halt) = stepped {
            self.halted = true;
            self.outbox.push(Effect::Halt(halt));
        }
        self.outbox.take()
    }

    fn take(&mut self, input: Input) -> Result<(), Halt> {
        let now = self.timers.now;
        match input {
            Input::Connected(peer) => {
                self.peers.connect(peer, now);
                self.greet(peer);
            }
            Input::Disconnected(peer) => {
                self.peers.disconnect(peer, now);
                self.departures.insert(peer);
            }
            Input::Message(peer, bytes) => self.hear(peer, &bytes),
            Input::Synced(Synced(Withheld::Nothing)) => {}
            Input::Synced(Synced(Withheld::Checkpoint(record, collected))) => {
                self.outbox.execute(Task::Publish { record, collected });
            }
            Input::Synced(Synced(Withheld::Vertex(vertex))) => {
                if let Some((valid, hinted)) = self.proposer.synced(vertex, &mut self.outbox) {
                    self.rejoin.sent(hinted.vertex.round());
                    self.intake.add_logged(valid, &hinted, now);
                }
            }
            Input::Executed(report) => return self.take_report(report),
        }
        Ok(())
    }

    fn grow_graph(&mut self) {
        let now = self.timers.now;
        let round_is_in_play = self.proposer.is_near_proposing(&self.intake.graph, &self.orderer)
            || self.orderer.round() + 2 < self.intake.graph.top()
            || !self.departures.is_empty()
            || self.intake.parking.bytes() > 0;
        if !round_is_in_play && !self.intake.is_worth_checking(now) {
            return;
        }
        let accepted = self.intake.admit(&mut self.peers, &mut self.outbox, now);
        let shunned = self.peers.shunned();
        for valid in accepted.iter().filter(|valid| !shunned.contains(valid.vertex().author())) {
            self.mempool.sighted(valid.vertex().round(), &valid.batches());
        }
        if self.intake.graph.top() > self.timers.top.0 {
            tracing::debug!(round = %self.intake.graph.top(), "quorum");
            self.timers.top = (self.intake.graph.top(), now);
            self.peers.take_attendance(&self.intake.graph);
        }
        if let Some(own) = self.intake.latest(self.config.id) {
            self.saw_own(own.round());
        }
    }

    fn propose(&mut self, now: Now) {
        if let Some(floor) = self.rejoin.try_clear(&self.intake.graph) {
            tracing::info!(%floor, "cleared to sign");
            self.proposer.allow(floor);
        }
        let Intake { graph, parking, .. } = &self.intake;
        let view = View {
            graph,
            orderer: &self.orderer,
            company: self.peers.company(graph, parking),
            congested: self.is_congested(),
        };
        if let Some(round) = self.proposer.poll(view, &mut self.mempool, now, &mut self.outbox) {
            self.rejoin.signed(round);
        }
    }

    /// Fetches what is missing, and repeats what others may be missing.
    fn seek_help(&mut self) {
        let (now, stalled) = (self.timers.now, self.timers.rounds_stalled());
        let standpoint = self.standpoint();
        let Self { intake: Intake { graph, parking, .. }, peers, outbox, repair, .. } = self;
        self.catch_up.ask(standpoint, peers, outbox, now);
        repair.ask_for_parents(graph, parking, peers, stalled, outbox, now);
        if !self.catch_up.is_behind() {
            repair.ask_for_rounds(graph, peers, stalled, outbox, now);
        }

        for author in std::mem::take(&mut self.departures).iter() {
            forward_last_words(graph, author, peers, outbox, now);
        }

        peers.expire(now);
        if std::mem::replace(&mut self.complained_of, peers.accused()) != peers.accused() {
            outbox.broadcast(&Message::Complaints(peers.accused()), Urgency::Enclosed);
        }
        if now >= self.timers.repeat_at {
            self.repeat();
        }
    }

    fn standpoint(&self) -> Standpoint {
        Standpoint {
            tip: self.certifier.tip().copied(),
            ordered: self.orderer.height(),
            stalled: self.timers.heights_stalled(),
        }
    }

    /// Takes a correctly signed vertex of our own, which may show that the disk is an old one.
    fn saw_own(&mut self, round: Round) {
        if self.rejoin.is_news(round) {
            if self.rejoin.is_cleared() || !self.rejoin.has_forgotten() {
                self.mark_forgotten();
            }
            self.rejoin.forget(round);
            self.proposer.forbid();
        }
    }

    fn mark_forgotten(&mut self) {
        tracing::warn!("this validator has forgotten what it signed, and waits until it is safe");
        self.outbox.push(Effect::Append(Record::Forgotten));
        self.outbox.push(Effect::Sync(Unsent(Withheld::Nothing)));
    }
}
