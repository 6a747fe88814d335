//! Suspended (*parked*) vertices: valid ones that cannot be accepted until their missing parents come.
//!
//! Each peer has its own quota of memory here, called its share. A vertex is kept once for each peer
//! that sent it, with that peer's hints. So a liar that sends a vertex first, or last, cannot keep an
//! honest holder from being asked or heard. When a share is full its highest rounds are dropped, since
//! they cannot be accepted before the lowest are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_types::{Committee, Digest, Round, ValidatorId};

use tidewater_consensus::{Citation, Graph, Hint, Obstacle, Slot, Valid, Vertex};

use super::EquivocationStocks;

/// Charged on top of a vertex's memory, since each parked vertex is tried again at every step.
const BYTES_FOR_A_VERTEX: usize = 16 << 10;

/// One peer's copy of a vertex that cannot be accepted yet.
#[derive(Debug)]
pub(crate) struct Parked {
    valid: Valid,
    hints: Vec<Hint>,
    obstacle: Obstacle,
    /// How many vertices the mismatched round had at the last try. Without more, no try can work.
    tried_with: usize,
    /// The peer that sent it. If that peer is honest, it holds the whole history.
    pub(crate) source: ValidatorId,
    /// When it came.
    pub(crate) since: Duration,
}

impl Parked {
    fn new(valid: Valid, hints: &[Hint], source: ValidatorId, now: Duration) -> Self {
        let mut entry = Self {
            valid,
            hints: Vec::new(),
            obstacle: Obstacle::Missing,
            tried_with: 0,
            source,
            since: now,
        };
        entry.add_hints(hints);
        entry
    }

    /// The vertex.
    pub(crate) fn vertex(&self) -> &Vertex {
        self.valid.vertex()
    }

    /// The twins that it cites, as far as its sender has said.
    pub(crate) fn hints(&self) -> &[Hint] {
        &self.hints
    }

    /// What it was waiting for at the last try.
    pub(crate) fn obstacle(&self) -> Obstacle {
        self.obstacle
    }

    fn charge(&self) -> usize {
        BYTES_FOR_A_VERTEX + self.vertex().footprint_bytes()
    }

    fn try_accept(&mut self, graph: &mut Graph, twins: &mut EquivocationStocks) -> bool {
        if let Obstacle::Mismatch(round) = self.obstacle
            && round > graph.collected()
            && graph.width(round) == self.tried_with
        {
            return false;
        }
        let Err(obstacle) = twins.accept(graph, &self.valid, &self.hints, self.source) else {
            return true;
        };
        self.obstacle = obstacle;
        if let Obstacle::Mismatch(round) = obstacle {
            self.tried_with = graph.width(round);
        }
        false
    }

    /// Keeps one hint for each cited slot, the newest.
    fn add_hints(&mut self, hints: &[Hint]) {
        let layers = self.valid.vertex().layers();
        let is_cited = |Slot { round, author }| {
            layers.iter().any(|layer| layer.round == round && layer.authors.contains(author))
        };
        let merged: BTreeMap<_, _> = (self.hints.iter().chain(hints))
            .filter(|hint| is_cited(hint.slot))
            .map(|hint| (hint.slot, *hint))
            .collect();
        self.hints = merged.into_values().collect();
        self.tried_with = 0;
    }
}

/// What one peer has parked.
#[derive(Clone, Default)]
struct Share {
    bytes: usize,
    vertices: BTreeSet<Citation>,
}

/// The vertices that wait.
pub(crate) struct Parking {
    parked: BTreeMap<(Citation, ValidatorId), Parked>,
    shares: Vec<Share>,
    share_bytes: usize,
}

impl Parking {
    /// An empty parking, in which each peer may have `share_bytes`.
    pub(crate) fn new(committee: Committee, share_bytes: usize) -> Self {
        let shares = vec![Share::default(); committee.size()];
        Self { parked: BTreeMap::new(), shares, share_bytes }
    }

    /// Accepts a vertex into the graph and returns true, or else parks it if `source` has room.
    pub(crate) fn admit(
        &mut self,
        graph: &mut Graph,
        twins: &mut EquivocationStocks,
        valid: Valid,
        hints: &[Hint],
        source: ValidatorId,
        now: Duration,
    ) -> bool {
        let mut entry = Parked::new(valid, hints, source, now);
        let accepted = entry.try_accept(graph, twins);
        if accepted {
            self.remove_copies(entry.vertex().citation());
        } else {
            self.park(entry);
        }
        accepted
    }

    /// Takes another copy of a vertex, which needs no check, and returns true if it is parked.
    pub(crate) fn admit_again(
        &mut self,
        citation: Citation,
        hints: &[Hint],
        source: ValidatorId,
        now: Duration,
    ) -> bool {
        let Some(held) = self.get(citation) else { return false };
        self.park(Parked::new(held.clone(), hints, source, now));
        true
    }

    /// The vertex that `citation` names, if it is parked.
    pub(crate) fn get(&self, citation: Citation) -> Option<&Valid> {
        self.parked.range(copies(citation, citation)).next().map(|(_, held)| &held.valid)
    }

    /// Whether `source` may park a vertex of `round`, if need be in place of a later one.
    pub(crate) fn has_room(&self, source: ValidatorId, round: Round) -> bool {
        let Share { bytes, vertices } = &self.shares[source.index()];
        *bytes < self.share_bytes || vertices.last().is_some_and(|last| last.slot.round > round)
    }

    /// The vertices that are parked in one slot, each once.
    pub(crate) fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &Vertex> {
        let mut previous = None;
        (self.parked.range(slot_copies(slot)).map(|(_, entry)| entry.vertex()))
            .filter(move |vertex| previous.replace(*vertex) != Some(*vertex))
    }

    /// Accepts every vertex whose history is now there, and returns them, parents first.
    /// Forgets those that have been collected.
    pub(crate) fn release(
        &mut self,
        graph: &mut Graph,
        twins: &mut EquivocationStocks,
    ) -> Vec<Valid> {
        let (mut accepted, mut gone) = (Vec::new(), Vec::new());
        for ((citation, _), entry) in &mut self.parked {
            if citation.slot.round > graph.top() + 1 {
                break;
            } else if citation.slot.round <= graph.collected() {
                gone.push(*citation);
            } else if gone.last() != Some(citation) && entry.try_accept(graph, twins) {
                gone.push(*citation);
                accepted.push(entry.valid.clone());
            }
        }
        gone.into_iter().for_each(|citation| self.remove_copies(citation));
        accepted
    }

    /// The copies that `source` has sent, lowest first.
    pub(crate) fn sent_by(&self, source: ValidatorId) -> impl Iterator<Item = &Parked> {
        let vertices = self.shares[source.index()].vertices.iter();
        vertices.map(move |citation| &self.parked[&(*citation, source)])
    }

    /// Forgets the copies of a peer that can no longer be asked about them.
    pub(crate) fn evict(&mut self, source: ValidatorId) {
        for citation in std::mem::take(&mut self.shares[source.index()]).vertices {
            self.parked.remove(&(citation, source));
        }
    }

    /// What all peers are charged for.
    pub(crate) fn bytes(&self) -> usize {
        self.shares.iter().map(|share| share.bytes).sum()
    }

    fn park(&mut self, entry: Parked) {
        let (citation, source) = (entry.vertex().citation(), entry.source);
        if let Some(held) = self.parked.get_mut(&(citation, source)) {
            return held.add_hints(&entry.hints);
        }
        while self.has_room(source, citation.slot.round) {
            let share = &mut self.shares[source.index()];
            match share.vertices.last() {
                Some(&last) if share.bytes >= self.share_bytes => self.remove(last, source),
                _ => {
                    share.bytes += entry.charge();
                    share.vertices.insert(citation);
                    self.parked.insert((citation, source), entry);
                    return;
                }
            }
        }
    }

    fn remove_copies(&mut self, citation: Citation) {
        while let Some((&(_, source), _)) = self.parked.range(copies(citation, citation)).next() {
            self.remove(citation, source);
        }
    }

    fn remove(&mut self, citation: Citation, source: ValidatorId) {
        if let Some(entry) = self.parked.remove(&(citation, source)) {
            let share = &mut self.shares[source.index()];
            share.bytes -= entry.charge();
            share.vertices.remove(&citation);
        }
    }
}

fn slot_copies(slot: Slot) -> RangeInclusive<(Citation, ValidatorId)> {
    let [first, last] = [0, 255].map(|byte| Citation { slot, digest: Digest([byte; 32]) });
    copies(first, last)
}

/// The keys of every peer's copies of the vertices from `first` to `last`.
fn copies(first: Citation, last: Citation) -> RangeInclusive<(Citation, ValidatorId)> {
    (first, ValidatorId(0))..=(last, ValidatorId(u16::MAX))
}
