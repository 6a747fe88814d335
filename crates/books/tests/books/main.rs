//! The books against the serial reference, in SQLite and in PostgreSQL.

/// Makes two tests of each function that takes a place for books: one for each kind of database.
macro_rules! in_both_databases {
    ($($test:ident),* $(,)?) => {
        mod sqlite {
            $(#[test]
            fn $test() {
                super::$test(&crate::file(&tempfile::TempDir::new().unwrap(), "books.db"));
            })*
        }

        mod postgresql {
            $(#[test]
            #[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
            fn $test() {
                super::$test(&crate::databases::Server::start().url());
            })*
        }
    };
}

mod answers;
mod booking;
mod certificates;
#[path = "../../../ledger/tests/common/mod.rs"]
mod common;
mod databases;
mod generated;
mod hand_overs;
mod history;
mod hosted;
mod restoring;

use tempfile::TempDir;
use tidewater_books::Books;

fn file(folder: &TempDir, name: &str) -> String {
    folder.path().join(name).display().to_string()
}

fn open(location: &str) -> Books {
    Books::open(&location.parse().unwrap()).unwrap()
}
