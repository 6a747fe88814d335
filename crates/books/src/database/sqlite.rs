//! Books in one SQLite file. Its write-ahead log lets others read while heights are entered.

use std::fs::File;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, OpenFlags, ToSql, params_from_iter};

use super::{Access, Database, LOCK_PATIENCE, Value, Visit};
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
    writers_lock: Option<File>,
}

impl Sqlite {
    pub fn open(path: &Path, access: Access) -> Result<Self, Error> {
        if access == Access::Read && !path.exists() {
            return Err(Error::Missing);
        }
        let writers_lock = (access == Access::Write).then(|| lock(path)).transpose()?;
        let connection = match access {
            Access::Read => Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?,
            Access::Write => Connection::open(path)?,
        };
        connection.busy_timeout(LOCK_PATIENCE)?;
        if access == Access::Write {
            connection.execute_batch(WRITER_SETTINGS)?;
            // This keeps the log's files, which a user who may only read needs and cannot make.
            connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        }
        Ok(Self { connection, writers_lock })
    }
}

impl Drop for Sqlite {
    /// A writer empties the log into the main file, unless someone is reading.
    fn drop(&mut self) {
        if self.writers_lock.is_some() {
            _ = self.connection.execute_batch("ROLLBACK");
            _ = self.connection.busy_timeout(Duration::ZERO);
            _ = self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        }
    }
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
    fn has_table(&mut self, name: &str) -> Result<bool, Error> {
        Ok(self.connection.table_exists(None::<&str>, name)?)
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        // Only a key that is spelt `INTEGER` becomes the row's own id.
        let schema = schema.replace("BIGINT", "INTEGER");
        Ok(self
            .connection
            .execute_batch(&schema.replace("/* WITHOUT ROWID */", "WITHOUT ROWID"))?)
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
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

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        let (bulk, rest) = values.split_at(values.len() - values.len() % (ROWS_AT_ONCE * width));
        let row = format!("({})", vec!["?"; width].join(","));
        for (values, rows) in [(bulk, ROWS_AT_ONCE), (rest, 1)] {
            // With `OR FAIL`, SQLite keeps no journal by which to undo the one statement.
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
        let writer = Sqlite::open(&path, Access::Write).unwrap();
        let work = "CREATE TABLE t AS SELECT 7 AS n; BEGIN; INSERT INTO t VALUES (1)";
        writer.connection.execute_batch(work).unwrap();
        drop(writer);
        std::fs::copy(&path, &copy).unwrap();
        let unable_to_write = format!("file:{}?mode=ro&readonly_shm=1", path.display());
        for place in [unable_to_write.into(), copy] {
            let reader = Connection::open(place).unwrap();
            assert_eq!(reader.query_one("SELECT sum(n) FROM t", [], |row| row.get(0)), Ok(7));
        }
    }
}
