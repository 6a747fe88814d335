//! Netting a cycle through the command and the library, against real validator processes.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::LocalNetwork;
use tidewater_client::{Options, Venue};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::{Instruction, Protocol, VenueId};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const SUBMIT: &str = "submit cycle.jsonl --key venues/venue-0.key --journal journal";
/// Only account 0 holds anything, and it funds account 1.
const LEDGER: &str = "
venues = 1
assets = [{ name = 'USD', decimals = 2 }, 'GILT']
accounts = [
    { count = 1, asset = 0, venue = 0, balance = 1000 },
    { count = 1, asset = 0, venue = 0, balance = 0, funder = 0 },
    { count = 1000, asset = 0, venue = 0, balance = 0 },
]";
const CYCLE: &str = r#"{"settle": [[1, -130], [2, 130]], "ref": "T-1"}
{"settle": [[2, -100], [3, 100]], "ref": "T-2"}

{"settle": [[4, -70], [5, -5], [2, 75]], "ref": "T-3"}
{"settle": [[3, -100], [1, 100]], "ref": "T-4"}
"#;

struct Desk {
    network: LocalNetwork,
    folder: TempDir,
}

impl Desk {
    async fn open() -> Self {
        Self::open_with(Protocol::default()).await
    }

    async fn open_with(protocol: Protocol) -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        let base = NodeConfig::default();
        let network = chains::fresh_from(base, protocol.into(), folder.path(), &ledger);
        let desk = Self { network: network.await.unwrap(), folder };
        desk.network.testnet.save_venue_key(VenueId(0)).unwrap();
        desk.write(CYCLE);
        desk
    }

    fn write(&self, cycle: &str) {
        fs::write(self.folder.path().join("cycle.jsonl"), cycle).unwrap();
    }

    fn run(&self, arguments: &str) -> String {
        let mut command = Command::new(PROGRAM);
        let output = command.current_dir(&self.folder).args(arguments.split(' ')).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    fn json(&self, arguments: &str) -> Value {
        let text = self.run(&format!("{arguments} --json"));
        text.lines().next().unwrap().parse().unwrap()
    }
}

#[track_caller]
fn assert_has(text: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(text.contains(part), "no {part:?} in:\n{text}"));
}

#[tokio::test]
async fn each_trade_is_shown_by_its_line_or_reference_wherever_a_settle_would_be() {
    let desk = Desk::open().await;
    let short =
        "insufficient_funds in account 4 (short by 0.70 USD), account 5 (short by 0.05 USD)";
    assert_has(
        &desk.run(&format!("{SUBMIT} --net --id 1 --receipts receipts")),
        &[
            "3 trades ok, 1 failed",
            &format!("line 4, ref \"T-3\": FAILED, {short}"),
            "account 1 drew 0.30 USD from account 0",
            "4 trades answered",
        ],
    );
    let again = desk.json(&format!("{SUBMIT} --net --id 1"));
    assert_eq!(
        (&again["run"], &again["failures"]),
        (&json!("repeated"), &json!([again["trades"][2]]))
    );
    let last = json!({"line": 5, "cycle_line": 4, "ref": "T-4", "nonce": "1048576", "trade": 3, "outcome": "ok"});
    assert_eq!(again["trades"][3], last);
    assert_eq!(desk.json(&format!("{SUBMIT} --id 1"))["error"]["code"], "id_reused");

    assert_has(
        &desk.run("verify receipts/0-1048576.json"),
        &[
            "line 2, ref \"T-2\": ok\n      account 2: -1.00 USD\n      account 3: +1.00 USD",
            &format!("line 3, ref \"T-3\": FAILED and did nothing, {short}"),
        ],
    );
    let statement = desk.run("statement 0");
    assert_has(&statement, &["ref \"T-1\"", "ref \"T-2\"", "ref \"T-4\"", "8 movements"]);
    assert!(!statement.contains("T-3"));

    desk.run("index --until now");
    assert_has(&desk.run("books statement 2 --csv"), &["T-1", "T-2"]);
    assert_has(
        &desk.run("books statement 3 --camt053"),
        &[">T-2</EndToEndId>", ">T-4</EndToEndId>"],
    );
    assert_has(&desk.run("books reference T-3"), &["1 found", "insufficient_funds"]);
    assert!(desk.json("audit --validator 0")["error"].is_null());
}

#[tokio::test]
async fn a_cycle_of_100_000_trades_nets_once_through_the_library_or_the_command() {
    const TRADES: usize = 100_000;
    let desk = Desk::open().await;
    // Of each five, one pays money that nobody has. The others undo each other in pairs.
    let trade = |n: usize| {
        let (member, other) = (2 + n / 5 % 400, 402 + n / 5 % 400);
        let (from, to) = [(member, other), (other, member), (1001, 0)][[0, 1, 0, 1, 2][n % 5]];
        json!({"settle": [[from, -900], [to, 900]], "ref": format!("T-{n}")})
    };
    let lines = Vec::from_iter((0..TRADES).map(trade));
    desk.write(&String::from_iter(lines.iter().map(|line| format!("{line}\n"))));
    let trades: Vec<Instruction> = serde_json::from_value(lines.into()).unwrap();

    let (testnet, id) = (&desk.network.testnet, VenueId(0));
    let delays = DelayProfile::named("none").unwrap();
    let client =
        testnet.connect_venue(id, &delays, Options::default()).await.unwrap().client().clone();
    let venue = Venue::open(client, id, testnet.venue_key(id), &desk.folder.path().join("other"));
    let outcomes = venue.unwrap().net(7, &trades).await.unwrap().outcomes();
    assert_eq!(outcomes.len(), TRADES);
    let outcomes = Vec::from_iter(outcomes.iter().map(|outcome| json!(outcome)));

    for (id, run) in [(7, "repeated"), (8, "new")] {
        let report = desk.json(&format!("{SUBMIT} --net --id {id}"));
        assert_eq!(report["run"], run);
        let trades = report["trades"].as_array().unwrap();
        assert_eq!(trades.len(), TRADES);
        for (n, (trade, outcome)) in trades.iter().zip(&outcomes).enumerate() {
            assert_eq!((&trade["line"], &trade["ref"]), (&json!(n + 1), &json!(format!("T-{n}"))));
            assert_eq!(trade["outcome"], *outcome);
        }
        let settled = Vec::from_iter((0..TRADES).filter(|&n| trades[n]["outcome"] == "ok"));
        assert!(settled.iter().all(|n| n % 5 < 4) && settled.len() == TRADES * 4 / 5);
    }
}

#[tokio::test]
async fn a_net_that_cannot_be_sent_leaves_its_id_unused() {
    let desk = Desk::open().await;
    desk.write(&format!("{CYCLE}{}", json!({"open": {"asset": 0}})));
    let refusal = desk.run(&format!("{SUBMIT} --net --id 1"));
    assert_has(&refusal, &["error[malformed_transaction]", "line 6", "must be a settle"]);
    assert_eq!(desk.json(&format!("{SUBMIT} --id 1"))["run"], "new");
}

#[tokio::test]
async fn books_that_are_behind_verify_and_a_false_or_missing_balance_does_not() {
    let desk = Desk::open().await;
    desk.run(&format!("{SUBMIT} --net --id 1"));
    desk.run("index --until now");
    desk.run(&format!("{SUBMIT} --net --id 2"));
    assert_has(&desk.run("books verify 0"), &["1002 accounts. Every balance agrees"]);

    let books = rusqlite::Connection::open(desk.folder.path().join("books.db")).unwrap();
    let damage = "UPDATE entries SET balance = 31 WHERE account = 2;
        DELETE FROM accounts WHERE account = 0";
    books.execute_batch(damage).unwrap();
    let report = desk.json("books verify 0");
    let found = report["differences"].as_array().unwrap().iter();
    let found = Value::from_iter(found.map(|it| json!([it["account"], it["books"], it["chain"]])));
    assert_eq!(found, json!([[0, "-30", "940"], [2, "61", "60"]]));
}

#[tokio::test]
async fn a_file_with_names_is_the_same_cycle_as_one_with_numbers_even_for_a_new_account() {
    let desk = Desk::open().await;
    desk.write(r#"{"open": {"asset": 0}}"#);
    desk.run(&format!("{SUBMIT} --id 1"));
    fs::write(desk.folder.path().join("names"), "account,id\n0,Ash\n1002,Elm\n1003,Oak").unwrap();
    desk.write(r#"{"settle": [["Ash", "-1.5"], ["Oak", "1.50"]]}"#);
    let named = format!("{SUBMIT} --id 2 --directory names");
    assert_has(&desk.run(&named), &["line 1", "account 1003 has not been opened"]);
    desk.write(r#"{"settle": [["Ash", "-1.5"], ["Elm", "1.50"]]}"#);
    assert_eq!(desk.json(&named)["failures"], json!([]));
    desk.write(r#"{"settle": [[0, -150], [1002, 150]]}"#);
    assert_eq!(desk.json(&format!("{SUBMIT} --id 2"))["run"], "repeated");
}

#[tokio::test]
async fn a_statement_is_refused_if_its_directory_gives_the_account_another_asset() {
    let desk = Desk::open().await;
    desk.run("index --until now");
    let statement = |asset| {
        let rows = format!("account,id,asset\n0,Ash,{asset}");
        fs::write(desk.folder.path().join("names"), rows).unwrap();
        desk.run("books statement 0 --camt053 --directory names")
    };
    assert_has(&statement("USD"), &[">Ash<"]);
    for other in ["GILT", "EUR", "USd", "GB00B24FF097"] {
        assert_has(&statement(other), &["error[bad_directory]", other, "holds USD"]);
    }
}

#[tokio::test]
async fn a_repeat_that_is_refused_says_that_its_id_is_paid_even_without_the_journal() {
    let desk = Desk::open().await;
    let names =
        |rows| fs::write(desk.folder.path().join("names"), format!("account,id,asset\n{rows}"));
    let submit = |id| desk.run(&format!("{SUBMIT} --id {id} --directory names"));
    desk.write(r#"{"settle": [["Ash", "-1"], ["Elm", "1"]]}"#);
    names("0,Ash,\n2,Elm,GBP").unwrap();
    assert_has(&submit(1), &["error[bad_directory]", "GBP", "nothing was sent"]);
    names("0,Ash,\n2,Elm,\nx,Oak,").unwrap();
    assert_has(&submit(1), &["1 ok"]);
    names("0,Ash,").unwrap();
    assert_has(&submit(1), &["error[id_in_use]", "HAS BEEN USED", "not in the directory"]);
    fs::remove_file(desk.folder.path().join("journal")).unwrap();
    assert_has(&submit(1), &["error[id_in_use]", "HAS BEEN USED"]);
}

#[tokio::test]
async fn with_carriers_the_last_of_100_000_trades_pays_for_the_first() {
    the_last_trade_pays_for_the_first("", "--net").await;
    the_last_trade_pays_for_the_first("height_weight = 1048576", "--net --unordered").await;
}

#[tokio::test]
async fn a_cycle_that_is_too_large_for_one_net_is_refused_unless_it_may_go_in_parts() {
    let desk = Desk::open().await;
    let postings = |side| Value::from_iter((2..1002).map(|n| json!([n, (n + side) % 2 * 2 - 1])));
    let [there, back] = [0, 1].map(|side| json!({"settle": postings(side)}));
    desk.write(&format!("{there}\n{back}\n").repeat(575));
    let refusal = desk.run(&format!("{SUBMIT} --net --id 1"));
    assert_has(&refusal, &["error[bad_cycle]", "100,000 trades", "--in-parts"]);
    let report = desk.run(&format!("{SUBMIT} --net --in-parts --id 1 --timeout 600"));
    assert!(report.contains("1150 trades answered") && !report.contains("interrupted"));
    let again = desk.json(&format!("{SUBMIT}-of-a-standby --net --id 1 --timeout 600"));
    assert_eq!(again["run"], "repeated");
}

#[tokio::test]
async fn a_net_that_was_signed_in_parts_and_reached_nobody_is_repeated_whole() {
    let desk = Desk::open().await;
    let trades =
        [9, -9].map(|it: i64| vec![json!({"settle": [[2, -it], [3, it]]}); 40_000]).concat();
    // These are the batches that an earlier release signs for `--net --in-parts`.
    let parts = trades.chunks(8192).map(|part| format!("{}\n", json!({"net": part})));
    desk.write(&String::from_iter(parts));
    let mut genesis = desk.network.testnet.chain().genesis().clone();
    let deaf = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    for (validator, deaf) in genesis.validators.iter_mut().zip(&deaf) {
        validator.api = format!("http://{}", deaf.local_addr().unwrap());
    }
    fs::write(desk.folder.path().join("deaf.toml"), toml::to_string(&genesis).unwrap()).unwrap();
    let first = desk.run(&format!("{SUBMIT} --id 1 --genesis deaf.toml --timeout 3"));
    assert_has(&first, &["error[unanswered]"]);
    desk.write(&String::from_iter(trades.iter().map(|trade| format!("{trade}\n"))));
    let report = desk.run(&format!("{SUBMIT} --net --id 1 --timeout 600"));
    assert_has(report.lines().last().unwrap(), &[": 80000 ok"]);
}

#[tokio::test]
async fn a_cycle_that_fits_one_net_is_one_though_it_may_go_in_parts() {
    the_last_trade_pays_for_the_first("", "--net --in-parts").await;
}

async fn the_last_trade_pays_for_the_first(protocol: &str, flags: &str) {
    const HALF: usize = 50_000;
    let desk = Desk::open_with(toml::from_str(protocol).unwrap()).await;
    // Nobody has any money, and the second half undoes the first.
    let trade = |n: usize| {
        let (member, amount) = (2 + n % 500, if n < HALF { 900 } else { -900 });
        format!("{}\n", json!({"settle": [[member, -amount], [member + 500, amount]]}))
    };
    desk.write(&String::from_iter((0..2 * HALF).map(trade)));
    let report = desk.run(&format!("{SUBMIT} {flags} --id 1"));
    assert_has(report.lines().last().unwrap(), &["100000 trades answered", ": 100000 ok"]);
}
