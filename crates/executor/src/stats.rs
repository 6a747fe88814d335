//! How much work the executor has done twice, or on one thread.

use tidewater_ledger::Place;

/// Counts over every block that an executor has run. Each trade of a `net` is a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Transactions that committed.
    pub transactions: u64,
    /// Times that a transaction ran.
    pub executions: u64,
    /// The most times that any one transaction ran.
    pub max_executions: u32,
    /// Transactions whose last run had no other beside it.
    pub finished_serially: u64,
}

impl Stats {
    pub(crate) fn count_block(&mut self, transactions: usize, amendments: usize) {
        self.transactions += transactions as u64;
        self.executions += transactions as u64;
        self.max_executions = self.max_executions.max(u32::from(transactions > 0));
        self.finished_serially += amendments as u64;
    }

    /// Counts transfers that ran alone, and for the first time.
    pub(crate) fn count_unguessed(&mut self, transfers: usize) {
        self.finished_serially += transfers as u64;
    }

    /// Takes out of `reruns` one window's executions after the first, each noted where it ran.
    pub(crate) fn count_reruns(&mut self, reruns: &mut Vec<Place>) {
        self.executions += reruns.len() as u64;
        reruns.sort_unstable();
        for of_one in reruns.chunk_by(Place::eq) {
            self.finished_serially += 1;
            self.max_executions = self.max_executions.max(1 + of_one.len() as u32);
        }
        reruns.clear();
    }
}
