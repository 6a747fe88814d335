//! Honest validators and venues.

use std::time::Duration;

use tidewater_parcels::{Acks, Order, Piece, Refusal, Supply, Vote};
use tidewater_types::{Height, Round, ValidatorId, VenueId, Wire};

use crate::world::{ROUND, World, cycle, ids, key, parcel};

#[test]
fn a_cycle_commits_once_and_in_order_at_any_size_of_committee() {
    for validators in [1, 2, 3, 4, 6, 31] {
        let mut world = World::new(validators, (validators - 1) / 3, 60);
        let batches = cycle(&world.chain, 0, 0..40, 40_000);
        world.submit(&batches);
        world.run(30);
        assert_eq!(world.committed, batches, "among {validators}");
        assert!(world.planes.iter().all(|it| !it.is_waiting() && it.gauges().ordered_bytes == 0));
    }
}

#[test]
fn a_parcel_waits_for_the_one_that_it_follows() {
    let mut world = World::new(4, 0, 1);
    let batches = cycle(&world.chain, 0, 0..3, 100);
    let (first, second) = (parcel(&batches[..2]), parcel(&batches[2..]));
    world.hand(&first[0], &ids(0..4));
    world.hand(&second[0], &ids(0..4));
    world.run(5);
    world.hand(&first[1], &ids(0..4));
    world.run(5);
    assert_eq!(world.committed, batches);
}

#[test]
fn an_acknowledgement_that_is_never_ordered_is_repeated() {
    let mut world = World::new(4, 1, 1);
    let batches = cycle(&world.chain, 0, 0..1, 100);
    world.hand(&parcel(&batches)[0], &ids(0..1));
    world.run(1);
    world.votes.clear();
    assert!(world.settle(&batches[0]) < 8);
}

/// The liars complete the count as late as they can. The world checks that the stripe can be had.
#[test]
fn what_is_acknowledged_survives_a_power_cut_for_as_long_as_it_can_be_ordered() {
    for cut_after in [1, 30, 60, 100, 200] {
        let mut world = World::new(7, 2, 1);
        let batches = cycle(&world.chain, 0, 0..1, 100);
        let stripe = &parcel(&batches)[0];
        world.show(stripe, &ids(0..3));
        world.run(cut_after);
        world.cut_power();
        world.vouch(stripe.label.head.name());
        world.run(1);
        assert_eq!(world.committed, batches, "after {cut_after} rounds");
    }
}

#[test]
fn a_stripe_that_has_lost_its_nonce_is_kept_while_it_can_be_ordered() {
    // The count is opened at once, or by vertices that are held back.
    for (held_back, waits) in [(0, 28), (20, 0)] {
        let mut world = World::new(7, 2, 1);
        let [loser, winner] = [100, 200].map(|bytes| cycle(&world.chain, 0, 0..1, bytes));
        world.show(&parcel(&loser)[0], &ids(0..3));
        world.run(1);
        let votes = std::mem::take(&mut world.votes);
        world.submit(&winner);
        world.run(held_back);
        world.votes.extend(votes);
        world.run(waits);
        world.vouch(parcel(&loser)[0].label.head.name());
        world.run(1);
        assert_eq!(world.committed, [winner, loser].concat());
    }
}

#[test]
fn a_parcel_that_makes_no_progress_is_given_up() {
    let mut world = World::new(4, 1, 1);
    world.show(&parcel(&cycle(&world.chain, 0, 0..1, 100))[0], &ids(0..2));
    assert!(world.planes[0].is_waiting());
    world.run(256 + Order::HORIZON);
    assert!(world.planes.iter().all(|plane| !plane.is_waiting()));
}

#[test]
fn a_parcel_goes_on_after_everyone_has_forgotten_how_far_it_came() {
    let mut world = World::new(4, 1, 1);
    let batches = cycle(&world.chain, 0, 0..2, 100);
    let stripes = parcel(&batches);
    world.hand(&stripes[0], &ids(0..1));
    world.run(100);
    world.cut_power();
    for plane in &mut world.planes {
        plane.certified(Height(100), Default::default(), [(VenueId(0), batches[0].nonces())]);
    }
    world.hand(&stripes[1], &ids(0..1));
    world.run(5);
    assert_eq!(world.committed, batches);
}

#[test]
fn a_piece_is_carried_only_for_its_own_venue_and_by_its_own_carrier() {
    let mut world = World::new(4, 0, 2);
    let stripe = &parcel(&cycle(&world.chain, 0, 0..1, 50_000))[0];
    let [good, forged] = [0, 1].map(|by| Piece::deal(stripe, &ids(0..4), &world.chain, &key(by)));
    let repair = Piece::repair(stripe, world.chain.committee(), Supply::Common, ValidatorId(0));
    let mut carry = |venue, piece: &Piece| world.planes[0].carry(VenueId(venue), &piece.encode());
    assert_eq!(carry(1, &good[0]), Err(Refusal::OtherVenue(VenueId(0))));
    for bad in [&good[1], &forged[0], &repair] {
        assert!(matches!(carry(0, bad), Err(Refusal::Invalid(_))));
    }
    assert_eq!(carry(0, &good[0]), Ok(()));
}

#[test]
fn a_slow_executor_acknowledges_at_its_own_speed_and_a_small_venue_first() {
    let mut world = World::new(1, 0, 2);
    let backlog = parcel(&cycle(&world.chain, 0, 0..100, 100_000));
    let small = parcel(&cycle(&world.chain, 1, 0..1, 100));
    let acknowledge = |world: &mut World, round: u32| {
        world.planes[0].step(false, ROUND * round);
        Acks::read(&world.planes[0].acknowledge(Round(round.into()), ROUND * round))
    };
    // One stripe takes a round to execute.
    world.hand(&backlog[0], &ids(0..1));
    let vote = Vote { author: ValidatorId(0), is_timely: true, acks: acknowledge(&mut world, 0) };
    world.planes[0].decide(Height(1), Round(1), &[vote]);
    world.planes[0].unpack(Height(1), Duration::ZERO).unwrap();
    world.planes[0].executed(ROUND);

    backlog[1..].iter().for_each(|stripe| drop(world.hand(stripe, &ids(0..1))));
    let last = (1..=50).flat_map(|round| acknowledge(&mut world, round).ranges).last().unwrap();
    assert!((45..=52).contains(&last.end), "{last:?}");
    world.hand(&small[0], &ids(0..1));
    let mut next = (51..=52).flat_map(|round| acknowledge(&mut world, round).ranges);
    assert!(next.any(|ack| ack.name.source == VenueId(1).into()));
}

/// A rival has taken its nonce. The honest acknowledgements are counted late, and the liars' later.
#[test]
fn a_stripe_that_can_no_longer_commit_is_kept_for_as_long_as_it_can_be_ordered() {
    let mut ordered = 0;
    for (late, later) in (0..8).flat_map(|late| (1..16).map(move |later| (8 * late, 8 * later))) {
        let mut world = World::new(7, 2, 1);
        let [dead, rival] = [100, 200].map(|bytes| cycle(&world.chain, 0, 0..1, bytes));
        let stripe = &parcel(&dead)[0];
        world.show(stripe, &ids(0..3));
        world.run(1);
        let votes = std::mem::take(&mut world.votes);
        world.show(&parcel(&rival)[0], &ids(0..5));
        world.run(late);
        world.votes.extend(votes);
        world.run(later);
        assert_eq!(world.committed, rival);
        world.vouch(stripe.label.head.name());
        world.run(1);
        ordered += usize::from(world.committed.contains(&dead[0]));
    }
    assert!(ordered > 0);
}
