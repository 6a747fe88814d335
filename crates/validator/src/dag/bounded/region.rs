//! Sets of accepted vertices, and walks through the causal history that lies outside them.

use std::collections::BTreeMap;

use tidewater_consensus::dag::{Node, Place, Selection};
use tidewater_consensus::{Citation, Graph};
use tidewater_types::Round;

/// A set of accepted vertices, round by round.
#[derive(Clone, Default)]
pub(crate) struct Region(BTreeMap<Round, Selection>);

impl Region {
    /// The one accepted vertex that `citation` names.
    pub(crate) fn of(graph: &Graph, citation: Citation) -> Self {
        let round = citation.slot.round;
        let (place, _) = graph.row(round).and_then(|row| row.find(citation)).expect("accepted");
        Self::in_round(round, Selection::from_iter([place]))
    }

    pub(crate) fn in_round(round: Round, selection: Selection) -> Self {
        Self(BTreeMap::from([(round, selection)]))
    }

    pub(crate) fn at(&self, round: Round) -> &Selection {
        static NOTHING: Selection = Selection::EMPTY;
        self.0.get(&round).unwrap_or(&NOTHING)
    }

    pub(crate) fn contains(&self, round: Round, place: Place) -> bool {
        self.at(round).contains(place)
    }

    /// Returns whether the vertex is new to it.
    pub(crate) fn insert(&mut self, round: Round, place: Place) -> bool {
        self.0.entry(round).or_default().insert(place)
    }

    pub(crate) fn add_all(&mut self, other: &Self) {
        for (round, selection) in &other.0 {
            self.0.entry(*round).or_default().add_all(selection);
        }
    }

    /// Its highest round, if it has one.
    pub(crate) fn top(&self) -> Option<Round> {
        self.0.keys().next_back().copied()
    }

    /// Forgets the rounds at or below `round`.
    pub(crate) fn collect(&mut self, round: Round) {
        self.0 = self.0.split_off(&(round + 1));
    }

    /// Adds `roots` and their history, and returns the vertices that are new to it.
    pub(crate) fn extend<'a>(&mut self, graph: &'a Graph, roots: Self) -> Vec<(Place, &'a Node)> {
        let mut added = Vec::new();
        let walked = roots.history_outside(graph, &[self], |place, node| {
            added.push((place, node));
            true
        });
        self.add_all(&walked.expect("nothing was refused"));
        added
    }

    /// These vertices and their history above the collection round, as far as that lies outside the
    /// `known` regions, each of which holds its own history. Gives up at the first vertex that
    /// `allows` refuses.
    pub(crate) fn history_outside<'a>(
        mut self,
        graph: &'a Graph,
        known: &[&Self],
        mut allows: impl FnMut(Place, &'a Node) -> bool,
    ) -> Option<Self> {
        let mut outside = Self::default();
        while let Some((round, reached)) = self.0.pop_last()
            && let Some(row) = graph.row(round).filter(|_| round > graph.collected())
        {
            let fresh = known.iter().fold(reached, |left, region| left.without(region.at(round)));
            for place in fresh.iter() {
                let node = row.node(place);
                if !allows(place, node) {
                    return None;
                }
                for (below, parents) in &node.parents {
                    self.0.entry(*below).or_default().add_all(parents);
                }
            }
            if !fresh.is_empty() {
                outside.0.insert(round, fresh);
            }
        }
        Some(outside)
    }
}
