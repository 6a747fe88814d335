//! A real node, and a peer of another version, as the node's operator sees them.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewater_node::{Emulation, KeyFile, Node, NodeConfig, save_genesis};
use tidewater_transport::{Emulator, Event, Greeter, Mesh};
use tidewater_types::{Chain, LedgerFile, SecretKey, ValidatorEntry, ValidatorId, Versions};

const OURS: Versions = Versions::IN_GREETINGS;
const NEWER_PROTOCOL: Versions = Versions { protocol: OURS.protocol + 1, ..OURS };
const OLDER_LINKS: Versions = Versions { links: OURS.links - 1, ..OURS };
const NODE: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn key(seed: u16) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

fn get(api: SocketAddr, path: &str) -> String {
    let (mut socket, mut response) = (TcpStream::connect(api).unwrap(), String::new());
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    socket.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

#[test]
fn a_peer_of_another_version_is_refused_and_shown_until_it_changes() {
    let any_port = ([127, 0, 0, 1], 0).into();
    let listener = TcpListener::bind(any_port).unwrap();
    listener.set_nonblocking(true).unwrap();
    let entry = |id: ValidatorId, address| ValidatorEntry {
        key: key(id.0).public(),
        address,
        api: format!("http://api-{id}:1"),
    };
    let validators = vec![
        entry(NODE, "never-dialled:1".into()),
        entry(PEER, listener.local_addr().unwrap().to_string()),
    ];
    let ledger: LedgerFile = toml::from_str("venues = 1\nassets = ['USD']").unwrap();
    let genesis = ledger.test_genesis("versions", vec![key(9).public()], validators);
    let folder = tempfile::tempdir().unwrap();
    let mut config =
        NodeConfig { peer_listen: any_port, api_listen: any_port, ..Default::default() };
    config.resolve(folder.path());
    save_genesis(&config.genesis, &genesis).unwrap();
    KeyFile::test(key(NODE.0)).save(&config.key_file).unwrap();
    let (node, chain) = (Node::start(&config).unwrap(), Arc::new(Chain::new(genesis).unwrap()));
    let status = || serde_json::from_str::<Value>(&get(node.api_address(), "/v1/status")).unwrap();
    assert_eq!(status()["versions"], json!(Versions::OURS));

    let refused =
        |of, ours, theirs| json!([{"validator": PEER, "of": of, "ours": ours, "theirs": theirs}]);
    for (versions, shown) in [
        (NEWER_PROTOCOL, refused("protocol", OURS.protocol, NEWER_PROTOCOL.protocol)),
        (OLDER_LINKS, refused("links", OURS.links, OLDER_LINKS.links)),
        (Versions { data_folder: 99, ..OURS }, json!([])),
    ] {
        let (greeter, listener) = (Greeter::new(versions), listener.try_clone().unwrap());
        let emulator = Emulator::new(&Emulation::default()).unwrap();
        let mut mesh = Mesh::new(
            &chain,
            PEER,
            &key(PEER.0),
            greeter.clone(),
            listener,
            &NodeConfig::default(),
            emulator,
        )
        .unwrap();
        let (started, mut linked) = (Instant::now(), false);
        while status()["incompatible_peers"] != shown
            || (!linked && greeter.incompatible().is_empty())
        {
            assert!(started.elapsed() < PATIENCE, "gave up waiting for {shown}");
            mesh.flush(Instant::now());
            let mut events = mesh.receive(Duration::from_millis(10)).unwrap();
            linked |= events.any(|event| event == Event::Connected(NODE));
        }
        let count = shown.as_array().unwrap().len();
        assert_eq!(linked, count == 0);
        let metrics = get(node.api_address(), "/metrics");
        assert!(metrics.contains(&format!("tidewater_peers_incompatible {count}")), "{metrics}");
        assert!(
            metrics.contains(&format!("tidewater_protocol_version {}", Versions::OURS.protocol))
        );
    }
    node.stop().unwrap();
}
