//! A validator that comes back takes each thing once, and burdens nobody on its way.

use tidewater_types::{Height, Round, Transaction, VenueId};
use tidewater_validator::thresholds::HORIZON_ROUNDS;
use tidewater_validator::{Fetch, Holdings, Message, Phase};

use crate::network::{Network, plain};

/// Of seven, 6 is away while the others order a batch in every round.
fn after_an_absence(ms: u64) -> Network {
    let mut network = Network::of(7);
    (0..7).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(6, false);
    for nonce in 0..ms / 100 {
        network.submit(0, &network.batch(nonce, u64::MAX, &[Transaction::Noop {}]), 0);
        network.run_ms(100);
    }
    network
}

/// So the speed at which its peers serve rounds cannot decide whether it ever catches up.
#[test]
fn one_that_is_served_no_vertex_at_all_is_current_once_its_gap_is_collected() {
    let mut network = after_an_absence(10_000);
    network.unanswered.insert(6);
    network.link(6, true);
    network.run_ms(7000);
    let (status, round) = (network.status(6), network.status(0).round);
    assert!(status.phase == Phase::Running && status.proposed_round + 1 >= round, "{status:?}");
}

/// It finds the old rounds waiting, as a process that was stopped finds them in its sockets.
#[test]
fn one_that_is_left_behind_signs_no_old_round_and_fetches_no_parcel() {
    let mut network = after_an_absence(4000);
    let (left_at, round) = (network.status(6).proposed_round, network.status(0).round);
    network.starved.insert(6);
    network.link(6, true);
    network.run_ms(30);
    network.sent.clear();
    let old_rounds = left_at.0 - 1..round.0 - HORIZON_ROUNDS - 2;
    for round in old_rounds.clone() {
        let others = network.proposals(round).into_iter().filter(|it| it.author().0 != 6);
        network.publish(&Vec::from_iter(others), 6..7);
        network.run_ms(20);
    }
    network.run_ms(500);
    let status = network.status(6);
    assert!(
        status.round + 1 >= Round(old_rounds.end)
            && status.ordered_height > status.certified_height
    );
    assert_eq!((status.proposed_round, network.parcel_requests), (left_at, 0));
}

/// It does not wait for a stall before each request, or its peers could prune what it needs meanwhile.
#[test]
fn one_that_is_sent_no_parcel_stays_within_a_few_heights() {
    let mut network = after_an_absence(0);
    network.without_parcels.insert(6);
    network.link(6, true);
    let mut furthest = 0;
    for nonce in 0..100 {
        network.submit(0, &network.batch(nonce, u64::MAX, &[Transaction::Noop {}]), 0);
        network.run_ms(50);
        furthest = furthest.max(network.height(0).saturating_sub(network.height(6)));
    }
    assert!(furthest <= 5, "{furthest} heights behind");
}

/// Its sender's share of the parking holds about 120 vertices.
#[test]
fn an_answer_is_taken_whole_although_most_of_it_is_already_parked() {
    let mut network = Network::of(31);
    let mut rounds = vec![network.round(1, 1..31, &[])];
    for round in 2..=12 {
        rounds.push(network.round(round, 1..31, rounds.last().unwrap()));
    }
    network.start_holding(0, &[]);
    rounds[1..].iter().for_each(|round| network.publish(&round[1..], 0..1));
    network.run_ms(200);
    let is_fetch = |(.., message): &(u16, u16, Message)| matches!(message, Message::Fetch(_));
    let (_, asked, _) = network.overhear().into_iter().find(is_fetch).unwrap();
    network.say(asked, 0, Message::Fetched(rounds.iter().flatten().map(plain).collect()));
    network.run_ms(100);
    assert!(rounds.iter().flatten().all(|vertex| network.has_accepted(0, vertex)));
}

#[test]
fn a_peer_that_lacks_whole_rounds_is_sent_only_the_history_that_it_asks_about() {
    let mut network = Network::of(7);
    (0..6).for_each(|id| network.start(id));
    network.run_ms(2000);
    assert!(network.status(0).certified_height > Height(10));
    let wanted = vec![network.proposals(3)[1].citation()];
    network.say(
        6,
        0,
        Message::Fetch(Fetch { wanted, held: Holdings::default(), subscribes: true }),
    );
    network.run_ms(20);
    assert_eq!(network.relays_to[&6], 2 * 6 + 1);
}

/// An answer may be cut off anywhere, and the next span does not reach below its own rounds.
#[test]
fn whole_rounds_are_served_with_a_vertex_that_was_cited_late_in_its_own_round() {
    let mut network = Network::of(7);
    let late = network.round(1, 6..7, &[]);
    let mut rounds = vec![network.round(1, 1..6, &[])];
    for round in 2..=8 {
        let mut next = network.round(round, 1..6, rounds.last().unwrap());
        if round == 5 {
            let mut draft = next[0].draft().clone();
            draft.layers.extend(network.vertex(2, 1, 0, &late).layers().to_vec());
            next[0] = network.sign_draft(draft);
        }
        rounds.push(next);
    }
    network.start_holding(0, &[late, rounds.concat()].concat());
    let fetch = Fetch { wanted: Vec::new(), held: Holdings::default(), subscribes: false };
    network.say(6, 0, Message::Fetch(fetch));
    network.run_ms(20);
    let answer = network.overhear().into_iter().find_map(|(.., message)| match message {
        Message::Fetched(answer) => Some(answer),
        _ => None,
    });
    let served = Vec::from_iter(answer.unwrap().iter().map(|it| it.vertex.round()));
    assert!(served.len() == 41 && served.is_sorted(), "{served:?}");
}

/// The API holds back only the batches that it finds in the log, and that may have been pruned.
#[test]
fn a_batch_that_committed_before_the_start_is_not_carried() {
    let mut network = Network::of(4);
    let [old, new] = [0, 1].map(|nonce| network.batch(nonce, u64::MAX, &[Transaction::Noop {}]));
    network.used_nonces.entry(VenueId(0)).or_default().insert(old.nonces()).unwrap();
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    [&old, &new].into_iter().for_each(|batch| network.submit(0, batch, 0));
    network.run_ms(3000);
    assert_eq!(network.batches_ordered(0), 1);
}
