//! How much work the executor has done twice, or on one thread.

/// Counts over every block that an executor has run.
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

    /// Counts transfers that ran alone, of which `again` had already run on a guess.
    pub(crate) fn count_serial(&mut self, transfers: usize, again: usize) {
        self.finished_serially += transfers as u64;
        self.executions += again as u64;
        if again > 0 {
            self.max_executions = crate::MAX_EXECUTIONS;
        }
    }
}
