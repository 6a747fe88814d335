//! What these books have been through, in the one row of the table `last_certified`.
//!
//! Unlike every other row, it does not follow from the log alone.

use std::ops::{Range, RangeInclusive};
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
    /// Those over which they have lately leapt, once the indexer's clock had got there.
    pub by_the_clock: Vec<Range<Timestamp>>,
    /// The height that has shown such a leap to be false. The books are then closed for good.
    pub misdated: Option<Height>,
    /// Whether the indexer has met a fork since validators last gave it a height.
    pub has_met_fork: bool,
    /// The epoch of which they hold a fork's lost side, and its base. They are then closed for good.
    pub lost_side: Option<(Epoch, Height)>,
    /// In one venue's books, the chain's first private height. From there on they may lack the
    /// assets of other venues' accounts, whatever they were built from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub private_from: Option<Height>,
    /// In an admitted venue's books, the heights from its admission to the proof of the assets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assets_proved: Option<RangeInclusive<Height>>,
    /// It rises whenever the row is written.
    commits: u64,
    /// What that number was in SQLite's main file, without its log, at the last commit.
    checkpointed: u64,
}

/// Empty heights that the books once answered for, and whose numbers a later epoch uses again.
#[derive(Serialize, Deserialize)]
pub(crate) struct Dropped {
    /// The epoch that made them.
    pub epoch: Epoch,
    /// The last of them.
    pub height: Height,
    /// Its booking time.
    pub time: Timestamp,
    /// The first position after them.
    pub position: Position,
    /// The booking times of up to 256 of them, from the last down.
    #[serde(default)]
    pub times: Vec<Timestamp>,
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
        self.checkpointed = checkpointed(database).unwrap_or(self.checkpointed);
        // The file is ahead if it is of version 2, or if the log holds a restore of older books.
        self.commits = self.commits.max(self.checkpointed) + 1;
        let json = [serde_json::to_string(&self.certified), serde_json::to_string(self)];
        let [certified, notes] = json.map(|json| json.expect("it is plain data"));
        let sql = "UPDATE last_certified SET certified = $1, notes = $2";
        database.all(sql, &row![certified, notes]).map(drop)
    }
}

/// The database's [`Notes::commits`] without its log, if that can be told. Version 2 has no such
/// number, so its height stands in.
fn checkpointed(database: &mut dyn Database) -> Option<u64> {
    if let Some(row) = database.texts_without_log("SELECT notes FROM last_certified") {
        return Some(serde_json::from_str::<Notes>(row.first()?).ok()?.commits);
    }
    let sql = "SELECT height || '' FROM books WHERE version = 2";
    database.texts_without_log(sql)?.first()?.parse().ok()
}
