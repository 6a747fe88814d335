//! Books that a restore has left short catch up, or fail as damaged. And a SQLite file's neighbours.

use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use tidewater_books::{Bookkeeper, Books, Moment, Settings};
use tidewater_types::{AccountId, AssetKind, Height, HeightRecord, Timestamp, VenueId};

use crate::common::World;
use crate::databases::{assert_same_rows, sql};
use crate::file;
use crate::history::History;

const SETTINGS: Settings = Settings { venue: None, period_rows: Settings::PERIOD_ROWS };

in_both_databases!(
    books_that_lack_one_tables_rows_are_damaged,
    books_of_version_2_that_lack_one_tables_rows_are_damaged,
    books_of_version_2_that_lack_their_last_rows_answer_no_query,
    books_of_version_2_that_lack_their_assets_kinds_are_not_upgraded,
    open_books_give_no_answer_from_a_replica_that_is_behind,
);

fn history() -> History {
    let mut world = World::with_nets(1, 0);
    let mut history = History::new(world.genesis.clone());
    (1..=9).for_each(|height| history.add(Timestamp(height), world.batches(300)));
    history
}

fn enter(mut keeper: Bookkeeper, records: &[HeightRecord]) -> Bookkeeper {
    records.iter().for_each(|record| keeper.enter(record).unwrap());
    keeper.commit().unwrap();
    keeper
}

#[track_caller]
fn assert_damaged(history: &History, location: &str, case: &str) {
    let errors =
        [Books::open(&location.parse().unwrap()).err(), history.keeper(location, SETTINGS).err()];
    assert_eq!(errors.map(|it| it.map(|it| it.code())), [Some("books_damaged"); 2], "{case}");
}

/// `pg_restore` fills one table at a time.
fn assert_damaged_without_each(tables: &str, history: &History, location: &str) {
    for table in tables.split(' ') {
        sql(location, &format!("CREATE TABLE kept AS SELECT * FROM {table}"));
        sql(location, &format!("DELETE FROM {table}"));
        assert_damaged(history, location, table);
        sql(location, &format!("INSERT INTO {table} SELECT * FROM kept"));
        sql(location, "DROP TABLE kept");
    }
}

fn books_that_lack_one_tables_rows_are_damaged(location: &str) {
    let history = history();
    history.enter_all(location, SETTINGS);
    let tables = "books assets accounts periods heights transactions entries brought_forward \
                  trades last_certified failed_trades";
    assert_damaged_without_each(tables, &history, location);
    sql(location, "UPDATE books SET version = 2");
    assert_damaged_without_each("trades", &history, location);
    sql(location, "UPDATE books SET version = 4");
    assert_eq!(history.keeper(location, SETTINGS).unwrap().height(), Height(9));
    sql(location, "DELETE FROM transactions WHERE height = 4");
    assert_eq!(history.keeper(location, SETTINGS).err().unwrap().code(), "books_damaged");
}

fn books_of_version_2_that_lack_one_tables_rows_are_damaged(location: &str) {
    let history = crate::hand_overs::history();
    // So the open period has no transaction.
    history.enter_all(location, Settings { period_rows: 3, ..SETTINGS });
    crate::hand_overs::as_first_released(location);
    let tables = "books assets accounts periods heights transactions entries brought_forward";
    assert_damaged_without_each(tables, &history, location);
    assert_eq!(history.keeper(location, SETTINGS).unwrap().height(), Height(10));
}

fn books_of_version_2_that_lack_their_last_rows_answer_no_query(location: &str) {
    let history = crate::hand_overs::history();
    history.enter_all(location, SETTINGS);
    crate::hand_overs::as_first_released(location);
    crate::open(location);
    let last = "(SELECT MAX(position) FROM transactions)";
    sql(location, &format!("DELETE FROM entries WHERE position = {last}"));
    sql(location, &format!("DELETE FROM transactions WHERE position = {last}"));
    assert_damaged(&history, location, "the last transaction");
}

fn books_of_version_2_that_lack_their_assets_kinds_are_not_upgraded(location: &str) {
    let mut genesis = World::with_nets(1, 0).genesis;
    genesis.assets[0].kind = Some(AssetKind::Security);
    let history = History::new(genesis);
    history.enter_all(location, SETTINGS);
    sql(location, "ALTER TABLE books DROP COLUMN last_rows");
    sql(location, "ALTER TABLE last_certified DROP COLUMN notes");
    sql(location, "UPDATE books SET version = 2");
    sql(location, "DELETE FROM asset_kinds");
    let error = history.keeper(location, SETTINGS).err();
    assert_eq!(error.map(|it| it.code()), Some("books_damaged"));
}

fn open_books_give_no_answer_from_a_replica_that_is_behind(location: &str) {
    history().enter_all(location, SETTINGS);
    let mut books = crate::open(location);
    let (account, genesis, end) = (AccountId(0), Moment::Height(Height(0)), books.end());
    let statement = books.statement(account, genesis, end).unwrap();
    for table in ["entries", "transactions", "trades", "heights WHERE height > 0"] {
        sql(location, &format!("DELETE FROM {table}"));
    }
    let errors = [
        books.holdings(VenueId(0), statement.to).err(),
        books.statement(account, genesis, end).err(),
        books.lines(&statement, |_| Ok(())).err(),
        books.referenced("any").err(),
    ];
    assert_eq!(errors.map(|it| it.map(|it| it.code())), [Some("database_failed"); 4]);
}

#[test]
fn a_backup_beside_a_killed_indexers_log_is_refused_and_without_it_catches_up() {
    // With `VACUUM INTO` even a backup that is newer than the log's start does not fit it.
    for (is_vacuumed, restart_at) in [(false, 6), (true, 6), (true, 3)] {
        let (history, folder) = (history(), TempDir::new().unwrap());
        let [books, backup, restored] = ["books", "backup", "restored"].map(|it| file(&folder, it));
        let keeper = |location: &str| history.keeper(location, SETTINGS).unwrap();
        drop(enter(keeper(&books), &history.records[..3]));
        match is_vacuumed {
            true => _ = sql(&books, &format!("VACUUM INTO '{backup}'")),
            false => _ = fs::copy(&books, &backup).unwrap(),
        }
        if restart_at > 3 {
            drop(enter(keeper(&books), &history.records[3..restart_at]));
        }
        let _running = enter(keeper(&books), &history.records[restart_at..]);

        fs::copy(format!("{books}-wal"), format!("{restored}-wal")).unwrap();
        fs::copy(&backup, &restored).unwrap();
        assert_damaged(&history, &restored, &format!("{is_vacuumed} {restart_at}"));
        fs::remove_file(format!("{restored}-wal")).unwrap();
        drop(enter(keeper(&restored), &history.records[3..]));
        assert_same_rows(&restored, &books);
    }
}

#[test]
fn a_symbolic_link_does_not_get_round_the_lock() {
    let (history, folder) = (history(), TempDir::new().unwrap());
    symlink("books.db", file(&folder, "link.db")).unwrap();
    let _first = history.keeper(&file(&folder, "link.db"), SETTINGS).unwrap();
    let second = history.keeper(&file(&folder, "books.db"), SETTINGS);
    assert_eq!(second.err().unwrap().code(), "books_locked");
}

#[test]
fn a_reader_that_cannot_make_the_log_reads_without_it_until_there_is_one() {
    let (history, folder) = (history(), TempDir::new().unwrap());
    let [books, log] = ["books.db", "books.db-wal"].map(|name| file(&folder, name));
    drop(enter(history.keeper(&books, SETTINGS).unwrap(), &history.records[..3]));
    // Any other program deletes the log as it closes. Not even root can make it through this link.
    sql(&books, "SELECT * FROM books");
    symlink("no/such/folder", &log).unwrap();
    let mut reader = crate::open(&books);
    assert_eq!(reader.end(), Moment::Height(Height(3)));

    fs::remove_file(&log).unwrap();
    let _running = enter(history.keeper(&books, SETTINGS).unwrap(), &history.records[3..]);
    reader.refresh().unwrap();
    assert_eq!(reader.end(), Moment::Height(Height(9)));
}

#[test]
fn a_backup_of_version_2_is_refused_beside_the_log_of_the_upgrade() {
    let (history, folder) = (crate::hand_overs::history(), TempDir::new().unwrap());
    let [books, restored] = ["books", "restored"].map(|name| file(&folder, name));
    history.enter_all(&books, SETTINGS);
    crate::hand_overs::as_first_released(&books);
    // The same pages as the books had, but an earlier height, which the log covers.
    fs::copy(&books, &restored).unwrap();
    sql(&restored, "UPDATE books SET height = 3");
    let _running = history.keeper(&books, SETTINGS).unwrap();
    fs::copy(format!("{books}-wal"), format!("{restored}-wal")).unwrap();
    assert_damaged(&history, &restored, "version 2");
}

#[test]
fn books_that_were_restored_through_the_log_go_on() {
    let (history, folder) = (history(), TempDir::new().unwrap());
    let books = file(&folder, "books");
    let keeper = || history.keeper(&books, SETTINGS).unwrap();
    history.records[..8].chunks(1).for_each(|one| drop(enter(keeper(), one)));
    // An open connection keeps a backup's notes in the log, as it does after `.restore`.
    let report = rusqlite::Connection::open(&books).unwrap();
    report.execute_batch("UPDATE last_certified SET notes = '{}'").unwrap();
    drop((enter(keeper(), &history.records[8..]), report));
    assert_eq!(keeper().height(), Height(9));
}
