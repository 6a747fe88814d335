//! Runs blocks, and hashes the state on many threads.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tidewater_ledger::{Block, Executed, Hasher, State, reference};
use tidewater_types::Digest;

/// Runs blocks. Its results never depend on its number of threads.
pub struct Executor {
    pool: Option<ThreadPool>,
}

impl Executor {
    /// An executor on `threads` threads. With one, it works on its caller's.
    pub fn new(threads: usize) -> Self {
        let pool = (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build());
        Self { pool: pool.and_then(Result::ok) }
    }

    /// Runs `block` on `state`.
    pub fn execute(&mut self, state: &mut State, block: Block<'_>) -> Executed {
        reference::execute(state, block)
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
