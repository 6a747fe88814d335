//! The little that the books need of a database, so that their SQL is written once.
//!
//! Every column is a 64-bit integer or text, and parameters are `$1`, `$2` and so on.

mod certificates;
mod connection_string;
mod dial;
mod postgresql;
mod renamed;
mod sqlite;
mod tls;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

pub(crate) use self::renamed::Renamed;
use crate::Error;

/// How many rows are turned into values at a time, so that a large table is never held twice.
pub(crate) const CHUNK_ROWS: usize = 1 << 16;

/// How long a writer waits for the lock. One that was just killed may hold it for a moment yet.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);

/// Where books are kept. It has no `Debug`, since a URL may hold a password.
#[derive(Clone)]
pub enum Location {
    /// A file.
    Sqlite(PathBuf),
    /// A `postgresql://` URL, or settings such as `host=db dbname=books`.
    Postgresql(String),
}

impl FromStr for Location {
    type Err = Infallible;

    /// What may be a connection string of any kind is never taken for a file, whose name would show
    /// the password. It is refused only on connecting, since a parser of flags quotes what it refuses.
    fn from_str(text: &str) -> Result<Self, Infallible> {
        let (start, rest) = text.split_once('/').unwrap_or((text, ""));
        let is_url = start.ends_with(':') && rest.starts_with('/');
        let has_login = start.contains(':') && text.contains('@');
        let is_file = !(text.is_empty() || start.contains('=') || is_url || has_login);
        Ok(if is_file { Self::Sqlite(text.into()) } else { Self::Postgresql(text.into()) })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    /// One process at a time.
    Write,
}

impl Location {
    /// A table of the user's may have the name of one of ours, so use [`crate::schema::connect`].
    pub(crate) fn connect_bare(&self, access: Access) -> Result<Box<dyn Database>, Error> {
        Ok(match self {
            Self::Sqlite(path) => Box::new(sqlite::Sqlite::open(path, access)?),
            Self::Postgresql(url) => Box::new(postgresql::Postgresql::connect(url, access)?),
        })
    }
}

/// One connection. A transaction that is open when it is dropped is rolled back.
pub(crate) trait Database {
    /// The columns of those of `names` that are taken. What is not a table has none.
    fn columns(&mut self, names: &[String]) -> Result<Columns, Error>;

    /// Begins a transaction that writes, once any other writer's has ended. `COMMIT` ends it.
    fn begin(&mut self) -> Result<(), Error>;

    /// Has the statements that follow read one state of one server, until `end_snapshot`. An open
    /// file needs nothing for that: no other can take its place.
    fn begin_snapshot(&mut self) -> Result<(), Error> {
        Ok(())
    }

    fn end_snapshot(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// A row as SQLite's main file has it, without the log, if that file can be read alone.
    fn texts_without_log(&mut self, sql: &str) -> Option<Vec<String>>;

    /// Fails unless it can hold any text, as the chain's names may be.
    fn require_unicode(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// The same JSON with an escape for each character that it cannot hold, if there is any. Call it
    /// within a transaction.
    fn escape(&mut self, _json: &str) -> Result<Option<String>, Error> {
        Ok(None)
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error>;

    /// Runs one statement, and hands over its rows as they arrive.
    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error>;

    /// Adds rows of `width` values each, laid end to end, in the fastest way that there is.
    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error>;
}

pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[Value]) -> Result<(), Error>;

/// By table, in order.
pub(crate) type Columns = BTreeMap<String, Vec<String>>;

/// Runs a query for tables and their columns, in which `NAMES` stands for the books' own `names`.
fn read_columns(
    database: &mut dyn Database,
    sql: &str,
    names: &[String],
) -> Result<Columns, Error> {
    let mut found = Columns::new();
    for row in database.all(&sql.replace("NAMES", &format!("'{}'", names.join("', '"))), &[])? {
        let column = row[1].present().map(|column| column.text().into());
        found.entry(row[0].text().into()).or_default().extend(column);
    }
    Ok(found)
}

impl dyn Database + '_ {
    pub fn has_table(&mut self, name: &str) -> Result<bool, Error> {
        Ok(!self.columns(&[name.into()])?.is_empty())
    }

    pub fn run(&mut self, sql: &str) -> Result<(), Error> {
        self.each(sql, &[], &mut |_| Ok(()))
    }

    pub fn insert<const WIDTH: usize>(
        &mut self,
        table: &str,
        rows: &[[Value; WIDTH]],
    ) -> Result<(), Error> {
        if rows.is_empty() { Ok(()) } else { self.append(table, WIDTH, rows.as_flattened()) }
    }

    pub fn all(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Vec<Value>>, Error> {
        let mut rows = Vec::new();
        self.each(sql, parameters, &mut |row| {
            rows.push(row.to_vec());
            Ok(())
        })?;
        Ok(rows)
    }

    /// The row of a statement that gives at most one.
    pub fn one(&mut self, sql: &str, parameters: &[Value]) -> Result<Option<Vec<Value>>, Error> {
        Ok(self.all(sql, parameters)?.pop())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Null,
    Integer(i64),
    Text(Cow<'static, str>),
}

impl Value {
    /// Undoes `From<u64>`.
    pub fn unsigned(&self) -> u64 {
        self.signed() as u64
    }

    pub fn signed(&self) -> i64 {
        if let Self::Integer(number) = self { *number } else { 0 }
    }

    pub fn text(&self) -> &str {
        if let Self::Text(text) = self { text } else { "" }
    }

    pub fn present(&self) -> Option<&Self> {
        (*self != Self::Null).then_some(self)
    }
}

/// Only a nonce can reach 2^63, and it then wraps.
impl From<u64> for Value {
    fn from(number: u64) -> Self {
        Self::Integer(number as i64)
    }
}

macro_rules! value_from {
    ($case:ident: $($source:ty),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$case(value.into())
            }
        }
    )*};
}
value_from!(Integer: u8, u16, u32, i64);
value_from!(Text: String, &'static str);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, T::into)
    }
}

/// An array of [`Value`]s.
macro_rules! row {
    ($($value:expr),* $(,)?) => { [$($crate::database::Value::from($value)),*] };
}
pub(crate) use row;
