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
