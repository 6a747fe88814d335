//! Whose books these are, and how far they have got.

use tidewater_types::{Chain, Height, VenueId};

use crate::database::{Database, row};
use crate::notes::Notes;
use crate::{Error, crossed, schema, wholeness};

/// The one row of the table `books`, and what else says how far the books have got.
pub(crate) struct Summary {
    pub version: u64,
    pub chain: String,
    pub venue: Option<VenueId>,
    pub period_rows: u64,
    pub height: Height,
    pub header: String,
    pub period: u64,
    pub filled_rows: u64,
    /// Whether the books have what `trades.sql` adds.
    pub has_trades: bool,
    /// Whether an earlier release entered a height from a view, so that `asset_runs` may be incomplete.
    pub has_views: bool,
    /// The base of each hand-over that they have crossed.
    pub bases: Vec<Height>,
    pub notes: Notes,
}

impl Summary {
    pub fn read(database: &mut dyn Database) -> Result<Self, Error> {
        const ALL: &str =
            "SELECT chain, venue, period_rows, height, header, period, filled_rows FROM books";
        let version = database.one("SELECT version FROM books", &[])?;
        let version = version.ok_or_else(|| Error::Damaged("the table `books` is empty".into()))?;
        let version = version[0].unsigned();
        let notes = match version {
            schema::OLDEST_VERSION => Notes::default(),
            3..=schema::VERSION => {
                let notes = Notes::read(database)?;
                wholeness::check_last_rows(database, version)?;
                notes
            }
            _ => {
                return Err(Error::Other(format!("of version {version}, not {}", schema::VERSION)));
            }
        };
        crossed::check_open(database)?;
        if let Some(height) = notes.misdated {
            return Err(Error::Misdated(height));
        }
        let row = database.one(ALL, &[])?.ok_or(Error::Missing)?;
        Ok(Self {
            version,
            notes,
            bases: crossed::bases(database)?,
            chain: row[0].text().into(),
            venue: row[1].present().map(|venue| VenueId(venue.unsigned() as u16)),
            period_rows: row[2].unsigned(),
            height: Height(row[3].unsigned()),
            header: row[4].text().into(),
            period: row[5].unsigned(),
            filled_rows: row[6].unsigned(),
            has_trades: database.has_table("trades")?,
            has_views: database.has_table("first_view")?,
        })
    }

    /// Fails unless the open period has every row that was entered in it. That reads them all.
    pub fn count_open_period(&self, database: &mut dyn Database) -> Result<(), Error> {
        const COUNT: &str =
            "SELECT (SELECT COUNT(*) FROM heights WHERE height > $1 AND height <= $2)
        + (SELECT COUNT(*) FROM transactions WHERE position >= $3 AND position < $4)
        + (SELECT COUNT(*) FROM entries WHERE period = $5 AND position < $4)";
        const TRADES: &str =
            "+ (SELECT COUNT(*) FROM trades WHERE position >= $3 AND position < $4)";
        let Summary { period, height, filled_rows, has_trades, .. } = *self;
        let first =
            database.one("SELECT first_height FROM periods WHERE period = $1", &row![period])?;
        let first = first.ok_or_else(|| Error::Damaged(format!("period {period} is missing")))?;
        let from = self.after(database, Height(first[0].unsigned().saturating_sub(1)))?;
        let to = self.after(database, height)?;
        let span = row![from.height.0, to.height.0, from.position.0, to.position.0, period];
        let sql = format!("{COUNT} {}", if has_trades { TRADES } else { "" });
        match database.one(&sql, &span)?.map_or(0, |row| row[0].unsigned()) {
            found if found == filled_rows => Ok(()),
            found => {
                Err(Error::Damaged(format!("period {period} has {found} rows of {filled_rows}")))
            }
        }
    }

    pub fn check_unforked(&self) -> Result<(), Error> {
        match self.notes.lost_side {
            Some((_, base)) => Err(Error::LostSide(base)),
            None if self.notes.has_met_fork => Err(Error::MetFork(self.height)),
            None => Ok(()),
        }
    }

    pub fn check(&self, chain: &Chain, venue: Option<VenueId>) -> Result<(), Error> {
        let whose =
            |venue: Option<VenueId>| venue.map_or("every venue".into(), |v| format!("venue {v}"));
        if self.chain != chain.id().to_string() {
            Err(Error::Other(format!("of chain {}, not {}", self.chain, chain.id())))
        } else if self.venue != venue {
            Err(Error::Other(format!("of {}, not {}", whose(self.venue), whose(venue))))
        } else {
            Ok(())
        }
    }
}
