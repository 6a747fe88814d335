//! The books against the serial reference, in SQLite and in PostgreSQL.

mod answers;
#[path = "../../../ledger/tests/common/mod.rs"]
mod common;
mod databases;
mod generated;
mod history;

use tempfile::TempDir;
use tidewater_books::Books;

/// Runs a test on a place for books in each kind of database.
fn in_both(test: impl Fn(&str) + Sync) {
    std::thread::scope(|scope| {
        scope.spawn(|| test(&databases::Server::start().url()));
        test(&file(&TempDir::new().unwrap(), "books.db"));
    });
}

fn file(folder: &TempDir, name: &str) -> String {
    folder.path().join(name).display().to_string()
}

fn open(location: &str) -> Books {
    Books::open(&location.parse().unwrap()).unwrap()
}
