//! What the default log says when peers go, and a validator that comes back at another address.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_cli::testnet::{LocalNetwork, Ports, Signal};
use tidewater_node::{NodeConfig, save_genesis};
use tidewater_types::{Genesis, ValidatorId};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// The last validator never dials, so it is linked only if the others learn where it is.
const MOVER: ValidatorId = ValidatorId(3);
const STAYERS: [ValidatorId; 2] = [ValidatorId(0), ValidatorId(1)];

/// Waits until validator 0 has logged a line with all of `words`, after the first `skipped` bytes.
fn until_logged(network: &LocalNetwork, skipped: usize, words: &[&str]) -> usize {
    let started = Instant::now();
    loop {
        let log = fs::read_to_string(network.testnet.home(STAYERS[0]).join("log.txt")).unwrap();
        if log[skipped..].lines().any(|line| words.iter().all(|word| line.contains(word))) {
            return log.len();
        }
        assert!(started.elapsed() < PATIENCE, "no line has {words:?}:\n{log}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[tokio::test]
async fn a_validator_moves_while_the_others_run_and_their_logs_tell_the_story() {
    let (folder, ledger) =
        (TempDir::new().unwrap(), toml::from_str("venues = 1\nassets = ['USD']"));
    let ledger = ledger.unwrap();
    let network = chains::fresh(folder.path(), &ledger);
    let mut network = network.await.unwrap();
    let (testnet, start) = (network.testnet.clone(), until_logged(&network, 0, &["Running"]));

    network.fleet.kill(&[MOVER]);
    until_logged(&network, start, &["WARN", "no link to peers", "peers=[3]", "linked=3"]);
    network.fleet.kill(&[ValidatorId(2)]);
    let stalled =
        until_logged(&network, start, &["WARN", "certifying nothing", "linked=2 quorum=3"]);

    let mut genesis = testnet.chain().genesis().clone();
    let another = Genesis { name: "another".into(), ..genesis.clone() };
    save_genesis(&testnet.genesis_file(), &another).unwrap();
    network.fleet.signal(&STAYERS[..1], Signal::HUP);
    until_logged(&network, stalled, &["WARN", "keeping the addresses"]);

    let ports = Ports::claim(1).unwrap();
    let mut config = NodeConfig::load(&testnet.config_file(MOVER)).unwrap();
    config.peer_listen.set_port(ports.endpoints()[0].port);
    config.save(&testnet.config_file(MOVER)).unwrap();
    genesis.validators[MOVER.index()].address = config.peer_listen.to_string();
    save_genesis(&testnet.genesis_file(), &genesis).unwrap();
    let command = testnet.node_command(Path::new(PROGRAM), MOVER);
    network.fleet.start(MOVER, &command, &testnet.home(MOVER).join("log.txt")).unwrap();
    network.fleet.signal(&STAYERS, Signal::HUP);

    until_logged(&network, stalled, &["a peer has moved", "peer=3"]);
    until_logged(&network, stalled, &["linked to peers again", "peers=[3]"]);
    until_logged(&network, stalled, &["certifying again"]);
    assert!(network.fleet.exits().is_empty());
}
