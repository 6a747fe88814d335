//! Valid vertices that wait for their history.
//!
//! Each is charged to the peer that sent it, so that a liar can fill only its own share.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{Committee, Digest, Round, ValidatorId};

use crate::{Citation, Graph, Hint, Obstacle, Slot, Valid, Vertex};

const BYTES_FOR_EACH_PEER: usize = 4 << 20;
/// Charged on top of a vertex's batches. It keeps a peer to a few hundred vertices.
const BYTES_FOR_A_VERTEX: usize = 16 << 10;

/// A vertex that cannot be accepted yet.
#[derive(Debug)]
pub struct Parked {
    valid: Valid,
    hints: Vec<Hint>,
    obstacle: Obstacle,
    /// How many vertices the mismatched round had at the last try. Without more, no try can work.
    tried_with: usize,
    /// The peer that sent it. If that peer is honest, it holds the whole history.
    pub source: ValidatorId,
    /// When it was parked, or its history last asked for.
    pub waiting_since: Duration,
    /// How often its history has been asked for.
    pub attempts: u32,
}

impl Parked {
    /// The vertex.
    pub fn vertex(&self) -> &Vertex {
        self.valid.vertex()
    }

    /// Which twins it is said to cite.
    pub fn hints(&self) -> &[Hint] {
        &self.hints
    }

    /// What it was waiting for at the last try.
    pub fn obstacle(&self) -> Obstacle {
        self.obstacle
    }

    fn charge(&self) -> usize {
        BYTES_FOR_A_VERTEX + self.vertex().payload_bytes()
    }

    fn try_accept(&mut self, graph: &mut Graph) -> bool {
        if let Obstacle::Mismatch(round) = self.obstacle
            && round > graph.collected()
            && graph.width(round) == self.tried_with
        {
            return false;
        }
        let Err(obstacle) = graph.accept(&self.valid, &self.hints) else { return true };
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

/// The vertices that wait.
pub struct Parking {
    parked: BTreeMap<Citation, Parked>,
    charged: Vec<usize>,
}

impl Parking {
    /// An empty parking.
    pub fn new(committee: Committee) -> Self {
        Self { parked: BTreeMap::new(), charged: vec![0; committee.size()] }
    }

    /// Accepts a vertex into the graph and returns true, or else parks it if `source` has room.
    pub fn admit(
        &mut self,
        graph: &mut Graph,
        valid: Valid,
        hints: &[Hint],
        source: ValidatorId,
        now: Duration,
    ) -> bool {
        let citation = valid.vertex().citation();
        let mut entry = Parked {
            valid,
            hints: Vec::new(),
            obstacle: Obstacle::Missing,
            tried_with: 0,
            source,
            waiting_since: now,
            attempts: 0,
        };
        entry.add_hints(hints);
        if entry.try_accept(graph) {
            self.remove(citation);
            return true;
        }
        if !self.contains(citation) && self.has_room(source) {
            self.charged[source.index()] += entry.charge();
            self.parked.insert(citation, entry);
        }
        false
    }

    /// Whether `source` may park another vertex.
    pub fn has_room(&self, source: ValidatorId) -> bool {
        self.charged[source.index()] < BYTES_FOR_EACH_PEER
    }

    /// Whether the vertex is parked.
    pub fn contains(&self, citation: Citation) -> bool {
        self.parked.contains_key(&citation)
    }

    /// Tells a parked vertex which twins it cites.
    pub fn hint(&mut self, citation: Citation, hints: &[Hint]) {
        if let Some(entry) = self.parked.get_mut(&citation) {
            entry.add_hints(hints);
        }
    }

    /// The vertices that are parked in one slot.
    pub fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &Vertex> {
        let span = Citation { slot, digest: Digest([0; 32]) }..=Citation {
            slot,
            digest: Digest([255; 32]),
        };
        self.parked.range(span).map(|(_, entry)| entry.vertex())
    }

    /// Accepts every vertex whose history is now there, and returns them, parents first.
    /// Forgets those that have been collected.
    pub fn release(&mut self, graph: &mut Graph) -> Vec<Valid> {
        let (mut accepted, mut gone) = (Vec::new(), Vec::new());
        for (citation, entry) in &mut self.parked {
            if citation.slot.round > graph.top() + 1 {
                break;
            } else if citation.slot.round <= graph.collected() {
                gone.push(*citation);
            } else if entry.try_accept(graph) {
                gone.push(*citation);
                accepted.push(entry.valid.clone());
            }
        }
        gone.into_iter().for_each(|citation| self.remove(citation));
        accepted
    }

    /// The vertices that are parked up to round `last`, lowest first.
    pub fn through(&self, last: Round) -> impl Iterator<Item = &Parked> {
        self.parked.values().take_while(move |entry| entry.vertex().round() <= last)
    }

    /// Notes that the history of a parked vertex has been asked for.
    pub fn note_attempt(&mut self, citation: Citation, now: Duration) {
        if let Some(entry) = self.parked.get_mut(&citation) {
            entry.waiting_since = now;
            entry.attempts += 1;
        }
    }

    /// What all peers are charged for.
    pub fn bytes(&self) -> usize {
        self.charged.iter().sum()
    }

    fn remove(&mut self, citation: Citation) {
        if let Some(entry) = self.parked.remove(&citation) {
            self.charged[entry.source.index()] -= entry.charge();
        }
    }
}
