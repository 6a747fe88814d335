//! What each kind of pest puts on the wire, as a listener in a validator's place sees it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::{Endpoint, Testnet};
use tidewater_types::api::MAX_REQUEST_BYTES;
use tidewater_types::*;

const LEDGER: &str = r#"
    venues = 3
    assets = ["USD"]
    accounts = [{ count = 100000, asset = 0, venue = 0, balance = 1 }]
"#;

/// One pest, and the API that it has been set on.
struct Decoy {
    listener: TcpListener,
    testnet: Testnet,
    pest: Child,
    _dir: TempDir,
}

impl Decoy {
    fn against(kind: &str) -> Self {
        Self::reached(kind, |testnet| testnet)
    }

    fn reached(kind: &str, how: fn(Testnet) -> Testnet) -> Self {
        let (listener, dir) = (listen(), TempDir::new().unwrap());
        let port = listener.local_addr().unwrap().port() - 1;
        let endpoints =
            vec![Endpoint { host: "127.0.0.1".into(), listen: Ipv4Addr::LOCALHOST.into(), port }];
        let ledger = toml::from_str(LEDGER).unwrap();
        let testnet =
            Testnet::create(dir.path(), kind, &ledger, Protocol::default(), endpoints).unwrap();
        let testnet = how(testnet);

        let mut pest = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
        pest.args(["pest", kind, "--validator=0", "--genesis"]).arg(testnet.genesis_file());
        if matches!(kind, "wide" | "noops") {
            pest.arg("--key").arg(testnet.save_venue_key(VenueId(2)).unwrap());
        }
        let pest = pest.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { listener, testnet, pest, _dir: dir }
    }

    /// The next connection, and the head of its request.
    fn request(&self) -> (BufReader<TcpStream>, String) {
        let (mut socket, mut head) =
            (BufReader::new(self.listener.accept().unwrap().0), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert!(socket.read_line(&mut head).unwrap() > 0, "it hung up after {head:?}");
        }
        (socket, head)
    }

    /// The batches of a hostile venue's first request, which comes over HTTP/2.
    fn submission(&self) -> Vec<Batch> {
        let socket = self.listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let body = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let socket = tokio::net::TcpStream::from_std(socket).unwrap();
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (request, _response) = connection.accept().await.unwrap().unwrap();
            tokio::spawn(async move {
                let mut others = Vec::new();
                while let Some(other) = connection.accept().await {
                    others.push(other.map(|(_, response)| response));
                }
            });
            let (mut chunks, mut body) = (request.into_body(), Vec::new());
            while let Some(Ok(chunk)) = chunks.data().await {
                chunks.flow_control().release_capacity(chunk.len()).unwrap();
                body.extend_from_slice(&chunk);
            }
            body
        });
        Vec::decode(&body.into()).unwrap()
    }

    fn is_signed_by(&self, batch: &Batch, venue: u16) -> bool {
        batch.terms().venue == VenueId(venue) && self.signature_holds(batch)
    }

    fn signature_holds(&self, batch: &Batch) -> bool {
        Batch::verify_all(std::slice::from_ref(batch), self.testnet.chain()).is_ok()
    }

    /// Ends the pest, and gives its own count.
    fn dismiss(self) -> Value {
        let output = self.pest.wait_with_output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["nuisance"].take()
    }
}

/// With a backlog for all of `idle` at once, which the usual one would keep retrying for a minute.
fn listen() -> TcpListener {
    let listener = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        socket.listen(2048).unwrap().into_std().unwrap()
    });
    listener.set_nonblocking(false).unwrap();
    listener
}

fn content_length(head: &str) -> usize {
    head.lines().find_map(|line| line.strip_prefix("Content-Length: ")).unwrap().parse().unwrap()
}

/// All else that came before the pest ended.
fn rest(mut socket: impl Read) -> Vec<u8> {
    let mut rest = Vec::new();
    socket.read_to_end(&mut rest).unwrap();
    rest
}

#[test]
fn idle_holds_more_connections_than_a_validator_has_from_an_address_of_its_own() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let decoy = Decoy::against("idle");
    let held: Vec<_> = (0..1050).map(|_| decoy.listener.accept().unwrap()).collect();
    assert_eq!(decoy.dismiss()["sent_bytes"], 0);
    for (socket, from) in held {
        assert!(from.ip() != Ipv4Addr::LOCALHOST && rest(socket).is_empty());
    }
}

#[test]
fn bodies_sends_eight_of_the_largest_requests_but_for_their_last_bytes() {
    let decoy = Decoy::against("bodies");
    let mut held: Vec<_> = (0..8).map(|_| decoy.request()).collect();
    for (socket, head) in &mut held {
        assert!(head.starts_with("POST /v1/batches") && content_length(head) == MAX_REQUEST_BYTES);
        socket.read_exact(&mut vec![0; MAX_REQUEST_BYTES - 1]).unwrap();
    }
    assert_eq!(decoy.dismiss()["requests"], 8);
    assert!(held.into_iter().all(|(socket, _)| rest(socket).is_empty()));
}

#[test]
fn forged_sends_well_formed_batches_whose_signatures_are_false() {
    let decoy = Decoy::against("forged");
    let (mut socket, head) = decoy.request();
    let mut body = vec![0; content_length(&head)];
    socket.read_exact(&mut body).unwrap();
    let batches = Vec::<Batch>::decode(&Bytes::from(body)).unwrap();
    assert_eq!(batches.len(), 512);
    assert!(!batches.iter().any(|batch| decoy.signature_holds(batch)));
    decoy.dismiss();
}

#[test]
fn pages_reads_the_log_in_json_again_and_again() {
    let decoy = Decoy::against("pages");
    for _ in 0..100 {
        let (mut socket, head) = decoy.request();
        assert!(head.starts_with("GET /v1/log ") && head.contains("Accept: application/json"));
        socket.get_mut().write_all(b"HTTP/1.1 200 OK\r\n\r\n{}").unwrap();
    }
    let nuisance = decoy.dismiss();
    assert!(nuisance["granted"].as_u64() >= Some(92) && nuisance["read_bytes"] != 0);
}

#[test]
fn slow_log_follows_the_log_64_times_and_reads_none_of_it() {
    let decoy = Decoy::against("slow-log");
    let mut held: Vec<_> = (0..64).map(|_| decoy.request()).collect();
    for (socket, head) in &mut held {
        assert!(head.starts_with("GET /v1/log?wait_ms=30000"));
        socket.get_mut().write_all(b"HTTP/1.1 200 OK\r\n\r\nsome heights").unwrap();
    }
    assert_eq!(decoy.dismiss()["read_bytes"], 0);
}

#[test]
fn wide_sends_the_most_postings_under_the_last_venues_key() {
    let decoy = Decoy::against("wide");
    for batch in decoy.submission() {
        assert!(decoy.is_signed_by(&batch, 2));
        let widest =
            |tx: Transaction| matches!(tx, Transaction::Settle(p) if p.len() == MAX_POSTINGS);
        assert!(batch.transactions().all(widest));
    }
    decoy.dismiss();
}

#[test]
fn noops_sends_full_batches_on_consecutive_nonces_under_the_last_venues_key() {
    let decoy = Decoy::against("noops");
    let batches = decoy.submission();
    for (batch, next) in batches.iter().zip(&batches[1..]) {
        assert!(decoy.is_signed_by(batch, 2) && batch.count() == MAX_BATCH_TRANSACTIONS);
        assert!(batch.transactions().all(|tx| matches!(tx, Transaction::Noop {})));
        assert_eq!(*batch.nonces().end() + 1, next.terms().first_nonce);
    }
    decoy.dismiss();
}

#[test]
fn a_stranger_shakes_hands_where_the_api_is_reached_by_tls() {
    let decoy = Decoy::reached("pages", |testnet| testnet.with_tls().unwrap());
    let mut first = [0];
    decoy.listener.accept().unwrap().0.read_exact(&mut first).unwrap();
    decoy.dismiss();
    assert_eq!(first, [0x16], "in plain HTTP it would only be refused");
}
