//! What the books have recorded of the hand-overs that they have crossed.

use std::sync::Arc;

use tidewater_types::{HandOver, Height};

use crate::Error;
use crate::database::{Database, Value};

/// The hand-overs that the books have crossed, unverified.
pub(crate) fn recorded(database: &mut dyn Database) -> Result<Vec<Arc<HandOver>>, Error> {
    let texts = column(database, "hand_over")?;
    let recorded: Result<_, _> = texts.iter().map(|it| serde_json::from_str(it.text())).collect();
    recorded.map_err(|why| Error::Damaged(format!("in a hand-over, {why}")))
}

/// The heights of their bases.
pub(crate) fn bases(database: &mut dyn Database) -> Result<Vec<Height>, Error> {
    Ok(column(database, "base")?.iter().map(|base| Height(base.unsigned())).collect())
}

fn column(database: &mut dyn Database, name: &str) -> Result<Vec<Value>, Error> {
    if !database.has_table("hand_overs")? {
        return Ok(Vec::new());
    }
    Ok(database.all(&format!("SELECT {name} FROM hand_overs ORDER BY epoch"), &[])?.concat())
}

/// Refuses books that were closed since a hand-over gave up some of their transactions.
pub(crate) fn check_open(database: &mut dyn Database) -> Result<(), Error> {
    if database.has_table("given_up")?
        && let Some(row) = database.one("SELECT base FROM given_up", &[])?
    {
        return Err(Error::GivenUp(Height(row[0].unsigned())));
    }
    Ok(())
}
