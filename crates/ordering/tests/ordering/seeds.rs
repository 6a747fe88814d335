//! Random trouble, and then calm. The judge watches throughout.
//!
//! `SEEDS=1000..2000` runs other seeds than the usual few.

use std::panic::catch_unwind;

use rand::RngExt;
use rand::seq::SliceRandom;
use tidewater_ordering::{Params, Standing};
use tidewater_types::ValidatorSet;

use crate::liars::{Liar, Lie};
use crate::world::World;
use crate::{id, ms};

fn sweep(usual: std::ops::Range<u64>, sizes: &[usize]) {
    let seeds = std::env::var("SEEDS").map_or(usual, |range| {
        let (from, to) = range.split_once("..").expect("SEEDS=FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let fails =
        |&seed: &u64| catch_unwind(|| run(sizes[seed as usize % sizes.len()], seed)).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0; 0], "these seeds failed");
}

fn run(size: usize, seed: u64) {
    let depth = [1, 1, 1, 2, 3][(seed / 7 % 5) as usize];
    // Timeouts that are too short for the network make many terms.
    let timeout = ms([1500, 1500, 240, 96][(seed / 35 % 4) as usize]);
    let params = Params { depth, timeout, beat: timeout / 24, ..Params::default() };
    let mut world = World::with(size, seed, params);
    let mut everyone = Vec::from_iter(0..size);
    everyone.shuffle(&mut world.rng);

    // Each of the `f` faulty validators lies, stops for good, or loses its disk now and then.
    let (mut forgetful, mut doomed) = (Vec::new(), Vec::new());
    for &at in &everyone[..world.epoch.committee().max_faulty()] {
        let victims: ValidatorSet = (0..size).filter(|_| world.rng.random()).map(id).collect();
        match [Lie::Twins, Lie::Twins, Lie::Hide, Lie::Boast, Lie::Censor]
            .get(world.rng.random_range(0..8))
        {
            Some(&lie) => world.nodes[at].liar = Some(Liar::new(lie, victims)),
            None if world.rng.random_ratio(1, 3) => doomed.push(at),
            None => forgetful.push(at),
        }
    }
    let is_idle = world.rng.random_ratio(1, 4);
    world.nodes.iter_mut().for_each(|node| node.is_busy = !is_idle);
    for _ in 0..world.rng.random_range(2..12) {
        make_trouble(&mut world, &forgetful);
        let millis = [30, 300, 1000, 4000].map(|most| world.rng.random_range(1..most));
        let choice = world.rng.random_range(0..4);
        world.run(millis[choice]);
    }

    (world.loss, world.jitter, world.sync_time, world.certifies) = (0.0, ms(2), ms(2), true);
    world.heal();
    (0..size).for_each(|at| world.start(at));
    doomed.iter().for_each(|&at| world.crash(at));
    assert_recovers(&mut world, seed);
}

fn make_trouble(world: &mut World, forgetful: &[usize]) {
    let size = world.nodes.len();
    let (one, share) = (world.rng.random_range(0..size), world.rng.random::<f64>());
    let some = Vec::from_iter((0..size).filter(|_| world.rng.random_bool(share)));
    let leader = world.nodes[one].core.as_ref().and_then(|core| core.status().leader);
    let leader = leader.map_or(one, |leader| leader.index());
    match world.rng.random_range(0..14) {
        0 => world.loss = share * 0.7,
        1 => world.jitter = ms(world.rng.random_range(1..1500)),
        2 => world.sync_time = ms(world.rng.random_range(1..300)),
        3 => some.iter().for_each(|&at| world.nodes[at].side = 1),
        4 => world.nodes[leader].side = 2,
        5 => world.crash(leader),
        6 => some.iter().for_each(|&at| world.crash(at)),
        7 => {
            (0..size).for_each(|at| world.crash(at));
            (0..size).for_each(|at| world.start(at));
        }
        8 | 9 if !forgetful.is_empty() => {
            world.wipe(forgetful[one % forgetful.len()]);
            world.start(forgetful[one % forgetful.len()]);
        }
        10 => world.certifies = false,
        11 => some.iter().for_each(|&at| world.pay(at)),
        12 => (0..size).for_each(|at| world.start(at)),
        _ => world.heal(),
    }
}

/// Everyone honest votes again, and a payload of each is ordered.
fn assert_recovers(world: &mut World, seed: u64) {
    let (honest, from) = (world.honest(), world.judge.chain.len());
    honest.iter().for_each(|&at| world.nodes[at].is_busy = true);
    let has_recovered = |world: &World| {
        let is_voting = |&at: &usize| world.status(at).standing == Standing::Voting;
        let is_ordered = |&at: &usize| {
            let recent = world.judge.chain.iter().rev().take(40);
            recent.flat_map(|(commit, _)| &commit.vertices).any(|it| it.author == id(at))
        };
        world.height() as usize > from + 80
            && honest.iter().all(is_ordered)
            && honest.iter().all(is_voting)
    };
    let took = world.run_until(120_000, has_recovered);
    let statuses =
        || Vec::from_iter(honest.iter().map(|&at| format!("{at}: {:?}", world.status(at))));
    assert!(took.is_some(), "seed {seed} is stuck:\n{}", statuses().join("\n"));
    if std::env::var_os("SEEDS").is_some() {
        println!("seed {seed} recovered in {} ms, in term {}", took.unwrap(), world.term());
    }
}

#[test]
fn small_committees_agree_through_any_trouble_and_go_on_after_it() {
    sweep(0..140, &[4, 4, 4, 5, 6, 7]);
}

#[test]
fn larger_committees_agree_through_any_trouble_and_go_on_after_it() {
    sweep(0..6, &[10, 13, 31]);
}
