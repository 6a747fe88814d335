//! What a validator of the next core holds against a peer, and what it shows its operator.

use tidewater_ordering::{Message as Core, SignedHead, Twins, Vertex};
use tidewater_types::{Effort, Round, Wire};
use tidewater_validator::{Lane, Message};

use crate::network::Network;
use crate::vertices::wrap;

/// Validators 0 to 2 of four have run for a second. Returns the next round too.
fn running() -> (Network, u64) {
    let mut network = Network::next(4);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(1000);
    let round = network.status(0).round.0 + 1;
    (network, round)
}

#[test]
fn a_peer_that_sends_a_false_signature_is_ignored_for_a_while() {
    let (mut network, round) = running();
    let [good, other] = [0, 1].map(|twin| network.blank(round, 3, twin));
    let head = SignedHead::new((*good.head).clone(), other.head.signature());
    network.show(&[Vertex { head, ..good.clone() }], 0..1);
    network.run_ms(200);
    [0..1, 2..3].into_iter().for_each(|to| network.show(std::slice::from_ref(&good), to));
    network.run_ms(200);
    assert!(!network.holds(0, round, 3) && network.accusations(0, 3));
    assert!(network.holds(2, round, 3) && !network.accusations(2, 3));
}

#[test]
fn a_peer_that_sends_rubbish_is_ignored_for_five_seconds() {
    for (after_ms, is_heard) in [(4900, false), (5000, true)] {
        let mut network = Network::next(4);
        network.start_holding(0, &[]);
        network.say_bytes(3, 0, "rubbish".into());
        network.run_ms(after_ms);
        network.show(&[network.blank(1, 3, 0)], 0..1);
        network.run_ms(500);
        assert_eq!(network.holds(0, 1, 3), is_heard);
    }
}

#[test]
fn twins_that_one_validator_has_seen_are_held_against_their_author_by_all() {
    for shown in 0..3 {
        let (mut network, round) = running();
        network.show(&[0, 1].map(|twin| network.blank(round, 3, twin)), shown..shown + 1);
        network.run_ms(1000);
        for status in (0..3).map(|id| network.status(id)) {
            assert!(status.peers.iter().map(|it| it.equivocated).eq([false, false, false, true]));
        }
        assert!(Twins::decode(&network.status(shown).evidence[0].1).unwrap().is_sound());
    }
}

#[test]
fn a_false_proof_convicts_nobody() {
    let (mut network, round) = running();
    let first = network.signed_in(round - 1)[1].head.clone();
    let second = SignedHead::new((*network.blank(round - 1, 1, 0).head).clone(), first.signature());
    network.tell(3, 0..3, wrap(Core::Twins(Twins { first, second })));
    network.run_ms(1000);
    assert!((0..3).all(|id| network.status(id).evidence.is_empty()));
}

#[test]
fn a_confession_from_the_far_future_buys_no_immunity() {
    let (mut network, round) = running();
    network.show(&[u64::MAX, round + 10].map(|round| network.blank(round, 3, 0)), 0..1);
    network.run_ms(62_000);
    let round = network.status(0).round.0 + 1;
    network.show(&[0, 1].map(|twin| network.blank(round, 3, twin)), 0..1);
    network.run_ms(200);
    assert_eq!(network.status(0).evidence[0].0.round, Round(round));
}

#[test]
fn no_check_is_spent_on_a_held_vertex_a_third_twin_or_an_answer_that_was_not_asked_for() {
    let mut network = Network::next(4);
    network.start_holding(0, &[]);
    let [first, second, third] = [0, 1, 2].map(|twin| Core::Vertex(network.blank(1, 3, twin)));
    let unasked = Core::Fetched(vec![network.blank(1, 2, 0)]);
    let checks = [first.clone(), first, second, third, unasked].map(|message| {
        network.say(3, 0, wrap(message));
        Effort::of(|| network.run_ms(500)).1.total()
    });
    assert_eq!(checks, [1, 0, 1, 0, 0]);
    assert!(!network.holds(0, 1, 2) && !network.accusations(0, 3));
}

#[test]
fn what_a_round_waits_for_has_the_first_lane_and_a_long_answer_goes_behind_parcels() {
    let vertex = Network::next(4).blank(1, 0, 0);
    let (mut network, round) = running();
    network.run_ms(100);
    let long = Core::Fetched(network.signed_in(round).into_iter().cycle().take(128).collect());
    let messages = [Core::Vertex(vertex.clone()), Core::Fetched(vec![vertex]), long];
    assert_eq!(
        messages.map(|it| Message::lane(&wrap(it).encode())),
        [Lane::Round, Lane::Control, Lane::History]
    );
}
