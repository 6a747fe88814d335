//! What these books have been through, in the one row of the table `last_certified`.
//!
//! Unlike every other row, it does not follow from the log alone.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::{CertifiedHeader, Epoch, Height, Position, Timestamp};

use crate::Error;
use crate::database::{Database, row};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notes {
    /// The last height's, which the indexer shows to validators. It has a column of its own.
    #[serde(skip)]
    pub certified: Option<Arc<CertifiedHeader>>,
    pub dropped: Vec<Dropped>,
    /// The chain's times over which the books have leapt on the word of exported history alone.
    pub unconfirmed: Vec<Range<Timestamp>>,
    /// The height that has shown such a leap to be false. The books are then closed for good.
    pub misdated: Option<Height>,
    /// How often the row has been written.
    commits: u64,
    /// How many of those commits SQLite had moved from its log to its main file, before the last.
    checkpointed: u64,
}

/// Empty heights that the books once answered for, and whose numbers a later epoch uses again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dropped {
    /// The epoch that made them.
    pub epoch: Epoch,
    /// The last of them.
    pub height: Height,
    /// Its booking time.
    pub time: Timestamp,
    /// The first position after them.
    pub position: Position,
}

impl Notes {
    pub fn read(database: &mut dyn Database) -> Result<Self, Error> {
        let row = database.one("SELECT certified, notes FROM last_certified", &[])?;
        let damaged = || Error::Damaged("the table `last_certified` has lost its row".into());
        let row = row.ok_or_else(damaged)?;
        let notes: Self = serde_json::from_str(row[1].text()).map_err(|_| damaged())?;
        if checkpointed(database).is_some_and(|now| now < notes.checkpointed) {
            return Err(Error::OtherLog);
        }
        Ok(Self { certified: serde_json::from_str(row[0].text()).ok(), ..notes })
    }

    /// Replaces the row, within the caller's transaction.
    pub fn write(&mut self, database: &mut dyn Database) -> Result<(), Error> {
        self.commits += 1;
        self.checkpointed = checkpointed(database).unwrap_or(self.checkpointed);
        let json = [serde_json::to_string(&self.certified), serde_json::to_string(self)];
        let [certified, notes] = json.map(|json| json.expect("it is plain data"));
        let sql = "UPDATE last_certified SET certified = $1, notes = $2";
        database.all(sql, &row![certified, notes]).map(drop)
    }
}

/// How many commits the database has without its log, if that can be told.
fn checkpointed(database: &mut dyn Database) -> Option<u64> {
    let row = database.texts_without_log("SELECT * FROM last_certified")?;
    // The file is of version 2 if it lacks the column.
    row.get(1).map_or(Some(0), |notes| Some(serde_json::from_str::<Notes>(notes).ok()?.commits))
}
