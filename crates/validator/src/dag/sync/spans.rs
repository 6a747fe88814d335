//! Fetching a long gap in the graph from several peers at once, while its heights are fetched too.
//!
//! One answer holds about a second of a large committee's rounds, and takes several round trips on
//! a new link. So once in each return the gap is cut into **spans** of one answer each, which are
//! asked of the nearest peers together. They begin where the graph will be collected once the
//! heights have come. An answer stays here until the graph has passed its span. If it
//! rests on a vertex that must first be fetched, the rest of it is read again after that.
//!
//! This only saves time. A span that fails is left to the [fetcher](super::fetch), so liars that
//! are asked can cost one wait each.
//!
//! Invariant: at most [`MOST_SPANS`] answers are held, and only while we are whole rounds behind.

use std::ops::Range;
use std::time::Duration;

use tidewater_consensus::Graph;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::fetch::REPAIRED_AHEAD;
use super::intake::{HORIZON_ROUNDS, KEPT_BEHIND_ROUNDS};
use super::serve::{ANSWER_BYTES, bytes_of};
use crate::message::MAX_FETCHED;
use crate::{Hinted, MAX_MESSAGE_BYTES};

/// Enough for the uncollected rounds of 150 validators.
const MOST_SPANS: usize = 5;
/// The last height of a validator that is level is up to this many rounds below its peers' round.
const ROUNDS_TO_CERTIFY: u64 = 4;
/// An answer is cut off within a round, and the rounds' sizes are only estimated.
const OVERLAP_ROUNDS: usize = 2;
/// For a graph that has no vertex to go by.
const ASSUMED_VERTEX_BYTES: usize = 1 << 10;

struct Span {
    /// It is for a graph whose top is one of these.
    tops: Range<Round>,
    peer: ValidatorId,
    state: State,
}

enum State {
    Asked { given_up_at: Duration },
    Answered { vertices: Vec<Hinted>, read_from: Option<Round> },
}

/// What is left of a span's answer.
pub(super) struct Reading {
    pub(super) peer: ValidatorId,
    pub(super) vertices: Vec<Hinted>,
    pub(super) is_first: bool,
}

#[derive(Default)]
pub(super) struct Spans {
    /// Lowest first. `None` until they are asked for.
    spans: Option<Vec<Span>>,
    /// The round that peers had reached at the last step.
    network: Round,
}

impl Spans {
    /// The spans to ask for now, if peers have reached round `network`. `depth` is the
    /// collection depth, if heights are being fetched.
    pub(super) fn plan(
        &mut self,
        graph: &Graph,
        network: Round,
        depth: Option<u64>,
    ) -> Vec<Range<Round>> {
        // A validator that was paused first hears what its peers said long ago.
        let has_jumped = network > std::mem::replace(&mut self.network, network) + HORIZON_ROUNDS;
        let (top, last) = (graph.top(), network - REPAIRED_AHEAD);
        if has_jumped || last <= top {
            self.spans = None;
        }
        let first = depth.map_or(top, |depth| top.max(network - depth - ROUNDS_TO_CERTIFY));
        // From further behind, the rounds would be collected before the heights had come.
        if self.spans.is_some() || last <= top || first > top + KEPT_BEHIND_ROUNDS {
            return Vec::new();
        }
        let rounds = rounds_in_an_answer(graph);
        let floors = (first.0..last.0).step_by(rounds).map(Round).take(MOST_SPANS);
        let spans = Vec::from_iter(floors.map(|floor| floor..floor + rounds as u64));
        // Without heights, the fetcher asks for the first span by itself.
        if depth.is_none() && spans.len() == 1 { Vec::new() } else { spans }
    }

    pub(super) fn asked(&mut self, tops: Range<Round>, peer: ValidatorId, given_up_at: Duration) {
        let state = State::Asked { given_up_at };
        self.spans.get_or_insert_default().push(Span { tops, peer, state });
    }

    /// The next answer of `peer`, if one comes, is not that of its span.
    pub(super) fn abandon(&mut self, peer: ValidatorId) {
        let is_open = |it: &Span| it.peer == peer && matches!(it.state, State::Asked { .. });
        self.spans.iter_mut().for_each(|spans| spans.retain(|it| !is_open(it)));
    }

    /// Keeps an answer if it is that of a span, and otherwise gives it back.
    pub(super) fn keep(
        &mut self,
        peer: ValidatorId,
        mut answer: Vec<Hinted>,
    ) -> Option<Vec<Hinted>> {
        let is_open = |it: &&mut Span| it.peer == peer && matches!(it.state, State::Asked { .. });
        let Some(span) = self.spans.iter_mut().flatten().find(is_open) else { return Some(answer) };
        let mut bytes = 0;
        answer.retain(|hinted| {
            bytes += bytes_of(hinted);
            bytes <= MAX_MESSAGE_BYTES
        });
        span.state = State::Answered { vertices: answer, read_from: None };
        None
    }

    /// What to read now, once for each top of the graph, unless its sender is `backlogged`.
    pub(super) fn next(&mut self, graph: &Graph, backlogged: ValidatorSet) -> Option<Reading> {
        let (top, spans) = (graph.top(), self.spans.as_mut()?);
        spans.retain(|it| top < it.tops.end);
        let span = spans.first_mut().filter(|it| it.tops.contains(&top))?;
        let State::Answered { vertices, read_from } = &mut span.state else { return None };
        if *read_from == Some(top) || backlogged.contains(span.peer) {
            return None;
        }
        let (peer, is_first) = (span.peer, read_from.replace(top).is_none());
        vertices.retain(|it| graph.get(it.vertex.citation()).is_none());
        vertices.iter().any(|it| it.vertex.round() > top).then(|| Reading {
            peer,
            vertices: vertices.clone(),
            is_first,
        })
    }

    /// Whether an answer that could take a graph beyond `top` is still hoped for.
    pub(super) fn is_next_awaited(&self, top: Round, now: Duration) -> bool {
        let next = self.spans.iter().flatten().find(|it| it.tops.contains(&top));
        next.is_some_and(|it| matches!(it.state, State::Asked { given_up_at } if now < given_up_at))
    }
}

fn rounds_in_an_answer(graph: &Graph) -> usize {
    let latest = graph.rows().rev().take(ROUNDS_TO_CERTIFY as usize);
    let vertices = latest.flat_map(|(_, row)| row.firsts()).map(|node| node.vertex());
    let (count, bytes) =
        vertices.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.footprint_bytes()));
    let each = bytes.checked_div(count).unwrap_or(ASSUMED_VERTEX_BYTES);
    let rounds = MAX_FETCHED.min(ANSWER_BYTES / each) / graph.committee().size();
    rounds.saturating_sub(OVERLAP_ROUNDS).max(1)
}
