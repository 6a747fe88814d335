//! Telling a peer which slots are filled here, so that it can send a missing history in one go.
//!
//! Asking for parents level by level costs a round trip for each, and a liar can hoard a chain as
//! deep as the collection round.

use std::cmp::Reverse;

use tidewater_types::{DecodeError, Reader, Round, ValidatorSet, Wire};

use crate::graph::Node;
use crate::{Citation, Graph, Slot, Vertex};

const MAX_ROUNDS: u64 = 128;

/// The filled slots of a graph's latest rounds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Nothing at or below this round is wanted.
    floor: Round,
    /// The rounds above it, upwards.
    rounds: Vec<ValidatorSet>,
}

impl Holdings {
    /// What `graph` holds.
    pub fn of(graph: &Graph) -> Self {
        let last = graph.top() + 1;
        let floor = graph.collected().max(last - MAX_ROUNDS);
        let rounds = (floor.0 + 1..=last.0).map(|round| graph.authors(Round(round))).collect();
        Self { floor, rounds }
    }

    /// Whether the slot is empty there, and wanted.
    pub fn lacks(&self, slot: Slot) -> bool {
        let Some(above) = slot.round.since(self.floor).checked_sub(1) else { return false };
        let authors = usize::try_from(above).ok().and_then(|above| self.rounds.get(above));
        !authors.is_some_and(|authors| authors.contains(slot.author))
    }

    /// `wanted`, which are in `graph`, with as much of their history as may be lacking, latest
    /// first, so that an answer which is cut short still makes progress. A slot with twins may be
    /// filled by the wrong one: `with_twins` counts it as lacking.
    pub fn with_history<'a>(
        &self,
        graph: &'a Graph,
        wanted: &[&'a Vertex],
        with_twins: bool,
    ) -> Vec<&'a Vertex> {
        let floor = self.floor.max(graph.collected());
        let mut roots: Vec<Citation> = wanted.iter().map(|vertex| vertex.citation()).collect();
        roots.sort_unstable();
        let is_needed = |vertex: &Vertex| {
            self.lacks(vertex.slot())
                || with_twins && graph.twinned(vertex.round()).contains(vertex.author())
                || roots.binary_search(&vertex.citation()).is_ok()
        };
        let mut found: Vec<_> = wanted.iter().copied().filter(|v| v.round() <= floor).collect();
        graph.descend(&roots, floor, |_, nodes| {
            nodes.retain(|node| is_needed(node.vertex()));
            found.extend(nodes.iter().copied().map(Node::vertex));
        });
        found.sort_by_key(|vertex| {
            (roots.binary_search(&vertex.citation()).is_err(), Reverse(vertex.round()))
        });
        found
    }
}

impl Wire for Holdings {
    fn put(&self, out: &mut Vec<u8>) {
        self.floor.put(out);
        self.rounds.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let floor = reader.take()?;
        Ok(Self { floor, rounds: reader.list(MAX_ROUNDS as usize, "number of rounds")? })
    }
}
