//! A notation for graphs, so that a test of the commit rule reads like a figure in a paper.
//!
//! ```text
//! validators a b c d          one letter each
//! collection depth 4
//! round 2: a b cite all; d cites b c d; a' cites a b d1
//! rounds 3-5: all cite all
//! round 6: a b cite all and ack c5 d'5; c d cite all and accuse a
//! round 7: c cites all; others cite all but c and complain of c
//! round 8: all cite all and refuse c
//! expect a1 committed directly
//! next height orders a1 b1 a2
//! next height takes c5
//! next height takes nothing
//! the leader set is a b c
//! the struck are d
//! round 2 lines up d c b a
//! no next height
//! ```
//!
//! `a'` is a twin of `a`. A parent is in the previous round unless it has a number, and `all` is
//! the first vertex of each author there. A parcel is named like a vertex, by its carrier and
//! round. For `expect`, one anchor rotates: a1, b2, c3 and so on. For heights, the real schedule
//! runs with every validator in the leader set. Of four, d and b lead at first, in even and in odd
//! rounds, and c and a are the backups.

use std::collections::BTreeMap;

use crate::{Commit, Graph, Orderer, Slot, UnsignedVertex, Verdict, Vertex, decide};
use tidewater_types::{Protocol, Round, ValidatorId, ValidatorSet};

use super::{Fixture, all_anchors, parcel, slot};

pub struct Figure {
    pub fixture: Fixture,
    pub graph: Graph,
    pub orderer: Orderer,
    vertices: BTreeMap<(Slot, u8), Vertex>,
}

impl Figure {
    /// Builds the graph that `script` describes, and panics at the first line that does not hold.
    pub fn run(script: &str) -> Self {
        let mut figure = Self::new(4, 32);
        figure.extend(script);
        figure
    }

    pub fn extend(&mut self, script: &str) {
        for line in script.lines().map(str::trim).filter(|l| !l.is_empty() && !l.starts_with('#')) {
            println!("{line}");
            self.line(line);
        }
    }

    fn new(size: usize, depth: u64) -> Self {
        // So two of four suffice for a parcel, and twin parcels can both have them.
        let protocol = Protocol { extra_acks_percent: 0, ..all_anchors(depth) };
        let fixture = Fixture::new(size, protocol);
        let committee = fixture.chain.committee();
        let orderer = Orderer::genesis(committee, protocol);
        Self { fixture, graph: Graph::new(committee), orderer, vertices: BTreeMap::new() }
    }

    fn size(&self) -> usize {
        self.graph.committee().size()
    }

    fn line(&mut self, line: &str) {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["validators", ref names @ ..] => *self = Self::new(names.len(), 32),
            ["collection", "depth", depth] => {
                *self = Self::new(self.size(), depth.parse().unwrap())
            }
            ["round", round, "lines", "up", ref names @ ..] => {
                let ranked = names.iter().map(|name| parse(name, 0).0.author);
                assert_eq!(
                    self.orderer.leaders_of(Round(round.parse().unwrap())),
                    Vec::from_iter(ranked)
                )
            }
            ["round" | "rounds", span, ..] => {
                let mut ends =
                    span.trim_end_matches(':').split('-').map(|end| end.parse().unwrap());
                let first: u64 = ends.next().unwrap();
                for round in first..=ends.next().unwrap_or(first) {
                    let clauses = line.split_once(':').unwrap().1.split(';');
                    clauses.for_each(|clause| self.add(round, clause));
                }
            }
            ["expect", name, ref expected @ ..] => {
                assert_eq!(self.decision(name), expected.join(" "))
            }
            ["next", "height", "orders", ref names @ ..] => assert_eq!(self.next().unwrap(), names),
            ["next", "height", "takes", ref names @ ..] => {
                let names = names.iter().filter(|name| **name != "nothing");
                let expected =
                    names.map(|name| parse(name, 0)).map(|(slot, twin)| parcel(slot, twin));
                assert_eq!(self.commit().unwrap().parcels, Vec::from_iter(expected))
            }
            ["the", "leader", "set", "is", ref names @ ..] => {
                assert_eq!(self.orderer.leader_set(), set(&names.concat()))
            }
            ["the", "struck", "are", ref names @ ..] => {
                let members = self.graph.committee().members().zip(self.orderer.reputations());
                let struck = members.filter(|(_, reputation)| reputation.strikes > 0);
                assert_eq!(ValidatorSet::from_iter(struck.map(|(id, _)| id)), set(&names.concat()))
            }
            ["no", "next", "height"] => assert_eq!(self.next(), None),
            ["order", "all", "heights"] => while self.next().is_some() {},
            _ => panic!("not in the notation"),
        }
    }

    fn add(&mut self, round: u64, clause: &str) {
        let (clause, acks) = clause.split_once(" and ack ").unwrap_or((clause, ""));
        let (clause, refusals) = clause.split_once(" and refuse ").unwrap_or((clause, ""));
        let (clause, complaints) = clause.split_once(" and complain of ").unwrap_or((clause, ""));
        let (clause, accusations) = clause.split_once(" and accuse ").unwrap_or((clause, ""));
        let acks = acks.split_whitespace().map(|name| parse(name, 0));
        let acks: Vec<_> = acks.map(|(slot, twin)| parcel(slot, twin)).collect();
        let accusations = set(&accusations.replace(' ', ""));
        let (authors, parents) = clause.split_once(" cite").unwrap();
        let (parents, left_out) = parents.split_once(" but ").unwrap_or((parents, ""));
        let parents: Vec<_> = match parents.trim_start_matches('s').trim() {
            "all" => (0..self.size())
                .filter_map(|author| self.vertices.get(&(slot(round - 1, author), 0)).cloned())
                .filter(|parent| !set(left_out).contains(parent.author()))
                .collect(),
            names => (names.split_whitespace())
                .map(|name| self.vertices[&parse(name, round - 1)].clone())
                .collect(),
        };
        let authors: Vec<_> = match authors.trim() {
            "all" | "others" => (0..self.size())
                .map(|author| (slot(round, author), 0))
                .filter(|vertex| !self.vertices.contains_key(vertex))
                .collect(),
            names => names.split_whitespace().map(|name| parse(name, round)).collect(),
        };
        for (slot, twin) in authors {
            let draft = UnsignedVertex {
                slot,
                salt: [twin; 8],
                accusations,
                complaints: set(&complaints.replace(' ', "")),
                refusals: set(&refusals.replace(' ', "")),
                acks: acks.clone(),
                ..UnsignedVertex::default()
            };
            let built = self.fixture.build_draft(draft, parents.clone());
            assert!(built.accept(&mut self.graph));
            self.vertices.insert((slot, twin), built.vertex().clone());
        }
    }

    fn decision(&self, name: &str) -> String {
        let (slot, twin) = parse(name, 0);
        let rotating =
            |round: Round| vec![ValidatorId(((round.0 - 1) % self.size() as u64) as u16)];
        let decision = decide(&self.graph, slot.round, slot.round + 20, rotating)[0];
        assert_eq!(decision.slot, slot, "{name} is not an anchor");
        let how = if decision.direct { "directly" } else { "indirectly" };
        match decision.verdict {
            None => "undecided".into(),
            Some(Verdict::Skip) => format!("skipped {how}"),
            Some(Verdict::Commit(anchor)) if anchor == self.vertices[&(slot, twin)].citation() => {
                format!("committed {how}")
            }
            Some(Verdict::Commit(_)) => "passed over for its twin".into(),
        }
    }

    fn commit(&mut self) -> Option<Commit> {
        let commit = self.orderer.next(&self.graph)?;
        self.graph.collect(self.orderer.collected());
        Some(commit)
    }

    fn next(&mut self) -> Option<Vec<String>> {
        let commit = self.commit()?;
        let name = |vertex: &Vertex| {
            let letter = char::from(b'a' + vertex.author().0 as u8);
            format!("{letter}{}{}", "'".repeat(vertex.salt()[0].into()), vertex.round())
        };
        Some(commit.vertices.iter().map(name).collect())
    }
}

/// The validators with these letters.
pub fn set(names: &str) -> ValidatorSet {
    names.bytes().map(|name| ValidatorId(u16::from(name - b'a'))).collect()
}

fn parse(name: &str, usual_round: u64) -> (Slot, u8) {
    let round = name[1..].trim_start_matches('\'').parse().unwrap_or(usual_round);
    (slot(round, usize::from(name.as_bytes()[0] - b'a')), name.matches('\'').count() as u8)
}
