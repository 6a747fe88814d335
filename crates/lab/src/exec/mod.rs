//! `exec`: runs a trace from memory through the serial reference and the parallel executor,
//! compares every outcome and header, and times both. Each side runs a validator's own job for a
//! height, so it does all that the execution thread does but checkpoints.

mod blocks;

use std::collections::VecDeque;
use std::hint::black_box;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use cpu_time::{ProcessTime, ThreadTime};
use serde::Serialize;
use tidewater_executor::{Executor, Stats};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::{Batch, Chain, Position, SecretKey, Timestamp, UnpackedAllowance};
use tidewater_validator::{Computed, Execution, Job, Output};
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
    /// Wall time of the rest of a height's job: the state root, the views, and a header's other digests.
    pub root_ns: f64,
    /// What the venues' views of a private chain take on one thread, timed once more by themselves.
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
    /// Whether every block's outcomes, effects, drops and header were the same on both sides.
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
    let mut genesis = workload.offline_genesis(&key);
    // Nothing here would write a checkpoint out, and so end it.
    (genesis.protocol.checkpoint_heights, genesis.protocol.checkpoint_transactions) =
        (u64::MAX, u64::MAX);
    let chain = Arc::new(Chain::new(genesis)?);
    let blocks = blocks::cut(&workload.trace()?, options.block.get(), &chain, &key)?;
    let run =
        Run { chain: &chain, blocks: &blocks, pause: Duration::from_millis(options.pause_ms) };

    // Keeping a copy lets the reference reuse its buffers, as the executor will.
    let mut expected = Vec::new();
    let (serial, _) =
        run.time(Executor::reference(), |it| expected.push((it.executed.clone(), it.header)));

    let (mut expected, mut equal) = (expected.iter().enumerate(), true);
    let (parallel, stats) = run.time(Executor::new(options.threads.get()), |computed| {
        let (block, expected) = expected.next().expect("both sides run every block");
        if equal && (&computed.executed, computed.header) != (&expected.0, expected.1) {
            eprintln!("the executor differs from the reference, first in block {block}");
            equal = false;
        }
    });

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

struct Run<'a> {
    chain: &'a Arc<Chain>,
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
    fn time(&self, executor: Executor, mut inspect: impl FnMut(&Computed)) -> (Cost, Stats) {
        let state = State::genesis(self.chain.genesis());
        let mut execution =
            Execution::new(self.chain.clone(), 1, state, None).with_executor(executor);
        let [mut in_all, mut viewing, mut uncounted] = [Duration::ZERO; 3];
        let (cpu, mut arrived, mut items) = (ProcessTime::now(), VecDeque::new(), 0);
        for number in 0..self.blocks.len() {
            if arrived.is_empty() {
                let aside = ThreadTime::now();
                arrived = arrive(&self.blocks[number..]);
                uncounted += aside.elapsed();
            }
            let batches = arrived.pop_front().expect("at least one block arrives");
            let (job, start) = (Job::of_height(batches, execution.height()), Instant::now());
            let outputs = execution.run(job);
            in_all += start.elapsed();

            let (aside, start) = (ThreadTime::now(), Instant::now());
            let computed = outputs.iter().find_map(|output| match output {
                Output::Report(report) => report.computed(),
                Output::Checkpoint(_) => None,
            });
            let computed @ Computed { batches, executed, .. } = computed.expect("it has run");
            black_box(execution.state().secrets(batches, &executed.results, &[]));
            viewing += start.elapsed();
            items += executed.results.iter().map(|one| one.outcomes.items().len()).sum::<usize>();
            inspect(computed);
            drop(outputs);
            std::thread::sleep(self.pause);
            uncounted += aside.elapsed();
        }
        let each = |time: Duration| round(time.as_nanos() as f64 / items.max(1) as f64, 1);
        let executing = execution.executor().time_executing();
        let cost = Cost {
            execute_ns: each(executing),
            root_ns: each(in_all - executing),
            views_ns: each(viewing),
            cpu_ns: each(cpu.elapsed().saturating_sub(uncounted)),
        };
        (cost, execution.stats())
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
