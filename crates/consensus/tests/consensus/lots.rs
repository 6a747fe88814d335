//! Rounds that are led by lot. Views know different tickets, and must still decide alike.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::testing::{Built, Fixture, slot};
use tidewater_consensus::{Graph, Orderer, UnsignedVertex, Verdict, Vertex};
use tidewater_types::protocol::waits::ROUNDS_BEFORE_LOTS;
use tidewater_types::{Protocol, Round, Wire};

use crate::hostile::graph_with_tickets;

/// How each round by lot ends, as far as these vertices decide it.
fn outcomes(fixture: &Fixture, vertices: &[Built]) -> BTreeMap<Round, Verdict> {
    let mut graph = Graph::new(fixture.chain.committee());
    assert!(vertices.iter().all(|built| built.accept(&mut graph)));
    let orderer = Orderer::first(&fixture.chain);
    let decisions = orderer.decide(&graph, graph.top());
    let rounds = decisions.chunk_by(|a, b| a.slot.round == b.slot.round).filter_map(<[_]>::last);
    let by_lot = rounds.filter(|last| orderer.is_by_lot(last.slot.round));
    by_lot.filter_map(|last| Some((last.slot.round, last.verdict?))).collect()
}

/// Some of the vertices, with their histories.
fn view(all: &[Built], rng: &mut ChaCha8Rng) -> Vec<Built> {
    let (share, mut cited, mut view) = (rng.random_range(0.1..1.0), BTreeSet::new(), Vec::new());
    for built in all.iter().rev() {
        if cited.contains(&built.vertex().citation()) || rng.random_bool(share) {
            cited.extend(built.parents.iter().map(Vertex::citation));
            view.push(built.clone());
        }
    }
    view.reverse();
    view
}

#[test]
fn views_that_know_different_tickets_decide_alike() {
    let seeds = std::env::var("SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    let mut compared = 0;
    for seed in 0..seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let fixture = Fixture::new(rng.random_range(4..=10), Protocol::default());
        let all = graph_with_tickets(&fixture, &mut rng);
        let mut known = outcomes(&fixture, &all);
        for (round, verdict) in (0..6).flat_map(|_| outcomes(&fixture, &view(&all, &mut rng))) {
            let before = known.insert(round, verdict);
            assert!(before.is_none_or(|it| it == verdict), "seed {seed} forks in round {round}");
            compared += u64::from(before.is_some());
        }
    }
    assert!(compared > 10 * seeds, "{compared}");
}

#[test]
fn the_lowest_true_ticket_leads_and_a_lower_false_one_does_not() {
    let (fixture, by_lot) = (Fixture::new(7, Protocol::default()), ROUNDS_BEFORE_LOTS + 1);
    let lot = |round, author| fixture.ticket(slot(round, author)).lot();
    let winner = (0..7).min_by_key(|author| lot(by_lot, *author)).unwrap();
    let liar = (winner + 1) % 7;
    let luckier = (1..).find(|round| lot(*round, liar) < lot(by_lot, winner)).unwrap();
    let mut all = Vec::<Built>::new();
    for round in 1..=by_lot + 2 {
        let parents = Vec::from_iter(all.iter().rev().take(7).map(|it| it.vertex().clone()));
        for author in 0..7 {
            let drawn_for = if author == liar { luckier } else { round };
            let ticket = Some(fixture.ticket(slot(drawn_for, author)));
            let draft =
                UnsignedVertex { slot: slot(round, author), ticket, ..UnsignedVertex::default() };
            // The liar splits the votes, so its slot would hold the round up.
            let is_cited = |parent: &&Vertex| author < 3 || parent.author().index() != liar;
            let built =
                fixture.build_draft(draft, parents.iter().filter(is_cited).cloned().collect());
            assert_eq!(Vertex::decode(&built.vertex().encode()).as_ref(), Ok(built.vertex()));
            all.push(built);
        }
    }
    let outcome = outcomes(&fixture, &all).remove(&Round(by_lot));
    assert!(matches!(outcome, Some(Verdict::Commit(it)) if it.slot == slot(by_lot, winner)));
}
