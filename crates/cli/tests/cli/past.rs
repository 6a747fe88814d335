//! The chain with a past is what it claims to be, since other tests rely on that.

use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::ARCHIVE;
use tidewater_client::{Client, Options};
use tidewater_types::{ValidatorId, VenueId};

use crate::chains;

const LEDGER: &str = "
venues = 2
assets = ['USD']
accounts = [{ count = 2, asset = 0, venue = 0, balance = 1000 }]";

#[tokio::test]
async fn its_members_have_changed_and_only_its_archive_has_the_first_height() {
    let folder = TempDir::new().unwrap();
    let ledger = toml::from_str(LEDGER).unwrap();
    let network = chains::with_a_past(folder.path(), &ledger).await.unwrap();
    let testnet = &network.testnet;
    assert_eq!(network.validators(), [1, 2, 3, 4].map(ValidatorId));
    let options = Options { identity: testnet.auditor(), ..Options::default() };
    let auditor = Client::connect(testnet.chain().clone(), options).await.unwrap();
    for id in [ARCHIVE, ValidatorId(2), ValidatorId(3)] {
        let status: Value = auditor.validator(id).status().await.unwrap();
        assert_eq!(status["oldest_height"] == 1, id == ARCHIVE, "{status}");
    }

    let run = |words: &str| -> Value {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.current_dir(&folder).args(words.split(' ')).arg("--json");
        serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
    };
    assert!(run("account 0")["error"].is_object());
    std::fs::write(folder.path().join("cycle"), r#"{"noop": {}}"#).unwrap();
    for venue in [VenueId(0), testnet.admitted_venue()] {
        let key = testnet.save_venue_key(venue).unwrap();
        let genesis_key = testnet.chain().genesis().venues.get(venue.index());
        assert_ne!(genesis_key, Some(&testnet.venue_key(venue).public()));
        let paid = run(&format!("submit cycle --key {} --journal {venue} --id 1", key.display()));
        assert_eq!(paid["batches"][0]["outcomes"], json!(["ok"]), "{paid}");
    }
}
