//! The reference against a model that follows `docs/ledger.md` word by word, with no thought of
//! speed, and the incremental root against one built from nothing by `docs/state-tree.md`.

#[path = "../common/mod.rs"]
mod common;
mod council;
mod model;
mod root;

use std::collections::BTreeSet;

use common::council::{Politics, with_council};
use common::{World, block};
use model::Model;
use rand::RngExt;
use tidewater_ledger::{Hasher, OneThread, Partitioning, Restore, State, reference};
use tidewater_types::{AccountId, Outcome, Wire};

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
fn so_it_does_with_a_council_across_epochs_and_checkpoints() {
    let (mut seen, mut carried_out) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..60 {
        let (mut world, mut politics) = (World::new(seed, 10), Politics::new(seed));
        let genesis = with_council(world.genesis.clone());
        let (mut state, mut model) = (State::genesis(&genesis), Model::new(&genesis));
        for height in 1..=40 {
            let mut batches = world.batches(60);
            politics.meddle(state.council(), &mut batches);
            let executed = reference::execute(&mut state, block(&batches));
            assert_eq!(executed, model.execute(&batches), "seed {seed}, height {height}");
            seen.extend(
                executed.results.iter().flat_map(|it| it.outcomes.iter()).map(|it| it.code()),
            );
            assert_eq!(**state.council(), model.council, "seed {seed}, height {height}");
            assert_eq!(state.root(), model.root(), "seed {seed}, height {height}");

            if height % 7 == 0 {
                let mut restore =
                    Restore::new(&genesis, state.root(), &state.begin_snapshot()).unwrap();
                while let Some((index, piece)) = state.next_piece() {
                    restore.add(index, &piece).unwrap();
                }
                state = restore.finish().unwrap();
            }
            if let Some(last) = politics.close(state.council()) {
                let orders = &state.council().pending(last.height.0).unwrap().decree.orders;
                carried_out.extend(orders.iter().map(|order| order.encode()[0]));
                assert!(state.follow(&last));
                model.begin_epoch(&last);
            }
        }
    }
    assert_eq!(seen.len(), 17, "not every outcome came up: {seen:?}");
    assert_eq!(carried_out.len(), 11, "not every kind of order came up: {carried_out:?}");
}
