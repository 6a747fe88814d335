//! A venue's commands, against real validator processes.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{LocalNetwork, Signal};
use tidewater_client::{Client, Cycle, Options, Stage, Venue};
use tidewater_node::KeyFile;
use tidewater_types::{Height, Instruction, ValidatorId, VenueId};
use tokio::time::timeout;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const SUBMIT: &str = "submit cycle.jsonl --key venues/venue-0.key --journal journal";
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

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.folder).args(arguments.split(' '));
        command
    }

    fn submit(&self, id_and_more: &str) -> Value {
        self.json(&format!("{SUBMIT} --id {id_and_more}"))
    }

    /// The body of validator 0's response.
    fn ask(&self, request: &str, accept: &str, body: &str) -> Vec<u8> {
        let api = &self.network.testnet.chain().genesis().validators[0].api;
        let mut stream = TcpStream::connect(api.trim_start_matches("http://")).unwrap();
        let (length, kind) = (body.len(), "Content-Type: application/json");
        let head = format!("Accept: application/{accept}\r\n{kind}\r\nContent-Length: {length}");
        write!(stream, "{request} HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).unwrap();
        response.split_off(response.windows(4).position(|four| four == b"\r\n\r\n").unwrap() + 4)
    }

    /// Whether the command succeeded, and what it printed.
    fn run(&self, arguments: &str) -> (bool, String) {
        let output = self.command(arguments).output().unwrap();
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

    async fn until_everyone_has(&self, height: u64) {
        let chain = self.network.testnet.chain();
        let client = Client::unsurveyed(chain.clone(), Options::default()).unwrap();
        for id in chain.committee().members() {
            while client.validator(id).at_least(Height(height)).latest_header().await.is_err() {}
        }
    }
}

#[tokio::test]
async fn a_cycle_is_settled_read_back_and_verified_offline() {
    let mut desk = Desk::open().await;
    let report = desk.json(&format!("{SUBMIT} --id a --receipts receipts"));
    let outcomes = json!(["ok", {"failed": {"insufficient_funds": {"account": 1}}}]);
    assert_eq!(report["batches"][0]["outcomes"], outcomes);

    assert_eq!(desk.json("account 2")["account"]["balance"], "300");
    assert!(desk.run("account 2").1.contains("kept by venue 1"));
    assert_eq!(desk.json("account 4")["account"], Value::Null);
    assert_eq!(desk.json("nonce 0 2")["answer"], "unused");
    assert_eq!(desk.json("nonce 0 1 --save one.json")["outcome"], "insufficient_funds");
    assert_eq!(desk.code("nonce 2 0"), "unknown_venue");

    desk.network.fleet.kill(&[0, 1, 2, 3].map(ValidatorId));
    assert_eq!(desk.json("verify one.json")["outcomes"], outcomes);
    assert!(desk.run("verify receipts/0-0.json").1.contains("1 ok, 1 failed"));
    let saved = fs::read_to_string(desk.path("receipts/0-0.json")).unwrap();
    for (truth, lie) in
        [(r#"{"failed":{"insufficient_funds":{"account":1}}}"#, r#""ok""#), ("\"300\"", "\"30\"")]
    {
        desk.write("doctored.json", &saved.replace(truth, lie));
        assert_eq!(desk.code("verify doctored.json"), "false_receipt");
    }
}

#[tokio::test]
async fn a_receipt_verifies_as_the_api_gives_it() {
    let desk = Desk::open().await;
    let outcomes = desk.submit("a --receipts receipts")["batches"][0]["outcomes"].take();
    let saved: Value = fs::read_to_string(desk.path("receipts/0-0.json")).unwrap().parse().unwrap();
    let batches = json!({"batches": [saved["batch"]]}).to_string();
    let replies = desk.ask("POST /v1/batches?wait_ms=30000", "json", &batches);
    let lookup = |nonce, form| desk.ask(&format!("GET /v1/venues/0/nonces/{nonce}"), form, "");
    let bare = lookup(0, "octet-stream").split_off(1);
    for given in [replies, lookup(0, "json"), lookup(0, "octet-stream"), bare] {
        fs::write(desk.path("given"), &given).unwrap();
        let report = desk.json("verify given");
        assert_eq!(report["outcomes"], outcomes, "{report}: {}", given.escape_ascii());
    }
    fs::write(desk.path("given"), lookup(9, "json")).unwrap();
    assert_eq!(desk.code("verify given"), "unreadable_file");
}

#[tokio::test]
async fn an_id_settles_once_and_keeps_its_receipts_with_the_chain_down() {
    let mut desk = Desk::open().await;
    let (first, equal) = (desk.submit("a --receipts first"), desk.submit("b"));
    assert_eq!((&first["run"], &equal["run"]), (&json!("new"), &json!("new")));
    assert_eq!(desk.json("account 2")["account"]["balance"], "600");

    desk.network.fleet.kill(&[0, 1, 2, 3].map(ValidatorId));
    let again = desk.submit("a --receipts again --timeout 0");
    assert_eq!((&again["run"], &again["batches"]), (&json!("repeated"), &first["batches"]));
    let receipt = |folder| fs::read(desk.path(folder).join("0-0.json")).unwrap();
    assert_eq!(receipt("again"), receipt("first"));

    desk.write("cycle.jsonl", &CYCLE.replace("300", "301"));
    assert_eq!(desk.submit("a")["error"]["code"], "id_reused");
}

#[tokio::test]
async fn an_interrupted_cycle_is_finished_and_not_repeated_and_holds_up_no_other() {
    let desk = Desk::open().await;
    let stopped = [1, 2].map(ValidatorId);
    // Reads are served from now on, even without a quorum.
    desk.submit("first");
    let length = || fs::metadata(desk.path("journal")).unwrap().len();
    let before = length();
    // A command that starts without a quorum signs nothing, so this program starts before that is lost.
    let client =
        Client::connect(desk.network.testnet.chain().clone(), Options::default()).await.unwrap();
    let key = KeyFile::load_for(&desk.path("venues/venue-0.key"), &client.chain()).unwrap();
    let venue = Venue::open(client, VenueId(0), key, &desk.path("journal")).unwrap();
    venue.check_journal().await.unwrap();
    desk.network.fleet.signal(&stopped, Signal::STOP);
    let lines = CYCLE.lines().filter(|line| !line.is_empty());
    let cycle =
        Cycle::new(lines.map(|line| serde_json::from_str::<Instruction>(line).unwrap()).collect());
    while venue.stage("a").await == Stage::New {
        assert!(timeout(Duration::from_secs(3), venue.settle("a", cycle.clone())).await.is_err());
    }
    drop(venue);
    let interrupted = length();
    for id in ["a", "c"] {
        assert_eq!(desk.submit(&format!("{id} --timeout 3"))["error"]["code"], "unanswered");
    }
    assert!(before < interrupted && interrupted == length());
    desk.network.fleet.signal(&stopped[1..], Signal::CONT);

    let other = desk.submit("b");
    assert_eq!(other["batches"][0]["first_nonce"], 4);
    assert_eq!(other["unfinished"], json!(["a"]));
    for run in ["resumed", "repeated"] {
        let report = desk.submit("a");
        assert_eq!((&report["run"], &report["unfinished"]), (&json!(run), &json!([])));
        assert_eq!(report["batches"][0]["first_nonce"], 2);
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "900");
    assert_eq!(desk.json("nonce 0 6")["answer"], "unused");
}

#[tokio::test]
async fn commands_that_share_a_new_journal_take_turns() {
    let desk = Desk::open().await;
    let start = |id| desk.command(&format!("{SUBMIT} --id {id}")).stdout(Stdio::null()).spawn();
    for running in ["a", "b", "a", "b", "a", "b"].map(start) {
        assert!(running.unwrap().wait().unwrap().success());
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "600");
    assert_eq!(desk.submit("c")["batches"][0]["first_nonce"], 4);
}

#[tokio::test]
async fn a_journal_that_is_old_damaged_or_lost_sends_nothing_until_it_is_recovered() {
    let desk = Desk::open().await;
    desk.submit("a");
    let old = fs::read(desk.path("journal")).unwrap();
    let height = desk.submit("b")["batches"][0]["height"].take();
    desk.until_everyone_has(height.as_u64().unwrap()).await;
    let whole = fs::read(desk.path("journal")).unwrap();
    for (bytes, code) in [
        (&whole[..old.len()], "damaged_journal"),
        (&[], "damaged_journal"),
        (&old, "journal_behind"),
    ] {
        fs::write(desk.path("journal"), bytes).unwrap();
        assert_eq!(desk.submit("b")["error"]["code"], code);
    }
    fs::remove_file(desk.path("journal")).unwrap();
    assert_eq!(desk.submit("c")["error"]["code"], "journal_behind");
    assert!(!desk.path("journal").exists());

    let recovery = desk.json("journal recover --key venues/venue-0.key --journal journal");
    assert_eq!((&recovery["recovered"], &recovery["unfinished"]), (&json!(2), &json!([])));
    let repeated = desk.submit("b");
    assert_eq!(
        (&repeated["run"], &repeated["batches"][0]["height"]),
        (&json!("repeated"), &height)
    );
    assert_eq!(desk.submit("c")["batches"][0]["first_nonce"], 4);
}

#[tokio::test]
async fn a_statement_goes_on_from_its_cursor() {
    let desk = Desk::open().await;
    for position in [0, 2] {
        desk.json(&format!("{SUBMIT} --id {position}"));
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
    let refusal = desk.json(&format!("{SUBMIT} --id a"))["error"].take();
    assert_eq!(refusal["code"], "malformed_transaction");
    assert!(refusal["message"].as_str().unwrap().contains("line 4"));
    let stranger = SUBMIT.replace("venues/venue-0.key", "validator-0/validator.key");
    assert_eq!(desk.code(&format!("{stranger} --id a")), "unknown_venue");
    assert_eq!(desk.json("nonce 0 0")["answer"], "unused");
}
