//! The books' answers are final, and the same however the books were made.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tidewater_books::{Books, Location, Moment, Time as BookingTime, camt};
use tidewater_node::wall_clock;
use tidewater_types::{AccountId, Epoch, Height, Time, Timestamp, VenueId};

use super::commands::rows;
use super::in_time;
use super::stage::{Branch, Role, Stage};

const MINUTE_MS: u64 = 60_000;

fn times(stage: &Stage, books: &str) -> Vec<String> {
    rows(stage, books, "SELECT timestamp FROM heights ORDER BY height").unwrap()
}

/// A history of 60 heights, 10 s apart, in which the clocks are each height's `error_ms` fast.
fn history(first: &Branch, mut error_ms: impl FnMut(u64) -> u64) -> Branch {
    let (branch, start) = (first.fork_at(0), wall_clock().0 - 600 * MINUTE_MS);
    let mut last = Time::default();
    for height in 1..=60 {
        let ms = Timestamp(start + 10_000 * height + error_ms(height));
        last = Time { setbacks: last.setbacks + u64::from(ms < last.ms), ms };
        branch.idle_from(last, 1);
    }
    branch
}

/// The times of books that were stopped at random, and of books that were not.
async fn build_twice(seed: u64) -> [Vec<String>; 2] {
    let ((stage, first), mut rng, mut error) =
        (Stage::start().await, StdRng::seed_from_u64(seed), 0);
    stage.serve(&history(&first, |height| {
        if height % 5 == 0 {
            error =
                [0, 0, 0, 55_000, 70_000, 3 * MINUTE_MS, 90 * MINUTE_MS][rng.random_range(0..7)];
        }
        error
    }));
    stage.succeeds("index --books straight.db --until 60").await;
    let mut stop = 0;
    while stop < 60 {
        stop = (stop + rng.random_range(1..12)).min(60);
        let index = format!("index --books stopped.db --until {stop}");
        if rng.random() {
            stage.succeeds(&format!("history export log --until {stop}")).await;
            stage.succeeds(&format!("{index} --history log")).await;
        } else {
            stage.succeeds(&index).await;
        }
    }
    ["stopped.db", "straight.db"].map(|books| times(&stage, books))
}

#[tokio::test(flavor = "multi_thread")]
async fn booking_times_do_not_depend_on_where_the_indexer_or_an_export_stopped() {
    let built = futures_util::future::join_all((0..6).map(build_twice)).await;
    for (seed, [stopped, straight]) in built.iter().enumerate() {
        assert_eq!(stopped, straight, "seed {seed}");
    }
}

#[tokio::test]
async fn books_that_leapt_offline_close_if_the_leap_proves_false_and_go_on_if_not() {
    for set_back_at in [20, 99] {
        let (stage, first) = Stage::start().await;
        let fast = |height| u64::from((10..set_back_at).contains(&height)) * 90 * MINUTE_MS;
        let branch = history(&first, fast);
        stage.serve(&branch);
        stage.succeeds("history export log --until 15").await;
        (0..4).for_each(|validator| stage.cast(validator, Role::Replays(branch.clone())));
        stage.succeeds("index --history log --until 15").await;
        stage.serve(&branch);
        for line in ["index --until 60", "books statement 0"] {
            let code = stage.run(line).await["error"]["code"].take();
            assert_eq!(code.as_str(), (set_back_at == 20).then_some("books_ahead"), "{line}");
        }
    }
}

#[tokio::test]
async fn no_payment_falls_between_two_statements_at_a_height_that_was_used_again() {
    for gives_up in [false, true] {
        let (stage, old) = Stage::start().await;
        old.pay(1).idle(5);
        stage.succeeds("index --until 8").await;
        stage.serve(&old.hand_over_at(5, gives_up).idle(1).reopen().pay(2).idle(1));
        stage.succeeds("index --until 8").await;
        let lines = async |span: &str| {
            let statement = stage.succeeds(&format!("books statement 0 {span}")).await;
            statement["lines"].as_array().unwrap().len()
        };
        stage.fails("books statement 0 --from height:8", "bad_cursor").await;
        stage.fails("books balances 0 --at height:8", "bad_cursor").await;
        assert_eq!([lines("--to height:8@0").await, lines("--from height:8@0").await], [1, 1]);
        assert_eq!([lines("--to height:8@1").await, lines("--from height:6").await], [2, 1]);
        let end = stage.succeeds("books statement 0").await["to"].take();
        assert_eq!(json!([end["height"], end["epoch"]]), json!([8, 1]));
        stage.fails("books statement 0 --to height:8@2", "books_behind").await;

        stage.succeeds("index --books rebuilt.db --until 8").await;
        stage.fails("books statement 0 --books rebuilt.db --from height:8", "bad_cursor").await;
        assert_eq!(lines("--books rebuilt.db --from height:6 --to height:8").await, 1);
    }
}

#[tokio::test]
async fn books_below_a_base_that_lacks_their_payment_answer_no_more() {
    let (stage, lost) = Stage::start().await;
    lost.pay(1);
    stage.succeeds("index --until 3").await;
    stage.serve(&lost.fork_at(2).idle(7).hand_over_at(9, false).idle(1));
    stage.fails("index --until 3", "forked").await;
    stage.fails("books statement 0", "forked").await;
}

#[tokio::test]
async fn books_that_need_no_height_are_anchored_only_if_a_quorum_confirms_their_epoch() {
    let (stage, branch) = Stage::start().await;
    for _ in 0..2 {
        assert_eq!(stage.succeeds("index --until 2").await["anchored"], true);
    }
    (0..2).for_each(|validator| stage.cast(validator, Role::Replays(branch.clone())));
    assert_eq!(stage.succeeds("index --until 2").await["anchored"], false);
}

#[tokio::test]
async fn books_from_exported_history_are_anchored_only_if_a_quorum_confirms_their_epoch() {
    let (stage, branch) = Stage::start().await;
    stage.succeeds("history export log --until 2").await;
    let index = async |books| {
        let line = format!("index --books {books} --history log --until 2");
        stage.succeeds(&line).await["anchored"].take()
    };
    assert_eq!(index("online.db").await, true);
    (0..2).for_each(|validator| stage.cast(validator, Role::Replays(branch.clone())));
    assert_eq!([index("offline.db").await, index("online.db").await], [false, false]);
    assert_eq!(stage.succeeds("history export log --until 2").await["anchored"], false);
}

#[tokio::test]
async fn a_height_of_an_ended_epoch_is_reached_at_that_epochs_base() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.idle(6).hand_over_at(5, false).idle(9));
    for command in ["index", "history export log"] {
        assert_eq!(stage.succeeds(&format!("{command} --until height:8@0")).await["height"], 5);
    }
}

#[tokio::test]
async fn a_height_of_a_later_epoch_is_not_reached_by_this_ones() {
    let (stage, old) = Stage::start().await;
    old.idle(6);
    let hand_over = async {
        super::commands::until(|| old.is_awaited()).await;
        stage.serve(&old.hand_over_at(5, false).pay(1).idle(2));
        std::future::pending().await
    };
    tokio::select! {
        _ = stage.succeeds("index --until height:7@1") => {}
        () = hand_over => {}
    }
    assert_eq!(stage.succeeds("books statement 0 --to height:7@1").await["closing"], "995");
}

#[tokio::test]
async fn books_that_have_met_a_fork_answer_only_once_their_side_goes_on() {
    for are_hand_overs_rivals in [false, true] {
        let (stage, ours) = Stage::start().await;
        let theirs = ours.fork_at(2).idle(2);
        ours.pay(1);
        if are_hand_overs_rivals {
            [&ours, &theirs].iter().for_each(|side| side.hand_over(false));
        }
        stage.succeeds("index --until 3").await;
        ours.idle(1);
        stage.succeeds("history export log --until 4").await;
        stage.serve(&theirs.idle(1));
        stage.fails("index --until 4", "forked").await;
        stage.fails("books statement 0", "forked").await;
        stage.fails("index --until 3", "forked").await;
        stage.fails("index --history log --until 4", "forked").await;
        stage.fails("books statement 0", "forked").await;
        stage.serve(&ours.idle(1));
        stage.succeeds("index --until 5").await;
        assert_eq!(stage.succeeds("books statement 0").await["closing"], "995");
    }
}

#[tokio::test]
async fn books_of_version_2_that_lack_their_hand_overs_are_damaged() {
    let (stage, old) = Stage::start().await;
    stage.serve(&old.hand_over_at(2, false).pay(1));
    stage.succeeds("index --until 3").await;
    as_version_2_without(&stage, "hand_overs");
    stage.fails("books statement 0", "books_damaged").await;
    stage.fails("index --until 3", "books_damaged").await;
}

#[tokio::test]
async fn the_last_line_of_json_is_the_error_after_a_bad_flag_or_half_a_statement() {
    let (stage, branch) = Stage::start().await;
    stage.fails("books statement 0 --bogus", "bad_request").await;
    branch.commit(1, &vec![super::stage::payment(); 3]);
    stage.succeeds("index --until 3").await;
    let books = rusqlite::Connection::open(stage.path("books.db")).unwrap();
    let middle = "DELETE FROM entries WHERE position = (SELECT max(position) - 1 FROM entries)";
    assert!(books.execute(middle, []).unwrap() > 0);
    stage.fails("books statement 0", "books_damaged").await;
}

/// They are then just what a backup from before the hand-over is.
#[tokio::test]
async fn books_of_version_2_that_lack_their_closing_are_closed_again() {
    let (stage, old) = Stage::start().await;
    old.pay(1);
    stage.succeeds("index --until 3").await;
    stage.serve(&old.hand_over_at(2, true).idle(1));
    stage.fails("index --until 3", "given_up").await;
    as_version_2_without(&stage, "given_up");
    stage.fails("index --until 3", "given_up").await;
    stage.fails("books statement 0", "given_up").await;
}

fn as_version_2_without(stage: &Stage, table: &str) {
    let sql =
        "ALTER TABLE books DROP COLUMN last_rows; ALTER TABLE last_certified DROP COLUMN notes;
        DROP TABLE failed_trades; DROP TABLE withheld_accounts;
        UPDATE books SET version = 2; DELETE FROM";
    let books = rusqlite::Connection::open(stage.path("books.db")).unwrap();
    books.execute_batch(&format!("{sql} {table}")).unwrap();
}

#[tokio::test]
async fn equal_movements_of_one_net_have_the_lines_that_the_books_give_them() {
    let (stage, branch) = Stage::start().await;
    let trade = json!({"settle": [[0, -5], [1, 5]]});
    branch.commit(1, &[serde_json::from_value(json!({"net": [trade, trade]})).unwrap()]);
    stage.succeeds("index --until 3").await;
    let booked = stage.succeeds("books statement 1").await["lines"].take();
    let mut statement = stage.client().await.statement(VenueId(0), Height(3));
    let moved = json!(statement.next().await.unwrap().movements);
    assert_eq!(json!([booked[0]["line"], booked[1]["line"]]), json!([1, 3]));
    assert_eq!(json!([moved[1]["line"], moved[3]["line"]]), json!([1, 3]));
}

#[tokio::test]
async fn a_camt_statement_stays_the_same_when_its_last_empty_heights_are_dropped() {
    let (stage, old) = Stage::start().await;
    let start = wall_clock() + 100;
    old.pay(1).idle_from(start.into(), 5);
    stage.succeeds("index --until 8").await;
    let camt = |books: &str| {
        let moments = [Moment::Time(BookingTime(start + 3)), Moment::HeightIn(Height(7), Epoch(0))];
        moments.map(|to| {
            let mut books = Books::open(&Location::Sqlite(stage.path(books))).unwrap();
            let statement = books.statement(AccountId(0), Moment::Height(Height(0)), to).unwrap();
            let mut xml = Vec::new();
            camt::write(&mut books, &statement, &["USD"], BookingTime::default(), &mut xml)
                .unwrap();
            String::from_utf8(xml).unwrap()
        })
    };
    let before = camt("books.db");
    let new = old.hand_over_at(4, false);
    new.run_ahead(1000);
    stage.serve(&new.idle(5));
    for books in ["books.db", "rebuilt.db"] {
        stage.succeeds(&format!("index --books {books} --until 9")).await;
    }
    assert_eq!(camt("books.db"), before);
    let id = |xml: String| xml.lines().find(|line| line.contains("MsgId")).unwrap().to_owned();
    assert_eq!(camt("rebuilt.db").map(id), before.map(id));
}

#[tokio::test]
async fn a_given_up_camt_statement_has_another_id_than_the_true_one() {
    let (stage, old) = Stage::start().await;
    let mut ids = Vec::new();
    for (books, branch) in [("old.db", old.pay(1)), ("new.db", old.hand_over_at(2, true).pay(2))] {
        stage.serve(&branch.idle(2));
        stage.succeeds(&format!("index --books {books} --until 5")).await;
        let mut books = Books::open(&Location::Sqlite(stage.path(books))).unwrap();
        let (from, mut xml) = (Moment::Height(Height(0)), Vec::new());
        let statement = books.statement(AccountId(0), from, books.end()).unwrap();
        camt::write(&mut books, &statement, &["USD"], BookingTime::default(), &mut xml).unwrap();
        let xml = String::from_utf8(xml).unwrap();
        ids.extend(xml.lines().find(|line| line.contains("MsgId")).map(String::from));
    }
    assert_ne!(ids[0], ids[1]);
}

/// The indexer's clock confirmed the leap, and only then was the chain set back into it.
#[tokio::test]
async fn books_verify_although_an_indexer_would_now_land_their_leap_elsewhere() {
    let (stage, first) = Stage::start().await;
    let branch = history(&first, |height| if height < 30 { 0 } else { 60 * MINUTE_MS });
    stage.serve(&branch);
    stage.succeeds("index --until 60").await;
    let before_leap = branch.records()[28].header().timestamp;
    branch.idle_from(Time { setbacks: 1, ms: before_leap + 1000 }, 5);
    branch.keep_time();
    stage.succeeds("books verify 0").await;
}

/// An indexer that ran from the start waited at the first time, and booked it at the setback.
#[tokio::test]
async fn books_verify_with_an_early_landing_only_if_a_setback_has_that_time() {
    let (stage, first) = Stage::start().await;
    let branch = history(&first, |height| if height < 4 { 45_000 } else { 0 }).keep_time();
    stage.serve(&branch);
    let landing = branch.records()[3].header().timestamp.0;
    // The first books end before that setback.
    for last in [3, 60] {
        let books = format!("{last}.db");
        stage.succeeds(&format!("index --books {books} --until {last}")).await;
        let change = |sql: String| rows(&stage, &books, &sql).unwrap();
        for record in &branch.records()[..8] {
            let (height, time) = (record.height(), record.header().timestamp.0);
            let time = if height.0 < 4 { landing } else { time };
            change(format!("UPDATE heights SET timestamp = {time} WHERE height = {height}"));
        }
        for from in [0, 2] {
            stage.succeeds(&format!("books verify 0 --books {books} --from {from}")).await;
        }
        change(format!("UPDATE heights SET timestamp = timestamp + 1 WHERE timestamp = {landing}"));
        stage.fails(&format!("books verify 0 --books {books}"), "books_differ").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_overtakes_pruning_although_a_validator_is_down() {
    let (stage, branch) = Stage::start().await;
    branch.idle(2000).keep_time();
    stage.succeeds("index --until 2000").await;
    stage.cast(3, Role::Down);
    let pruning = async {
        for edge in 1000.. {
            branch.prune_below(edge);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        biased;
        () = pruning => unreachable!(),
        report = in_time(stage.succeeds("books verify 0")) => {
            assert!((1000..2000).contains(&report["from_height"].as_u64().unwrap()), "{report}");
        }
    }
}
