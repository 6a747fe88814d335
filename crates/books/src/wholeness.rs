//! Noticing books that have their last height and lack some of its rows.
//!
//! No commit leaves them so, but a restore can: `pg_restore` fills one table at a time, and SQLite
//! lays a dead indexer's log over whatever file it finds.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_client::for_each_movement;
use tidewater_types::{CertifiedHeader, Chain, Epoch, Order, Outcome, Transaction};

use crate::database::Database;
use crate::{Error, Referenced, schema};

/// Each table that answers rest on, with its key.
const KEYS: [(&str, &[&str]); 14] = [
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
    ("failed_trades", &["period", "account", "position"]),
    ("withheld_accounts", &["position", "trade", "account"]),
];

/// An expression for the highest key of each of those, with spaces between them. Version 3 lacks the last two.
fn last_rows(version: u64) -> String {
    let last = |(table, key): (&str, &[&str])| {
        let (text, order) = (key.join(" || '.' || "), key.join(" DESC, "));
        format!("COALESCE((SELECT {text} || '' FROM {table} ORDER BY {order} DESC LIMIT 1), '-')")
    };
    KEYS.map(last)[..KEYS.len() - if version == 3 { 2 } else { 0 }].join(" || ' ' || ")
}

/// Ends every transaction that adds or removes rows.
pub(crate) fn note_last_rows(database: &mut dyn Database) -> Result<(), Error> {
    database.run(&format!("UPDATE books SET last_rows = {}", last_rows(schema::VERSION)))
}

/// Fails unless each table ends where the last commit left it. That takes one lookup in each.
pub(crate) fn check_last_rows(database: &mut dyn Database, version: u64) -> Result<(), Error> {
    let rows =
        database.all(&format!("SELECT last_rows, {} FROM books", last_rows(version)), &[])?;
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

/// Books of version 2 note no last rows. So this fails if a table is empty, and the others show
/// that it cannot be.
pub(crate) fn check_empty_tables(database: &mut dyn Database) -> Result<(), Error> {
    type Evidence<'a> = &'a dyn Fn(&mut dyn Database) -> Result<bool, Error>;
    let needs_rows: [(&str, Evidence); 10] = [
        ("periods", &|_| Ok(true)),
        ("heights", &|_| Ok(true)),
        ("assets", &|it| has_rows(it, "accounts")),
        ("accounts", &|it| Ok(has_rows(it, "entries")? || has_rows(it, "brought_forward")?)),
        ("transactions", &|it| has_rows(it, "entries")),
        ("entries", &has_movements),
        ("brought_forward", &has_opening_balances),
        ("trades", &has_nets),
        ("asset_kinds", &has_decreed_kinds),
        ("hand_overs", &has_later_epochs),
    ];
    for (table, evidence) in needs_rows {
        if schema::is_later_table(table) && !database.has_table(table)? {
            continue;
        }
        // In this order, since an earlier release's indexer may be adding rows.
        if !has_rows(database, table)? && evidence(database)? && !has_rows(database, table)? {
            return Err(Error::Damaged(format!("the table `{table}` is empty")));
        }
    }
    Ok(())
}

/// The same for the kinds in the genesis, which only the indexer has.
pub(crate) fn check_first_kinds(database: &mut dyn Database, chain: &Chain) -> Result<(), Error> {
    let has_kinds = chain.genesis().assets.iter().any(|asset| asset.kind.is_some());
    if has_kinds && !has_rows(database, "asset_kinds")? {
        return Err(Error::Damaged("the table `asset_kinds` is empty".into()));
    }
    Ok(())
}

fn has_later_epochs(database: &mut dyn Database) -> Result<bool, Error> {
    if !database.has_table("last_certified")? {
        return Ok(false);
    }
    let last = database.one("SELECT certified FROM last_certified", &[])?;
    let last = last.and_then(|row| serde_json::from_str::<CertifiedHeader>(row[0].text()).ok());
    Ok(last.is_some_and(|last| last.header.epoch() > Epoch(0)))
}

/// Whether a decree has listed an asset, or set one's kind.
fn has_decreed_kinds(database: &mut dyn Database) -> Result<bool, Error> {
    const DECREES: &str = r#"SELECT position, height, timestamp, venue, nonce, body, effects, cosigners
        FROM transactions WHERE body LIKE '{"decree"%'"#;
    let sets_a_kind = |order: &Order| matches!(order, Order::Asset { .. } | Order::List { .. });
    for row in database.all(DECREES, &[])? {
        let found = Referenced::decode(&row)?;
        if !matches!(found.outcome, Outcome::Failed(_))
            && let Some(Transaction::Decree(decree)) = found.transaction
            && decree.orders.iter().any(sets_a_kind)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_rows(database: &mut dyn Database, table: &str) -> Result<bool, Error> {
    Ok(database.one(&format!("SELECT CAST(1 AS BIGINT) FROM {table} LIMIT 1"), &[])?.is_some())
}

/// Whether there is a net of which the books keep every trade.
fn has_nets(database: &mut dyn Database) -> Result<bool, Error> {
    const ANY: &str = r#"SELECT position FROM books b, transactions t
        WHERE body LIKE '{"net"%' AND t.venue = COALESCE(b.venue, t.venue) LIMIT 1"#;
    const MOVED: &str = "SELECT trade FROM entries WHERE trade IS NOT NULL LIMIT 1";
    Ok(database.one(ANY, &[])?.or(database.one(MOVED, &[])?).is_some())
}

/// Whether a transaction moved the balance of an account that is kept.
fn has_movements(database: &mut dyn Database) -> Result<bool, Error> {
    const ALL: &str = "SELECT position, height, timestamp, venue, nonce, body, effects, cosigners
        FROM transactions ORDER BY position LIMIT 100000";
    let (mut moved, mut is_kept) = (BTreeSet::new(), false);
    database.each(ALL, &[], &mut |row| {
        let found = Referenced::decode(row)?;
        if let Some(transaction) = &found.transaction {
            for_each_movement(transaction, &found.outcome, |account, _, _| {
                moved.insert(u64::from(account.0));
            });
        }
        Ok(())
    })?;
    database.each("SELECT account FROM accounts", &[], &mut |row| {
        is_kept |= moved.contains(&row[0].unsigned());
        Ok(())
    })?;
    Ok(is_kept)
}

/// Whether an account's first entries do not add up to its balance after them.
fn has_opening_balances(database: &mut dyn Database) -> Result<bool, Error> {
    const FIRST: &str = "SELECT account, amount, balance FROM entries
        WHERE period = (SELECT MIN(period) FROM entries) ORDER BY account, position";
    let mut accounts = BTreeMap::<u64, (u64, u64)>::new();
    database.each(FIRST, &[], &mut |row| {
        let (sum, balance) = accounts.entry(row[0].unsigned()).or_default();
        (*sum, *balance) = (sum.wrapping_add_signed(row[1].signed()), row[2].unsigned());
        Ok(())
    })?;
    Ok(accounts.values().any(|(sum, balance)| sum != balance))
}
