//! Who is in the leader set, and who anchors when nobody in it does.

use tidewater_consensus::Orderer;
use tidewater_types::{Chain, Genesis, Protocol, Round, ValidatorId, ValidatorSet};

use tidewater_consensus::testing::{Figure, set};

/// Seven validators, of whom one anchors each round.
fn with_leader_set(leader_set_size: usize, anchor_pool_percent: usize) -> Figure {
    let mut figure = Figure::run("validators a b c d e f g");
    let protocol = Protocol {
        leader_set_size,
        anchor_pool_percent,
        anchors_per_round: 1,
        ..Protocol::default()
    };
    figure.orderer = Orderer::genesis(figure.graph.committee(), protocol);
    figure
}

/// Adds a round in which everybody else cites `passed_over` a round late, and orders what it decides.
fn add_round(figure: &mut Figure, round: u64, passed_over: Option<ValidatorId>) {
    let letter = |id: ValidatorId| format!("{} ", char::from(b'a' + id.0 as u8));
    let others = set("abcdefg").iter().filter(|id| Some(*id) != passed_over);
    let others = String::from_iter(others.map(letter));
    let line = match passed_over.filter(|_| round > 1) {
        Some(id) => {
            let late =
                if round > 2 { format!("{}{}", letter(id).trim(), round - 2) } else { "".into() };
            format!("{others}cite {others}{late}; {}cites all", letter(id))
        }
        None => "all cite all".into(),
    };
    figure.extend(&format!("round {round}: {line} \n order all heights"));
}

#[test]
fn one_that_has_lost_a_seat_comes_after_those_that_never_have() {
    let mut figure = with_leader_set(1, 100);
    let seated = |figure: &Figure| figure.orderer.leader_set().iter().next().unwrap();
    // It is at the front of the shuffle, so only its record can keep it from the next vacancy.
    let first = seated(&figure);
    (1..=20).for_each(|round| add_round(&mut figure, round, Some(first)));
    let second = seated(&figure);
    assert_ne!(second, first);
    (21..=120).for_each(|round| add_round(&mut figure, round, None));
    assert_eq!(seated(&figure), second);

    (121..=145).for_each(|round| add_round(&mut figure, round, Some(second)));
    assert!(![first, second].contains(&seated(&figure)));
}

#[test]
fn a_badly_placed_anchor_loses_its_seat_at_round_64_and_never_later() {
    let mut figure = with_leader_set(3, 67);
    // It is cited in time only when it is the anchor, so it never fails, and has the lowest score.
    let add_round_far_from = |figure: &mut Figure, round: u64, far| {
        let is_anchor = in_line(figure, round - 1).contains(far);
        add_round(figure, round, (!is_anchor).then_some(far));
    };
    let first = figure.orderer.leader_set().iter().next().unwrap();
    for round in 1..=80 {
        add_round_far_from(&mut figure, round, first);
        assert_eq!(figure.orderer.leader_set().contains(first), figure.orderer.round() < Round(64));
    }
    assert_eq!(figure.orderer.reputations()[first.index()].strikes, 0);

    let (leader_set, later) =
        (figure.orderer.leader_set(), figure.orderer.leader_set().iter().next().unwrap());
    for round in 81..=200 {
        add_round_far_from(&mut figure, round, later);
        assert_eq!(figure.orderer.leader_set(), leader_set);
    }
}

/// The first primary is cited as often as anyone, as it would be anywhere on earth.
#[test]
fn being_waited_for_keeps_no_first_primary_in_its_seat_but_did_in_protocol_11() {
    let stays = |version| {
        let mut figure = Figure::run("validators a b c d e f g");
        let genesis = Genesis {
            protocol_version: version,
            protocol: Protocol::default(),
            ..figure.fixture.chain.genesis().clone()
        };
        figure.orderer = Orderer::first(&Chain::new(genesis).unwrap());
        let primaries = |figure: &Figure, round: u64| {
            ValidatorSet::from_iter(
                [0, 1].map(|it| figure.orderer.leaders_of(Round(round + it))[0]),
            )
        };
        let first = primaries(&figure, 2);
        (1..=80).for_each(|round| add_round(&mut figure, round, None));
        assert!(figure.orderer.reputations().iter().all(|it| it.strikes == 0));
        (first & primaries(&figure, 81)).len()
    };
    assert_eq!([11, 12].map(stays), [2, 0]);
}

fn in_line(figure: &Figure, round: u64) -> ValidatorSet {
    figure.orderer.leaders_of(Round(round)).into_iter().collect()
}

#[test]
fn all_of_f_can_lose_their_seats_and_come_back() {
    let mut figure = Figure::run(
        "validators a b c d e f g
         rounds 1-6: a b c e g cite all
         order all heights
         the leader set is a b c e g",
    );
    assert_eq!(in_line(&figure, 12), set("abceg"));
    for round in 7..80 {
        figure.extend(&format!("round {round}: all cite all \n order all heights"));
    }
    assert_eq!(in_line(&figure, 80), set("abcdefg"));
}

#[test]
fn a_backup_that_goes_dark_is_replaced_before_it_is_needed() {
    let mut figure = with_leader_set(3, 100);
    assert_eq!(figure.orderer.leader_set(), set("def"));
    figure.extend(
        "rounds 1-4: all cite all \n rounds 5-12: a b c d f g cite all \n order all heights",
    );
    let leaders = figure.orderer.leader_set();
    assert_eq!((leaders.len(), leaders & set("def")), (3, set("df")));
    figure.extend("the struck are");
}

#[test]
fn far_past_the_last_anchor_the_first_slot_rotates_over_everybody_and_has_f_backups() {
    let figure = Figure::run("validators a b c d e f g");
    let turn = |first: u64| (first..first + 7).map(|round| figure.orderer.leaders_of(Round(round)));
    assert!((14..21).all(|round| in_line(&figure, round).len() == 3));
    assert_eq!(ValidatorSet::from_iter(turn(14).map(|leaders| leaders[0])), set("abcdefg"));
    // In a cycle of more than `3f`, some three in a row are honest. With a new order each time, none need be.
    assert!(turn(14).eq(turn(21)));
}

#[test]
fn the_rotation_is_drawn_from_the_first_anchor_and_again_every_1024_rounds() {
    let rotation = |figure: &Figure| Vec::from_iter((7000..7007).map(|at| in_line(figure, at)));
    let mut figures = ["", "and accuse g"].map(|difference| {
        Figure::run(&format!(
            "validators a b c d e f g \n rounds 1-4: all cite all {difference} \n order all heights"
        ))
    });
    let first = rotation(&figures[0]);
    assert_ne!(first, rotation(&figures[1]));
    let figure = &mut figures[0];
    for round in 5..1030 {
        add_round(figure, round, None);
        assert_eq!(rotation(figure) == first, figure.orderer.round() < Round(1024));
    }
}

/// They are there, and are cited a round late.
#[test]
fn every_leader_of_a_wholly_skipped_round_loses_its_place() {
    let mut figure = Figure::run("validators a b c d e f g h i j k l m");
    let protocol = Protocol { leader_set_size: 4, anchors_per_round: 4, ..Protocol::default() };
    figure.orderer = Orderer::genesis(figure.graph.committee(), protocol);
    let leaders = figure.orderer.leader_set();
    let names = String::from_iter(leaders.iter().map(|id| char::from(b'a' + id.0 as u8)));
    figure.extend(&format!("rounds 1-2: all cite all \n round 3: all cite all but {names}"));
    figure.extend("rounds 4-5: all cite all \n order all heights");
    assert_eq!(figure.orderer.round(), Round(3));
    assert!((figure.orderer.leader_set() & leaders).is_empty());
}

/// No one height of this graph orders a majority of complaints.
#[test]
fn complaints_that_have_been_counted_outlast_a_restart() {
    let script = include_str!("../graphs/complaints_add_up_across_heights.txt");
    let (graph, outcome) = script.split_once("order all heights").unwrap();
    let mut figure = Figure::run(graph);
    while let Some(commit) = figure.orderer.next(&figure.graph) {
        figure.orderer = Orderer::resume(&figure.fixture.chain, &commit.resume).unwrap();
    }
    figure.extend(outcome);
}
