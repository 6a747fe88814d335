//! The certified header of the last height in the books, which the indexer shows to validators.
//!
//! It has a table to itself, which books that lack it gain when they are next written. Unlike the
//! other rows it does not follow from the log alone, since validators' certificates differ.

use std::sync::Arc;

use tidewater_types::CertifiedHeader;

use crate::Error;
use crate::database::{Database, row};

/// Reads it, unverified. It is `None` until a height has been committed with it.
pub(crate) fn open(database: &mut dyn Database) -> Result<Option<Arc<CertifiedHeader>>, Error> {
    // PostgreSQL wants the right to create tables even for `IF NOT EXISTS`, which may be withdrawn.
    if !database.has_table("last_certified")? {
        database.run("CREATE TABLE last_certified (certified TEXT NOT NULL)")?;
    }
    let row = database.one("SELECT certified FROM last_certified", &[])?;
    Ok(row.and_then(|row| serde_json::from_str(row[0].text()).ok()))
}

/// Replaces it, within the caller's transaction.
pub(crate) fn write(database: &mut dyn Database, certified: &CertifiedHeader) -> Result<(), Error> {
    let json = serde_json::to_string(certified).expect("a header is plain data");
    database.run("DELETE FROM last_certified")?;
    database.insert("last_certified", &[row![json]])
}
