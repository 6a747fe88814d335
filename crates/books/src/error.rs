//! Why the books cannot be kept or read.

use std::error::Error as _;
use std::io;

use tidewater_types::{AccountId, Height, ProofError, VenueId};

use crate::{Moment, Time};

/// What went wrong. Whatever it was, the books stay whole at the last height that was committed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The database cannot be reached, or has refused.
    #[error("the database failed: {0}")]
    Database(String),
    /// It is neither a file's name nor a connection string that PostgreSQL takes.
    #[error(
        "the books must be a file, a URL such as postgresql://clerk@db/books, or settings such as \
         \"host=db user=clerk dbname=books\". If that is the name of a file, put ./ before it"
    )]
    BadLocation,
    /// Another process is entering heights.
    #[error("another `tidewater index` is keeping these books; stop it first")]
    Locked,
    /// Nothing has been indexed there.
    #[error("there are no books there; start them with `tidewater index`")]
    Missing,
    /// They are of another chain, venue or version than was asked for.
    #[error("these books are {0}; choose another database")]
    Other(String),
    /// The accounts that the chain started with cannot be read.
    #[error("{0}")]
    Opening(io::Error),
    /// A verified height is not the one that comes next.
    #[error("height {0} does not follow the last header in the books; the chain has two histories")]
    Forked(Height),
    /// The indexer met a fork when they ended at this height, and has entered none since.
    #[error(
        "the chain has forked, and these books may be on its lost side. They answer again once \
         `tidewater index` has had a height above {0} from the validators"
    )]
    MetFork(Height),
    /// They hold history that a hand-over at this base has given up, or may have.
    #[error(
        "these books hold history that the chain gave up when it went on from height {0}, so they \
         are closed, with every row kept. Index the chain again into a new database. Whatever the \
         table `transactions` has only here did not happen: that is every row above height {0}, and \
         after a fork some lower ones"
    )]
    GivenUp(Height),
    /// They end in history that a hand-over at this base has lost, and claimed not to.
    #[error(
        "these books are on the lost side of a fork: the chain went on from another history at \
         height {0}. Keep them, tell the chain's operators, and index into a new database"
    )]
    LostSide(Height),
    /// A hand-over in the books is not the chain's.
    #[error("these books have followed another history: {0}")]
    OtherHistory(ProofError),
    /// A height is of an epoch that began after the books were opened.
    #[error("height {0} is of a new epoch; open the books again, to take them into it")]
    NewEpoch(Height),
    /// The question reaches past the last height, so its answer could still change.
    #[error(
        "the books end at height {height}, of {time}; ask again once `tidewater index` has brought \
         them past {asked}, or ask about an earlier moment"
    )]
    Behind {
        /// Their last height.
        height: Height,
        /// Its time.
        time: Time,
        /// What was asked for.
        asked: Moment,
    },
    /// The books have answered for a moment, and a hand-over has since put transactions before it.
    #[error(
        "{asked} has two meanings, since a hand-over may have dropped heights up to it. \
         To go on from an answer that was given before it, write {before}. Otherwise write {now}"
    )]
    Ambiguous {
        /// What was asked for.
        asked: Moment,
        /// What it meant before the hand-over.
        before: Moment,
        /// What it means now.
        now: Moment,
    },
    /// A height that was asked for has been given up, and may have had transactions.
    #[error(
        "the chain gave up that epoch's height {height}, and went on from height {base}. Whatever \
         an earlier answer showed above that did not happen"
    )]
    HeightGivenUp {
        /// What was asked for.
        height: Height,
        /// The last height that is left.
        base: Height,
    },
    /// A leap of the chain's time was booked, and this height undoes it.
    #[error(
        "these books followed a leap of the chain's time, and height {0} shows that it was false. \
         Their times are wrong: index into a new database"
    )]
    Misdated(Height),
    /// SQLite's log is not that of the file beside it.
    #[error(
        "the books are damaged: a backup has been copied beside the log of the file that it \
         replaced. Stop all that uses them, delete the file and those whose names add -wal and \
         -shm, and copy the backup again"
    )]
    OtherLog,
    /// The database's encoding lacks some characters.
    #[error(
        "this database cannot hold every name that the chain may have, since its encoding is not \
         UTF8. Make one with `createdb -E UTF8 -T template0`"
    )]
    NotUnicode,
    /// A span of time ends before it starts.
    #[error("the span would end before it starts")]
    Backwards,
    /// A page would begin outside its span.
    #[error(
        "the cursor is of another question; pass it with the same parameters, exactly as it was given"
    )]
    BadBookmark,
    /// They lack a table that the question needs.
    #[error("these books are of an earlier version; run this release's `tidewater index` on them")]
    Outdated,
    /// They were made without the assets that a private chain listed before it admitted their venue.
    #[error(
        "these books lack assets that were listed before their venue was admitted; run this \
         release's `tidewater index` on them, with validators in reach or an export by this release"
    )]
    LacksAssets,
    /// An admitted venue's books do not know whether an asset was a currency. This says what to do.
    #[error("these books cannot tell which kind the asset had then; {0}")]
    UnknownKind(String),
    /// The books have no such account.
    #[error("account {0} is not in these books")]
    UnknownAccount(AccountId),
    /// The chain has no such venue. Books that do not count the venues say so of any after the last that has had an account.
    #[error("venue {0} has no account in these books; check its number")]
    UnknownVenue(VenueId),
    /// The books are of one venue, and another was asked for.
    #[error("these books hold the accounts of venue {0} alone")]
    OtherVenue(VenueId),
    /// Rows have been changed or removed.
    #[error(
        "the books are damaged: {0}. Restore a backup whole, or index the chain into a new database"
    )]
    Damaged(String),
    /// A statement has no true form in camt.053.
    #[error(
        "camt.053 allows 18 digits, 5 of them decimals, and {0} has more; use --smallest-unit, CSV or JSON"
    )]
    Unfit(String),
    /// The answer cannot be written.
    #[error("cannot write the answer: {0}")]
    Output(#[from] io::Error),
}

impl Error {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Database(_) => "database_failed",
            Self::BadLocation | Self::NotUnicode => "bad_books",
            Self::Locked => "books_locked",
            Self::Missing => "no_books",
            Self::Other(_) | Self::OtherVenue(_) | Self::Outdated | Self::LacksAssets => {
                "other_books"
            }
            Self::UnknownKind(_) => "other_books",
            Self::Opening(_) => "bad_accounts_file",
            Self::Forked(_) | Self::MetFork(_) | Self::LostSide(_) | Self::OtherHistory(_) => {
                "forked"
            }
            Self::GivenUp(_) | Self::HeightGivenUp { .. } => "given_up",
            Self::Ambiguous { .. } | Self::BadBookmark => "bad_cursor",
            Self::Misdated(_) => "books_ahead",
            Self::NewEpoch(_) => "unknown_epoch",
            Self::Behind { .. } => "books_behind",
            Self::Backwards => "bad_span",
            Self::UnknownAccount(_) => "unknown_account",
            Self::UnknownVenue(_) => "unknown_venue",
            Self::Damaged(_) | Self::OtherLog => "books_damaged",
            Self::Unfit(_) => "unfit_for_camt",
            Self::Output(_) => "unwritable_file",
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DatabaseCorrupt) => Self::Damaged(error.to_string()),
            _ => Self::Database(error.to_string()),
        }
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        if error.code() == Some(&tokio_postgres::error::SqlState::UNTRANSLATABLE_CHARACTER) {
            return Self::NotUnicode;
        }
        Self::Database(match error.source() {
            Some(cause) if cause.to_string().contains("UnknownIssuer") => {
                format!("{error}: {cause}; give the server's authority as `sslrootcert`")
            }
            Some(cause) if cause.to_string() == "password missing" => format!(
                "{cause}; set PGPASSWORD, since `passfile`, PGPASSFILE and .pgpass are not supported"
            ),
            Some(cause) => format!("{error}: {cause}"),
            None => error.to_string(),
        })
    }
}
