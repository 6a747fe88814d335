//! What a session promises an honest peer. Times are in made-up milliseconds, with 50 each way.

mod hostile;
mod mtu;
mod path;

use std::cell::Cell;
use std::rc::Rc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use self::path::{Crossing, ONE_WAY_MS, Pair, session};
use super::packet::{MAX_PIECE_UNITS, UNIT_BYTES};
use super::window::FIRST_WINDOW_BYTES;
use super::*;

const PIECE_BYTES: usize = MAX_PIECE_UNITS as usize * UNIT_BYTES;
const VERTEX: usize = 600;
const PARCEL: usize = 50 * PIECE_BYTES;

#[test]
fn a_vertex_waits_neither_for_a_lost_one_nor_for_a_full_window() {
    let mut pair = Pair::warm();
    pair.lose(|count| count == 0);
    pair.send(0, VERTEX, Lane::Round);
    pair.send(0, MAX_MESSAGE_BYTES, Lane::History);
    pair.send(0, MAX_MESSAGE_BYTES, Lane::Control);
    pair.run(10);
    pair.send(0, VERTEX + 1, Lane::Round);
    pair.run(200);
    assert_eq!(pair.arrivals(), [(60, VERTEX + 1), (150, VERTEX)]);
}

#[test]
fn a_withdrawn_message_arrives_only_if_it_had_begun() {
    let mut pair = Pair::warm();
    for len in [MAX_MESSAGE_BYTES, PARCEL + 1, PARCEL, PARCEL + 1] {
        pair.send(0, len, Lane::Parcel);
    }
    pair.run(10);
    pair.ends[0].withdraw(Lane::Parcel, |message| message.len() > PARCEL);
    pair.run(5000);
    let lengths = Vec::from_iter(pair.arrivals().into_iter().map(|(_, len)| len));
    assert_eq!((lengths, pair.ends[0].queued_bytes()), (vec![MAX_MESSAGE_BYTES, PARCEL], 0));
}

#[test]
fn a_parcel_overtakes_history() {
    let mut pair = Pair::warm();
    pair.send(0, MAX_MESSAGE_BYTES, Lane::History);
    pair.run(10);
    pair.send(0, PARCEL, Lane::Parcel);
    pair.run(200);
    assert_eq!(pair.arrivals(), [(150, PARCEL)]);
}

#[test]
fn a_critical_vertex_and_what_it_encloses_survive_two_losses_and_arrive_once() {
    for (lost, at_ms) in [(0, 50), (1, 54), (2, 62)] {
        let mut pair = Pair::warm();
        pair.lose(move |count| count < lost);
        pair.send(0, 100, Lane::Round);
        pair.send(0, VERTEX, Lane::Round);
        let now = pair.now();
        pair.ends[0].insist(now);
        pair.run(2000);
        assert_eq!((pair.arrivals(), pair.sent[0]), (vec![(at_ms, 100), (at_ms, VERTEX)], 3));
    }
}

#[test]
fn copies_stay_apart_when_the_thread_is_late() {
    let mut pair = Pair::warm();
    pair.lose(|count| count < 2);
    pair.send(0, VERTEX, Lane::Round);
    let now = pair.now();
    pair.ends[0].insist(now);
    pair.now_ms += 30;
    pair.run(100);
    assert_eq!(pair.arrivals(), [(92, VERTEX)]);
}

/// Found by fuzzing: a loss and a probe fell due together, and only the loss was seen to.
#[test]
fn a_thread_that_wakes_late_sees_to_every_timer_at_once() {
    let mut pair = Pair::warm();
    pair.lose(|count| count != 1);
    pair.send(0, VERTEX, Lane::Round);
    let now = pair.now();
    pair.ends[0].insist(now);
    pair.run(106);
    pair.now_ms += 1000;
    pair.run(1);
    assert_eq!(pair.sent[0], 4);
}

#[test]
fn a_routine_message_among_vertices_costs_no_acknowledgement_of_its_own() {
    let mut pair = Pair::warm();
    for _ in 0..10 {
        pair.ends[0].push_routine(Bytes::from(vec![0; 17]));
        pair.run(100);
        pair.send(1, VERTEX, Lane::Round);
        pair.run(100);
    }
    assert_eq!(pair.sent, [10, 10]);
}

#[test]
fn a_lost_routine_message_is_sent_again_and_holds_a_request_back_by_one_round_trip() {
    for (is_followed, within_ms) in [(false, 600), (true, 200)] {
        let mut pair = Pair::warm();
        pair.lose(|count| count == 0);
        pair.ends[0].push_routine(Bytes::from(vec![0; 17]));
        pair.run(1);
        if is_followed {
            pair.send(0, 100, Lane::Control);
        }
        pair.run(within_ms);
        assert_eq!(pair.arrivals().len(), 1 + usize::from(is_followed));
    }
}

#[test]
fn vertices_that_flow_both_ways_cost_no_other_packets() {
    let mut pair = Pair::warm();
    for from in [0, 1].repeat(100) {
        pair.send(from, VERTEX, Lane::Round);
        pair.run(100);
    }
    assert_eq!(pair.sent, [100, 100]);
}

#[test]
fn any_lost_packet_of_a_parcel_costs_little_more_than_a_round_trip() {
    for lost in 0..50 {
        let mut pair = Pair::warm();
        pair.lose(move |count| count == lost);
        pair.send(0, PARCEL, Lane::Parcel);
        pair.run(1000);
        assert!(matches!(pair.arrivals()[..], [(150..=170, PARCEL)]), "{:?}", pair.arrivals());
    }
}

#[test]
fn a_window_outlasts_quiet_and_stray_losses() {
    const LARGE: usize = 300_000;
    let mut pair = Pair::warm();
    pair.lose(|count| count % 1000 == 999);
    for _ in 0..40 {
        pair.send(0, LARGE, Lane::Parcel);
        pair.run(2000);
    }
    pair.run(60_000);
    pair.forget();
    pair.send(0, LARGE, Lane::Parcel);
    pair.run(100);
    assert_eq!(pair.arrivals(), [(50, LARGE)]);
}

#[test]
fn a_peer_that_is_only_busy_is_sent_probes_and_no_parcel_twice() {
    let mut pair = Pair::warm();
    pair.weather = Box::new(|Crossing { at_ms, .. }| vec![ONE_WAY_MS.max(1000 - at_ms.min(1000))]);
    pair.send(0, PARCEL, Lane::Parcel);
    pair.run(3000);
    assert!(pair.sent[0] <= 50 + 4, "{} packets", pair.sent[0]);
    assert!(pair.ends[0].flight.window_bytes() >= FIRST_WINDOW_BYTES);
}

#[test]
fn a_narrow_path_is_filled_and_not_flooded() {
    const SECONDS: u64 = 60;
    // It carries a packet each millisecond, and its queue is as long as the round trip, or half.
    for queue_ms in [100, 50] {
        let (mut pair, dropped, mut free_at_ms) = (Pair::warm(), Rc::new(Cell::new(0)), 0);
        let drops = dropped.clone();
        pair.weather = Box::new(move |Crossing { from, at_ms, .. }| {
            if from == 1 {
                return vec![ONE_WAY_MS];
            }
            if free_at_ms > at_ms + queue_ms {
                drops.set(drops.get() + 1);
                return vec![];
            }
            free_at_ms = free_at_ms.max(at_ms) + 1;
            vec![free_at_ms - at_ms + ONE_WAY_MS]
        });
        (0..2000).for_each(|_| pair.send(0, PARCEL, Lane::History));
        pair.run(SECONDS * 1000);
        let carried = 50 * pair.got[1].len() as u64;
        assert!(carried > SECONDS * 900, "{carried} packets");
        assert!(dropped.get() < carried / 50, "{} dropped", dropped.get());
    }
}

#[test]
fn a_packet_is_laid_out_as_documented() {
    let now = Instant::now();
    let (mut sender, mut packet) = (session(1, now), Vec::new());
    sender.push("hello".into(), Lane::Control);
    assert!(sender.write_express(&mut packet, now));
    // If this changes, raise the version of the links.
    assert_eq!(
        hex::encode(packet),
        concat!(
            "4b0001000000000000000000",
            "0fe34de6b53bbea3bc8ce3147dbecdf79c72a046c1c4ab062ed85418e87288db7ce1a3653e2ccae225",
            "1c1bec4571dda65b3bd35b41acd168bd019892385f3f"
        )
    );
}

fn messages() -> impl Strategy<Value = Vec<(usize, usize, Lane, bool, u64)>> {
    let len = prop_oneof![
        20 => 4..3 * PIECE_BYTES,
        4 => select(vec![PIECE_BYTES, PIECE_BYTES + 1, PARCEL]),
        1 => Just(MAX_MESSAGE_BYTES),
    ];
    vec((0..2usize, len, select(LANES.to_vec()), any::<bool>(), 0..40u64), 0..60)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_message_arrives_once_through_any_storm(
        messages in messages(),
        storm in vec(vec(0..300u64, 0..3), 1..200),
        widths in prop_oneof![Just(vec![PACKET_BYTES]), vec(400..1500usize, 1..5)],
    ) {
        let mut pair = Pair::warm();
        pair.weather = Box::new(move |Crossing { count, at_ms, len, .. }| {
            let width = widths[(at_ms as usize / 1000).min(widths.len() - 1)];
            if len > width { vec![] } else if at_ms < 4000 { storm[count as usize % storm.len()].clone() } else { vec![1] }
        });
        let mut wanted: [Vec<Bytes>; 2] = Default::default();
        for (number, (from, len, lane, critical, pause_ms)) in messages.into_iter().enumerate() {
            let body = (0..len - 2).map(|at| (at % 251) as u8);
            let (message, now) = (Bytes::from_iter([lane as u8, number as u8].into_iter().chain(body)), pair.now());
            pair.ends[from].push(message.clone(), lane);
            if critical {
                pair.ends[from].insist(now);
            }
            wanted[1 - from].push(message);
            pair.run(pause_ms);
        }
        pair.run(20_000);

        for (got, mut wanted) in pair.got.iter().zip(wanted) {
            let mut got: Vec<_> = got.iter().map(|(_, message)| message.clone()).collect();
            let order = |message: &Bytes| (message[0], (message[0] == Lane::Round as u8).then_some(message[1]));
            got.sort_by_key(order);
            wanted.sort_by_key(order);
            prop_assert!(got == wanted);
        }
        prop_assert!(pair.ends.iter().all(|end| end.queued_bytes() == 0 && end.due(pair.now()).is_none()));
    }
}
