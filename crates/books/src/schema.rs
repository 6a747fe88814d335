//! Which tables the books have, under which names, and bringing earlier versions up to this one.
//!
//! Users may add tables. So a table that came after the first release is known by its first columns,
//! and takes the prefix `tidewater_` if its name is the user's.

use tidewater_types::Chain;

use crate::database::{Database, Renamed, row};
use crate::notes::Notes;
use crate::{Error, failures, wholeness};

pub(crate) const VERSION: u64 = 4;
/// The first two releases wrote this version. Only the second's books have any [`LATER_TABLES`].
pub(crate) const OLDEST_VERSION: u64 = 2;

const LATER_TABLES: [(&str, &str); 9] = [
    ("trades", "position trade period reference outcome"),
    ("asset_kinds", "asset height kind"),
    ("hand_overs", "epoch base hand_over"),
    ("recent_headers", "height header"),
    ("given_up", "base"),
    ("last_certified", "certified"),
    ("first_view", "height"),
    ("failed_trades", "period account position trade"),
    ("withheld_accounts", "position trade account"),
];

pub(crate) fn is_later_table(name: &str) -> bool {
    LATER_TABLES.iter().any(|(later, _)| *later == name)
}

/// The same connection, on which each table's usual name means the books' own.
pub(crate) fn with_own_names(mut database: Box<dyn Database>) -> Result<Box<dyn Database>, Error> {
    let names = LATER_TABLES.map(|(name, _)| [name.to_owned(), Renamed::prefixed(name)]);
    let found = database.columns(names.as_flattened())?;
    let is_taken = |&(name, ours): &(&str, &str)| {
        let ours = Vec::from_iter(ours.split(' ').map(String::from));
        let is_ours = |name: &str| found.get(name).map(|columns| columns.starts_with(&ours));
        is_ours(&Renamed::prefixed(name)) == Some(true) || is_ours(name) == Some(false)
    };
    let taken = Vec::from_iter(LATER_TABLES.into_iter().filter(is_taken).map(|(name, _)| name));
    Ok(if taken.is_empty() { database } else { Box::new(Renamed::new(database, &taken)) })
}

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
    failures::fill(database)?;
    wholeness::note_last_rows(database)
}

fn upgrade_to_3(database: &mut dyn Database, chain: &Chain) -> Result<(), Error> {
    wholeness::check_empty_tables(database, i64::MAX)?;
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

/// The first books of version 2 lack `books.venues`.
pub(crate) fn counts_venues(database: &mut dyn Database) -> Result<bool, Error> {
    Ok(database.columns(&["books".into()])?.values().flatten().any(|column| column == "venues"))
}
