//! How widely each accepted vertex is known to be held.
//!
//! - A vertex and its history are **public** once a quorum cites that vertex as a parent, or once the
//!   [slow path](super::slow_path) has delivered it.
//! - They are **backed** once `f + 1` cite it, or once it is public.
//!
//! Invariant: what is public on one honest validator becomes backed on all of them. A quorum of citers
//! includes `f + 1` honest ones, whose vertices reach everyone, and the slow path delivers everywhere
//! or nowhere. Citations of different vertices are never added up, and nor are citations and vouches:
//! either would let liars make a history public in one validator's eyes alone.

use std::collections::BTreeMap;

use tidewater_consensus::dag::{Place, Selection};
use tidewater_consensus::{Citation, Graph, Slot, Vertex};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::Region;

/// Who cites each vertex of one round as a parent.
struct Citers {
    of_firsts: Vec<ValidatorSet>,
    of_twins: BTreeMap<usize, ValidatorSet>,
}

impl Citers {
    fn of(&mut self, place: Place) -> &mut ValidatorSet {
        match place {
            Place::First(author) => &mut self.of_firsts[author.index()],
            Place::Later(number) => self.of_twins.entry(number).or_default(),
        }
    }
}

/// Which vertices are backed, which are public, and which are in our own history. Each of these sets
/// includes the causal history of its members.
pub(crate) struct Visibility {
    me: ValidatorId,
    citers: BTreeMap<Round, Citers>,
    backed: Region,
    public: Region,
    /// The history of our own vertices.
    ours: Region,
    /// The history of the vertices that `f + 1` have vouched for, so that a quorum has echoed them.
    vouched: Region,
    /// The twins that have become backed since they were last asked for.
    backed_twins: Vec<Vertex>,
    /// Rises whenever anything here changes.
    version: u64,
}

impl Visibility {
    pub(crate) fn new(me: ValidatorId) -> Self {
        let (citers, backed, public, ours, vouched, backed_twins) = Default::default();
        Self { me, citers, backed, public, ours, vouched, backed_twins, version: 0 }
    }

    pub(crate) fn backed(&self) -> &Region {
        &self.backed
    }

    pub(crate) fn public(&self) -> &Region {
        &self.public
    }

    pub(crate) fn ours(&self) -> &Region {
        &self.ours
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// Counts the citations of a vertex that has just been accepted. If it is our own, returns the
    /// vertices that it adds to our history, leaving out later twins.
    pub(crate) fn accepted<'a>(&mut self, graph: &'a Graph, vertex: &Vertex) -> Vec<&'a Vertex> {
        self.version += 1;
        let committee = graph.committee();
        let node = graph.node(vertex.citation()).expect("it has been accepted");
        for (round, parents) in node.parents.iter().filter(|(at, _)| *at > graph.collected()) {
            let citers = self.citers.entry(*round).or_insert_with(|| Citers {
                of_firsts: vec![ValidatorSet::default(); committee.size()],
                of_twins: BTreeMap::new(),
            });
            let (mut backed, mut public) = (Selection::default(), Selection::default());
            for place in parents.without(self.public.at(*round)).iter() {
                let citers = citers.of(place);
                citers.insert(vertex.author());
                let count = citers.len();
                if count == committee.one_honest() {
                    backed.insert(place);
                }
                if count == committee.quorum() {
                    public.insert(place);
                }
            }
            if !backed.is_empty() {
                self.back(graph, Region::in_round(*round, backed));
            }
            if !public.is_empty() {
                self.public.extend(graph, Region::in_round(*round, public));
            }
        }
        if vertex.author() != self.me {
            return Vec::new();
        }
        let added = self.ours.extend(graph, Region::of(graph, vertex.citation())).into_iter();
        let firsts = added.filter(|(place, _)| matches!(place, Place::First(_)));
        firsts.map(|(_, node)| node.vertex()).collect()
    }

    /// Makes public an accepted vertex that the slow path has delivered.
    pub(crate) fn delivered(&mut self, graph: &Graph, citation: Citation) {
        self.version += 1;
        self.back(graph, Region::of(graph, citation));
        self.public.extend(graph, Region::of(graph, citation));
    }

    /// Takes an accepted vertex that `f + 1` have vouched for.
    pub(crate) fn vouched(&mut self, graph: &Graph, citation: Citation) {
        self.vouched.extend(graph, Region::of(graph, citation));
    }

    /// Whether we **endorse** a vertex, which tells a peer that it is worth holding.
    ///
    /// What is public anywhere is endorsed by `f + 1` honest validators: those who cite it, or those who echoed it.
    /// The latter need not deliver it first, since that may take the vouch of the very peer that asks.
    pub(crate) fn endorses(&self, graph: &Graph, vertex: Citation) -> bool {
        let round = vertex.slot.round;
        graph.row(round).and_then(|row| row.find(vertex)).is_some_and(|(place, _)| {
            [&self.ours, &self.backed, &self.vouched].iter().any(|it| it.contains(round, place))
        })
    }

    /// The vertex of a filled slot that we would cite: the first that we accepted, unless only a twin
    /// of it is public. If it were always the first, a validator that had been shown a twin which
    /// nobody else holds might never have a quorum that it may cite.
    pub(crate) fn citable(&self, graph: &Graph, Slot { round, author }: Slot) -> Place {
        let row = graph.row(round).filter(|_| graph.twinned(round).contains(author));
        let mut twins = row.into_iter().flat_map(|row| row.twins(author)).map(|(place, _)| place);
        twins.find(|place| self.public.contains(round, *place)).unwrap_or(Place::First(author))
    }

    /// The twins that have become backed since the last call.
    pub(crate) fn take_backed_twins(&mut self) -> Vec<Vertex> {
        std::mem::take(&mut self.backed_twins)
    }

    pub(crate) fn collect(&mut self, round: Round) {
        self.version += 1;
        self.citers = self.citers.split_off(&(round + 1));
        for region in [&mut self.backed, &mut self.public, &mut self.ours, &mut self.vouched] {
            region.collect(round);
        }
    }

    fn back(&mut self, graph: &Graph, roots: Region) {
        let added = self.backed.extend(graph, roots).into_iter();
        let twins = added.filter(|(place, _)| matches!(place, Place::Later(_)));
        self.backed_twins.extend(twins.map(|(_, node)| node.vertex().clone()));
    }
}
