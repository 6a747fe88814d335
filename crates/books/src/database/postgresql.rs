//! Books in the first schema on a PostgreSQL connection's search path.
//!
//! Invariant: the connection is always in a transaction, which between statements is an empty one. So
//! a pooler gives it one session for as long as it lasts, and discards that session afterwards,
//! with its lock and its prepared statements.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{SinkExt, StreamExt};
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, NoTls, Statement};

use super::connection_string::Target;
use super::{Access, Database, LOCK_PATIENCE, Value, Visit};
use crate::Error;

/// What a binary `COPY` begins with: its signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COMMIT_AND_BEGIN: &str = "COMMIT; BEGIN";
const ROWS_AT_ONCE: usize = 1024;

pub(super) struct Postgresql {
    client: Client,
    prepared: HashMap<String, Statement>,
    /// Whether the books have begun the transaction that is open.
    has_begun: bool,
    waiter: Waiter,
}

/// Runs calls to the server, each within a limit.
struct Waiter {
    runtime: Runtime,
    limit: Duration,
}

impl Waiter {
    fn wait<T>(&self, call: impl Future<Output = T>) -> Result<T, Error> {
        let answer = self.runtime.block_on(async { tokio::time::timeout(self.limit, call).await });
        answer.map_err(|_| {
            let seconds = self.limit.as_secs();
            Error::Database(format!(
                "PostgreSQL has not answered for {seconds} s. Run this again, and if the server is \
                 only slow, add a greater `call_timeout` to its connection string"
            ))
        })
    }
}

impl Postgresql {
    pub fn connect(text: &str, access: Access) -> Result<Self, Error> {
        let Target { config, tls, call_timeout } =
            Target::parse(text, |it| std::env::var(it).ok())?;
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|why| Error::Database(why.to_string()))?;
        let waiter = Waiter { runtime, limit: call_timeout };
        let client = if let Some(tls) = tls {
            let (client, connection) = waiter.wait(config.connect(tls.connector()?))??;
            waiter.runtime.spawn(connection);
            client
        } else {
            let (client, connection) = waiter.wait(config.connect(NoTls))??;
            waiter.runtime.spawn(connection);
            client
        };
        let this = Self { client, prepared: HashMap::new(), has_begun: false, waiter };
        this.execute("BEGIN; SET idle_in_transaction_session_timeout = 0")?;
        if access == Access::Write {
            this.lock()?;
        }
        this.end_statement()?;
        Ok(this)
    }

    /// The lock lasts as long as the session. So the last commit of a writer that was killed has
    /// either happened or been rolled back by the time that the next reads how far the books have got.
    fn lock(&self) -> Result<(), Error> {
        let sql = format!(
            "SET LOCAL lock_timeout = {};
             SELECT pg_advisory_lock(hashtext('tidewater'), hashtext(current_schema()))",
            LOCK_PATIENCE.as_millis()
        );
        match self.waiter.wait(self.client.batch_execute(&sql))? {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => Err(Error::Locked),
            other => Ok(other?),
        }
    }

    fn execute(&self, sql: &str) -> Result<(), Error> {
        Ok(self.waiter.wait(self.client.batch_execute(sql))??)
    }

    /// Commits a statement that stands alone.
    fn end_statement(&self) -> Result<(), Error> {
        if self.has_begun { Ok(()) } else { self.execute(COMMIT_AND_BEGIN) }
    }

    fn query(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql.into(), self.waiter.wait(self.client.prepare(sql))??);
        }
        let statement = &self.prepared[sql];
        let mut values = vec![Value::Null; statement.columns().len()];
        let rows = self.waiter.wait(self.client.query_raw(statement, parameters))??;
        let mut chunks = pin!(rows.ready_chunks(ROWS_AT_ONCE));
        while let Some(rows) = self.waiter.wait(chunks.next())? {
            for row in rows {
                let row = row?;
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
}

impl Database for Postgresql {
    fn has_table(&mut self, name: &str) -> Result<bool, Error> {
        let sql = "SELECT to_regclass(quote_ident(current_schema()) || '.' || $1) IS NOT NULL";
        let row = self.waiter.wait(self.client.query_one(sql, &[&name]))??;
        self.end_statement()?;
        Ok(row.try_get(0)?)
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        self.execute(schema)?;
        self.end_statement()
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        match sql {
            "BEGIN" => self.has_begun = true,
            "COMMIT" => self.has_begun = false,
            _ => self.query(sql, parameters, visit)?,
        }
        self.end_statement()
    }

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        let sql = format!("COPY {table} FROM STDIN (FORMAT binary)");
        let mut copy = pin!(self.waiter.wait(self.client.copy_in(&sql))??);
        // Sent in pieces, so that the server works on one while the next is encoded.
        let mut piece = COPY_HEADER.to_vec();
        for rows in values.chunks(ROWS_AT_ONCE * width) {
            rows.chunks(width).for_each(|row| put_row(row, &mut piece));
            self.waiter.wait(copy.send(Bytes::from(std::mem::take(&mut piece))))??;
        }
        self.waiter.wait(copy.finish())??;
        self.end_statement()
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
