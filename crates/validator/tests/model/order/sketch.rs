//! A graph as the model sees it, with the real vertex beside each of its own.

use std::sync::Arc;

use tidewater_consensus::{Graph, Layer, ParcelId, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_types::{Chain, Round, Signature, ValidatorId, Wire};

/// Some of the model's parcels, or some of a round's vertices, as one bit for each.
pub type Bits = u8;

pub fn members(bits: Bits) -> impl Iterator<Item = usize> + Clone {
    (0..Bits::BITS as usize).filter(move |at| bits >> at & 1 == 1)
}

/// A vertex. It cites only the round before.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub author: usize,
    pub acks: Bits,
    pub parents: Bits,
    pub complaints: Bits,
}

#[derive(Debug)]
struct Node {
    plan: Plan,
    real: Valid,
}

/// In each round the vertices are in order of author, and twins in order of digest.
#[derive(Clone, Debug, Default)]
pub struct Sketch(Vec<Arc<[Node]>>);

impl Sketch {
    pub fn rounds(&self) -> u8 {
        self.0.len() as u8
    }

    /// The authors of the last round's vertices, in their places.
    pub fn last_authors(&self) -> Vec<usize> {
        self.0.last().map_or(Vec::new(), |row| row.iter().map(|node| node.plan.author).collect())
    }

    /// The last round, with the lowest of any twins.
    pub fn last_round(&self) -> Bits {
        let authors = self.last_authors();
        (0..authors.len())
            .filter(|at| !authors[..*at].contains(&authors[*at]))
            .map(|at| 1 << at)
            .sum()
    }

    pub fn push(&mut self, plans: &[Plan], parcels: &[ParcelId], chain: &Chain) {
        let mut row: Vec<Node> = Vec::new();
        for &plan in plans {
            // The lowest twin's digest is in the lower half, so the next is soon found above it.
            let is_twinned = plans.iter().filter(|other| other.author == plan.author).count() > 1;
            let is_second = row.last().is_some_and(|last| last.plan.author == plan.author);
            let fits = |vertex: &Vertex| !is_twinned || (vertex.digest().0[0] > 127) == is_second;
            let vertex = (0..).map(|salt| self.vertex(plan, salt, parcels)).find(fits).unwrap();
            row.push(Node { plan, real: Valid::logged(vertex, chain).unwrap() });
        }
        self.0.push(row.into());
    }

    /// Nothing here checks a signature, so none is made.
    fn vertex(&self, plan: Plan, salt: u64, parcels: &[ParcelId]) -> Vertex {
        let layer = |row: &Arc<[Node]>| {
            let parents = members(plan.parents).map(|at| row[at].real.vertex());
            let digests: Vec<_> = parents.clone().map(|parent| parent.digest().0).collect();
            let (round, authors) = (Round(self.rounds().into()), parents.map(Vertex::author));
            Layer { round, authors: authors.collect(), digest: Layer::digest_of(&digests) }
        };
        let round = Round(u64::from(self.rounds()) + 1);
        let draft = UnsignedVertex {
            slot: Slot { round, author: ValidatorId(plan.author as u16) },
            salt: salt.to_le_bytes(),
            layers: Vec::from_iter(self.0.last().map(layer)),
            acks: members(plan.acks).map(|at| parcels[at]).collect(),
            complaints: members(plan.complaints).map(|id| ValidatorId(id as u16)).collect(),
            ..UnsignedVertex::default()
        };
        Vertex::decode(&(draft, Signature([0; 64])).encode()).unwrap()
    }

    /// The real graph above `collected`. Vertices arrive in their order, or the opposite.
    pub fn graph(&self, collected: Round, reversed: bool, chain: &Chain) -> Graph {
        let mut graph = Graph::new(chain.committee());
        graph.collect(collected);
        for (at, row) in self.0.iter().enumerate().skip(collected.0 as usize) {
            for place in 0..row.len() {
                let node = &row[if reversed { row.len() - 1 - place } else { place }];
                let parents = members(node.plan.parents).map(|place| &self.0[at - 1][place].real);
                let hints: Vec<_> = parents.map(|parent| parent.vertex().citation()).collect();
                graph.accept(&node.real, &hints).unwrap();
            }
        }
        graph
    }

    /// What the vertex of `author` in `round` reaches. Of twins only the lowest, unless `both`.
    pub fn history(&self, round: u8, author: usize, both: bool) -> Vec<Plan> {
        let rows = &self.0[..round.into()];
        let start = rows.last().unwrap().iter().position(|node| node.plan.author == author);
        let (mut history, mut reached) = (Vec::new(), 1 << start.unwrap());
        for row in rows.iter().rev() {
            let mut plans: Vec<_> = members(reached).map(|at| row[at].plan).collect();
            plans.dedup_by(|later, lower| !both && later.author == lower.author);
            reached = plans.iter().fold(0, |all, plan| all | plan.parents);
            history.extend(plans);
        }
        history
    }

    /// The author of a vertex, and those whom it cites.
    pub fn present(&self, round: u8, author: usize) -> Bits {
        let [below, row] = [2, 1].map(|back| &self.0[usize::from(round) - back]);
        let plan = row.iter().find(|node| node.plan.author == author).unwrap().plan;
        members(plan.parents).fold(1 << author, |all, at| all | 1 << below[at].plan.author)
    }

    pub fn all(&self) -> Vec<Plan> {
        self.0.iter().flat_map(|row| row.iter()).map(|node| node.plan).collect()
    }
}
