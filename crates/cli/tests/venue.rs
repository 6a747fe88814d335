//! A venue's commands, against real validator processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{LocalNetwork, Signal};
use tidewater_types::{ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const SUBMIT: &str = "submit cycle.jsonl --key venues/venue-0.key";
const LEDGER: &str = "
venues = 2
assets = ['USD']
accounts = [
    { count = 2, asset = 0, venue = 0, balance = 1000 },
    { count = 2, asset = 0, venue = 1, balance = 0 },
]";
const CYCLE: &str = r#"{"settle": [[0, -300], [2, "300"]]}

{"settle": [[1, -5000], [2, 5000]]}
"#;

struct Desk {
    network: LocalNetwork,
    folder: TempDir,
}

impl Desk {
    async fn open() -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        let network = LocalNetwork::start(Path::new(PROGRAM), folder.path(), 4, &ledger, "none");
        let desk = Self { network: network.await.unwrap(), folder };
        desk.network.testnet.save_venue_key(VenueId(0)).unwrap();
        desk.write("cycle.jsonl", CYCLE);
        desk
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    /// Whether the command succeeded, and what it printed.
    fn run(&self, arguments: &str) -> (bool, String) {
        let mut command = Command::new(PROGRAM);
        let output = command.current_dir(&self.folder).args(arguments.split(' ')).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    }

    fn lines(&self, arguments: &str) -> Vec<Value> {
        let (succeeded, text) = self.run(&format!("{arguments} --json"));
        let lines: Vec<Value> = text.lines().map(|line| line.parse().unwrap()).collect();
        assert_eq!(succeeded, lines[lines.len() - 1]["error"].is_null(), "{text}");
        lines
    }

    fn json(&self, arguments: &str) -> Value {
        self.lines(arguments).remove(0)
    }

    fn code(&self, arguments: &str) -> Value {
        self.json(arguments)["error"]["code"].take()
    }

    /// A read that a new process makes may come from a validator that is a moment behind.
    fn until_credited(&self, balance: &str) {
        let credited = || self.json("account 2")["account"]["balance"] == balance;
        assert!((0..100).any(|_| credited()), "account 2 never held {balance}");
    }
}

#[tokio::test]
async fn a_cycle_is_settled_read_back_and_verified_offline() {
    let mut desk = Desk::open().await;
    let report = desk.json(&format!("{SUBMIT} --receipts receipts"));
    let outcomes = json!(["ok", {"failed": {"insufficient_funds": 1}}]);
    assert_eq!(report["batches"][0]["outcomes"], outcomes);

    desk.until_credited("300");
    assert!(desk.run("account 2").1.contains("kept by venue 1"));
    assert_eq!(desk.json("account 4")["account"], Value::Null);
    assert_eq!(desk.json("nonce 0 2")["answer"], "unused");
    assert!(
        (0..100).any(|_| desk.json("nonce 0 1 --save one.json")["outcome"] == "insufficient_funds")
    );
    assert_eq!(desk.code("nonce 2 0"), "unknown_venue");

    desk.network.fleet.kill(&[0, 1, 2, 3].map(ValidatorId));
    assert_eq!(desk.json("verify one.json")["outcomes"], outcomes);
    assert!(desk.run("verify receipts/0-0.json").1.contains("1 ok, 1 failed"));
    let saved = fs::read_to_string(desk.folder.path().join("receipts/0-0.json")).unwrap();
    for (truth, lie) in
        [(r#"{"failed":{"insufficient_funds":1}}"#, r#""ok""#), ("\"300\"", "\"30\"")]
    {
        desk.write("doctored.json", &saved.replace(truth, lie));
        assert_eq!(desk.code("verify doctored.json"), "false_receipt");
    }
}

#[tokio::test]
async fn an_interrupted_cycle_is_finished_and_not_repeated() {
    let desk = Desk::open().await;
    let submit = format!("{SUBMIT} --journal journal");
    assert_eq!(desk.code(&format!("{submit} --timeout 0")), "unanswered");

    desk.network.fleet.signal(&[ValidatorId(1)], Signal::STOP);
    for (resumed, first_nonce) in [(true, 0), (false, 2)] {
        let report = desk.json(&submit);
        assert_eq!(report["resumed"], resumed);
        assert_eq!(report["batches"][0]["first_nonce"], first_nonce);
    }
    desk.until_credited("600");
}

#[tokio::test]
async fn a_statement_goes_on_from_its_cursor() {
    let desk = Desk::open().await;
    for position in [0, 2] {
        desk.json(&format!("{SUBMIT} --journal journal"));
        let statement = || desk.lines("statement 1 --cursor cursor");
        let lines = (0..100).map(|_| statement()).find(|lines| lines.len() > 1).unwrap();
        let [movement, ending] = &lines[..] else { panic!("{lines:?}") };
        assert_eq!((&movement["position"], &movement["delta"]), (&json!(position), &json!("300")));
        assert_eq!(ending["movements"], 1);
    }
}

#[tokio::test]
async fn a_bad_line_or_key_sends_nothing() {
    let desk = Desk::open().await;
    desk.write("cycle.jsonl", &format!("{CYCLE}{}", r#"{"settle": [[0, -1], [0, 1]]}"#));
    let refusal = desk.json(SUBMIT)["error"].take();
    assert_eq!(refusal["code"], "malformed_transaction");
    assert!(refusal["message"].as_str().unwrap().contains("line 4"));
    assert_eq!(desk.code("submit cycle.jsonl --key validator-0/validator.key"), "unknown_venue");
    assert_eq!(desk.json("nonce 0 0")["answer"], "unused");
}
