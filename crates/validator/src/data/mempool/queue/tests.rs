use tidewater_types::{AccountId, BatchTerms, Height, Nonce, Time, Transaction, ValidatorId};

use super::*;
use crate::Parcel;
use crate::data::parcels::{ParcelStore, Spent};
use crate::fixture::{config, key};

const MB: usize = 1 << 20;
const AMPLE: Capacity = Capacity {
    weight: usize::MAX >> 8,
    takes_any: true,
    bytes: usize::MAX,
    by_kind: [usize::MAX; 3],
};

fn sized(venue: u16, nonce: u64, noops: usize) -> Batch {
    thread_local!(static CONFIG: Config = config(1));
    let (chain, first_nonce) = (CONFIG.with(|config| config.chain.clone()), Nonce(nonce));
    let (venue_id, after) = (VenueId(venue), None);
    let terms =
        BatchTerms { chain: chain.id(), venue: venue_id, first_nonce, deadline: None, after };
    Batch::sign(&chain, &key(venue), terms, &vec![Transaction::Noop {}; noops]).unwrap()
}

fn batch(venue: u16, nonce: u64) -> Batch {
    sized(venue, nonce, 1)
}

fn queue() -> Queue {
    Queue::new(&config(1))
}

fn slot(round: u64, author: u16) -> Slot {
    Slot { round: Round(round), author: ValidatorId(author) }
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn submit_at(queue: &mut Queue, batch: &Batch, hold_ms: u64, at_ms: u64) -> bool {
    queue.submit(Verified::vouch(batch.clone()), ms(hold_ms), ms(at_ms)).is_ok()
}

fn submit(queue: &mut Queue, batch: &Batch, hold_ms: u64) -> bool {
    submit_at(queue, batch, hold_ms, 0)
}

/// Hands in so many full batches of 18 kB.
fn flood(queue: &mut Queue, venue: u16, batches: u64) {
    assert!((0..batches).all(|n| submit(queue, &sized(venue, 1000 + n * 1024, 1024), 0)));
}

/// The nonces that are packed at `ms`. Nonce 1 is in flight until 400 ms, and nonce 2 is safe.
fn pack(queue: &mut Queue, lapsed: u64, at_ms: u64) -> Vec<u64> {
    let elsewhere = |batch: &Batch| match batch.terms().first_nonce.0 {
        1 => Elsewhere::InFlight(ms(400)),
        2 => Elsewhere::Safe,
        _ => Elsewhere::Unseen,
    };
    let batches = queue.pack(slot(lapsed + 1, 0), Round(lapsed), AMPLE, elsewhere, ms(at_ms));
    batches.iter().map(|batch| batch.terms().first_nonce.0).collect()
}

/// The venues of the batches that are packed into `window` at `ms`.
fn venues(queue: &mut Queue, window: usize, at_ms: u64) -> Vec<u16> {
    let capacity = Capacity { weight: window, takes_any: false, ..AMPLE };
    let batches = queue.pack(slot(1, 0), Round(0), capacity, |_| Elsewhere::Unseen, ms(at_ms));
    batches.iter().map(|batch| batch.terms().venue.0).collect()
}

#[test]
fn batches_are_carried_in_order_of_arrival_and_again_only_if_their_parcel_lapses() {
    let (mut queue, batches) = (queue(), [2, 0, 2, 1].map(|n| batch(0, n)));
    assert!(batches.iter().all(|batch| submit(&mut queue, batch, 0)));
    assert_eq!(pack(&mut queue, 0, 0), [2, 0, 1]);
    assert!(pack(&mut queue, 0, 9000).is_empty());
    queue.remove(&batches[1]);
    assert_eq!(pack(&mut queue, 1, 9000), [2, 1]);
    queue.remove_dead(|_| true);
    assert_eq!(queue.weight(), 0);
}

#[test]
fn a_standby_carries_what_is_unseen_after_its_hold_and_what_is_only_seen_a_little_later() {
    let (mut queue, batches) = (queue(), [0, 1, 2].map(|n| batch(0, n)));
    assert!(batches.iter().all(|batch| submit(&mut queue, batch, 200)));
    let packed = [199, 200, 449, 450, 9000].map(|ms| pack(&mut queue, 0, ms));
    assert_eq!(packed, [vec![], vec![0], vec![], vec![1], vec![]]);
    assert!(submit(&mut queue, &batches[2], 0));
    assert_eq!(pack(&mut queue, 0, 9000), [2]);
}

#[test]
fn one_venue_cannot_crowd_out_another_and_is_charged_by_weight() {
    let mut config = config(1);
    config.tuning.queue_bytes = 40 * weight_of(&sized(0, 1 << 30, 1024));
    config.shares.insert(VenueId(2), 4);
    let mut queue = Queue::new(&config);
    let mut takes = |venue, n: u64| submit(&mut queue, &sized(venue, (1 << 30) + n, 1024), 0);
    let mut fill = |venue| (0..).take_while(|&n| takes(venue, n)).count();
    assert_eq!([fill(0), fill(1), fill(2)], [20, 10, 8]);
}

#[test]
fn a_payment_is_taken_though_six_other_venues_have_filled_the_queue() {
    let (mut queue, chain) = (queue(), config(1).chain);
    // Each turns to another page, so that 5 kB weigh as much as a batch can.
    let amend = |at: u32| Transaction::Funder { account: AccountId(at % 2 * 1024), from: None };
    let heavy = Vec::from_iter((0..1024).map(amend));
    for venue in 1..=6 {
        for nonce in 0..32 >> venue.min(5) {
            let terms = *batch(venue, nonce).terms();
            submit(&mut queue, &Batch::sign(&chain, &key(venue), terms, &heavy).unwrap(), 10_000);
        }
    }
    assert!(submit(&mut queue, &batch(0, 0), 0));
}

#[test]
fn a_small_venue_goes_before_a_flood_that_came_first_and_finds_room_in_the_window() {
    let (mut queue, window) = (queue(), 8 * weight_of(&sized(0, 1 << 30, 1024)));
    queue.limiter.charge(slot(1, 1), VenueId(0), MB);
    flood(&mut queue, 0, 100);
    assert!(submit(&mut queue, &batch(1, 0), 0));
    assert_eq!(venues(&mut queue, window, 0), [1, 0, 0, 0, 0, 0, 0]);
    assert!(submit(&mut queue, &sized(2, 0, 1024), 0));
    assert_eq!(venues(&mut queue, window / 4 - 1000, 0), [2]);
}

#[test]
fn a_parcel_is_never_too_heavy_however_wide_the_window() {
    let mut queue = queue();
    (0..2).for_each(|venue| flood(&mut queue, venue, 50));
    let most = MAX_PARCEL_WEIGHT as usize / weight_of(&sized(0, 1 << 14, 1024));
    assert_eq!([0, 0].map(|at_ms| pack(&mut queue, 0, at_ms).len()), [most, 100 - most]);
}

#[test]
fn a_venue_pays_for_the_first_copy_and_for_needless_ones_only_where_it_asked_for_one() {
    let (chain, batch) = (config(7).chain, sized(0, 0, 1024));
    for (asked_here, charges) in [(false, 1), (true, 4)] {
        let (mut queue, mut store) = (queue(), ParcelStore::default());
        if asked_here {
            assert!(submit(&mut queue, &batch, 0) && pack(&mut queue, 0, 0) == [0]);
        }
        for carrier in 0..6 {
            let slot = slot(1, carrier);
            let opened = Parcel::sign(&chain, &key(carrier), slot, [batch.bytes(); 3]).open();
            Spent::default().charge_venues(opened.as_ref().unwrap(), &store, &mut queue);
            store.put(opened.unwrap(), true, ms(0));
        }
        let least = if asked_here { LEAST_PARCEL_CHARGE } else { weight_of(&batch) };
        assert_eq!(queue.limiter.carried(VenueId(0)), least + (charges - 1) * weight_of(&batch));
    }
}

#[test]
fn a_long_line_is_not_gone_through_at_every_step() {
    let (mut queue, looks) = (queue(), std::cell::Cell::new(0));
    assert!((0..5000).all(|nonce| submit(&mut queue, &batch(0, nonce), 10_000)));
    for at_ms in 0..100 {
        let elsewhere = |_: &Batch| (looks.set(looks.get() + 1), Elsewhere::Unseen).1;
        queue.pack(slot(1, 0), Round(0), AMPLE, elsewhere, ms(at_ms));
    }
    assert_eq!(looks.get(), 10 * 5000);
}

#[test]
fn a_hold_starts_again_when_nothing_could_be_carried() {
    let mut queue = queue();
    assert!(submit_at(&mut queue, &batch(0, 0), 200, 900));
    assert!(submit_at(&mut queue, &batch(1, 3), 0, 1000));
    assert!(venues(&mut queue, 0, 1000).is_empty());
    queue.remove(&batch(1, 3));
    assert_eq!([1199, 1200].map(|ms| pack(&mut queue, 0, ms)), [vec![], vec![0]]);
}

/// In every round venue 1 hands in two batches, and the uplink has room for one. So every hold starts again.
#[test]
fn a_venue_that_keeps_the_uplink_full_does_not_keep_a_standby_from_anothers_batch() {
    let (mut queue, honest) = (queue(), batch(0, 0));
    assert!(submit(&mut queue, &honest, 200));
    let goes = |&round: &u64| {
        let (at_ms, hostile) = (round * 110, [0, 1].map(|nth| batch(1, 2 * round + nth)));
        queue.enter(Round(round), ms(at_ms));
        queue.limiter.certified(Height(round), Round(round), ms(at_ms));
        assert!(hostile.iter().all(|batch| submit_at(&mut queue, batch, 0, at_ms)));
        let capacity = Capacity { bytes: 1, ..AMPLE };
        queue.pack(slot(round, 0), Round(0), capacity, |_| Elsewhere::Unseen, ms(at_ms));
        hostile.iter().for_each(|batch| queue.remove(batch));
        queue.has_carried(&honest)
    };
    assert_eq!((1..1000).find(goes), Some(64));
}

#[test]
fn a_venue_that_is_over_its_limit_has_one_batch_forced_in_64_rounds_and_a_heavy_one_in_more() {
    let half_a_batch = weight_of(&sized(0, 1000, 1024)) / 2;
    for (window, expected) in [(8 * MB, vec![64, 128, 192]), (half_a_batch, vec![128])] {
        let mut config = config(1);
        config.tuning.venue_window = window;
        let mut queue = Queue::new(&config);
        queue.limiter.charge(slot(1, 1), VenueId(0), 9 * MB + config.tuning.burst_windows * window);
        flood(&mut queue, 0, 10);
        let mut carried = Vec::new();
        for round in 1..200 {
            queue.enter(Round(round), ms(round));
            carried.extend(pack(&mut queue, 0, round).iter().map(|_| round));
        }
        assert_eq!(carried, expected);
    }
}

/// 300 venues have long lines, and one more pays a line whenever its last is ordered. The uplink
/// takes two batches in a round, and each is ordered five rounds later. Gives how many batches each
/// of the crowd had carried, the most that one was ever ahead of another, and the small venue's
/// longest wait in rounds.
fn crowded_burst(small: u16) -> (Vec<usize>, usize, u64) {
    const CROWD: u16 = 300;
    let (mut queue, mut under_way) = (queue(), VecDeque::new());
    let long = |venue, nth: u64| sized(venue, 1000 + nth * 1024, 1024);
    let mut carried = BTreeMap::from_iter((0..=CROWD).filter(|&it| it != small).map(|it| (it, 0)));
    for (&venue, nth) in carried.keys().flat_map(|venue| (0..6).map(move |nth| (venue, nth))) {
        assert!(submit(&mut queue, &long(venue, nth), 0));
    }
    let capacity = Capacity { bytes: long(0, 0).bytes().len() + 100, ..AMPLE };
    let (mut asked_in, mut widest, mut longest) = (None, 0, 0);
    for round in 1..=600 {
        let now = ms(100 * round);
        queue.enter(Round(round), now);
        if round % 20 == 0 && asked_in.is_none() {
            assert!(submit_at(&mut queue, &batch(small, round), 0, 100 * round));
            asked_in = Some(round);
        }
        let parcel = queue.pack(slot(round, 0), Round(0), capacity, |_| Elsewhere::Unseen, now);
        for batch in &parcel {
            match carried.get_mut(&batch.terms().venue.0) {
                Some(count) => *count += 1,
                None => asked_in = None,
            }
        }
        widest = widest.max(carried.values().max().unwrap() - carried.values().min().unwrap());
        longest = longest.max(asked_in.map_or(0, |asked_in| round - asked_in));
        under_way.push_back((round, parcel));
        if let Some((sent_in, parcel)) = under_way.pop_front_if(|(it, _)| *it + 5 <= round) {
            parcel.iter().for_each(|batch| queue.ordered(batch, now));
            queue.limiter.ordered(slot(sent_in, 0), Height(round));
            queue.limiter.certified(Height(round), Round(0), now);
        }
    }
    (carried.into_values().collect(), widest, longest)
}

#[test]
fn in_a_burst_of_hundreds_of_venues_no_venues_number_decides_its_turn() {
    for small in [0, 300] {
        let (carried, widest, longest_wait) = crowded_burst(small);
        assert_eq!(widest, 1, "one was served twice while another waited: {carried:?}");
        assert!(carried.iter().all(|&count| count >= 3), "{carried:?}");
        assert!(longest_wait <= 2, "venue {small} waited {longest_wait} rounds");
    }
}

#[test]
fn a_batch_is_not_forced_before_its_first_hold_ends_or_once_it_is_safe() {
    let mut queue = queue();
    assert!(submit(&mut queue, &batch(0, 2), 200) && submit(&mut queue, &batch(0, 0), 20_000));
    queue.enter(Round(100), ms(0));
    assert_eq!([19_999, 20_000].map(|ms| pack(&mut queue, 0, ms)), [vec![], vec![0]]);
}

#[test]
fn a_backlogged_line_takes_no_standby_and_does_not_carry_what_a_standby_has() {
    let mut queue = queue();
    assert!(submit(&mut queue, &batch(0, 2), 0));
    flood(&mut queue, 0, 100);
    assert!(venues(&mut queue, 0, 0).is_empty());
    let mut takes = |venue, nonce, hold, at| submit_at(&mut queue, &batch(venue, nonce), hold, at);
    assert!(takes(0, 3, 200, 999) && !takes(0, 4, 200, 1000));
    assert!(takes(0, 4, 1, 1000) && takes(1, 4, 200, 1000));
    assert_eq!(pack(&mut queue, 0, 1000)[0], 1000);
}

/// Every vertex must acknowledge each parcel, however light it is.
#[test]
fn a_trickle_gets_no_more_parcels_than_its_window_has_least_charges() {
    for burst_windows in [0, config(1).tuning.burst_windows] {
        let mut config = config(1);
        config.tuning.burst_windows = burst_windows;
        let mut queue = Queue::new(&config);
        let is_sent = |at_ms: &u64| {
            assert!(submit_at(&mut queue, &batch(0, 10 + at_ms), 0, *at_ms));
            !pack(&mut queue, 0, *at_ms).is_empty()
        };
        let parcels = (0..25_000).step_by(10).filter(is_sent).count();
        let in_a_window = config.tuning.venue_window / LEAST_PARCEL_CHARGE;
        assert!((in_a_window..=(1 + burst_windows) * in_a_window).contains(&parcels), "{parcels}");
    }
}

fn draft(venue: u16, nonce: u64) -> Batch {
    let (chain, terms, other) = (config(1).chain, *batch(venue, nonce).terms(), VenueId(9));
    let terms = BatchTerms { deadline: Some(Time::MAX), ..terms };
    Batch::of_cycle(&chain, &key(venue), terms, None, &[other], &[Transaction::Noop {}]).unwrap()
}

#[test]
fn batches_with_and_without_deadlines_take_turns_in_separate_parcels() {
    let mut queue = queue();
    let mut parcel = |new: &[Batch], lapsed| {
        assert!(new.iter().all(|batch| submit(&mut queue, batch, 0)));
        let at = slot(lapsed + 1, 0);
        let batches = queue.pack(at, Round(lapsed), AMPLE, |_| Elsewhere::Unseen, ms(0));
        batches
            .iter()
            .filter(|batch| batch.terms().deadline.is_none())
            .for_each(|batch| queue.remove(batch));
        let mut nonces = Vec::from_iter(batches.iter().map(|batch| batch.terms().first_nonce.0));
        nonces.sort_unstable();
        nonces
    };
    assert_eq!(parcel(&[draft(0, 1), batch(0, 2), draft(1, 3), batch(2, 4)], 0), [2, 4]);
    assert_eq!(parcel(&[batch(3, 5)], 0), [1, 3]);
    assert_eq!(parcel(&[], 1), [5]);
    assert_eq!(parcel(&[], 1), [1, 3]);
}

fn accept(queue: &mut Queue, batch: &Batch, hold_ms: u64, at_ms: u64) {
    assert!(submit_at(queue, batch, hold_ms, at_ms));
    queue.begin_wait(batch, ms(at_ms));
}

#[test]
fn a_batch_is_stalled_while_nothing_of_the_queue_or_of_its_venue_is_ordered() {
    let mut queue = queue();
    accept(&mut queue, &batch(0, 10), 0, 1000);
    accept(&mut queue, &batch(1, 10), 0, 2000);
    accept(&mut queue, &batch(0, 10), 0, 3000);
    queue.ordered(&batch(2, 10), ms(4000));
    assert_eq!(queue.stalled_for(ms(9000)), ms(8000), "neither a repeat nor a stranger ends it");
    queue.ordered(&batch(1, 10), ms(9000));
    assert_eq!(queue.stalled_for(ms(9500)), ms(500));
    queue.ordered(&batch(0, 10), ms(9500));
    assert_eq!(queue.stalled_for(ms(99_000)), Duration::ZERO);
}

#[test]
fn a_venue_cannot_make_the_queue_look_stalled() {
    // It floods through other carriers, so that the rate limiter holds back what it has left here.
    let mut limited = queue();
    accept(&mut limited, &batch(0, 10), 0, 0);
    limited.ordered(&batch(0, 11), ms(59_000));
    assert_eq!(limited.stalled_for(ms(60_000)), ms(1000));

    // It asks us only to stand by, and much later to carry.
    let mut held = queue();
    accept(&mut held, &batch(0, 10), 5000, 0);
    assert_eq!(held.stalled_for(ms(60_000)), Duration::ZERO);
    accept(&mut held, &batch(0, 10), 0, 60_000);
    assert_eq!(held.stalled_for(ms(61_000)), ms(1000));

    // It keeps the queue from ever being empty, with batches that each die before they are ordered.
    let mut dying = queue();
    for second in 0..60 {
        accept(&mut dying, &batch(0, 10 + second), 0, 1000 * second);
        dying.remove_dead(|batch| batch.terms().first_nonce.0 < 10 + second);
    }
    assert_eq!(dying.stalled_for(ms(60_000)), ms(1000));
}

#[test]
fn a_standby_gives_a_bursting_venues_carriers_a_few_rounds_and_no_other_venues() {
    let mut queue = queue();
    queue.limiter.charge(slot(1, 1), VenueId(0), 5 * MB);
    assert!(submit(&mut queue, &batch(0, 7), 100) && submit(&mut queue, &batch(1, 7), 100));
    assert_eq!(venues(&mut queue, MB, 200), [1]);
    queue.enter(Round(10), ms(1000));
    assert_eq!(venues(&mut queue, MB, 1000), [0]);
}

#[test]
fn a_batch_that_can_run_at_once_goes_before_one_that_would_wait_in_the_ledger() {
    let chain = config(1).chain;
    let terms = BatchTerms { after: Some(Nonce(6)), ..*batch(0, 7).terms() };
    let follower = Batch::sign(&chain, &key(0), terms, &[Transaction::Noop {}]).unwrap();
    for (is_used, order) in [(false, [1, 0]), (true, [0, 1])] {
        let mut queue = queue();
        queue.limiter.charge(slot(1, 1), VenueId(0), MB);
        queue.limiter.charge(slot(1, 1), VenueId(1), 2 * MB);
        assert!(submit(&mut queue, &follower, 0) && submit(&mut queue, &batch(1, 7), 0));
        queue.note_used(|_, _| is_used);
        assert_eq!(venues(&mut queue, MB, 0), order);
    }
}

/// A full batch that follows the one before it, and is so many into its cycle.
fn link(venue: u16, place: u64) -> Batch {
    let terms = *batch(venue, 1024 * place).terms();
    let terms = BatchTerms { after: (place > 0).then(|| terms.first_nonce - 1), ..terms };
    Batch::sign(&config(1).chain, &key(venue), terms, &vec![Transaction::Noop {}; 1024]).unwrap()
}

#[test]
fn a_venues_payment_passes_the_deep_batches_of_its_own_cycle() {
    let mut queue = queue();
    assert!(submit(&mut queue, &link(0, 900), 0) && submit(&mut queue, &batch(0, 1 << 20), 0));
    assert_eq!(pack(&mut queue, 0, 0), [1 << 20, 900 * 1024]);
}

#[test]
fn a_deep_batch_waits_for_room_or_for_its_cycles_front_and_then_its_standby_still_holds() {
    let mut queue = queue();
    queue.limiter.carry(slot(1, 0), VenueId(1), queue.limiter.reach(VenueId(0)) - MB);
    assert!(submit(&mut queue, &link(0, 100), 0) && submit(&mut queue, &link(0, 101), 100));
    queue.enter(Round(20), ms(2000));
    assert!(pack(&mut queue, 0, 2000).is_empty());
    (0..100).for_each(|place| queue.saw(&link(0, place)));
    assert_eq!([2000, 2200].map(|ms| pack(&mut queue, 0, ms)), [[100 * 1024], [101 * 1024]]);
}

#[test]
fn a_standby_waits_in_an_auction_of_many_venues_while_it_has_a_queue_itself() {
    let carried_at_once = |crowd: u16, weight, has_queued: bool| {
        let mut queue = queue();
        (0..crowd).for_each(|id| queue.limiter.charge(slot(1, 1), VenueId(10 + id), weight));
        assert!(submit(&mut queue, &batch(2, 7), 0));
        assert!(!has_queued || venues(&mut queue, 0, 0).is_empty());
        assert_eq!(venues(&mut queue, MB, 0), [2]);
        assert!(submit(&mut queue, &batch(1, 7), 100));
        assert!((0..2).all(|place| submit(&mut queue, &link(0, place), 100)));
        let at_once = venues(&mut queue, MB, 200);
        queue.enter(Round(6), ms(700));
        assert_eq!(at_once.len() + venues(&mut queue, MB, 700).len(), 3);
        at_once
    };
    assert_eq!(carried_at_once(20, MB, true), [1], "a small cycle's standby does not wait");
    assert_eq!(carried_at_once(20, MB, false).len(), 3);
    assert_eq!(carried_at_once(3, 7 * MB, true).len(), 3);
}

#[test]
fn an_overtaken_batch_passes_a_full_execution_only_if_its_venue_is_most_of_the_load() {
    let goes = |own_percent: usize, is_overtaken: bool| {
        let mut config = config(1);
        config.tuning.venue_window = 1000 * MB;
        let mut queue = Queue::new(&config);
        let full = 2 * queue.limiter.reach(VenueId(0));
        queue.limiter.carry(slot(1, 0), VenueId(0), full / 100 * own_percent);
        queue.limiter.carry(slot(1, 0), VenueId(1), full / 100 * (100 - own_percent));
        queue.saw(&link(0, 0));
        is_overtaken.then(|| queue.saw(&link(0, 2)));
        assert!(submit(&mut queue, &link(0, 1), 0));
        !pack(&mut queue, 0, 0).is_empty()
    };
    assert_eq!([goes(60, true), goes(60, false), goes(10, true)], [true, false, false]);
}

#[test]
fn an_overtaken_batch_keeps_to_its_venues_limit() {
    let mut queue = queue();
    queue.limiter.carry(slot(1, 0), VenueId(0), 100 * MB);
    [0, 2].into_iter().for_each(|place| queue.saw(&link(0, place)));
    assert!(submit(&mut queue, &link(0, 1), 0) && pack(&mut queue, 0, 0).is_empty());
}

#[test]
fn a_gap_that_much_waits_behind_is_filled_though_its_venue_has_nothing_under_way() {
    let goes = |beyond: u64| {
        let mut config = config(1);
        config.tuning.venue_window = 4 * MB;
        let mut queue = Queue::new(&config);
        // This machine is slow, and the steady load alone leaves it no room.
        queue.limiter.executed(Height(1), MB as isize, ms(60_000), ms(0));
        let full = 2 * queue.limiter.reach(VenueId(0));
        queue.limiter.carry(slot(1, 0), VenueId(1), full);
        (3..3 + beyond).chain([0]).for_each(|place| queue.saw(&link(0, place)));
        assert!(submit(&mut queue, &link(0, 2), 0));
        !pack(&mut queue, 0, 0).is_empty()
    };
    assert_eq!([5, 200].map(goes), [false, true]);
}

#[test]
fn a_lasting_crowd_does_not_keep_a_standby_from_carrying() {
    let mut queue = queue();
    assert!(submit(&mut queue, &batch(0, 7), 300));
    let carried_in = (1..ROUNDS_TO_FORCE).find(|&round| {
        queue.enter(Round(round), ms(100 * round));
        queue.note_blocked(ms(100 * round));
        !pack(&mut queue, 0, 100 * round).is_empty()
    });
    assert!(carried_in.is_some_and(|round| (4..=2 * ROUNDS_IN_A_CROWD).contains(&round)));
}
