//! Whole batches, which a validator relays.

use std::time::Duration;

use tidewater_parcels::{Fault, Message, Piece, Source, Stripe};
use tidewater_types::{Batch, BatchTerms, Nonce, Signature, ValidatorId, VenueId, weight_of};

use crate::world::{ROUND, World, cycle, ids, sign, terms};

/// A batch that the ledger drops, however often it is ordered.
fn doomed(world: &World, venue: u16, nonce: u64, bytes: usize) -> Batch {
    let terms = BatchTerms { after: Some(Nonce(u64::MAX)), ..terms(&world.chain, venue, nonce) };
    sign(&world.chain, terms, bytes)
}

/// The first liar sends every honest validator a parcel in the name of `relay`.
fn lie(world: &mut World, relay: ValidatorId, batch: &Batch, salt: u64) {
    let (liar, runs) = (world.liars()[0], [vec![batch.clone()]]);
    let stripe = Stripe::pack(&runs, Source::Relay(relay), liar, salt.to_le_bytes()).remove(0);
    let message = Message::Piece(Piece::relayed(&stripe, liar).into());
    ids(0..world.planes.len() as u16).into_iter().for_each(|to| world.tell(liar, to, &message));
}

#[test]
fn a_cycle_of_many_times_a_relays_budget_commits_once_and_in_order() {
    for validators in [1, 4, 31] {
        let mut world = World::new(validators, (validators - 1) / 3, 1);
        let batches = cycle(&world.chain, 0, 0..100, 60_000);
        (0..2).for_each(|_| world.relay(0, &batches, Duration::ZERO));
        world.run(90);
        assert_eq!(world.committed, batches, "among {validators}");
        assert!(world.planes.iter().all(|plane| !plane.is_waiting()));
    }
}

#[test]
fn a_standby_relays_a_batch_only_if_nobody_else_does() {
    let mut world = World::new(4, 1, 1);
    let [carried, sat_on] = [0, 1].map(|nonce| cycle(&world.chain, 0, nonce..nonce + 1, 99));
    world.relay(0, &carried, Duration::ZERO);
    world.relay(1, &carried, 2 * ROUND);
    world.relay(1, &sat_on, 5 * ROUND);
    assert_eq!(world.settle(&sat_on[0]), 6);
    world.run(300);
    assert_eq!(world.committed, [carried, sat_on].concat());
}

#[test]
fn a_liar_cannot_stop_a_standby_with_a_parcel_that_only_it_sees() {
    let mut world = World::new(4, 1, 1);
    let batches = cycle(&world.chain, 0, 0..1, 99);
    world.relay(0, &batches, ROUND);
    world.show(&crate::world::parcel(&batches)[0], &ids(0..1));
    assert!(world.settle(&batches[0]) < 15);
}

#[test]
fn a_parcel_that_is_lost_is_sent_again_and_counts_as_a_stall_meanwhile() {
    let mut world = World::new(4, 1, 1);
    let batches = cycle(&world.chain, 0, 0..1, 99);
    world.deaf = ids(1..2).into_iter().collect();
    world.relay(0, &batches, Duration::ZERO);
    world.run(101);
    let stalls = world.planes.iter().map(|plane| plane.stalled_for());
    assert!(stalls.eq([100 * ROUND, Duration::ZERO, Duration::ZERO]));
    world.deaf = Default::default();
    assert!(world.settle(&batches[0]) < 15);
    assert_eq!(world.planes[0].stalled_for(), Duration::ZERO);
}

#[test]
fn the_rest_of_a_parcel_is_relayed_anew_when_a_rival_takes_its_last_nonce() {
    let mut world = World::new(4, 1, 1);
    let batches = [0, 1].map(|nonce| sign(&world.chain, terms(&world.chain, 0, nonce), 100));
    let rival = cycle(&world.chain, 0, 1..2, 200);
    world.deaf = ids(1..2).into_iter().collect();
    world.relay(0, &batches, Duration::ZERO);
    world.relay(1, &rival, Duration::ZERO);
    world.settle(&rival[0]);
    world.deaf = Default::default();
    assert!(world.settle(&batches[0]) < 5);
}

#[test]
fn a_lying_relay_gets_little_ordered_that_does_not_commit() {
    let mut world = World::new(31, 10, 1);
    let (liar, batch) = (world.liars()[0], doomed(&world, 0, 0, 100_000));
    for salt in 0..100 {
        lie(&mut world, liar, &batch, salt);
        world.run(1);
    }
    let wasted: usize = world.committed.iter().map(weight_of).sum();
    assert!((1..5 << 20).contains(&wasted), "{wasted} in ten seconds");
}

#[test]
fn a_liar_cannot_relay_a_forged_batch_or_in_anothers_name() {
    let mut world = World::new(4, 1, 1);
    let (liar, batch) = (world.liars()[0], cycle(&world.chain, 0, 0..1, 99).remove(0));
    lie(&mut world, ValidatorId(0), &batch, 0);
    lie(&mut world, liar, &batch.with_signature(VenueId(0), Signature([1; 64])).unwrap(), 0);
    world.run(5);
    assert_eq!((world.committed.len(), world.blamed.len()), (0, 3));
    assert_eq!(world.blamed.iter().filter(|(_, fault)| *fault == Fault::FalseRepair).count(), 3);
}

#[test]
fn a_venue_that_wastes_a_relays_budget_delays_no_other_there() {
    let mut world = World::new(31, 10, 2);
    let waste = Vec::from_iter((0..40).map(|nonce| doomed(&world, 1, nonce, 100_000)));
    world.relay(0, &waste, Duration::ZERO);
    for nonce in 0..20 {
        let batches = cycle(&world.chain, 0, nonce..nonce + 1, 99);
        world.relay(0, &batches, Duration::ZERO);
        assert!(world.settle(&batches[0]) <= 3);
    }
}

#[test]
#[should_panic(expected = "known issue coded-venues-crowd-out")]
fn four_venues_that_waste_a_relays_budget_delay_no_other_there() {
    let [beside_one, beside_four] = [1, 4].map(|hostile| {
        let mut world = World::new(31, 10, 5);
        for venue in 1..=hostile {
            let waste = Vec::from_iter((0..10).map(|nonce| doomed(&world, venue, nonce, 100_000)));
            world.relay(0, &waste, Duration::ZERO);
        }
        let waits = (0..10).map(|nonce| {
            let batches = cycle(&world.chain, 0, nonce..nonce + 1, 99);
            world.relay(0, &batches, Duration::ZERO);
            world.settle(&batches[0])
        });
        waits.max().unwrap()
    });
    assert!(beside_one <= 3);
    assert!(beside_four <= 3, "known issue coded-venues-crowd-out: {beside_four} rounds");
}
