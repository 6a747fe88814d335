//! How quickly the chain goes, in simulated time.

use tidewater_ordering::{MAX_UNCERTIFIED, Params, Standing};
use tidewater_types::ValidatorSet;

use crate::fixture::epoch_with_id_of;
use crate::liars::{Liar, Lie};
use crate::world::{PAYMENT, World};
use crate::{id, ms};

/// A chain that has been running for a while, and how many heights it makes in five seconds.
fn warm(size: usize, seed: u64) -> (World, u64) {
    let mut world = World::new(size, seed);
    world.run(2000);
    let pace = world.heights_in(5000);
    (world, pace)
}

fn idle(size: usize, seed: u64) -> World {
    let mut world = World::new(size, seed);
    world.nodes.iter_mut().for_each(|node| node.is_busy = false);
    world.run(10_000);
    world
}

/// How long it is until everyone has committed a payload that `payer` is given now.
fn time_payment(world: &mut World, payer: usize) -> u64 {
    let from = world.judge.chain.len();
    world.pay(payer);
    let is_paid = |world: &World| {
        let commits = world.judge.chain.iter().take(world.height() as usize).skip(from);
        commits
            .flat_map(|(it, _)| &it.vertices)
            .any(|it| it.author == id(payer) && it.bytes == PAYMENT)
    };
    world.run_until(10_000, is_paid).expect("it is ordered")
}

#[test]
fn a_healthy_chain_keeps_its_leader_and_orders_every_vertex() {
    for size in [1, 2, 3, 4, 7, 16] {
        let (world, pace) = warm(size, 1);
        assert!(pace >= 55, "{pace} heights at {size}");
        assert_eq!(world.term(), 1);
        let last = world.status(0).committed.round - 4;
        let mut old = world.judge.shown.keys().filter(|(_, round)| *round < last);
        assert_eq!(old.find(|slot| !world.judge.ordered.contains_key(slot)), None);
        assert!(world.honest().iter().all(|&at| world.status(at).doubted.is_empty()));
    }
}

#[test]
fn a_current_validator_holds_a_quorum_when_it_signs_counting_equivocators() {
    for (seed, size) in [4, 7, 13].into_iter().enumerate() {
        let mut world = World::new(size, seed as u64);
        for at in 1..=(size - 1) / 3 {
            let victims = (0..size).filter(|victim| (victim + at) % 2 == 0).map(id).collect();
            world.nodes[at].liar = Some(Liar::new([Lie::Twins, Lie::Hide][at / 2 % 2], victims));
        }
        world.run(8000);
        let (signed, short) = world.judge.current;
        assert!(signed > 100 && short == 0, "{short} of {signed} at {size}");
        assert!(world.honest().iter().all(|&at| world.status(at).equivocators.contains(id(1))));
        assert_eq!(world.term(), 1);
    }
}

#[test]
fn a_dead_leader_is_replaced_within_two_seconds() {
    for seed in 0..6 {
        let (mut world, _) = warm(4 + 3 * (seed as usize % 2), seed);
        world.crash(0);
        let took = time_payment(&mut world, 1);
        assert!(took < 2000 && world.term() == 2, "{took} ms, term {}", world.term());
    }
}

#[test]
fn with_f_down_and_one_validator_two_seconds_away_the_chain_goes_on() {
    for seed in 0..12 {
        let size = [4, 7, 10][seed as usize % 3];
        let (mut world, pace) = warm(size, seed);
        // The leader is by turns among the dead, the far one, and neither.
        let far = [size - 1, 0, size - 1, 1][seed as usize % 4];
        let dead = (0..size).cycle().skip(seed as usize % 4).filter(|&at| at != far);
        dead.take((size - 1) / 3).for_each(|at| world.crash(at));
        world.nodes[far].distance = ms(2000);
        world.run(40_000);
        for _ in 0..4 {
            let heights = world.heights_in(30_000);
            assert!(heights >= 5, "seed {seed}: {heights} heights, term {}", world.term());
        }
        world.nodes[far].distance = ms(1);
        world.run(10_000);
        assert!(world.heights_in(5000) * 10 >= pace * 7, "seed {seed}");
    }
}

#[test]
fn after_a_stall_of_any_length_the_chain_has_its_pace_within_ten_seconds() {
    type Stall = fn(&mut World);
    let stalls: [Stall; 5] = [
        |world| world.nodes.iter_mut().step_by(2).for_each(|node| node.side = 1),
        |world| (0..3).for_each(|at| world.crash(at)),
        |world| (0..7).for_each(|at| world.crash(at)),
        |world| world.loss = 0.97,
        |world| world.jitter = ms(9000),
    ];
    for (kind, stall) in stalls.into_iter().enumerate() {
        for seconds in [1, 20, 600] {
            let (mut world, pace) = warm(7, seconds);
            stall(&mut world);
            world.run(seconds * 1000);
            (world.loss, world.jitter) = (0.0, ms(2));
            world.heal();
            (0..7).for_each(|at| world.start(at));
            world.run(10_000);
            let after = world.heights_in(5000);
            assert!(after * 10 >= pace * 9, "stall {kind} of {seconds} s: {after} of {pace}");
        }
    }
}

#[test]
fn an_idle_chain_of_four_slows_down_and_logs_little() {
    let mut world = idle(4, 1);
    let logged = world.nodes[1].logged_bytes;
    let heights = world.heights_in(864_000);
    assert!((300..500).contains(&heights), "{heights} heights");
    let daily = 100 * (world.nodes[1].logged_bytes - logged);
    assert!(daily < 200_000_000, "{daily} bytes a day");
    assert_eq!(world.term(), 1);
}

#[test]
fn the_first_payment_waits_no_longer_than_one_on_a_busy_chain() {
    let [mut first, mut usual] = [0; 2];
    for seed in 0..8 {
        let (mut resting, (mut busy, _)) = (idle(7, seed), warm(7, seed));
        let payer = seed as usize % 7;
        for gap in [2900, 3333, 4100, 5017, 7919] {
            resting.run(gap);
            assert!(resting.status(payer).is_idle);
            first += time_payment(&mut resting, payer);
            busy.run(gap / 3);
            usual += time_payment(&mut busy, payer);
        }
        assert_eq!(resting.term(), 1);
    }
    assert!(first <= usual, "{first} ms in all, against {usual}");
}

#[test]
fn an_idle_chain_replaces_a_dead_leader_before_it_is_needed() {
    let mut world = idle(4, 1);
    world.crash(0);
    world.run(8000);
    assert!(world.term() == 2 && world.status(1).is_idle);
    assert!(time_payment(&mut world, 1) < 600);
}

#[test]
fn a_leader_that_omits_a_validator_is_replaced() {
    let (mut world, _) = warm(7, 1);
    world.nodes[0].liar = Some(Liar::new(Lie::Censor, [id(3)].into_iter().collect()));
    world.run(300);
    assert!(time_payment(&mut world, 3) < 5000);
    assert!(world.term() > 1);
}

#[test]
fn signing_stops_far_past_the_last_certified_height_and_goes_on_with_the_next() {
    let (mut world, pace) = warm(4, 1);
    world.certifies = false;
    let heights = world.heights_in(60_000);
    assert!(heights.abs_diff(MAX_UNCERTIFIED) < 8, "{heights} heights");
    world.certifies = true;
    assert!(world.heights_in(5000) * 10 >= pace * 9);
    assert_eq!(world.term(), 1);
}

#[test]
fn validators_that_restart_in_turn_are_not_doubted_for_long() {
    let (mut world, _) = warm(7, 1);
    for at in 1..7 {
        world.crash(at);
        world.run(300 * at as u64);
        world.start(at);
        world.run(1500);
    }
    world.run(20_000);
    assert!((0..7).all(|at| world.status(at).doubted.is_empty()));
}

#[test]
fn a_validator_on_an_old_or_an_empty_disk_signs_no_round_again_and_then_votes() {
    for (seed, age) in [0, 70, 300, 5000].into_iter().enumerate() {
        let (mut world, _) = warm(4, seed as u64);
        let image = world.nodes[2].log.clone();
        world.run(age);
        if age == 0 {
            world.wipe(2)
        } else {
            world.restore(2, image)
        }
        world.start(2);
        assert!(world.run_until(2000, |it| it.status(2).standing == Standing::Rejoining).is_some());
        assert!(world.run_until(2000, |it| it.status(2).standing == Standing::Voting).is_some());
        world.crash(3);
        assert!(world.heights_in(5000) > 30);
    }
}

#[test]
fn a_laggard_is_told_to_take_heights_although_nobody_can_show_it_a_commit() {
    let (mut world, _) = warm(4, 1);
    world.crash(3);
    world.run(10_000);
    // In the old term, its own lock would complete a commit.
    world.nodes[0].liar = Some(Liar::new(Lie::Censor, [id(1)].into_iter().collect()));
    world.run_until(10_000, |world| (0..3).all(|at| world.status(at).term == 2)).unwrap();
    world.run(150);
    (0..3).for_each(|at| world.crash(at));
    (1..4).for_each(|at| world.start(at));
    let top = world.judge.chain.len() as u64;
    assert!(world.run_until(10_000, |world| world.height() > top + 10).is_some());
}

/// The leader comes to owe a vertex that many liars cite and never serve, and few others hold.
#[test]
fn liars_cannot_unseat_a_leader_by_hiding_what_it_owes() {
    let (size, faulty) = (64, 21);
    let mut world = World::new(size, 0);
    for (at, node) in world.nodes.iter_mut().enumerate() {
        node.distance = if (1..=faulty).contains(&at) { ms(1) } else { ms(40 + at as u64 % 30) };
    }
    world.run(1500);
    let holders = (faulty + 1..size).filter(|at| at % 30 < 15).take(3).map(id).collect();
    let victims = (faulty + 1..size).chain([0]).map(id).collect::<ValidatorSet>() - holders;
    (2..=faulty).for_each(|at| world.nodes[at].liar = Some(Liar::new(Lie::Boast, victims)));
    world.nodes[1].liar = Some(Liar::new(Lie::Hide, victims));
    assert!(world.heights_in(2500) > 10 && world.term() == 1 && world.status(0).fetched > 5);
}

/// Unlike the dead, they keep the rounds running ahead of the one vote that is needed.
#[test]
fn liars_who_hurry_and_abstain_cannot_stop_a_chain_with_one_far_validator() {
    for (seed, (size, far)) in [(4, 300), (7, 300), (4, 2000), (7, 2000)].into_iter().enumerate() {
        let (mut world, pace) = warm(size, seed as u64);
        for at in 1..=(size - 1) / 3 {
            world.nodes[at].liar = Some(Liar::new(Lie::Boast, ValidatorSet::EMPTY));
            world.nodes[at].distance = ms(1);
        }
        world.nodes[size - 1].distance = ms(far);
        if far == 300 {
            assert!(world.heights_in(10_000) > pace && world.term() == 1);
        } else {
            world.run(30_000);
            assert!((0..3).all(|_| world.heights_in(60_000) > 10), "at {size}");
        }
    }
}

/// The longest that the honest go without a height, in the next `millis`.
fn longest_stall(world: &mut World, millis: u64) -> u64 {
    let (end, mut longest) = (world.now + ms(millis), 0);
    while world.now < end {
        let height = world.height();
        let stall = world.run_until(millis, |world| world.height() > height);
        longest = longest.max(stall.unwrap_or(millis));
    }
    longest
}

#[test]
fn the_timeout_grows_to_suit_a_far_validator_within_18_seconds_if_no_liar_wins_a_lot() {
    let mut stalls = Vec::from_iter((0..7).map(|seed| {
        let (mut world, _) = warm(7, seed);
        for at in 1..=2 {
            world.nodes[at].liar = Some(Liar::new(Lie::Abstain, ValidatorSet::EMPTY));
            world.nodes[at].distance = ms(1);
        }
        world.nodes[6].distance = ms(2000);
        longest_stall(&mut world, 40_000)
    }));
    // The far validator may win a lot too, which takes longer.
    stalls.sort_unstable();
    assert!(stalls[2] < 18_000, "{stalls:?}");
}

/// Each half gets anchors that are valid and on time, and neither half is a quorum.
#[test]
fn a_leader_whose_anchors_are_never_proved_is_replaced_within_a_second() {
    for seed in 0..4 {
        let (mut world, _) = warm(7, seed);
        world.nodes[0].liar = Some(Liar::new(Lie::Twins, (1..4).map(id).collect()));
        world.run(100);
        let took = world.run_until(5000, |world| world.term() > 1).unwrap();
        assert!(took < 1000, "seed {seed}: {took} ms");
    }
}

#[test]
fn a_pause_of_everyone_unseats_no_leader_although_liars_always_wish() {
    for seed in 0..4 {
        let (mut world, _) = warm(10, seed);
        (1..=3).for_each(|at| {
            world.nodes[at].liar = Some(Liar::new(Lie::Abstain, ValidatorSet::EMPTY))
        });
        for turn in 0..20 {
            world.run(500 + 7 * turn);
            world.pause([300, 1000][turn as usize % 2]);
        }
        assert_eq!(world.term(), 1, "seed {seed}");
    }
}

/// Unlike the dead, abstainers keep terms coming and going while one honest validator is away.
#[test]
fn after_an_outage_among_abstainers_the_chain_has_its_pace_within_ten_seconds() {
    for seconds in [20, 120, 600] {
        let (mut world, _) = warm(7, seconds);
        (1..=2).for_each(|at| {
            world.nodes[at].liar = Some(Liar::new(Lie::Abstain, ValidatorSet::EMPTY))
        });
        let pace = world.heights_in(5000);
        world.crash(6);
        world.run(seconds * 1000);
        world.start(6);
        world.run(3000);
        assert_eq!(world.status(6).timeout, world.status(0).timeout, "after {seconds} s");
        world.run(7000);
        let after = world.heights_in(5000);
        assert!(after * 10 >= pace * 9, "after {seconds} s: {after} of {pace}");
    }
}

#[test]
fn everyone_can_show_the_proof_of_twins_that_one_validator_found() {
    let (mut world, _) = warm(7, 1);
    world.nodes[1].liar = Some(Liar::new(Lie::Twins, [id(2)].into_iter().collect()));
    world.run(2000);
    for at in world.honest() {
        let core = world.nodes[at].core.as_ref().unwrap();
        assert!(core.twins().any(|twins| twins.first.author == id(1)), "validator {at}");
    }
}

#[test]
fn pipelined_rounds_give_way_while_cpu_is_short() {
    let [plain, pipelined] = [1, 2].map(|depth| {
        let mut world = World::with(7, 1, Params { depth, ..Params::default() });
        world.nodes.iter_mut().for_each(|node| node.distance = ms(65));
        [0, 20, 0].map(|slice| {
            world.time_slice = ms(slice);
            world.run(5000);
            world.heights_in(5000)
        })
    });
    let is_quicker = [0, 1, 2].map(|at| pipelined[at] * 10 > plain[at] * 12);
    assert_eq!(is_quicker, [true, false, true], "{pipelined:?} against {plain:?}");
}

/// The simulator allows 1.89 s on a network as quick as this one. Only some lots pass that.
#[test]
#[should_panic(expected = "known issue a-lying-leader-outlasts-the-bound")]
fn one_lying_leader_keeps_a_stall_within_the_bound_soon_after_a_slow_spell() {
    for version in [11, 10] {
        let epoch = epoch_with_id_of(version, 7, 1, Default::default());
        lie_after_a_slow_spell(World::in_epoch(epoch, 1));
    }
}

fn lie_after_a_slow_spell(mut world: World) {
    world.run(7000);
    (1..=2)
        .for_each(|at| world.nodes[at].liar = Some(Liar::new(Lie::Abstain, ValidatorSet::EMPTY)));
    world.nodes[6].distance = ms(2000);
    world.run(30_000);
    world.nodes[6].distance = ms(1);
    // Hiding from nobody is honest.
    (1..=2).for_each(|at| world.nodes[at].liar = Some(Liar::new(Lie::Hide, ValidatorSet::EMPTY)));
    world.run(6000);
    let leader = world.status(1).leader.unwrap().index();
    world.nodes[leader].liar = Some(Liar::new(Lie::Twins, (1..5).map(id).collect()));
    let (timeout, took) = (world.status(1).timeout, longest_stall(&mut world, 30_000));
    assert!(took < 1890, "known issue a-lying-leader-outlasts-the-bound: {took} ms, {timeout:?}");
}

/// A commit takes three of the far validator's round trips at most.
#[test]
#[should_panic(expected = "known issue core-far-validator")]
fn a_far_validator_among_abstainers_stops_heights_for_no_longer_than_a_commit_takes() {
    let (mut world, _) = warm(7, 1);
    (1..=2)
        .for_each(|at| world.nodes[at].liar = Some(Liar::new(Lie::Abstain, ValidatorSet::EMPTY)));
    assert!(longest_stall(&mut world, 3000) < 1000);
    world.nodes[6].distance = ms(2000);
    let took = longest_stall(&mut world, 60_000);
    assert!(took < 12_000, "known issue core-far-validator: {took} ms");
}
