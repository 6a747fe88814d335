//! `status`, and `node --check`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::LocalNetwork;
use tidewater_types::ValidatorId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

#[tokio::test]
async fn status_names_who_is_down_and_a_config_is_checked_beside_its_running_validator() {
    let folder = TempDir::new().unwrap();
    let ledger = toml::from_str("venues = 1\nassets = ['USD']").unwrap();
    let network = LocalNetwork::start(Path::new(PROGRAM), folder.path(), 4, &ledger, "none");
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
