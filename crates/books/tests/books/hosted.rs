//! PostgreSQL as it is run: with a pooler, a publication or autovacuum, and when either side is silent.

use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;
use tidewater_books::{Books, Location, Moment, Settings};
use tidewater_types::{AccountId, AssetId, Decree, Height, Outcome, Time, Timestamp, Transaction};

use crate::common::{World, batch, terms};
use crate::databases::{Server, sql};
use crate::hand_overs::history;
use crate::history::History;

const SETTINGS: Settings = Settings { venue: None, period_rows: Settings::PERIOD_ROWS };

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_server_that_never_answers_is_an_error_that_says_so() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgresql://books@{}/books?call_timeout=1", silent.local_addr().unwrap());
    let error = Books::open(&url.parse::<Location>().unwrap()).err().unwrap();
    assert!(error.to_string().contains("has not answered for 1 s"), "{error}");
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn postgresql_counts_a_running_indexers_rows_for_autovacuum_and_may_publish_them() {
    let (server, mut history) = (Server::start(), history());
    sql(&server.url(), "CREATE PUBLICATION warehouse FOR ALL TABLES");
    let mut keeper = history.keeper(&server.url(), SETTINGS).unwrap();
    until("the rows are counted", || {
        history.add(keeper.booked(), Vec::new());
        keeper.enter(&history.records[keeper.height().0 as usize]).unwrap();
        keeper.commit().unwrap();
        let counted =
            "SELECT 1 FROM pg_stat_user_tables WHERE relname = 'entries' AND n_tup_ins > 0";
        !sql(&server.url(), counted).is_empty()
    });
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn more_readers_of_postgresql_than_a_pool_has_sessions_do_not_wait_for_each_other() {
    let server = Server::start();
    let pooled = server.pooled_url();
    let _running = history().keeper(&pooled, SETTINGS).unwrap();
    let readers = Vec::from_iter((0..25).map(|_| crate::open(&pooled)));
    assert!(readers.into_iter().all(|mut books| books.refresh().is_ok()));
    assert_eq!(history().keeper(&pooled, SETTINGS).err().unwrap().code(), "books_locked");
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn postgresql_frees_the_lock_of_an_indexer_that_has_gone_silent() {
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    let (server, history) = (Server::start(), history());
    let (proxy, socket) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), server.path().join(".s.PGSQL.5432"));
    let url = format!("postgresql://books@{}/postgres", proxy.local_addr().unwrap());
    thread::spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let mut far = UnixStream::connect(&socket).unwrap();
            let mut back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut back.0, &mut back.1));
            thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let (Ok(count @ 1..), false) = (near.read(&mut bytes), IS_CUT.load(Relaxed)) {
                    far.write_all(&bytes[..count]).unwrap();
                }
            });
        }
    });
    sql(&server.url(), "CREATE SCHEMA idle");
    let other_books = format!("{}&options=-csearch_path%3Didle", server.url());
    let mut idle = history.keeper(&other_books, SETTINGS).unwrap();
    let _silent = history.keeper(&url, SETTINGS).unwrap();
    IS_CUT.store(true, Relaxed);
    until("the lock is free", || history.keeper(&server.url(), SETTINGS).is_ok());
    // One that is alive keeps its lock, however long it has nothing to enter.
    idle.enter(&history.records[0]).and_then(|()| idle.commit()).unwrap();
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn a_frozen_postgresql_is_passed_over_for_the_next_host() {
    let (server, frozen) = (Server::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (socket, port) = (server.path().display(), frozen.local_addr().unwrap().port());
    let both = format!(
        "host=127.0.0.1,{socket} port={port},5432 user=books dbname=postgres connect_timeout=5 \
         call_timeout=20"
    );
    assert_eq!(Books::open(&both.parse().unwrap()).err().unwrap().code(), "no_books");
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn a_long_statement_is_whole_and_holds_no_snapshot_of_postgresql_while_it_is_written() {
    let (server, history) = (Server::start(), history());
    history.enter_all(&server.url(), SETTINGS);
    let more = "INSERT INTO entries SELECT period, account, position, 1000 + n, 0, balance, cause
        FROM (SELECT * FROM entries LIMIT 1) e, generate_series(1, 9000) n RETURNING account";
    let account = sql(&server.url(), more)[0][0].clone().unwrap();
    let all = sql(&server.url(), &format!("SELECT line FROM entries WHERE account = {account}"));
    let (mut books, mut lines) = (crate::open(&server.url()), Vec::new());
    let account = AccountId(account.parse().unwrap());
    let statement = books.statement(account, Moment::Height(Height(0)), books.end()).unwrap();
    let held = "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction'";
    let written = books.lines(&statement, |line| {
        lines.push((line.position, line.line));
        assert!(lines.len() < all.len() || sql(&server.url(), held).is_empty());
        Ok(())
    });
    written.unwrap();
    assert!(lines.len() == all.len() && lines.is_sorted_by(|one, next| one < next));
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn postgresql_in_latin1_gets_no_new_books_and_old_ones_go_on_or_can_be_moved() {
    let (server, history) = (Server::start(), history());
    let [old, latin1, new] = ["old", "latin1", "new"].map(|name| {
        let encoding = if name == "latin1" { "LATIN1" } else { "UTF8" };
        let terms = format!("ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0");
        sql(&server.url(), &format!("CREATE DATABASE \"{name}\" {terms}"));
        server.url().replace("/postgres?", &format!("/{name}?"))
    });
    assert_eq!(history.keeper(&latin1, SETTINGS).err().unwrap().code(), "bad_books");

    // As an earlier release would have begun them.
    drop(history.keeper(&old, SETTINGS).unwrap());
    let relabel = "UPDATE pg_database SET encoding = pg_char_to_encoding('LATIN1')";
    sql(&server.url(), &format!("{relabel} WHERE datname = 'old'"));
    history.enter_all(&old, SETTINGS);
    server.run("sh".as_ref(), ["-c", &format!("pg_dump '{old}' | psql '{new}'")]);
    assert_eq!(history.keeper(&new, SETTINGS).unwrap().height(), Height(10));
    crate::databases::assert_same_rows(&old, &new);
}

#[test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
fn old_books_in_postgresql_in_latin1_go_on_past_any_name() {
    let (server, mut history) = (Server::start(), History::new(World::new(1, 0).genesis));
    sql(&server.url(), "CREATE DATABASE old ENCODING 'UTF8' LOCALE 'C' TEMPLATE template0");
    let old = server.url().replace("/postgres?", "/old?");
    drop(history.keeper(&old, SETTINGS).unwrap());
    let relabel = "UPDATE pg_database SET encoding = pg_char_to_encoding('LATIN1')";
    sql(&server.url(), &format!("{relabel} WHERE datname = 'old'"));

    // The ledger fails a decree that no councillor has signed, but the books still record it.
    let listing = r#"{"list": {"name": "Złoty", "decimals": 2, "venue": 0, "supply": 0}}"#;
    let decree = Decree {
        chain: history.chain.id(),
        serial: 1,
        hand_over: history.chain.epoch_id(),
        deadline: Time::MAX,
        orders: vec![serde_json::from_str(listing).unwrap()],
        contributions: Vec::new(),
        signatures: Default::default(),
    };
    history
        .add(Timestamp(1), vec![batch(terms(0, 0), &[Transaction::Decree(decree.clone().into())])]);
    let mut keeper = history.keeper(&old, SETTINGS).unwrap();
    keeper.enter(&history.records[0]).and_then(|()| keeper.commit()).unwrap();

    // The books verify no outcome, so this one can be made to pass.
    let names = ["Złoty 🪙", "Écu", r#""\u0055SD""#];
    let orders = names.map(|name| {
        let listing = json!({"list": {"name": name, "decimals": 2, "venue": 0, "supply": 0}});
        serde_json::from_value(listing).unwrap()
    });
    let passed = Decree { orders: orders.into(), ..decree };
    history.add(Timestamp(2), vec![batch(terms(0, 1), &[Transaction::Decree(passed.into())])]);
    let (mut record, first) = (history.records[1].clone(), history.chain.genesis().assets.len());
    let listed = Outcome::Listed { asset: AssetId(first as u16), account: AccountId(1 << 20) };
    record.results[0].outcomes = [listed].into_iter().collect();
    keeper.enter(&record).and_then(|()| keeper.commit()).unwrap();
    let books = Books::open(&old.parse().unwrap()).unwrap();
    assert_eq!(Vec::from_iter(books.assets()[first..].iter().map(|it| &it.name)), names);
}
