//! The executor against the serial reference: the same outcomes, effects, drops and roots.
//!
//! `TIDEWATER_BLOCKS=100000 cargo test --release -p tidewater-executor differential::` runs
//! the full set, of which the default is the first part.

use crate::common::council::{Politics, with_council};
use crate::common::{World, batch, block, genesis, range, terms};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_executor::{Executor, MAX_EXECUTIONS};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::{
    AccountId, AccountRange, Batch, Digest, Genesis, MAX_POSTINGS, Mandates, Posting, RoomChange,
    Transaction, VenueId,
};

const BLOCKS_A_SEED: u64 = 25;

struct Pair {
    executor: Executor,
    state: State,
    expected: State,
}

impl Pair {
    fn new(genesis: &Genesis, threads: usize) -> Self {
        let [state, expected] = [genesis; 2].map(State::genesis);
        Self { executor: Executor::new(threads), state, expected }
    }

    fn always_guessing(genesis: &Genesis, threads: usize) -> Self {
        Self { executor: Executor::always_guessing(threads), ..Self::new(genesis, 1) }
    }

    fn results_agree(&mut self, batches: &[Batch]) -> bool {
        self.executor.execute(&mut self.state, block(batches))
            == reference::execute(&mut self.expected, block(batches))
    }

    fn roots_agree(&mut self) -> bool {
        self.executor.root(&mut self.state) == self.expected.root()
    }
}

fn check_seed(seed: u64, world: fn(u64, u32) -> World) {
    let threads = 1 + seed as usize % 32;
    let mut world = world(seed, [0, 30, 1400][seed as usize % 3]);
    // Generated blocks conflict so often that an ordinary executor runs most of them in order.
    let new = if seed % 7 == 6 { Pair::new } else { Pair::always_guessing };
    let mut pair = new(&world.genesis, threads);
    assert_eq!(pair.state.begin_snapshot(), pair.expected.begin_snapshot());
    for number in 0..BLOCKS_A_SEED {
        let largest = *[4, 40, 40, 400, 400, 400, 2000, 6000].choose(&mut world.rng).unwrap();
        let size = world.rng.random_range(0..largest);
        assert!(pair.results_agree(&world.batches(size)), "seed {seed}, block {number}");
        // Most blocks are followed by a root, but not all, as in a replay.
        assert!(number % 7 == 3 || pair.roots_agree(), "seed {seed}, root {number}");
        if number % 8 == 2 {
            assert_eq!(pair.state.next_piece(), pair.expected.next_piece(), "seed {seed}");
        }
    }
    assert!(pair.executor.stats().max_executions <= MAX_EXECUTIONS);
}

/// Two or three threads never guess, so every large window is screened.
#[test]
fn screened_blocks_agree_under_decrees_suspensions_and_amendments() {
    for seed in 0..16 {
        let (mut world, mut politics) = (World::new(seed, 30), Politics::new(seed));
        let mut pair = Pair::new(&with_council(world.genesis.clone()), 2 + seed as usize % 2);
        for number in 0..BLOCKS_A_SEED {
            let mut batches = world.batches(3000);
            politics.meddle(&pair.state.council().unwrap().clone(), &mut batches);
            assert!(pair.results_agree(&batches), "seed {seed}, block {number}");
            assert!(pair.roots_agree(), "seed {seed}, root {number}");
        }
    }
}

/// A snapshot is under way meanwhile, and must not notice.
#[test]
fn what_any_number_of_threads_has_done_can_be_wound_back() {
    for seed in 0..8 {
        let mut world = World::with_nets(seed, 1400);
        let mut pair = Pair::always_guessing(&world.genesis, 1 + seed as usize);
        assert_eq!(pair.state.begin_snapshot(), pair.expected.begin_snapshot());
        for size in [6000, 40, 2000] {
            let (batches, root) = (world.batches(size), pair.expected.root());
            let (_, undo) = pair.state.with_undo(|it| pair.executor.execute(it, block(&batches)));
            reference::execute(&mut pair.expected, block(&batches));
            assert_eq!(pair.state.before(&[&undo], |_| ()).0, root, "seed {seed}");
            assert!(pair.roots_agree(), "seed {seed}");
        }
        assert_eq!(pair.state.next_piece(), pair.expected.next_piece(), "seed {seed}");
    }
}

#[test]
fn generated_blocks_agree_at_1_to_32_threads() {
    check_blocks(block_count(), World::of_protocol_9);
}

#[test]
fn generated_blocks_with_nets_and_lists_of_short_accounts_agree_at_1_to_32_threads() {
    check_blocks(block_count() / 3, World::with_nets);
}

#[test]
fn blocks_with_decrees_suspensions_and_changes_of_epoch_agree() {
    for seed in 0..32 {
        let (mut world, mut politics) = (World::with_nets(seed, 30), Politics::new(seed));
        let mut pair =
            Pair::always_guessing(&with_council(world.genesis.clone()), 1 + seed as usize % 8);
        for number in 0..BLOCKS_A_SEED {
            let (mut batches, council) =
                (world.batches(1500), pair.state.council().unwrap().clone());
            politics.meddle(&council, &mut batches);
            assert!(pair.results_agree(&batches), "seed {seed}, block {number}");
            let (notes, now) = politics.notes(&council);
            for state in [&mut pair.state, &mut pair.expected] {
                state.take_notes(&notes, now);
                if state.closing_decree().is_some() {
                    state.begin_epoch(Digest([number as u8; 32]));
                }
            }
            assert!(pair.roots_agree(), "seed {seed}, root {number}");
        }
    }
}

#[test]
fn redoing_blocks_from_their_results_gives_the_same_results_and_roots_and_decides_no_transfer() {
    for seed in 0..24 {
        let (mut world, mut politics) = (World::with_nets(seed, 30), Politics::new(seed));
        let genesis = Genesis { private: seed % 2 == 1, ..with_council(world.genesis.clone()) };
        let Pair { mut executor, mut state, mut expected } = Pair::new(&genesis, 1);
        for number in 0..BLOCKS_A_SEED {
            let (mut batches, council) = (world.batches(1500), state.council().unwrap().clone());
            politics.meddle(&council, &mut batches);
            let executed = reference::execute(&mut expected, block(&batches));
            let redone = executor.redo(&mut state, block(&batches), &executed.results);
            assert!(redone == executed, "seed {seed}, block {number}");
            let (notes, now) = politics.notes(&council);
            for state in [&mut state, &mut expected] {
                state.take_notes(&notes, now);
                if state.closing_decree().is_some() {
                    state.begin_epoch(Digest([number as u8; 32]));
                }
            }
            assert_eq!(executor.root(&mut state), expected.root(), "seed {seed}, root {number}");
        }
    }
    let genesis = genesis(1, 1, 0, vec![range(2, 0, 0, 5)]);
    let postings = [(0, -3), (1, 3)].map(|(at, delta)| Posting { account: AccountId(at), delta });
    let batches = [batch(terms(0, 0), &vec![Transaction::Settle(postings.into()); 2])];
    let Pair { mut executor, mut state, mut expected } = Pair::new(&genesis, 1);
    let results = reference::execute(&mut expected, block(&batches)).results;
    executor.redo(&mut state, block(&batches), &results);
    assert_eq!((state.root(), executor.stats().finished_serially), (expected.root(), 0));
}

#[test]
fn generated_blocks_of_a_private_chain_agree_at_1_to_32_threads() {
    check_blocks(block_count() / 6, |seed, padding| {
        let mut world = World::with_nets(seed, padding);
        world.genesis.private = true;
        world
    });
}

#[test]
fn generated_blocks_of_protocol_12_agree_at_1_to_32_threads() {
    check_blocks(block_count() / 6, |seed, padding| {
        let mut world = World::with_nets(seed, padding);
        world.genesis.protocol_version = 12;
        world
    });
}

#[test]
fn generated_blocks_of_a_private_chain_of_protocol_12_agree_at_1_to_32_threads() {
    check_blocks(block_count() / 12, |seed, padding| {
        let mut world = World::with_nets(seed, padding);
        (world.genesis.private, world.genesis.protocol_version) = (true, 12);
        world
    });
}

fn block_count() -> u64 {
    std::env::var("TIDEWATER_BLOCKS").map_or(4800, |blocks| blocks.parse().unwrap())
}

fn check_blocks(blocks: u64, world: fn(u64, u32) -> World) {
    let testers = std::thread::available_parallelism().unwrap().get().div_ceil(4);
    std::thread::scope(|scope| {
        for first in 0..testers as u64 {
            scope.spawn(move || {
                (first..blocks / BLOCKS_A_SEED)
                    .step_by(testers)
                    .for_each(|seed| check_seed(seed, world))
            });
        }
    });
}

#[test]
fn a_block_of_many_stretches_gives_what_its_batches_give_one_at_a_time() {
    let mut world = World::new(1, 30);
    let batches: Vec<_> = (0..40).flat_map(|_| world.batches(5000)).collect();
    let mut pair = Pair::new(&world.genesis, 4);
    let mut results = pair.executor.execute(&mut pair.state, block(&batches)).results.into_iter();
    let mut first_position = block(&[]).first_position;
    for one in batches.chunks(1) {
        let alone = reference::execute(&mut pair.expected, Block { first_position, ..block(one) });
        for expected in alone.results {
            first_position = first_position + expected.outcomes.len() as u64;
            assert_eq!(results.next(), Some(expected));
        }
    }
    assert!(results.next().is_none() && pair.roots_agree());
}

fn pay(from: u32, to: u32, amount: i64) -> [Posting; 2] {
    [(from, -amount), (to, amount)].map(|(id, delta)| Posting { account: AccountId(id), delta })
}

fn batches(first_nonce: usize, transactions: &[Transaction]) -> Vec<Batch> {
    let nonces = (first_nonce as u64..).step_by(1000);
    transactions.chunks(1000).zip(nonces).map(|(txs, at)| batch(terms(0, at), txs)).collect()
}

#[test]
fn a_rich_hot_account_causes_no_second_execution() {
    let genesis = genesis(1, 1, 0, vec![range(1, 0, 0, 1 << 40), range(50_000, 0, 0, 9)]);
    let payment = |n: u32| if n.is_multiple_of(2) { pay(0, 9 * n, 5) } else { pay(9 * n, 0, 5) };
    let payments: Vec<_> = (1..5000).map(|n| Transaction::Settle(payment(n).into())).collect();
    let mut pair = Pair::new(&genesis, 8);
    assert!(pair.results_agree(&batches(0, &payments)) && pair.roots_agree());
    assert_eq!(pair.executor.stats().max_executions, 1);
}

/// Two of them, which also pay each other, beside sweeps and an account that draws.
#[test]
fn busy_accounts_that_are_often_short_are_forecast_and_then_nothing_runs_twice() {
    let funded = AccountRange { funder: Some(AccountId(3)), ..range(1, 0, 0, 0) };
    let genesis = genesis(1, 1, 0, vec![range(2, 0, 0, 50), funded, range(50_000, 0, 0, 1 << 30)]);
    let (mut pair, mut rng) = (Pair::new(&genesis, 8), ChaCha8Rng::seed_from_u64(0));
    let mut run = |blocks: std::ops::Range<usize>| {
        for block in blocks {
            let transaction = |_| {
                let (busy, rich) = (rng.random_range(0..3), rng.random_range(4..50_000));
                let amount = rng.random_range(1..100);
                match rng.random_range(0..10) {
                    0 => {
                        Transaction::Sweep { from: AccountId(busy), to: AccountId(3), keep: amount }
                    }
                    1 => Transaction::Settle(pay(busy, (busy + 1) % 3, amount).into()),
                    2..7 => Transaction::Settle(pay(busy, rich, amount).into()),
                    _ => Transaction::Settle(pay(rich, busy, amount).into()),
                }
            };
            let transactions = Vec::from_iter((0..5000).map(transaction));
            assert!(
                pair.results_agree(&batches(block * 5000, &transactions)) && pair.roots_agree()
            );
        }
        pair.executor.stats().finished_serially
    };
    let learning = run(0..12);
    assert!(learning > 0 && run(12..20) == learning);
}

#[test]
fn a_chain_of_payments_that_each_spend_the_last_runs_once_and_side_by_side() {
    let genesis = genesis(1, 1, 0, vec![range(1, 0, 0, 5000), range(5000, 0, 0, 0)]);
    let chain = Vec::from_iter((0..5000).map(|n| Transaction::Settle(pay(n, n + 1, 5000).into())));
    let mut pair = Pair::new(&genesis, 8);
    assert!(pair.results_agree(&batches(0, &chain)) && pair.roots_agree());
    assert_eq!(pair.state.account(AccountId(5000)).unwrap().balance, 5000);
    assert_eq!(pair.executor.stats().finished_serially, 0);
}

#[test]
fn a_chain_that_defeats_every_guess_is_finished_serially_and_guessing_then_resumes() {
    let genesis = genesis(1, 1, 0, vec![range(5001, 0, 0, 0), range(1, 0, 0, 1 << 40)]);
    let settle = |from, to| Transaction::Settle(pay(from, to, 1).into());
    let unfunded = Vec::from_iter((0..5000).map(|n| settle(n, n + 1)));
    let spread = Vec::from_iter((0..5000).map(|n| settle(5001, n)));
    let (mut pair, mut nonces) = (Pair::new(&genesis, 8), (0..).step_by(5000));
    let mut repeat = |transactions: &[Transaction], blocks| {
        for nonce in nonces.by_ref().take(blocks) {
            assert!(pair.results_agree(&batches(nonce, transactions)) && pair.roots_agree());
        }
        pair.executor.stats()
    };
    let hostile = repeat(&unfunded, 60);
    assert!(hostile.executions < hostile.transactions * 6 / 5, "{hostile:?}");
    let (recovered, later) = (repeat(&spread, 60), repeat(&spread, 1));
    assert_eq!(later.finished_serially, recovered.finished_serially);
}

/// Generated blocks conflict so often that repair gives up on most windows. Here a few poor accounts
/// hide among rich ones, so that corrections cross runs and partitions. There
/// are enough accounts for the top of the tree to be hashed in several spans.
#[test]
fn rare_conflicts_in_long_windows_are_repaired() {
    const POOR: u32 = 12;
    const STRIDE: u32 = 300_000;
    let pair_of_ranges = || [range(1, 0, 0, 40), range(STRIDE - 1, 0, 0, 1 << 20)];
    let genesis = genesis(1, 1, 0, (0..POOR).flat_map(|_| pair_of_ranges()).collect());
    for threads in [2, 3, 7, 16] {
        let (mut pair, mut rng) =
            (Pair::always_guessing(&genesis, threads), ChaCha8Rng::seed_from_u64(threads as u64));
        for block in 0..10 {
            let payment = |_| {
                let (from, step) = (rng.random_range(0..POOR), rng.random_range(1..POOR));
                let offset = if rng.random_ratio(1, 25) { 0 } else { rng.random_range(1..STRIDE) };
                let [from, to] = [from, (from + step) % POOR].map(|nth| nth * STRIDE + offset);
                Transaction::Settle(pay(from, to, rng.random_range(1..30)).into())
            };
            let payments: Vec<_> = (0..10_000).map(payment).collect();
            assert!(pair.results_agree(&batches(block * 10_000, &payments)) && pair.roots_agree());
        }
        let repaired = pair.executor.stats().finished_serially;
        assert!((500..4000).contains(&repaired), "{repaired} at {threads} threads");
    }
}

/// Every guess sees the whole room, so each of these would pass by itself.
#[test]
fn debits_that_race_for_one_room_get_just_that_room_at_any_number_of_threads() {
    let vault = AccountRange { mandates: Some(Mandates::All), ..range(1, 0, 1, 1 << 40) };
    let genesis = genesis(2, 1, 1, vec![vault, range(50_000, 0, 0, 0)]);
    let meter = AccountId(50_001);
    let cap = Transaction::Cap { account: AccountId(0), venue: VenueId(0) };
    let grant = batch(terms(1, 0), &[cap, Transaction::Room(RoomChange::set(meter, 4990))]);
    let debits: Vec<_> = (1..=5000).map(|n| Transaction::Settle(pay(0, 9 * n, 1).into())).collect();
    let block = [vec![grant], batches(0, &debits)].concat();
    for threads in [1, 2, 8, 32] {
        let mut pair = Pair::always_guessing(&genesis, threads);
        assert!(pair.results_agree(&block) && pair.roots_agree());
        let holds = |number| pair.state.account(number).unwrap().balance;
        assert_eq!([AccountId(0), meter].map(holds), [(1 << 40) - 4990, 0]);
    }
}

#[test]
fn the_largest_settle_can_run_again_and_draw_for_every_debit() {
    let half = MAX_POSTINGS as u32 / 2;
    let funded = AccountRange { funder: Some(AccountId(1)), ..range(2 * half, 0, 0, 0) };
    let genesis = genesis(1, 1, 0, vec![range(1, 0, 0, 1 << 20), range(1, 0, 0, 0), funded]);
    let net = (0..half).flat_map(|n| pay(2 + n, 2 + half + n, 3)).collect();
    // No guess foresees what a sweep brings.
    let keep = (1 << 20) - 3 * i64::from(half);
    let fund = Transaction::Sweep { from: AccountId(0), to: AccountId(1), keep };
    let transactions = [fund, Transaction::Settle(net)];
    let mut pair = Pair::always_guessing(&genesis, 4);
    assert!(pair.results_agree(&batches(0, &transactions)) && pair.roots_agree());
    assert_eq!(pair.state.account(AccountId(1)).unwrap().balance, 0);
    assert_eq!(pair.executor.stats().max_executions, 2);
}

/// No outcome shows how much room a draw has spent, so a wrong guess of it shows only in the roots.
#[test]
fn draws_that_spend_their_actors_room_agree_at_any_number_of_threads() {
    for (seed, threads, funders) in [(0, 1, 4), (1, 4, 4), (2, 4, 400), (3, 8, 40), (4, 8, 4000)] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mandated = AccountRange { mandates: Some(Mandates::All), ..range(funders, 0, 0, 500) };
        let trading = (0..funders).map(|funder| AccountRange {
            count: 1,
            balance: 0,
            funder: Some(AccountId(funder)),
            ..mandated.clone()
        });
        let accounts = [mandated.clone()].into_iter().chain(trading).collect::<Vec<_>>();
        let accounts = [accounts, vec![range(64, 0, 1, 1 << 40)]].concat();
        let mut pair = Pair::always_guessing(&genesis(2, 1, 1 << 20, accounts), threads);
        let mut nonces = (0..).step_by(1000);
        let mut send = |venue, lines: Vec<Transaction>| {
            let sign = |lines| batch(terms(venue, nonces.next().unwrap()), lines);
            assert!(pair.results_agree(&Vec::from_iter(lines.chunks(1000).map(sign))));
            assert!(pair.roots_agree(), "seed {seed}");
        };
        let cap = |account| Transaction::Cap { account: AccountId(account), venue: VenueId(1) };
        send(0, (0..funders).map(cap).collect());
        for _ in 0..6 {
            let line = |_| {
                let funder = rng.random_range(0..funders);
                let (trading, own) = (funders + funder, 2 * funders + rng.random_range(0..64));
                let ways = [(own, funder), (trading, own), (funder, own), (trading, funder)];
                let (&(from, to), amount) =
                    (ways.choose(&mut rng).unwrap(), rng.random_range(1..90));
                let posting = |(account, delta)| Posting { account: AccountId(account), delta };
                Transaction::Settle([(from, -amount), (to, amount)].map(posting).into())
            };
            send(1, (0..3000).map(line).collect());
        }
    }
}
