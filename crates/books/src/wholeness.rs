//! Noticing books that have their last height and lack some of its rows.
//!
//! No commit leaves them so, but a restore can: `pg_restore` fills one table at a time, and SQLite
//! lays a dead indexer's log over whatever file it finds.

use tidewater_types::Height;

use crate::Error;
use crate::books::Summary;
use crate::database::{Database, row};

/// Each table that answers rest on, with its key.
const KEYS: [(&str, &[&str]); 12] = [
    ("assets", &["asset"]),
    ("accounts", &["account"]),
    ("asset_runs", &["first_account"]),
    ("periods", &["period"]),
    ("heights", &["height"]),
    ("transactions", &["position"]),
    ("entries", &["period", "account", "position"]),
    ("brought_forward", &["period", "account"]),
    ("trades", &["position", "trade"]),
    ("asset_kinds", &["asset", "height"]),
    ("hand_overs", &["epoch"]),
    ("given_up", &["base"]),
];

/// An expression for the highest key of each of those, with spaces between them.
fn last_rows() -> String {
    let last = |(table, key): (&str, &[&str])| {
        let (text, order) = (key.join(" || '.' || "), key.join(" DESC, "));
        format!("COALESCE((SELECT {text} || '' FROM {table} ORDER BY {order} DESC LIMIT 1), '-')")
    };
    KEYS.map(last).join(" || ' ' || ")
}

/// Ends every transaction that adds or removes rows.
pub(crate) fn note_last_rows(database: &mut dyn Database) -> Result<(), Error> {
    database.run(&format!("UPDATE books SET last_rows = {}", last_rows()))
}

/// Fails unless each table ends where the last commit left it. That takes one lookup in each.
pub(crate) fn check_last_rows(database: &mut dyn Database) -> Result<(), Error> {
    let rows = database.all(&format!("SELECT last_rows, {} FROM books", last_rows()), &[])?;
    let [row] = &rows[..] else {
        return Err(Error::Damaged(format!("the table `books` has {} rows", rows.len())));
    };
    let mut pairs = row[0].text().split(' ').zip(row[1].text().split(' '));
    match pairs.position(|(noted, found)| noted != found) {
        None => Ok(()),
        Some(at) => Err(Error::Damaged(format!(
            "the table `{}` does not end where the last commit left it",
            KEYS[at].0
        ))),
    }
}

/// Fails unless the open period has every row that was entered in it. That reads them all.
pub(crate) fn count_open_period(database: &mut dyn Database, books: &Summary) -> Result<(), Error> {
    const COUNT: &str = "SELECT (SELECT COUNT(*) FROM heights WHERE height > $1 AND height <= $2)
        + (SELECT COUNT(*) FROM transactions WHERE position >= $3 AND position < $4)
        + (SELECT COUNT(*) FROM entries WHERE period = $5 AND position < $4)";
    const TRADES: &str = "+ (SELECT COUNT(*) FROM trades WHERE position >= $3 AND position < $4)";
    let Summary { period, height, filled_rows, has_trades, .. } = *books;
    let first =
        database.one("SELECT first_height FROM periods WHERE period = $1", &row![period])?;
    let first = first.ok_or_else(|| Error::Damaged(format!("period {period} is missing")))?;
    let from = books.after(database, Height(first[0].unsigned().saturating_sub(1)))?;
    let to = books.after(database, height)?;
    let span = row![from.height.0, to.height.0, from.position.0, to.position.0, period];
    let sql = format!("{COUNT} {}", if has_trades { TRADES } else { "" });
    match database.one(&sql, &span)?.map_or(0, |row| row[0].unsigned()) {
        found if found == filled_rows => Ok(()),
        found => Err(Error::Damaged(format!("period {period} has {found} rows of {filled_rows}"))),
    }
}
