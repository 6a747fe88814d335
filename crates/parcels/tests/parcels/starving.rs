//! Hostile venues that keep another venue out, with no lying validator.

use tidewater_parcels::{Limits, Piece, Refusal, Stripe};
use tidewater_types::{Signature, VenueId, Wire};

use crate::world::{World, cycle, ids, key, parcel};

fn carry(world: &mut World, venue: u16, carrier: usize, piece: &Piece) -> Result<(), Refusal> {
    world.planes[carrier].carry(VenueId(venue), &piece.encode())
}

fn salted(stripe: &Stripe, salt: u64) -> Stripe {
    let mut stripe = stripe.clone();
    stripe.label.head.salt = salt.to_le_bytes();
    stripe
}

#[test]
#[should_panic(expected = "known issue false-stripes-cost-nothing")]
fn a_venue_cannot_have_one_false_stripe_checked_again_and_again() {
    let mut world = World::new(4, 0, 1);
    let batch = cycle(&world.chain, 0, 0..1, 100).remove(0);
    let stripe = parcel(&[batch.with_signature(VenueId(0), Signature([1; 64])).unwrap()]).remove(0);
    for _ in 0..50 {
        for (carrier, piece) in (0..).zip(Piece::deal(&stripe, &ids(0..4), &world.chain, &key(0))) {
            _ = carry(&mut world, 0, carrier, &piece);
        }
        world.run(1);
    }
    let checked = world.planes[0].gauges().refused;
    assert!(checked > 0);
    assert!(checked < 50, "known issue false-stripes-cost-nothing: checked {checked} times");
}

/// Each takes all its places in the pool, so that its further pieces stay in the queue.
#[test]
#[should_panic(expected = "known issue stuck-pieces-fill-the-queue")]
fn a_piece_is_taken_though_other_venues_have_filled_the_queue() {
    let mut world = World::new(4, 0, 60);
    let chain = world.chain.clone();
    let deal = |stripe: &Stripe, venue| Piece::deal(stripe, &ids(0..4), &chain, &key(venue));
    let ours = deal(&parcel(&cycle(&chain, 0, 0..1, 200_000))[0], 0).remove(0);
    for venue in 1..=9 {
        let behind_a_gap = parcel(&cycle(&chain, venue, 0..2, 100)).remove(1);
        for salt in 0..Limits::HELD_PARCELS as u64 {
            _ = carry(&mut world, venue, 0, &deal(&salted(&behind_a_gap, salt), venue)[0]);
        }
    }
    world.run(10);
    for venue in 1..=9 {
        let stripes = parcel(&cycle(&chain, venue, 0..4, 200_000));
        let all = (0..).flat_map(|salt| stripes.iter().map(move |it| salted(it, salt)));
        all.take_while(|it| carry(&mut world, venue, 0, &deal(it, venue)[0]).is_ok())
            .for_each(drop);
    }
    world.run(100);
    let taken = carry(&mut world, 0, 0, &ours);
    assert_eq!(taken, Ok(()), "known issue stuck-pieces-fill-the-queue");
}

/// Whether a stripe commits whose pieces are uploaded eight rounds apart, beside so many pieces in each
/// round, for each carrier, of stripes that never get a second.
fn commits_beside(unfinished: u64) -> bool {
    let mut world = World::new(4, 0, 2);
    let chain = world.chain.clone();
    let [ours, theirs] = [0, 1].map(|it| parcel(&cycle(&chain, it, 0..1, 220_000)).remove(0));
    let deal = |stripe: &Stripe, venue| Piece::deal(stripe, &ids(0..4), &chain, &key(venue));
    let mut salts = 0..;
    for (carrier, piece) in deal(&ours, 0).iter().enumerate() {
        carry(&mut world, 0, carrier, piece).unwrap();
        for _ in 0..8 {
            for salt in salts.by_ref().take(unfinished as usize) {
                _ = carry(&mut world, 1, carrier, &deal(&salted(&theirs, salt), 1)[carrier]);
            }
            world.run(1);
        }
    }
    world.run(10);
    !world.committed.is_empty()
}

#[test]
#[should_panic(expected = "known issue unfinished-stripes-flush-the-rings")]
fn a_venues_unfinished_pieces_push_out_only_its_own() {
    assert!(commits_beside(0));
    assert!(commits_beside(12), "known issue unfinished-stripes-flush-the-rings");
}
