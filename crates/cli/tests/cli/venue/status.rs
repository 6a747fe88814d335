//! `status`, and `node --check`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::Signal;
use tidewater_types::ValidatorId;

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

#[tokio::test]
async fn status_names_who_is_down_and_a_config_is_checked_beside_its_running_validator() {
    let folder = TempDir::new().unwrap();
    let ledger = toml::from_str("venues = 1\nassets = ['USD']").unwrap();
    let network = chains::fresh(folder.path(), &ledger);
    let mut network = network.await.unwrap();
    let testnet = network.testnet.clone();
    let run = |words: &str, file: &Path| {
        let output = Command::new(PROGRAM).args(words.split(' ')).arg(file).output().unwrap();
        (output.status.success(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    let status = || run("status --json --genesis", &testnet.genesis_file());
    let (_, well) = (0..1000).map(|_| status()).find(|&(has_quorum, _)| has_quorum).unwrap();
    assert!(well["height"].is_u64(), "{well}");

    let config = testnet.config_file(ValidatorId(1));
    assert_eq!(run("node --check --json --config", &config).1["validator"], 1);
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(&config, format!("archiv = true\n{text}")).unwrap();
    assert_eq!(run("node --check --json --config", &config).1["error"]["code"], "bad_config");

    network.fleet.kill(&[ValidatorId(2), ValidatorId(3)]);
    let (has_quorum, ill) = status();
    assert!(!has_quorum, "{ill}");
    assert!(ill["validators"][3]["problem"].as_str().unwrap().contains("cannot be reached"));
}

#[tokio::test]
async fn a_chain_that_commits_again_after_a_stall_is_not_said_to_lack_a_quorum() {
    let desk = super::Desk::open().await;
    let stopped = [2, 3].map(ValidatorId);
    let status_once = |wanted: &dyn Fn(&Value) -> bool, timeout_s| {
        let status = |_| desk.json(&format!("status --timeout {timeout_s}"));
        (0..300).map(status).find(wanted).expect("it never came to that")
    };
    desk.network.fleet.signal(&stopped, Signal::STOP);
    let is_absent = |shown: &Value| shown["attendance_percent"].as_u64().is_some_and(|it| it < 20);
    let stalled = status_once(&|it| (2..4).all(|id| is_absent(&it["validators"][id])), 1);
    assert_eq!(stalled["error"]["code"], "too_few_healthy");

    desk.network.fleet.signal(&stopped, Signal::CONT);
    let back = status_once(&|it| it["committing"] == true, 60);
    assert!(back["error"].is_null(), "{back}");
}
