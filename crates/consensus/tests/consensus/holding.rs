//! What the graph and the parking hold, what they say of it, and what they let go.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_consensus::{
    Citation, Graph, Holdings, Layer, Obstacle, Orderer, Parking, Valid, Vertex,
};
use tidewater_types::{Chain, Protocol, Round, ValidatorId};

use crate::fixture::{Built, Fixture, layers, parcel, slot};
use crate::notation::{Figure, set};

fn first(figure: &Figure, round: u64, author: usize) -> &Vertex {
    figure.graph.in_slot(slot(round, author)).next().unwrap()
}

#[test]
fn a_citation_names_its_parents_by_digest_and_hints_only_at_twins() {
    let figure = Figure::run("round 1: a b c c' d d' cite all");
    let mut hints = Vec::new();
    let layer = figure.graph.cite(Round(1), set("abc"), &mut hints);
    assert_eq!([layer], layers(&[0, 1, 2].map(|author| first(&figure, 1, author).clone()))[..]);
    assert_eq!(hints, [first(&figure, 1, 2).citation()]);
}

#[test]
fn the_voters_of_a_slot_are_those_who_cite_it_in_the_next_round() {
    let figure = Figure::run(
        "rounds 1-2: all cite all
         round 3: a b cite all; c d cite a b c",
    );
    assert_eq!(figure.graph.voters(slot(2, 3)), set("ab"));
}

#[test]
fn acknowledgements_go_with_their_parcels_round_and_late_ones_are_not_kept() {
    let mut figure = Figure::run(
        "rounds 1-3: all cite all
         round 4: all cite all and ack a2 a3",
    );
    figure.graph.collect(Round(2));
    figure.extend("round 5: all cite all and ack b2");
    let acks = [(2, 0), (2, 1), (3, 0)].map(|(round, carrier)| parcel(slot(round, carrier), 0));
    assert_eq!(acks.map(|id| figure.graph.acks().of(&id).len()), [0, 0, 4]);
}

#[test]
fn collected_rounds_are_kept_a_little_longer_for_peers() {
    let mut figure = Figure::run("rounds 1-40: all cite all");
    figure.graph.collect(Round(30));
    assert_eq!(figure.graph.upwards_from(Round(0)).next().unwrap().round(), Round(6));
}

#[test]
fn holdings_say_which_slots_are_wanted() {
    let mut figure = Figure::run(
        "rounds 1-5: a b c cite all
         round 6: a cites all",
    );
    figure.graph.collect(Round(2));
    let held = Holdings::of(&figure.graph, &BTreeSet::new());
    assert_eq!(held.top(), Round(5));
    let slots = [(2, 3), (3, 3), (3, 2), (6, 0), (6, 1), (9, 0)];
    let lacks = slots.map(|(round, author)| held.lacks(slot(round, author)));
    assert_eq!(lacks, [false, true, false, false, true, true]);
}

struct Lot {
    fixture: Fixture,
    graph: Graph,
    parking: Parking,
    /// The first round, of which the graph lacks the last.
    first: Vec<Built>,
}

impl Lot {
    fn new(share_bytes: usize) -> Self {
        let fixture = Fixture::new(4, Protocol::default());
        let committee = fixture.chain.committee();
        let (mut graph, parking) = (Graph::new(committee), Parking::new(committee, share_bytes));
        let first = Vec::from_iter((0..4).map(|by| fixture.build(slot(1, by), 0, Vec::new())));
        assert!(first[..3].iter().all(|built| built.accept(&mut graph)));
        Self { fixture, graph, parking, first }
    }

    /// Parks a vertex that cites these, as if they were of the round before its own.
    fn park(&mut self, (round, author): (u64, usize), parents: &[&Built], source: u16) -> Vertex {
        let parents = Vec::from_iter(parents.iter().map(|parent| parent.vertex().clone()));
        let layer = Layer { round: Round(round - 1), ..layers(&parents)[0] };
        let vertex = self.fixture.sign(slot(round, author), 0, vec![layer], Vec::new());
        let valid = Valid::logged(vertex.clone(), &self.fixture.chain).unwrap();
        let hints = Vec::from_iter(parents.iter().map(Vertex::citation));
        assert!(!self.parking.admit(
            &mut self.graph,
            valid,
            &hints,
            ValidatorId(source),
            Duration::ZERO
        ));
        vertex
    }
}

#[test]
fn a_wrong_guess_is_tried_again_when_its_round_gains_a_twin_or_is_collected() {
    for is_collected in [false, true] {
        let mut lot = Lot::new(1 << 20);
        let (first, twin) = (lot.first.clone(), lot.fixture.build(slot(1, 2), 1, Vec::new()));
        lot.park((2, 0), &[&first[0], &first[1], &twin], 0);
        let parked = lot.parking.sent_by(ValidatorId(0)).next().unwrap();
        assert_eq!(parked.obstacle(), Obstacle::Mismatch(Round(1)));
        if is_collected {
            lot.graph.collect(Round(1))
        } else {
            assert!(twin.accept(&mut lot.graph))
        }
        assert_eq!(lot.parking.release(&mut lot.graph).len(), 1);
    }
}

#[test]
fn each_peers_copy_is_charged_to_it_and_goes_with_it_and_a_slot_shows_the_vertex_once() {
    let mut lot = Lot::new(1 << 20);
    let first = lot.first.clone();
    let [vertex, _] = [1, 2].map(|source| lot.park((2, 0), &Vec::from_iter(&first), source));
    let charge = (16 << 10) + vertex.footprint_bytes();
    for (evicted, copies) in [(3, 2), (1, 1), (2, 0)] {
        lot.parking.evict(ValidatorId(evicted));
        assert_eq!(lot.parking.bytes(), copies * charge);
        assert_eq!(lot.parking.in_slot(slot(2, 0)).count(), copies.min(1));
    }
}

/// They are not charged for, and a liar could send new ones for ever.
#[test]
fn hints_at_slots_that_a_parked_vertex_does_not_cite_are_not_kept() {
    let mut lot = Lot::new(1 << 20);
    let first = lot.first.clone();
    let vertex = lot.park((2, 0), &Vec::from_iter(&first), 1).citation();
    let held = |lot: &Lot| format!("{:?}", lot.parking.sent_by(ValidatorId(1)).next());
    let (before, hints) = (
        held(&lot),
        [(1, 9), (7, 0)].map(|(round, by)| Citation { slot: slot(round, by), ..vertex }),
    );
    assert!(lot.parking.admit_again(vertex, &hints, ValidatorId(1), Duration::ZERO));
    assert_eq!(held(&lot), before);
}

#[test]
fn a_full_share_gives_up_its_highest_round_for_a_lower_one_and_not_for_an_equal() {
    let mut lot = Lot::new(30 << 10);
    let first = lot.first.clone();
    for place in [(9, 0), (8, 0), (7, 0), (6, 0), (7, 1)] {
        lot.park(place, &Vec::from_iter(&first), 1);
    }
    let parked = lot.parking.sent_by(ValidatorId(1)).map(|parked| parked.vertex().slot());
    assert!(parked.eq([slot(6, 0), slot(7, 0)]));
}

#[test]
fn an_ordering_state_is_resumed_only_on_a_chain_that_it_fits() {
    let mut figure = Figure::run("rounds 1-20: all cite all");
    let resume = std::iter::from_fn(|| figure.orderer.next(&figure.graph)).last().unwrap().resume;
    let protocol = *figure.fixture.chain.protocol();
    let fits = |chain: Chain| Orderer::resume(&chain, &resume).is_ok();
    assert!(fits(Fixture::new(4, protocol).chain));
    assert!(!fits(Fixture::new(3, protocol).chain) && !fits(Fixture::new(5, protocol).chain));
    assert!(!fits(Fixture::new(4, Protocol { collection_depth: 8, ..protocol }).chain));
}
