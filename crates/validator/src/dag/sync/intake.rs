//! Receiving peers' vertices: filtering them, verifying them, suspending (*parking*) those that lack
//! parents, and accusing the authors of parents that came late.
//!
//! The filter (*screening*) comes first and costs little, so that a liar cannot make us spend signature
//! checks or memory on vertices that are stale, far ahead or repeated, or on a third proposal for one
//! slot.
//!
//! Signatures cost a third as much when checked in dozens, and most vertices change nothing until
//! a quorum of them is in. So checking is put off until it could matter, which delays nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::{Citation, Equivocation, Graph, Layer, Rejection, Slot, Valid, Vertex};
use tidewater_types::{Chain, Digest, Height, Round, ValidatorId, ValidatorSet};
use tracing::field::display;

use super::equivocations::BYTES_FOR_A_CHECK;
use super::push::Pruner;
use super::{EquivocationStocks, Parking, cost_of_twin, twin_stock};
use crate::MAX_MESSAGE_BYTES;
use crate::context::Context;
use crate::dag::bounded::Visibility;
use crate::message::MAX_FETCHED;
use crate::peers::{Fault, Peers};
use crate::{Config, Effect, Hinted, Number, Record, Tuning};

/// Vertices and parcels further past the graph than this are dropped. What is needed is fetched later.
pub const HORIZON_ROUNDS: u64 = 16;
/// The graph holds at most this many rounds past the last certified anchor, and the [`rounds_for_liars`], if a peer has
/// certified more. A validator whose own execution has fallen that far behind stops taking vertices, and catches up by heights.
pub const MAX_UNCERTIFIED_ROUNDS: u64 = 160;
/// It holds this many more if no honest peer is known to have certified more, since only later rounds can end such a stall.
/// [Rounds slow down](crate::dag::proposer), so honest validators take most of an hour to sign the first of them, and never sign the last.
pub(crate) const ROUNDS_FOR_A_LONG_STALL: u64 = 688;
/// A validator whose heights are further behind than this keeps no broadcasts, since they would be collected
/// before it came to them. With the collection depth, it is about as many as a peer may have parked.
pub(super) const KEPT_BEHIND_ROUNDS: u64 = 64;
/// For how many rounds it is remembered when a vertex first came.
const TIMED_ROUNDS: u64 = 8;
/// An answer counts as unread for as many steps as this many of the longest take to read. A validator that is behind has no more.
const ANSWERS_READ_TOGETHER: usize = 4;
/// An author is idle once this many of our rounds have passed without a new vertex of its own.
const IDLE_ROUNDS: u64 = 4;

/// How many more rounds a stall may last in a committee of this size, before the rounds slow down.
///
/// A lying leader can leave its slot undecided, and that slot waits for the one three rounds later.
/// So liars hold the heights back for as long as they lead every third round (`cordon`), which lots
/// make ever less likely. No wait helps against that, so those rounds must pass at an even pace,
/// and the graph must hold them. A small committee's fit in the usual number.
pub(crate) const fn rounds_for_liars(size: usize) -> u64 {
    (size as u64).saturating_sub(48)
}

/// Whether what peers relay or say of the vertices of `round` is worth keeping.
pub(crate) fn is_in_reach(graph: &Graph, round: Round) -> bool {
    round > graph.collected() && round <= graph.top() + HORIZON_ROUNDS
}

/// How a vertex came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Via {
    /// From its author, unasked.
    Proposal,
    /// In answer to a fetch.
    Answer,
    /// Unasked, along with a vertex that cites it. It is never parked, or vertices that we did not ask
    /// for could use up the sender's space in the parking.
    Along,
}

struct Arrival {
    hinted: Hinted,
    via: Via,
    at: Duration,
}

/// What one peer has passed on, and has yet to be screened.
#[derive(Default)]
struct Relays {
    waiting: VecDeque<Arrival>,
    bytes: usize,
    /// For how many more steps its last answer counts as unread.
    steps_to_read: usize,
}

impl Arrival {
    fn bytes(&self) -> usize {
        self.hinted.vertex.footprint_bytes() + size_of_val(&self.hinted.hints[..])
    }
}

/// The graph, and all that is on its way in.
pub(crate) struct Intake {
    chain: Arc<Chain>,
    tuning: Tuning,
    pub(crate) graph: Graph,
    /// The last certified height, and the round of its anchor.
    pub(crate) certified: Height,
    pub(crate) certified_round: Round,
    pub(crate) visibility: Visibility,
    pub(crate) parking: Parking,
    /// Vertices from the log whose history was damaged, lowest first. They may be too many to park,
    /// and every peer may have lost them from its graph in the same way.
    stranded: VecDeque<Hinted>,
    pub(crate) twins: EquivocationStocks,
    /// Each peer's relays, which are screened a few at a time. One answer can hold thousands.
    relays: BTreeMap<ValidatorId, Relays>,
    pruner: Pruner,
    /// Screened, and waiting to be checked together. Keyed by sender too: the signature is not
    /// under the digest, so a liar's spoiled copy must not displace a good one.
    unchecked: BTreeMap<(Citation, ValidatorId), Arrival>,
    /// The authors of those, in each round.
    unchecked_authors: BTreeMap<Round, ValidatorSet>,
    /// When to check them at the latest.
    check_by: Option<Duration>,
    /// When a valid vertex first came for each recent slot, and which it was.
    arrivals: BTreeMap<Slot, (Duration, Digest)>,
    /// Each author's highest correctly signed vertex, kept through collection to answer challenges.
    latest: Vec<Option<Vertex>>,
    /// The top of the graph when each author last had a vertex accepted that was its highest.
    advanced_at: Vec<Round>,
    /// How many vertices have come from someone other than their author.
    pub(crate) fetched: u64,
}

impl Intake {
    pub(crate) fn new(config: &Config) -> Self {
        let (chain, tuning) = (config.chain.clone(), config.tuning);
        let committee = chain.committee();
        let stock =
            if config.lift_history_bound { usize::MAX } else { twin_stock(committee, &tuning) };
        Self {
            chain,
            tuning,
            graph: Graph::new(committee),
            certified: Height(0),
            certified_round: Round(0),
            visibility: Visibility::new(config.id),
            twins: EquivocationStocks::new(committee, stock),
            parking: Parking::new(committee, tuning.parked_bytes),
            stranded: VecDeque::new(),
            relays: BTreeMap::new(),
            pruner: Pruner::new(committee),
            unchecked: BTreeMap::new(),
            unchecked_authors: BTreeMap::new(),
            check_by: None,
            arrivals: BTreeMap::new(),
            latest: vec![None; committee.size()],
            advanced_at: vec![Round(0); committee.size()],
            fetched: 0,
        }
    }

    pub(crate) fn latest(&self, author: ValidatorId) -> Option<&Vertex> {
        self.latest[author.index()].as_ref()
    }

    /// The authors whose vertices have stopped coming. One that is far behind and keeps its pace is
    /// not among them.
    pub(crate) fn idle(&self) -> ValidatorSet {
        let is_idle =
            |id: &ValidatorId| self.advanced_at[id.index()] + IDLE_ROUNDS < self.graph.top();
        self.chain.committee().members().filter(is_idle).collect()
    }

    /// Whether a proposal or a parcel of `round` is too far ahead to keep.
    ///
    /// The horizon is counted from the round that peers have reached, if that is past the graph. So a
    /// validator that is catching up keeps what is broadcast meanwhile, and has a fixed gap to fill. The
    /// collection round passes that gap even if no peer serves a vertex.
    pub(crate) fn is_beyond_horizon(&self, round: Round, peers: &Peers) -> bool {
        let (top, depth) = (self.graph.top(), self.chain.protocol().collection_depth);
        round > top + HORIZON_ROUNDS
            && (round > top + depth + KEPT_BEHIND_ROUNDS || round > peers.round() + HORIZON_ROUNDS)
    }

    fn is_too_far_uncertified(&self, round: Round, peers: &Peers) -> bool {
        let last = self.graph.collected()
            + self.chain.protocol().collection_depth
            + MAX_UNCERTIFIED_ROUNDS
            + rounds_for_liars(self.chain.committee().size());
        let is_behind = || peers.vouched(|peer| peer.certified) > Some(self.certified);
        round > last && (round > last + ROUNDS_FOR_A_LONG_STALL || is_behind())
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.check_by
    }

    /// Adds a vertex that needs no check and is already in the log: our own, or a recovered one. If it is
    /// our own, returns the vertices that it adds to our history.
    pub(crate) fn add_logged(&mut self, hinted: &Hinted, cx: &mut Context) -> Vec<&Vertex> {
        let Hinted { hints, vertex } = hinted;
        let Ok(valid) = Valid::logged(vertex.clone(), &self.chain) else { return Vec::new() };
        self.note_latest(vertex);
        if vertex.round() <= self.graph.collected() || self.graph.get(vertex.citation()).is_some() {
            return Vec::new();
        }
        self.convict_if_twin(vertex, cx);
        if self.graph.accept(&valid, hints).is_err() {
            let Self { graph, parking, twins, .. } = self;
            parking.admit(graph, twins, valid, hints, vertex.author(), cx.now);
            return Vec::new();
        }
        self.note_accepted(vertex);
        self.visibility.accepted(&self.graph, vertex)
    }

    /// Adds the vertices that a start has found in the log.
    pub(crate) fn recover(&mut self, mut logged: Vec<Hinted>, cx: &mut Context) {
        logged.iter().for_each(|hinted| _ = self.add_logged(hinted, cx));
        logged.retain(|hinted| self.lacks(&hinted.vertex));
        logged.sort_by_key(|hinted| hinted.vertex.round());
        logged.shrink_to_fit();
        self.stranded = logged.into();
    }

    /// Tries again the stranded vertices that the graph has come up to.
    pub(crate) fn retry_stranded(&mut self, cx: &mut Context) {
        let mut left = Vec::new();
        while let Some(hinted) =
            self.stranded.pop_front_if(|it| it.vertex.round() <= self.graph.top() + 1)
        {
            if self.parking.get(hinted.vertex.citation()).is_none() {
                self.add_logged(&hinted, cx);
            }
            left.extend(self.lacks(&hinted.vertex).then_some(hinted));
        }
        left.into_iter().rev().for_each(|hinted| self.stranded.push_front(hinted));
    }

    fn lacks(&self, vertex: &Vertex) -> bool {
        vertex.round() > self.graph.collected() && self.graph.get(vertex.citation()).is_none()
    }

    /// Raises the collection round.
    pub(crate) fn collect(&mut self, round: Round) {
        self.graph.collect(round);
        self.visibility.collect(round);
        self.twins.collect(round);
        if self.parking.bytes() > 0 {
            self.check_by = Some(Duration::ZERO);
        }
    }

    /// Convicts on a peer's proofs.
    pub(crate) fn hear_proofs(
        &self,
        from: ValidatorId,
        proofs: Vec<Equivocation>,
        cx: &mut Context,
    ) {
        for proof in proofs {
            let Slot { round, author } = proof.slot();
            let is_member = self.chain.committee().contains(author);
            if is_member && !cx.peers.convictions.is_news(author, round) {
                continue;
            } else if !proof.holds(&self.chain) {
                return cx.nonsense(from, "sent a false proof");
            }
            cx.peers.convictions.add(proof);
        }
    }

    /// The peers whose relays have not all been looked at.
    pub(crate) fn backlogged(&self) -> ValidatorSet {
        self.relays.keys().copied().collect()
    }

    /// Those of them that have lately answered. Others are not asked meanwhile, so this must end although a liar can stay
    /// backlogged for ever. It goes by steps, since a validator that is short of CPU takes long over an honest answer.
    pub(crate) fn unread_answers(&self) -> ValidatorSet {
        let unread = self.relays.iter().filter(|(_, relays)| relays.steps_to_read > 0);
        unread.map(|(id, _)| *id).collect()
    }

    /// Queues a peer's own vertex to be checked.
    pub(crate) fn hear_proposal(&mut self, hinted: Hinted, from: ValidatorId, cx: &mut Context) {
        if hinted.vertex.author() != from {
            return cx.nonsense(from, "proposed another's vertex");
        }
        let Tuning { fetch_after, check_within, .. } = self.tuning;
        let due = cx.now + if self.has_gap(&hinted.vertex) { fetch_after } else { check_within };
        if self.screen(Arrival { hinted, via: Via::Proposal, at: cx.now }, from, cx) {
            self.check_by = Some(self.check_by.map_or(due, |earlier| earlier.min(due)));
        }
    }

    /// Queues a peer's answer to a fetch.
    pub(crate) fn hear_answer(&mut self, answer: Vec<Hinted>, from: ValidatorId, now: Duration) {
        answer.into_iter().for_each(|hinted| self.hear_relay(hinted, from, Via::Answer, now));
    }

    /// Queues a vertex that a peer passes on.
    pub(crate) fn hear_relay(
        &mut self,
        hinted: Hinted,
        from: ValidatorId,
        via: Via,
        now: Duration,
    ) {
        if via == Via::Along {
            self.pruner.pushed(from);
            // Only the later part of an answer may wait for the horizon. When these did too, they kept their
            // senders backlogged, and so unasked, for as long as this validator was behind.
            if !is_in_reach(&self.graph, hinted.vertex.round()) {
                return;
            }
        }
        let relays = self.relays.entry(from).or_default();
        if via == Via::Answer {
            relays.steps_to_read = ANSWERS_READ_TOGETHER * MAX_FETCHED / self.tuning.step_relays;
        }
        if relays.bytes < MAX_MESSAGE_BYTES {
            let arrival = Arrival { hinted, via, at: now };
            relays.bytes += arrival.bytes();
            relays.waiting.push_back(arrival);
        }
        self.check_by = Some(now);
    }

    /// Whether some unchecked vertex is due, or they could complete a round.
    pub(crate) fn is_worth_checking(&self, now: Duration) -> bool {
        let next = self.graph.top() + 1;
        self.check_by.is_some_and(|due| due <= now)
            || self.graph.committee().is_quorum(self.graph.authors(next) | self.unchecked_in(next))
    }

    /// Checks what was screened, and accepts and logs all that has its history.
    /// `backoff` is by how much the waits have grown.
    pub(crate) fn admit(&mut self, backoff: u32, cx: &mut Context) {
        self.screen_relays(cx);
        self.check_by = (!self.relays.is_empty()).then_some(cx.now);
        self.unchecked_authors.clear();
        let arrivals = std::mem::take(&mut self.unchecked);
        let parked = Vec::from_iter(arrivals.keys().map(|(id, _)| self.parking.get(*id).cloned()));
        let fresh = arrivals.values().zip(&parked).filter(|(_, parked)| parked.is_none());
        let fresh = Vec::from_iter(fresh.map(|(one, _)| one.hinted.vertex.clone()));
        let mut verdicts = Valid::check_each(&fresh, &self.chain).into_iter();

        // Parents come before their children here. The flag says that the vertex had been parked.
        let mut accepted = Vec::new();
        for (((_, from), arrival), parked) in arrivals.into_iter().zip(parked) {
            let has_waited = parked.is_some();
            match parked.map(Ok).or_else(|| verdicts.next()).expect("each has a verdict") {
                Ok(valid) => {
                    accepted.extend(self.place(valid, &arrival, from, cx).zip(Some(has_waited)));
                }
                Err(rejection) => {
                    cx.nonsense(from, "sent an invalid vertex");
                    self.relays.remove(&from);
                    if let Rejection::Malformed(error) = rejection {
                        let Slot { round, author } = arrival.hinted.vertex.slot();
                        let is_member = self.chain.committee().contains(author);
                        let author = is_member.then(|| display(Number::of(author, &self.chain)));
                        tracing::warn!(author, %round, %error, "a validator signed an invalid vertex");
                    }
                }
            }
        }
        self.pruner.prune(cx);
        let released = self.parking.release(&mut self.graph, &mut self.twins);
        accepted.extend(released.into_iter().map(|valid| (valid, true)));
        // In rounds that peers have long left, it is we who were late.
        let blamed_from =
            if accepted.is_empty() { Round(0) } else { cx.peers.round() - TIMED_ROUNDS };
        for (valid, has_waited) in &accepted {
            let vertex = valid.vertex();
            if *has_waited && vertex.round() >= blamed_from {
                self.blame(vertex, backoff, cx);
            }
            self.note_accepted(vertex);
            self.visibility.accepted(&self.graph, vertex);
            let hinted = Hinted::from_graph(&self.graph, vertex);
            self.twins.log(vertex.citation(), cx);
            cx.outbox.push(Effect::Append(Record::Accepted(hinted)));
        }
        let timed_from = self.graph.top() - TIMED_ROUNDS;
        while self.arrivals.first_key_value().is_some_and(|(at, _)| at.round < timed_from) {
            self.arrivals.pop_first();
        }
    }

    /// Takes peers in turn, so that a short honest answer does not wait behind liars' long ones. A long
    /// answer runs past the horizon, so its later part waits until the earlier has been accepted.
    fn screen_relays(&mut self, cx: &mut Context) {
        let mut screened = 0;
        while screened < self.tuning.step_relays {
            let horizon = self.graph.top() + HORIZON_ROUNDS;
            let is_due =
                |next: &mut Arrival| screened == 0 || next.hinted.vertex.round() <= horizon;
            let next = Vec::from_iter(self.relays.iter_mut().filter_map(|(from, relays)| {
                let arrival = relays.waiting.pop_front_if(is_due)?;
                relays.bytes -= arrival.bytes();
                Some((*from, arrival))
            }));
            if next.is_empty() {
                break;
            }
            for (from, arrival) in next {
                screened += usize::from(self.screen(arrival, from, cx));
            }
        }
        self.relays.retain(|_, relays| {
            relays.steps_to_read = relays.steps_to_read.saturating_sub(1);
            !relays.waiting.is_empty()
        });
    }

    /// Queues a vertex to be checked, and returns true, unless it is not worth that.
    fn screen(&mut self, arrival: Arrival, from: ValidatorId, cx: &mut Context) -> bool {
        let Hinted { hints, vertex } = &arrival.hinted;
        let (citation, Slot { round, author }) = (vertex.citation(), vertex.slot());
        if round <= self.graph.collected()
            || self.is_beyond_horizon(round, &cx.peers)
            || arrival.via != Via::Proposal && !is_in_reach(&self.graph, round)
            || self.is_too_far_uncertified(round, &cx.peers)
            || !self.chain.committee().contains(author)
            || self.graph.get(citation).is_some()
            || self.unchecked.contains_key(&(citation, from))
        {
            return false;
        }
        // An answer's copy of a parked vertex takes its turn with the rest, and is accepted after its
        // parents. Parked at once, such copies would fill the sender's share and cut its answer short.
        if arrival.via == Via::Answer && self.parking.get(citation).is_some() {
            self.unchecked.insert((citation, from), arrival);
            return true;
        }
        if self.parking.admit_again(citation, hints, from, arrival.at)
            || !self.parking.has_room(from, round)
        {
            return false;
        }
        // A slot has only one first vertex, so those are bounded. A liar can sign any number of twins,
        // so each twin is charged to its sender's budget.
        let (in_slot, budget) =
            (self.in_slot(vertex.slot(), from), &mut cx.peers.get_mut(from).twins);
        match arrival.via {
            // Two vertices prove that the author equivocates. If a third is ever needed, it is fetched
            // from a peer that cites it.
            Via::Proposal if in_slot > 1 => return false,
            Via::Proposal => {}
            via if (in_slot > 0 || via == Via::Along) && !budget.allows(cx.now) => return false,
            _ if in_slot > 0 => budget.spend(cost_of_twin(vertex), cx.now),
            _ => {}
        }
        self.unchecked_authors.entry(round).or_default().insert(author);
        self.unchecked.insert((citation, from), arrival);
        true
    }

    /// Returns the vertex if it is newly accepted.
    fn place(
        &mut self,
        valid: Valid,
        arrival: &Arrival,
        from: ValidatorId,
        cx: &mut Context,
    ) -> Option<Valid> {
        // A copy of a parked vertex has not had its own signature checked, so only `valid` is used.
        let (hints, vertex) = (&arrival.hinted.hints, &valid.vertex().clone());
        if vertex.round() <= self.graph.collected() || self.graph.get(vertex.citation()).is_some() {
            return None;
        }
        if self.parking.get(vertex.citation()).is_some() {
            let Self { graph, parking, twins, .. } = self;
            let accepted = parking.admit(graph, twins, valid.clone(), hints, from, arrival.at);
            return accepted.then_some(valid);
        }
        self.note_latest(vertex);
        self.fetched += u64::from(arrival.via != Via::Proposal);
        self.convict_if_twin(vertex, cx);
        let Self { graph, parking, twins, .. } = self;
        let accepted = match arrival.via {
            Via::Along => twins.accept(graph, &valid, hints, from).is_ok(),
            _ => parking.admit(graph, twins, valid.clone(), hints, from, arrival.at),
        };
        if accepted && arrival.via == Via::Along {
            self.pruner.used(from);
        }
        if accepted || arrival.via != Via::Along {
            self.arrivals.entry(vertex.slot()).or_insert((arrival.at, vertex.digest()));
        } else {
            // It is not kept, so the same could be sent and checked again for ever.
            cx.peers.get_mut(from).twins.spend(BYTES_FOR_A_CHECK, cx.now);
        }
        accepted.then_some(valid)
    }

    fn convict_if_twin(&self, vertex: &Vertex, cx: &mut Context) {
        if let Some(first) = self.held_in(vertex.slot()).find(|held| *held != vertex)
            && cx.peers.convictions.is_news(vertex.author(), vertex.round())
        {
            cx.peers.convictions.add(Equivocation::of(first, vertex));
        }
    }

    /// Accuses the authors for whose vertices `citer` had to wait. A vertex that its author sends to
    /// everyone is hardly ever overtaken by one that cites it. Nobody is blamed until the citer is
    /// accepted, since a liar can cite vertices that do not exist yet.
    fn blame(&self, citer: &Vertex, backoff: u32, cx: &mut Context) {
        // A twin may have been signed long after the first came. Taking the one's time for the other's let
        // a single liar have any honest validator accused (`frame`).
        let first = self.arrivals.get(&citer.slot());
        let Some(&(since, _)) = first.filter(|(_, digest)| *digest == citer.digest()) else {
            return;
        };
        let overdue = since + self.tuning.accuse_after * backoff;
        if cx.now <= overdue {
            return;
        }
        // This goes by sets of authors, since after an absence a thousand citers each have a
        // thousand late vertices beneath them.
        let mut unvisited = BTreeMap::<Round, ValidatorSet>::new();
        let (mut late, mut unexplored) = (ValidatorSet::EMPTY, vec![citer]);
        while let Some(child) = unexplored.pop() {
            for Layer { round, authors, .. } in child.layers() {
                let left =
                    unvisited.entry(*round).or_insert_with(|| self.came_after(overdue, *round));
                let found = *left & *authors;
                if found.is_empty() {
                    continue;
                }
                *left = *left - found;
                for parent in self.graph.parents(child.citation(), *round) {
                    if found.contains(parent.author()) {
                        late.insert(parent.author());
                        unexplored.push(parent);
                    }
                }
            }
            // If more than `f` are late at once, the fault is our own.
            if late.len() > self.graph.committee().max_faulty() {
                return;
            }
        }
        late.iter().for_each(|author| cx.peers.report(author, Fault::Withholding, cx.now));
    }

    /// The authors whose first vertex of `round` came after `time`.
    fn came_after(&self, time: Duration, round: Round) -> ValidatorSet {
        let first_of = |round| Slot { round, author: ValidatorId(0) };
        let arrivals = self.arrivals.range(first_of(round)..first_of(round + 1));
        arrivals.filter(|(_, (at, _))| *at > time).map(|(slot, _)| slot.author).collect()
    }

    /// Whether it cites a slot in which nothing has come.
    fn has_gap(&self, vertex: &Vertex) -> bool {
        vertex.layers().iter().filter(|layer| layer.round > self.graph.collected()).any(|layer| {
            let here = self.graph.authors(layer.round) | self.unchecked_in(layer.round);
            !(layer.authors - here).is_empty()
        })
    }

    fn unchecked_in(&self, round: Round) -> ValidatorSet {
        self.unchecked_authors.get(&round).copied().unwrap_or_default()
    }

    fn held_in(&self, slot: Slot) -> impl Iterator<Item = &Vertex> {
        self.graph.in_slot(slot).chain(self.parking.in_slot(slot))
    }

    /// How many vertices a slot has, up to two, counting those from `sender` that are not yet checked.
    fn in_slot(&self, slot: Slot, sender: ValidatorId) -> usize {
        let from_slot = (Citation { slot, digest: Default::default() }, ValidatorId(0))..;
        let unchecked = (self.unchecked.range(from_slot).map(|(key, _)| key))
            .take_while(|(citation, _)| citation.slot == slot)
            .filter(|(_, from)| *from == sender);
        self.held_in(slot).map(drop).chain(unchecked.map(drop)).take(2).count()
    }

    fn note_latest(&mut self, vertex: &Vertex) {
        let latest = &mut self.latest[vertex.author().index()];
        if latest.as_ref().is_none_or(|held| held.round() < vertex.round()) {
            *latest = Some(vertex.clone());
        }
    }

    fn note_accepted(&mut self, vertex: &Vertex) {
        if self.graph.latest(vertex.author()) == vertex.round() {
            self.advanced_at[vertex.author().index()] = self.graph.top();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_consensus::testing::{Fixture, slot};
    use tidewater_types::Protocol;

    use super::*;
    use crate::fixture::config;
    use crate::outbox::Outbox;
    use crate::peers::Peers;

    /// A new intake, and 30 rounds in which each of four cites all.
    fn intake_and_rounds() -> (Intake, Context, Vec<Hinted>) {
        let fixture = Fixture::new(4, Protocol::default());
        let mut all = Vec::<Vertex>::new();
        for round in 1..=30 {
            let below = all[all.len().saturating_sub(4)..].to_vec();
            let build = |by| fixture.build(slot(round, by), 0, below.clone()).vertex().clone();
            all.extend((0..4).map(build));
        }
        let config = Config { chain: fixture.chain.into(), ..config(4) };
        let peers = Peers::new(config.chain.committee(), config.tuning);
        let cx = Context { now: Duration::ZERO, peers, outbox: Outbox::default() };
        let hinted = |vertex| Hinted { hints: Vec::new(), vertex };
        (Intake::new(&config), cx, all.into_iter().map(hinted).collect())
    }

    #[test]
    fn times_of_arrival_are_kept_for_the_last_rounds_only() {
        let (mut intake, mut cx, vertices) = intake_and_rounds();
        for hinted in vertices {
            let author = hinted.vertex.author();
            intake.hear_proposal(hinted, author, &mut cx);
            intake.admit(1, &mut cx);
        }
        assert_eq!(intake.graph.top(), Round(30));
        assert_eq!(intake.arrivals.len() as u64, 4 * (TIMED_ROUNDS + 1));
    }

    #[test]
    fn a_start_leaves_out_logged_vertices_at_the_collection_round() {
        let (mut intake, mut cx, vertices) = intake_and_rounds();
        intake.collect(Round(20));
        vertices.iter().for_each(|hinted| _ = intake.add_logged(hinted, &mut cx));
        let held = [20, 21].map(|round| intake.graph.authors(Round(round)).len());
        assert_eq!((held, intake.parking.bytes()), ([0, 4], 0));
    }
}
