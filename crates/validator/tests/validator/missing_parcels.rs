//! Whom a validator of the next core asks for a parcel that it lacks, when, and how often.

use tidewater_types::{Transaction, Wire};
use tidewater_validator::{Message, Parcel};

use crate::liars::Liars;
use crate::network::Network;

/// Runs, and returns when each request that `picks` was sent, in ms from now, and to whom.
fn asked(network: &mut Network, ms: u64, picks: fn(&Message) -> bool) -> Vec<(u64, u16)> {
    let (began_ms, mut asked) = (network.now_ms(), Vec::new());
    network.overhear();
    network.run_ms_with(ms, |network| {
        // It was sent a tick before it came.
        let at_ms = (network.now_ms() - began_ms).saturating_sub(10);
        let heard = network.overhear().into_iter().filter(|(from, _, it)| *from == 0 && picks(it));
        asked.extend(heard.map(|(_, to, _)| (at_ms, to)));
    });
    asked
}

/// Validator 0 is the only real one of seven. It is shown the rounds in which the others have
/// acknowledged a parcel that it lacks, or have ordered it. They then go no further.
fn lacking_a_parcel(is_ordered: bool) -> (Network, Parcel) {
    let mut others = Network::next(7);
    (1..7).for_each(|id| others.start(id));
    others.run_ms(1000);
    let quiet = others.status(1).round.0;
    others.submit(6, &others.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    let mut parcel = None;
    while parcel.as_ref().is_none_or(|it| others.acknowledgers(it).len() < 6)
        || is_ordered && others.batches_ordered(1) == 0
    {
        others.run_ms(10);
        for (.., message) in others.overhear() {
            if let Message::Parcel(carried) = message {
                parcel = Some(carried);
            }
        }
    }
    let mut network = Network::next(7);
    network.start_among_puppets(0);
    for &round in others.vertices.keys() {
        network.show(&others.signed_in(round), 0..1);
        network.run_ms(if round <= quiet { 70 } else { 0 });
    }
    (network, parcel.unwrap())
}

fn for_parcels(message: &Message) -> bool {
    matches!(message, Message::FetchParcels(_))
}

#[test]
fn a_parcel_is_asked_for_once_it_is_late_or_at_once_if_a_height_needs_it() {
    for (is_ordered, first_ms) in [(false, 210), (true, 10)] {
        let (mut network, _) = lacking_a_parcel(is_ordered);
        let asked = asked(&mut network, 4000, for_parcels);
        let at = |ms: u64| asked.iter().filter(|(at_ms, _)| *at_ms == first_ms + ms).count();
        assert_eq!(([0, 200, 400].map(at), asked.len()), ([1, 2, 3], 6));
        assert!((1..=100).contains(&network.sleep_ms(0)));
    }
}

#[test]
fn a_peer_that_never_answered_is_asked_for_the_parcel_again_after_four_seconds() {
    let (mut network, _) = lacking_a_parcel(true);
    let asked = asked(&mut network, 5000, for_parcels);
    let times_ms = asked.iter().filter(|(_, peer)| *peer == 1).map(|(at_ms, _)| *at_ms);
    assert!(matches!(Vec::from_iter(times_ms)[..], [10, 4010..4700]), "{asked:?}");
}

/// A second parcel is being fetched too, and is due at other times.
#[test]
fn a_parcel_is_taken_however_long_after_the_request_it_comes() {
    for after_ms in (4000..10_000).step_by(100) {
        let (mut network, parcel) = lacking_a_parcel(true);
        let other = network.parcel(2, 5, &[network.replay()]);
        network.run_ms(100);
        let mut others = Liars::new(1..7);
        others.round = network.status(0).round.0 + 1;
        others.propose(&mut network, 0..1, &[other.id().unwrap()]);
        network.run_ms(after_ms);
        let for_other = Message::FetchParcels(Vec::from_iter(other.id())).encode();
        assert!(network.overhear().iter().any(|(.., it)| it.encode() == for_other));
        network.say(2, 0, Message::FetchedParcel(parcel));
        network.run_ms(10);
        assert_eq!(network.status(0).parcels_fetched, 1, "after {after_ms} ms");
    }
}

#[test]
fn a_request_that_was_lost_with_a_link_is_made_again_without_that_wait() {
    let (mut network, _) = lacking_a_parcel(true);
    network.run_ms(1000);
    network.link(1, false);
    network.link(1, true);
    assert!(matches!(asked(&mut network, 1000, for_parcels)[..], [(..=250, 1)]));
}

#[test]
fn a_second_true_answer_is_no_offence_and_a_false_one_is() {
    let (mut network, parcel) = lacking_a_parcel(true);
    network.run_ms(300);
    network.say(
        1,
        0,
        Message::FetchedParcel(network.parcel(parcel.slot().round.0, 6, &[network.replay()])),
    );
    (2..4).for_each(|peer| network.say(peer, 0, Message::FetchedParcel(parcel.clone())));
    network.run_ms(20);
    assert_eq!([1, 2, 3].map(|peer| network.accusations(0, peer)), [true, false, false]);
    assert_eq!(asked(&mut network, 1000, for_parcels), []);
}
