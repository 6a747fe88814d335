//! Runs blocks, and hashes the state on many threads.

mod amendments;
mod stats;
mod textbook;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tidewater_ledger::{Block, Cursor, Executed, Hasher, State, rules};
use tidewater_types::Digest;

use crate::amendments::{Amendments, ProfileVersions};
pub use crate::stats::Stats;
use crate::textbook::Textbook;

/// Runs blocks. Its results never depend on its number of threads.
pub struct Executor {
    pool: Option<ThreadPool>,
    amendments: Amendments,
    stats: Stats,
}

impl Executor {
    /// An executor on `threads` threads. With one, it works on its caller's.
    pub fn new(threads: usize) -> Self {
        let pool = (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build());
        Self {
            pool: pool.and_then(Result::ok),
            amendments: Amendments::default(),
            stats: Stats::default(),
        }
    }

    /// Runs `block` on `state`.
    pub fn execute(&mut self, state: &mut State, block: Block<'_>) -> Executed {
        let (batches, mut executed) = state.admit(block);
        self.amendments.run(state, &batches, &mut executed);
        let (balances, latest) = state.accounts_mut();
        let profiles = ProfileVersions { latest, amendments: &self.amendments };
        let transactions = Cursor::new(&batches);
        let textbook = Textbook::new(transactions.clone(), balances, profiles);
        match &self.pool {
            Some(pool) => drop(pool.broadcast(|_| textbook.work())),
            None => textbook.work(),
        }
        let finished = textbook.finish();
        let mut balances = balances.whole();
        for (place, outcome, executions) in finished {
            let (_, transaction) = transactions.at(place);
            rules::for_each_movement(transaction, &outcome, |account, by| {
                balances.add(account, by)
            });
            if !transaction.is_amendment() {
                *executed.outcome_mut(place) = outcome;
            }
            self.stats.transactions += 1;
            self.stats.executions += u64::from(executions);
            self.stats.max_executions = self.stats.max_executions.max(executions);
        }
        executed
    }

    /// Counts over every block so far.
    pub fn stats(&self) -> Stats {
        self.stats
    }

    /// The state root.
    pub fn root(&mut self, state: &mut State) -> Digest {
        let Some(pool) = &self.pool else { return state.root() };
        state.root_with(|balances| {
            let shards_each = balances.shard_count().div_ceil(pool.current_num_threads()).max(1);
            let mut partitions: Vec<_> = balances.partitions(shards_each).collect();
            pool.install(|| partitions.par_iter_mut().for_each(|p| p.rehash(Hasher::fastest())));
        })
    }
}
