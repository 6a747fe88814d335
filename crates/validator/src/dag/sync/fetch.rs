//! Fetching the parts of the graph that did not arrive by themselves.
//!
//! A peer is asked only about vertices that it has itself sent or echoed, since an honest one holds their
//! whole history, and it has one request at a time. So nothing that liars send makes this validator
//! burden an honest peer. A validator that is whole rounds behind asks for a few [spans](super::spans) of
//! them at once, then one peer at a time for the rest, and only a few at a time about single vertices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::{Citation, Graph, Obstacle, Slot};
use tidewater_types::{Committee, Domain, Round, ValidatorId, ValidatorSet};

use super::spans::{Reading, Spans};
use super::{Holdings, Parked, Parking};
use crate::context::Context;
use crate::{Fetch, Hinted, Message, Tuning};

/// How many citers are asked for one slot at first. A hundred may cite it, and each would send it.
const ASKED_AT_ONCE: usize = 3;
/// The parents of a parked vertex are asked for only if it is at most this many rounds above our
/// highest quorum. Beyond that we are behind, and fetch whole rounds.
pub(super) const REPAIRED_AHEAD: u64 = 3;

/// One fetch [subscribes](Fetch::subscribes) in this many of [`Tuning::widen_after`]. That is about how long
/// a needless pusher takes to be stopped, so few push at once.
const WIDENINGS_BETWEEN_SUBSCRIPTIONS: u32 = 4;

/// A full answer takes four round trips on a new link, and one more if a packet is lost.
const ROUND_TRIPS_FOR_A_SPAN: u32 = 5;

/// Orders the holders of a vertex differently on each validator, and for each vertex.
const CHOICE: Domain = Domain::new("tidewater/fetch-from");

/// The last request to one peer.
#[derive(Clone, Copy, Default)]
struct Source {
    /// The lowest vertex that it was about, or `None` if it was for whole rounds.
    about: Option<Citation>,
    /// When the peer may be asked again, and whether that is because its answer is awaited.
    free_at: Duration,
    awaited: bool,
    /// How many requests in a row have failed to bring what they asked for.
    failures: u32,
}

pub(crate) struct VertexFetcher {
    tuning: Tuning,
    sources: Vec<Source>,
    /// The empty slots that have been asked for: since when, and of how many peers.
    asked: BTreeMap<Slot, (Duration, usize)>,
    /// The delivered vertices that we lack: when more peers are asked for each, and who has been.
    delivered: BTreeMap<Citation, (Duration, ValidatorSet)>,
    /// Who was last asked for whole rounds, when, and how far the graph then reached.
    rounds: Option<(ValidatorId, Duration, (Round, usize))>,
    /// All who have been, since this validator fell behind.
    asked_for_rounds: ValidatorSet,
    /// The same for those who have won a lot to be asked about parents.
    won_a_lot: ValidatorSet,
    spans: Spans,
    /// When each peer was last subscribed to, if that was lately.
    subscribed: BTreeMap<ValidatorId, Duration>,
    deadline: Option<Duration>,
}

impl VertexFetcher {
    pub(crate) fn new(committee: Committee, tuning: Tuning) -> Self {
        let sources = vec![Source::default(); committee.size()];
        Self {
            tuning,
            sources,
            asked: BTreeMap::new(),
            delivered: BTreeMap::new(),
            rounds: None,
            asked_for_rounds: ValidatorSet::EMPTY,
            won_a_lot: ValidatorSet::EMPTY,
            spans: Spans::default(),
            subscribed: BTreeMap::new(),
            deadline: None,
        }
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// The peer that was last asked for whole rounds.
    pub(crate) fn rounds_source(&self) -> Option<ValidatorId> {
        self.rounds.map(|(peer, ..)| peer)
    }

    /// Gives back a peer's answer if it is to be read now.
    pub(crate) fn hear(
        &mut self,
        peer: ValidatorId,
        answer: Vec<Hinted>,
        now: Duration,
    ) -> Option<Vec<Hinted>> {
        self.answered(peer, now).then(|| self.spans.keep(peer, answer))?
    }

    pub(crate) fn disconnected(&mut self, peer: ValidatorId, now: Duration) {
        self.answered(peer, now);
        self.spans.abandon(peer);
    }

    /// Takes it that `peer` has answered, or that its link has gone and it never will. Returns
    /// whether it was asked.
    fn answered(&mut self, peer: ValidatorId, now: Duration) -> bool {
        let source = &mut self.sources[peer.index()];
        let was_asked = std::mem::take(&mut source.awaited);
        if was_asked {
            // A long history takes several answers, so the first repeats are prompt.
            source.free_at = now + self.tuning.fetch_after * ((1 << source.failures.min(6)) - 1);
        }
        was_asked
    }

    /// How many more peers may now be asked about vertices. The `unread` have answered already.
    ///
    /// To a validator that is whole rounds behind every peer sends much the same, and up to 1.5 MB of it.
    /// With all of them asked, one that came back from a pause held hundreds of megabytes of copies, and
    /// spent its processor on those while it fell further behind. A peer whose last request failed does
    /// not count, or liars that never answer could keep the honest from being asked. Nor does an answer
    /// about whole rounds: liars could save those up, and so keep every place without winning one by lot.
    fn room(&self, graph: &Graph, unread: ValidatorSet, cx: &Context) -> usize {
        if !is_rounds_behind(graph, cx) {
            return usize::MAX;
        }
        let is_busy = |id: &ValidatorId| {
            let Source { about, free_at, awaited, failures } = self.sources[id.index()];
            about.is_some()
                && (unread.contains(*id) || awaited && failures == 0 && cx.now < free_at)
        };
        ASKED_AT_ONCE.saturating_sub(cx.peers.connected().iter().filter(is_busy).count())
    }

    /// Asks each peer for the history of its lowest parked vertices, but for the `unwelcome`.
    pub(crate) fn ask_for_parents(
        &mut self,
        graph: &Graph,
        parking: &Parking,
        (unwelcome, unread): (ValidatorSet, ValidatorSet),
        cx: &mut Context,
    ) {
        self.deadline = None;
        if parking.bytes() == 0 {
            return self.asked.clear();
        }
        let is_empty = |slot: &Slot| !graph.authors(slot.round).contains(slot.author);
        self.asked.retain(|slot, _| slot.round > graph.collected() && is_empty(slot));
        let mut room = self.room(graph, unread, cx);
        let mut peers = Vec::from_iter((cx.peers.connected() - unwelcome).iter());
        let is_drawn = (1..peers.len()).contains(&room);
        if is_drawn {
            // In the order of their numbers, liars that are neighbours could all come first. They may foresee
            // the lot too, so nobody wins again while another waits.
            let lot = |id: &ValidatorId| CHOICE.hash_value(&(cx.now.as_millis() as u64, *id));
            peers.sort_by_cached_key(|id| (self.won_a_lot.contains(*id), lot(id)));
        }
        for peer in peers {
            if room == 0 {
                break;
            }
            let Some(lowest) = parking.sent_by(peer).next() else { continue };
            let round = lowest.vertex().round();
            if round > graph.top() + REPAIRED_AHEAD {
                continue;
            }
            let due = self.due(graph, peer, lowest, cx);
            if cx.now < due {
                self.deadline = Some(self.deadline.map_or(due, |earlier| earlier.min(due)));
                continue;
            }
            // If asking about the lowest did not get it accepted, the later ones are asked about too,
            // so that it cannot block them.
            let is_repeat = self.sources[peer.index()].about == Some(lowest.vertex().citation());
            let last = if is_repeat { graph.top() + REPAIRED_AHEAD } else { round };
            let wanted = parking.sent_by(peer).take_while(|parked| parked.vertex().round() <= last);
            self.ask(graph, peer, &Vec::from_iter(wanted.take(graph.committee().size())), cx);
            room -= 1;
            if is_drawn && !self.won_a_lot.insert(peer) {
                self.won_a_lot = ValidatorSet::from_iter([peer]);
            }
        }
    }

    /// Asks for the vertices that the slow path has delivered and that we lack. Each is given a round's
    /// wait to come from its author. Nearly half of those who echoed it may be liars, so it is then asked of
    /// a few of them, and of twice as many after each further wait.
    pub(crate) fn ask_for_delivered(
        &mut self,
        graph: &Graph,
        missing: impl Iterator<Item = (Citation, ValidatorSet)>,
        me: ValidatorId,
        (unwelcome, unread): (ValidatorSet, ValidatorSet),
        cx: &mut Context,
    ) {
        let (mut earlier, wait) = (std::mem::take(&mut self.delivered), self.tuning.waits.round);
        let mut missing = missing.peekable();
        let mut room = missing.peek().map_or(0, |_| self.room(graph, unread, cx));
        for (citation, echoers) in missing {
            let (mut due, mut asked) =
                earlier.remove(&citation).unwrap_or((cx.now + wait, ValidatorSet::default()));
            if cx.now >= due {
                let holders = (echoers & cx.peers.connected()) - unwelcome;
                if (holders - asked).is_empty() {
                    asked = ValidatorSet::default();
                }
                let is_free = |id: &ValidatorId| cx.now >= self.sources[id.index()].free_at;
                let mut free = Vec::from_iter((holders - asked).iter().filter(is_free));
                free.sort_by_cached_key(|id| CHOICE.hash_value(&(citation, (me, *id))));
                for peer in free.into_iter().take(asked.len().max(ASKED_AT_ONCE).min(room)) {
                    room -= 1;
                    asked.insert(peer);
                    self.send(
                        graph,
                        peer,
                        vec![citation],
                        Holdings::of(graph, &BTreeSet::new()),
                        cx,
                    );
                }
                due = cx.now + wait;
            }
            self.deadline = Some(self.deadline.map_or(due, |earlier| earlier.min(due)));
            self.delivered.insert(citation, (due, asked));
        }
    }

    /// Asks the nearest peers for the spans of a long gap. If heights are being fetched, those leave
    /// only the last `depth` rounds of it.
    pub(crate) fn ask_for_spans(&mut self, graph: &Graph, depth: Option<u64>, cx: &mut Context) {
        let (network, now) = (cx.peers.round(), cx.now);
        let spans = self.spans.plan(graph, network, depth);
        if spans.is_empty() {
            return;
        }
        let suitable = self.holders_of(network - REPAIRED_AHEAD, cx).into_iter();
        let mut nearest =
            Vec::from_iter(suitable.filter_map(|id| Some((cx.peers.get(id).round_trip?, id))));
        nearest.sort_unstable();
        for (tops, (round_trip, peer)) in spans.into_iter().zip(nearest) {
            let held = match tops.start == graph.top() {
                true => Holdings::of(graph, &BTreeSet::new()),
                false => Holdings::up_to(tops.start),
            };
            self.send(graph, peer, Vec::new(), held, cx);
            let patience = self.tuning.widen_after + round_trip * ROUND_TRIPS_FOR_A_SPAN;
            self.spans.asked(tops, peer, now + patience.min(self.tuning.stall));
            self.asked_for_rounds.insert(peer);
        }
    }

    /// The answer of the span that the graph has come to, and who sent it.
    pub(crate) fn next_span(
        &mut self,
        graph: &Graph,
        backlogged: ValidatorSet,
        now: Duration,
    ) -> Option<(ValidatorId, Vec<Hinted>)> {
        let Reading { peer, vertices, is_first } = self.spans.next(graph, backlogged)?;
        // If later readings put off the next request too, a liar could let a span out round by round.
        if is_first {
            self.rounds = Some((peer, now, reach(graph)));
        }
        Some((peer, vertices))
    }

    /// The peers that claim to have passed `round`, and may be asked for whole rounds.
    fn holders_of(&self, round: Round, cx: &Context) -> Vec<ValidatorId> {
        let suits = |id: &ValidatorId| {
            let (peer, source) = (cx.peers.get(*id), &self.sources[id.index()]);
            peer.round > round && cx.now >= source.free_at && peer.twins.allows(cx.now)
        };
        cx.peers.connected().iter().filter(suits).collect()
    }

    /// Asks one peer at a time for whole rounds, while others are clearly ahead.
    ///
    /// The nearest answer soonest, but they may all be liars, which can serve just enough not to fail (`dribble`).
    /// So only every other request goes to the nearest that has not been asked. The rest, and any that follows
    /// a failure, go to a peer that is drawn by lot.
    pub(crate) fn ask_for_rounds(&mut self, graph: &Graph, stalled: bool, cx: &mut Context) {
        let (top, now) = (graph.top(), cx.now);
        let behind = is_rounds_behind(graph, cx);
        let reach = reach(graph);
        // If an answer did not advance the graph, the next request waits for the `stall` timeout.
        let pending = |(peer, at, reached): (ValidatorId, Duration, (Round, usize))| {
            now < at + self.tuning.stall && (self.sources[peer.index()].awaited || reach <= reached)
        };
        if !(behind || stalled) {
            (self.asked_for_rounds, self.won_a_lot) = Default::default();
            return;
        } else if self.rounds.is_some_and(pending) || self.spans.is_next_awaited(top, now) {
            return;
        }
        let has_failed = self.rounds.is_some_and(|(.., reached)| reach <= reached);
        let is_drawn = has_failed || self.asked_for_rounds.len() % 2 == 1;
        let rank = |id: &ValidatorId| {
            let distance = cx.peers.get(*id).round_trip.filter(|_| !is_drawn);
            let lot = CHOICE.hash_value(&(now.as_micros() as u64, *id));
            (self.asked_for_rounds.contains(*id), distance.unwrap_or(Duration::MAX), lot)
        };
        if let Some(peer) = self.holders_of(top, cx).into_iter().min_by_key(rank) {
            if self.asked_for_rounds.contains(peer) {
                self.asked_for_rounds = ValidatorSet::EMPTY;
            }
            self.asked_for_rounds.insert(peer);
            self.ask(graph, peer, &[], cx);
            self.rounds = Some((peer, now, reach));
        }
    }

    /// When `peer` may be asked about its `lowest` parked vertex.
    fn due(&self, graph: &Graph, peer: ValidatorId, lowest: &Parked, cx: &Context) -> Duration {
        let source = &self.sources[peer.index()];
        let affordable = cx.now + cx.peers.get(peer).twins.wait(cx.now);
        let due = match lowest.obstacle() {
            Obstacle::Mismatch(_) => lowest.since,
            Obstacle::Missing => {
                let turn_for = |slot| match self.asked.get(&slot) {
                    Some(&(since, peers)) if peers >= ASKED_AT_ONCE => {
                        since + self.tuning.widen_after * (1 + (peers / ASKED_AT_ONCE).ilog2())
                    }
                    _ => Duration::ZERO,
                };
                let first_turn = graph.missing(lowest.vertex()).map(turn_for).min();
                first_turn.unwrap_or_default().max(lowest.since + self.tuning.fetch_after)
            }
        };
        due.max(source.free_at).max(affordable)
    }

    fn ask(&mut self, graph: &Graph, peer: ValidatorId, wanted: &[&Parked], cx: &mut Context) {
        let disputed = wanted.iter().filter_map(|parked| match parked.obstacle() {
            Obstacle::Mismatch(round) => Some(round),
            Obstacle::Missing => None,
        });
        let citations = wanted.iter().map(|parked| parked.vertex().citation()).collect();
        let cited = wanted.first().map_or(&[][..], |lowest| lowest.hints());
        let held = Holdings::of(graph, &disputed.collect()).with_twins(graph, cited);
        self.send(graph, peer, citations, held, cx);

        // A peer whose last request failed does not count among the `ASKED_AT_ONCE` for a slot.
        // Otherwise liars that cite the slot and never answer could keep honest peers from being asked.
        if self.sources[peer.index()].failures == 0 {
            let missing = wanted.iter().flat_map(|one| graph.missing(one.vertex()));
            for slot in BTreeSet::from_iter(missing) {
                self.asked.entry(slot).or_insert((cx.now, 0)).1 += 1;
            }
        }
    }

    fn send(
        &mut self,
        graph: &Graph,
        peer: ValidatorId,
        wanted: Vec<Citation>,
        held: Holdings,
        cx: &mut Context,
    ) {
        self.spans.abandon(peer);
        let source = &mut self.sources[peer.index()];
        let about = wanted.first().copied();
        let has_failed = source.awaited || about.is_some() && about == source.about;
        let failures = if has_failed { source.failures + 1 } else { 0 };
        let free_at = cx.now + self.tuning.answer_within;
        *source = Source { about, free_at, awaited: true, failures };
        tracing::debug!(seat = %peer, vertices = wanted.len(), "fetching");
        let subscribes =
            about.is_some() && !is_rounds_behind(graph, cx) && self.subscribe(peer, cx.now);
        cx.outbox.send(peer, &Message::Fetch(Fetch { wanted, held, subscribes }));
    }

    /// Whether it is time for another subscription, and `peer` may have it. One that has had its turn
    /// rests until all could have had one, so liars that push nothing take up under a third of the time.
    fn subscribe(&mut self, peer: ValidatorId, now: Duration) -> bool {
        let gap = self.tuning.widen_after * WIDENINGS_BETWEEN_SUBSCRIPTIONS;
        let rest = gap * self.sources.len() as u32;
        self.subscribed.retain(|_, at| now < *at + rest);
        let is_free = self.subscribed.iter().all(|(id, at)| *id != peer && now >= *at + gap);
        self.subscribed.extend(is_free.then_some((peer, now)));
        is_free
    }
}

/// How far the graph goes: its top, and how many vertices it has above that.
fn reach(graph: &Graph) -> (Round, usize) {
    (graph.top(), graph.authors(graph.top() + 1).len())
}

/// Whether an honest peer is further ahead than asking for parents can make up.
fn is_rounds_behind(graph: &Graph, cx: &Context) -> bool {
    cx.peers.round() > graph.top() + REPAIRED_AHEAD
}
