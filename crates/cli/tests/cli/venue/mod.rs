//! A venue's commands, against real validator processes.

mod answers;
mod ceilings;
mod council;
mod gateway;
mod lines;
mod privacy;
mod progress;
mod read_back;
mod status;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{LocalNetwork, Signal};
use tidewater_client::{Client, Options};
use tidewater_types::{Height, ValidatorId, VenueId};

use crate::chains;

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
        let network = chains::fresh(folder.path(), &ledger);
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
        let first = format!("--validator {}", self.network.validators()[0]);
        command
            .current_dir(&self.folder)
            .args(arguments.replace("--validator 0", &first).split(' '));
        command
    }

    fn submit(&self, id_and_more: &str) -> Value {
        self.json(&format!("{SUBMIT} --id {id_and_more}"))
    }

    /// The body of the first validator's response.
    fn ask(&self, request: &str, accept: &str, body: &str) -> Vec<u8> {
        let api = self.network.testnet.chain().latest().entry(ValidatorId(0)).api.clone();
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
        for id in self.network.validators() {
            while client.validator(id).at_least(Height(height)).latest_header().await.is_err() {}
        }
    }
}

#[tokio::test]
async fn a_cycle_is_settled_read_back_and_verified_offline() {
    let mut desk = Desk::open().await;
    let report = desk.json(&format!("{SUBMIT} --id 0 --receipts receipts"));
    let short = json!({"account": 1, "short": [{"account": 1, "shortfall": "4000"}]});
    let outcomes = json!(["ok", {"failed": {"insufficient_funds": short}}]);
    assert_eq!(report["batches"][0]["outcomes"], outcomes);

    assert_eq!(desk.json("account 2")["account"]["balance"], "300");
    assert!(desk.run("account 2").1.contains("kept by venue 1"));
    assert_eq!(desk.json("account 4")["account"], Value::Null);
    assert_eq!(desk.json("nonce 0 2")["answer"], "spare");
    assert_eq!(desk.json("nonce 0 1048576")["answer"], "unused");
    let (_, an_id_by_mistake) = desk.run("nonce 0 27010400017");
    assert!(an_id_by_mistake.contains("NOTHING of the id 27010400017"), "{an_id_by_mistake}");
    assert!(!desk.run("nonce 0 20971520").1.contains("NOTHING"), "it is the first nonce of id 20");
    assert_eq!(desk.json("nonce 0 1 --save one.json")["outcome"], "insufficient_funds");
    assert_eq!(desk.code("nonce 2 0"), "unknown_venue");

    desk.network.fleet.kill(&desk.network.validators());
    assert_eq!(desk.json("verify one.json")["outcomes"], outcomes);
    assert!(desk.run("verify receipts/0-0.json").1.contains("1 ok, 1 failed"));
    let saved = fs::read_to_string(desk.path("receipts/0-0.json")).unwrap();
    for (truth, lie) in [(outcomes[1].to_string().as_str(), r#""ok""#), ("\"300\"", "\"30\"")] {
        desk.write("doctored.json", &saved.replace(truth, lie));
        assert_eq!(desk.code("verify doctored.json"), "false_receipt");
    }
}

#[tokio::test]
async fn a_receipt_verifies_as_the_api_gives_it() {
    let desk = Desk::open().await;
    let outcomes = desk.submit("0 --receipts receipts")["batches"][0]["outcomes"].take();
    let saved: Value = fs::read_to_string(desk.path("receipts/0-0.json")).unwrap().parse().unwrap();
    let batches = json!({"batches": [saved["batch"]]}).to_string();
    let replies = desk.ask("POST /v1/batches?wait_ms=30000", "json", &batches);
    let lookup = |nonce, form| desk.ask(&format!("GET /v1/venues/0/nonces/{nonce}"), form, "");
    let bare = lookup(0, "octet-stream").split_off(1);
    let of_gateway = json!([saved]).to_string().into_bytes();
    for given in [replies, of_gateway, lookup(0, "json"), lookup(0, "octet-stream"), bare] {
        fs::write(desk.path("given"), &given).unwrap();
        let report = desk.json("verify given");
        assert_eq!(report["outcomes"], outcomes, "{report}: {}", given.escape_ascii());
    }
    fs::write(desk.path("given"), lookup(1 << 20, "json")).unwrap();
    assert_eq!(desk.code("verify given"), "unreadable_file");
}

#[tokio::test]
async fn an_id_settles_once_and_keeps_its_receipts_with_the_chain_down() {
    let mut desk = Desk::open().await;
    let (first, equal) = (desk.submit("0 --receipts first"), desk.submit("1"));
    assert_eq!((&first["run"], &equal["run"]), (&json!("new"), &json!("new")));
    assert_eq!(desk.json("account 2")["account"]["balance"], "600");

    desk.network.fleet.kill(&desk.network.validators());
    let again = desk.submit("0 --receipts again --timeout 0");
    // No quorum can confirm that its height has not been given up since.
    let mut unconfirmed = first["batches"].clone();
    unconfirmed[0]["anchored"] = false.into();
    assert_eq!((&again["run"], &again["batches"]), (&json!("repeated"), &unconfirmed));
    let receipt = |folder| fs::read(desk.path(folder).join("0-0.json")).unwrap();
    assert_eq!(receipt("again"), receipt("first"));

    desk.write("cycle.jsonl", &CYCLE.replace("300", "301"));
    assert_eq!(desk.submit("0")["error"]["code"], "id_reused");
}

#[tokio::test]
async fn the_timeout_holds_for_an_id_of_which_the_journal_has_only_some_receipts() {
    let mut desk = Desk::open().await;
    let standby = "--key venues/venue-0.key --journal standby --id 1";
    desk.json(&format!("cosign draft cycle.jsonl --cosigner 1:1 --out draft {standby}"));
    desk.write("cycle.jsonl", &"{\"noop\": {}}\n".repeat(1025));
    desk.submit("1");
    assert_eq!(desk.code(&format!("cosign settle {standby}")), "id_reused");

    desk.network.fleet.kill(&desk.network.validators());
    let mut submit = desk.command(&format!("submit cycle.jsonl {standby} --timeout 1"));
    let mut waiting = submit.stdout(Stdio::null()).spawn().unwrap();
    for _ in 0..600 {
        if waiting.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    waiting.kill().unwrap();
    assert_eq!(waiting.wait().unwrap().code(), Some(1), "it waited for ever");
}

/// Near liars can make each lookup as slow as this link does, and every run begins with the first.
#[tokio::test]
async fn a_withdrawal_that_is_still_fetching_receipts_outlasts_its_timeout() {
    let desk = Desk::open().await;
    desk.write("cycle.jsonl", &"{\"noop\": {}}\n".repeat(60 * 1024));
    desk.submit("1");
    let mut genesis = fs::read_to_string(desk.path("genesis.toml")).unwrap();
    for validator in &desk.network.testnet.chain().genesis().validators {
        let slow = delayed(validator.api.trim_start_matches("http://"), Duration::from_millis(250));
        genesis = genesis.replace(&format!("{:?}", validator.api), &format!("\"http://{slow}\""));
    }
    desk.write("slow.toml", &genesis);

    let (started, flags) = (Instant::now(), "--genesis slow.toml --id 1 --timeout 12 --json");
    let (_, text) = desk.run(&format!("withdraw --key venues/venue-0.key --journal new {flags}"));
    let report: Value = text.lines().next().unwrap().parse().unwrap();
    assert_eq!(report["paid"].as_array().map(Vec::len), Some(60), "{}", report["error"]);
    assert!(started.elapsed() > Duration::from_secs(12));
}

/// An address that passes requests on to `api` after a `delay`.
fn delayed(api: &str, delay: Duration) -> SocketAddr {
    let (api, listener) = (api.to_owned(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    let pass = |mut from: TcpStream, mut to: TcpStream, delay| {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            thread::sleep(delay);
            _ = to.write_all(&bytes[..length]);
        }
        _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(&api).unwrap();
            let (from, to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || pass(from, to, Duration::ZERO));
            thread::spawn(move || pass(near, far, delay));
        }
    });
    address
}

#[tokio::test]
async fn an_interrupted_cycle_is_finished_and_not_repeated_and_holds_up_no_other() {
    let desk = Desk::open().await;
    let stopped = [1, 2].map(ValidatorId);
    // Reads are served from now on, even without a quorum.
    desk.submit("2");
    desk.network.fleet.signal(&stopped, Signal::STOP);
    let length = || fs::metadata(desk.path("journal")).unwrap().len();
    let before = length();
    while length() == before {
        assert_eq!(desk.submit("0 --timeout 3")["error"]["code"], "unanswered");
    }
    desk.network.fleet.signal(&stopped[1..], Signal::CONT);

    let other = desk.submit("1");
    assert_eq!(other["batches"][0]["first_nonce"], "1048576");
    assert_eq!(other["unfinished"], json!(["0"]));
    for run in ["resumed", "repeated"] {
        let report = desk.submit("0");
        assert_eq!((&report["run"], &report["unfinished"]), (&json!(run), &json!([])));
        assert_eq!(report["batches"][0]["first_nonce"], "0");
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "900");
    assert_eq!(desk.json("nonce 0 3145728")["answer"], "unused");
}

#[tokio::test]
async fn commands_that_share_a_new_journal_take_turns() {
    let desk = Desk::open().await;
    let start = |id| desk.command(&format!("{SUBMIT} --id {id}")).stdout(Stdio::null()).spawn();
    for running in [0, 1, 0, 1, 0, 1].map(start) {
        assert!(running.unwrap().wait().unwrap().success());
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "600");
    assert_eq!(desk.submit("2")["batches"][0]["first_nonce"], "2097152");
}

#[tokio::test]
async fn a_damaged_journal_is_refused_and_an_old_or_lost_one_pays_nothing_twice() {
    let desk = Desk::open().await;
    desk.submit("0");
    let old = fs::read(desk.path("journal")).unwrap();
    let height = desk.submit("1")["batches"][0]["height"].take();
    desk.until_everyone_has(height.as_u64().unwrap()).await;
    let whole = fs::read(desk.path("journal")).unwrap();
    for damaged in [&whole[..old.len()], &[]] {
        fs::write(desk.path("journal"), damaged).unwrap();
        assert_eq!(desk.submit("1")["error"]["code"], "damaged_journal");
    }
    fs::write(desk.path("journal"), old).unwrap();
    for _ in ["old", "lost"] {
        let again = desk.submit("1");
        assert_eq!((&again["run"], &again["batches"][0]["height"]), (&json!("repeated"), &height));
        fs::remove_file(desk.path("journal")).unwrap();
    }
    assert_eq!(desk.submit("2")["run"], "new");
    assert_eq!(desk.json("account 2")["account"]["balance"], "900");

    // Its trades may be those that were paid, so nothing may suggest paying them again.
    desk.write("cycle.jsonl", &Vec::from_iter(CYCLE.lines().rev()).join("\n"));
    let refusal = desk.submit("0")["error"].take();
    assert_eq!(refusal["code"], "id_reused");
    assert!(!refusal["message"].as_str().unwrap().contains("new id"), "{refusal}");
}

#[tokio::test]
async fn an_id_is_a_number_and_its_nonces_are_text_in_json() {
    let desk = Desk::open().await;
    for id in ["first-trade", "-1", "17592186044416"] {
        let refusal = desk.submit(id)["error"].take();
        assert_eq!(refusal["code"], "bad_id");
        assert!(refusal["message"].as_str().unwrap().contains("270104_00017"), "{refusal}");
    }
    let (report, nonce) = (desk.submit("270104_00017"), (27_010_400_017u64 << 20).to_string());
    assert_eq!([&report["id"], &report["batches"][0]["first_nonce"]], ["27010400017", &nonce]);
}

#[tokio::test]
async fn a_withdrawal_says_what_was_paid_and_a_range_closes_only_its_own_ids() {
    let desk = Desk::open().await;
    let withdraw = |ids: &str| {
        let signer = "--key venues/venue-0.key --journal other";
        let mut report = desk.json(&format!("withdraw {signer} --id {ids}"));
        (report["error"].is_null(), report["paid"].take())
    };
    let paid = desk.submit("1")["batches"].take();
    assert_eq!([withdraw("1"), withdraw("2")], [(false, paid.clone()), (true, json!([]))]);
    assert_eq!(withdraw("0 --through 270104_00016"), (false, Value::Null), "it is too many");
    assert_eq!(withdraw("0 --through 50_000_000"), (true, Value::Null));
    for id in ["2", "50_000_000"] {
        let report = desk.submit(id);
        assert_eq!(report["batches"][0]["answer"], "superseded");
        assert_eq!(report["error"]["code"], "superseded");
        assert_eq!(report.get("failures"), None, "an empty list would pass for paid");
    }
    assert_eq!(desk.submit("1")["batches"], paid);
    assert_eq!(desk.submit("50_000_001")["run"], "new");
    assert_eq!(desk.json("account 2")["account"]["balance"], "600");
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
async fn an_empty_file_leaves_the_id_for_the_real_one() {
    let desk = Desk::open().await;
    let signer = "--key venues/venue-0.key --journal journal --id 1";
    for empty in ["", "\u{feff}", "\r\n \n"] {
        desk.write("empty", empty);
        for command in ["submit empty", "submit -", "cosign draft empty --cosigner 1:1 --out draft"]
        {
            assert_eq!(desk.code(&format!("{command} {signer}")), "empty_cycle");
        }
    }
    let mut submit = desk.command(&format!("submit - {signer}"));
    let file = fs::File::open(desk.path("cycle.jsonl")).unwrap();
    assert!(submit.stdin(file).output().unwrap().status.success());
    assert_eq!(desk.json("account 2")["account"]["balance"], "300");
}

#[tokio::test]
async fn every_failure_is_named_by_its_line_and_its_reference() {
    let desk = Desk::open().await;
    let short = |n| format!("{{\"settle\": [[0, -5000], [1, 5000]], \"ref\": \"P-{n}\"}}\n");
    let opens = "{\"open\": {\"asset\": 0}}\n".repeat(1100);
    desk.write("cycle.jsonl", &format!("\n{opens}\n{}", String::from_iter((0..30).map(short))));
    let (_, text) = desk.run(&format!("{SUBMIT} --id 0"));
    for n in 0..30 {
        let named = format!("line {}, ref \"P-{n}\": FAILED, insufficient_funds", 1103 + n);
        assert!(text.contains(&named), "{text}");
    }
    assert!(text.ends_with("1100 ok, 30 FAILED, first line 1103, ref \"P-0\"\n"), "{text}");
    let report = desk.submit("0");
    let outcome = &report["batches"][1]["outcomes"][105];
    let last = json!({"line": 1132, "cycle_line": 1130, "ref": "P-29", "nonce": "1129", "outcome": outcome});
    assert_eq!(report["failures"].as_array().unwrap()[29..], [last]);
}

#[tokio::test]
async fn a_connection_string_never_becomes_a_file_and_is_never_shown() {
    let desk = Desk::open().await;
    let files = || fs::read_dir(&desk.folder).unwrap().count();
    let before = files();
    let nowhere = desk.path("no-socket");
    let settings = format!("host={} password=s3cret dbname=books", nowhere.display());
    for (books, code) in [
        (&settings[..], "database_failed"),
        ("password=s3cret dbname=books", "bad_books"),
        ("Host=localhost;Password=s3cret", "bad_books"),
        ("host=localhost;password=s3cret", "bad_books"),
        ("jdbc:postgresql://localhost/books?password=s3cret", "bad_books"),
        ("postgresql+psycopg2://clerk:s3cret@localhost/books?a=b", "bad_books"),
        ("clerk:s3cret@localhost", "bad_books"),
        ("", "bad_books"),
    ] {
        for command in ["index --until now --json --books", "books balances 0 --json --books"] {
            let output = desk.command(command).arg(books).output().unwrap();
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(said.contains(code) && !said.contains("s3cret"), "{books}: {said}");
            assert_eq!(files(), before, "{books}");
        }
    }
    assert!(desk.run("index --until now --books ./day=1.db").0 && desk.path("day=1.db").exists());
}

#[tokio::test]
async fn a_bad_line_or_key_sends_nothing() {
    let desk = Desk::open().await;
    desk.write("cycle.jsonl", &format!("{CYCLE}{}", r#"{"settle": [[0, -1], [0, 1]]}"#));
    let refusal = desk.json(&format!("{SUBMIT} --id 0"))["error"].take();
    assert_eq!(refusal["code"], "malformed_transaction");
    assert!(refusal["message"].as_str().unwrap().contains("line 4"));
    let stranger = SUBMIT.replace("venues/venue-0.key", "validator-0/validator.key");
    assert_eq!(desk.code(&format!("{stranger} --id 0")), "unknown_venue");
    assert_eq!(desk.json("nonce 0 0")["answer"], "unused");
}

#[tokio::test]
async fn a_draft_or_a_receipt_replaces_no_file_but_one_of_its_kind() {
    let desk = Desk::open().await;
    desk.network.testnet.save_venue_key(VenueId(1)).unwrap();
    let drafting = |id: u64| {
        let signer = "--key venues/venue-0.key --journal journal --valid-for 600";
        format!("cosign draft cycle.jsonl --cosigner 1:1 {signer} --id {id} --out")
    };
    assert_eq!(desk.code(&format!("{} journal", drafting(2))), "unwritable_file", "a new journal");
    desk.submit("0");
    let digest = desk.json(&format!("{} offer", drafting(1)))["digest"].take();
    let signer = "--key venues/venue-1.key --journal other --id 1 --max-valid-for 900";
    let signing = format!("cosign sign offer --agree {} {signer} --out", digest.as_str().unwrap());

    let files = ["journal", "venues/venue-0.key", "genesis.toml", "cycle.jsonl"];
    let contents = || files.map(|name| fs::read(desk.path(name)).unwrap());
    for (at, command) in [&drafting(2), &signing, "nonce 0 0 --save"].into_iter().enumerate() {
        let before = contents();
        for name in files {
            assert_eq!(desk.code(&format!("{command} ./{name}")), "unwritable_file", "{command}");
            assert!(contents() == before, "{command} {name} has changed a file");
        }
        // Its own file is replaced, also as a loss of power may leave it.
        let own = format!("own-{at}");
        let succeeds = || desk.run(&format!("{command} {own}")).0;
        assert!(succeeds() && succeeds(), "{command}");
        let whole = fs::read(desk.path(&own)).unwrap();
        for left in [&[][..], &whole[..5], &whole[..50], &[0; 50]] {
            fs::write(desk.path(&own), left).unwrap();
            assert!(succeeds(), "{command}");
        }
    }
    assert!(desk.run("nonce 0 0 --save /dev/stdout").1.starts_with('{'));
    // A receipt behind a link is not rewritten in place either, where a full disk would spoil it.
    let inode = || std::os::unix::fs::MetadataExt::ino(&desk.path("own-2").metadata().unwrap());
    let before = inode();
    std::os::unix::fs::symlink("own-2", desk.path("latest")).unwrap();
    desk.json("nonce 0 0 --save latest");
    assert!(inode() != before && desk.path("latest").is_symlink());

    // A draft is renamed into place. Root would so replace `/dev/stdout` itself, or `/dev/null`.
    std::os::unix::fs::symlink("/dev/null", desk.path("link")).unwrap();
    assert!(
        std::process::Command::new("mkfifo").arg(desk.path("pipe")).status().unwrap().success()
    );
    for name in ["link", "pipe"] {
        for command in [&drafting(2), &signing] {
            let succeeded = desk.run(&format!("{command} {name}")).0;
            assert!(!succeeded && !desk.path(name).is_file(), "{command} has replaced a {name}");
        }
    }
}

#[tokio::test]
async fn the_rest_of_a_cycle_is_found_without_references_and_a_nets_own_names_its_trades() {
    let desk = Desk::open().await;
    let pay =
        |amount: i64| json!({"settle": [[0, (-amount).to_string()], [2, amount.to_string()]]});
    let net = json!({"net": [pay(2), pay(5000)], "ref": "N"});
    desk.write("cycle.jsonl", &format!("{}\r{net}\r", pay(1)));
    assert_eq!(desk.submit("1")["failures"][0]["ref"], "N");
    desk.write("longer", &format!("{}\r\r\n{net}\r\r\n{}", pay(1), pay(1)));
    let paid = |id| {
        desk.json(&format!("paid --cycle longer --key venues/venue-0.key --journal j --id {id}"))
    };
    assert_eq!(paid(1)["settled"], json!(["N"]));
    assert_eq!(paid(1)["unpaid"], json!([{"net": [pay(5000)], "ref": "N"}, pay(1)]));
    assert!(paid(2)["unpaid"].is_null(), "any line may yet be paid under an open id");
}

#[tokio::test]
async fn a_saved_receipt_of_another_chain_is_not_replaced() {
    let desk = Desk::open().await;
    desk.submit("0 --receipts .");
    let ours = fs::read_to_string(desk.path("0-0.json")).unwrap();
    let theirs = ours.replace(&desk.network.testnet.chain().id().to_string(), &"7".repeat(64));
    desk.write("0-0.json", &theirs);
    assert_eq!(desk.submit("0 --receipts .")["error"]["code"], "unwritable_file");
    assert_eq!(fs::read_to_string(desk.path("0-0.json")).unwrap(), theirs);
}
