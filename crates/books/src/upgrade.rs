//! Bringing books of an earlier version up to this one.

use tidewater_types::Chain;

use crate::database::{Database, row};
use crate::failures::Failures;
use crate::notes::Notes;
use crate::referenced::{Key, read_found};
use crate::schema::{OLDEST_VERSION, counts_venues};
use crate::{Error, Referenced, wholeness};

/// Adds whatever books of this earlier version lack, within the caller's transaction.
pub(crate) fn upgrade(
    database: &mut dyn Database,
    version: u64,
    chain: &Chain,
) -> Result<(), Error> {
    if version == OLDEST_VERSION {
        upgrade_to_3(database, chain)?;
    }
    database.create_tables(include_str!("version_4.sql"))?;
    fill_failures(database)?;
    wholeness::note_last_rows(database)
}

fn upgrade_to_3(database: &mut dyn Database, chain: &Chain) -> Result<(), Error> {
    wholeness::check_empty_tables(database)?;
    for (table, schema) in [
        ("trades", include_str!("trades.sql")),
        ("hand_overs", include_str!("hand_overs.sql")),
        ("last_certified", "CREATE TABLE last_certified (certified TEXT NOT NULL)"),
    ] {
        if !database.has_table(table)? {
            database.create_tables(schema)?;
        }
    }
    wholeness::check_first_kinds(database, chain)?;
    if !counts_venues(database)? {
        database.create_tables("ALTER TABLE books ADD COLUMN venues BIGINT")?;
        let venues = chain.latest().charter().venues.len() as u64;
        database.all("UPDATE books SET venues = $1", &row![venues])?;
    }
    database.create_tables(include_str!("version_3.sql"))?;
    Notes::read(database)?.write(database)
}

/// Fills `failed_trades` from the other two, in books of an earlier version, a period at a time.
fn fill_failures(database: &mut dyn Database) -> Result<(), Error> {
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
