//! Which tables the books have, and under which names.
//!
//! Users may add tables. So a table that came after the first release is known by its first columns,
//! and takes the prefix `tidewater_` if its name is the user's.

use crate::database::{Access, Database, Renamed};
use crate::{Error, Location};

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

/// A connection on which each table's usual name means the books' own.
pub(crate) fn connect(location: &Location, access: Access) -> Result<Box<dyn Database>, Error> {
    let mut database = location.connect_bare(access)?;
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

/// The first books of version 2 lack `books.venues`.
pub(crate) fn counts_venues(database: &mut dyn Database) -> Result<bool, Error> {
    Ok(database.columns(&["books".into()])?.values().flatten().any(|column| column == "venues"))
}
