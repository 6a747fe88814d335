//! A draft is an option for whoever holds it, so it must end in time even if the chain's time stands still.

mod ended;
mod images;
mod notes;
mod quorum;
mod young;

use std::collections::BTreeSet;

use tidewater_consensus::Orderer;
use tidewater_types::{
    Batch, BatchTerms, Part, Protocol, Timestamp, Transaction, ValidatorId, ValidatorSet, VenueId,
};
use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::{Network, cosigner_key, venue_key};
use crate::overriding::Dice;

const AHEAD_MS: u64 = 100_000;

/// A chain that has run with fast clocks, which have just been put right, and a draft of `life_ms` from just before.
fn stuck(life_ms: u64) -> (Network, Batch) {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
    (0..3).for_each(|id| network.start(id));
    network.run_ms(3000);
    let draft = draft(&network, 0, time_ms(&network) + life_ms);
    network.fast.clear();
    (network, draft)
}

/// The same with a draft that says when it was made. No cosigner signs any other that lives for over a minute.
fn stuck_with_a_date(life_ms: u64) -> (Network, Batch) {
    let (network, _) = stuck(life_ms);
    let draft = dated(&network, 0, time_ms(&network) + life_ms);
    (network, draft)
}

pub fn draft(network: &Network, nonce: u64, valid_until: u64) -> Batch {
    signed(network, nonce, valid_until, None)
}

pub fn dated(network: &Network, nonce: u64, valid_until: u64) -> Batch {
    dated_at(network, nonce, time_ms(network), valid_until)
}

fn dated_at(network: &Network, nonce: u64, date: u64, valid_until: u64) -> Batch {
    let cycle = Part::dating(Timestamp(date));
    signed(network, nonce << 20, valid_until, Some(Part { cycle, spare: 0, numbers: vec![nonce] }))
}

fn signed(network: &Network, nonce: u64, valid_until: u64, part: Option<Part>) -> Batch {
    let terms: BatchTerms = *network.batch(nonce, valid_until, &[Transaction::Noop {}]).terms();
    let (chain, cosigner) = (&network.chain, VenueId(1));
    let draft =
        Batch::of_cycle(chain, &venue_key(), terms, part, &[cosigner], &[Transaction::Noop {}]);
    draft.unwrap().cosigned(chain, cosigner, &cosigner_key()).unwrap()
}

pub fn time_ms(network: &Network) -> u64 {
    network.records(0).next_back().unwrap().header().timestamp.0
}

pub fn committed(network: &Network) -> usize {
    network.records(0).map(|record| record.results.len()).sum()
}

/// Whether each parcel that one honest validator has acknowledged is soon acknowledged by all. One that is held back until
/// it lapses is not counted as refused.
fn none_is_held_back(network: &mut Network, liars: &mut Liars) -> bool {
    let honest = 0..liars.ids.start;
    let acks_of = |network: &Network, id| -> BTreeSet<_> {
        let vertices = network.proposed.values().filter_map(|round| round.get(&id));
        vertices.flat_map(|(vertex, _)| vertex.acks().to_vec()).collect()
    };
    let all: BTreeSet<_> = honest.clone().flat_map(|id| acks_of(network, id)).collect();
    liars.run_ms(network, 5000, honest.clone(), &[]);
    !all.is_empty() && honest.into_iter().all(|id| acks_of(network, id).is_superset(&all))
}

/// Has the liar carry and acknowledge the draft.
fn carry_as_liar(network: &mut Network, liar: &mut Liars, draft: &Batch) {
    let parcel = network.parcel(liar.round + 1, 3, &[draft.bytes().clone()]);
    let id = parcel.id().unwrap();
    network.tell(3, 0..3, Message::Parcel(parcel));
    liar.run_ms(network, 2000, 0..3, &[id]);
}

#[test]
fn a_draft_commits_while_the_time_stands_still_only_within_its_life() {
    for (life_ms, held_ms, commits) in
        [(10_000, 2000, 1), (10_000, 13_000, 0), (10_000, 40_000, 0), (70_000, 90_000, 0)]
    {
        let (mut network, draft) = stuck(life_ms);
        network.run_ms(held_ms);
        network.submit(0, &draft, 0);
        network.submit(0, &network.batch(1, time_ms(&network) + 1000, &[Transaction::Noop {}]), 0);
        network.run_ms(2000);
        assert_eq!(committed(&network), commits + 1, "held for {held_ms} ms");
    }
}

/// No rounds pass in a stall, so they cannot show that the time stands still.
#[test]
fn a_draft_of_over_a_minute_does_not_commit_after_a_stall_in_which_the_clocks_were_put_right() {
    let (mut network, draft) = stuck(70_000);
    network.run_ms(500);
    network.freeze_ms(90_000);
    network.submit(0, &draft, 0);
    network.run_ms(2000);
    assert_eq!(committed(&network), 0);
}

#[test]
fn a_liar_cannot_carry_a_draft_after_its_life_even_when_the_clocks_reach_it() {
    for (held_ms, commits) in [(2000, 1), (13_000, 0), (AHEAD_MS + 2000, 0), (AHEAD_MS + 8500, 0)] {
        let ((mut network, draft), mut liar) = (stuck(10_000), Liars::new(3..4));
        liar.run_ms(&mut network, held_ms, 0..3, &[]);
        carry_as_liar(&mut network, &mut liar, &draft);
        assert_eq!(committed(&network), commits, "held for {held_ms} ms");
    }
}

#[test]
fn drafts_commit_again_a_minute_after_the_time_has_begun_to_move() {
    let (mut network, _) = stuck(0);
    network.run_ms(AHEAD_MS + 60_000);
    network.submit(0, &draft(&network, 0, time_ms(&network) + 10_000), 0);
    network.run_ms(2000);
    assert_eq!(committed(&network), 1);
}

/// All but validator 0 have only just seen the stuck time, after `held_ms`.
fn committed_by_those_that_have_just_caught_up(held_ms: u64) -> usize {
    let (mut network, draft) = stuck(10_000);
    network.run_ms(held_ms - 5000);
    network.start(3);
    network.run_ms(1000);
    network.restart(2);
    network.run_ms(2000);
    network.restart(1);
    network.run_ms(2000);
    network.submit(3, &draft, 0);
    network.run_ms(2000);
    committed(&network)
}

#[test]
fn a_draft_does_not_outlive_its_review_at_validators_that_have_only_just_caught_up() {
    assert_eq!(committed_by_those_that_have_just_caught_up(25_000), 0);
}

/// Its clock is an hour slow, so to it the chain's time is always ahead. But that time moves.
#[test]
fn drafts_commit_beside_f_dead_and_one_slow_clock() {
    let mut network = Network::of(4);
    network.fast.extend((0..3).map(|id| (id, 3_600_000)));
    (0..3).for_each(|id| network.start(id));
    network.run_ms(3000);
    network.fast.remove(&2);
    for nonce in 0..3 {
        network.run_ms(5000);
        network.submit(2, &draft(&network, nonce, time_ms(&network) + 10_000), 0);
    }
    network.run_ms(2000);
    assert_eq!(committed(&network), 3);
}

#[test]
fn a_draft_of_over_a_minute_does_not_commit_when_the_time_moves_again() {
    let (mut network, draft) = stuck_with_a_date(70_000);
    network.run_ms(AHEAD_MS + 2000);
    network.submit(0, &draft, 0);
    network.run_ms(2000);
    assert_eq!(committed(&network), 0);
}

/// In a stall only the monotonic clocks can tell, and after a start only the ordering state.
#[test]
fn when_the_time_moves_again_no_liar_gets_an_old_draft_through_and_a_new_one_commits_at_once() {
    for stalls in [false, true] {
        let ((mut network, old), mut liar) = (stuck_with_a_date(70_000), Liars::new(3..4));
        if stalls {
            network.freeze_ms(AHEAD_MS);
        } else {
            liar.run_ms(&mut network, AHEAD_MS, 0..3, &[]);
            (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        }
        network.submit(0, &old, 0);
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        carry_as_liar(&mut network, &mut liar, &old);
        assert_eq!(committed(&network), 0, "stalls: {stalls}");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "stalls: {stalls}");
    }
}

#[test]
fn a_long_draft_outlasts_stalls_starts_and_f_wrong_clocks() {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    network.fast.extend((0..4).map(|id| (id, AHEAD_MS)));
    (0..4).for_each(|id| network.start(id));
    network.run_ms(3000);
    let draft = dated(&network, 0, time_ms(&network) + 300_000);
    for wrong_ms in [0, 2 * AHEAD_MS, 0] {
        network.fast.insert(3, wrong_ms);
        network.run_ms(8000);
        network.freeze_ms(80_000);
        network.start_damaged(2, |_| ());
    }
    network.submit(0, &draft, 0);
    network.run_ms(10_000);
    assert_eq!(committed(&network), 1);
}

/// They have not seen how long the time stood still, but the ordering state says that it did.
#[test]
fn a_draft_does_not_commit_at_validators_that_catch_up_just_as_the_time_moves_again() {
    assert_eq!(committed_by_those_that_have_just_caught_up(AHEAD_MS + 1000), 0);
}

/// Their disks and clocks are just as after a stop of a second.
#[test]
fn a_draft_does_not_commit_after_a_stop_that_lasted_until_the_clocks_reached_the_time() {
    let (mut network, draft) = stuck_with_a_date(10_000);
    network.freeze_ms(AHEAD_MS + 1000);
    (0..3).for_each(|id| network.start_damaged(id, |_| ()));
    network.submit(0, &draft, 0);
    network.run_ms(5000);
    assert_eq!(committed(&network), 0);
}

/// Whether there will be a stall is not known when the votes are cast.
#[test]
#[should_panic(expected = "known issue A7")]
fn a_draft_that_was_acknowledged_in_time_does_not_commit_after_a_stall() {
    let late = (0..400).step_by(50).filter(|&before_ms| {
        let mut network = Network::of(4);
        (0..3).for_each(|id| network.start(id));
        network.run_ms(3000);
        network.submit(0, &draft(&network, 0, time_ms(&network) + 10_000), 0);
        network.run_ms(before_ms);
        let in_time = committed(&network);
        network.freeze_ms(40_000);
        network.run_ms(3000);
        committed(&network) > in_time
    });
    assert_eq!(late.count(), 0, "known issue A7");
}

/// The time of validator 0's last standstill. Each must come within 32 heights of more than `f` validators' `starts`, which
/// are heights and ids. A draft from before those could be overdue, as in the test of a stop above.
fn standstill_after(network: &Network, starts: &[(u64, u16)]) -> Option<Timestamp> {
    let mut last = None;
    for record in network.records(0) {
        let at = Orderer::resume(&network.chain, &record.resume).unwrap().stood_still_at();
        let recent =
            starts.iter().filter(|(from, _)| (*from..from + 32).contains(&record.height().0));
        let started: ValidatorSet = recent.map(|(_, id)| ValidatorId(*id)).collect();
        assert!(at == last || started.len() > network.chain.committee().max_faulty(), "{at:?}");
        last = at;
    }
    last
}

/// At most `f` clocks leap either way. The chain stalls, and some or all start again. Each draft and each plain batch is
/// then given to one validator whose clock is right, once. Only if more than `f` starts have ended the draft is a new one made.
#[test]
fn only_starts_end_a_good_trade_while_at_most_f_clocks_are_wrong() {
    const TRUE_MS: u64 = 1 << 40;
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seed) in
        [1, 4, 7].into_iter().flat_map(|size| (0..times).map(move |seed| (size, seed)))
    {
        let (mut network, mut dice) = (Network::of(size), Dice(seed));
        let wrong = network.chain.committee().max_faulty() as u16;
        (network.keeps_logs, network.world) = (true, size > 1 && dice.below(2) == 0);
        network.tuning.waits.min_round *= (size > 1 && seed % 4 > 0).into();
        network.fast.extend((0..size).map(|id| (id, TRUE_MS + dice.below(500))));
        (0..size).for_each(|id| network.start(id));
        network.run_ms(2000);
        let mut starts = Vec::new();
        for turn in 0..5 {
            for id in size - wrong..size {
                let by = 1 << (9 + dice.below(20));
                network.fast.insert(id, TRUE_MS + by * dice.below(3) - by);
            }
            network.run_ms(10 << dice.below(8));
            network.freeze_ms(10 << dice.below(16));
            let restarted = dice.below(3);
            for id in (0..size).filter(|_| dice.below(2) < restarted) {
                starts.push((network.height(0), id));
                network.start_damaged(id, |_| ());
            }
            let until = TRUE_MS + network.now_ms() + 10_000;
            let carrier = dice.below((size - wrong).into()) as u16;
            let mut trade = draft(&network, 2 * turn, until);
            network.submit(carrier, &trade, 0);
            network.submit(
                carrier,
                &network.batch(2 * turn + 1, until, &[Transaction::Noop {}]),
                0,
            );
            let is_done = (0..100).any(|_| {
                network.run_ms(100);
                let ended = standstill_after(&network, &starts);
                let is_left = network
                    .records(0)
                    .flat_map(|it| &it.batches)
                    .all(|it| it.digest() != trade.digest());
                if is_left
                    && ended >= Some(trade.date())
                    && ended < Some(Timestamp(time_ms(&network)))
                {
                    trade = dated(&network, 1 + turn, until);
                    network.submit(carrier, &trade, 0);
                }
                committed(&network) as u64 == 2 * turn + 2
            });
            assert!(is_done, "{size} validators, seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_checkpoint_brings_the_standstill_with_it() {
    let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    network.pruning = true;
    network.fast.extend((0..3).map(|id| (id, 20_000)));
    (0..3).for_each(|id| network.start(id));
    network.run_ms(3000);
    let old = dated(&network, 0, time_ms(&network) + 70_000);
    network.fast.clear();
    network.run_ms(40_000);
    network.start(3);
    network.run_ms(5000);
    assert!(network.checkpoint_asked_for);

    // Its peers would hold back the whole parcel.
    network.submit(3, &old, 0);
    network.submit(3, &dated(&network, 1, time_ms(&network) + 10_000), 0);
    network.run_ms(2000);
    assert_eq!((committed(&network), network.status(0).parcels_refused), (1, 0));
    assert!(none_is_held_back(&mut network, &mut Liars::new(4..4)));
}

/// Two venues choose any dates and lives. The liars stamp the start of time, and the chain stalls and starts again.
#[test]
fn where_clocks_are_right_no_parcel_is_refused_and_only_starts_make_a_standstill() {
    const TRUE_MS: u64 = 1 << 40;
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seed) in [4, 7].into_iter().flat_map(|size| (0..times).map(move |seed| (size, seed)))
    {
        let (mut network, mut dice) = (Network::of(size), Dice(seed));
        let honest = size - network.chain.committee().max_faulty() as u16;
        let (mut liars, mut nonces) = (Liars::new(honest..size), 0..);
        (network.keeps_logs, network.world) = (true, dice.below(2) == 0);
        network.fast.extend((0..honest).map(|id| (id, TRUE_MS + dice.below(100))));
        (0..honest).for_each(|id| network.start(id));
        liars.run_ms(&mut network, 2000, 0..honest, &[]);
        let mut starts = Vec::new();
        for _ in 0..60 {
            let now = TRUE_MS + network.now_ms();
            for nonce in nonces.by_ref().take(3) {
                let date = [0, now - dice.below(100_000), u64::MAX][dice.below(3) as usize];
                let draft = dated_at(&network, nonce, date, now + dice.below(5000) - 1000);
                network.submit(dice.below(honest.into()) as u16, &draft, 0);
            }
            liars.run_ms(&mut network, 10 << dice.below(7), 0..honest, &[]);
            assert!((0..honest).all(|id| network.status(id).parcels_refused == 0), "seed {seed}");
            match dice.below(8) {
                0 => {
                    let id = dice.below(honest.into()) as u16;
                    starts.push((network.height(0), id));
                    network.start_damaged(id, |_| ());
                }
                1 | 2 => network.freeze_ms(1000 << dice.below(8)),
                _ => {}
            }
        }
        standstill_after(&network, &starts);
        assert!(committed(&network) > 0, "{size} validators, seed {seed}");
        assert!(none_is_held_back(&mut network, &mut liars), "{size} validators, seed {seed}");
    }
}

/// Fast clocks are put right in a stall that lasts until they have reached the chain's time. Then these start again.
fn after_time_was_lost_in_a_stall(started: &[u16]) -> (Network, Batch, Liars) {
    let ((mut network, old), mut liar) = (stuck_with_a_date(10_000), Liars::new(3..4));
    network.freeze_ms(AHEAD_MS);
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    started.iter().for_each(|&id| network.start_damaged(id, |_| ()));
    liar.run_ms(&mut network, 2000, 0..3, &[]);
    (network, old, liar)
}

#[test]
fn a_liar_and_two_that_started_again_do_not_take_an_old_draft_after_time_was_lost_in_a_stall() {
    let late = |started| {
        let (mut network, old, mut liar) = after_time_was_lost_in_a_stall(started);
        carry_as_liar(&mut network, &mut liar, &old);
        committed(&network)
    };
    assert_eq!(late(&[2]), 0);
    assert_eq!(late(&[1, 2]), 0);
    assert_eq!(late(&[0, 1, 2]), 0);
}

/// Only its peers know that a draft with so old a date is overdue.
#[test]
fn a_standby_takes_over_from_a_carrier_whose_parcels_old_dates_spoil() {
    let (mut network, _, mut liar) = after_time_was_lost_in_a_stall(&[2]);
    liar.run_ms(&mut network, 120_000, 0..3, &[]);
    for turn in 0..40 {
        let until = time_ms(&network) + 30_000;
        network.submit(2, &dated_at(&network, 1 + turn, 0, until), 0);
        if turn < 20 {
            let plain = network.batch(turn, until, &[Transaction::Noop {}]);
            network.submit(2, &plain, 0);
            network.submit(0, &plain, 130);
        }
        liar.run_ms(&mut network, 100, 0..3, &[]);
    }
    assert_eq!(committed(&network), 20);
}

/// These start again just as the stall ends, so only the others know that time was lost.
fn started_as_the_stall_ends(started: &[u16]) -> (Network, Batch, Liars) {
    let ((mut network, old), mut liar) = (stuck_with_a_date(10_000), Liars::new(3..4));
    liar.run_ms(&mut network, 500, 0..3, &[]);
    network.freeze_ms(AHEAD_MS);
    started.iter().for_each(|&id| network.start_damaged(id, |_| ()));
    (network, old, liar)
}

#[test]
fn validators_that_started_in_the_stall_keep_an_old_draft_out_however_soon_it_comes() {
    for wait_ms in (0..3000).step_by(150) {
        let started = &[0, 1, 2][wait_ms as usize / 150 % 2..];
        let (mut network, old, mut liar) = started_as_the_stall_ends(started);
        liar.run_ms(&mut network, wait_ms, 0..3, &[]);
        network.submit(1, &old, 0);
        carry_as_liar(&mut network, &mut liar, &old);
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        assert_eq!(committed(&network), 0, "after {wait_ms} ms");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "after {wait_ms} ms");
    }
}

#[test]
fn after_time_was_lost_old_dates_spoil_no_parcel_of_a_carrier_that_started_again() {
    for (during, after) in [(&[][..], &[2][..]), (&[2], &[]), (&[1, 2], &[]), (&[1, 2], &[2])] {
        let (mut network, _, mut liar) = started_as_the_stall_ends(during);
        liar.run_ms(&mut network, 5000, 0..3, &[]);
        after.iter().for_each(|&id| network.start_damaged(id, |_| ()));
        for turn in 0..20 {
            let until = time_ms(&network) + 30_000;
            network.submit(2, &dated_at(&network, 1 + turn, 0, until), 0);
            network.submit(2, &network.batch(turn, until, &[Transaction::Noop {}]), 0);
            liar.run_ms(&mut network, 100, 0..3, &[]);
        }
        liar.run_ms(&mut network, 1000, 0..3, &[]);
        let refused = network.status(0).parcels_refused;
        assert_eq!((committed(&network), refused), (20, 0), "{during:?}, then {after:?}");
        assert!(none_is_held_back(&mut network, &mut liar), "{during:?}, then {after:?}");
    }
}

/// Clocks are right. A validator that has started reports too, but only for a moment.
#[test]
fn a_liar_that_reports_lost_time_ends_drafts_only_once_for_each_start() {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    network.keeps_logs = true;
    liar.accusations.insert(ValidatorId(3));
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    for (nonce, starts, total) in [(0, false, 1), (1, true, 1), (2, false, 2)] {
        let draft = dated(&network, nonce, time_ms(&network) + 60_000);
        if starts {
            network.start_damaged(2, |_| ());
        }
        liar.run_ms(&mut network, 5000, 0..3, &[]);
        network.submit(0, &draft, 0);
        liar.run_ms(&mut network, 2000, 0..3, &[]);
        assert_eq!(committed(&network), total, "draft {nonce}");
    }
    assert!((0..3).all(|id| !network.suspects(0, id)));
}

/// The liar alone had that height's certificate before the stall, so nobody has carried its time on.
#[test]
fn a_draft_whose_date_is_certified_only_after_the_stall_does_not_commit() {
    let ((mut network, _), mut liar) = (stuck(0), Liars::new(3..4));
    let date = time_ms(&network) + 1;
    network.freeze_ms(AHEAD_MS);
    let old = dated_at(&network, 0, date, date + 10_000);
    network.submit(0, &old, 0);
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    assert_eq!(committed(&network), 0);
}

/// Its peers' reports could yet come. None does, so the draft commits, although it needs that acknowledgement.
#[test]
fn a_validator_that_has_started_acknowledges_a_draft_only_once_it_has_stopped_reporting() {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    (0..3).for_each(|id| network.start(id));
    network.run_ms(3000);
    network.start_damaged(2, |_| ());
    network.submit(0, &dated(&network, 0, time_ms(&network) + 10_000), 0);
    network.run_ms(3000);
    let signed = network.proposed.values().filter_map(|round| round.get(&2));
    let reports: Vec<_> = signed.filter(|(vertex, _)| vertex.reports_lost_time()).collect();
    assert!(!reports.is_empty() && reports.iter().all(|(vertex, _)| vertex.acks().is_empty()));
    assert_eq!(committed(&network), 1);
}

/// Validators 3 and 4 have right clocks, and are cut off while the others' are fast and for the stall that follows. The chain
/// runs for `ahead_for_ms` before that. The liars are then silent for `wait_ms`, and send a draft. With those two they can have it ordered.
fn committed_through_two_that_were_cut_off(ahead_for_ms: u64, wait_ms: u64) -> usize {
    let (mut network, mut liars) = (Network::of(7), Liars::new(5..7));
    (0..5).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 3000, 0..5, &[]);
    liars.passed_over = [3, 4].map(ValidatorId).into_iter().collect();
    (3..5).for_each(|id| network.link(id, false));
    network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
    while time_ms(&network) < AHEAD_MS {
        assert!(network.now_ms() < 60_000, "the time has not gone ahead");
        let time = Timestamp(network.now_ms() + AHEAD_MS);
        (5..7)
            .for_each(|id| network.tell(id, 0..3, Message::Time { earliest: time, latest: time }));
        liars.run_ms(&mut network, 100, 0..5, &[]);
    }
    liars.run_ms(&mut network, ahead_for_ms, 0..5, &[]);
    let old = dated(&network, 0, time_ms(&network) + 10_000);
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    (3..5).for_each(|id| network.link(id, true));
    liars.passed_over = ValidatorSet::EMPTY;
    network.run_ms(wait_ms);
    let parcel = network.parcel(liars.round + 1, 5, &[old.bytes().clone()]);
    network.tell(5, 0..5, Message::Parcel(parcel.clone()));
    liars.run_ms(&mut network, 5000, 0..5, &[parcel.id().unwrap()]);
    committed(&network)
}

#[test]
fn two_that_were_cut_off_for_many_rounds_do_not_help_liars_to_an_old_draft() {
    let waits_ms = [0, 50, 100, 150, 200, 300, 400, 600, 1000, 1500];
    assert_eq!(waits_ms.map(|ms| committed_through_two_that_were_cut_off(5000, ms)), [0; 10]);
    assert_eq!(committed_through_two_that_were_cut_off(10_000, 0), 0);
}

/// They see an ordinary stall.
#[test]
fn two_that_were_cut_off_for_a_few_rounds_do_not_help_liars_to_an_old_draft() {
    assert_eq!(committed_through_two_that_were_cut_off(0, 0), 0);
}
