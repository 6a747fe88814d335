//! Liars that hide vertices are soon left uncited, and cannot have that done to anyone honest.

use std::ops::Range;

use tidewater_consensus::{Layer, UnsignedVertex};
use tidewater_types::{AccountId, Digest, Effort, Posting, Round, Transaction, ValidatorId, Wire};
use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::{Network, plain};

/// Starts the honest, who are a quorum and have the lowest numbers.
pub fn honest_of(size: u16) -> (Network, Range<u16>, Liars) {
    let mut network = Network::of(size);
    let quorum = network.chain.committee().quorum() as u16;
    (0..quorum).for_each(|id| network.start(id));
    (network, 0..quorum, Liars::new(quorum..size))
}

/// The mean time of a round over the next `ms`.
fn round_ms(network: &mut Network, ms: u64, run: impl FnOnce(&mut Network)) -> u64 {
    let first = network.status(1).round;
    run(network);
    ms / network.status(1).round.since(first).max(1)
}

#[test]
fn a_peer_that_sends_a_false_signature_is_ignored_for_a_while() {
    let (mut network, ..) = honest_of(4);
    let good = network.vertex(1, 3, 0, &[]);
    let mut spoiled = Message::Proposal(plain(&good)).encode().to_vec();
    *spoiled.last_mut().unwrap() ^= 1;
    network.say(3, 0, Message::decode(&spoiled.into()).unwrap());
    network.run_ms(200);
    network.say(3, 0, Message::Proposal(plain(&good)));
    network.run_ms(200);
    assert!(!network.has_accepted(0, &good) && network.accusations(0, 3));
}

#[test]
fn a_peer_that_sends_rubbish_is_ignored_for_five_seconds() {
    for (after_ms, is_heard) in [(4900, false), (5000, true)] {
        let (mut network, vertex) = (Network::of(4), Network::of(4).vertex(1, 3, 0, &[]));
        network.start_holding(0, &[]);
        network.say_bytes(3, 0, "rubbish".into());
        network.run_ms(after_ms);
        network.publish(std::slice::from_ref(&vertex), 0..1);
        network.run_ms(50);
        assert_eq!(network.has_accepted(0, &vertex), is_heard);
    }
}

#[test]
fn an_accusation_ends_after_ten_seconds() {
    let mut network = Network::of(4);
    network.start_holding(0, &[]);
    network.say_bytes(2, 0, "rubbish".into());
    let standing = [10_000, 10].map(|ms| {
        network.run_ms(ms);
        network.accusations(0, 2)
    });
    assert_eq!(standing, [true, false]);
}

#[test]
fn an_author_is_accused_if_its_vertex_comes_well_after_one_that_cites_it() {
    for (late_ms, is_accused) in [(70, false), (80, true)] {
        let mut network = Network::of(4);
        let first = network.round(1, 1..4, &[]);
        network.start_holding(0, &first[..2]);
        network.publish(&[network.vertex(2, 1, 0, &first)], 0..1);
        network.run_ms(late_ms);
        network.publish(&first[2..], 0..1);
        network.run_ms(20);
        assert_eq!((network.accusations(0, 3), network.accusations(0, 1)), (is_accused, false));
    }
}

/// A liar needs no honest vertex to sign a dangling one, so it can send that as early as it likes.
#[test]
fn a_vertex_is_not_taken_to_have_come_when_its_twin_did() {
    let mut network = Network::of(4);
    let first = network.round(1, 1..4, &[]);
    let unsent = network.vertex(1, 1, 1, &[]);
    let dangling = network.vertex(2, 1, 1, &[unsent, first[1].clone(), first[2].clone()]);
    network.start_holding(0, &first[..2]);
    network.publish(&[dangling], 0..1);
    network.run_ms(200);
    let twin = network.vertex(2, 1, 0, &first);
    network.publish(std::slice::from_ref(&twin), 0..1);
    network.run_ms(30);
    network.publish(&first[2..], 0..1);
    network.run_ms(20);
    assert!(network.has_accepted(0, &twin) && !network.accusations(0, 3));
}

#[test]
fn an_author_that_is_linked_and_sends_nothing_is_accused_until_it_does() {
    let (mut network, honest, mut liars) = honest_of(4);
    network.run_ms(2000);
    assert!(network.accusations(0, 3) && !network.accusations(0, 2));
    liars.run_ms(&mut network, 1000, honest, &[]);
    assert!(!network.accusations(0, 3));
}

#[test]
fn rounds_are_quick_with_loaded_liars_linked_to_one() {
    let (mut network, honest, mut liars) = honest_of(31);
    for (liar, other) in
        liars.ids.clone().flat_map(|liar| (1..honest.end).map(move |id| (liar, id)))
    {
        network.cut(liar, other);
    }
    let acks = network.invented_acks();
    let took = round_ms(&mut network, 2000, |network| liars.run_ms(network, 2000, 0..1, &acks));
    assert!(took < 150, "a round took {took} ms");
}

#[test]
fn the_one_validator_that_a_withholder_serves_learns_not_to_cite_it() {
    let (mut network, honest, mut liars) = honest_of(31);
    (network.world, liars.lag_ms) = (true, 100);
    liars.run_ms(&mut network, 3000, honest.clone(), &[]);
    assert!(!network.suspects(4, 30));
    liars.run_ms(&mut network, 2500, 4..5, &[]);
    assert!(liars.ids.clone().all(|liar| network.suspects(4, liar)));
    let took = round_ms(&mut network, 5000, |network| liars.run_ms(network, 5000, 4..5, &[]));
    assert!(took < 200, "a round took {took} ms");
    assert!(honest.clone().all(|id| honest.clone().all(|other| !network.suspects(id, other))));
}

#[test]
fn a_hoard_that_is_shown_to_one_validator_stops_nothing() {
    let (mut network, _, mut liars) = honest_of(31);
    let hoard = liars.hoard(&mut network, Network::invented_acks);
    network.publish(&hoard, 0..1);
    network.run_ms(10);
    liars.ids.clone().for_each(|id| network.link(id, false));
    let took = round_ms(&mut network, 2000, |network| network.run_ms(2000));
    assert!(took < 120, "a round took {took} ms");
    assert!(hoard.iter().all(|vertex| !network.has_accepted(1, vertex)));
}

#[test]
fn liars_cannot_have_an_honest_validator_accused_or_suspected() {
    let (mut network, honest, mut liars) = honest_of(13);
    (network.world, liars.lag_ms) = (true, 100);
    let everyone = honest.clone().map(ValidatorId).collect();
    network.run_ms_with(5000, |network| {
        // Half say that they accuse the honest, and half cite vertices that do not exist yet.
        for vertex in liars.next(network, Vec::new).iter().filter(|v| v.author().0 < 11) {
            network.publish(
                &[network.sign_draft(UnsignedVertex {
                    accusations: everyone,
                    ..vertex.draft().clone()
                })],
                honest.clone(),
            );
            let early =
                Layer { round: Round(liars.round + 2), authors: everyone, digest: Digest([7; 32]) };
            network.publish(
                &[network.sign(liars.round + 3, vertex.author().0 + 2, vec![early])],
                honest.clone(),
            );
        }
    });
    let pairs = honest.clone().flat_map(|id| honest.clone().map(move |other| (id, other)));
    assert!(
        pairs
            .into_iter()
            .all(|(id, other)| !network.accusations(id, other) && !network.suspects(id, other))
    );
}

/// The nine that are denied are too few to make suspects, and are far from the rest.
#[test]
fn vertices_that_are_hidden_from_a_few_for_good_are_sent_along_to_those() {
    let (mut network, honest, mut liars) = honest_of(31);
    (network.world, liars.lag_ms) = (true, 100);
    let served: Vec<_> = honest.filter(|id| id % 8 < 4).collect();
    let mut run = |network: &mut Network, ms| {
        network.run_ms_with(ms, |network| {
            let vertices = liars.next(network, Vec::new);
            served.iter().for_each(|&id| network.publish(&vertices, id..id + 1));
        });
        network.requests_by[&6]
    };
    let requests = [3000, 5000].map(|ms| run(&mut network, ms));
    assert!(!network.suspects(0, 30) && network.accusations(6, 30));
    assert!(requests[1] - requests[0] < requests[0], "{requests:?}");
}

#[test]
fn a_flood_of_relays_is_checked_a_little_at_a_time() {
    let (mut network, _, liars) = honest_of(31);
    network.run_ms(500);
    let (round, parents) =
        (network.status(0).round.0, network.proposals(network.status(0).round.0));
    for (liar, twin) in liars.ids.flat_map(|liar| (0..300).map(move |twin| (liar, twin))) {
        network.say(
            liar,
            0,
            Message::Relay(plain(&network.vertex(round + 1, liar, twin, &parents))),
        );
    }
    assert!(Effort::of(|| network.run_ms(10)).1.total() < 1000);
}

/// Ten liars of 31 show heavy parcels to the first `holders` honest validators, and have no link to
/// the rest. Honest batches must not wait for those. Returns whether any of the liars' was ordered.
fn heights_are_quick_with_heavy_parcels_for(holders: u16, batches_in_each: usize) -> bool {
    let (mut network, honest, mut liars) = honest_of(31);
    for liar in liars.ids.clone() {
        (holders..honest.end).for_each(|other| network.cut(liar, other));
    }
    liars.run_ms(&mut network, 500, 0..holders, &[]);
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    let (first_round, mut nonces) = (network.status(20).round, 0..);
    for _ in 0..12 {
        let mut acks = Vec::new();
        for liar in liars.ids.clone() {
            let batch = |nonce| network.batch(nonce, u64::MAX, &wide).bytes().clone();
            let load: Vec<_> = nonces.by_ref().take(batches_in_each).map(batch).collect();
            let parcel = network.parcel(liars.round, liar, &load);
            acks.extend(parcel.id());
            network.tell(liar, 0..holders, Message::Parcel(parcel));
        }
        liars.run_ms(&mut network, 100, 0..holders, &acks);
    }
    let mut waits_ms = Vec::new();
    for nonce in (1 << 20..).take(12) {
        let batch = network.batch(nonce, u64::MAX, &[Transaction::Noop {}]);
        let is_logged = |network: &Network| {
            let mut logged = network.records(20).flat_map(|record| &record.batches);
            logged.any(|one| one.digest() == batch.digest())
        };
        let start = network.now_ms();
        network.submit(20, &batch, 0);
        while !is_logged(&network) && network.now_ms() < start + 60_000 {
            liars.run_ms(&mut network, 100, 0..holders, &[]);
        }
        waits_ms.push(network.now_ms() - start);
    }
    let rounds = network.status(20).round.since(first_round);
    assert!((1200 + waits_ms.iter().sum::<u64>()) / rounds < 500);
    assert!(waits_ms.iter().all(|ms| *ms < 3000), "{waits_ms:?}");
    network.batches_ordered(20) > waits_ms.len()
}

/// Everybody once had to fetch these from the one, and an honest batch waited 6.5 s.
#[test]
fn heavy_parcels_that_are_given_to_one_are_not_ordered() {
    assert!(!heights_are_quick_with_heavy_parcels_for(1, 3));
}

/// Four holders and the liars are `k`, and eleven and the liars are all but `f`.
#[test]
fn heights_are_quick_with_the_heaviest_parcels_that_few_holders_get_ordered() {
    for (holders, batches_in_each) in [(4, 1), (7, 3), (11, 3)] {
        assert!(heights_are_quick_with_heavy_parcels_for(holders, batches_in_each), "{holders}");
    }
}

#[test]
fn a_confession_from_the_far_future_buys_no_immunity() {
    let (mut network, ..) = honest_of(4);
    network.run_ms(1000);
    let ahead = network.status(0).round.0 + 10;
    network.publish(&[u64::MAX, ahead].map(|round| network.vertex(round, 3, 0, &[])), 0..1);
    network.run_ms(62_000);
    let round = network.status(0).round.0;
    let twins = [0, 1].map(|twin| network.vertex(round + 1, 3, twin, &network.proposals(round)));
    network.publish(&twins, 0..1);
    network.run_ms(200);
    assert_eq!(network.status(0).evidence[0].round, Round(round + 1));
}

#[test]
fn a_relay_that_comes_with_the_authors_own_copy_is_no_sign_of_withholding() {
    let (liar, author, judge) = (0, 2, 3);
    let mut network = Network::of(4);
    let first = network.round(1, 0..3, &[]);
    let second = network.round(2, 0..3, &first);
    network.start_holding(judge, &[]);
    network.run_ms(2000);
    network.say(liar, judge, Message::Proposal(plain(&second[0])));
    network.run_ms(100);

    for vertex in [&first[2], &second[2]] {
        network.say(author, judge, Message::Proposal(plain(vertex)));
        network.say(liar, judge, Message::Relay(plain(vertex)));
        network.run_ms(100);
    }
    assert!(!network.accusations(judge, author));
}
