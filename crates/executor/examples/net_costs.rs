//! What the costliest nets take of a validator's processor, for each unit of their weight. A unit
//! stands for 15 ns. The same trades as plain `settle`s are beside them, and then a full height of
//! those, without and with its ration.
//!
//! `cargo run --release -p tidewater-executor --example net_costs [PART OF A ROW'S NAME]`

use std::hint::black_box;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use tidewater_executor::Executor;
use tidewater_ledger::{Block, State, rules};
use tidewater_types::protocol::{POSTING_WEIGHT, SIGNATURE_WEIGHT, TRANSACTION_WEIGHT};
use tidewater_types::*;

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The members have numbers of three bytes, the fewest for which they miss every cache. Each has a
/// funder of its own. Venue 0 nets, venue 1 keeps the members, and venue 2 their funders.
const MEMBERS: u32 = 1 << 20;
/// A member of this many lowest has a number of one byte.
const FEW: u32 = 128;
const REPEATS: usize = 9;
const LARGE: usize = 131_072;

struct Shape {
    name: &'static str,
    /// The members are among this many lowest.
    members: u32,
    postings: usize,
    lines: Lines,
}

#[derive(Clone, Copy, PartialEq)]
enum Lines {
    None,
    /// Each member has a meter, a funder, and a meter on that. Half of the funders are empty.
    Own,
    /// All draw on one funder, which covers few of them.
    Shared,
}

const SHAPES: [Shape; 8] = [
    Shape { name: "few accounts", members: FEW, postings: 4, lines: Lines::None },
    Shape { name: "scattered", members: MEMBERS, postings: 4, lines: Lines::None },
    Shape { name: "few, own lines", members: FEW, postings: 4, lines: Lines::Own },
    Shape { name: "16,384, own lines", members: 1 << 14, postings: 4, lines: Lines::Own },
    Shape { name: "scattered, own lines", members: MEMBERS, postings: 4, lines: Lines::Own },
    Shape { name: "wide, own lines", members: MEMBERS, postings: 16_384, lines: Lines::Own },
    Shape { name: "scattered, one funder", members: MEMBERS, postings: 4, lines: Lines::Shared },
    Shape { name: "wide, one funder", members: MEMBERS, postings: 16_384, lines: Lines::Shared },
];

struct Bench {
    state: State,
    executor: Executor,
    next_nonce: u64,
    random: ChaCha8Rng,
}

impl Bench {
    fn new(lines: Lines) -> Self {
        let range = |count, venue, balance| AccountRange {
            count,
            asset: AssetId(0),
            venue: VenueId(venue),
            balance,
            mandates: Some(Mandates::All),
            funder: None,
        };
        let accounts =
            vec![range(MEMBERS, 1, 0), range(MEMBERS / 2, 2, 0), range(MEMBERS / 2, 2, 10_000)];
        let (assets, open_quota) = (vec!["USD".into()], Some(MEMBERS.into()));
        let keys = vec![SecretKey::from_seed([1; 32]).public(); 3];
        let genesis =
            LedgerFile { venues: 3, assets, open_quota, accounts }.test_genesis("", keys, vec![]);
        let (state, random) = (State::genesis(&genesis), ChaCha8Rng::seed_from_u64(1));
        let mut bench = Self { state, executor: Executor::new(1), next_nonce: 0, random };
        if lines != Lines::None {
            bench.open_lines(lines);
        }
        bench
    }

    fn open_lines(&mut self, lines: Lines) {
        let mut funders = Vec::from_iter((MEMBERS..2 * MEMBERS).map(AccountId));
        funders.shuffle(&mut self.random);
        if lines == Lines::Shared {
            funders.fill(AccountId(2 * MEMBERS - 1));
        }
        let members = || (0..MEMBERS).map(AccountId);
        let link = |(account, from)| Transaction::Funder { account, from: Some(from) };
        self.run(1, &Vec::from_iter(members().zip(funders).map(link)));
        for (keeper, first) in [(1, 0), (2, MEMBERS)] {
            let (venue, meters) = (VenueId(keeper - 1), self.state.account_count());
            let cap = |n: AccountId| Transaction::Cap { account: AccountId(first + n.0), venue };
            let fill = |n: AccountId| RoomChange::set(AccountId(meters + n.0), 1 << 40);
            self.run(keeper, &Vec::from_iter(members().map(cap)));
            self.run(keeper, &Vec::from_iter(members().map(fill).map(Transaction::Room)));
        }
    }

    /// Trades among distinct members, of amounts that take one byte. All postings but one are debits.
    fn trades(&mut self, shape: &Shape, postings: usize) -> Vec<Transaction> {
        let trade = |_| {
            let members = shape.members as usize;
            let members = rand::seq::index::sample(&mut self.random, members, shape.postings);
            let posting = |member| Posting {
                account: AccountId(member as u32),
                delta: -self.random.random_range(1..20),
            };
            let mut postings = Vec::from_iter(members.into_iter().map(posting));
            postings[0].delta = -postings[1..].iter().map(|one| one.delta).sum::<i64>();
            Transaction::Settle(postings)
        };
        (0..postings / shape.postings).map(trade).collect()
    }

    fn sign(&mut self, venue: u16, transactions: &[Transaction]) -> Vec<Vec<u8>> {
        let write = |some: &[Transaction]| {
            let first_nonce = Nonce(self.next_nonce);
            self.next_nonce += some.len() as u64;
            let (chain, venue, valid_until) = (Digest::default(), VenueId(venue), Timestamp(0));
            let terms = BatchTerms {
                chain,
                venue,
                first_nonce,
                deadline: Some(valid_until.into()),
                after: None,
            };
            (terms, (some.to_vec(), [0u8; 64])).encode().to_vec()
        };
        transactions.chunks(MAX_BATCH_TRANSACTIONS).map(write).collect()
    }

    fn run(&mut self, venue: u16, transactions: &[Transaction]) -> (Duration, usize) {
        let signed = self.sign(venue, transactions);
        self.height(signed, u64::MAX)
    }

    /// The milliseconds of a full height of `settle`s, without and with its ration.
    fn full_height(&mut self, shape: &Shape) -> [f64; 2] {
        let cap = Protocol::default().height_weight;
        [u64::MAX, cap].map(|ration| {
            let (mut signed, mut all) = (Vec::new(), 0);
            while all < cap {
                let trades = self.trades(shape, MAX_NET_POSTINGS);
                for one in self.sign(0, &trades) {
                    all += weight(&Batch::parse(one.clone().into()).unwrap()) as u64;
                    signed.push(one);
                }
            }
            self.height(signed, ration).0.as_secs_f64() * 1000.0
        })
    }

    /// The time from the batches' bytes to the state root, and their weight.
    fn height(&mut self, signed: Vec<Vec<u8>>, cap: u64) -> (Duration, usize) {
        let start = cpu_time();
        let mut batches =
            Vec::from_iter(signed.into_iter().map(|one| Batch::parse(one.into()).unwrap()));
        self.state.ration(&batches, cap, Time::default()).trim(
            &mut batches,
            &self.state,
            Time::default(),
        );
        let block =
            Block { time: Timestamp(0).into(), first_position: Position(0), batches: &batches };
        let results = self.executor.execute(&mut self.state, block).results;
        black_box((HeightRecord::results_tree(&results), self.executor.root(&mut self.state)));
        (cpu_time() - start, batches.iter().map(weight).sum())
    }

    /// The median of `REPEATS` runs on new trades, in nanoseconds for each unit of weight.
    fn cost(&mut self, shape: &Shape, pack: fn(Vec<Transaction>) -> Vec<Transaction>) -> f64 {
        let mut costs = [(); REPEATS].map(|()| {
            let transactions = pack(self.trades(shape, MAX_NET_POSTINGS));
            let (time, weight) = self.run(0, &transactions);
            time.as_nanos() as f64 / weight as f64
        });
        costs.sort_by(f64::total_cmp);
        costs[REPEATS / 2]
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn weight(batch: &Batch) -> usize {
    let posting_weight = if batch.is_net() { NET_ITEM_WEIGHT } else { POSTING_WEIGHT };
    batch.bytes().len()
        + SIGNATURE_WEIGHT as usize
        + TRANSACTION_WEIGHT as usize * (batch.count() + batch.trade_count())
        + posting_weight as usize * batch.posting_count()
}

fn net_of(trades: Vec<Transaction>) -> Net {
    Vec::from_iter(trades.into_iter().map(Instruction::from)).try_into().unwrap()
}

fn main() {
    let [net, settles, large] = ["net, ns", "settles, ns", "131,072 trades, ms"];
    println!(
        "{:24} {net:>12} {settles:>12} {large:>22} {:>12} {:>12}",
        "", "height, ms", "rationed"
    );
    let wanted = std::env::args().nth(1).unwrap_or_default();
    for shape in SHAPES.iter().filter(|shape| shape.name.contains(&wanted)) {
        let mut bench = Bench::new(shape.lines);
        let net = bench.cost(shape, |trades| vec![net_of(trades).into()]);
        let settles = bench.cost(shape, |trades| trades);
        let (large, start) = (net_of(bench.trades(shape, 4 * LARGE)), cpu_time());
        black_box(rules::net(&mut bench.state, &Signers::default(), &large));
        let large = (cpu_time() - start).as_secs_f64() * 1000.0;
        let ([whole, rationed], name) = (bench.full_height(shape), shape.name);
        println!("{name:24} {net:12.1} {settles:12.1} {large:22.0} {whole:12.0} {rationed:12.0}");
    }
}
