//! Liars carry a venue's batches in parcels that are never ordered, so that an honest validator thinks them under way.

use std::ops::Range;

use tidewater_consensus::Resume;
use tidewater_types::{AccountId, Batch, Posting, Transaction};
use tidewater_validator::Message;

use crate::network::Network;

/// The honest validators have run until parcels can lapse. Returns the liars too.
fn running(size: u16) -> (Network, Range<u16>) {
    started(Network::of(size))
}

fn started(mut network: Network) -> (Network, Range<u16>) {
    let size = network.chain.committee().size() as u16;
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

fn collected(network: &Network) -> u64 {
    let last = network.records(0).next_back().unwrap();
    Resume::decode(&network.chain, &last.resume).unwrap().collected.0
}

/// How many batches there are, and the postings of each: 20 kB of weight, or 200 kB, which
/// must be drawn by lot.
const LOADS: [(u64, u32); 2] = [(40, 1200), (8, 12_000)];

/// How many rounds validator 0 takes over each of the loads. In each round the liars show so many
/// validators the venue's hoard, in parcels that name the round that `named` gives.
fn rounds_beside_a_hoard(shown_to: u16, named: fn(&Network) -> u64) -> [u64; 2] {
    LOADS.map(|load| rounds_of(load, shown_to, named))
}

fn rounds_of((batches, postings): (u64, u32), shown_to: u16, named: fn(&Network) -> u64) -> u64 {
    let mut network = Network::of(31);
    network.tuning.queue_bytes = 8 << 20;
    let (mut network, liars) = started(network);
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..postings).map(posting).collect())];
    let signed =
        Vec::from_iter((0..400 + batches).map(|nonce| network.batch(nonce, u64::MAX, &wide)));
    let (hoard, new) = signed.split_at(400);
    let has_all = |round: &u64| {
        for (liar, batch) in liars.clone().zip(&hoard[*round as usize % 40 * 10..]) {
            let parcel = network.parcel(named(&network), liar, &[batch.bytes().clone()]);
            network.tell(liar, 0..shown_to, Message::Parcel(parcel));
        }
        if *round == 80 {
            new.iter().for_each(|batch| network.submit(0, batch, 0));
        }
        while network.status(0).round.0 <= *round {
            network.run_ms(10);
        }
        network.overhear();
        let results = network.records(0).flat_map(|record| &record.results);
        results.filter(|result| result.first_nonce.0 >= 400).count() == new.len()
    };
    (40..180).find(has_all).expect("they are ordered") - 80
}

#[test]
fn liars_that_hold_a_venues_batches_add_no_round_to_its_wait() {
    let current = |network: &Network| network.status(0).round.0;
    assert_eq!(rounds_beside_a_hoard(1, current), rounds_beside_a_hoard(0, current));
}

/// All acknowledge those, too late for any height to order them.
#[test]
fn liars_gain_nothing_by_showing_everyone_parcels_that_are_about_to_lapse() {
    let dying = |network: &Network| collected(network) + 3;
    assert_eq!(rounds_beside_a_hoard(21, dying), rounds_beside_a_hoard(0, dying));
}

/// The liar's parcel is about to lapse, and the next comes in the very step in which it does. That passes for the first sighting.
#[test]
fn a_liar_cannot_renew_a_standbys_wait_for_ever() {
    let (mut network, liars) = running(16);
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
