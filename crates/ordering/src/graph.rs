//! The graph: the first vertex of each slot in a window of rounds, and each author's highest.
//!
//! A vertex is accepted on its signature alone (rule 2), so nothing here ever waits for another.
//!
//! Invariant: it holds at most `64d + 18` vertices of each author, and none has an anchor.

use std::collections::VecDeque;

use tidewater_types::{Committee, MAX_VALIDATORS, Round, ValidatorId, ValidatorSet};

use crate::certificate::kth_highest;
use crate::{EDGES, Epoch, Pin, Vertex};

/// The validators that are in at least `least` of `sets`. It is quick when most sets are empty.
pub(crate) fn in_at_least(least: usize, sets: impl Iterator<Item = ValidatorSet>) -> ValidatorSet {
    let (mut counts, mut found) = ([0u16; MAX_VALIDATORS], ValidatorSet::EMPTY);
    for id in sets.filter(|set| !set.is_empty()).flat_map(|set| set.iter()) {
        counts[id.index()] += 1;
        if usize::from(counts[id.index()]) >= least {
            found.insert(id);
        }
    }
    found
}

/// One round.
#[derive(Default)]
pub(crate) struct Row {
    vertices: Vec<Option<Vertex>>,
    /// The slots that are held.
    pub(crate) slots: ValidatorSet,
    /// Those that have a payload.
    pub(crate) loaded: ValidatorSet,
    /// Those that came straight from their authors, before the rounds had moved on.
    pub(crate) timely: ValidatorSet,
    /// Those that had to be fetched.
    pub(crate) fetched: ValidatorSet,
}

impl Row {
    pub(crate) fn get(&self, author: ValidatorId) -> Option<&Vertex> {
        self.vertices.get(author.index())?.as_ref()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Vertex> {
        self.vertices.iter().flatten()
    }
}

pub(crate) struct Graph {
    committee: Committee,
    kept_rounds: u64,
    /// The round of `rows[0]`.
    bottom: Round,
    rows: VecDeque<Row>,
    empty: Row,
    latest: Vec<Option<Vertex>>,
    /// The highest round that a quorum had reached at the last [`Graph::slide`].
    pub(crate) quorum_round: Round,
    /// The same for `f + 1`, and so for an honest validator.
    pub(crate) frontier: Round,
}

impl Graph {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        Self {
            committee: epoch.committee(),
            kept_rounds: 2 * epoch.pin_rounds(),
            bottom: Round(1),
            rows: (0..EDGES).map(|_| Row::default()).collect(),
            empty: Row::default(),
            latest: vec![None; epoch.committee().size()],
            quorum_round: Round(0),
            frontier: Round(0),
        }
    }

    fn index(&self, round: Round) -> Option<usize> {
        let at = round.0.checked_sub(self.bottom.0)?;
        (at < self.rows.len() as u64).then_some(at as usize)
    }

    /// Whether the window has this round.
    pub(crate) fn covers(&self, round: Round) -> bool {
        self.index(round).is_some()
    }

    /// A round, which is empty if it is outside the window.
    pub(crate) fn row(&self, round: Round) -> &Row {
        self.index(round).map_or(&self.empty, |at| &self.rows[at])
    }

    pub(crate) fn row_mut(&mut self, round: Round) -> Option<&mut Row> {
        self.index(round).map(|at| &mut self.rows[at])
    }

    /// The vertex that has a slot.
    pub(crate) fn get(&self, round: Round, author: ValidatorId) -> Option<&Vertex> {
        let latest = || self.latest_of(author).filter(|latest| latest.head.round == round);
        self.row(round).get(author).or_else(latest)
    }

    pub(crate) fn find(&self, pin: &Pin) -> Option<&Vertex> {
        self.get(pin.round, pin.author).filter(|vertex| vertex.head.digest() == pin.digest)
    }

    pub(crate) fn latest_of(&self, author: ValidatorId) -> Option<&Vertex> {
        self.latest.get(author.index())?.as_ref()
    }

    /// Each author's highest vertex.
    pub(crate) fn latest(&self) -> impl Iterator<Item = &Vertex> + Clone {
        self.latest.iter().flatten()
    }

    /// The highest round that `author` has reached.
    pub(crate) fn reached(&self, author: ValidatorId) -> Round {
        self.latest_of(author).map(|vertex| vertex.head.round).unwrap_or_default()
    }

    /// An author's vertices above `floor`, the highest first.
    pub(crate) fn descending(
        &self,
        author: ValidatorId,
        floor: Round,
    ) -> impl Iterator<Item = &Vertex> {
        let end = self.reached(author).min(self.bottom + self.rows.len() as u64);
        let rounds = ((floor + 1).max(self.bottom).0..end.0).rev();
        let earlier = rounds.filter_map(move |round| self.row(Round(round)).get(author));
        self.latest_of(author).filter(|it| it.head.round > floor).into_iter().chain(earlier)
    }

    /// Counts a vertex as its author's highest, if it is. Call [`Graph::slide`] after a batch.
    pub(crate) fn reach(&mut self, vertex: &Vertex) {
        if vertex.head.round > self.reached(vertex.head.author) {
            self.latest[vertex.head.author.index()] = Some(vertex.plain());
        }
    }

    /// Moves the window up to the frontier, or to `own` if that round is higher.
    pub(crate) fn slide(&mut self, own: Round) {
        let reached = Vec::from_iter(self.latest().map(|vertex| vertex.head.round));
        let kth = |k| kth_highest(k, reached.iter().copied()).unwrap_or_default();
        self.quorum_round = kth(self.committee.quorum());
        self.frontier = kth(self.committee.one_honest());

        let (middle, end) = (self.frontier.max(own), self.bottom + self.rows.len() as u64);
        if middle + EDGES < end {
            return;
        }
        let bottom = (middle - self.kept_rounds).max(self.bottom);
        self.rows.drain(..(bottom.since(self.bottom).min(self.rows.len() as u64) as usize));
        self.bottom = bottom;
        self.rows.resize_with((middle + EDGES).since(bottom) as usize + 1, Row::default);
        for early in Vec::from_iter(self.latest().filter(|it| it.head.round >= end).cloned()) {
            self.insert(&early);
        }
    }

    /// Gives a vertex its slot, if that is free and in the window.
    pub(crate) fn insert(&mut self, vertex: &Vertex) {
        let (size, author) = (self.committee.size(), vertex.head.author);
        let Some(row) = self.row_mut(vertex.head.round) else { return };
        if row.slots.insert(author) {
            row.vertices.resize(size, None);
            row.vertices[author.index()] = Some(vertex.plain());
            if !vertex.body.payload.is_empty() {
                row.loaded.insert(author);
            }
        }
    }

    /// How many vertices the window holds.
    pub(crate) fn len(&self) -> usize {
        self.rows.iter().map(|row| row.slots.len()).sum()
    }
}
