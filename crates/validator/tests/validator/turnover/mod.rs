//! Validators come and go by decree, while others sleep, prune, lose their disks and return.
//!
//! The promise: if a quorum is up and the data is on some disk, every validator that runs takes
//! part again.

mod stage;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tidewater_types::{Committee, Epoch, Height, Order, Parameters, ValidatorId};
use tidewater_validator::{Memory, RIPE_AFTER};

use self::stage::{CHECKPOINT_HEIGHTS, Stage};
use crate::seeds;

/// After so many heights a new checkpoint is named, and may be pruned to.
const UNTIL_RIPE: u64 = RIPE_AFTER + CHECKPOINT_HEIGHTS;

fn seat(number: u16) -> Order {
    Order::Seat(ValidatorId(number))
}

fn unseat(number: u16) -> Order {
    Order::Unseat(ValidatorId(number))
}

fn set_quota() -> Order {
    Order::Set(Parameters([("open_quota".into(), 1)].into()))
}

impl Stage {
    fn replace(&mut self, old: u16, new: u16) {
        self.prepare(new, Memory::NeverSigned, false);
        self.change(vec![seat(new), unseat(old)]);
        self.goes_on(5);
        self.stop(old);
    }

    /// Stops all, takes heights from their logs, and starts them again.
    fn restart_without(&mut self, lost: &[(u16, u64)]) {
        let running = self.running();
        running.iter().for_each(|number| self.stop(*number));
        for &(number, height) in lost {
            self.machine(number).disk.heights.remove(&Height(height));
        }
        running.iter().for_each(|number| self.start(*number));
    }
}

#[test]
fn an_archive_that_slept_through_an_unseating_passes_heights_that_its_peers_have_pruned() {
    let mut stage = Stage::of(4, &[3]);
    stage.stop(3);
    stage.replace(0, 4);
    stage.prunes = true;
    stage.goes_on(UNTIL_RIPE);
    stage.stop(1);
    stage.start(3);
    stage.goes_on(5);
}

#[test]
fn one_that_slept_through_an_unseating_takes_heights_if_nobody_has_the_named_checkpoint() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    stage.skips_checkpoints = true;
    stage.goes_on(UNTIL_RIPE);
    stage.replace(0, 4);
    stage.goes_on(UNTIL_RIPE);
    stage.stop(1);
    stage.tell_of_epochs(3);
    stage.start(3);
    stage.goes_on(5);
}

#[test]
fn a_sleeper_finds_the_checkpoint_of_an_epoch_that_has_no_height_yet() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    stage.prunes = true;
    stage.goes_on(UNTIL_RIPE);
    stage.change(vec![set_quota()]);
    stage.stop(2);
    stage.start(3);
    let height = stage.height();
    stage.within_s(6, "the chain goes on", |it| it.height() > height + 5);
}

#[test]
fn damage_at_another_height_of_each_log_is_passed_after_an_unseating() {
    let mut stage = Stage::of(5, &[]);
    stage.skips_checkpoints = true;
    stage.goes_on(50);
    stage.change(vec![unseat(0)]);
    stage.goes_on(5);
    stage.stop(0);
    stage.restart_without(&[(1, 10), (2, 20), (3, 30), (4, 40)]);
    stage.goes_on(5);
}

/// Each needs a header that only its own log holds, to believe a height that only another's does.
#[test]
fn heights_that_one_disk_each_holds_are_joined_to_the_hand_over() {
    let mut stage = Stage::of(5, &[]);
    stage.skips_checkpoints = true;
    stage.goes_on(50);
    stage.change(vec![unseat(0)]);
    stage.goes_on(5);
    stage.stop(0);
    let only_at = |holder: u16| (1..5).filter(move |it| *it != holder).map(move |it| (it, holder));
    let lost = (1..5).flat_map(only_at).map(|(number, holder)| (number, 10 * u64::from(holder)));
    stage.restart_without(&Vec::from_iter(lost));
    stage.goes_on(5);
}

/// Height 30 is on no disk, so no header leads from the hand-over to those below it.
#[test]
fn a_height_that_is_lost_everywhere_keeps_no_archive_from_mending_the_others() {
    let mut stage = Stage::of(5, &[1]);
    stage.goes_on(UNTIL_RIPE);
    stage.change(vec![unseat(0)]);
    stage.goes_on(5);
    stage.stop(0);
    (1..5).for_each(|number| _ = stage.machine(number).disk.heights.remove(&Height(30)));
    let lost = [10, 11, 12, 29, 31, 32].map(Height);
    lost.iter().for_each(|height| _ = stage.machine(1).disk.heights.remove(height));
    // Nothing that is left names height 29.
    let mended = [10, 11, 12, 31, 32].map(Height);
    stage.within_s(20, "the archive is mended", |it| {
        mended.iter().all(|height| it.machines[&1].disk.heights.contains_key(height))
    });
}

/// Two signatures made a certificate among four, and two may lie among seven.
#[test]
fn liars_do_not_halt_a_grown_committee_with_a_header_of_its_smaller_past() {
    let mut stage = Stage::of(4, &[]);
    for new in 4..7 {
        stage.prepare(new, Memory::NeverSigned, false);
        stage.change(vec![seat(new)]);
        stage.goes_on(5);
    }
    stage.show_false_header(0, 5, [2, 3]);
    stage.goes_on(20);
}

/// Validator 2 lies and 1 has left, which the sleeper does not know when it is shown their header.
#[test]
fn a_sleeper_that_a_retired_key_has_halted_goes_on_once_it_has_the_hand_over() {
    for restarts in [false, true] {
        let mut stage = Stage::of(4, &[]);
        stage.stop(3);
        stage.replace(1, 4);
        [0, 2, 4].into_iter().for_each(|number| stage.stop(number));
        stage.machine(3).may_fork = true;
        stage.start(3);
        stage.show_false_header(3, 5, [1, 2]);
        stage.run_ms(100);
        if restarts {
            stage.stop(3);
            stage.start(3);
            stage.run_ms(100);
        }
        assert!(!stage.machine(3).serves_venues);
        [0, 2, 4].into_iter().for_each(|number| stage.start(number));
        stage.goes_on(5);
        stage.stop(2);
        stage.goes_on(20);
        assert!(stage.machine(3).serves_venues);
    }
}

/// The hand-over that voids the proof is not in the first answer.
#[test]
fn a_forked_sleeper_asks_until_it_has_every_hand_over() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    for _ in 0..4 {
        stage.change(vec![set_quota()]);
        stage.goes_on(5);
    }
    stage.replace(1, 4);
    [0, 2, 4].into_iter().for_each(|number| stage.stop(number));
    stage.machine(3).may_fork = true;
    stage.start(3);
    stage.show_false_header(3, 5, [1, 2]);
    stage.run_ms(100);
    assert!(!stage.machine(3).serves_venues);
    [0, 2, 4].into_iter().for_each(|number| stage.start(number));
    stage.goes_on(5);
    assert!(stage.machine(3).serves_venues);
}

#[test]
fn an_unseating_leaves_the_lost_side_of_a_true_fork_halted() {
    unseat_after_a_true_fork(false);
}

#[test]
fn the_lost_side_of_a_true_fork_takes_no_checkpoint_when_its_peers_have_pruned() {
    unseat_after_a_true_fork(true);
}

fn unseat_after_a_true_fork(prunes: bool) {
    let (mut stage, mut lost) = (Stage::of(4, &[]), Stage::of(4, &[]));
    lost.pause_s(1);
    lost.goes_on(10);
    let height = lost.status(3).certified_height;
    lost.stop(3);
    stage.stop(3);
    stage.goes_on(40);
    (0..3).for_each(|number| stage.stop(number));
    stage.machines.insert(3, lost.machines.remove(&3).unwrap());
    stage.machine(3).may_fork = true;
    stage.start(3);
    let theirs = stage.machines[&0].disk.heights[&height].certified.clone();
    stage.show(3, &theirs);
    stage.run_ms(100);
    let fork = stage.status(3).fork.unwrap();
    stage.stop(3);

    (0..3).for_each(|number| stage.start(number));
    stage.goes_on(5);
    stage.replace(1, 4);
    stage.prunes = prunes;
    stage.goes_on(UNTIL_RIPE);
    // It learns of the hand-over in its first run, and starts with it in its second.
    for _ in 0..2 {
        stage.start(3);
        stage.run_ms(5000);
        let status = stage.status(3);
        assert_eq!((status.epoch, status.fork), (Epoch(1), Some(fork)));
        assert_eq!(status.certified_height, height);
        assert!(!stage.machine(3).serves_venues);
        stage.stop(3);
    }
}

/// Nobody has left, so two signatures still prove a fork.
#[test]
fn a_hand_over_that_retires_no_key_leaves_a_forked_validator_halted() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    stage.change(vec![set_quota()]);
    stage.goes_on(5);
    (0..3).for_each(|number| stage.stop(number));
    (0..4).for_each(|number| stage.machine(number).may_fork = true);
    stage.start(3);
    stage.show_false_header(3, 5, [1, 2]);
    stage.run_ms(100);
    stage.tell_of_epochs(3);
    stage.run_ms(3000);
    assert!(!stage.machine(3).serves_venues && stage.status(3).fork.is_some());
}

#[test]
fn a_newcomer_that_cannot_vote_holds_back_its_decree_and_not_the_chain() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    stage.prepare(4, Memory::Forgotten, false);
    stage.decree(vec![seat(4), unseat(2)]);
    stage.goes_on(UNTIL_RIPE);
    assert_eq!(stage.chain.latest().epoch(), Epoch(0));

    stage.stop(4);
    stage.machine(4).memory = Memory::NeverSigned;
    stage.start(4);
    stage.within_s(10, "it is seated", |it| it.seated() == [0, 1, 3, 4]);
    stage.goes_on(5);
}

#[test]
fn a_newcomer_that_was_set_up_under_another_number_holds_back_its_decree_and_not_the_chain() {
    let mut stage = Stage::of(4, &[]);
    stage.stop(3);
    stage.prepare(5, Memory::NeverSigned, false);
    stage.stop(5);
    stage.machine(5).set_up_as = Some(4);
    stage.start(5);
    stage.decree(vec![seat(5), unseat(2)]);
    stage.goes_on(UNTIL_RIPE);
    assert_eq!(stage.chain.latest().epoch(), Epoch(0));
    assert!(stage.status(5).certified_height > Height(UNTIL_RIPE));
}

#[test]
fn a_lost_disk_that_is_cleared_just_as_its_epoch_ends_votes_at_once_in_the_next() {
    let mut stage = Stage::of(4, &[]);
    stage.wipe(3);
    stage.machine(3).is_frozen = true;
    stage.start(3);
    stage.within_s(10, "it signs", |it| matches!(it.machines[&3].memory, Memory::LastSigned(_)));
    stage.change(vec![set_quota()]);
    stage.stop(0);
    stage.within_s(10, "it enters the epoch", |it| it.status(3).epoch == Epoch(1));
    stage.machine(3).is_frozen = false;
    stage.goes_on(5);
}

/// Four are to stay. One is down, and another follows the chain but cannot vote.
#[test]
fn a_decree_waits_until_a_quorum_of_those_who_stay_sign_vertices() {
    let mut stage = Stage::of(7, &[]);
    stage.stop(2);
    stage.wipe(3);
    stage.decree(vec![unseat(4), unseat(5), unseat(6)]);
    stage.machine(3).is_frozen = true;
    stage.start(3);
    stage.run_ms(5000);
    assert_eq!(stage.seated().len(), 7);

    stage.machine(3).is_frozen = false;
    stage.within_s(20, "the decree passes", |it| it.seated().len() == 4);
    stage.goes_on(5);
}

/// The same, but that one has followed the chain for some time when the decree comes.
#[test]
fn a_decree_waits_for_one_that_has_long_followed_and_cannot_vote() {
    let mut stage = Stage::of(7, &[]);
    stage.stop(2);
    stage.wipe(3);
    stage.machine(3).is_frozen = true;
    stage.start(3);
    stage.run_ms(10_000);
    stage.decree(vec![unseat(4), unseat(5), unseat(6)]);
    stage.run_ms(5000);
    assert_eq!(stage.seated().len(), 7);

    stage.machine(3).is_frozen = false;
    stage.within_s(20, "the decree passes", |it| it.seated().len() == 4);
    stage.goes_on(5);
}

#[test]
fn the_status_names_validators_by_their_numbers_after_an_unseating() {
    let mut stage = Stage::of(6, &[]);
    stage.change(vec![unseat(0)]);
    stage.goes_on(30);
    let status = serde_json::to_value(stage.status(1)).unwrap();
    assert_eq!(status["graph"][10]["authors"], json!([1, 2, 3, 4, 5]));
    assert_eq!(status["graph"][10]["parents"][0], json!([1, 2, 3, 4, 5]));
    assert_eq!(status["transactions_dropped"].as_array().unwrap().len(), 6);

    (0..6).for_each(|number| stage.stop(number));
    stage.pause_s(3600);
    (1..5).for_each(|number| stage.start(number));
    stage.run_ms(10_000);
    assert!(stage.status(1).start_warning().unwrap().contains("[5]"));
}

/// Plays one seed's decrees and faults. No step leaves more than `f` validators down.
///
/// In a harsh run checkpoints are also skipped while somebody catches up, and a sleeper's own may
/// be damaged.
fn play(seed: u64, is_harsh: bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let size = rng.random_range(4..=7);
    let archives = Vec::from_iter((0..size).filter(|_| rng.random_ratio(1, 3)));
    let mut stage = Stage::of(size, &archives);
    (stage.prunes, stage.skips_checkpoints) = (rng.random(), rng.random());
    for _ in 0..12 {
        let (seated, running) = (stage.seated(), stage.running());
        let asleep = seated.iter().copied().find(|it| !running.contains(it));
        let one = *running.choose(&mut rng).unwrap();
        let free = Vec::from_iter((0..10).filter(|it| !seated.contains(it)));
        let (step, new) = (rng.random_range(0..9), *free.choose(&mut rng).unwrap());
        println!("seed {seed}: step {step} on {one}, with {running:?} of {seated:?}");
        match (step, asleep) {
            (0 | 1, _) => {
                stage.skips_checkpoints &= is_harsh;
                stage.prepare(new, Memory::NeverSigned, rng.random_ratio(1, 4));
                stage.change(vec![seat(new), unseat(one)]);
                stage.goes_on(rng.random_range(1..5));
                stage.stop(one);
            }
            (2, _) if Committee::of(seated.len() - 1).max_faulty() > 0 => {
                stage.change(vec![unseat(one)]);
            }
            (3, _) => stage.prunes = true,
            (4, _) => stage.skips_checkpoints = rng.random(),
            (5, None) => {
                let (top, stride) = (stage.height(), rng.random_range(1..20));
                let lost = |(nth, number): (u64, _)| (number, top.saturating_sub(nth * stride));
                stage.restart_without(&Vec::from_iter((1..).zip(running).map(lost)));
            }
            (_, None) => stage.stop(one),
            (_, Some(sleeper)) => {
                // A lost disk is one of the `f` until it has caught up.
                if rng.random_ratio(1, 3) {
                    stage.wipe(sleeper);
                } else if is_harsh && rng.random() {
                    stage.machine(sleeper).disk.damage_checkpoints();
                } else {
                    stage.stop(one);
                }
                // It may know no validator that still runs.
                if stage.chain.latest().epoch() > Epoch(1) || rng.random() {
                    stage.tell_of_epochs(sleeper);
                }
                stage.skips_checkpoints &= is_harsh;
                stage.start(sleeper);
            }
        }
        stage.goes_on(*[1, 10, UNTIL_RIPE, UNTIL_RIPE].choose(&mut rng).unwrap());
    }
}

#[test]
fn every_validator_that_runs_takes_part_again_whatever_the_council_and_the_disks_do() {
    seeds("0..8").for_each(|seed| play(seed, false));
}

#[test]
fn every_validator_takes_part_again_although_checkpoints_are_skipped_or_damaged_meanwhile() {
    seeds("8..14").for_each(|seed| play(seed, true));
}
