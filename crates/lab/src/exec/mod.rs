//! `exec`: runs a trace from memory through the serial reference and the parallel executor,
//! compares every outcome and root, and times both.

mod blocks;

use std::collections::VecDeque;
use std::hint::black_box;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use cpu_time::{ProcessTime, ThreadTime};
use serde::Serialize;
use tidewater_executor::Executor;
use tidewater_ledger::{Block, Executed, State, reference};
use tidewater_types::{
    Batch, Chain, Digest, HeightRecord, Outline, Position, SecretKey, Timestamp, UnpackedAllowance,
};
use tidewater_workload::Workload;
use tidewater_workload::netting::{Netting, Shares};

/// Which workload to execute, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The workload's folder.
    pub dir: PathBuf,
    /// The executor's threads. The reference always has one.
    #[arg(long)]
    pub threads: NonZero<usize>,
    /// Transactions in a block.
    #[arg(long, default_value = "5000")]
    pub block: NonZero<usize>,
    /// An untimed pause before each block, in which workers fall asleep as they do in a validator.
    #[arg(long, default_value_t = 0)]
    pub pause_ms: u64,
}

/// What one side took for each transaction.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cost {
    /// Wall time of execution, with its undo log.
    pub execute_ns: f64,
    /// Wall time of the state root and of a header's other digests, which are taken after every block.
    pub root_ns: f64,
    /// Wall time to make the venues' views, on a private chain.
    pub views_ns: f64,
    /// CPU time of both, on all threads.
    pub cpu_ns: f64,
}

/// The result of a comparison.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Report {
    /// How many transactions committed, with each trade of a `net` as one.
    pub transactions: u64,
    /// How many of the trades settled.
    #[serde(flatten)]
    pub shares: Shares,
    /// The serial reference.
    pub serial: Cost,
    /// The parallel executor.
    pub parallel: Cost,
    /// How often the executor ran a transaction, on average.
    pub executions_per_tx: f64,
    /// The most that it ran any one.
    pub max_executions: u32,
    /// The share of transactions whose last run had no other beside it.
    pub serial_finish_share: f64,
    /// Whether every block's outcomes, effects, drops and root were the same on both sides.
    pub equal: bool,
}

/// Runs the comparison and prints its report. Returns whether the two sides agreed.
pub fn exec(options: &Options) -> Result<bool> {
    let report = compare(options)?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(report.equal)
}

/// Runs the whole trace on one side and then on the other, each from its own genesis.
pub fn compare(options: &Options) -> Result<Report> {
    let workload = Workload::open(&options.dir)?;
    let key = SecretKey::from_seed([1; 32]);
    let chain = Chain::new(workload.offline_genesis(&key))?;
    let blocks = blocks::cut(&workload.trace()?, options.block.get(), &chain, &key)?;
    let run =
        Run { chain: &chain, blocks: &blocks, pause: Duration::from_millis(options.pause_ms) };

    // Keeping a copy lets the reference reuse its buffers, as the executor will.
    let mut expected = Vec::new();
    let serial = run.time(&mut Reference, |executed, root| expected.push((executed.clone(), root)));

    let mut executor = Executor::new(options.threads.get());
    let (mut expected, mut equal) = (expected.iter().enumerate(), true);
    let parallel = run.time(&mut executor, |executed, root| {
        let (block, expected) = expected.next().expect("both sides run every block");
        if equal && (executed, root) != (&expected.0, expected.1) {
            eprintln!("the executor differs from the reference, first in block {block}");
            equal = false;
        }
    });

    let stats = executor.stats();
    let share = |count: u64| round(count as f64 / stats.transactions.max(1) as f64, 4);
    Ok(Report {
        transactions: stats.transactions,
        shares: run.netting().shares(0),
        serial,
        parallel,
        executions_per_tx: share(stats.executions),
        max_executions: stats.max_executions,
        serial_finish_share: share(stats.finished_serially),
        equal,
    })
}

trait Side {
    fn execute(&mut self, state: &mut State, block: Block<'_>) -> Executed;
    fn root(&mut self, state: &mut State) -> Digest;
}

struct Reference;

impl Side for Reference {
    fn execute(&mut self, state: &mut State, block: Block<'_>) -> Executed {
        reference::execute(state, block)
    }

    fn root(&mut self, state: &mut State) -> Digest {
        state.root()
    }
}

impl Side for Executor {
    fn execute(&mut self, state: &mut State, block: Block<'_>) -> Executed {
        Executor::execute(self, state, block)
    }

    fn root(&mut self, state: &mut State) -> Digest {
        Executor::root(self, state)
    }
}

struct Run<'a> {
    chain: &'a Chain,
    blocks: &'a [Vec<Batch>],
    pause: Duration,
}

impl Run<'_> {
    /// Runs every block once more, if any has a `net`, to compare that with gross settlement.
    fn netting(&self) -> Netting {
        let mut netting = Netting::default();
        if self.blocks.iter().flatten().any(Batch::is_net) {
            let [mut before, mut after] = [(); 2].map(|()| State::genesis(self.chain.genesis()));
            for batches in self.blocks {
                let block =
                    Block { time: Timestamp(0).into(), first_position: Position(0), batches };
                netting.add(&before, batches, &reference::execute(&mut after, block).results);
                reference::execute(&mut before, block);
            }
        }
        netting
    }

    /// Runs every block. What `inspect` does with each result is not counted.
    fn time(&self, side: &mut impl Side, mut inspect: impl FnMut(&Executed, Digest)) -> Cost {
        let mut state = State::genesis(self.chain.genesis());
        let [mut execution, mut hashing, mut viewing, mut uncounted] = [Duration::ZERO; 4];
        let (mut position, mut items) = (Position(0), 0);
        let cpu = ProcessTime::now();
        let mut arrived = VecDeque::new();
        for number in 0..self.blocks.len() {
            if arrived.is_empty() {
                let aside = ThreadTime::now();
                arrived = arrive(&self.blocks[number..]);
                uncounted += aside.elapsed();
            }
            let batches = &arrived.pop_front().expect("at least one block arrives");
            let block = Block { time: Timestamp(0).into(), first_position: position, batches };
            let start = Instant::now();
            let (executed, undo) = state.with_undo(|state| side.execute(state, block));
            let middle = Instant::now();
            let root = side.root(&mut state);
            let last = Instant::now();
            let secrets = state.secrets(batches, &executed.results, &[]);
            let views_took = last.elapsed();
            let results = HeightRecord::tree_of(&executed.results, secrets.as_ref()).root();
            let body = Outline::body(&Bytes::new(), batches, &executed.results);
            black_box((undo, results, Batch::order_digest(batches), Outline::of(&body).digest()));
            drop((body, state.tariff_change()));
            hashing += middle.elapsed() - views_took;
            execution += middle - start;
            viewing += views_took;

            let aside = ThreadTime::now();
            position = executed.results.iter().fold(position, |at, r| at + r.outcomes.len() as u64);
            items += executed.results.iter().map(|one| one.outcomes.items().len()).sum::<usize>();
            inspect(&executed, root);
            std::thread::sleep(self.pause);
            uncounted += aside.elapsed();
        }
        let each = |time: Duration| round(time.as_nanos() as f64 / items.max(1) as f64, 1);
        let cpu_ns = each(cpu.elapsed().saturating_sub(uncounted));
        Cost {
            execute_ns: each(execution),
            root_ns: each(hashing),
            views_ns: each(viewing),
            cpu_ns,
        }
    }
}

/// The first few of `blocks`, as they are once a validator has checked them: decoded, and too many
/// to be in any cache.
fn arrive(blocks: &[Vec<Batch>]) -> VecDeque<Vec<Batch>> {
    const TRANSACTIONS: usize = 500_000;
    let (allowance, mut arrived) = (UnpackedAllowance::new(usize::MAX), 0);
    let check = |batch: &Batch| {
        Batch::parse_keeping(batch.bytes().clone(), Some(&allowance)).expect("it is a batch")
    };
    let few = blocks.iter().take_while(|block| {
        let has_room = arrived < TRANSACTIONS;
        arrived += block.iter().map(Batch::item_count).sum::<usize>();
        has_room
    });
    few.map(|block| block.iter().map(check).collect()).collect()
}

fn round(value: f64, decimals: i32) -> f64 {
    let scale = 10f64.powi(decimals);
    (value * scale).round() / scale
}
