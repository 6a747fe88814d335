//! Refusals: whoever cites and refuses what, a slot is never both skipped and certified.
//!
//! One slot has twins. Each honest validator signs one vertex of the next round, which cites either
//! twin or neither, and may refuse their author. Each liar signs every one of those six. That is the
//! most that any graph could hold, and a graph with less has fewer votes and fewer abstainers. The
//! rest of the commit rule does not depend on what a vote is, and `consensus` searches it for forks.

use stateright::{Model, Property};
use tidewater_consensus::commit::{abstainers, candidates, directly};
use tidewater_consensus::testing::{Fixture, all_anchors, layers, slot};
use tidewater_consensus::{Graph, UnsignedVertex, Valid, Verdict, Vertex};
use tidewater_types::{Committee, Round, Signature, ValidatorId, ValidatorSet, Wire};

const NEVER_BOTH: &str = "a slot that is skipped directly has no certificate";
const ONE_TWIN: &str = "at most one twin has a certificate";
const SKIPPED: &str = "a slot that every honest validator refuses is skipped directly";
const AS_BUILT: &str = "the real commit rule counts as the rules say";

/// It is a liar, as are the next `f - 1`.
const LEADER: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    RefusalsStillVote,
    RefusalsDoNotAbstain,
    OneHonestRefusalSkips,
    ALiarsRefusalCountsTwice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ballot {
    twin: Option<usize>,
    refuses: bool,
}

fn every_ballot() -> impl Iterator<Item = Ballot> {
    let both = |twin| [false, true].map(|refuses| Ballot { twin, refuses });
    [None, Some(0), Some(1)].into_iter().flat_map(both)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Those of the first few honest validators.
    ballots: Vec<Ballot>,
    departs_from_rules: bool,
}

/// Who abstains, and who votes for each twin.
type Count = (ValidatorSet, [ValidatorSet; 2]);

struct Refusing {
    fixture: Fixture,
    flaw: Option<Flaw>,
}

impl std::fmt::Debug for Refusing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Refusing({}, {:?})", self.committee().size(), self.flaw)
    }
}

impl Refusing {
    fn of(size: usize, flaw: Option<Flaw>) -> Self {
        Self { fixture: Fixture::new(size, all_anchors(8)), flaw }
    }

    fn committee(&self) -> Committee {
        self.fixture.chain.committee()
    }

    fn cast(&self, state: &State) -> Vec<(ValidatorId, Ballot)> {
        let faulty = self.committee().max_faulty();
        let liars = self.committee().members().take(faulty);
        let lies = liars.flat_map(|id| every_ballot().map(move |ballot| (id, ballot)));
        lies.chain(self.committee().members().skip(faulty).zip(state.ballots.clone())).collect()
    }

    fn who(&self, state: &State, did: impl Fn(Ballot) -> bool) -> ValidatorSet {
        self.cast(state).into_iter().filter(|(_, ballot)| did(*ballot)).map(|(id, _)| id).collect()
    }

    fn count(&self, state: &State) -> Count {
        let has = |flaw| self.flaw == Some(flaw);
        let abstains =
            |it: Ballot| it.twin.is_none() || it.refuses && !has(Flaw::RefusalsDoNotAbstain);
        let votes = |it: Ballot| !it.refuses || has(Flaw::RefusalsStillVote);
        let voters = |twin| self.who(state, |it| it.twin == Some(twin) && votes(it));
        (self.who(state, abstains), [0, 1].map(voters))
    }

    fn is_skipped(&self, state: &State) -> bool {
        let (committee, abstainers) = (self.committee(), self.count(state).0.len());
        let refusers = self.who(state, |it| it.refuses).len();
        abstainers >= committee.quorum()
            || match self.flaw {
                Some(Flaw::OneHonestRefusalSkips) => refusers >= committee.one_honest(),
                Some(Flaw::ALiarsRefusalCountsTwice) => {
                    abstainers + committee.max_faulty() >= committee.quorum()
                }
                _ => false,
            }
    }

    fn certified(&self, state: &State) -> usize {
        self.count(state).1.into_iter().filter(|it| self.committee().is_quorum(*it)).count()
    }

    /// Whether the real rule agrees, on a graph that the ballots reach in their order or the opposite.
    fn is_as_built(&self, state: &State, reversed: bool) -> bool {
        let mut graph = Graph::new(self.committee());
        // Nothing here checks a signature, so none is made.
        let mut add = |draft: UnsignedVertex, parents: &[Vertex]| {
            let draft = UnsignedVertex { layers: layers(parents), ..draft };
            let vertex = Vertex::decode(&(draft, Signature([0; 64])).encode()).unwrap();
            let hints = Vec::from_iter(parents.iter().map(Vertex::citation));
            graph
                .accept(&Valid::logged(vertex.clone(), &self.fixture.chain).unwrap(), &hints)
                .unwrap();
            vertex
        };
        let first = |author, twin| UnsignedVertex {
            slot: slot(1, author),
            salt: [twin; 8],
            ..UnsignedVertex::default()
        };
        let twins = [0, 1].map(|twin| add(first(LEADER, twin), &[]));
        let others = Vec::from_iter((1..self.committee().size()).map(|id| add(first(id, 0), &[])));
        let mut cast = self.cast(state);
        if reversed {
            cast.reverse();
        }
        for (author, Ballot { twin, refuses }) in cast {
            let refusals = refuses.then_some(twins[0].author()).into_iter().collect();
            let parents = others.iter().chain(twin.map(|it| &twins[it])).cloned();
            let draft = UnsignedVertex {
                slot: slot(2, author.index()),
                refusals,
                ..UnsignedVertex::default()
            };
            add(draft, &Vec::from_iter(parents));
        }

        let (at, row) = (slot(1, LEADER), graph.row(Round(2)).unwrap());
        let voters = twins.map(|twin| {
            let votes = candidates(&graph, at).filter(|(it, _)| *it == twin.citation());
            let places = votes.flat_map(|(_, votes)| Vec::from_iter(votes.iter()));
            ValidatorSet::from_iter(places.map(|place| row.node(place).vertex().author()))
        });
        // A twin that could have no certificate may be left out.
        let quorums = |voters: [ValidatorSet; 2]| {
            voters.map(|it| self.committee().is_quorum(it).then_some(it))
        };
        let expected = self.count(state);
        (abstainers(&graph, at), quorums(voters)) == (expected.0, quorums(expected.1))
            && (directly(&graph, at) == Some(Verdict::Skip)) == self.is_skipped(state)
    }
}

impl Model for Refusing {
    type State = State;
    type Action = Ballot;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Ballot>) {
        actions.extend(every_ballot().filter(|_| state.ballots.len() < self.committee().quorum()));
    }

    fn next_state(&self, state: &State, ballot: Ballot) -> Option<State> {
        let mut next = state.clone();
        next.ballots.push(ballot);
        next.departs_from_rules = self.flaw.is_none()
            && ![false, true].into_iter().all(|reversed| self.is_as_built(&next, reversed));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_BOTH, |model: &Self, state| {
                !model.is_skipped(state) || model.certified(state) == 0
            }),
            Property::always(ONE_TWIN, |model: &Self, state| model.certified(state) <= 1),
            Property::always(SKIPPED, |model: &Self, state: &State| {
                let refusers = state.ballots.iter().filter(|it| it.refuses).count();
                refusers < model.committee().quorum() || model.is_skipped(state)
            }),
            Property::always(AS_BUILT, |_, state: &State| !state.departs_from_rules),
            Property::sometimes("a refused twin is certified", |model: &Self, state: &State| {
                model.certified(state) == 1 && state.ballots.iter().any(|it| it.refuses)
            }),
        ]
    }
}

#[test]
fn any_votes_and_refusals_of_four_to_seven() {
    (4..=7).for_each(|size| crate::holds(Refusing::of(size, None)));
}

#[test]
fn each_planted_error_is_found() {
    for (flaw, property) in [
        (Flaw::RefusalsStillVote, NEVER_BOTH),
        (Flaw::RefusalsDoNotAbstain, SKIPPED),
        (Flaw::OneHonestRefusalSkips, NEVER_BOTH),
        (Flaw::ALiarsRefusalCountsTwice, NEVER_BOTH),
    ] {
        crate::breaks(Refusing::of(4, Some(flaw)), property);
    }
}
