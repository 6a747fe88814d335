//! The DAG side of a validator: peers' vertices in, our own out, and commits read off the graph.
//!
//! This module only connects [`crate::dag::sync`], [`crate::dag::bounded`] and [`crate::dag::proposer`] to the commit
//! rule. It sees acknowledgements and never a batch, and knows nothing of execution or headers.
//!
//! Invariant: the graph is collected only as far as a certified height that has gone to the log. So if
//! one of our vertices rests on a parent that we do not hold because its round is collected, the header
//! which allowed that is on disk before the vertex is sent.

mod challenge;
mod endorse;
mod equivocators;
mod far_holders;
pub(crate) mod start;
mod status;
mod step;
mod succession;
mod unlogged;

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{
    Acknowledgements, Commit, Equivocation, Orderer, ParcelId, Resume, Vertex,
};
use tidewater_store::{Absentees, CoreKind, CoreRecord};
use tidewater_types::{Header, Height, Note, Round, ValidatorId, ValidatorSet, Wire};

use self::challenge::Challenges;
use self::far_holders::FarHolders;
use self::start::StartWaits;
use self::status::Tallies;
pub(crate) use self::succession::Counts;
pub use self::unlogged::{Closing, UnloggedGraph, UnloggedHeight};
use crate::context::Context;
use crate::dag::bounded::SlowPath;
use crate::dag::proposer::rejoin::{Rejoin, State};
use crate::dag::proposer::{Outlook, Pacemaker, Proposer, ROUNDS_TO_ACKNOWLEDGE, View};
use crate::dag::sync::{HORIZON_ROUNDS, Intake, Server, VertexFetcher, Via};
use crate::peers::Peers;
use crate::{
    Config, Effect, EquivocationCharge, Fetch, Hinted, Memory, Message, Now, Urgency, Words,
};

pub(crate) struct Ordering {
    config: Config,
    intake: Intake,
    fetcher: VertexFetcher,
    server: Server,
    slow_path: SlowPath,
    /// The last peer to which our recent words were repeated in a stall, and the same for the older ones.
    repeated_to: [ValidatorId; 2],
    rejoin: Rejoin,
    challenges: Challenges,
    start: StartWaits,
    far_holders: FarHolders,
    proposer: Proposer,
    orderer: Orderer,
    /// What the rest of the validator may know of `orderer`.
    resume: Resume,
    /// The graph's top round, and when it was reached.
    top: (Round, Duration),
    /// When a link last came up.
    linked_at: Duration,
    /// The version of the graph, the last height, and whether the next had a witness, when it last
    /// decided no further height.
    undecided_at: Option<(u64, Height, bool)>,
    /// The round of our last vertex of this start that was ordered here, and its height.
    own_ordered: (Round, Height),
    tallies: Tallies,
    /// The ordering state of this epoch's last certified height. `orderer` may be past it.
    last_certified: Option<Bytes>,
    /// Whether the hand-over that ends this epoch has been signed here.
    is_closed: bool,
}

fn decode_all<T: Wire>(logged: &[CoreRecord], kinds: &[CoreKind]) -> Vec<T> {
    let records = logged.iter().filter(|record| kinds.contains(&record.kind));
    records.filter_map(|record| T::decode(&record.bytes).ok()).collect()
}

impl Ordering {
    /// Starts from what the disk held. Nothing is signed until peers have answered a challenge.
    pub(crate) fn new(
        config: &Config,
        orderer: Orderer,
        memory: Memory,
        logged: &[CoreRecord],
        absentees: &Absentees,
        cx: &mut Context,
    ) -> Self {
        let chain = &config.chain;
        let (last_round, last_sent) = match memory {
            Memory::NeverSigned => (Some(Round(0)), None),
            Memory::LastSigned(bytes) => {
                let last = Hinted::decode(&bytes).ok();
                (last.as_ref().map(|last| last.vertex.round()), last)
            }
            Memory::Forgotten => (None, None),
        };
        let vertices: Vec<Hinted> = decode_all(logged, &[CoreKind::Signed, CoreKind::Accepted]);
        let said: Vec<Words> = decode_all(logged, &[CoreKind::Said]);
        let charges: Vec<EquivocationCharge> = decode_all(logged, &[CoreKind::Charge]);
        let mut intake = Intake::new(config);
        intake.collect(orderer.collected());
        (intake.certified, intake.certified_round) = (orderer.height(), orderer.round());
        intake.recover(vertices.into_iter().chain(last_sent.clone()).collect(), cx);
        charges.iter().for_each(|charge| intake.twins.recall(&intake.graph, *charge));
        let mut slow_path = SlowPath::new(config.id, config.tuning.fetch_after);
        said.into_iter().for_each(|words| slow_path.recall(&intake.graph, words));
        let rejoin = Rejoin::new(chain.committee(), last_round);
        if rejoin.has_forgotten() {
            start::mark_forgotten(cx);
        }
        Self {
            config: config.clone(),
            top: (intake.graph.top(), cx.now),
            start: StartWaits::new(chain, &intake.graph, absentees, cx.now),
            linked_at: cx.now,
            intake,
            fetcher: VertexFetcher::new(chain.committee(), config.tuning),
            server: Server::new(config.id),
            slow_path,
            repeated_to: [config.id; 2],
            rejoin,
            challenges: Challenges::default(),
            far_holders: FarHolders::new(chain.protocol().collection_depth),
            proposer: Proposer::new(config.clone(), last_sent),
            resume: orderer.summary(),
            orderer,
            undecided_at: None,
            own_ordered: Default::default(),
            tallies: Tallies::default(),
            last_certified: None,
            is_closed: false,
        }
    }

    /// The highest round that has a quorum.
    pub(crate) fn top(&self) -> Round {
        self.intake.graph.top()
    }

    pub(crate) fn is_stalled(&self, now: Duration) -> bool {
        now >= self.top.1 + self.config.tuning.stall
    }

    /// Whether a parcel of `round` is too far ahead to keep.
    pub(crate) fn is_beyond_horizon(&self, round: Round, peers: &Peers) -> bool {
        self.intake.is_beyond_horizon(round, peers)
    }

    /// Whether an honest peer is so many rounds ahead that nothing which we could sign or say would help it.
    ///
    /// Such a validator only listens and fetches. If many signed their way through the old rounds, they would
    /// all fetch each other's vertices and start the slow path.
    pub(crate) fn is_left_behind(&self, peers: &Peers) -> bool {
        peers.round() > self.top() + HORIZON_ROUNDS
    }

    /// The round of the last vertex that was sent since this start, or 0.
    pub(crate) fn proposed(&self) -> Round {
        self.proposer.last_round
    }

    pub(crate) fn acks(&self) -> &Acknowledgements {
        self.intake.graph.acks()
    }

    /// Who acknowledges each parcel in the history of our last vertex, if we are signing.
    pub(crate) fn cited_acks(&self) -> Option<&Acknowledgements> {
        self.proposer.pacemaker.as_ref().map(Pacemaker::cited_acks)
    }

    /// The authors whose vertices are being left uncited.
    fn suspects(&self, peers: &Peers) -> ValidatorSet {
        let convicted = peers.convicted();
        self.proposer
            .pacemaker
            .as_ref()
            .map_or(convicted, |pacemaker| pacemaker.suspects(convicted))
    }

    pub(crate) fn deadline(&self, cx: &Context) -> Option<Duration> {
        let Self { proposer, intake, fetcher, server, slow_path, .. } = self;
        if self.is_left_behind(&cx.peers) {
            return [intake.deadline(), fetcher.deadline(), server.deadline(cx)]
                .into_iter()
                .flatten()
                .min();
        }
        let late_from = proposer.pacemaker.as_ref().and_then(Pacemaker::late_from);
        let (late, words) =
            (late_from.filter(|from| cx.now < *from), late_from.and(slow_path.deadline()));
        let timers = [proposer.deadline(), intake.deadline(), fetcher.deadline(), late, words];
        timers.into_iter().chain([server.deadline(cx)]).flatten().min()
    }

    /// Our last vertex, for a peer that may have missed it.
    pub(crate) fn last_proposal(&self) -> Option<Message> {
        self.proposer.last_sent().cloned().map(Message::Proposal)
    }

    /// Sends a peer all that we have said on the slow path.
    pub(crate) fn repeat_words_to(&self, peer: ValidatorId, cx: &mut Context) {
        self.slow_path.said().for_each(|words| cx.outbox.send(peer, &words));
    }

    /// Retransmits our echoes and vouches to the next few peers in turn, up to about 2 MiB in all. After minutes of
    /// lockstep they come to megabytes for each peer, and sending that to everyone in each second of a stall
    /// would prolong it.
    ///
    /// The next round waits only for the words of the last two. So those go first, with a turn of their own.
    pub(crate) fn repeat_words(&mut self, cx: &mut Context) {
        let oldest = self.top() - 1;
        let parts = [self.slow_path.said_of(oldest..), self.slow_path.said_of(..oldest)];
        let parts = Vec::from_iter(
            parts.iter().zip(&mut self.repeated_to).filter(|(it, _)| !it.is_empty()),
        );
        let most_bytes = self.config.tuning.serving.burst / parts.len().max(1);
        for (words, repeated_to) in parts {
            let messages = Vec::from_iter(words.iter().map(Wire::encode));
            let bytes: usize = messages.iter().map(Bytes::len).sum();
            let (earlier, later): (Vec<_>, Vec<_>) =
                cx.peers.connected().iter().partition(|id| id <= repeated_to);
            for peer in later.into_iter().chain(earlier).take(most_bytes.div_ceil(bytes)) {
                messages.iter().for_each(|it| cx.outbox.push(Effect::Send(peer, it.clone())));
                *repeated_to = peer;
            }
        }
    }

    pub(crate) fn disconnected(&mut self, peer: ValidatorId, now: Duration) {
        self.intake.parking.evict(peer);
        self.fetcher.disconnected(peer, now);
    }

    pub(crate) fn hear_proposal(&mut self, from: ValidatorId, hinted: Hinted, cx: &mut Context) {
        let peer = cx.peers.get_mut(from);
        peer.round = peer.round.max(hinted.vertex.round() - 1);
        // Read from the proposal and not from the graph, which never accepts the vertices of a peer
        // that has fallen below the collection round.
        peer.accusations = hinted.vertex.accused();
        self.far_holders.hear_proposal(from, hinted.vertex.round(), self.intake.graph.top());
        self.intake.hear_proposal(hinted, from, cx);
    }

    pub(crate) fn hear_relay(&mut self, from: ValidatorId, hinted: Hinted, cx: &mut Context) {
        self.intake.hear_relay(hinted, from, Via::Along, cx.now);
    }

    pub(crate) fn hear_stop_relays(&mut self, from: ValidatorId) {
        self.server.pusher.stop(from);
    }

    pub(crate) fn hear_words(&mut self, from: ValidatorId, words: &Words) {
        self.slow_path.hear(&self.intake.graph, from, words);
    }

    pub(crate) fn hear_proofs(
        &self,
        from: ValidatorId,
        proofs: Vec<Equivocation>,
        cx: &mut Context,
    ) {
        self.intake.hear_proofs(from, proofs, cx);
    }

    pub(crate) fn hear_fetch(&mut self, from: ValidatorId, fetch: Fetch) {
        self.server.hear(from, fetch);
    }

    pub(crate) fn hear_fetched(
        &mut self,
        from: ValidatorId,
        vertices: Vec<Hinted>,
        cx: &mut Context,
    ) {
        if let Some(answer) = self.fetcher.hear(from, vertices, cx.now) {
            self.intake.hear_answer(answer, from, cx.now);
        }
    }

    /// Sends the vertex that a sync was for.
    pub(crate) fn synced(&mut self, vertex: Vertex, cx: &mut Context) {
        if let Some(hinted) = self.proposer.synced(vertex, &mut cx.outbox) {
            let (round, collected) = (hinted.vertex.round(), self.intake.graph.collected());
            let was_following = matches!(self.rejoin.state(), State::Following(_));
            self.rejoin.sent(round);
            if was_following {
                self.answer_again(cx);
            }
            let added = self.intake.add_logged(&hinted, cx);
            if let Some(pacemaker) = &mut self.proposer.pacemaker {
                pacemaker.cited(&added, round, collected);
            }
            self.server.pusher.proposed(&self.intake.graph, hinted.vertex.citation(), cx);
        }
    }

    /// Sends the words that a sync was for.
    pub(crate) fn synced_words(&mut self, words: Words, cx: &mut Context) {
        self.slow_path.synced(words, cx);
    }

    /// Takes the ordering state of a height that is certified and has gone to the log.
    fn collect(&mut self, after: &Resume, state: &Bytes) {
        self.intake.collect(after.collected);
        (self.intake.certified, self.intake.certified_round) = (after.height, after.round);
        self.slow_path.collect(after.collected);
        self.server.collect(after.collected);
        self.last_certified = Some(state.clone());
        if after.height > self.orderer.height() {
            self.orderer =
                Orderer::resume(&self.config.chain, state).expect("an honest validator encoded it");
            self.resume = self.orderer.summary();
        }
    }

    /// Checks the vertices that have come, if that could matter. Returns whether a round has
    /// got its quorum.
    pub(crate) fn grow_graph(&mut self, cx: &mut Context) -> bool {
        self.intake.retry_stranded(cx);
        let round_is_in_play = self.proposer.is_near_proposing(&self.intake.graph, &self.orderer)
            || self.orderer.round() + 2 < self.top()
            || self.intake.parking.bytes() > 0;
        if round_is_in_play && !self.is_left_behind(&cx.peers)
            || self.intake.is_worth_checking(cx.now)
        {
            self.intake.admit(self.proposer.pacemaker.as_ref().map_or(1, Pacemaker::backoff), cx);
        }
        let Intake { graph, visibility, twins, .. } = &mut self.intake;
        self.slow_path.deliver(graph, visibility);
        visibility.take_backed_twins().iter().for_each(|twin| twins.refund(twin, cx));
        twins.ask(graph, visibility, cx);
        cx.peers.convictions.advance(graph.top());
        let proofs = cx.peers.convictions.take_unsent();
        if !proofs.is_empty() {
            cx.outbox.broadcast(&Message::Proofs(proofs), Urgency::Now);
        }
        let has_risen = self.top() > self.top.0;
        if has_risen {
            tracing::debug!(round = %self.top(), "quorum");
            self.top = (self.top(), cx.now);
            let since = self.top() - ROUNDS_TO_ACKNOWLEDGE;
            self.slow_path.await_acks_of(self.orderer.absent_holders(&self.intake.graph, since));
        }
        if let Some(own) = self.intake.latest(self.config.id) {
            self.saw_own(own.round(), cx);
        }
        has_risen
    }

    /// The parcels that the next heights are likely to order.
    pub(crate) fn expected(&self) -> Vec<ParcelId> {
        self.orderer.expected(&self.intake.graph)
    }

    /// The next height, if the graph decides it, and whether it is known to have been decided since this start.
    ///
    /// `witness` is a certified header of that height, if one was shown.
    pub(crate) fn next_commit(
        &mut self,
        witness: Option<&Header>,
        cx: &Context,
    ) -> Option<(Commit, bool)> {
        let peers = &cx.peers;
        // While rounds go on they decide it, and show whether its leader has earned a complaint.
        let witness = witness.filter(|_| self.proposed() == Round(0) || self.is_stalled(cx.now));
        // In a stall every round since the last height is decided afresh, which is too dear for every step.
        let seen =
            Some((self.intake.visibility.version(), self.orderer.height(), witness.is_some()));
        if std::mem::replace(&mut self.undecided_at, seen) == seen {
            return None;
        }
        let graph = &self.intake.graph;
        let commit = self.orderer.next(graph).or_else(|| self.orderer.next_as(graph, witness?))?;
        self.resume = self.orderer.summary();
        // Nobody cites a convict, and liars can keep anyone from being cited.
        let is_uncited = peers.convicted().contains(self.config.id)
            || self.proposer.first_round.is_some_and(|first| first <= self.orderer.collected());
        let own = commit.vertices.iter().filter(|it| self.proposer.signed_since_start(it));
        let own = own.map(|vertex| (vertex.round(), commit.height)).max();
        self.own_ordered = own.unwrap_or_default().max(self.own_ordered);
        let opens_reads = own.is_some()
            || is_uncited && commit.vertices.last().is_some_and(|it| self.follows_an_answer(it));
        let (round, slots) = (self.orderer.round(), &commit.decisions);
        tracing::debug!(height = %commit.height, %round, ?slots, "ordered");
        self.tallies.count(&commit);
        self.proposer.committed(&commit, &self.intake.graph, self.suspects(peers), &peers.lag);
        Some((commit, opens_reads))
    }

    /// Signs a vertex if it is time to, with the acknowledgements and notes that `contents` gives for its round.
    pub(crate) fn propose(
        &mut self,
        contents: impl FnOnce(Round, &Resume) -> (Vec<ParcelId>, Vec<Note>),
        now: Option<Now>,
        (doubted, unheard, stalled_for): (ValidatorSet, ValidatorSet, Duration),
        cx: &mut Context,
    ) {
        if self.is_left_behind(&cx.peers) {
            return;
        }
        let silent_since = self.proposer.pacemaker.as_ref().map(|it| it.silent_since(cx.now));
        let mut active =
            cx.peers.heard_since(silent_since.unwrap_or_default()) - self.intake.idle();
        let bytes_for_convicts = self.bytes_for_convicts(cx);
        if bytes_for_convicts.is_some() {
            active = active - self.challenges.lost_disks;
        }
        active.insert(self.config.id);
        let (graph, visibility, orderer) =
            (&self.intake.graph, &self.intake.visibility, &self.orderer);
        let (convicted, is_bound_lifted) = (cx.peers.convicted(), self.config.lift_history_bound);
        let lags = |peer| cx.peers.get(peer).round + HORIZON_ROUNDS / 2 < graph.top();
        let has_laggards = cx.peers.connected().iter().any(lags);
        let view = View {
            graph,
            visibility,
            orderer,
            outlook: Outlook {
                certified: self.intake.certified_round,
                stalled_for,
                linked_at: self.linked_at,
                active,
                convicted,
                fresh_convicts: cx.peers.convictions.fresh(),
                is_bound_lifted,
                bytes_for_convicts,
                has_laggards,
                lags_heavily: cx.peers.lag_heavily(),
                waits_for_holders: self.far_holders.waits(),
                doubted,
                unheard,
            },
        };
        let accusations = self.accusations(&cx.peers);
        let contents = |round| contents(round, &self.resume);
        if let Some(round) = self.proposer.poll(&view, accusations, contents, now, &mut cx.outbox) {
            self.rejoin.signed(round);
        }
        // A validator that is not yet cleared to sign sends no echo or vouch. It may be on an old copy
        // of its disk, and could contradict one that it sent before.
        if let Some(pacemaker) = &self.proposer.pacemaker {
            self.slow_path.speak(graph, visibility, pacemaker.holdup(cx.now), cx);
        }
    }

    /// Fetches the missing parts of the graph, and answers others who do. A validator that is
    /// `behind` takes heights, and only the rounds that those will leave. Returns those who were answered.
    pub(crate) fn repair(&mut self, behind: bool, cx: &mut Context) -> ValidatorSet {
        let stalled = self.is_stalled(cx.now);
        let depth = self.config.chain.protocol().collection_depth;
        self.fetcher.ask_for_spans(&self.intake.graph, behind.then_some(depth), cx);
        if !self.is_reading_rounds()
            && let Some((peer, answer)) =
                self.fetcher.next_span(&self.intake.graph, self.intake.backlogged(), cx.now)
        {
            self.intake.hear_answer(answer, peer, cx.now);
        }
        let Intake { graph, visibility, parking, .. } = &self.intake;
        // A convicted peer is not asked for the history of its vertices, unless rounds have stalled.
        let convicted = if stalled { ValidatorSet::default() } else { cx.peers.convicted() };
        // Nobody is asked again before its last answer has been looked at.
        let unread = self.intake.unread_answers();
        let busy = (convicted | self.intake.backlogged(), unread);
        self.fetcher.ask_for_parents(graph, parking, busy, cx);
        let missing = self.slow_path.missing();
        self.fetcher.ask_for_delivered(graph, missing, self.config.id, busy, cx);
        if !behind && !self.is_reading_rounds() {
            self.fetcher.ask_for_rounds(graph, stalled, cx);
        }
        let own = self.proposer.last_sent().map(|own| own.vertex.citation());
        self.server.serve(graph, visibility, own, cx)
    }

    fn is_reading_rounds(&self) -> bool {
        self.fetcher.rounds_source().is_some_and(|it| self.intake.unread_answers().contains(it))
    }

    /// Whom our next vertex accuses: the peers that were reported for a fault, and those whose vertices
    /// have stopped reaching us. Such an author may still be showing its vertices to a few validators,
    /// and the accusations tell those not to cite them.
    fn accusations(&self, peers: &Peers) -> ValidatorSet {
        let mut accusations = peers.accused() | self.intake.idle();
        accusations.remove(self.config.id);
        accusations
    }
}
