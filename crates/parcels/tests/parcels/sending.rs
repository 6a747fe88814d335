//! The venue's side.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_parcels::{Limits, Piece, Sender, Shipment, Work};
use tidewater_types::{
    AccountId, Batch, BatchTerms, Net, Posting, Time, Transaction, ValidatorId, VenueId, Wire,
};

use crate::world::{World, chain, cycle, ids, key, sign, terms};

const LISTENER: ValidatorId = ValidatorId(0);

/// Everything that a venue with an endless uplink sends at `now`.
fn drain(sender: &mut Sender, now: Duration) -> Vec<Shipment> {
    std::iter::from_fn(|| sender.poll(now).inspect(|_| sender.sent(now))).collect()
}

fn carriers(shipment: &Shipment) -> BTreeSet<ValidatorId> {
    shipment.pieces.iter().map(|(carrier, _)| *carrier).collect()
}

#[test]
fn a_parcel_without_progress_goes_to_ever_more_carriers_until_it_is_answered() {
    let chain = chain(150, 1);
    let (mut sender, batches) =
        (Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]), cycle(&chain, 0, 0..1, 99));
    sender.submit(batches.clone(), LISTENER);
    let mut before = carriers(&drain(&mut sender, Duration::ZERO)[0]);
    while before.len() < 150 {
        let due = sender.deadline().unwrap();
        assert!(sender.poll(due - Duration::from_millis(1)).is_none());
        let now = carriers(&drain(&mut sender, due)[0]);
        assert_eq!(now.len(), (2 * before.len()).min(150));
        before = now;
    }
    sender.answered(batches[0].digest(), sender.deadline().unwrap());
    assert_eq!((sender.deadline(), sender.bytes_under_way()), (None, 0));
}

#[test]
fn each_parcel_has_its_own_lot_and_only_so_many_are_open() {
    let chain = chain(150, 1);
    let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
    (0..200).for_each(|nonce| sender.submit(cycle(&chain, 0, nonce..nonce + 1, 99), LISTENER));
    let lots = BTreeSet::from_iter(drain(&mut sender, Duration::ZERO).iter().map(carriers));
    assert_eq!(lots.len(), Limits::OPEN_PARCELS);
}

#[test]
fn a_small_cycle_passes_large_ones_that_have_filled_the_window() {
    assert!(two_batches_pass_large_cycles(110_000));
}

#[test]
#[should_panic(expected = "known issue a-small-cycle-waits-for-the-window")]
fn so_does_one_of_440_kb() {
    let passes = two_batches_pass_large_cycles(220_000);
    assert!(passes, "known issue a-small-cycle-waits-for-the-window");
}

fn two_batches_pass_large_cycles(bytes_each: usize) -> bool {
    let chain = chain(4, 1);
    let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
    for first in [0, 1000] {
        sender.submit(cycle(&chain, 0, first..first + 70, 220_000), LISTENER);
    }
    drain(&mut sender, Duration::ZERO);
    assert!((1 << 20..=Limits::PARCEL_BYTES).contains(&sender.bytes_under_way()));
    let small = cycle(&chain, 0, 2000..2002, bytes_each);
    sender.submit(small.clone(), LISTENER);
    let sent = drain(&mut sender, Duration::ZERO).into_iter().flat_map(|it| it.batches);
    sent.eq(small.iter().map(Batch::digest))
}

#[test]
fn a_thin_uplink_is_kept_busy_and_sends_nothing_twice() {
    const BYTES_PER_S: f64 = 1.25e6;
    let chain = chain(150, 60);
    let (mut sender, batches) =
        (Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]), cycle(&chain, 0, 0..300, 25_000));
    sender.submit(batches.clone(), LISTENER);
    let (mut now, mut idle) = (Duration::ZERO, Duration::ZERO);
    let (mut answers, mut sent) = (VecDeque::new(), Vec::new());
    while sent.len() < batches.len() {
        while let Some((at, batch)) = answers.pop_front_if(|(at, _)| *at <= now) {
            sender.answered(batch, at);
        }
        let Some(shipment) = sender.poll(now) else {
            (idle, now) = (idle + (answers[0].0 - now), answers[0].0);
            continue;
        };
        let bytes: usize = shipment.pieces.iter().map(|(_, piece)| piece.len()).sum();
        now += Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
        sender.sent(now);
        assert!(sender.bytes_under_way() as f64 <= 2.0 * BYTES_PER_S);
        answers.extend(shipment.batches.iter().map(|it| (now + Duration::from_millis(800), *it)));
        sent.extend(shipment.batches);
    }
    assert!(sent.into_iter().eq(batches.iter().map(Batch::digest)));
    assert!(idle < now / 20, "it was idle for {idle:?} of {now:?}");
}

#[test]
fn in_a_stall_a_venue_repeats_only_the_start_of_its_cycle() {
    let chain = chain(4, 1);
    let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
    sender.submit(cycle(&chain, 0, 0..40, 220_000), LISTENER);
    let first = drain(&mut sender, Duration::ZERO).remove(0);
    for _ in 0..10 {
        let due = sender.deadline().unwrap();
        assert_eq!(drain(&mut sender, due)[0].batches, first.batches);
        assert!(sender.bytes_under_way() <= Limits::of(&chain).stripe_bytes);
    }
}

#[test]
fn a_new_epoch_has_the_unanswered_batches_in_new_parcels() {
    let (before, after) = (chain(4, 1), chain(7, 1));
    let mut sender = Sender::new(before.clone(), VenueId(0), key(0), [0; 32]);
    let batches = cycle(&before, 0, 0..3, 99);
    sender.submit(batches.clone(), LISTENER);
    let old = drain(&mut sender, Duration::ZERO).remove(0);
    sender.answered(batches[0].digest(), Duration::ZERO);
    sender.enter_epoch(after, LISTENER);
    let new = drain(&mut sender, Duration::ZERO).remove(0);
    assert_eq!((&new.batches[..], new.pieces.len()), (&old.batches[1..], 7));
    let [old, new] = [old, new].map(|it| Piece::decode(&it.pieces[0].1).unwrap().label.id());
    assert_ne!(old, new);
}

#[test]
fn the_rest_of_a_parcel_commits_when_a_rival_takes_its_last_nonce() {
    let mut world = World::new(4, 0, 1);
    let rival = cycle(&world.chain, 0, 1..2, 200);
    world.submit(&rival);
    world.run(2);
    let batches = [0, 1].map(|nonce| sign(&world.chain, terms(&world.chain, 0, nonce), 100));
    world.submit(&batches);
    world.run(2);
    let now = world.now();
    world.senders.get_mut(&VenueId(0)).unwrap().answered(batches[1].digest(), now);
    world.settle(&batches[0]);
}

#[test]
fn a_venue_that_is_killed_in_mid_parcel_finishes_its_cycle_from_a_new_process() {
    let mut world = World::new(4, 1, 1000);
    let batches = cycle(&world.chain, 0, 0..6, 200_000);
    let mut killed = Sender::new(world.chain.clone(), VenueId(0), key(0), [9; 32]);
    killed.submit(batches.clone(), LISTENER);
    // Two stripes leave whole, and one piece of the third.
    let pieces = drain(&mut killed, Duration::ZERO).into_iter().flat_map(|it| it.pieces).take(9);
    for (carrier, piece) in pieces.filter(|(carrier, _)| carrier.0 < 3) {
        world.planes[carrier.index()].carry(VenueId(0), &piece).unwrap();
    }
    world.run(3);
    assert_eq!(world.committed, batches[..2]);
    world.submit(&batches);
    world.settle(&batches[5]);
    assert!(world.committed.ends_with(&batches[2..]));
}

#[test]
fn a_parcel_that_was_dropped_gets_a_new_name_whether_or_not_its_venue_is_told() {
    let chain = chain(4, 1);
    let batches = cycle(&chain, 0, 0..1, 99);
    let [told, untold] = [true, false].map(|is_told| {
        let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
        sender.submit(batches.clone(), LISTENER);
        let send = |sender: &mut Sender| {
            let due = sender.deadline().unwrap_or_default();
            Piece::decode(&drain(sender, due)[0].pieces[0].1).unwrap().label.id()
        };
        let first = send(&mut sender);
        if is_told {
            sender.dropped(batches[0].digest());
        }
        assert!(sender.poll(Duration::ZERO).is_none());
        (0..100).position(|_| send(&mut sender) != first)
    });
    assert!(told == Some(0) && untold > told);
}

#[test]
fn a_cosigner_can_send_a_trade_of_another_venues() {
    let mut world = World::new(4, 0, 2);
    let (chain, cosigner) = (world.chain.clone(), VenueId(1));
    let terms = BatchTerms { deadline: Some(Time::default()), ..terms(&chain, 0, 0) };
    let draft = Batch::draft(&chain, &key(0), terms, &[cosigner], &[Transaction::Noop {}]).unwrap();
    let trade = draft.cosigned(&chain, cosigner, &key(1)).unwrap();
    // The cosigner has used its own nonce of that number.
    world.submit(&cycle(&chain, 1, 0..1, 99));
    world.run(2);
    world.senders.get_mut(&cosigner).unwrap().submit(vec![trade.clone()], LISTENER);
    assert_eq!(world.settle(&trade), 2);
}

#[test]
fn once_a_stall_is_over_an_ordinary_cycle_leaves_whole() {
    let chain = chain(4, 1000);
    let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
    let (stalled, next) = (cycle(&chain, 0, 0..1, 99), cycle(&chain, 0, 1..31, 25_000));
    sender.submit(stalled.clone(), LISTENER);
    drain(&mut sender, Duration::ZERO);
    let now = sender.deadline().unwrap();
    drain(&mut sender, now);
    sender.answered(stalled[0].digest(), now);
    sender.submit(next.clone(), LISTENER);
    assert_eq!(drain(&mut sender, now).iter().flat_map(|it| &it.batches).count(), next.len());
}

#[test]
fn with_all_well_only_the_nearest_forward_and_nobody_decodes() {
    let mut world = World::new(31, 0, 1);
    let batches = cycle(&world.chain, 0, 0..1, 100_000);
    world.submit(&batches);
    world.senders.get_mut(&VenueId(0)).unwrap().prefer(ids(0..31));
    let (rounds, work) = Work::of(|| world.settle(&batches[0]));
    world.run(20);
    assert_eq!((rounds, work.decodings), (2, 0));
    assert!(world.forwarded < batches[0].bytes().len() * 11 / 10);
}

#[test]
fn after_a_timeout_a_venue_no_longer_counts_on_its_neighbours() {
    let mut world = World::new(150, 49, 1);
    let (liars, mut rounds) = (world.liars(), Vec::new());
    for nonce in 0..20 {
        let batches = cycle(&world.chain, 0, nonce..nonce + 1, 160_000);
        world.submit(&batches);
        world.senders.get_mut(&VenueId(0)).unwrap().prefer(liars.clone());
        rounds.push(world.settle(&batches[0]));
    }
    assert_eq!(rounds.iter().filter(|took| **took > 3).count(), 1, "{rounds:?}");
}

#[test]
fn the_slices_of_a_netting_pass_a_narrow_window_and_commit_in_one_height() {
    let mut world = World::new(4, 1, 1);
    let chain = world.chain.clone();
    let leg = |at: u32, delta| Posting { account: AccountId((1 << 28) + at), delta };
    let trade = |at| Transaction::Settle(vec![leg(at, -1 << 50), leg(at + 1, 1 << 50)]).into();
    let net = [Transaction::from(Net::try_from(Vec::from_iter((0..3000).map(trade))).unwrap())];
    let slice = |it: &Batch| Batch::sign(&chain, &key(0), *it.terms(), &net).unwrap();
    let slices = Vec::from_iter(cycle(&chain, 0, 0..30, 99).iter().map(slice));
    world.submit(&slices);
    // Its first try is lost, which leaves a window of one stripe.
    drain(world.senders.get_mut(&VenueId(0)).unwrap(), Duration::ZERO);
    world.settle(&slices[0]);
    assert_eq!(world.committed, slices);
}

/// The links deliver stripes one after another, and each is answered 0.7 s later.
#[test]
fn a_huge_cycle_uses_the_links_and_puts_no_long_queue_on_them() {
    let chain = chain(4, 60);
    let batches = cycle(&chain, 0, 0..400, 75_000);
    for (bytes_per_s, within_s) in [(3e6, 12), (20e6, 6), (60e6, 5)] {
        let mut sender = Sender::new(chain.clone(), VenueId(0), key(0), [0; 32]);
        sender.submit(batches.clone(), LISTENER);
        let (mut now, mut free_at, mut answers) = (Duration::ZERO, Duration::ZERO, VecDeque::new());
        loop {
            for Shipment { batches, .. } in drain(&mut sender, now) {
                let takes = Duration::from_secs_f64(batches.len() as f64 * 75e3 / bytes_per_s);
                free_at = free_at.max(now) + takes;
                assert!(free_at < now + Duration::from_millis(1200), "at {bytes_per_s} a second");
                answers.push_back((free_at + Duration::from_millis(700), batches));
            }
            let Some((at, batches)) = answers.pop_front() else { break };
            now = at;
            batches.into_iter().for_each(|batch| sender.answered(batch, now));
        }
        assert!(now.as_secs() < within_s, "{now:?} at {bytes_per_s} a second");
    }
}
