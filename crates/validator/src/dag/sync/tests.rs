//! What is parked while its history is missing, and what a peer is told is held here.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_consensus::testing::{Built, Figure, Fixture, all_anchors, layers, slot};
use tidewater_consensus::{Citation, Graph, Layer, Obstacle, Valid, Vertex};
use tidewater_types::{Committee, Protocol, Round, ValidatorId};

use super::{EquivocationStocks, Holdings, Parking};

const SHARE_BYTES: usize = 1 << 20;

fn ample() -> EquivocationStocks {
    EquivocationStocks::new(Committee::of(4), usize::MAX)
}

fn first_round(fixture: &Fixture) -> Vec<Built> {
    (0..4).map(|author| fixture.build(slot(1, author), 0, Vec::new())).collect()
}

fn vertices(built: &[Built]) -> Vec<Vertex> {
    built.iter().map(|built| built.vertex().clone()).collect()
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
            &mut ample(),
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
        assert_eq!(lot.parking.release(&mut lot.graph, &mut ample()).len(), 1);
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
fn a_wrong_guess_between_twins_is_parked_until_it_is_repaired() {
    let fixture = Fixture::new(4, all_anchors(8));
    let mut graph = Graph::new(fixture.chain.committee());
    let mut parking = Parking::new(fixture.chain.committee(), SHARE_BYTES);
    let round = first_round(&fixture);
    assert!(round.iter().all(|built| built.accept(&mut graph)));
    let twin = fixture.build(slot(1, 3), 1, Vec::new());
    let child = fixture.build(
        slot(2, 0),
        0,
        vertices(&[&round[..3], std::slice::from_ref(&twin)].concat()),
    );

    assert!(!parking.admit(
        &mut graph,
        &mut ample(),
        child.valid.clone(),
        &[],
        ValidatorId(0),
        Duration::ZERO
    ));
    assert_eq!(
        parking.sent_by(ValidatorId(0)).next().unwrap().obstacle(),
        Obstacle::Mismatch(Round(1))
    );
    assert!(twin.accept(&mut graph));
    assert!(parking.release(&mut graph, &mut ample()).is_empty());

    let hints = [twin.vertex().citation()];
    assert!(parking.admit_again(child.vertex().citation(), &hints, ValidatorId(0), Duration::ZERO));
    assert_eq!(parking.release(&mut graph, &mut ample()).len(), 1);
    assert_eq!(graph.hints(child.vertex()), [twin.vertex().citation()]);
    assert_eq!(parking.bytes(), 0);
}

#[test]
fn a_liar_can_fill_only_its_own_share_of_the_parking() {
    let fixture = Fixture::new(4, all_anchors(8));
    let mut graph = Graph::new(fixture.chain.committee());
    let mut parking = Parking::new(fixture.chain.committee(), SHARE_BYTES);
    let invented = layers(&vertices(&first_round(&fixture)))[0];
    for round in 2..1000 {
        let layer = Layer { round: Round(round - 1), ..invented };
        let vertex = fixture.sign(slot(round, 3), 0, vec![layer], Vec::new());
        let valid = Valid::logged(vertex, &fixture.chain).unwrap();
        parking.admit(&mut graph, &mut ample(), valid, &[], ValidatorId(3), Duration::ZERO);
    }
    assert!(parking.bytes() <= SHARE_BYTES + (20 << 10));
    assert!(!parking.has_room(ValidatorId(3), Round(1000)));
    assert!(parking.has_room(ValidatorId(2), Round(1000)));
}

#[test]
fn a_full_share_makes_room_for_a_lower_round() {
    let fixture = Fixture::new(4, all_anchors(8));
    let mut graph = Graph::new(fixture.chain.committee());
    let mut parking = Parking::new(fixture.chain.committee(), SHARE_BYTES);
    let absent = layers(&vertices(&first_round(&fixture)))[0];
    for round in (3..1000).chain([2]) {
        let layer = Layer { round: Round(round - 1), ..absent };
        let vertex = fixture.sign(slot(round, 3), 0, vec![layer], Vec::new());
        let valid = Valid::logged(vertex, &fixture.chain).unwrap();
        parking.admit(&mut graph, &mut ample(), valid, &[], ValidatorId(3), Duration::ZERO);
    }
    assert!(parking.bytes() <= SHARE_BYTES + (20 << 10));
    assert_eq!(parking.sent_by(ValidatorId(3)).next().unwrap().vertex().round(), Round(2));
}
