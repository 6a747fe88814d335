//! A state that runs blocks and takes them back, against one that never ran them.

mod common;

use common::{World, batch, block, genesis, range, terms};
use rand::RngExt;
use tidewater_ledger::{State, reference};
use tidewater_types::{AccountId, AssetId, Batch, Posting, Transaction};

fn run_and_undo(state: &mut State, batches: &[Batch], hash_between: bool) {
    let undo = state.prepare_undo(batches);
    let executed = reference::execute(state, block(batches));
    if hash_between {
        state.root();
    }
    state.undo(undo, batches, &executed);
}

#[test]
fn a_block_that_is_taken_back_leaves_no_trace_in_results_roots_or_snapshots() {
    for seed in 0..150 {
        let mut world = World::new(seed, [0, 30, 1400][seed as usize % 3]);
        let [mut state, mut expected] = [&world.genesis; 2].map(State::genesis);
        for number in 0..12 {
            if number % 6 == 0 {
                assert_eq!(state.root(), expected.root(), "seed {seed}, block {number}");
                assert_eq!(state.begin_snapshot(), expected.begin_snapshot());
            }
            // The wrong guess has some of the real block's batches, and so rivals for its nonces.
            let mut guess = world.batches(400);
            guess.extend(guess.first().cloned());
            let mut real = guess.clone();
            real.retain(|_| world.rng.random_ratio(3, 4));
            run_and_undo(&mut state, &guess, world.rng.random());
            assert!(number % 2 == 0 || state.root() == expected.root(), "seed {seed}");
            assert_eq!(state.next_piece(), expected.next_piece(), "seed {seed}, block {number}");
            let [ours, theirs] =
                [&mut state, &mut expected].map(|state| reference::execute(state, block(&real)));
            assert_eq!(ours, theirs, "seed {seed}, block {number}");
        }
    }
}

#[test]
fn accounts_opened_across_the_end_of_a_leaf_a_page_or_a_shard_are_taken_back() {
    for accounts in [0, 1, 10, 16, 1020, 1024, 4090, 4096, 16_380, 65_530, 65_536] {
        let pay = [(0, -1), (accounts + 39, 1)]
            .map(|(id, delta)| Posting { account: AccountId(id), delta });
        let mut transactions = vec![Transaction::Open { asset: AssetId(0) }; 40];
        transactions.push(Transaction::Settle(pay.into()));
        let opens = [batch(terms(0, 0), &transactions)];
        let genesis = genesis(1, 1, 40, vec![range(accounts, 0, 0, 3)]);
        let [mut state, mut expected] = [&genesis; 2].map(State::genesis);
        for hash_between in [false, true] {
            run_and_undo(&mut state, &opens, hash_between);
            assert_eq!(state.root(), expected.root(), "{accounts} accounts");
        }
        for state in [&mut state, &mut expected] {
            reference::execute(state, block(&opens));
        }
        assert_eq!(state.root(), expected.root(), "{accounts} accounts");
    }
}
