//! Assets' names in a database that cannot hold them, as an earlier release could begin books in.

use crate::Error;
use crate::database::Database;

/// Follows a name that is written as a JSON string. It is longer than any name that can be listed.
const MARK: &str = " (written as in JSON, since the encoding of this database cannot hold it)";

/// The name itself, if the database can hold it.
pub(crate) fn stored(database: &mut dyn Database, name: &str) -> Result<String, Error> {
    let json = serde_json::to_string(name).expect("it is text");
    Ok(database.escape(&json)?.map_or_else(|| name.into(), |escaped| escaped + MARK))
}

pub(crate) fn read(stored: &str) -> String {
    let name = stored.strip_suffix(MARK).and_then(|json| serde_json::from_str(json).ok());
    name.unwrap_or_else(|| stored.into())
}
