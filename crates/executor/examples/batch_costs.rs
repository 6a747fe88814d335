//! What a validator's processor spends on each transaction, from a batch's bytes to a height's.
//!
//! `cargo run --release -p tidewater-executor --example batch_costs`

use std::hint::black_box;
use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_executor::Executor;
use tidewater_ledger::{Block, State};
use tidewater_types::{
    AccountId, AccountRange, AssetId, Batch, BatchTerms, Digest, HeightRecord, LedgerFile, Nonce,
    Position, Posting, SecretKey, Timestamp, Transaction, VenueId, Wire,
};

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 20_000_000;
const BLOCK_TRANSACTIONS: u64 = 5000;
const BLOCKS: u64 = 300;

/// One or two payments between any accounts, of a cent to a million.
fn settle(random: &mut ChaCha8Rng) -> Transaction {
    let (payments, stripe) = (random.random_range(1..=2), ACCOUNTS / 4);
    let payment = |at: u32| {
        let amount = 10f64.powf(random.random_range(0.0..8.0)) as i64;
        [(2 * at, -amount), (2 * at + 1, amount)].map(|(nth, delta)| Posting {
            account: AccountId(4 * random.random_range(0..stripe) + nth),
            delta,
        })
    };
    Transaction::Settle((0..payments).flat_map(payment).collect())
}

/// The median over all blocks of each step's time, in nanoseconds for each transaction.
fn costs(batch_transactions: u64) -> [f64; 4] {
    let (asset, venue, balance) = (AssetId(0), VenueId(0), 1 << 36);
    let accounts =
        vec![AccountRange { count: ACCOUNTS, asset, venue, balance, mandates: None, funder: None }];
    let ledger = LedgerFile { venues: 1, assets: vec!["USD".into()], open_quota: None, accounts };
    let genesis = ledger.test_genesis("", vec![SecretKey::from_seed([1; 32]).public()], vec![]);
    let (mut state, mut executor) = (State::genesis(&genesis), Executor::new(1));
    let (mut random, mut times) = (ChaCha8Rng::seed_from_u64(1), [const { Vec::new() }; 4]);

    for first in (0..BLOCKS).map(|block| block * BLOCK_TRANSACTIONS) {
        let write = |nonce| {
            let (chain, first_nonce, valid_until) = (Digest::default(), Nonce(nonce), Timestamp(0));
            let terms = BatchTerms {
                chain,
                venue,
                first_nonce,
                deadline: Some(valid_until.into()),
                after: None,
            };
            let transactions = Vec::from_iter((0..batch_transactions).map(|_| settle(&mut random)));
            (terms, (transactions, [0u8; 64])).encode()
        };
        let nonces = (first..first + BLOCK_TRANSACTIONS).step_by(batch_transactions as usize);
        let signed: Vec<_> = nonces.map(write).collect();

        let start = Instant::now();
        let batches = Vec::from_iter(signed.into_iter().flat_map(Batch::parse));
        let parsed = start.elapsed();
        let block =
            Block { time: Timestamp(0).into(), first_position: Position(first), batches: &batches };
        let results = executor.execute(&mut state, block).results;
        let executed = start.elapsed();
        black_box((HeightRecord::results_tree(&results), results.encode()));
        drop((results, batches));
        let recorded = start.elapsed();
        executor.root(&mut state);
        let steps = [parsed, executed - parsed, recorded - executed, recorded];
        times.iter_mut().zip(steps).for_each(|(times, step)| times.push(step));
    }
    times.map(|mut times| {
        times.sort_unstable();
        times[times.len() / 2].as_nanos() as f64 / BLOCK_TRANSACTIONS as f64
    })
}

fn main() {
    println!("in a batch    parse  execute   record      all   (ns for each transaction)");
    for size in [1000, 10, 1] {
        let [parse, execute, record, all] = costs(size);
        println!("{size:10} {parse:8.1} {execute:8.1} {record:8.1} {all:8.1}");
    }
}
