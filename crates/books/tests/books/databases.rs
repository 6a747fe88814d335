//! A real PostgreSQL server of the test's own, and every row of some books. The tests of the
//! commands use this too.
//!
//! A test that starts a server is marked `#[ignore]` and has `postgresql` in its name, by which
//! `.ci/run` finds it.
#![allow(dead_code, reason = "each test uses a part")]

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use postgres::{NoTls, SimpleQueryMessage};
use rusqlite::types::Value;
use tempfile::TempDir;

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65534;

/// It listens on a socket in its folder, and is stopped when dropped.
pub struct Server {
    folder: TempDir,
    port: u16,
}

impl Server {
    pub fn start() -> Self {
        let server = Self::create(5432);
        server.resume("-c listen_addresses=");
        server
    }

    /// It also listens on `port` of loopback, with TLS and the certificate `server.crt`.
    pub fn start_with_tls(port: u16) -> Self {
        let server = Self::create(port);
        let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
            -subj /CN=localhost -addext subjectAltName=DNS:localhost \
            -addext basicConstraints=critical,CA:FALSE -keyout data/server.key -out data/server.crt";
        server.run("openssl".as_ref(), request.split_whitespace());
        server.resume("-c listen_addresses=127.0.0.1 -c ssl=on");
        server
    }

    fn create(port: u16) -> Self {
        let folder = TempDir::new().unwrap();
        if folder.path().metadata().unwrap().uid() == 0 {
            chown(&folder, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let server = Self { folder, port };
        server.run(&program("initdb"), ["-D", "data", "-U", "books", "-A", "trust", "--no-sync"]);
        server
    }

    pub fn url(&self) -> String {
        format!("postgresql://books@/postgres?host={}&port={}", self.path().display(), self.port)
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// Starts PgBouncer before it, pooling by transaction, and gives that one's URL.
    pub fn pooled_url(&self) -> String {
        let (path, port) = (self.path().display(), self.port);
        let settings = format!(
            "[databases]\npostgres = host={path} port={port} user=books\n[pgbouncer]\n\
             unix_socket_dir = {path}\nlisten_port = 1\nauth_type = any\n\
             pool_mode = transaction\npidfile = pooler.pid\nlogfile = pooler.log"
        );
        fs::write(self.path().join("pooler.ini"), settings).unwrap();
        self.run("/usr/sbin/pgbouncer".as_ref(), ["-d", "pooler.ini"]);
        // Its socket exists a moment before it listens.
        while std::os::unix::net::UnixStream::connect(self.path().join(".s.PGSQL.1")).is_err() {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        format!("postgresql://books@/postgres?host={path}&port=1")
    }

    /// From now on, a caller over TCP must show the server's own certificate.
    pub fn demand_client_certificate(&self) {
        let rule = "hostssl all all 127.0.0.1/32 trust clientcert=verify-ca";
        fs::write(self.path().join("data/pg_hba.conf"), rule).unwrap();
        self.stop();
        self.resume("-c listen_addresses=127.0.0.1 -c ssl=on -c ssl_ca_file=server.crt");
    }

    /// Ends every process without a checkpoint, and starts again by recovering from the log.
    pub fn crash(&self) {
        self.stop();
        self.resume("-c listen_addresses=");
    }

    pub fn resume(&self, options: &str) {
        let options = format!("-k {} -p {} {options}", self.path().display(), self.port);
        self.run(
            &program("pg_ctl"),
            ["start", "-D", "data", "-l", "log", "-t", "300", "-o", &options],
        );
    }

    pub fn stop(&self) {
        self.run(&program("pg_ctl"), ["stop", "-D", "data", "-m", "immediate"]);
    }

    pub fn run<'a>(&self, program: &Path, arguments: impl IntoIterator<Item = &'a str>) {
        let owner = self.path().metadata().unwrap();
        let mut command = Command::new(program);
        command.args(arguments).current_dir(self.path()).uid(owner.uid()).gid(owner.gid());
        let output = command.output().expect("these tests need PostgreSQL's server installed");
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || std::thread::panicking(), "{command:?}: {complaint}");
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.run("sh".as_ref(), ["-c", "[ ! -e pooler.pid ] || kill -9 $(cat pooler.pid)"]);
        self.stop();
    }
}

/// Debian keeps the server's programs off the path.
fn program(name: &str) -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let found = versions.map(|version| version.path().join("bin").join(name));
    found.filter(|path| path.exists()).max().unwrap_or(name.into())
}

/// The rows of a statement, as text, from a file or a URL.
pub fn sql(location: &str, sql: &str) -> Vec<Vec<Option<String>>> {
    if location.starts_with("postgresql://") {
        // The client has a runtime of its own, which cannot be started within a test's.
        let ask = || postgres::Client::connect(location, NoTls).unwrap().simple_query(sql);
        let messages = std::thread::scope(|scope| scope.spawn(ask).join().unwrap());
        let row = |message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
        };
        return messages.unwrap().into_iter().filter_map(row).collect();
    }
    let connection = rusqlite::Connection::open(location).unwrap();
    let mut statement = connection.prepare(sql).unwrap();
    let width = statement.column_count();
    let text = |value| match value {
        Value::Integer(number) => Some(number.to_string()),
        Value::Text(text) => Some(text),
        _ => None,
    };
    let rows = statement.query_map([], |row| (0..width).map(|at| row.get(at).map(text)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}

#[track_caller]
pub fn assert_same_rows(one: &str, other: &str) {
    let tables = "books assets accounts asset_runs periods heights transactions entries brought_forward \
         failed_trades";
    for table in tables.split(' ') {
        let [mut one, mut other] =
            [one, other].map(|at| sql(at, &format!("SELECT * FROM {table}")));
        one.sort();
        other.sort();
        let difference = one.iter().zip(&other).find(|(one, other)| one != other);
        assert_eq!((difference, one.len()), (None, other.len()), "in {table}");
    }
}
