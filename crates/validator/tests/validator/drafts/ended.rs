//! Ending drafts is safe, but a good one should commit.

use std::ops::Range;

use super::*;

/// At most `f` clocks leap either way. The chain stalls, and some or all start again. Each draft and each plain batch is
/// then given to one validator whose clock is right, once.
fn no_good_trade_is_refused(keeps_notes: bool) {
    const TRUE_MS: u64 = 1 << 40;
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seed) in
        [1, 4, 7].into_iter().flat_map(|size| (0..times).map(move |seed| (size, seed)))
    {
        let (mut network, mut dice) = (Network::of(size), Dice(seed));
        network.keeps_notes = keeps_notes;
        let wrong = network.chain.committee().max_faulty() as u16;
        (network.keeps_logs, network.world) = (true, size > 1 && dice.below(2) == 0);
        network.tuning.waits.min_round *= (size > 1 && seed % 4 > 0).into();
        network.fast.extend((0..size).map(|id| (id, TRUE_MS + dice.below(500))));
        (0..size).for_each(|id| network.start(id));
        network.run_ms(2000);
        for turn in 0..5 {
            for id in size - wrong..size {
                let by = 1 << (9 + dice.below(20));
                network.fast.insert(id, TRUE_MS + by * dice.below(3) - by);
            }
            network.run_ms(10 << dice.below(8));
            network.freeze_ms(10 << dice.below(16));
            let restarted = dice.below(3);
            for id in (0..size).filter(|_| dice.below(2) < restarted) {
                network.start_damaged(id, |_| ());
            }
            let until = TRUE_MS + network.now_ms() + 10_000;
            let carrier = dice.below((size - wrong).into()) as u16;
            network.submit(carrier, &draft(&network, 2 * turn, until), 0);
            network.submit(
                carrier,
                &network.batch(2 * turn + 1, until, &[Transaction::Noop {}]),
                0,
            );
            let is_done = (0..100).any(|_| {
                network.run_ms(100);
                committed(&network) as u64 == 2 * turn + 2
            });
            assert!(
                is_done,
                "known issue starts-end-good-drafts: {size} validators, seed {seed}, turn {turn}"
            );
        }
    }
}

/// Two venues choose any dates and lives. The liars stamp the start of time, and the chain stalls and starts again.
fn nobody_can_have_a_parcel_refused(keeps_notes: bool) {
    const TRUE_MS: u64 = 1 << 40;
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seed) in [4, 7].into_iter().flat_map(|size| (0..times).map(move |seed| (size, seed)))
    {
        let (mut network, mut dice) = (Network::of(size), Dice(seed));
        network.keeps_notes = keeps_notes;
        let honest = size - network.chain.committee().max_faulty() as u16;
        let (mut liars, mut nonces) = (Liars::new(honest..size), 0..);
        (network.keeps_logs, network.world) = (true, dice.below(2) == 0);
        network.fast.extend((0..honest).map(|id| (id, TRUE_MS + dice.below(100))));
        (0..honest).for_each(|id| network.start(id));
        liars.run_ms(&mut network, 2000, 0..honest, &[]);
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
                0 => network.start_damaged(dice.below(honest.into()) as u16, |_| ()),
                1 | 2 => network.freeze_ms(1000 << dice.below(8)),
                _ => {}
            }
        }
        let last = network.records(0).next_back().unwrap();
        assert_eq!(
            Orderer::resume(&network.chain, &last.resume).unwrap().stood_still_at(),
            None,
            "known issue starts-end-good-drafts"
        );
        assert!(committed(&network) > 0, "{size} validators, seed {seed}");
        assert!(none_is_held_back(&mut network, &mut liars), "{size} validators, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue starts-end-good-drafts")]
fn no_good_trade_is_refused_while_at_most_f_clocks_are_wrong() {
    no_good_trade_is_refused(false);
}

#[test]
#[should_panic(expected = "known issue starts-end-good-drafts")]
fn where_clocks_are_right_nobody_can_have_a_parcel_refused() {
    nobody_can_have_a_parcel_refused(false);
}

#[test]
fn no_good_trade_is_refused_where_only_processes_start_again() {
    no_good_trade_is_refused(true);
}

#[test]
fn nobody_can_have_a_parcel_refused_where_only_processes_start_again() {
    nobody_can_have_a_parcel_refused(true);
}

/// How many of three drafts commit, each 8 s after it was made. Meanwhile the liar, which always reports lost time, has two turns.
fn committed_beside_a_liar(mut turn: impl FnMut(&mut Network, &mut Liars)) -> usize {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    liar.accusations.insert(ValidatorId(3));
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    for nonce in 0..3 {
        let draft = dated(&network, nonce, time_ms(&network) + 20_000);
        (0..2).for_each(|_| turn(&mut network, &mut liar));
        network.submit(0, &draft, 0);
        liar.run_ms(&mut network, 2000, 0..3, &[]);
    }
    committed(&network)
}

/// The liar takes the median to the fast clock and lets it fall again, so the time stands still for as long as that is fast.
#[test]
fn a_liar_and_a_clock_that_is_a_little_fast_end_no_draft() {
    let commits = [1200, 1600, 2000, 2100, 5000].map(|fast_ms| {
        committed_beside_a_liar(|network, liar| {
            network.fast.insert(2, fast_ms);
            for (stamp, ms) in [(u64::MAX, 500), (0, 3500)] {
                liar.stamp = Timestamp(stamp);
                liar.run_ms(network, ms, 0..3, &[]);
            }
        })
    });
    assert_eq!(commits, [3; 5]);
}

#[test]
fn a_liar_that_leaves_a_far_validator_out_ends_no_draft() {
    let commits = [0, 150, 400].map(|far_ms| {
        committed_beside_a_liar(|network, liar| {
            network.far.insert(2, far_ms);
            liar.passed_over.insert(ValidatorId(2));
            liar.run_ms(network, 4000, 0..2, &[]);
        })
    });
    assert_eq!(commits, [3; 3]);
}

/// Nobody starts again, clocks are right, and the chain never stalls.
#[test]
fn a_liar_and_a_validator_that_is_often_cut_off_end_no_draft() {
    let commits = committed_beside_a_liar(|network, liar| {
        for (is_up, ms) in [(false, 6000), (true, 2000)] {
            network.link(2, is_up);
            liar.passed_over.insert(ValidatorId(2));
            liar.run_ms(network, ms, 0..3, &[]);
        }
    });
    assert_eq!(commits, 3);
}

/// Validator 0's clock is `skew_ms` ahead of validator 1's, and 2's is 1,980 ms ahead of that. The liar vouches for the fastest,
/// and takes the median there every 4 s. Returns how many of three drafts commit, and whether a standstill was recorded.
fn beside_a_liar_and_clocks_that_differ(skew_ms: u64, vouches_to: Range<u16>) -> (usize, bool) {
    const TRUE_MS: u64 = 1 << 40;
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    let fastest = TRUE_MS + skew_ms + 1980;
    liar.accusations.insert(ValidatorId(3));
    network.fast.extend([(0, TRUE_MS + skew_ms), (1, TRUE_MS), (2, fastest)]);
    (0..3).for_each(|id| network.start(id));
    let mut run = |network: &mut Network, stamp, ms: u64| {
        liar.stamp = Timestamp(stamp);
        for _ in 0..ms / 50 {
            let time = Timestamp(network.now_ms() + fastest);
            network.tell(3, vouches_to.clone(), Message::Time { earliest: time, latest: time });
            liar.run_ms(network, 50, 0..3, &[]);
        }
    };
    run(&mut network, 0, 3000);
    for nonce in 0..3 {
        let draft = dated(&network, nonce, time_ms(&network) + 20_000);
        for (stamp, ms) in [(u64::MAX, 500), (0, 3500)].repeat(2) {
            run(&mut network, stamp, ms);
        }
        network.submit(0, &draft, 0);
        run(&mut network, 0, 2000);
    }
    let last = network.records(0).next_back().unwrap();
    let stood_still_at = Orderer::resume(&network.chain, &last.resume).unwrap().stood_still_at();
    (committed(&network), stood_still_at.is_some())
}

#[test]
fn a_liar_and_a_fast_clock_end_no_draft_where_the_other_clocks_differ_a_little() {
    for (skew_ms, vouches_to) in [(200, 0..3), (400, 0..3), (1000, 0..3), (400, 2..3), (950, 2..3)]
    {
        let outcome = beside_a_liar_and_clocks_that_differ(skew_ms, vouches_to);
        assert_eq!(outcome, (3, false), "{skew_ms} ms");
    }
}

#[test]
fn a_liar_and_a_fast_clock_end_no_draft_where_another_clock_is_over_a_second_slow() {
    for skew_ms in [1100, 1500, 2500, 10_000] {
        for vouches_to in [0..3, 2..3] {
            let outcome = beside_a_liar_and_clocks_that_differ(skew_ms, vouches_to.clone());
            assert_eq!(outcome, (3, false), "{skew_ms} ms, vouched to {vouches_to:?}");
        }
    }
}

/// Validator 1's clock is `slow_ms` behind. Validator 2's leaps ahead, the liar takes the median there and lets it fall,
/// and then the network has a `mishap`. Returns whether a draft from before all that commits.
fn outlasts_a_leap(slow_ms: u64, mishap: impl Fn(&mut Network)) -> bool {
    const TRUE_MS: u64 = 1 << 40;
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    liar.accusations.insert(ValidatorId(3));
    network.fast.extend([(0, TRUE_MS), (1, TRUE_MS - slow_ms), (2, TRUE_MS)]);
    (0..3).for_each(|id| network.start(id));
    let mut run = |network: &mut Network, stamp, ms: u64| {
        liar.stamp = Timestamp(stamp);
        for _ in 0..ms / 50 {
            let time = Timestamp(network.now_ms() + TRUE_MS);
            network.tell(3, [0, 2], Message::Time { earliest: time, latest: time });
            liar.run_ms(network, 50, 0..3, &[]);
        }
    };
    run(&mut network, u64::MAX, 8000);
    let draft = dated(&network, 0, time_ms(&network) + 60_000);
    for wait_ms in [0, 10, 20, 30, 40] {
        for (fast_ms, stamp, ms) in [(0, 0, 200), (1980, u64::MAX, 300), (1980, 0, 3000)] {
            network.fast.insert(2, TRUE_MS + fast_ms);
            run(&mut network, stamp, ms);
            network.run_ms(wait_ms);
        }
        mishap(&mut network);
        run(&mut network, 0, 500);
    }
    network.far.clear();
    run(&mut network, 0, 8000);
    network.submit(0, &draft, 0);
    run(&mut network, 0, 2000);
    committed(&network) == 1
}

#[test]
fn a_liar_and_a_clock_that_leaps_end_no_draft_where_another_is_slow() {
    for stall_ms in [0, 1000, 3000] {
        let outlasts =
            [0, 400, 900, 1500, 3000].map(|ms| outlasts_a_leap(ms, |it| it.freeze_ms(stall_ms)));
        assert_eq!(outlasts, [true; 5], "delayed by {stall_ms} ms");
    }
}

/// To validator 1 it is as if its clock were right, and the others had been fast and were now put right.
#[test]
#[should_panic(expected = "known issue skewed-clocks-end-drafts")]
fn a_liar_and_a_fast_clock_end_no_draft_where_another_is_slow_and_messages_take_seconds() {
    let outlasts =
        |slow_ms| outlasts_a_leap(slow_ms, |it| it.far.extend((0..3).map(|id| (id, 1500))));
    assert!(outlasts(0));
    assert!(outlasts(2500), "known issue skewed-clocks-end-drafts");
}

/// A liar that always reports vouches for any time, and validator 2's clock is set at will. Meanwhile all clocks take one step of up
/// to 3 s, the chain stalls, validators are cut off, the other two processes start again, and messages are slow.
fn stands_still_beside_a_clock_that_leaps(seed: u64) -> bool {
    const TRUE_MS: u64 = 1 << 40;
    let (mut network, mut liar, mut dice) = (Network::of(4), Liars::new(3..4), Dice(seed));
    (network.keeps_logs, network.keeps_notes) = (true, true);
    liar.accusations.insert(ValidatorId(3));
    network.fast.extend((0..3).map(|id| (id, TRUE_MS + dice.below(500))));
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    let mut true_ms = TRUE_MS;
    for _ in 0..20 {
        let (id, by) = (dice.below(3) as u16, 1 << (11 + dice.below(7)));
        let what = dice.below(8);
        match what {
            0..3 => drop(network.fast.insert(2, true_ms + by * dice.below(3) - by)),
            3 => network.freeze_ms(by / 10 * 10),
            4 => network.start_damaged(id % 2, |_| ()),
            5 => drop(network.far.insert(id, 500 * dice.below(2))),
            6 => network.link(id, false),
            _ if true_ms > TRUE_MS => {}
            _ => {
                let step = dice.below(3000);
                true_ms += step;
                network.fast.values_mut().for_each(|fast| *fast += step);
            }
        }
        let claimed = [0, true_ms, network.fast[&2], 2 * TRUE_MS][dice.below(4) as usize];
        liar.stamp = Timestamp([0, u64::MAX][dice.below(2) as usize]);
        for _ in 0..10 << dice.below(5) {
            let time = Timestamp(network.now_ms() + claimed);
            network.tell(3, 0..3, Message::Time { earliest: time, latest: time });
            liar.run_ms(&mut network, 50, 0..3, &[]);
        }
        if what == 6 {
            network.link(id, true);
        }
    }
    let last = network.records(0).next_back().unwrap();
    Orderer::resume(&network.chain, &last.resume).unwrap().stood_still_at().is_some()
}

#[test]
fn a_liar_and_one_clock_that_leaps_make_no_validator_seem_paused() {
    for seed in 0..std::env::var("TIMES").map_or(4, |times| times.parse().unwrap()) {
        assert!(!stands_still_beside_a_clock_that_leaps(seed), "seed {seed}");
    }
}

/// Nobody takes itself for paused in these either.
#[test]
#[should_panic(expected = "known issue skewed-clocks-end-drafts")]
fn nor_do_they_make_a_standstill_in_any_other_way() {
    let stood_still = [21, 127].map(stands_still_beside_a_clock_that_leaps);
    assert_eq!(stood_still, [false; 2], "known issue skewed-clocks-end-drafts");
}

/// The liar acknowledges nothing and reports nothing. A draft of `life_ms` comes, and validator 0's machine starts once a second.
fn commits_after_boots(life_ms: u64, boots: u64) -> bool {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    network.keeps_logs = true;
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    network.submit(1, &dated(&network, 0, time_ms(&network) + life_ms), 0);
    for _ in 0..boots {
        network.start_damaged(0, |_| ());
        liar.run_ms(&mut network, 1000, 0..3, &[]);
    }
    liar.run_ms(&mut network, 10_000, 0..3, &[]);
    committed(&network) == 1
}

#[test]
fn boots_beside_a_silent_liar_only_delay_a_draft_that_has_time() {
    assert!(commits_after_boots(1000, 0));
    assert!(commits_after_boots(5000, 1) && commits_after_boots(10_000, 5));
}

#[test]
#[should_panic(expected = "known issue a-boot-holds-drafts-back")]
fn a_draft_with_two_seconds_left_commits_after_a_boot_beside_a_silent_liar() {
    assert!(commits_after_boots(2000, 1), "known issue a-boot-holds-drafts-back");
}
