//! Liars carry a venue's batches in parcels that are never ordered, so that an honest validator thinks them under way.

use std::ops::Range;

use tidewater_consensus::Resume;
use tidewater_types::{Batch, Transaction};
use tidewater_validator::Message;

use crate::network::Network;

/// The honest validators have run until parcels can lapse. Returns the liars too.
fn running(size: u16) -> (Network, Range<u16>) {
    let mut network = Network::of(size);
    let liars = network.chain.committee().quorum() as u16..size;
    (0..liars.start).for_each(|id| network.start(id));
    while network.status(0).round.0 < 40 {
        network.run_ms(100);
    }
    (network, liars)
}

fn noop(network: &Network, nonce: u64) -> Batch {
    network.batch(nonce, u64::MAX, &[Transaction::Noop {}])
}

/// The venue has handed 400 small batches to liars. They show validator 0 ten in each round, and again when those have lapsed.
/// Each parcel counts for 32 KiB of the venue's 8 MiB. It then hands validator 0 so many more. Are those ordered in 100 rounds?
fn are_ordered_beside_a_hoard(batches: u64) -> bool {
    let (mut network, liars) = running(31);
    let hoard = Vec::from_iter((0..400).map(|nonce| noop(&network, nonce)));
    (40..180).any(|round| {
        for (liar, batch) in liars.clone().zip(&hoard[round as usize % 40 * 10..]) {
            let parcel = network.parcel(round, liar, &[batch.bytes().clone()]);
            network.say(liar, 0, Message::Parcel(parcel));
        }
        if round == 80 {
            (400..400 + batches).for_each(|nonce| network.submit(0, &noop(&network, nonce), 0));
        }
        while network.status(0).round.0 <= round {
            network.run_ms(10);
        }
        network.overhear();
        network.batches_ordered(0) as u64 == batches
    })
}

#[test]
fn liars_that_use_up_a_venues_limit_do_not_keep_its_batch_out_for_ever() {
    assert!(are_ordered_beside_a_hoard(1));
}

#[test]
fn nor_do_they_slow_it_to_a_trickle() {
    assert!(are_ordered_beside_a_hoard(10));
}

/// The liar's parcel is about to lapse, and the next comes in the very step in which it does. That passes for the first sighting.
#[test]
fn a_liar_cannot_renew_a_standbys_wait_for_ever() {
    let (mut network, liars) = running(16);
    let collected = |network: &Network| {
        let last = network.records(0).next_back().unwrap();
        Resume::decode(&network.chain, &last.resume).unwrap().collected.0
    };
    let before = collected(&network);
    while collected(&network) == before {
        network.run_ms(10);
    }
    let batch = noop(&network, 0);
    network.submit(0, &batch, 300);
    let is_ordered = (0..100).any(|_| {
        network.run_ms(90);
        let parcel = network.parcel(collected(&network) + 2, liars.start, &[batch.bytes().clone()]);
        network.say(liars.start, 0, Message::Parcel(parcel));
        network.run_ms(10);
        network.batches_ordered(0) > 0
    });
    assert!(is_ordered);
}
