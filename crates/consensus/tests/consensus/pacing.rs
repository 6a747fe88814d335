//! The pacemaker and the schedule, from the point of view of validator `a`.

use std::time::Duration;

use tidewater_consensus::{Company, Pace, Pacemaker};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use crate::notation::Figure;

const NOW: Duration = Duration::from_secs(100);

fn set(names: &str) -> ValidatorSet {
    names.bytes().map(|name| ValidatorId(u16::from(name - b'a'))).collect()
}

fn company(connected: &str, shunned: &str) -> Company {
    Company { connected: set(connected), shunned: set(shunned), ..Company::default() }
}

fn pacemaker(figure: &Figure, floor: u64) -> Pacemaker {
    Pacemaker::new(figure.graph.committee(), ValidatorId(0), Round(floor))
}

fn pace(figure: &Figure, floor: u64, company: Company) -> Pace {
    pacemaker(figure, floor).poll(&figure.graph, &figure.orderer, company, Duration::ZERO, NOW)
}

fn cited(figure: &Figure, round: u64, company: Company) -> Vec<(u64, ValidatorSet)> {
    let (graph, orderer) = (&figure.graph, &figure.orderer);
    let (layers, _) = pacemaker(figure, round).propose(graph, orderer, company, Round(round), NOW);
    layers.iter().map(|layer| (layer.round.0, layer.authors)).collect()
}

#[test]
fn nothing_is_proposed_without_a_quorum() {
    let figure = Figure::run("round 1: a b cite all");
    assert_eq!(pace(&figure, 2, company("abcd", "")), Pace::WaitForQuorum);
}

#[test]
fn only_a_connected_anchor_is_waited_for_and_only_for_a_grace() {
    let figure = Figure::run("round 1: all cite all \n round 2: a b c cite all");
    assert_eq!(pace(&figure, 3, company("abc", "")), Pace::Propose(Round(3)));
    assert_eq!(pace(&figure, 3, company("abcd", "d")), Pace::Propose(Round(3)));

    let mut pacemaker = pacemaker(&figure, 3);
    let mut poll = |now| {
        pacemaker.poll(&figure.graph, &figure.orderer, company("abcd", ""), Duration::ZERO, now)
    };
    let Pace::WaitUntil(deadline) = poll(NOW) else { panic!("d was not waited for") };
    assert_eq!(poll(deadline), Pace::Propose(Round(3)));
}

#[test]
fn the_grace_grows_while_nothing_commits() {
    let grace = |rounds: u64| {
        let script =
            format!("rounds 1-{}: all cite all\nround {rounds}: a b c cite all", rounds - 1);
        match pace(&Figure::run(&script), rounds + 1, company("abcd", "")) {
            Pace::WaitUntil(deadline) => deadline - NOW,
            other => panic!("{other:?}"),
        }
    };
    assert!(grace(8) > grace(3));
}

#[test]
fn a_round_is_jumped_only_when_its_slots_are_decided() {
    let mut figure = Figure::run("rounds 1-7: b c d cite all");
    assert_eq!(pace(&figure, 2, company("abcd", "")), Pace::Propose(Round(2)));
    figure.extend("order all heights");
    assert_eq!(figure.orderer.round(), Round(5));
    assert_eq!(pace(&figure, 2, company("abcd", "")), Pace::Propose(Round(7)));
}

#[test]
fn shunning_leaves_out_neither_an_anchor_nor_the_quorum() {
    // Round 1 has no anchors, and in round 2 everybody is one.
    let figure = Figure::run("rounds 1-2: all cite all");
    assert_eq!(cited(&figure, 2, company("abcd", "d")), [(1, set("abc"))]);
    assert_eq!(cited(&figure, 2, company("abcd", "cd")), [(1, set("abc"))]);
    assert_eq!(cited(&figure, 3, company("abcd", "d")), [(2, set("abcd"))]);
}

#[test]
fn late_vertices_are_cited() {
    let figure = Figure::run("round 1: all cite all \n rounds 2-3: b c d cite b c d");
    assert_eq!(cited(&figure, 4, company("abcd", "")), [(3, set("bcd")), (1, set("a"))]);
}

#[test]
fn all_of_f_can_be_set_aside_and_come_back() {
    let mut figure = Figure::run(
        "validators a b c d e f g
         rounds 1-6: a b c d e cite all
         order all heights",
    );
    assert_eq!(figure.orderer.anchors(Round(7)), set("abcde"));
    for round in 7..80 {
        figure.extend(&format!("round {round}: all cite all \n order all heights"));
    }
    assert_eq!(figure.orderer.anchors(Round(80)), set("abcdefg"));
}

#[test]
fn far_past_the_last_anchor_one_slot_rotates_over_everybody() {
    let figure = Figure::run("validators a b c d e f g");
    let turn = |first: u64| (first..first + 7).map(|round| figure.orderer.anchors(Round(round)));
    assert!(turn(14).all(|anchors| anchors.len() == 1));
    assert_eq!(turn(14).fold(ValidatorSet::default(), |all, one| all | one), set("abcdefg"));
    assert!(turn(14).ne(turn(21)));
}

#[test]
fn no_more_outcasts_are_cited_than_the_quorum_needs() {
    let figure = Figure::run("validators a b c d e f g \n round 1: a b c d f g cite all");
    let company = Company { outcast: set("fg"), ..company("abcdefg", "fg") };
    assert_eq!(cited(&figure, 2, company), [(1, set("abcdf"))]);
}

#[test]
fn a_vertex_under_repair_is_waited_for_rather_than_an_outcast_cited() {
    let figure = Figure::run("rounds 1-5: a b d cite all");
    let company = Company { outcast: set("d"), parked: set("c"), ..company("abcd", "d") };
    let Pace::WaitUntil(deadline) = pace(&figure, 6, company) else { panic!("d was cited") };
    assert!(deadline > NOW + Duration::from_secs(1));
}
