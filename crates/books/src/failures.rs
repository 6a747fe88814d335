//! The table `failed_trades`. A failure leaves no entry, so nothing else finds it by its accounts.

use tidewater_types::TransactionRef;

use crate::Error;
use crate::database::{CHUNK_ROWS, Database, row};

/// In the column `account` it stands for any, and in `trade` for none.
pub(crate) const NONE: i64 = -1;

/// Rows of one period that have not been written: each has an account, a position and a trade.
#[derive(Default)]
pub(crate) struct Failures(pub Vec<(i64, u64, i64)>);

impl Failures {
    pub fn add(&mut self, position: u64, trade: Option<u32>, asked: TransactionRef) {
        let trade = trade.map_or(NONE, i64::from);
        self.0.push((NONE, position, trade));
        asked.for_each_account(|account| self.0.push((account.0.into(), position, trade)));
    }

    pub fn write(mut self, database: &mut dyn Database, period: u64) -> Result<(), Error> {
        self.0.sort_unstable();
        self.0.dedup();
        let row = |&(account, position, trade)| row![period, account, position, trade];
        let mut chunks = self.0.chunks(CHUNK_ROWS);
        chunks.try_for_each(|it| {
            database.insert("failed_trades", &Vec::from_iter(it.iter().map(row)))
        })
    }
}
