//! Where an epoch ends, and what the next one takes over.

use tidewater_consensus::testing::{Fixture, slot};
use tidewater_consensus::{Commit, Draft, Graph, Orderer};
use tidewater_types::protocol::DRAIN_ROUNDS;
use tidewater_types::{Protocol, Round};

/// Four validators, each of which cites all in every round, and names `ready(round, author)`.
fn graph(fixture: &Fixture, ready: impl Fn(u64, usize) -> Option<u64>) -> Graph {
    let (mut graph, mut parents) = (Graph::new(fixture.chain.committee()), Vec::new());
    for round in 1..=24 {
        let build = |author| {
            let (slot, ready) = (slot(round, author), ready(round, author));
            let built =
                fixture.build_draft(Draft { slot, ready, ..Draft::default() }, parents.clone());
            assert!(built.accept(&mut graph));
            built.vertex().clone()
        };
        parents = (0..4).map(build).collect();
    }
    graph
}

/// Every height, with the orderer that is resumed from it.
fn heights(fixture: &Fixture, graph: &Graph) -> Vec<(Commit, Orderer)> {
    let mut orderer = Orderer::genesis(fixture.chain.committee(), *fixture.chain.protocol());
    let resumed = |commit: Commit| {
        let orderer = Orderer::resume(&fixture.chain, &commit.resume).unwrap();
        (commit, orderer)
    };
    std::iter::from_fn(|| orderer.next(graph)).map(resumed).collect()
}

fn fixture() -> Fixture {
    Fixture::new(4, Protocol::default())
}

#[test]
fn nothing_closes_unless_the_last_vertices_of_a_quorum_name_one_decree() {
    let cases: [fn(u64, usize) -> Option<u64>; 3] = [
        |_, author| (author < 2).then_some(1),
        |_, author| Some(author as u64 % 2),
        |round, author| (author < 2 && round < 5 || author >= 2 && round > 8).then_some(1),
    ];
    for ready in cases {
        let heights = heights(&fixture(), &graph(&fixture(), ready));
        assert!(heights.iter().all(|(_, after)| after.closing().is_none()));
    }
}

#[test]
fn the_first_decree_with_a_quorum_ends_the_epoch_from_whichever_height_one_resumes() {
    let fixture = fixture();
    // One is ready early, so its word must be carried across heights. All change their minds too late.
    let ready = |round, author| match round {
        8.. => Some(2),
        _ => (author == 0 || round >= 5 && author < 3).then_some(1),
    };
    let graph = graph(&fixture, ready);
    let heights = heights(&fixture, &graph);
    let closing = heights.iter().position(|(_, after)| after.closing().is_some()).unwrap();
    let (closing, (last, closed)) = (&heights[closing].1, heights.last().unwrap());
    assert_eq!((closing.round(), closing.closing().unwrap().serial()), (Round(6), 1));
    assert_eq!((closed.round(), closed.closing()), (Round(6) + DRAIN_ROUNDS, closing.closing()));

    for (at, (_, after)) in heights.iter().enumerate() {
        assert_eq!(after.is_closed(), after.height() == last.height);
        let mut resumed = after.clone();
        let rest = std::iter::from_fn(|| resumed.next(&graph)).map(|commit| commit.resume);
        assert!(rest.eq(heights[at + 1..].iter().map(|(commit, _)| commit.resume.clone())));
    }
}

#[test]
fn the_next_graph_has_its_leaders_at_once_and_its_heights_after_the_last() {
    let fixture = fixture();
    let heights = heights(&fixture, &graph(&fixture, |round, _| (round >= 5).then_some(1)));
    let next_graph = graph(&fixture, |_, _| None);
    let mut successors =
        Vec::from_iter(heights.iter().filter_map(|(_, after)| after.successor(&fixture.chain)));
    let (mut opening, (last, _)) = (successors.pop().unwrap(), heights.last().unwrap());
    assert!(!successors.is_empty());
    for mut early in successors {
        assert!(early.next(&next_graph).is_none());
        assert!((1..30).map(Round).all(|at| early.leaders_of(at) == opening.leaders_of(at)));
    }
    // The new graph's clocks are behind here, and the chain's time does not follow them back.
    let first = opening.next(&next_graph).unwrap();
    assert_eq!((first.height, first.timestamp), (last.height + 1, last.timestamp));
    assert!(opening.closing().is_none());
}
