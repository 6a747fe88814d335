//! Books in the first schema on a PostgreSQL connection's search path.
//!
//! Invariant: a connection leaves nothing in its session between transactions, so a pooler may give
//! it any. The writer's lock must outlast them, and has a connection and a transaction of its own.

use std::borrow::Cow;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{SinkExt, StreamExt};
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

use super::connection_string::Target;
use super::{Access, Columns, Database, LOCK_PATIENCE, Value, Visit, dial, read_columns};
use crate::Error;

/// What a binary `COPY` begins with: its signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const ROWS_AT_ONCE: usize = 1024;
/// The server ends a writer's transactions, and so frees its locks, after 45 s of silence. The first
/// limit also works through a pooler, and the others also in the middle of a statement.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL idle_in_transaction_session_timeout = '45s';
    SET LOCAL tcp_keepalives_idle = 25; SET LOCAL tcp_keepalives_interval = 5;
    SET LOCAL tcp_keepalives_count = 4; SET LOCAL tcp_user_timeout = '45s'";
const HEARTBEAT: Duration = Duration::from_secs(5);

pub(super) struct Postgresql {
    client: Client,
    waiter: Waiter,
    writers_lock: Option<Lock>,
    /// If a writer's database cannot hold all of Unicode, the characters that have been tried.
    holds: Option<HashMap<char, bool>>,
}

/// A thread that keeps the lock's transaction alive, until this is dropped or the server ends it.
struct Lock {
    heartbeat: JoinHandle<()>,
    _held: mpsc::Sender<()>,
}

/// Runs calls to the server, each within a limit.
struct Waiter {
    runtime: Runtime,
    limit: Duration,
}

impl Waiter {
    fn wait<T>(&self, call: impl Future<Output = T>) -> Result<T, Error> {
        let answer = self.runtime.block_on(async { tokio::time::timeout(self.limit, call).await });
        answer.map_err(|_| dial::silence(self.limit, "call_timeout"))
    }
}

impl Postgresql {
    pub fn connect(text: &str, access: Access) -> Result<Self, Error> {
        let target = Target::parse(text, |it| std::env::var(it).ok())?;
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|why| Error::Database(why.to_string()))?;
        let waiter = Waiter { runtime, limit: target.call_timeout };
        let client = waiter.runtime.block_on(dial::first_that_answers(&target))?;
        let writers_lock = match access {
            Access::Read => None,
            Access::Write => Some(Self::connect(text, Access::Read)?.into_lock()?),
        };
        let mut database = Self { client, waiter, writers_lock, holds: None };
        if access == Access::Write {
            // `SQL_ASCII` keeps any bytes as they come.
            let sql = "SELECT 1::int8 WHERE getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII')";
            let narrow = (&mut database as &mut dyn Database).one(sql, &[])?;
            database.holds = narrow.map(|_| HashMap::new());
        }
        Ok(database)
    }

    /// Only the server knows its encoding's characters, and it tells by failing.
    fn can_hold(&mut self, character: char) -> Result<bool, Error> {
        let Some(holds) = self.holds.as_ref().filter(|_| !character.is_ascii()) else {
            return Ok(true);
        };
        if let Some(&known) = holds.get(&character) {
            return Ok(known);
        }
        self.execute("SAVEPOINT trial")?;
        let is_held = match self.execute(&format!("SELECT '{character}'")) {
            Err(Error::NotUnicode) => false,
            tried => tried.map(|()| true)?,
        };
        self.execute("ROLLBACK TO trial; RELEASE trial")?;
        self.holds.get_or_insert_default().insert(character, is_held);
        Ok(is_held)
    }

    fn into_lock(self) -> Result<Lock, Error> {
        let sql = format!(
            "{BEGIN}; SET LOCAL lock_timeout = {};
             SELECT set_config(name, '0', true) FROM pg_settings WHERE name = 'transaction_timeout';
             SELECT pg_advisory_xact_lock(hashtext('tidewater'), hashtext(current_schema()))",
            LOCK_PATIENCE.as_millis()
        );
        match self.waiter.wait(self.client.batch_execute(&sql))? {
            Err(why) if why.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                return Err(Error::Locked);
            }
            other => other?,
        }
        let (_held, dropped) = mpsc::channel();
        let beat = move || {
            while dropped.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Timeout)
                && self.execute("SELECT 1").is_ok()
            {}
        };
        let heartbeat = thread::Builder::new().name("books-lock".into()).spawn(beat);
        Ok(Lock { heartbeat: heartbeat.map_err(|why| Error::Database(why.to_string()))?, _held })
    }

    fn execute(&self, sql: &str) -> Result<(), Error> {
        Ok(self.waiter.wait(self.client.batch_execute(sql))??)
    }
}

impl Database for Postgresql {
    fn columns(&mut self, names: &[String]) -> Result<Columns, Error> {
        let sql = "SELECT relname::text, attname::text
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            LEFT JOIN pg_attribute ON attrelid = c.oid AND relkind IN ('r', 'p')
              AND attnum > 0 AND NOT attisdropped
            WHERE nspname = current_schema() AND relname IN (NAMES) ORDER BY attnum";
        read_columns(self, sql, names)
    }

    /// The second lock makes a new writer wait until a killed one's last commit is decided.
    fn begin(&mut self) -> Result<(), Error> {
        if self.writers_lock.as_ref().is_none_or(|lock| lock.heartbeat.is_finished()) {
            return Err(Error::Database("the connection that held the lock has ended".into()));
        }
        self.execute(&format!(
            "{BEGIN};
             SELECT pg_advisory_xact_lock(hashtext('tidewater commit'), hashtext(current_schema()))"
        ))
    }

    fn begin_snapshot(&mut self) -> Result<(), Error> {
        self.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    }

    fn end_snapshot(&mut self) -> Result<(), Error> {
        self.execute("ROLLBACK")
    }

    fn texts_without_log(&mut self, _: &str) -> Option<Vec<String>> {
        None
    }

    fn require_unicode(&mut self) -> Result<(), Error> {
        if self.holds.is_some() { Err(Error::NotUnicode) } else { Ok(()) }
    }

    fn escape(&mut self, json: &str) -> Result<Option<String>, Error> {
        let mut escaped = String::new();
        for character in json.chars() {
            if self.can_hold(character)? {
                escaped.push(character);
            } else {
                let mut units = [0; 2];
                let units = character.encode_utf16(&mut units).iter();
                escaped.extend(units.map(|unit| format!("\\u{unit:04x}")));
            }
        }
        Ok((escaped != json).then_some(escaped))
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        self.execute(&schema.replace("/* POSTGRESQL", "").replace("POSTGRESQL */", ""))
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        let typed = parameters.iter().map(|value| match value {
            Value::Text(_) => (value, Type::TEXT),
            Value::Integer(_) | Value::Null => (value, Type::INT8),
        });
        let rows = self.waiter.wait(self.client.query_typed_raw(sql, typed))??;
        let mut values = Vec::new();
        let mut chunks = pin!(rows.ready_chunks(ROWS_AT_ONCE));
        while let Some(rows) = self.waiter.wait(chunks.next())? {
            for row in rows {
                let row = row?;
                values.resize(row.len(), Value::Null);
                for (at, (value, column)) in values.iter_mut().zip(row.columns()).enumerate() {
                    *value = match *column.type_() {
                        Type::INT8 => row.try_get::<_, Option<i64>>(at)?.into(),
                        _ => row.try_get::<_, Option<String>>(at)?.into(),
                    };
                }
                visit(&values)?;
            }
        }
        Ok(())
    }

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        // All text is JSON or ASCII, but for the names of assets, which have been made to fit.
        let mut values = Cow::Borrowed(values);
        for at in 0..self.holds.as_ref().map_or(0, |_| values.len()) {
            if let Value::Text(text) = &values[at]
                && !text.is_ascii()
                && let Some(escaped) = self.escape(text)?
            {
                values.to_mut()[at] = escaped.into();
            }
        }
        let sql = format!("COPY {table} FROM STDIN (FORMAT binary)");
        let mut copy = pin!(self.waiter.wait(self.client.copy_in(&sql))??);
        // Sent in pieces, so that the server works on one while the next is encoded.
        let mut piece = COPY_HEADER.to_vec();
        for rows in values.chunks(ROWS_AT_ONCE * width) {
            rows.chunks(width).for_each(|row| put_row(row, &mut piece));
            self.waiter.wait(copy.send(Bytes::from(std::mem::take(&mut piece))))??;
        }
        self.waiter.wait(copy.finish())??;
        Ok(())
    }
}

fn put_row(row: &[Value], out: &mut Vec<u8>) {
    out.extend((row.len() as i16).to_be_bytes());
    for value in row {
        let bytes: &[u8] = match value {
            Value::Null => {
                out.extend((-1i32).to_be_bytes());
                continue;
            }
            Value::Integer(number) => &number.to_be_bytes(),
            Value::Text(text) => text.as_bytes(),
        };
        out.extend((bytes.len() as i32).to_be_bytes());
        out.extend_from_slice(bytes);
    }
}

impl ToSql for Value {
    fn to_sql(
        &self,
        kind: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        match self {
            Self::Null => Ok(IsNull::Yes),
            Self::Integer(number) => number.to_sql_checked(kind, out),
            Self::Text(text) => text.to_sql_checked(kind, out),
        }
    }

    fn accepts(kind: &Type) -> bool {
        [Type::INT8, Type::TEXT].contains(kind)
    }

    to_sql_checked!();
}
