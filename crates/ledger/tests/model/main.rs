//! The reference against a model that follows `docs/ledger.md` word by word, with no thought of
//! speed, and the incremental root against one built from nothing by `docs/state-tree.md`.

#[path = "../common/mod.rs"]
mod common;
mod model;
mod root;

use std::collections::BTreeSet;

use common::{World, block};
use model::Model;
use rand::RngExt;
use tidewater_ledger::{Hasher, OneThread, Partitioning, Restore, State, reference};
use tidewater_types::{AccountId, DropReason, Outcome};

#[test]
fn the_reference_follows_the_rules_and_its_root_equals_a_rebuild_with_any_simd() {
    let hashers = Hasher::available();
    let mut seen = BTreeSet::new();
    for seed in 0..120 {
        let mut world = World::new(seed, [0, 10, 400][seed as usize % 3]);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        assert_eq!(state.root(), model.root(), "seed {seed}, genesis");
        for &hasher in &hashers {
            for _ in 0..world.rng.random_range(1..4) {
                let batches = world.batches(300);
                let executed = reference::execute(&mut state, block(&batches));
                assert_eq!(executed, model.execute(&batches), "seed {seed}");
                let outcomes = executed.results.iter().flat_map(|result| result.outcomes.iter());
                seen.extend(outcomes.map(|outcome| match outcome {
                    Outcome::Drew(draws) if draws.len() > 2 => "several draws",
                    outcome => outcome.code(),
                }));
            }
            let partitioning = Partitioning::new(1 + seed as usize % 5);
            let root = state.root_with(&mut OneThread, partitioning, hasher);
            assert_eq!(root, model.root(), "seed {seed}, {hasher:?}");
        }

        let (root, count) = (state.root(), state.account_count());
        for id in (0..40).chain(count.saturating_sub(40)..count + 2).map(AccountId) {
            let expected = model.accounts.get(id.index()).cloned();
            assert_eq!(state.account(id), expected);
            assert_eq!(state.prove_account(id).verify(root, id), Ok(expected));
        }
    }
    assert_eq!(seen.len(), 12, "not every outcome came up: {seen:?}");
}

#[test]
fn nets_and_shortfalls_follow_the_rules_and_keep_every_supply() {
    let mut seen = BTreeSet::new();
    for seed in 0..400 {
        let mut world = World::previewing(seed, [0, 10][seed as usize % 2]);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        let supplies = state.supplies();
        for _ in 0..8 {
            let batches = world.batches(80);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            for outcome in executed.results.iter().flat_map(|result| result.outcomes.iter()) {
                let Outcome::Netted(netted) = outcome else { continue };
                seen.extend((netted.draws.len() > 2).then_some("several draws"));
                seen.extend(netted.trades.iter().map(|trade| match trade {
                    Outcome::Drew(_) => "drew by itself",
                    Outcome::Failed(why) if why.shortfalls().len() > 2 => "several short",
                    trade => trade.code(),
                }));
            }
        }
        assert_eq!((state.root(), state.supplies()), (model.root(), supplies), "seed {seed}");
    }
    assert_eq!(seen.len(), 10, "not every outcome of a trade came up: {seen:?}");
}

#[test]
fn numbered_batches_follow_the_rules_and_a_snapshot_keeps_their_open_cycles() {
    let (mut trades, mut other_cycles, mut open) = (0, 0, 0);
    for seed in 0..120 {
        let mut world = World::new(seed, 0);
        let (mut state, mut model) = (State::genesis(&world.genesis), Model::new(&world.genesis));
        for first in [0, 0, 5, 5, 1 << 40, 1 << 40] {
            let batches = world.numbered(first, 40);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}");
            assert_eq!(state.root(), model.root(), "seed {seed}");
            trades += executed.results.iter().filter(|one| !one.numbers.is_empty()).count();
            other_cycles +=
                executed.dropped.iter().filter(|one| one.1 == DropReason::OtherCycle).count();
            open += state.venues()[0].open.len();

            let (root, manifest) = (state.root(), state.begin_snapshot());
            let mut restore = Restore::new(&world.genesis, root, &manifest).unwrap();
            while let Some((index, piece)) = state.next_piece() {
                restore.add(index, &piece).unwrap();
            }
            state = restore.finish().unwrap();
        }
    }
    assert!(trades.min(other_cycles).min(open) > 100, "{trades}, {other_cycles}, {open}");
}
