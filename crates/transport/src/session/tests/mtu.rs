//! What a session does about a path that silently drops packets above some size.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// What is left for UDP's payload by IPv6's least MTU, by nested tunnels, and by IPv4's least.
const NARROW_PATHS: [usize; 3] = [1232, 900, 548];
/// The default time for which a link may go unacknowledged.
const SILENCE_MS: u64 = 4000;

fn narrow(pair: &mut Pair, most: usize) {
    pair.weather =
        Box::new(move |Crossing { len, .. }| if len > most { vec![] } else { vec![ONE_WAY_MS] });
}

/// Both ends send a small vertex every 100 ms, as validators do.
fn run_rounds(pair: &mut Pair, ms: u64) {
    for _ in 0..ms / 100 {
        (0..2).for_each(|from| pair.send(from, 100, Lane::Round));
        pair.run(100);
    }
}

fn parcels_at(pair: &Pair) -> Vec<u64> {
    pair.arrivals().into_iter().filter(|&(_, len)| len == PARCEL).map(|(at, _)| at).collect()
}

#[test]
fn a_path_that_narrows_under_a_live_link_costs_one_parcel_a_few_round_trips() {
    for most in NARROW_PATHS {
        let mut pair = Pair::warm();
        narrow(&mut pair, most);
        pair.send(0, PARCEL, Lane::Parcel);
        run_rounds(&mut pair, 2000);
        let lost = pair.ends[0].take_lost_bytes();
        pair.send(0, PARCEL, Lane::Parcel);
        run_rounds(&mut pair, 1000);
        assert!(matches!(parcels_at(&pair)[..], [..1000, ..2200]), "{:?}", parcels_at(&pair));
        assert!(lost > 0 && pair.ends[0].take_lost_bytes() == 0);
        assert!((most * 2 / 3..=most).contains(&pair.ends[0].packet_bytes()));
    }
}

/// No small packet is then acknowledged by chance, to show that the large ones were lost.
#[test]
fn a_link_with_nothing_but_full_packets_finds_its_size_before_it_is_ended() {
    for (most, lane) in NARROW_PATHS.into_iter().flat_map(|most| LANES.map(|lane| (most, lane))) {
        for len in [PIECE_BYTES, PARCEL] {
            let mut pair = Pair::warm();
            narrow(&mut pair, most);
            pair.send(0, len, lane);
            pair.run(SILENCE_MS);
            assert_eq!(pair.got[1].len(), 1, "{len} bytes on {lane:?} through {most}");
        }
    }
}

#[test]
fn a_path_that_widens_again_is_used_in_full() {
    let mut pair = Pair::warm();
    narrow(&mut pair, 900);
    pair.send(0, PARCEL, Lane::Parcel);
    run_rounds(&mut pair, 30_000);
    assert!(pair.ends[0].packet_bytes() <= 900);
    narrow(&mut pair, PACKET_BYTES);
    run_rounds(&mut pair, 15_000);
    assert_eq!(pair.ends[0].packet_bytes(), PACKET_BYTES);
}

#[test]
fn loss_that_takes_no_notice_of_size_seldom_leaves_packets_small() {
    let (mut pair, mut random) = (Pair::warm(), StdRng::seed_from_u64(1));
    pair.lose(move |_| random.random_bool(0.05));
    let mut small = 0;
    for _ in 0..300 {
        pair.send(0, PARCEL / 5, Lane::Parcel);
        run_rounds(&mut pair, 1000);
        small += usize::from(pair.ends[0].packet_bytes() < PACKET_BYTES);
    }
    assert!(small <= 30, "packets were small for {small} s of 300");
}
