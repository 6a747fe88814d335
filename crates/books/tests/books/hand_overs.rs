//! Crossing a hand-over, in both kinds of database.

use tidewater_books::{Books, Error, Moment, Settings};
use tidewater_types::{AccountId, HandOver, Height, Plan, SecretKey, Timestamp, ValidatorId};

use crate::common::World;
use crate::databases::{assert_same_rows, sql};
use crate::history::History;

const SETTINGS: Settings = Settings { venue: None, period_rows: 3 };

in_both_databases!(
    books_of_the_first_release_drop_empty_heights_and_gain_the_new_tables,
    books_with_a_lost_transaction_keep_it_and_answer_no_more,
    a_users_own_tables_are_left_alone_whatever_their_names,
    a_users_view_is_not_taken_for_a_renamed_table,
    a_column_that_a_user_adds_hides_no_trade,
);

/// An empty height, a busy one, and eight more that are empty.
pub fn history() -> History {
    let mut world = World::new(1, 0);
    let mut history = History::new(world.genesis.clone());
    for height in 1..=10 {
        history.add(Timestamp(height), world.batches(if height == 2 { 40 } else { 0 }));
    }
    history
}

fn hand_over_at(History { chain, records, .. }: &History, base: usize) {
    let plan = Plan::after(chain, *records[base - 1].header());
    let validators = vec![(ValidatorId(0), plan.sign(chain, &SecretKey::from_seed([2; 32])))];
    chain.follow(HandOver { plan, validators, councillors: Vec::new() }.into()).unwrap();
}

const LATER_TABLES: [&str; 8] = [
    "trades",
    "asset_kinds",
    "hand_overs",
    "recent_headers",
    "given_up",
    "last_certified",
    "failed_trades",
    "withheld_accounts",
];

pub fn as_first_released(location: &str) {
    LATER_TABLES.iter().for_each(|table| _ = sql(location, &format!("DROP TABLE {table}")));
    sql(location, "ALTER TABLE entries DROP COLUMN trade");
    sql(location, "ALTER TABLE books DROP COLUMN last_rows");
    sql(location, "UPDATE books SET version = 2");
}

fn a_users_own_tables_are_left_alone_whatever_their_names(location: &str) {
    let mut world = World::with_nets(1, 0);
    let mut history = History::new(world.genesis.clone());
    history.enter_all(location, SETTINGS);
    as_first_released(location);
    let theirs = || LATER_TABLES.into_iter().chain(["first_view"]);
    for table in theirs() {
        sql(location, &format!("CREATE TABLE {table} AS SELECT 'ours' AS reference"));
    }
    sql(location, "CREATE INDEX trades_by_reference ON trades (reference)");
    let read = || {
        let mut books = crate::open(location);
        let whole = books.statement(AccountId(0), Moment::Height(Height(0)), books.end());
        books.lines(&whole.unwrap(), |_| Ok(())).unwrap();
    };
    read();
    history.add(Timestamp(1), world.batches(300));
    history.enter_all(location, SETTINGS);
    read();
    assert!(!sql(location, "SELECT * FROM tidewater_trades").is_empty());
    assert_eq!(sql(location, "SELECT version FROM books"), [[Some("4".into())]]);
    for table in theirs() {
        assert_eq!(sql(location, &format!("SELECT * FROM {table}")), [[Some("ours".into())]]);
    }
}

fn a_users_view_is_not_taken_for_a_renamed_table(location: &str) {
    let history = history();
    history.enter_all(location, SETTINGS);
    sql(location, "CREATE VIEW tidewater_trades AS SELECT reference FROM trades");
    assert_eq!(history.keeper(location, SETTINGS).unwrap().height(), Height(10));
}

fn a_column_that_a_user_adds_hides_no_trade(location: &str) {
    let mut world = World::with_nets(1, 0);
    let mut history = History::new(world.genesis.clone());
    history.add(Timestamp(1), world.batches(300));
    history.enter_all(location, SETTINGS);
    let before = sql(location, "UPDATE trades SET reference = 'ours' RETURNING trade").len();
    assert!(before > 0);
    let count = || crate::open(location).referenced("ours").unwrap().len();
    sql(location, "ALTER TABLE trades ADD COLUMN reconciled BIGINT");
    for version in [2, 3, 4] {
        sql(location, &format!("UPDATE books SET version = {version}"));
        assert_eq!(count(), before);
    }
}

fn books_of_the_first_release_drop_empty_heights_and_gain_the_new_tables(location: &str) {
    let mut history = history();
    history.enter_all(location, SETTINGS);
    as_first_released(location);
    hand_over_at(&history, 3);
    assert_eq!(history.keeper(location, SETTINGS).unwrap().height(), Height(3));

    let folder = tempfile::TempDir::new().unwrap();
    history.records.truncate(3);
    history.enter_all(&crate::file(&folder, "new.db"), SETTINGS);
    assert_same_rows(location, &crate::file(&folder, "new.db"));
}

fn books_with_a_lost_transaction_keep_it_and_answer_no_more(location: &str) {
    let history = history();
    history.enter_all(location, SETTINGS);
    let transactions = sql(location, "SELECT * FROM transactions");
    hand_over_at(&history, 1);
    assert!(matches!(history.keeper(location, SETTINGS), Err(Error::LostSide(Height(1)))));
    assert!(matches!(Books::open(&location.parse().unwrap()), Err(Error::LostSide(Height(1)))));
    assert_eq!(sql(location, "SELECT * FROM transactions"), transactions);
}

/// A view stands in for a pooler that sends all but the writer's transactions to an old replica.
#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn postgresql_books_are_not_taken_across_a_hand_over_on_a_replicas_word() {
    let (history, server) = (history(), crate::databases::Server::start());
    let location = &server.url();
    history.enter_all(location, SETTINGS);
    sql(location, "UPDATE last_certified SET certified = 'null'");
    sql(location, "ALTER TABLE books RENAME TO on_primary");
    let spread = "CREATE VIEW books AS SELECT version, chain, venue, period_rows, header, period,
        filled_rows, venues, last_rows, CASE current_setting('idle_in_transaction_session_timeout')
        WHEN '0' THEN 0 ELSE height END AS height FROM on_primary";
    sql(location, spread);
    hand_over_at(&history, 1);
    assert!(matches!(history.keeper(location, SETTINGS), Err(Error::LostSide(Height(1)))));
}
