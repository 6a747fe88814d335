//! A standby carries a batch when its first carrier does not, and only then.

use std::time::Duration;

use tidewater_types::{AccountId, Batch, BatchTerms, Nonce, Posting, Transaction, VenueId};

use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::{Network, venue_key};

const NOOPS: [Transaction; 3] = [const { Transaction::Noop {} }; 3];

fn running_network() -> (Network, Batch) {
    let mut network = Network::of(7);
    (0..7).for_each(|id| network.start(id));
    network.run_ms(1000);
    let terms = BatchTerms {
        chain: network.chain.id(),
        venue: VenueId(0),
        first_nonce: Nonce(0),
        deadline: None,
        after: None,
    };
    let batch = Batch::sign(&network.chain, &venue_key(), terms, &[Transaction::Noop {}]).unwrap();
    (network, batch)
}

/// Cuts everyone off for three seconds, during which a venue hands a batch to these validators.
fn copies_ordered_after_a_stall(holds_ms: &[(u16, u64)]) -> usize {
    let (mut network, batch) = running_network();
    (0..7).for_each(|id| network.link(id, false));
    network.run_ms(1000);
    holds_ms.iter().for_each(|&(id, hold_ms)| network.submit(id, &batch, hold_ms));
    network.run_ms(2000);
    (0..7).for_each(|id| network.link(id, true));
    network.run_ms(3000);
    network.batches_ordered(0)
}

#[test]
fn standbys_do_not_all_carry_when_a_stall_ends() {
    assert_eq!(copies_ordered_after_a_stall(&[(0, 0), (1, 200), (2, 300), (3, 400), (4, 1)]), 1);
}

#[test]
fn a_standby_still_carries_after_a_stall_if_nobody_else_does() {
    assert_eq!(copies_ordered_after_a_stall(&[(1, 200), (2, 400)]), 1);
}

#[test]
fn standbys_make_no_copy_of_a_batch_that_is_carried() {
    let (mut network, batch) = running_network();
    for (id, hold_ms) in [(0, 0), (1, 200), (2, 300), (3, 1)] {
        network.submit(id, &batch, hold_ms);
        network.run_ms(20);
    }
    network.run_ms(5000);
    assert_eq!(network.batches_ordered(0), 1);
}

/// The last height still counts the dead as present, so no parcel is common without validator 8.
#[test]
fn standbys_make_no_copy_just_after_a_crash_because_one_survivor_lacks_the_parcel() {
    let mut network = Network::of(13);
    network.world = true;
    (0..13).for_each(|id| network.start(id));
    network.run_ms(3000);
    (9..13).for_each(|id| network.link(id, false));
    network.without_parcels.insert(8);
    let batch = network.batch(0, u64::MAX, &NOOPS);
    for (id, hold_ms) in [(0, 0), (1, 200), (2, 300)] {
        network.submit(id, &batch, hold_ms);
    }
    network.run_ms(5000);
    assert_eq!(network.batches_ordered(0), 1);
}

/// Six hold the parcel, which makes it common only if the liars are absent.
#[test]
fn liars_that_fall_silent_and_come_back_do_not_keep_a_standby_waiting() {
    for silent_ms in [0, 100, 150, 200, 300] {
        let (mut network, mut liars) = (Network::of(13), Liars::new(9..13));
        (0..9).for_each(|id| network.start(id));
        liars.run_ms(&mut network, 1000, 0..9, &[]);
        let (batch, started_ms) = (network.batch(0, u64::MAX, &NOOPS), network.now_ms());
        network.submit(0, &batch, 200);
        let orphan = network.parcel(liars.round, 9, &[batch.bytes().clone()]);
        network.tell(9, 0..6, Message::Parcel(orphan));
        while network.batches_ordered(0) == 0 {
            assert!(network.now_ms() < started_ms + 1200, "silent for {silent_ms} ms at a time");
            network.run_ms(silent_ms);
            liars.run_ms(&mut network, 50, 0..9, &[]);
        }
    }
}

/// Twelve holders of 31 make a parcel common only if the liars are absent, and are too few for a
/// scarce one. The liars stay present by signing late, and have a new parcel for every round. They
/// may send those of the first rounds `ahead` together, so that the standby sees them all at once.
#[test]
fn liars_that_sign_late_and_keep_sending_new_parcels_do_not_keep_a_standby_waiting() {
    for (lag_ms, ahead) in [(150, 0), (300, 0), (150, 9), (300, 9)] {
        let (mut network, mut liars) = (Network::of(31), Liars::new(21..31));
        (0..21).for_each(|id| network.start(id));
        liars.run_ms(&mut network, 1000, 0..21, &[]);
        liars.lag_ms = lag_ms;
        liars.run_ms(&mut network, 1000, 0..21, &[]);
        let (batch, started_ms) = (network.batch(0, u64::MAX, &NOOPS), network.now_ms());
        network.submit(0, &batch, 200);
        let mut round = network.status(0).round.0;
        let at_once = round + ahead;
        while network.batches_ordered(0) == 0 {
            assert!(network.now_ms() < started_ms + 1200, "{lag_ms} ms late, and {ahead} ahead");
            while round <= network.status(0).round.0.max(at_once) {
                let carrier = 21 + (round % 10) as u16;
                let orphan = network.parcel(round, carrier, &[batch.bytes().clone()]);
                network.tell(carrier, 0..12, Message::Parcel(orphan));
                round += 1;
            }
            liars.run_ms(&mut network, 10, 0..21, &[]);
        }
    }
}

/// The liars keep showing the standbys new parcels of the batch, too few see each for it to be
/// ordered, and its first carrier is one of them.
#[test]
fn parcels_that_only_the_standbys_see_delay_a_batch_by_a_second_at_most() {
    let (mut network, mut liars) = (Network::of(13), Liars::new(9..13));
    (0..9).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 1000, 0..9, &[]);
    let batch = network.batch(0, u64::MAX, &[Transaction::Noop {}]);
    network.submit(0, &batch, 200);
    network.submit(1, &batch, 300);
    for carrier in 9..13 {
        let orphan = network.parcel(liars.round, carrier, &[batch.bytes().clone()]);
        network.tell(carrier, 0..2, Message::Parcel(orphan));
        liars.run_ms(&mut network, 400, 0..9, &[]);
    }
    assert!(network.batches_ordered(0) > 0);
}

/// The liars and the two standbys are `k`, and two holders are too few for so heavy a parcel.
#[test]
fn a_scarce_parcel_that_no_height_has_room_for_does_not_pass_for_safe() {
    let (mut network, mut liars) = (Network::of(13), Liars::new(9..13));
    (0..9).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 1000, 0..9, &[]);
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    let batches = [0, 1, 2].map(|nonce| network.batch(nonce, u64::MAX, &wide));
    for batch in &batches {
        network.submit(0, batch, 200);
        network.submit(1, batch, 300);
    }
    let parcel = network.parcel(liars.round, 9, &batches.map(|batch| batch.bytes().clone()));
    let acks = [parcel.id().unwrap()];
    network.tell(9, 0..2, Message::Parcel(parcel));
    liars.run_ms(&mut network, 1200, 0..9, &acks);
    assert!(network.batches_ordered(0) > 0);
}

/// How long until a standby's copy is ordered, if a liar that carries the batch first has `shown` its
/// parcel to that standby alone, or to nobody. The standby's uplink takes `upload_ms` more than usual.
fn ms_until_ordered(shown: bool, upload_ms: u64) -> u64 {
    let (mut network, mut liars) = (Network::of(4), Liars::new(3..4));
    let batch = network.batch(0, u64::MAX, &NOOPS);
    network.tuning.waits.to_send_a_mib +=
        Duration::from_millis((upload_ms << 20) / (4 * batch.bytes().len() as u64));
    (0..3).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 1000, 0..3, &[]);
    let started_ms = network.now_ms();
    network.submit(0, &batch, 300);
    if shown {
        let orphan = network.parcel(liars.round, 3, &[batch.bytes().clone()]);
        network.tell(3, 0..1, Message::Parcel(orphan));
    }
    while network.batches_ordered(0) == 0 {
        assert!(network.now_ms() < started_ms + 5000, "it was never ordered");
        liars.run_ms(&mut network, 10, 0..3, &[]);
    }
    network.now_ms() - started_ms
}

#[test]
fn a_standby_allows_for_the_time_that_a_thin_uplink_takes() {
    for shown in [false, true] {
        let longer_ms = ms_until_ordered(shown, 300) - ms_until_ordered(shown, 0);
        assert!((200..=450).contains(&longer_ms), "{longer_ms} ms longer, shown: {shown}");
    }
}

#[test]
fn a_copy_that_is_dropped_is_put_down_to_its_carrier() {
    let (mut network, _) = running_network();
    // The second expires on its way. One that has expired already is not carried at all.
    let good = network.batch(0, u64::MAX, &NOOPS[..2]);
    let stranded = network.batch(9, network.now_ms() - 100, &NOOPS);
    for (carrier, batch) in [(1, &good), (2, &good), (5, &stranded)] {
        network.submit(carrier, batch, 0);
    }
    network.run_ms(2000);
    let status = network.status(0);
    let dropped = &status.transactions_dropped;
    assert_eq!((status.transactions_committed, dropped[1] + dropped[2], dropped[5]), (2, 2, 3));
    assert_eq!(dropped.iter().sum::<u64>(), 5);
}

#[test]
fn while_rounds_go_on_a_standby_wakes_and_carries_just_as_its_hold_ends() {
    for hold_ms in [330, 350, 370] {
        let (mut network, batch) = running_network();
        network.submit(0, &batch, hold_ms);
        network.run_ms(hold_ms - 10);
        assert_eq!((network.status(0).parcel_bytes, network.sleep_ms(0)), (0, 10));
        network.run_ms(10);
        assert!(network.status(0).parcel_bytes > 0);
    }
}
