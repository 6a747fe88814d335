//! The table `failed_trades`. A failure leaves no entry, so nothing else finds it by its accounts.

use tidewater_types::TransactionRef;

use crate::database::{Database, row};
use crate::lookups::{Key, read_found};
use crate::{Error, Referenced};

/// In the column `account` it stands for any, and in `trade` for none.
pub(crate) const NONE: i64 = -1;

/// Rows of one period that have not been written: each has an account, a position and a trade.
#[derive(Default)]
pub(crate) struct Failures(Vec<(i64, u64, i64)>);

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
        let mut chunks = self.0.chunks(crate::rows::CHUNK_ROWS);
        chunks.try_for_each(|it| {
            database.insert("failed_trades", &Vec::from_iter(it.iter().map(row)))
        })
    }
}

/// Fills the table from the other two, in books of an earlier version, a period at a time.
pub(crate) fn fill(database: &mut dyn Database) -> Result<(), Error> {
    const STARTS: &str = "SELECT p.period, COALESCE(next_position, 0) FROM periods p
        LEFT JOIN heights ON height = first_height - 1 ORDER BY p.period";
    const FAILED: &str = "SELECT position, CAST(-1 AS BIGINT) FROM transactions
        WHERE position >= $1 AND position < $2 AND outcome <> 'ok' UNION ALL
        SELECT position, trade FROM trades WHERE position >= $1 AND position < $2 AND outcome <> 'ok'
        ORDER BY 1, 2";
    let starts = database.all(STARTS, &[])?;
    for (at, start) in starts.iter().enumerate() {
        let end = starts.get(at + 1).map_or(i64::MAX, |next| next[1].signed());
        let keys = database.all(FAILED, &row![start[1].signed(), end])?;
        let (keys, mut failures) =
            (Vec::from_iter(keys.iter().map(|it| Key::read(it))), Failures::default());
        for of_one in keys.chunk_by(|one, next| one.position == next.position) {
            for Referenced { position, trade, transaction, .. } in read_found(database, of_one)?.0 {
                let trade = trade.map(|it| it as u32);
                transaction.iter().for_each(|it| failures.add(position.0, trade, it.as_ref()));
            }
        }
        failures.write(database, start[0].unsigned())?;
    }
    Ok(())
}
