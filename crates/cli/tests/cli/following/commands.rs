//! Saved receipts, books, exports and audits, with the same command lines before and after.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_node::wall_clock;
use tidewater_types::protocol::VERSION;
use tidewater_types::{Time, VenueId, Wire};

use super::in_time;
use super::stage::{Role, Stage, venue_key};

/// The first nonces of the ids 1, 2 and 3.
const NONCES: [u64; 3] = [1 << 20, 2 << 20, 3 << 20];

fn placement(report: &Value) -> Value {
    json!([report["epoch"], report["epoch_ended"], report["anchored"]])
}

pub fn rows(stage: &Stage, books: &str, sql: &str) -> rusqlite::Result<Vec<String>> {
    let connection = rusqlite::Connection::open(stage.path(books))?;
    let mut statement = connection.prepare(sql)?;
    statement.query_map([], |row| Ok(format!("{row:?}")))?.collect()
}

async fn save_epochs(stage: &Stage, name: &str) -> Value {
    let report = stage.succeeds("epochs").await;
    fs::write(stage.path(name), report.to_string()).unwrap();
    report
}

pub async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    in_time(wait).await;
}

#[tokio::test]
async fn verify_says_where_a_receipt_stands_among_the_epochs() {
    let (stage, old) = Stage::start().await;
    old.pay(1).idle(3).pay(2);
    stage.succeeds(&format!("nonce 0 {} --save early.json", NONCES[0])).await;
    stage.succeeds(&format!("nonce 0 {} --save lost.json", NONCES[1])).await;
    let new = old.hand_over_at(6, true).reopen().pay(3);
    stage.serve(&new);
    stage.succeeds(&format!("nonce 0 {} --save again.json", NONCES[0])).await;
    stage.succeeds(&format!("nonce 0 {} --save new.json", NONCES[2])).await;
    let epochs = save_epochs(&stage, "fresh.json").await;
    let expected = json!([1, new.digest(), VERSION, [0, 1, 2, 3], null, 7, true]);
    let keys =
        ["epoch", "digest", "protocol_version", "validators", "pending", "first_height", "current"];
    assert_eq!(json!(keys.map(|key| &epochs[key])), expected);
    let bare = stage.succeeds("epochs --ancestry-from 6").await;
    fs::write(stage.path("bare.json"), bare.to_string()).unwrap();
    stage.serve(&old.hand_over_at(7, true));
    save_epochs(&stage, "rival.json").await;

    (0..4).for_each(|validator| stage.cast(validator, Role::Silent));
    let trust = format!("--trust {}", new.digest());
    for (arguments, expected) in [
        ("new.json", json!([1, false, null])),
        ("again.json", json!([0, true, null])),
        ("again.json --epochs bare.json", json!([0, true, true])),
        (&format!("again.json {trust}"), json!([0, true, true])),
        ("early.json", json!([0, false, null])),
        ("lost.json", json!([0, false, null])),
        ("early.json --epochs bare.json", json!([0, true, false])),
        ("early.json --epochs fresh.json", json!([0, true, true])),
        (&format!("new.json --epochs rival.json {trust}"), json!([1, false, true])),
    ] {
        let report = stage.succeeds(&format!("verify {arguments}")).await;
        assert_eq!(placement(&report), expected, "{arguments}");
    }
    stage.fails("verify lost.json --epochs fresh.json", "given_up").await;
    stage.fails(&format!("verify lost.json {trust}"), "unknown_epoch").await;
    stage.fails("verify new.json --epochs rival.json", "forked").await;
    stage.fails("verify new.json --epochs lost.json", "bad_epochs").await;

    let mut file: Value =
        serde_json::from_slice(&fs::read(stage.path("again.json")).unwrap()).unwrap();
    file["anchor"]["between"].as_array_mut().unwrap().pop().unwrap();
    fs::write(stage.path("cut.json"), file.to_string()).unwrap();
    stage.fails("verify cut.json", "false_receipt").await;

    fs::write(stage.path("epochs.json"), r#"{"error": {}}"#).unwrap();
    assert_eq!(stage.succeeds("verify early.json").await["checked_to_epoch"], 0);
    fs::rename(stage.path("fresh.json"), stage.path("epochs.json")).unwrap();
    assert_eq!(stage.succeeds("verify early.json").await["checked_to_epoch"], 1);
    stage.fails("verify lost.json", "given_up").await;
}

#[tokio::test]
async fn books_exports_and_cursors_drop_empty_heights_above_the_base_and_go_on() {
    for gives_up in [false, true] {
        let (stage, old) = Stage::start().await;
        old.pay(1).idle(20);
        let index = |books, last| format!("index --books {books} --period-rows 4 --until {last}");
        stage.succeeds(&index("old.db", 23)).await;
        stage.succeeds("history export log --until 5").await;
        stage.succeeds("history export log --until 23").await;
        stage.succeeds("statement 0 --cursor cursor --until 23").await;
        let second = old.hand_over_at(4, gives_up).reopen().pay(2);
        stage.serve(&second.hand_over_at(6, gives_up).reopen().pay(3).idle(15));
        stage.cast(0, Role::Serves(old));

        stage.succeeds(&index("old.db", 23)).await;
        stage.succeeds("history export log --until 23").await;
        stage.succeeds(&(index("new.db", 23) + " --history log")).await;
        for table in "books periods heights transactions entries brought_forward".split(' ') {
            let all = |books| rows(&stage, books, &format!("SELECT * FROM {table}")).unwrap();
            assert_eq!(all("old.db"), all("new.db"), "{table}");
        }
        for source in ["--history log", "--validator 1"] {
            let audit = stage.succeeds(&format!("audit {source} --to-height 23")).await;
            assert_eq!(json!([audit["transactions"], audit["epoch"]]), json!([5, 2]));
        }
        stage.fails("audit --validator 0 --to-height 23", "false_log").await;
        let early = stage.succeeds("audit --history log --to-height 3").await;
        assert!(early["anchored"].is_null(), "only the files say how its epoch ended");
        let early =
            stage.succeeds("audit --history log --to-height 3 --epochs log/epochs.json").await;
        assert_eq!(early["anchored"], true, "the files lead to its epoch's end");
        stage.succeeds("export-accounts early.csv --history log --to-height 3").await;
        assert_eq!(stage.succeeds("statement 0 --cursor cursor --until 23").await["movements"], 4);
    }
}

#[tokio::test]
async fn a_cursor_crosses_a_hand_over_that_comes_after_its_statement_has_started() {
    for gives_up in [false, true] {
        let (stage, old) = Stage::start().await;
        old.pay(1).idle(20);
        stage.succeeds("statement 0 --cursor cursor --until 23").await;
        let new = old.hand_over_at(if gives_up { 2 } else { 4 }, gives_up).pay(2).idle(30);
        let hand_over = async {
            until(|| old.is_awaited()).await;
            stage.serve(&new);
        };
        let (report, ()) =
            tokio::join!(in_time(stage.run("statement 0 --cursor cursor --until 30")), hand_over);
        match gives_up {
            true => assert_eq!(report["error"]["code"], "given_up", "{report}"),
            false => {
                assert_eq!(report, json!({"movements": 2, "from": 5, "cursor": 31, "epoch": 1}))
            }
        }
    }
}

#[tokio::test]
async fn books_that_hold_given_up_history_are_closed_with_every_row() {
    // The payment at height 3 is above the base, or on a fork that ends below, at or above it.
    for (last, base, until) in [(3, 2, 10), (3, 5, 10), (3, 5, 3), (5, 5, 10), (8, 5, 10)] {
        let (stage, lost) = Stage::start().await;
        lost.pay(1).idle(5);
        stage.succeeds(&format!("index --books old.db --until {last}")).await;
        stage.succeeds("books balances 0 --books old.db --at 3").await;
        stage.serve(&lost.fork_at(2).pay(2).idle(2).hand_over_at(base, true).idle(9));

        stage.fails(&format!("index --books old.db --until {until}"), "given_up").await;
        stage.fails("books balances 0 --books old.db --at 3", "given_up").await;
        assert_eq!(rows(&stage, "old.db", "SELECT * FROM transactions").unwrap().len(), 1);
        assert_eq!(stage.succeeds("index --books new.db --until 10").await["height"], 10);
    }
}

#[tokio::test]
async fn a_running_indexer_and_exporter_carry_on_through_a_hand_over() {
    let (stage, old) = Stage::start().await;
    old.pay(1).idle(100);
    let _running = ["index --books books.db", "history export log --file-seconds 1"]
        .map(|line| stage.spawn(line));
    let have_reached = |height: u64, suffix: &str| {
        let sql = format!("SELECT * FROM books WHERE height = {height}");
        let files = fs::read_dir(stage.path("log/000000")).into_iter().flatten();
        let end = format!("-{height:012}{suffix}.log.zst");
        files.flatten().any(|file| file.file_name().to_string_lossy().ends_with(&end))
            && rows(&stage, "books.db", &sql).is_ok_and(|rows| rows.len() == 1)
    };
    until(|| have_reached(103, "")).await;
    stage.serve(&old.hand_over_at(4, false).pay(2));
    until(|| have_reached(5, ".epoch-1")).await;
    assert_eq!(rows(&stage, "books.db", "SELECT * FROM transactions").unwrap().len(), 2);
    assert_eq!(stage.succeeds("audit --history log").await["transactions"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spell_of_fast_clocks_is_booked_at_its_setback_whenever_the_books_are_made() {
    const YEAR_MS: u64 = 365 * 24 * 3_600_000;
    let (stage, chain) = Stage::start().await;
    chain.idle_from((wall_clock() + YEAR_MS).into(), 37);
    let _live = stage.spawn("index --books live.db");
    let times = |books| rows(&stage, books, "SELECT timestamp FROM heights ORDER BY height");
    let has = |heights: usize| times("live.db").is_ok_and(|times| times.len() > heights);
    until(|| has(2)).await;
    assert!(!has(3), "it did not wait at the leap");

    let healed = wall_clock();
    chain.idle_from(Time { setbacks: 1, ms: healed + YEAR_MS / 2 }, 10);
    chain.idle_from(Time { setbacks: 2, ms: healed }, 21);
    until(|| has(70)).await;
    let due = format!(
        "SELECT * FROM heights WHERE height > 2 AND timestamp = {healed} + MAX(0, height - 50)"
    );
    assert_eq!(rows(&stage, "live.db", &due).unwrap().len(), 68);

    stage.succeeds("index --books again.db --until 70").await;
    stage.succeeds("history export log --until 70").await;
    chain.prune_below(70);
    // This one is interrupted inside the leap.
    stage.succeeds("index --books exported.db --history log --until 20").await;
    stage.succeeds("index --books exported.db --history log --until 70").await;
    for books in ["again.db", "exported.db"] {
        assert_eq!(times(books).unwrap(), times("live.db").unwrap(), "{books}");
    }
}

/// The nearest validator offers the receipt of the lost side.
#[tokio::test]
async fn a_path_anchors_a_saved_receipt_however_far_below_the_base_it_is() {
    let (stage, lost) = Stage::start().await;
    stage.serve(&lost.fork_at(2).idle(300).pay(1).idle(1500).hand_over_at(1803, true).give_paths());
    stage.cast(0, Role::Serves(lost.pay(1)));
    let found = stage.succeeds(&format!("nonce 0 {} --save old.json", NONCES[0])).await;
    assert_eq!(found["receipt"]["height"], 303);
    let newest = stage.succeeds("epochs --ancestry-from 1803").await["digest"].take();
    let verify = format!("verify old.json --trust {}", newest.as_str().unwrap());
    assert_eq!(placement(&stage.succeeds(&verify).await), json!([0, true, true]));
}

/// Steps of under a minute are no leap, so the books follow them as the first release's did.
#[tokio::test]
async fn books_that_are_days_ahead_of_every_clock_take_no_more_payments() {
    let (stage, old) = Stage::start().await;
    (1..2000).for_each(|step| old.idle_from((wall_clock() + step * 50_000).into(), 1));
    stage.succeeds("index --until 2001").await;
    stage.serve(&old.hand_over_at(2001, false).pay(1));
    stage.fails("index --until 2002", "books_ahead").await;
    stage.fails("books statement 0 --to now", "books_ahead").await;
}

#[tokio::test]
async fn books_that_stopped_in_a_spell_of_fast_clocks_do_not_pass_for_current() {
    let (stage, chain) = Stage::start().await;
    (1..10).for_each(|step| chain.idle_from((wall_clock() + step * 50_000).into(), 1));
    stage.succeeds("index --until 11").await;
    assert_eq!(stage.succeeds("books statement 0 --to now").await["current"], false);
}

#[tokio::test]
async fn a_receipt_that_is_anchored_to_a_lost_base_is_true_and_no_longer_anchored() {
    let (stage, first) = Stage::start().await;
    let second = first.pay(1).idle(5).hand_over_at(8, true).idle(1);
    stage.serve(&second);
    stage.succeeds(&format!("nonce 0 {} --save old.json", NONCES[0])).await;
    stage.serve(&second.hand_over_at(5, true).idle(1));
    let bare = stage.succeeds("epochs --ancestry-from 5").await;
    fs::write(stage.path("epochs.json"), bare.to_string()).unwrap();
    let verified = stage.succeeds("verify old.json --epochs epochs.json").await;
    assert_eq!(placement(&verified), json!([0, true, false]));
    let resumed = stage.run("statement 0 --from 7 --epoch 0").await;
    assert!(resumed["error"]["message"].as_str().unwrap().contains("from height 5."), "{resumed}");
}

/// No height here is stamped after a call, which is also how a chain looks to a fast clock.
#[tokio::test]
async fn a_review_reads_its_accounts_without_waiting_for_the_present() {
    let (stage, _) = Stage::start().await;
    tidewater_settings::KeyFile::test(venue_key()).save(&stage.path("key")).unwrap();
    let (venue, trade) = (stage.venue().await, vec![super::stage::payment().into()]);
    let draft = venue.draft(1, trade, &[(VenueId(1), 1)], Duration::from_secs(10)).await.unwrap();
    let undescribed = tidewater_client::Draft::from(draft.batch().clone());
    std::fs::write(stage.path("draft"), undescribed.encode()).unwrap();
    let review = stage.succeeds("cosign review draft --venue 0 --key key").await;
    assert_eq!(review["accounts"]["1"], json!({"asset": 0, "venue": 0}));
}
