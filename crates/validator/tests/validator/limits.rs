//! The bounds on what a peer can make a validator check, hold and send, and on what it takes on.

use bytes::Bytes;
use tidewater_consensus::{Layer, ParcelId, Vertex};
use tidewater_types::{AccountId, Batch, Digest, Effort, Posting, Round, Transaction, ValidatorId};
use tidewater_validator::{Allowance, Fetch, Holdings, Message, Parcel, weight_of};

use crate::network::{Network, plain};

/// Validator 0 of four is alone, holds nothing, and never signs.
fn alone(tune: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::of(4);
    tune(&mut network);
    network.start_holding(0, &[]);
    network.run_ms(1000);
    network
}

fn twins(network: &Network, count: u64) -> Vec<Vertex> {
    (0..count).map(|twin| network.vertex(1, 3, twin, &[])).collect()
}

fn accepted(network: &Network, vertices: &[Vertex]) -> usize {
    vertices.iter().filter(|vertex| network.has_accepted(0, vertex)).count()
}

/// A vertex whose parents do not exist.
fn dangling(network: &Network, round: u64, author: u16, twin: u8) -> Vertex {
    let authors = (1..4).map(ValidatorId).collect();
    network.sign(
        round,
        author,
        vec![Layer { round: Round(round - 1), authors, digest: Digest([twin; 32]) }],
    )
}

/// A batch that weighs about 220 kB.
fn wide(network: &Network, nonce: u64) -> Batch {
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    network.batch(nonce, u64::MAX, &[Transaction::Settle((0..14_000).map(posting).collect())])
}

fn wide_parcel(network: &Network, round: u64, carrier: u16) -> Parcel {
    network.parcel(round, carrier, &[wide(network, round * 4 + u64::from(carrier)).bytes().clone()])
}

#[test]
fn an_author_is_heard_for_two_vertices_of_a_slot_however_they_come() {
    for apart_ms in [0, 200] {
        let mut network = alone(|_| ());
        let twins = twins(&network, 5);
        for twin in &twins {
            network.say(3, 0, Message::Proposal(plain(twin)));
            network.run_ms(apart_ms);
        }
        network.run_ms(200);
        assert_eq!(accepted(&network, &twins), 2);
    }
}

#[test]
fn parked_twins_count_too_and_go_with_their_senders_link() {
    let mut network = alone(|_| ());
    let parked = [1, 2, 3].map(|twin| {
        network.publish(&[dangling(&network, 2, 3, twin)], 0..1);
        network.run_ms(100);
        network.status(0).parked_bytes
    });
    assert_eq!(parked, [1, 2, 2].map(|count| count * parked[0]));
    assert!(network.suspects(0, 3));
    network.cut(0, 3);
    network.run_ms(10);
    assert_eq!(network.status(0).parked_bytes, 0);
}

#[test]
fn no_check_is_spent_on_a_vertex_that_is_held_parked_or_beyond_its_senders_room() {
    let mut network = alone(|network| network.tuning.parked_bytes = 1);
    let (held, parked) = (network.vertex(1, 3, 0, &[]), dangling(&network, 2, 3, 0));
    let no_room = dangling(&network, 3, 3, 0);
    let checks = [&held, &parked, &held, &parked, &no_room].map(|vertex| {
        network.publish(std::slice::from_ref(vertex), 0..1);
        Effort::of(|| network.run_ms(100)).1.total()
    });
    assert_eq!(checks, [1, 1, 0, 0, 0]);
    let mut roomy = alone(|_| ());
    let checks = [(); 2].map(|()| {
        roomy.publish(std::slice::from_ref(&parked), 0..1);
        Effort::of(|| roomy.run_ms(100)).1.total()
    });
    assert_eq!(checks, [1, 0]);
}

/// The validator has proposed in round 2 and waits for a quorum, which one vertex cannot bring.
#[test]
fn a_vertex_waits_to_be_checked_with_others_and_less_long_if_a_parent_is_missing() {
    for (has_gap, waits_ms) in [(false, 90), (true, 20)] {
        let mut network = Network::of(7);
        network.start(0);
        let answer =
            Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
        (1..5).for_each(|peer| network.say(peer, 0, answer.clone()));
        let first = network.round(1, 1..7, &[]);
        network.publish(&first[..5], 0..1);
        network.run_ms(500);
        let second = network.vertex(2, 1, 0, &first[..5 + usize::from(has_gap)]);
        network.publish(&[second], 0..1);
        assert_eq!(Effort::of(|| network.run_ms(10)).1.total(), 0);
        assert_eq!(network.sleep_ms(0), waits_ms);
    }
}

/// About twenty twins at once, and one a second.
const FEW_TWINS: Allowance = Allowance { total_per_s: 5000, burst: 25_000 };

#[test]
fn twins_from_others_are_held_to_the_allowance_whether_sent_along_or_asked_for() {
    for is_answer in [false, true] {
        let mut network = alone(|network| network.tuning.twins = FEW_TWINS);
        let (twins, firsts) = (twins(&network, 100), network.round(1, 1..3, &[]));
        if is_answer {
            network.publish(&[dangling(&network, 2, 1, 0)], 0..1);
            network.run_ms(100);
            network.say(1, 0, Message::Fetched(twins.iter().chain(&firsts).map(plain).collect()));
        } else {
            twins
                .iter()
                .chain(&firsts)
                .for_each(|one| network.say(1, 0, Message::Relay(plain(one))));
        }
        network.run_ms(100);
        assert!((18..=23).contains(&accepted(&network, &twins)), "{}", accepted(&network, &twins));
        // What was asked for is taken if it is no twin, whatever the debt.
        assert_eq!(accepted(&network, &firsts), if is_answer { 2 } else { 0 });
    }
}

#[test]
fn first_vertices_cost_their_sender_nothing_and_those_that_do_not_fit_do() {
    let mut network = alone(|network| network.tuning.twins = Allowance { burst: 1, ..FEW_TWINS });
    let firsts = network.round(1, 1..4, &[]);
    firsts.iter().for_each(|first| network.say(1, 0, Message::Relay(plain(first))));
    network.run_ms(10);
    assert_eq!(accepted(&network, &firsts), 3);

    let unfit = Message::Relay(plain(&dangling(&network, 2, 3, 0)));
    let (_, effort) =
        Effort::of(|| network.run_ms_with(500, |network| network.say(1, 0, unfit.clone())));
    assert_eq!((effort.total(), network.status(0).parked_bytes), (1, 0));
}

#[test]
fn an_answer_that_was_not_asked_for_is_not_read() {
    let mut network = alone(|_| ());
    let firsts = network.round(1, 1..4, &[]);
    network.say(1, 0, Message::Fetched(firsts.iter().map(plain).collect()));
    network.say(1, 0, Message::FetchedParcel(wide_parcel(&network, 1, 3)));
    network.run_ms(200);
    assert_eq!((accepted(&network, &firsts), network.status(0).parcel_bytes), (0, 0));
    assert!(!network.accusations(0, 1));
}

#[test]
fn nothing_is_taken_unasked_from_more_than_sixteen_rounds_ahead() {
    for (round, is_taken) in [(16, true), (17, false)] {
        let mut network = alone(|_| ());
        network.publish(&[dangling(&network, round, 3, 0)], 0..1);
        network.say(3, 0, Message::Parcel(wide_parcel(&network, round, 3)));
        network.run_ms(200);
        let status = network.status(0);
        assert_eq!(status.parked_bytes > 0, is_taken);
        assert_eq!(status.parcel_bytes > 0, is_taken);
    }
}

#[test]
fn vertices_are_served_at_the_allowance_and_a_request_over_it_waits() {
    let mut network = Network::of(4);
    network.tuning.serving = Allowance { total_per_s: 40_000, burst: 1000 };
    let first = network.round(1, 1..4, &[]);
    network.start_holding(0, &first);
    let fetch =
        Message::Fetch(Fetch { wanted: Vec::new(), held: Holdings::default(), subscribes: true });
    let answers = |network: &mut Network| {
        network
            .overhear()
            .iter()
            .filter(|(.., message)| matches!(message, Message::Fetched(_)))
            .count()
    };
    network.run_ms_with(5000, |network| network.say(1, 0, fetch.clone()));
    // An answer has about 270 bytes, and the question and the search cost 560.
    let served = answers(&mut network);
    assert!((55..=70).contains(&served), "{served} answers");
    assert!((1..100).contains(&network.sleep_ms(0)));
    network.run_ms(500);
    assert_eq!(answers(&mut network), 1);
}

#[test]
fn parcels_are_served_at_the_allowance_and_a_request_over_it_waits() {
    let allowance = Allowance { total_per_s: 4 * 170_000, burst: 1 };
    let mut network = alone(|network| network.tuning.serving = allowance);
    let parcels = [1, 2, 3].map(|round| wide_parcel(&network, round, 3));
    parcels.iter().for_each(|parcel| network.say(3, 0, Message::Parcel(parcel.clone())));
    network.run_ms(100);
    network.say(1, 0, Message::FetchParcels(parcels.iter().flat_map(Parcel::id).collect()));
    let served = [500, 1000, 1000, 1000].map(|ms| {
        network.run_ms(ms);
        network.overhear().iter().filter(|(.., it)| matches!(it, Message::FetchedParcel(_))).count()
    });
    assert_eq!(served, [1, 1, 1, 0]);
}

#[test]
fn a_peer_may_wait_for_512_parcels_at_most() {
    let allowance = Allowance { total_per_s: 4 * 170_000, burst: 1 };
    for (others, is_served) in [(511, true), (512, false)] {
        let mut network = alone(|network| network.tuning.serving = allowance);
        let parcel = wide_parcel(&network, 1, 3);
        let id = parcel.id().unwrap();
        network.say(3, 0, Message::Parcel(parcel));
        let invented = (0..others).map(|weight| ParcelId { weight, ..id }).collect();
        network.say(1, 0, Message::FetchParcels(invented));
        network.say(1, 0, Message::FetchParcels(vec![id]));
        network.run_ms(100);
        let served =
            network.overhear().iter().any(|(.., it)| matches!(it, Message::FetchedParcel(_)));
        assert_eq!(served, is_served);
    }
}

/// What was checked can be fetched, so that shows what was.
fn checked(network: &mut Network, parcels: &[Parcel]) -> usize {
    network.overhear();
    network.say(1, 0, Message::FetchParcels(parcels.iter().flat_map(Parcel::id).collect()));
    network.run_ms(20);
    network.overhear().iter().filter(|(.., it)| matches!(it, Message::FetchedParcel(_))).count()
}

#[test]
fn a_carrier_may_have_twice_its_window_unordered_and_one_window_more_waiting() {
    let mut network = alone(|network| {
        network.tuning.window_weight = 4 * 1_500_000;
        network.tuning.serving.burst = usize::MAX >> 32;
    });
    let parcels = Vec::from_iter((1..=16).map(|round| wide_parcel(&network, round, 3)));
    for parcel in parcels.iter().chain([&parcels[15]; 10]) {
        network.say(3, 0, Message::Parcel(parcel.clone()));
        network.run_ms(10);
    }
    let (weight, bytes) = (weight_of(&wide(&network, 0)), parcels[0].bytes());
    let (unordered, waiting) = (3_000_000usize.div_ceil(weight), 1_500_000 / bytes);
    assert_eq!(checked(&mut network, &parcels), unordered);
    let status = network.status(0);
    assert_eq!(status.parcel_bytes / (bytes - 10), unordered + waiting);
    assert_eq!(status.parcels_refused as usize, 26 - unordered - waiting);
}

#[test]
fn a_step_checks_only_so_much_and_asks_for_another_at_once() {
    let mut network = alone(|network| network.tuning.step_weight = 400_000);
    (1..=5).for_each(|round| network.say(3, 0, Message::Parcel(wide_parcel(&network, round, 3))));
    let steps =
        [(); 4].map(|()| (Effort::of(|| network.run_ms(10)).1.total(), network.sleep_ms(0)));
    // A parcel has its carrier's signature, and its venue's.
    let sleeps = steps.map(|(checks, sleep_ms)| (checks, sleep_ms > 0));
    assert_eq!(sleeps, [(4, false), (4, false), (2, true), (0, true)]);
    assert!(steps[2..] == [(2, 100), (0, 100)], "{steps:?}");
}

#[test]
fn a_parcel_that_is_malformed_or_mostly_dead_is_not_kept() {
    let mut network = Network::of(4);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(1000);
    let round = network.status(0).round.0;
    network.say(3, 0, Message::Parcel(network.parcel(round, 3, &vec![network.replay(); 2])));
    network.run_ms(200);
    network.say(3, 0, Message::Parcel(network.parcel(round + 1, 3, &[Bytes::from("rubbish")])));
    network.run_ms(200);
    assert_eq!((network.status(0).parcels_refused, network.status(0).parcel_bytes), (1, 0));
}

fn running(tune: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::of(4);
    tune(&mut network);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network
}

/// Validator 0 has seen so many wide batches ordered, and executed none. A window holds four.
#[test]
fn a_validator_whose_execution_is_far_behind_carries_nothing_until_it_has_caught_up() {
    for (unexecuted, carries) in [(4, false), (3, true)] {
        let mut network = running(|network| {
            network.tuning.venue_window = 4 * weight_of(&wide(network, 0));
            network.tuning.burst_windows = 0;
        });
        network.stuck.insert(0);
        for (nonce, carrier) in (0..unexecuted).map(|nonce| (nonce, 1)).chain([(unexecuted, 0)]) {
            network.submit(carrier, &wide(&network, nonce), 0);
            network.run_ms(750);
        }
        assert_eq!(network.batches_ordered(1) as u64, unexecuted + u64::from(carries));
        assert_eq!(network.status(0).queued_bytes > 0, !carries);
        network.stuck.clear();
        network.run_ms(1500);
        assert_eq!(network.batches_ordered(1) as u64, unexecuted + 1);
    }
}

#[test]
fn execution_is_handed_only_so_many_bytes_and_so_many_heights() {
    let mut network = running(|network| network.tuning.executing_bytes = 100_000);
    network.stuck.insert(0);
    network.submit(1, &wide(&network, 0), 0);
    network.run_ms(10_000);
    assert!((1..10).contains(&network.jobs(0)), "{} jobs", network.jobs(0));
    let status = network.status(0);
    assert_eq!(status.ordered_height, status.certified_height + 64);

    let mut network = running(|_| ());
    network.stuck.insert(0);
    network.run_ms(100);
    let executed = network.height(0);
    network.run_ms(10_000);
    // Peers' copies of those heights wait too, so that they can be compared with ours.
    assert_eq!((network.jobs(0), network.height(0)), (64, executed));
}

#[test]
fn nothing_is_held_of_a_batch_once_its_round_is_collected() {
    let mut network = running(|_| ());
    let batch = wide(&network, 0);
    network.submit(0, &batch, 0);
    assert_eq!(network.status(0).queued_bytes, weight_of(&batch));
    network.run_ms(1500);
    network.submit(0, &batch, 0);
    assert!(network.status(1).parcel_bytes > 0 && network.status(0).queued_bytes == 0);
    network.run_ms(3000);
    assert!((0..4).all(|id| network.status(id).parcel_bytes == 0));
}

#[test]
fn a_venues_share_of_the_queue_comes_back_as_its_batches_are_ordered() {
    let mut network = running(|_| ());
    for nonce in 0..8 {
        network.submit(0, &wide(&network, nonce), 0);
        network.run_ms(1000);
    }
    assert_eq!(network.batches_ordered(1), 8);
}

#[test]
fn a_carrier_keeps_in_its_queue_what_its_uplink_could_not_take() {
    // Seven tenths of that, for each of three peers, is about two wide batches a second.
    let mut network = running(|network| {
        (network.tuning.uplink_mbit, network.tuning.queue_bytes) = (12, 16 << 20);
    });
    (0..8).for_each(|nonce| network.submit(0, &wide(&network, nonce), 0));
    network.run_ms(1500);
    let sent = network.status(1).parcel_bytes / wide(&network, 0).bytes().len();
    assert!((3..=4).contains(&sent), "{sent}");
    network.run_ms(4000);
    assert_eq!(network.batches_ordered(1), 8);
}

#[test]
fn a_carrier_sends_a_window_at_a_time_and_more_as_each_parcel_is_ordered() {
    let mut network = running(|network| {
        (network.tuning.window_weight, network.tuning.queue_bytes) = (4 << 20, 16 << 20);
        network.tuning.venue_window = 1 << 30;
    });
    (0..12).for_each(|nonce| network.submit(0, &wide(&network, nonce), 0));
    network.run_ms(100);
    assert_eq!(network.status(1).parcel_bytes / wide(&network, 0).bytes().len(), 4);
    network.run_ms(2000);
    assert_eq!(network.batches_ordered(1), 12);
}
