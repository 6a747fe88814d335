//! Pledges and decrees lapse by a height's time, so no batch may run at a time from before it came.

use std::sync::Arc;

use tidewater_types::{Batch, Decree, Order, Suspension, Time, Timestamp, Transaction, VenueId};

use crate::scene::{DAY, EARLIEST, Scene, YEAR};

/// How long before it was sent a payment runs, by its height's time.
fn backdating_ms(it: &mut Scene, carrier: u16) -> u64 {
    let (payment, sent) = (it.payment(), it.truth());
    assert!(it.settles(carrier, &payment, 8000));
    let height = it.network.records(it.id(0)).find(|height| height.batches.contains(&payment));
    sent.since(height.unwrap().header().time().ms)
}

/// The right clocks are just a majority, and each slow one has never heard one of them.
#[test]
fn liars_and_slow_clocks_that_nobody_corrects_backdate_nothing_while_the_right_majority_signs() {
    for (size, lie) in [(5, false), (7, false), (7, true), (9, true), (10, true), (13, true)] {
        let mut it = Scene::new(size);
        let slow = size / 2 + 1..size;
        it.set(slow.clone(), -DAY);
        if lie {
            it.lie(EARLIEST, -DAY);
        }
        it.far(0..size - it.quorum, 120);
        it.start(0..size);
        slow.zip(0..).for_each(|(slow, right)| it.network.cut(it.id(slow), it.id(right)));
        it.run(5000);
        for _ in 0..10 {
            assert!(backdating_ms(&mut it, size / 2) <= 2000, "at {size}, lie: {lie}");
        }
        assert_eq!(it.time().setbacks, 0, "at {size}, lie: {lie}");
    }
}

/// Three of seven are paused with their clocks. Their two near peers had stamped falsely before.
#[test]
fn a_peer_whose_stamp_once_leapt_in_vain_still_reveals_a_pause() {
    for after_ms in (0..1000).step_by(130) {
        let mut it = Scene::new(7);
        it.start(0..7);
        it.far(0..2, 400);
        it.run(3000);
        it.lie(DAY, 0);
        it.run(5000);
        it.stop_lying();
        it.run(5000 + after_ms);
        it.stall(3500);
        it.slept(2..5, 3500);
        it.set(2..5, -3500);
        assert!(backdating_ms(&mut it, 5) <= 2000, "{after_ms} ms");
    }
}

/// They gain no more by that than by silence, although they are asked for the time in vain.
#[test]
fn liars_whose_stamps_keep_leaping_hold_up_no_round() {
    let mut it = Scene::new(7);
    it.lie(0, 0);
    it.start(0..7);
    it.run(3000);
    let before = it.status(0).round;
    for leaps in 1..=100 {
        it.lie(leaps * DAY, leaps % 2 * leaps * DAY);
        it.run(100);
    }
    assert!(it.status(0).round.since(before) >= 95);
    it.has_the_time(0);
}

/// The same run, message for message, as three right clocks beside two fast ones.
#[test]
#[should_panic(expected = "known limit unheard-clocks-hold-the-time-back")]
fn three_slow_clocks_of_seven_backdate_nothing_while_two_right_ones_are_down() {
    let mut it = Scene::new(7);
    it.set(2..5, -DAY);
    it.start(0..5);
    it.run(5000);
    assert!(backdating_ms(&mut it, 0) <= 2000, "known limit unheard-clocks-hold-the-time-back");
}

/// A batch with no deadline of its own, whose decree lapses after `life` by a right clock.
fn decree(it: &Scene, nonce: u64, life: i64) -> Batch {
    let decree = Decree {
        chain: it.network.chain.id(),
        serial: 1,
        hand_over: Default::default(),
        deadline: Time { ms: Timestamp(it.truth().0.strict_add_signed(life)), ..it.time() },
        orders: vec![Order::Suspend(Suspension::blocking(VenueId(1)))],
        contributions: Vec::new(),
        signatures: Vec::new(),
    };
    it.network.batch((1 << 30) + nonce, u64::MAX, &[Transaction::Decree(Arc::new(decree))])
}

#[test]
fn a_lapsed_decree_never_runs_at_the_time_of_a_slow_minority() {
    let mut it = Scene::new(7);
    it.set(2..5, -DAY);
    it.start(0..5);
    it.run(5000);
    let lapsed = decree(&it, 0, -10_000);
    assert!(!it.settles(0, &lapsed, 8000));
    it.pays_within(2000);
    it.start(5..7);
    assert!(it.settles(0, &lapsed, 8000), "it gets its outcome once the time is right");
    let height = it.network.records(it.id(0)).find(|height| height.batches.contains(&lapsed));
    assert!(height.unwrap().header().time() > lapsed.decree().unwrap().deadline);
}

#[test]
fn one_fast_clock_beside_f_dead_stops_no_decree_on_which_the_clocks_agree() {
    let mut it = Scene::new(4);
    it.set([2], 60_000);
    it.start(0..3);
    it.run(5000);
    for (nonce, life) in [(0, DAY), (1, -DAY)] {
        let decree = decree(&it, nonce, life);
        assert!(it.settles(0, &decree, 4000), "{life} ms");
    }
}

/// The pause outlasts the links to the two far ones, which take seconds to come back.
#[test]
fn a_paused_minority_waits_for_the_right_clocks_whose_links_the_pause_has_cut() {
    let mut it = Scene::new(7);
    it.start(0..7);
    it.run(3000);
    it.stall(20_000);
    it.slept(4..7, 20_000);
    it.set(4..7, -20_000);
    it.link(2..4, false);
    let (payment, sent) = (it.payment(), it.truth());
    it.submit(0, &payment);
    it.run(7000);
    it.link(2..4, true);
    it.run(3000);
    let height = it.network.records(it.id(0)).find(|height| height.batches.contains(&payment));
    assert!(sent.since(height.unwrap().header().time().ms) <= 2000);
}

/// The one that boots hears no majority, so it stays slow and all the others' stamps are ahead of it.
#[test]
fn a_stamp_that_is_steadily_ahead_of_its_authors_clock_is_no_leap() {
    for error in [-1500, -10_000] {
        let mut it = Scene::new(7);
        it.set(2..5, error);
        it.start(0..7);
        it.run(3000);
        it.link(5..7, false);
        it.run(3000);
        it.boot([4]);
        it.link(5..7, false);
        it.run(8000);
        (0..10).for_each(|_| it.pays_within(1000));
    }
}

#[test]
#[should_panic(expected = "known limit one-fast-clock-stops-deadlines")]
fn a_clock_that_is_a_year_fast_beside_f_dead_stops_no_decree() {
    let mut it = Scene::new(4);
    it.set([2], YEAR);
    it.start(0..3);
    it.run(5000);
    let decree = decree(&it, 0, DAY);
    assert!(it.settles(0, &decree, 8000), "known limit one-fast-clock-stops-deadlines");
}
