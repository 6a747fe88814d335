//! One epoch's instance of the protocol: its graph, its parcels, and its opinion of its committee.
//!
//! Nothing inside it knows of any other epoch. Its keys and its committee never change.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::{Commit, Orderer};
use tidewater_types::{Chain, Epoch, Height, HeightRecord, Round, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::finality::{Finality, Ordered};
use crate::ordering::Ordering;
use crate::outbox::Outbox;
use crate::parcels::{Draining, Parcels, Progress};
use crate::peers::Peers;
use crate::{Config, Logged, Memory, Message, Now, Status, Urgency};

pub(crate) struct Instance {
    pub(crate) chain: Arc<Chain>,
    pub(crate) cx: Context,
    pub(crate) parcels: Parcels,
    pub(crate) ordering: Ordering,
    /// Heights that are ordered and wait for their parcels, or for room in execution.
    ordered: VecDeque<Commit>,
    /// When its last height was certified here.
    pub(super) ended_at: Option<Duration>,
}

impl Instance {
    /// Starts from what the disk held of the epoch of `config.chain`.
    pub(super) fn new(
        config: &Config,
        orderer: Orderer,
        (memory, logged): (Memory, Logged),
        now: Duration,
    ) -> Self {
        let (chain, Logged { vertices, said, parcels }) = (config.chain.clone(), logged);
        let peers = Peers::new(chain.committee(), config.id, config.tuning);
        let (outbox, work_left) = (Outbox::of(&chain), config.tuning.step_weight);
        let mut cx = Context { now, peers, outbox, work_left };
        Self {
            parcels: Parcels::new(config, parcels, now),
            ordering: Ordering::new(config, orderer, memory, (&vertices, said), &mut cx),
            ordered: VecDeque::new(),
            ended_at: None,
            chain,
            cx,
        }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.chain.epoch()
    }

    pub(crate) fn seats(&self, id: ValidatorId) -> bool {
        self.chain.committee().contains(id)
    }

    /// Takes over an earlier instance's queue, and what it had measured of the links.
    pub(super) fn succeed(&mut self, earlier: &mut Self) {
        self.parcels.succeed(&mut earlier.parcels, self.cx.now);
        for id in (self.chain.committee().set() & earlier.chain.committee().set()).iter() {
            let (peer, before) = (self.cx.peers.get_mut(id), earlier.cx.peers.get(id));
            (peer.round_trip, peer.heard_at) = (before.round_trip, before.heard_at);
        }
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.ordering.deadline(&self.cx).into_iter().chain(self.parcels.deadline()).min()
    }

    /// Tells a member that has just connected all that it may have missed of this graph.
    pub(crate) fn connected(&mut self, peer: ValidatorId, height: Height) {
        self.cx.peers.connect(peer);
        self.cx.peers.get_mut(peer).connected_at = self.cx.now;
        let proofs = Some(self.cx.peers.convictions.in_force()).filter(|all| !all.is_empty());
        let messages = self.latest_word(height).chain(proofs.map(Message::Proofs));
        for message in messages.chain(self.ordering.challenge()) {
            self.cx.outbox.send(peer, &message);
        }
        self.ordering.repeat_words_to(peer, &mut self.cx);
        self.parcels.greet(peer, self.ordering.orderer(), &mut self.cx);
    }

    pub(crate) fn disconnected(&mut self, peer: ValidatorId) {
        self.cx.peers.disconnect(peer);
        self.ordering.disconnected(peer, self.cx.now);
    }

    /// Takes a member's message about this graph.
    pub(crate) fn hear(&mut self, from: ValidatorId, message: Message) {
        let Self { cx, parcels, ordering, .. } = self;
        match message {
            Message::Progress { round, .. } => cx.peers.get_mut(from).round = round,

            Message::Parcel(parcel) => {
                parcels.hear_parcel(from, parcel, ordering.horizon(&cx.peers), cx)
            }
            Message::FetchParcels(ids) => parcels.hear_fetch(from, &ids),
            Message::FetchedParcel(parcel) => parcels.hear_fetched(from, parcel, cx),

            Message::Proposal(hinted) => ordering.hear_proposal(from, hinted, cx),
            Message::Relay(hinted) => ordering.hear_relay(from, hinted, cx),
            Message::Words(words) => ordering.hear_words(from, &words),
            Message::Proofs(proofs) => ordering.hear_proofs(from, proofs, cx),
            Message::Fetch(fetch) => ordering.hear_fetch(from, fetch),
            Message::Fetched(vertices) => ordering.hear_fetched(from, vertices, cx),
            Message::Challenge(challenge) => ordering.hear_challenge(from, challenge, cx),
            Message::Answer { challenge, forgotten, mine, yours } => {
                ordering.hear_answer(from, challenge, forgotten, mine, yours, cx);
            }

            Message::Signature(_)
            | Message::Request(_)
            | Message::Reply { .. }
            | Message::AskHandOver(_)
            | Message::HandOver(_) => unreachable!("these belong to no graph"),
        }
    }

    /// Takes a height of any epoch that is certified and has gone to the log, with the ordering state
    /// that it leaves in its own epoch.
    pub(super) fn certified(&mut self, record: &HeightRecord, after: &Orderer) {
        self.ordered.retain(|commit| commit.height > record.height());
        if record.header().epoch == self.epoch() {
            self.parcels.certified(record, after.collected());
            self.ordering.certified(after.clone());
        } else {
            self.parcels.certified(record, Round(0));
        }
    }

    /// Grows the graph, reads off it every height that it decides, and takes in parcels. Returns whether
    /// a height up to the closing one has ordered a vertex that was signed here since this start.
    pub(super) fn order(
        &mut self,
        draining: Option<Draining<'_>>,
        finality: &mut Finality,
    ) -> bool {
        let Self { cx, parcels, ordering, .. } = self;
        let (has_risen, mut has_own_vertex) = (ordering.grow_graph(cx), false);
        while ordering.orderer().height() < finality.last_to_order()
            && let is_open = ordering.orderer().closing().is_none()
            && let Some((commit, opens_reads)) = ordering.next_commit(&cx.peers)
        {
            parcels.ordered(&commit.parcels, ordering.orderer(), cx);
            if opens_reads || ordering.is_fresh(&commit) {
                finality.open_reads_from(commit.height);
            }
            has_own_vertex |= opens_reads && is_open;
            self.ordered.push_back(commit);
        }
        let progress = Progress {
            orderer: ordering.orderer(),
            acks: ordering.acks(),
            cited_acks: ordering.cited_acks(),
            top: ordering.top(),
            proposed: ordering.proposed(),
            draining,
        };
        parcels.step(progress, cx);
        if has_risen {
            parcels.expect(&ordering.expected(), ordering.orderer(), cx.now);
        }
        has_own_vertex
    }

    /// Hands execution every ordered height whose turn has come, and whose parcels are here.
    pub(crate) fn execute(&mut self, finality: &mut Finality, links: &mut Context) {
        while finality.can_execute()
            && let Some(next) = self.ordered.front().filter(|it| finality.is_next(it.height))
            && let Some((batches, carriers)) = self.parcels.unpack(&next.parcels)
            && let Some(commit) = self.ordered.pop_front()
        {
            let Commit { height, timestamp, resume, .. } = commit;
            finality.execute(Ordered { height, timestamp, batches, resume, carriers }, links);
        }
    }

    /// Signs a vertex if it is time to. It names the decree for which we are `ready`.
    pub(crate) fn propose(&mut self, ready: Option<u64>, now: Now) {
        let acks = |round, orderer: &Orderer| self.parcels.acknowledge(round, orderer);
        self.ordering.set_ready(ready);
        self.ordering.propose(acks, now, &mut self.cx);
    }

    /// Fetches what is missing, and serves others who do.
    pub(crate) fn repair(&mut self, finality: &Finality) {
        // Parcels that were fetched beside the heights that hold them took the same lane, and made
        // those heights late.
        if finality.is_behind() {
            self.parcels.need_none();
        } else {
            self.ordered.iter().for_each(|commit| self.parcels.need(&commit.parcels, self.cx.now));
        }
        let askers = self.parcels.repair(self.ordering.acks(), &mut self.cx)
            | self.ordering.repair(finality.is_behind(), &mut self.cx);
        // What a peer lacks may be collected here, and then a certified height is what it needs.
        for peer in askers.iter() {
            self.cx.outbox.send(peer, &self.progress(finality.height()));
        }
    }

    /// Whether its rounds have stopped before their time.
    pub(crate) fn is_stalled(&self) -> bool {
        self.ended_at.is_none() && self.ordering.is_stalled(self.cx.now)
    }

    /// Challenges again those whose answers do not count yet. Returns whether it is still waiting.
    pub(crate) fn challenge_again(&mut self) -> bool {
        let Some(challenge) = self.ordering.challenge() else { return false };
        for peer in (self.cx.peers.connected() - self.ordering.answered()).iter() {
            self.cx.outbox.send(peer, &challenge);
        }
        true
    }

    /// Retransmits our latest vertex, echoes and vouches.
    pub(crate) fn repeat(&mut self, height: Height) {
        for message in self.latest_word(height) {
            self.cx.outbox.broadcast(&message, Urgency::Enclosed);
        }
        self.ordering.repeat_words(&mut self.cx);
    }

    /// The members that are accused or convicted.
    pub(crate) fn distrusted(&self) -> ValidatorSet {
        self.cx.peers.accused() | self.cx.peers.convicted()
    }

    pub(super) fn status(&self) -> Status {
        let mut status = Status::default();
        self.ordering.describe(&self.cx.peers, &mut status);
        self.parcels.describe(&mut status);
        status
    }

    /// How far we have come, and our last vertex.
    fn latest_word(&self, height: Height) -> impl Iterator<Item = Message> + use<> {
        [self.progress(height)].into_iter().chain(self.ordering.last_proposal())
    }

    fn progress(&self, height: Height) -> Message {
        Message::Progress { height, round: self.ordering.top() }
    }
}
