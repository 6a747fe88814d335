//! Books in the first schema on a PostgreSQL connection's search path.

use std::collections::HashMap;
use std::env;
use std::io::Write;

use bytes::BytesMut;
use postgres::config::{Host, SslMode};
use postgres::error::SqlState;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use postgres::{Client, Config, NoTls, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{Access, Database, LOCK_PATIENCE, Value, Visit};
use crate::Error;

/// What a binary `COPY` begins with: its signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub(super) struct Postgresql {
    client: Client,
    prepared: HashMap<String, Statement>,
}

impl Postgresql {
    pub fn connect(url: &str, access: Access) -> Result<Self, Error> {
        let mut config = parse(url)?;
        if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        let mut client = if wants_tls(&config) {
            let (tls, _) = MakeRustlsConnect::with_native_certs()
                .map_err(|_| Error::Database("no root certificates; set SSL_CERT_FILE".into()))?;
            config.ssl_mode(SslMode::Require).connect(tls)?
        } else {
            config.connect(NoTls)?
        };
        if access == Access::Write {
            lock(&mut client)?;
        }
        Ok(Self { client, prepared: HashMap::new() })
    }
}

/// The parser's errors quote what it could not read. Only in a URL is that never a password.
fn parse(text: &str) -> Result<Config, Error> {
    if text.starts_with("postgresql://") || text.starts_with("postgres://") {
        return Ok(text.parse()?);
    }
    let config = text.parse::<Config>().or(Err(Error::BadLocation))?;
    // Settings with semicolons between them are read as one long value.
    let is_one_value = text.contains(';') && !text.trim().contains(char::is_whitespace);
    let has_server = !(config.get_hosts().is_empty() && config.get_hostaddrs().is_empty());
    if has_server && !is_one_value { Ok(config) } else { Err(Error::BadLocation) }
}

/// Unless the URL says which, a server on another machine needs TLS. PostgreSQL's own default would
/// let anyone on the path turn it off.
fn wants_tls(config: &Config) -> bool {
    let is_remote = |host: &Host| match host {
        Host::Tcp(name) => !["localhost", "127.0.0.1", "::1"].contains(&name.as_str()),
        Host::Unix(_) => false,
    };
    match config.get_ssl_mode() {
        SslMode::Disable => false,
        SslMode::Prefer => {
            config.get_hosts().iter().any(is_remote)
                || config.get_hostaddrs().iter().any(|address| !address.is_loopback())
        }
        _ => true,
    }
}

/// The lock lasts as long as the session. So the last commit of a writer that was killed has either
/// happened or been rolled back by the time that the next one reads how far the books have got.
fn lock(client: &mut Client) -> Result<(), Error> {
    let locked = client.batch_execute(&format!(
        "SET LOCAL lock_timeout = {};
         SELECT pg_advisory_lock(hashtext('tidewater'), hashtext(current_schema()))",
        LOCK_PATIENCE.as_millis()
    ));
    match locked {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => Err(Error::Locked),
        other => Ok(other?),
    }
}

impl Database for Postgresql {
    fn has_table(&mut self, name: &str) -> Result<bool, Error> {
        let sql = "SELECT to_regclass(quote_ident(current_schema()) || '.' || $1) IS NOT NULL";
        Ok(self.client.query_one(sql, &[&name])?.try_get(0)?)
    }

    fn create_tables(&mut self, schema: &str) -> Result<(), Error> {
        Ok(self.client.batch_execute(schema)?)
    }

    fn each(&mut self, sql: &str, parameters: &[Value], visit: Visit<'_>) -> Result<(), Error> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql.into(), self.client.prepare(sql)?);
        }
        let statement = &self.prepared[sql];
        let mut values = vec![Value::Null; statement.columns().len()];
        let mut rows = self.client.query_raw(statement, parameters)?;
        while let Some(row) = rows.next()? {
            for (at, (value, column)) in values.iter_mut().zip(row.columns()).enumerate() {
                *value = match *column.type_() {
                    Type::INT8 => row.try_get::<_, Option<i64>>(at)?.into(),
                    _ => row.try_get::<_, Option<String>>(at)?.into(),
                };
            }
            visit(&values)?;
        }
        Ok(())
    }

    fn append(&mut self, table: &str, width: usize, values: &[Value]) -> Result<(), Error> {
        let mut copy = self.client.copy_in(&format!("COPY {table} FROM STDIN (FORMAT binary)"))?;
        // Sent in pieces, so that the server works on one while the next is encoded.
        let mut piece = COPY_HEADER.to_vec();
        for rows in values.chunks(1024 * width) {
            rows.chunks(width).for_each(|row| put_row(row, &mut piece));
            copy.write_all(&piece).map_err(|error| Error::Database(error.to_string()))?;
            piece.clear();
        }
        copy.finish()?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_elsewhere_needs_tls_unless_the_url_says_not() {
        let wants = |url: &str| wants_tls(&url.parse().unwrap());
        assert!(wants("postgresql://db.example/books"));
        assert!(wants("postgresql://localhost/books?sslmode=require"));
        assert!(!wants("postgresql://db.example/books?sslmode=disable"));
        assert!(wants("postgresql://localhost/books?hostaddr=192.0.2.1"));
        assert!(!wants("postgresql://localhost/books"));
        assert!(!wants("postgresql:///books?host=/run/postgresql"));
    }
}
