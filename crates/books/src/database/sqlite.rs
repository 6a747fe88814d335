//! Books in one SQLite file. Its write-ahead log lets others read while heights are entered.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, OpenFlags, ToSql, params_from_iter};

use super::{Access, Columns, Database, LOCK_PATIENCE, Value, Visit, read_columns};
use crate::Error;

/// The cache holds a whole period, so entries that land all over it are never read back from disk.
const WRITER_SETTINGS: &str = "
    PRAGMA page_size = 16384;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -131072;
    PRAGMA wal_autocheckpoint = 8192;
    PRAGMA journal_size_limit = 268435456;";
/// One statement for many rows keeps its place in the B-tree from each row to the next.
const ROWS_AT_ONCE: usize = 64;

pub(super) struct Sqlite {
    connection: Connection,
    /// With no symbolic link in it.
    path: PathBuf,
    writers_lock: Option<File>,
    has_committed: bool,
    /// When the file was last changed, if it is being read with no log and so with no lock.
    frozen_at: Option<SystemTime>,
}

impl Sqlite {
    pub fn open(path: &Path, access: Access) -> Result<Self, Error> {
        if access == Access::Read && !path.exists() {
            return Err(Error::Missing);
        }
        // SQLite gives other meanings to relative names such as `:memory:` and `file:books.db`.
        let path = std::path::absolute(path).map_err(|why| unusable(path, why))?;
        let connection = match access {
            Access::Read => Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?,
            Access::Write => Connection::open(&path)?,
        };
        connection.busy_timeout(LOCK_PATIENCE)?;
        let path = path.canonicalize().map_err(|why| unusable(&path, why))?;
        let mut this =
            Self { connection, path, writers_lock: None, has_committed: false, frozen_at: None };
        if access == Access::Write {
            this.writers_lock = Some(lock(&this.path)?);
            // This keeps the log's files, which a user who may only read cannot make.
            this.connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        } else if !this.has_log() && schema_version(&this.connection).is_err() {
            this.frozen_at = Some(this.changed_at()?);
            this.connection = this.without_log()?;
        }
        // A copy by `VACUUM INTO` has its rows on other pages, and a higher version of its schema.
        let alone = this.without_log().and_then(|file| schema_version(&file)).unwrap_or(0);
        if alone > schema_version(&this.connection)? {
            return Err(Error::OtherLog);
        }
        if access == Access::Write {
            this.connection.execute_batch(WRITER_SETTINGS)?;
        }
        Ok(this)
    }

    fn has_log(&self) -> bool {
        let mut log = self.path.clone().into_os_string();
        log.push("-wal");
        Path::new(&log).exists()
    }

    fn changed_at(&self) -> Result<SystemTime, Error> {
        self.path
            .metadata()
            .and_then(|file| file.modified())
            .map_err(|why| unusable(&self.path, why))
    }

    /// The main file alone. It takes no lock, and makes no other file.
    fn without_log(&self) -> rusqlite::Result<Connection> {
        let path = percent_encode(self.path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        Connection::open_with_flags(format!("file:{path}?immutable=1"), flags)
    }

    fn query(&self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        let mut statement = self.connection.prepare_cached(&sql.replace('$', "?"))?;
        let mut values = vec![Value::Null; statement.column_count()];
        let mut rows = statement.query(params_from_iter(parameters))?;
        while let Some(row) = rows.next()? {
            for (column, value) in values.iter_mut().enumerate() {
                *value = match row.get_ref(column)? {
                    ValueRef::Null => Value::Null,
                    ValueRef::Integer(number) => number.into(),
                    _ => row.get::<_, String>(column)?.into(),
                };
            }
            visit(&values)?;
        }
        Ok(())
    }
}

impl Drop for Sqlite {
    /// A writer empties the log into the main file, unless someone is reading. One that has refused
    /// the books leaves both as they are, since the log may be another file's.
    fn drop(&mut self) {
        if self.has_committed {
            _ = self.connection.execute_batch("ROLLBACK");
            _ = self.connection.busy_timeout(Duration::ZERO);
            _ = self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        }
    }
}

fn schema_version(connection: &Connection) -> rusqlite::Result<i64> {
    connection.query_one("PRAGMA schema_version", [], |row| row.get(0))
}

fn unusable(path: &Path, why: io::Error) -> Error {
    Error::Database(format!("cannot use {}: {why}", path.display()))
}

/// Not on the database itself: closing any other handle to that file would drop SQLite's locks.
fn lock(path: &Path) -> Result<File, Error> {
    let path = path.with_added_extension("lock");
    let file = File::create(&path)
        .map_err(|error| Error::Database(format!("cannot write {}: {error}", path.display())))?;
    let deadline = Instant::now() + LOCK_PATIENCE;
    while file.try_lock().is_err() {
        if Instant::now() > deadline {
            return Err(Error::Locked);
        }
        thread::sleep(Duration::from_millis(50));
    }
    Ok(file)
}

impl Database for Sqlite {
    fn columns(&mut self, names: &[String]) -> Result<Columns, Error> {
        let sql = "SELECT lower(t.name), c.name FROM sqlite_schema t
            LEFT JOIN pragma_table_info(CASE t.type WHEN 'table' THEN t.name END) c
            WHERE lower(t.name) IN (NAMES) AND t.type <> 'trigger' ORDER BY c.cid";
        read_columns(self, sql, names)
    }

    fn begin(&mut self) -> Result<(), Error> {
        Ok(self.connection.execute_batch("BEGIN IMMEDIATE")?)
    }

    fn texts_without_log(&mut self, sql: &str) -> Option<Vec<String>> {
        let texts = |row: &rusqlite::Row| Ok((0..).map_while(|at| row.get(at).ok()).collect());
        self.without_log().and_then(|file| file.query_row(sql, [], texts)).ok()
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        // Only a key that is spelt `INTEGER` becomes the row's own id.
        let schema = schema.replace("BIGINT", "INTEGER");
        Ok(self
            .connection
            .execute_batch(&schema.replace("/* WITHOUT ROWID */", "WITHOUT ROWID"))?)
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        if self.frozen_at.is_some() && self.has_log() {
            *self = Self::open(&self.path, Access::Read)?;
        }
        let answered = self.query(sql, parameters, visit);
        if self.frozen_at.is_some() && self.frozen_at != Some(self.changed_at()?) {
            return Err(Error::Database("it changed while it was read; ask again".into()));
        }
        self.has_committed |= sql == "COMMIT";
        answered
    }

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        // Where the key is the row's own id, SQLite copies each page that a statement of many rows
        // changes, to be able to undo it. With this table's index that is a page for each row.
        let at_once = if table == "transactions" { 1 } else { ROWS_AT_ONCE };
        let (bulk, rest) = values.split_at(values.len() - values.len() % (at_once * width));
        let row = format!("({})", vec!["?"; width].join(","));
        for (values, rows) in [(bulk, at_once), (rest, 1)] {
            // Without `OR FAIL`, it would make those copies for every table.
            let sql = format!("INSERT OR FAIL INTO {table} VALUES {}", vec![&*row; rows].join(","));
            let mut statement = self.connection.prepare_cached(&sql)?;
            for values in values.chunks(rows * width) {
                statement.execute(params_from_iter(values))?;
            }
        }
        Ok(())
    }
}

impl ToSql for Value {
    fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Null => parameter.assign_null(),
            Self::Integer(number) => parameter.assign_int(*number),
            Self::Text(text) => parameter.assign_transient_text(text),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_books_are_whole_in_one_file_and_can_be_read_without_making_another() {
        let folder = tempfile::tempdir().unwrap();
        let (path, copy) = (folder.path().join("books.db"), folder.path().join("copy.db"));
        let mut writer = Sqlite::open(&path, Access::Write).unwrap();
        let work =
            "BEGIN; CREATE TABLE t AS SELECT 7 AS n; COMMIT; BEGIN; INSERT INTO t VALUES (1)";
        for statement in work.split("; ") {
            writer.each(statement, &[], &mut |_| Ok(())).unwrap();
        }
        drop(writer);
        std::fs::copy(&path, &copy).unwrap();
        let unable_to_write = format!("file:{}?mode=ro&readonly_shm=1", path.display());
        for place in [unable_to_write.into(), copy] {
            let reader = Connection::open(place).unwrap();
            assert_eq!(reader.query_one("SELECT sum(n) FROM t", [], |row| row.get(0)), Ok(7));
        }
    }
}
