//! `tidewater index` on a chain under load, killed at random, as is its PostgreSQL.

#[path = "../../../books/tests/books/databases.rs"]
mod databases;

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use databases::{Server, assert_same_rows, sql};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_books::{Books, Moment};
use tidewater_cli::testnet::{LocalNetwork, Ports};
use tidewater_client::{Cycle, Options, Sender};
use tidewater_node::DelayProfile;
use tidewater_types::{AccountId, Height, Instruction, VenueId};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 1
assets = [{ name = 'USD', decimals = 2 }]
accounts = [
    { count = 1, asset = 0, venue = 0, balance = 1000000 },
    { count = 20, asset = 0, venue = 0, balance = 100, funder = 0 },
    { count = 20, asset = 0, venue = 0, balance = 100 },
]";
const ACCOUNTS: u32 = 41;
/// Only a kill that finds the books further on than the last one did is counted.
const KILLS: u32 = 40;
/// Small periods make a commit of nearly every height, so that kills fall inside them.
const INDEX: &str = "index --period-rows 500 --books";

async fn network(folder: &TempDir) -> (LocalNetwork, Sender) {
    network_of(folder, LEDGER).await
}

async fn network_of(folder: &TempDir, ledger: &str) -> (LocalNetwork, Sender) {
    let ledger = toml::from_str(ledger).unwrap();
    let network = chains::fresh(folder.path(), &ledger);
    let (network, delays) = (network.await.unwrap(), DelayProfile::named("none").unwrap());
    let venue = network.testnet.connect_venue(VenueId(0), &delays, Options::default()).await;
    (network, venue.unwrap())
}

fn command(folder: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(folder).args(arguments.split(' '));
    command
}

fn run(folder: &TempDir, arguments: &str) -> String {
    let output = command(folder, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the height of the cycle's last receipt.
async fn settle(venue: &Sender, cycle: Value) -> Height {
    let cycle = Cycle::new(serde_json::from_value::<Vec<Instruction>>(cycle).unwrap());
    let settled = venue.settle(cycle).unwrap().await.unwrap();
    settled.iter().map(|one| one.receipt().unwrap().certified.header.height).max().unwrap()
}

fn random_cycle(rng: &mut StdRng) -> Value {
    let instruction = |_| {
        let from = rng.random_range(0..ACCOUNTS);
        let (to, amount) =
            ((from + rng.random_range(1..ACCOUNTS)) % ACCOUNTS, rng.random_range(1..99));
        match rng.random_range(0..100) {
            0 => json!({"open": {"asset": 0}}),
            1..5 => json!({"sweep": {"from": from, "to": to, "keep": amount}}),
            _ => json!({"settle": [[from, -amount], [to, amount]], "ref": format!("T-{amount}")}),
        }
    };
    (0..300).map(instruction).collect()
}

fn end_of(location: &str) -> Option<Moment> {
    Books::open(&location.parse().unwrap()).ok().map(|books| books.end())
}

/// Some kills come as it starts, and the rest while it enters what it has missed.
fn kill_at_random(folder: &TempDir, location: &str, server: Option<&Server>) {
    let (mut rng, mut kills, mut end) = (StdRng::seed_from_u64(server.is_some().into()), 0, None);
    let mut span = Duration::from_millis(40);
    while kills < KILLS {
        let mut index = command(folder, &format!("{INDEX} {location}"));
        let mut index = index.stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(index.stderr.take().unwrap()).lines().map(Result::unwrap);
        if end.is_some() && rng.random_ratio(4, 5) {
            let first = log.next().unwrap();
            assert!(first.contains("opened the books"), "{first}");
        }
        thread::sleep(span.mul_f64(rng.random()));
        let crashed = server.filter(|_| rng.random_ratio(1, 12)).map(Server::crash).is_some();
        index.kill().unwrap();
        let killed = index.wait().unwrap().signal().is_some();
        assert!(killed || crashed, "it stopped by itself: {:?}", log.last());

        // The span settles where half the runs get somewhere, however fast the machine is.
        let now = end_of(location);
        let moved = std::mem::replace(&mut end, now) != now;
        kills += u32::from(moved);
        span = span.mul_f64(if moved { 0.8 } else { 1.25 });
        assert!(span < Duration::from_secs(120), "the books stay at {end:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_is_lost_or_doubled_wherever_the_indexer_is_killed() {
    kill_and_compare(None).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
async fn no_row_is_lost_or_doubled_wherever_the_indexer_or_its_postgresql_is_killed() {
    kill_and_compare(Some(&Server::start())).await;
}

/// In SQLite, and at the same time in `server` if there is one.
async fn kill_and_compare(server: Option<&Server>) {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network(&folder).await;
    let file = |name| folder.path().join(name).display().to_string();
    let straight = file("straight.db");
    let mut killed = vec![(file("killed.db"), None)];
    killed.extend(server.map(|server| (server.url(), Some(server))));
    let (mut rng, mut sent, mut last) = (StdRng::seed_from_u64(0), 0, Height(0));
    tokio::task::block_in_place(|| {
        thread::scope(|scope| {
            let killers: Vec<_> = (killed.iter())
                .map(|(location, server)| {
                    scope.spawn(|| kill_at_random(&folder, location, *server))
                })
                .collect();
            while !killers.iter().all(|killer| killer.is_finished()) {
                let settled = settle(&venue, random_cycle(&mut rng));
                (sent, last) = (sent + 300, tokio::runtime::Handle::current().block_on(settled));
            }
        });
    });

    last = settle(&venue, json!([{"noop": {}}])).await.max(last);
    run(&folder, &format!("{INDEX} {straight} --until {last}"));
    for (location, _) in &killed {
        run(&folder, &format!("{INDEX} {location} --until {last}"));
        assert_same_rows(location, &straight);
        let positions = sql(location, "SELECT count(*), max(position) FROM transactions");
        assert_eq!(positions, [[sent + 1, sent].map(|count: u64| Some(count.to_string()))]);
        let balances = run(&folder, &format!("books balances 0 --json --books {location}"));
        let balances: Value = balances.parse().unwrap();
        for id in 0..ACCOUNTS {
            let proved = venue.client().account(AccountId(id)).await.unwrap().value.unwrap();
            assert_eq!(balances["accounts"][id as usize]["balance"], proved.balance.to_string());
        }
    }
}

#[tokio::test]
async fn books_that_are_ahead_of_the_clock_are_not_called_current_though_their_time_rises() {
    let folder = TempDir::new().unwrap();
    let (_network, _venue) = network(&folder).await;
    run(&folder, "index --until now");
    let books = folder.path().join("books.db").display().to_string();
    let advance = |ms| sql(&books, &format!("UPDATE heights SET timestamp = timestamp + {ms}"));
    advance(3_600_000);
    let mut asking = command(&folder, "books balances 0 --at now --json");
    let asking = std::thread::spawn(move || asking.output().unwrap().stdout);
    while !asking.is_finished() {
        advance(1);
        std::thread::sleep(Duration::from_millis(100));
    }
    let report: Value = serde_json::from_slice(&asking.join().unwrap()).unwrap();
    assert_eq!(report["current"], false, "{report}");
}

#[tokio::test]
async fn books_are_called_current_only_if_they_have_passed_the_question() {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network(&folder).await;
    let pay = || settle(&venue, json!([{"settle": [[0, -5], [21, 5]]}]));
    let now = || {
        let report: Value = run(&folder, "books balances 0 --at now --json").parse().unwrap();
        json!([report["accounts"][21]["balance"], report["current"]])
    };
    run(&folder, "index --until 0");
    let ancient = command(&folder, "books balances 0 --at now --json").output().unwrap();
    assert!(String::from_utf8(ancient.stdout).unwrap().contains("books_behind"));

    pay().await;
    run(&folder, "index --until now");
    pay().await;
    assert_eq!(now(), json!(["105", false]));
    assert!(run(&folder, "books statement 21 --to now").contains("NOT known to be current"));

    let mut indexer = command(&folder, "index").stderr(Stdio::null()).spawn().unwrap();
    pay().await;
    // On a busy machine the indexer may need longer than one question waits.
    let current = std::iter::repeat_with(now).take(10).find(|answer| answer[1] == true);
    indexer.kill().and_then(|()| indexer.wait()).unwrap();
    assert_eq!(current, Some(json!(["115", true])));
}

#[tokio::test]
async fn answers_come_as_tables_json_and_csv() {
    let folder = TempDir::new().unwrap();
    let (network, venue) = network(&folder).await;
    let height = settle(&venue, json!([{"settle": [[1, -250], [21, 250]], "ref": "=T,1"}])).await;
    let asked = command(&folder, "books balances 0 --json").output().unwrap();
    assert!(String::from_utf8(asked.stdout).unwrap().contains("no_books"));
    run(&folder, "index --until now");
    drop(network);
    run(&folder, "index --until 2020-01-01");

    let statement: Value = run(&folder, "books statement 1 --json").parse().unwrap();
    let lines = statement["lines"].as_array().unwrap().iter();
    let lines: Vec<_> =
        lines.map(|line| json!([line["cause"], line["amount"], line["reference"]])).collect();
    assert_eq!(lines, [json!(["posting", "-250", "=T,1"]), json!(["draw", "150", "=T,1"])]);
    assert_eq!([&statement["opening"], &statement["closing"]], ["100", "0"]);

    let csv = run(&folder, &format!("books statement 21 --csv --to {height}"));
    let rows: Vec<_> = csv.lines().map(|row| row.splitn(3, ',').last().unwrap()).collect();
    assert_eq!(
        rows[1..],
        [
            ",,,opening,,1.00,,,,",
            "0,0,0,posting,2.50,3.50,\"'=T,1\",0,1,p0-a21-0",
            ",,,closing,,3.50,,,,"
        ]
    );
    let before = run(&folder, &format!("books balances 0 --csv --at {}", height - 1));
    assert!(before.starts_with("account,balance,asset\n0,10000.00,USD\n1,1.00,USD\n"), "{before}");
    assert!(
        run(&folder, "books reference =T,1").contains("draw              0             -1.50  USD")
    );
    assert!(run(&folder, "books reference =T,1 --venue 1").contains("0 found"));
}

#[test]
#[ignore = "needs a PostgreSQL server and openssl installed; see CONTRIBUTING.md"]
fn tls_to_postgresql_checks_the_certificate() {
    let (folder, ports) = (TempDir::new().unwrap(), Ports::claim(1).unwrap());
    let port = ports.endpoints()[0].port;
    let (server, stranger) = (Server::start_with_tls(port), Server::start_with_tls(port + 1));
    let ask = |trusted: &Server| {
        let url = format!("postgresql://books@localhost:{port}/postgres?sslmode=require");
        let mut command = command(&folder, &format!("books balances 0 --json --books {url}"));
        let output = command.env("SSL_CERT_FILE", trusted.path().join("data/server.crt")).output();
        serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap()["error"]["code"].take()
    };
    assert_eq!([ask(&server), ask(&stranger)], ["no_books", "database_failed"]);

    server.demand_client_certificate();
    let pair = server.path().join("data/server").display().to_string();
    let ask = |more: &str| {
        let url = format!("postgresql://books@localhost:{port}/postgres?sslmode=verify-full");
        let words = format!("books balances 0 --json --books {url}&sslrootcert={pair}.crt{more}");
        let output = command(&folder, &words).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["code"].take()
    };
    assert_eq!(ask(""), "database_failed");
    assert_eq!(ask(&format!("&sslcert={pair}.crt&sslkey={pair}.key")), "no_books");
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server and PgBouncer installed; see CONTRIBUTING.md"]
async fn a_pooler_before_postgresql_keeps_neither_the_lock_nor_the_statements() {
    let (folder, server) = (TempDir::new().unwrap(), Server::start());
    let (pooled, (_network, venue)) = (server.pooled_url(), network(&folder).await);
    for (url, reference) in [&pooled, &pooled, &server.url()].iter().zip(["T-1", "T-2", "T-3"]) {
        settle(&venue, json!([{"settle": [[0, -1], [1, 1]], "ref": reference}])).await;
        run(&folder, &format!("index --until now --books {url}"));
        let found = run(&folder, &format!("books reference {reference} --csv --books {pooled}"));
        assert!(found.lines().count() > 1, "{found}");
    }
}

#[tokio::test]
async fn no_table_or_csv_shows_one_asset_as_another() {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network_of(&folder, &LEDGER.replace("'USD'", "'USD '")).await;
    settle(&venue, json!([{"settle": [[1, -250], [21, 250]], "ref": "T-1"}])).await;
    run(&folder, "index --until now");
    for question in ["books balances 0", "books reference T-1"] {
        for form in ["", " --csv"] {
            let answer = run(&folder, &format!("{question}{form}"));
            assert!(answer.contains(r#""USD ""#), "{answer}");
        }
    }
    assert!(run(&folder, "books statement 1 --camt053").contains("USD &quot; account"));
}

#[tokio::test]
async fn dust_does_not_stop_a_camt_053_statement() {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network_of(&folder, &LEDGER.replace("= 2 }", "= 8 }")).await;
    settle(&venue, json!([{"settle": [[1, -1], [0, 1]]}])).await;
    run(&folder, "index --until now");
    let unfit = command(&folder, "books statement 0 --camt053").output().unwrap();
    assert!(String::from_utf8(unfit.stderr).unwrap().contains("use --smallest-unit"));
    let written = run(&folder, "books statement 0 --camt053 --smallest-unit");
    for part in ["0.00000001 USD", r#""XXX">1000000<"#, r#""XXX">1<"#, r#""XXX">1000001<"#] {
        assert!(written.contains(part), "{written}");
    }
}

#[tokio::test]
async fn a_statement_has_its_own_days_dates_and_writes_no_share_as_a_currency() {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network_of(&folder, &LEDGER.replace("'USD'", "'ALL'")).await;
    let short = json!({"settle": [[22, -999], [21, 999]], "ref": "T-1"});
    let open = json!({"open": {"asset": 0}, "ref": "T-1"});
    settle(&venue, json!([{"settle": [[1, -5], [0, 5]]}, short, open])).await;
    run(&folder, "index --until now");
    let texts = |flags: &str, start: &str| {
        let written = run(&folder, &format!("books statement 0 --camt053{flags}"));
        Vec::from_iter(
            written.split(start).skip(1).map(|it| it.split('<').next().unwrap().to_owned()),
        )
    };
    assert!(texts("", "Ccy=").iter().all(|amount| amount.starts_with(r#""XXX""#)));
    assert_eq!(texts(" --currencies USD,ALL", "<Ccy>"), ["ALL"]);

    for (zone, offset) in [("", "Z"), ("T00:00+09:00", "+09:00"), ("[America/New_York]", "-05:00")]
    {
        let day = format!(" --from 2024-01-06{zone} --to 2024-01-07{zone}");
        let bounds = ["00:00:00.000", "23:59:59.999"].map(|at| format!("2024-01-06T{at}{offset}"));
        assert_eq!(texts(&day, "<DtTm>"), bounds);
        let sheet = run(&folder, &format!("books statement 0 --csv{day}"));
        assert!(sheet.lines().skip(1).map(|row| row.split(',').next().unwrap()).eq(&bounds));
    }
    assert!(
        texts(" --from 2024-01-06T00:00+09:00", "<DtTm>").iter().all(|it| it.ends_with("+09:00"))
    );
    let ever = texts("", "<DtTm>");
    assert!(!ever[0].starts_with("1970") && ever.iter().all(|time| *time >= ever[0]), "{ever:?}");

    for (question, why) in [
        ("books statement 0 --from 2024-01-06 --to 2024-01-06", "the same instant"),
        ("books balances 0 --at 20240106", "a date or a height"),
        ("index --until 20240106", "a date or a height"),
        ("statement 0 --until 20240106", "a date or a height"),
        ("books balances 0 --at height:20240106", "books_behind"),
    ] {
        let refusal = command(&folder, question).output().unwrap();
        assert!(String::from_utf8(refusal.stderr).unwrap().contains(why), "{question}");
    }
    let found = run(&folder, "books reference T-1 --csv");
    assert!(found.contains("insufficient_funds,,22,") && found.contains("ok,,41,"), "{found}");
}

#[tokio::test]
async fn verify_finds_the_accounts_of_a_page_that_the_books_lack() {
    let folder = TempDir::new().unwrap();
    let ledger = LEDGER.replace("count = 20,", "count = 1500,");
    let (_network, _venue) = network_of(&folder, &ledger).await;
    run(&folder, "index --until now");
    run(&folder, "books verify 0");
    let books = folder.path().join("books.db").display().to_string();
    sql(&books, "DELETE FROM accounts WHERE account BETWEEN 1024 AND 2047");
    let report = command(&folder, "books verify 0 --json").output().unwrap();
    let found: Value = serde_json::from_slice(&report.stdout).unwrap();
    assert_eq!(
        (report.status.code(), found["differences"].as_array().unwrap().len()),
        (Some(1), 1024)
    );
}

#[tokio::test]
#[ignore = "needs a PostgreSQL server installed; see CONTRIBUTING.md"]
async fn a_dump_of_postgresql_beside_the_indexer_catches_up_once_it_is_restored() {
    let (folder, server, spare) = (TempDir::new().unwrap(), Server::start(), Server::start());
    let ((_network, venue), live, restored) = (network(&folder).await, server.url(), spare.url());
    let pay = || settle(&venue, json!([{"settle": [[0, -5], [21, 5]]}]));
    let tool =
        |name, words: [&str; 3]| Command::new(name).args(words).current_dir(&folder).status();
    pay().await;
    run(&folder, &format!("index --until now --books {live}"));
    let (before, mut index) = (
        sql(&live, "SELECT height FROM books"),
        command(&folder, &format!("index --books {live}")),
    );
    let mut indexer = index.stderr(Stdio::null()).spawn().unwrap();
    while sql(&live, "SELECT height FROM books") == before && indexer.try_wait().unwrap().is_none()
    {
        pay().await;
    }
    let dumped = tool("pg_dump", ["-Fc", "-fdump", &live]);
    let last = pay().await;
    indexer.kill().and_then(|()| indexer.wait()).unwrap();
    assert!(dumped.unwrap().success());
    assert!(tool("pg_restore", ["-d", &restored, "dump"]).unwrap().success());
    for books in [&live, &restored] {
        run(&folder, &format!("index --until {last} --books {books}"));
    }
    run(&folder, &format!("books verify 0 --books {restored}"));
    let entries = |books| sql(books, "SELECT * FROM entries ORDER BY position, line");
    assert_eq!(entries(&restored), entries(&live));
}

#[tokio::test]
async fn a_nets_own_reference_does_not_call_a_failed_trade_ok() {
    let folder = TempDir::new().unwrap();
    let (_network, venue) = network(&folder).await;
    settle(&venue, json!([{"net": [{"settle": [[22, -999], [21, 999]]}], "ref": "N-1"}])).await;
    run(&folder, "index --until now");
    let found = run(&folder, "books reference N-1 --csv");
    assert!(found.contains("insufficient_funds,,22,") && !found.contains(",ok,"), "{found}");
}

#[tokio::test]
async fn a_statement_up_to_a_height_needs_no_validator_to_have_rejoined() {
    let folder = TempDir::new().unwrap();
    let (mut network, venue) = network(&folder).await;
    settle(&venue, json!([{"open": {"asset": 0}}])).await;
    let paid = settle(&venue, json!([{"settle": [[0, -5], [ACCOUNTS, 5]], "ref": "T-1"}])).await;
    let all = network.validators();
    for &id in &all {
        while venue.client().validator(id).header(paid + 20).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    network.fleet.kill(&all);
    for &id in &all[..2] {
        let command = network.testnet.node_command(Path::new(PROGRAM), id);
        network.fleet.start(id, &command, &network.testnet.home(id).join("log.txt")).unwrap();
        assert_eq!(run(&folder, &format!("statement 0 --until {paid}")).matches("T-1").count(), 2);
    }
}
