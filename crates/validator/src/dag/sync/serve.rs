//! Answering peers' fetches of vertices.
//!
//! A request is never refused. One that is over its sender's budget waits until the budget has been
//! earned back, so an honest peer that liars have made ask a lot is only served more slowly.
//!
//! Invariant: an honest peer is sent only the history of vertices that we have signed, echoed or seen
//! become public, and [two more vertices](newest) of each author. A peer charges us for each twin that we
//! send it (see [`super::twins`]), so if we passed on whatever twins liars gave us, they could use up
//! our quota with that peer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::dag::{Node, Place, Row};
use tidewater_consensus::{Citation, Graph, Slot, Vertex};
use tidewater_types::{Round, ValidatorId, ValidatorSet, Wire};

use super::{Holdings, Pusher};
use crate::context::Context;
use crate::dag::bounded::{Region, Visibility};
use crate::message::MAX_FETCHED;
use crate::peers::Peer;
use crate::{Effect, Fetch, Hinted, Message};

/// An answer takes no more history once it has this many bytes. At 150 validators, less would not let a
/// distant peer fetch rounds faster than new ones are made.
pub(super) const ANSWER_BYTES: usize = 3 << 19;
/// The least room for an answer's [sure part](Answer::begin_with_the_sure), which is what a message has left.
const SURE_BYTES: usize = 7 << 16;
const SURE_VERTICES: usize = MAX_FETCHED / 4;
/// What a request costs its sender's budget, and each vertex that it asks about.
const BYTES_FOR_A_QUESTION: usize = 512;
/// What it costs to look at a vertex and not send it. One small request can search the whole graph.
const BYTES_FOR_A_LOOK: usize = 16;

pub(crate) struct Server {
    me: ValidatorId,
    /// The latest unanswered request of each peer.
    requests: BTreeMap<ValidatorId, Fetch>,
    /// For each peer whose last answer was cut short at the size limit: the equivocators' vertices that
    /// it has been sent since its last complete answer. A request says which slots are filled, but not
    /// by which twins, so without this every answer would begin with the same ones.
    sent_twins: BTreeMap<ValidatorId, Region>,
    pub(crate) pusher: Pusher,
}

impl Server {
    pub(crate) fn new(me: ValidatorId) -> Self {
        let (requests, sent_twins, pusher) = Default::default();
        Self { me, requests, sent_twins, pusher }
    }

    pub(crate) fn hear(&mut self, from: ValidatorId, fetch: Fetch) {
        self.requests.insert(from, fetch);
    }

    pub(crate) fn collect(&mut self, round: Round) {
        self.sent_twins.values_mut().for_each(|sent| sent.collect(round));
    }

    pub(crate) fn deadline(&self, cx: &Context) -> Option<Duration> {
        self.requests.keys().map(|peer| cx.now + wait(cx.peers.get(*peer), cx.now)).min()
    }

    /// Answers those whose budgets allow it, and says who they were. `own` is our latest vertex.
    pub(crate) fn serve(
        &mut self,
        graph: &Graph,
        visibility: &Visibility,
        own: Option<Citation>,
        cx: &mut Context,
    ) -> ValidatorSet {
        let affordable =
            |peer: &ValidatorId, _: &mut Fetch| wait(cx.peers.get(*peer), cx.now).is_zero();
        let due: Vec<_> = self.requests.extract_if(.., affordable).collect();
        for (peer, Fetch { wanted, held, subscribes }) in &due {
            let (mut roots, convicted) = (wanted.clone(), cx.peers.convicted());
            if wanted.is_empty() {
                let newest = newest(graph, visibility, own, convicted);
                let all = lowest_first(graph, visibility, held).chain(newest);
                roots.extend(all.filter(|root| held.lacks(root.slot)));
            }
            let sent_twins = self.sent_twins.remove(peer).unwrap_or_default();
            let is_sequel = sent_twins.top().is_some();
            let part = |bytes, looks| {
                let mut answer = Answer::new(graph, held, (self.me, *peer), convicted);
                (answer.sent_twins, answer.has_guessed) = (sent_twins.clone(), is_sequel);
                (answer.room.0, answer.looks) = (bytes, looks);
                (answer.add_roots(&roots), answer)
            };
            let (mut is_whole, mut answer) = part(ANSWER_BYTES, 0);
            // If guesses crowd out the rest, one that asks for whole rounds would gain only the sure part
            // from each round trip. So that gets the larger room.
            if wanted.is_empty() && !is_whole && answer.bytes_lacked() < SURE_BYTES {
                (_, answer) = part(SURE_BYTES, answer.looks);
            }
            // It also does if a vertex cites more twins than fit, which saves round trips.
            let has_sure_part = is_sequel || !is_whole && answer.has_guessed;
            if has_sure_part && held.is_disputed() && !answer.sure_part(&roots).0 {
                (is_whole, answer) = part(SURE_BYTES, answer.looks);
            }
            if !wanted.is_empty() {
                let is_beneath = |hinted: &&Hinted| !wanted.contains(&hinted.vertex.citation());
                let history = Vec::from_iter(answer.vertices.iter().filter(is_beneath));
                // A liar can ask for its own twins beside our vertex, and those must not be spread.
                let is_ours = |it: &&Hinted| is_in(visibility.ours(), graph, &it.vertex);
                let of_own =
                    own.is_some_and(|own| wanted.contains(&own)) && history.iter().all(is_ours);
                if *subscribes {
                    self.pusher.subscribe(*peer);
                }
                self.pusher.served((*peer, of_own), &history, graph, cx);

                // An asker from whom some authors are hidden would gain one round for each round trip, and
                // fall ever further behind a quorum whose rounds are shorter. So it gets their later vertices.
                // One that lacks more than `f` authors is just behind. It asks several peers, and each would
                // send it the rest of the graph.
                answer.authors = history.iter().map(|hinted| hinted.vertex.author()).collect();
                if is_whole && (1..=graph.committee().max_faulty()).contains(&answer.authors.len())
                {
                    answer.add_roots(own.as_slice());
                }
            }
            if !is_whole {
                self.sent_twins.insert(*peer, std::mem::take(&mut answer.sent_twins));
            }
            if is_sequel || !is_whole && answer.has_guessed {
                answer.begin_with_the_sure(&roots);
            }

            // Twins that everyone must fetch come once for each conviction, and then in megabytes.
            // So they go at the rate of committed history, which is eight times that of other vertices.
            let needed_twins = answer.bytes_of_needed_twins(visibility);
            let looks = answer.looks * BYTES_FOR_A_LOOK + (1 + wanted.len()) * BYTES_FOR_A_QUESTION;
            let message = Message::Fetched(answer.vertices).encode();
            let Peer { relayed_out, history, .. } = cx.peers.get_mut(*peer);
            history.spend(needed_twins, cx.now);
            relayed_out.spend(looks + message.len() - needed_twins, cx.now);
            cx.outbox.push(Effect::Send(*peer, message));
        }
        due.into_iter().map(|(peer, _)| peer).collect()
    }
}

pub(super) fn bytes_of(Hinted { hints, vertex }: &Hinted) -> usize {
    vertex.footprint_bytes() + size_of_val(&hints[..])
}

fn is_in(region: &Region, graph: &Graph, vertex: &Vertex) -> bool {
    let found = graph.row(vertex.round()).and_then(|row| row.find(vertex.citation()));
    found.is_some_and(|(place, _)| region.contains(vertex.round(), place))
}

/// How long until a peer has paid for its earlier answers.
fn wait(peer: &Peer, now: Duration) -> Duration {
    peer.relayed_out.wait(now).max(peer.history.wait(now))
}

/// The vertices that are public or in our own history, round by round, as far as an answer goes.
///
/// One that began with the history of the newest would leave out the vertices of its rounds that were
/// cited late. The next [span](super::spans) rests on those, and does not reach down to them.
fn lowest_first(
    graph: &Graph,
    visibility: &Visibility,
    held: &Holdings,
) -> impl Iterator<Item = Citation> {
    let rows = graph.rows().filter(|(at, _)| held.wants(*at));
    let lacked = rows.flat_map(move |(at, row)| {
        let shown = visibility.public().at(at).firsts | visibility.ours().at(at).firsts;
        let authors = shown - graph.equivocators() - held.authors(at);
        authors.iter().map(|author| row.node(Place::First(author)).vertex().citation())
    });
    // In a dispute each root is dear, and no honest request for whole rounds has one.
    lacked.take(if held.is_disputed() { 0 } else { MAX_FETCHED })
}

/// The vertices whose history is sent to a peer that asks for whole rounds. They are our own last
/// vertex, the newest public ones (which are later, if we have not signed for a while), and the newest
/// whose parents are all public.
///
/// Nobody may ever cite those last, and they may be twins where they go. So an author gets no more of them sent while an
/// older vertex of its own is not public, which leaves it two. Its conviction is no limit, since a proof can be delayed.
fn newest(
    graph: &Graph,
    visibility: &Visibility,
    own: Option<Citation>,
    convicted: ValidatorSet,
) -> impl Iterator<Item = Citation> {
    let public = visibility.public();
    let top = public.top().unwrap_or(graph.collected());
    let older = graph.rows().map(|(at, _)| at).take_while(|at| *at < top);
    let left_out =
        older.fold(convicted, |all, at| all | (graph.authors(at) - public.at(at).firsts));
    let is_just_above = move |node: &Node| {
        !left_out.contains(node.vertex().author())
            && node.parents.iter().all(|(at, parents)| parents.without(public.at(*at)).is_empty())
    };
    let nodes = [top, top + 1].into_iter().filter_map(|at| graph.row(at)).flat_map(Row::nodes);
    let newest = nodes.filter(move |(place, node)| {
        public.contains(node.vertex().round(), *place) || is_just_above(node)
    });
    own.into_iter().chain(newest.map(|(_, node)| node.vertex().citation()))
}

/// A depth-first walk from the vertices that were asked about, through what the asker may lack.
struct Answer<'a> {
    graph: &'a Graph,
    held: &'a Holdings,
    me: ValidatorId,
    asker: ValidatorId,
    /// Whose vertices are sent.
    authors: ValidatorSet,
    /// The authors of whom the asker may hold other twins than ours, in any slot.
    equivocators: ValidatorSet,
    /// Their vertices that it has been sent, and the history of its own latest vertex once we need that.
    sent_twins: Region,
    askers_history: Option<Region>,
    /// Whether it may guess which twins the asker holds, and whether it has.
    may_guess: bool,
    has_guessed: bool,
    /// The most bytes and vertices that it takes.
    room: (usize, usize),
    visited: Region,
    /// Parents before children, so that whatever part of a history is sent can be accepted at once.
    vertices: Vec<Hinted>,
    bytes: usize,
    looks: usize,
}

impl<'a> Answer<'a> {
    fn new(
        graph: &'a Graph,
        held: &'a Holdings,
        (me, asker): (ValidatorId, ValidatorId),
        convicted: ValidatorSet,
    ) -> Self {
        let equivocators = convicted | graph.equivocators();
        let (sent_twins, askers_history, visited, vertices, bytes, looks) = Default::default();
        Self {
            graph,
            held,
            me,
            asker,
            authors: graph.committee().members().collect(),
            equivocators,
            sent_twins,
            askers_history,
            may_guess: true,
            has_guessed: false,
            room: (ANSWER_BYTES, MAX_FETCHED),
            visited,
            vertices,
            bytes,
            looks,
        }
    }

    /// Adds each root that we hold, after its history. Returns whether there was room for all.
    fn add_roots(&mut self, roots: &[Citation]) -> bool {
        let graph = self.graph;
        let roots = roots.iter().filter_map(|root| graph.row(root.slot.round)?.find(*root));
        roots.into_iter().all(|(place, node)| {
            if self.held.is_disputed() {
                self.looks += graph.committee().size();
                self.equivocators |= self.held.differing(graph, node.vertex().citation());
            }
            !self.visited.insert(node.vertex().round(), place) || self.add(place, node, true)
        })
    }

    /// Puts first the lowest of what the request itself shows to be lacking. The rest is one part of several: it may be
    /// all held, or rest on a part that the asker never read.
    fn begin_with_the_sure(&mut self, roots: &[Citation]) {
        let (_, sure) = self.sure_part(roots);
        self.vertices.splice(..0, sure);
    }

    /// Whether all of that fits beside the rest, and what does.
    ///
    /// In the largest committees, one vertex can cite more twins than any room holds. So each server begins
    /// at another equivocator. By their own numbers, all would begin at the first of liars that are neighbours.
    fn sure_part(&mut self, roots: &[Citation]) -> (bool, Vec<Hinted>) {
        let Self { graph, held, me, asker, equivocators, .. } = *self;
        let rank = (0..me.0).filter(|id| !equivocators.contains(ValidatorId(*id))).count();
        let first = equivocators.iter().nth(rank % equivocators.len().max(1));
        let first = first.filter(|_| held.is_disputed()).unwrap_or(me);
        let mut sure = Self::new(graph, held, (first, asker), equivocators);
        let room = (ANSWER_BYTES + SURE_BYTES - self.room.0, MAX_FETCHED - self.vertices.len());
        (sure.may_guess, sure.room) = (false, room);
        // The asker learns from the root's hints which twins it cites, and lists those that have come.
        if let Some(root) =
            roots.first().and_then(|it| graph.get(*it)).filter(|_| held.is_disputed())
        {
            sure.push(root);
        }
        let is_whole = sure.add_roots(roots);
        self.looks += sure.looks;
        (is_whole, sure.vertices)
    }

    /// Each server begins with its own chain, and goes on with the authors after itself. So a peer that
    /// lacks more than fits an answer is sent a different part by each of those whom it asks.
    fn add(&mut self, place: Place, node: &'a Node, is_root: bool) -> bool {
        for (round, parents) in node.parents.iter().filter(|(at, _)| self.held.wants(*at)) {
            let Some(row) = self.graph.row(*round) else { continue };
            let fresh = parents.without(self.visited.at(*round));
            let mut fresh = Vec::from_iter(fresh.iter().map(|place| (place, row.node(place))));
            fresh.sort_by_key(|(_, parent)| parent.vertex().author().0.wrapping_sub(self.me.0));
            for (place, parent) in fresh {
                self.looks += 1;
                let is_new = self.visited.insert(*round, place);
                if is_new
                    && self.may_lack(place, parent, is_root)
                    && !self.add(place, parent, false)
                {
                    return false;
                }
            }
        }
        let vertex = node.vertex();
        let kept = if self.has_guessed { SURE_VERTICES } else { 0 };
        if self.bytes >= self.room.0 || self.vertices.len() + kept >= self.room.1 {
            return false;
        } else if !self.authors.contains(vertex.author()) {
            return true;
        }
        if self.equivocators.contains(vertex.author()) {
            self.sent_twins.insert(vertex.round(), place);
            self.has_guessed |= self.may_guess && !self.held.lacks(vertex.slot());
        }
        self.push(vertex);
        true
    }

    fn push(&mut self, vertex: &Vertex) {
        let hints = self.graph.hints_at(vertex, self.equivocators);
        let hinted = Hinted { hints, vertex: vertex.clone() };
        self.bytes += bytes_of(&hinted);
        self.vertices.push(hinted);
    }

    /// An equivocator's vertices are sent unless the asker has cited them. It would otherwise find out that
    /// it has the other twins one round at a time, each after a round trip.
    ///
    /// An asker that has lost its disk may lack a twin that it once cited, and then waits until that is
    /// collected. It counts among the `f` until it signs again, so the rest are a quorum and do collect it.
    ///
    /// Only a root's own parents are taken to be lacking because the asker lists other twins. Further down, the round may be
    /// listed for another root, and twins that are held would fill the sure part of every answer.
    fn may_lack(&mut self, place: Place, node: &Node, is_of_root: bool) -> bool {
        let Slot { round, author } = node.vertex().slot();
        if !self.equivocators.contains(author) {
            return self.held.lacks(Slot { round, author });
        } else if !self.may_guess {
            let citation = node.vertex().citation();
            return self.held.lacks(citation.slot)
                || is_of_root && self.held.has_another_first(citation);
        }
        let Self { graph, asker, .. } = *self;
        let history = self.askers_history.get_or_insert_with(|| {
            let mut history = Region::default();
            if let Some(latest) =
                graph.in_slot(Slot { round: graph.latest(asker), author: asker }).next()
            {
                self.looks += history.extend(graph, Region::of(graph, latest.citation())).len();
            }
            history
        });
        let has_cited = history.contains(round, place) && !self.held.lacks(Slot { round, author });
        !has_cited && !self.sent_twins.contains(round, place)
    }

    /// The bytes of the vertices in it whose slots the asker has empty.
    fn bytes_lacked(&self) -> usize {
        self.vertices.iter().filter(|it| self.held.lacks(it.vertex.slot())).map(bytes_of).sum()
    }

    /// The bytes of equivocators' vertices in it that are in our own history, or backed.
    fn bytes_of_needed_twins(&self, visibility: &Visibility) -> usize {
        let is_needed = |Hinted { vertex, .. }: &&Hinted| {
            let regions = [visibility.ours(), visibility.backed()];
            self.equivocators.contains(vertex.author())
                && regions.iter().any(|region| is_in(region, self.graph, vertex))
        };
        self.vertices.iter().filter(is_needed).map(|hinted| hinted.encode().len()).sum()
    }
}
