//! What a setback costs, what a suspension costs everyone else's payments, and what decrees cost as
//! the assets grow.
//!
//! `cargo run --release -p tidewater-executor --example council_costs`

#[path = "../../ledger/tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use common::council::{approved, carried, decree, with_council};
use common::{batch, block, genesis, range, terms};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_executor::Executor;
use tidewater_ledger::{Block, State, rules};
use tidewater_types::{
    AccountId, NewAsset, Order, Outcome, Pledge, Posting, Restriction, Suspension, Time,
    Transaction, VenueId,
};

const ACCOUNTS: u32 = 200_000;
const BLOCKS: u64 = 400;

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times[times.len() / 2]
}

/// How long a height takes that has one decree, which passes.
fn pass(state: &mut State, orders: Vec<Order>) -> Duration {
    let council = state.council().unwrap();
    let signed = approved(decree(council, orders, || unreachable!()), council);
    let (height, mut executor) = ([carried(0, !council.serial, signed)], Executor::new(1));
    let start = Instant::now();
    let results = executor.execute(state, block(&height)).results;
    let time = start.elapsed();
    assert_eq!(results[0].outcomes.get(0).unwrap().code(), "ok");
    time
}

/// The same blocks run on each state in turn, so that a busy machine slows all alike. The accounts
/// fit the cache, which hides nothing behind misses.
fn payments() {
    let released = genesis(2, 1, 0, vec![range(ACCOUNTS, 0, 0, 1 << 36)]);
    let governed = with_council(released.clone());
    let mut states = [&released, &governed, &governed].map(State::genesis);
    pass(&mut states[2], vec![Order::Suspend(Suspension::blocking(VenueId(1)))]);
    let (mut random, mut executor) = (ChaCha8Rng::seed_from_u64(1), Executor::new(1));
    let mut times = [const { Vec::new() }; 3];
    for number in 0..BLOCKS {
        let mut settle = |_| {
            let posting = |nth| Posting {
                account: AccountId(4 * random.random_range(0..ACCOUNTS / 4) + nth),
                delta: if nth % 2 == 0 { -7 } else { 7 },
            };
            Transaction::Settle((0..2 + 2 * (number as u32 % 2)).map(posting).collect())
        };
        let height = [batch(terms(0, 1000 * number), &Vec::from_iter((0..1000).map(&mut settle)))];
        for at in (0..3).map(|turn| (turn + number as usize) % 3) {
            let start = Instant::now();
            let results = executor.execute(&mut states[at], block(&height)).results;
            times[at].push(start.elapsed());
            assert!(results[0].outcomes.iter().all(|outcome| outcome == Outcome::Ok));
        }
    }
    let names = ["no council", "nobody suspended", "another venue suspended"];
    for (name, times) in names.into_iter().zip(times) {
        let pairs = times.chunks(2).map(|pair| pair.iter().sum::<Duration>()).collect();
        println!("{name:24} {:6.1} ns a payment", median(pairs).as_nanos() as f64 / 2000.0);
    }
}

fn decrees() {
    for assets in [2, 1000, 60_000] {
        let mut state = State::genesis(&with_council(genesis(2, assets, 0, Vec::new())));
        let suspend = (0..9)
            .map(|_| pass(&mut state, vec![Order::Suspend(Suspension::blocking(VenueId(1)))]))
            .collect();
        let list = |number| {
            let (name, venue) = (format!("{}", 100_000 + number), VenueId(0));
            Order::List(NewAsset { name, decimals: 0, venue, supply: 1, kind: None, issuer: None })
        };
        let listing = pass(&mut state, (0..512).map(list).collect());
        println!(
            "{assets:6} assets: {:9.1?} to suspend, {listing:9.1?} to list 512",
            median(suspend)
        );
    }
}

/// 20 million accounts, each unlike its neighbours, of which one in `step` has a lapsed pledge.
fn setback(step: usize) {
    const ALL: u32 = 20_000_000;
    let mut state = State::genesis(&genesis(2, 1, 0, vec![range(ALL, 0, 0, 1)]));
    let pledged = Restriction::Pledged(Pledge::new(VenueId(1), common::NOW - 1));
    for at in 0..ALL {
        let unlike = [Restriction::None, Restriction::Debits][at as usize % 2];
        let to = if (at as usize).is_multiple_of(step) { pledged } else { unlike };
        rules::amend(&mut state, VenueId(0), Transaction::Restrict { account: AccountId(at), to });
    }
    let mut executor = Executor::new(1);
    executor.execute(&mut state, block(&[]));
    state.root();
    let (start, time) = (Instant::now(), Time { setbacks: 1, ms: common::NOW - 1 });
    state.with_undo(|state| executor.execute(state, Block { time, ..block(&[]) }));
    state.root();
    println!("a setback, with one account in {step} to clear: {:.0?}", start.elapsed());
}

fn main() {
    [20_000_000, 100_000, 1000, 2].into_iter().for_each(setback);
    payments();
    decrees();
}
