//! A change of epoch as operators meet it, on real validator processes.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Exit, Founding, LocalNetwork};
use tidewater_client::{Cycle, Options, Sender};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::protocol::REHEARSAL_VERSION;
use tidewater_types::{Epoch, Timestamp, Transaction, ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(300);

/// Four validators, three spares, a council, and a venue that carries its decrees.
struct Consortium {
    network: LocalNetwork,
    venue: Sender,
    serial: u64,
    exits: Vec<Exit>,
    _folder: TempDir,
}

impl Consortium {
    async fn found() -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), "venues = 1\nassets = ['USD']");
        let founding = Founding { council: Some("2/3".parse().unwrap()), spares: 3 };
        let (program, dir) = (Path::new(PROGRAM), folder.path());
        let ledger = &toml::from_str(ledger).unwrap();
        let network =
            LocalNetwork::found(Default::default(), program, dir, 4, ledger, "none", founding);
        let (network, delays) = (network.await.unwrap(), DelayProfile::named("none").unwrap());
        let venue = network.testnet.connect_venue(VenueId(0), &delays, Options::default());
        Self { venue: venue.await.unwrap(), network, serial: 0, exits: Vec::new(), _folder: folder }
    }

    /// Starts a validator, or starts it again, with a change to its config.
    fn start(&mut self, id: u16, change: impl FnOnce(&mut NodeConfig)) {
        let (id, testnet) = (ValidatorId(id), &self.network.testnet);
        let mut config = NodeConfig::load(&testnet.config_file(id)).unwrap();
        change(&mut config);
        config.save(&testnet.config_file(id)).unwrap();
        let command = testnet.node_command(Path::new(PROGRAM), id);
        self.network.fleet.start(id, &command, &testnet.home(id).join("log.txt")).unwrap();
    }

    async fn settle(&self, transaction: Transaction) -> Epoch {
        let settled = self.venue.settle(Cycle::new(vec![transaction])).unwrap().await.unwrap();
        let receipt = settled[0].receipt().unwrap();
        assert_eq!(receipt.result.outcomes.get(0).unwrap().code(), "ok");
        receipt.certified.header.epoch
    }

    async fn decree(&mut self, orders: Value) {
        self.serial += 1;
        let (epochs, orders) = (self.venue.client().epochs(), serde_json::from_value(orders));
        let testnet = &self.network.testnet;
        let decree = testnet.decree(&epochs, self.serial, orders.unwrap(), Timestamp(u64::MAX));
        self.settle(Transaction::Decree(Arc::new(decree))).await;
    }

    async fn trade_until(&self, epoch: u64) {
        let started = Instant::now();
        while self.settle(Transaction::Noop {}).await < Epoch(epoch) {
            assert!(started.elapsed() < PATIENCE, "epoch {epoch} did not begin");
        }
    }

    fn get(&self, id: u16, path: &str) -> Option<Value> {
        let port = self.network.testnet.api_port(ValidatorId(id));
        let (mut socket, mut response) = (TcpStream::connect(("127.0.0.1", port)).ok()?, vec![]);
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
        socket.read_to_end(&mut response).ok()?;
        String::from_utf8_lossy(&response).split_once("\r\n\r\n")?.1.parse().ok()
    }

    #[track_caller]
    fn until(&mut self, holds: impl Fn(&Self) -> bool) {
        let started = Instant::now();
        while !holds(self) {
            assert!(started.elapsed() < PATIENCE, "it did not happen; exits: {:?}", self.exits);
            self.exits.extend(self.network.fleet.exits());
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// It is healthy only once a vertex of its own has been ordered.
    #[track_caller]
    fn until_healthy(&mut self, id: u16, epoch: u64) {
        self.until(|it| it.get(id, "/health").is_some_and(|health| health["epoch"] == epoch));
    }

    #[track_caller]
    fn exit_of(&mut self, id: u16) -> Exit {
        let find = |it: &Self| it.exits.iter().find(|exit| exit.validator.0 == id).cloned();
        self.until(|it| find(it).is_some());
        find(self).unwrap()
    }

    fn has_key(&self, id: u16) -> bool {
        self.network.testnet.home(ValidatorId(id)).join("validator.key").exists()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leavers_erase_their_keys_and_a_sleeper_finds_their_successors_by_a_seed() {
    let mut chain = Consortium::found().await;
    chain.network.fleet.kill(&[ValidatorId(0)]);
    for (leaver, joiner) in [(1, 4), (2, 5), (3, 6)] {
        let seed = chain.network.testnet.api(ValidatorId(3));
        chain.start(joiner, |config| config.seeds = vec![seed]);
        chain.decree(json!([{"unseat": leaver}, {"seat": joiner}])).await;
        chain.trade_until(leaver.into()).await;
        assert!(chain.exit_of(leaver).status.success());
        assert!(!chain.has_key(leaver));
    }
    let seed = chain.network.testnet.api(ValidatorId(6));
    chain.start(0, |config| config.seeds = vec![seed]);
    chain.until_healthy(0, 3);
    chain.network.fleet.kill(&[ValidatorId(4)]);
    chain.settle(Transaction::Noop {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn everyone_is_killed_while_two_graphs_run() {
    let mut chain = Consortium::found().await;
    chain.start(4, |_| {});
    chain.decree(json!([{"unseat": 3}, {"seat": 4}])).await;
    chain.until(|it| it.get(0, "/v1/status").is_some_and(|status| status["graphs"] != json!([0])));
    chain.network.fleet.kill(&[0, 1, 2, 3, 4].map(ValidatorId));

    (0..5).for_each(|id| chain.start(id, |_| {}));
    chain.trade_until(1).await;
    for id in [0, 1, 2, 4] {
        chain.until_healthy(id, 1);
    }
    chain.until(|it| !it.has_key(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_needs_a_quorum_and_one_that_lacks_it_stops_until_it_is_upgraded() {
    let mut chain = Consortium::found().await;
    for (id, is_upgraded) in [(0, true), (1, true), (2, true), (2, false)] {
        chain.start(id, |config| config.rehearse_next_version = is_upgraded);
        chain.until_healthy(id, 0);
    }
    chain.decree(json!([{"version": REHEARSAL_VERSION}])).await;
    let ready = |it: &Consortium| {
        let status = it.get(3, "/v1/status").unwrap();
        json!(Vec::from_iter((0..4).map(|id| &status["peers"][id]["ready_for"])))
    };
    chain.until(|it| ready(it) == json!([1, 1, null, null]));
    assert_eq!(chain.settle(Transaction::Noop {}).await, Epoch(0));

    chain.start(2, |config| config.rehearse_next_version = true);
    chain.trade_until(1).await;
    let exit = chain.exit_of(3);
    assert!(!exit.status.success() && exit.last_words.contains("upgrade_needed"), "{exit}");
    chain.start(3, |config| config.rehearse_next_version = true);
    chain.until_healthy(3, 1);
}
