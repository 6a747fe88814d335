//! The chain with a past is what it claims to be, and commands follow what has changed on it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{ARCHIVE, LocalNetwork};
use tidewater_client::{Client, Options};
use tidewater_types::{ValidatorId, VenueId};

use crate::chains;

const LEDGER: &str = "
venues = 2
assets = ['USD']
accounts = [{ count = 2, asset = 0, venue = 0, balance = 1000 }]";

#[tokio::test]
async fn its_members_have_changed_and_only_its_archive_has_the_first_height() {
    let (folder, network) = start().await;
    let testnet = &network.testnet;
    assert_eq!(network.validators(), [1, 2, 3, 4].map(ValidatorId));
    let options = Options { identity: testnet.auditor(), ..Options::default() };
    let auditor = Client::connect(testnet.chain().clone(), options).await.unwrap();
    for id in [ARCHIVE, ValidatorId(2), ValidatorId(3)] {
        let status: Value = auditor.validator(id).status().await.unwrap();
        assert_eq!(status["oldest_height"] == 1, id == ARCHIVE, "{status}");
    }

    let run = |words: &str| run(&folder, words);
    assert!(run("account 0")["error"].is_object());
    for venue in [VenueId(0), testnet.admitted_venue()] {
        let key = testnet.save_venue_key(venue).unwrap();
        let genesis_key = testnet.chain().genesis().venues.get(venue.index());
        assert_ne!(genesis_key, Some(&testnet.venue_key(venue).public()));
        let paid = run(&format!("submit cycle --key {} --journal {venue} --id 1", key.display()));
        assert_eq!(paid["batches"][0]["outcomes"], json!(["ok"]), "{paid}");
    }
}

/// A chain with a past, and the keys of its auditor and of venue 0 in its folder.
pub async fn start() -> (TempDir, LocalNetwork) {
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
    let network = chains::with_a_past(folder.path(), &ledger).await.unwrap();
    network.testnet.save_auditor_key().unwrap();
    network.testnet.save_venue_key(VenueId(0)).unwrap();
    std::fs::write(folder.path().join("cycle"), r#"{"noop": {}}"#).unwrap();
    (folder, network)
}

fn command(folder: &TempDir, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.current_dir(folder).args(words.split(' '));
    command
}

fn run(folder: &TempDir, words: &str) -> Value {
    serde_json::from_slice(&command(folder, words).arg("--json").output().unwrap().stdout).unwrap()
}

/// The first line of a command that goes on running.
fn greeting(folder: &TempDir, words: &str) -> String {
    let mut child = command(folder, words).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    child.kill().and_then(|()| child.wait()).unwrap();
    line.transpose().unwrap().unwrap_or_default()
}

#[tokio::test]
async fn a_key_that_a_decree_brought_in_opens_its_journal_with_the_chain_down() {
    let (folder, mut network) = start().await;
    let desk = "--key venues/venue-0.key --journal journal --timeout";
    let paid = run(&folder, &format!("submit cycle --id 1 {desk} 120"));
    network.fleet.kill(&network.validators());
    let again = run(&folder, &format!("submit cycle --id 1 {desk} 0"));
    assert_eq!(again["run"], "repeated", "{again}");
    assert_eq!(again["batches"][0]["batch"], paid["batches"][0]["batch"]);
    let greeting = greeting(&folder, &format!("gateway --listen 127.0.0.1:0 {desk} 1"));
    assert!(greeting.starts_with("venue 0"), "{greeting}");
}

#[tokio::test]
async fn commands_find_a_validator_that_has_come_and_say_that_one_has_left() {
    let (folder, _network) = start().await;
    let audit = |id: u16| {
        run(&folder, &format!("audit --validator {id} --from checkpoint --key auditor.key"))
    };
    assert_eq!(audit(4)["error"], Value::Null);
    assert!(greeting(&folder, "proxy 4 --key auditor.key").contains("http://"));
    for (id, code) in [(0, "unanswered"), (5, "not_in_genesis")] {
        let error = audit(id)["error"].take();
        assert_eq!([&error["code"], &error["class"]], [code, "person"], "{error}");
        assert!(error["message"].as_str().unwrap().contains("1, 2, 3, 4"), "{error}");
    }
}
