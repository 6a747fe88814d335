//! Crossing a hand-over, in both kinds of database.

use tidewater_books::{Books, Error, Settings};
use tidewater_types::{HandOver, Height, Plan, SecretKey, Timestamp, ValidatorId};

use crate::common::World;
use crate::databases::{assert_same_rows, sql};
use crate::history::History;

const SETTINGS: Settings = Settings { venue: None, period_rows: 3 };

in_both_databases!(
    books_of_the_first_release_drop_empty_heights_and_gain_the_new_tables,
    books_with_a_given_up_transaction_keep_it_and_answer_no_more,
);

/// An empty height, a busy one, and eight more that are empty.
fn history() -> History {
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

fn books_of_the_first_release_drop_empty_heights_and_gain_the_new_tables(location: &str) {
    let mut history = history();
    history.enter_all(location, SETTINGS);
    for table in
        ["trades", "asset_kinds", "hand_overs", "recent_headers", "given_up", "last_certified"]
    {
        sql(location, &format!("DROP TABLE {table}"));
    }
    sql(location, "ALTER TABLE entries DROP COLUMN trade");
    hand_over_at(&history, 3);
    assert_eq!(history.keeper(location, SETTINGS).unwrap().height(), Height(3));

    let folder = tempfile::TempDir::new().unwrap();
    history.records.truncate(3);
    history.enter_all(&crate::file(&folder, "new.db"), SETTINGS);
    assert_same_rows(location, &crate::file(&folder, "new.db"));
}

fn books_with_a_given_up_transaction_keep_it_and_answer_no_more(location: &str) {
    let history = history();
    history.enter_all(location, SETTINGS);
    let transactions = sql(location, "SELECT * FROM transactions");
    hand_over_at(&history, 1);
    assert!(matches!(history.keeper(location, SETTINGS), Err(Error::GivenUp(Height(1)))));
    assert!(matches!(Books::open(&location.parse().unwrap()), Err(Error::GivenUp(Height(1)))));
    assert_eq!(sql(location, "SELECT * FROM transactions"), transactions);
}
