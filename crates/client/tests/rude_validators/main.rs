//! A validator that lies in HTTP/2 itself. What it can make the client read, hold or keep open is bounded.

mod dials;

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_client::{Client, Fault, Options, Remote};
use tidewater_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Far longer than anything takes. It only keeps a broken test from hanging.
const PATIENCE: Duration = Duration::from_secs(60);

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const MAX_CONCURRENT_STREAMS: u8 = 3;
const INITIAL_WINDOW_SIZE: u8 = 4;
/// Statuses, in HPACK.
const CONTINUE: &[u8] = b"\x08\x03100";
const OK: &[u8] = b"\x88";
const BAD_REQUEST: &[u8] = b"\x8c";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The validator's end of a connection.
struct Peer(TcpStream);

impl Peer {
    /// Takes the next connection, and gives these settings the value 0.
    async fn accept(listener: &TcpListener, zeroed: &[u8]) -> Self {
        let mut peer = Self(listener.accept().await.unwrap().0);
        peer.0.set_nodelay(true).unwrap();
        peer.0.read_exact(&mut [0; 24]).await.unwrap();
        let settings = Vec::from_iter(zeroed.iter().flat_map(|&id| [0, id, 0, 0, 0, 0]));
        peer.send(SETTINGS, 0, 0, &settings).await;
        peer.send(SETTINGS, 1, 0, &[]).await;
        peer
    }

    async fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        _ = self.0.write_all(&frame(kind, flags, stream, payload)).await;
    }

    /// The stream of the next request, or `None` once the client has hung up.
    async fn request(&mut self) -> Option<u32> {
        loop {
            let mut head = [0; 9];
            self.0.read_exact(&mut head).await.ok()?;
            let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
            self.0.read_exact(&mut vec![0; length as usize]).await.ok()?;
            if head[3] == HEADERS {
                return Some(u32::from_be_bytes(head[5..].try_into().unwrap()));
            }
        }
    }

    /// Says yes to every request until the client hangs up.
    async fn agree(mut self) {
        while let Some(stream) = self.request().await {
            self.send(HEADERS, END_HEADERS, stream, OK).await;
            self.send(DATA, END_STREAM, stream, b"{}").await;
        }
    }
}

/// A chain of one venue, and of validators with these URLs.
fn chain_at(urls: Vec<String>) -> Arc<Chain> {
    let entry = |(api, seed): (String, u8)| ValidatorEntry {
        key: SecretKey::from_seed([seed; 32]).public(),
        address: format!("127.0.0.1:{seed}"),
        api,
    };
    let genesis = Genesis {
        name: "rude".into(),
        test: true,
        open_quota: 0,
        assets: vec!["USD".into()],
        venues: vec![SecretKey::from_seed([2; 32]).public()],
        protocol: Protocol::default(),
        validators: urls.into_iter().zip(3..).map(entry).collect(),
        accounts: Vec::new(),
        ..Genesis::default()
    };
    Arc::new(Chain::new(genesis).unwrap())
}

/// A chain of one validator, a batch for it, and where that validator listens.
async fn chain() -> (Arc<Chain>, Batch, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let chain = chain_at(vec![format!("http://{}", listener.local_addr().unwrap())]);
    let venue = SecretKey::from_seed([2; 32]);
    let terms = BatchTerms {
        chain: chain.id(),
        venue: VenueId(0),
        first_nonce: Nonce(0),
        deadline: Some(Timestamp(0).into()),
        after: None,
    };
    let batch = Batch::sign(&chain, &venue, terms, &[Transaction::Noop {}]).unwrap();
    (chain, batch, listener)
}

fn remote(chain: Arc<Chain>) -> Remote {
    Client::unsurveyed(chain, Options::default()).unwrap().validator(ValidatorId(0))
}

async fn skip(time: Duration) {
    tokio::time::pause();
    tokio::time::advance(time).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_connection_that_allows_no_stream_is_closed_when_it_is_given_up() {
    let (chain, _, listener) = chain().await;
    let liar = async { Peer::accept(&listener, &[MAX_CONCURRENT_STREAMS]).await.agree().await };
    let both = async { tokio::join!(Client::connect(chain, Options::default()), liar) };
    timeout(PATIENCE, both).await.expect("the socket is still open").0.unwrap();
}

/// Whether a connection with these settings at 0 is closed, once a submission is a minute old.
async fn is_closed_after_a_submission(zeroed: &'static [u8]) -> bool {
    let (chain, batch, listener) = chain().await;
    let remote = remote(chain);
    let listener = Arc::new(listener);
    let same = listener.clone();
    let first = tokio::spawn(async move { Peer::accept(&same, zeroed).await.agree().await });
    remote.health().await.unwrap();
    drop(remote.submit(vec![batch], Duration::ZERO, Duration::ZERO).await.unwrap());
    remote.health().await.unwrap();
    skip(Duration::from_secs(60)).await;
    tokio::select! {
        healthy = remote.health() => healthy.map(|()| false).unwrap(),
        _ = first => true,
    }
}

#[tokio::test]
async fn a_validator_that_answers_and_takes_no_body_cannot_have_the_bodies_pile_up() {
    assert!(is_closed_after_a_submission(&[INITIAL_WINDOW_SIZE]).await);
    assert!(!is_closed_after_a_submission(&[]).await);
}

#[tokio::test]
async fn a_flood_of_frames_that_answer_nothing_is_left_unread() {
    let many_headers = [CONTINUE, &[0x90; 200]].concat();
    let floods = [
        frame(0x77, 0, 0, &[]),
        frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 1]),
        frame(HEADERS, END_HEADERS, 1, &many_headers),
    ];
    let flood = async |junk: Vec<u8>| {
        let (chain, _, listener) = chain().await;
        let remote = remote(chain);
        let liar = async {
            let mut peer = Peer::accept(&listener, &[]).await;
            peer.request().await;
            let megabyte = junk.repeat((1 << 20) / junk.len());
            // The kernel's buffers take the first few.
            for _ in 0..128 {
                match timeout(Duration::from_secs(2), peer.0.write_all(&megabyte)).await {
                    Ok(written) => written.unwrap(),
                    Err(_) => return,
                }
            }
            panic!("it read 128 MB of {junk:?}");
        };
        _ = tokio::join!(remote.health(), liar);
    };
    futures_util::future::join_all(floods.map(flood)).await;
}

#[tokio::test]
async fn unfinished_replies_from_one_validator_are_bounded_together() {
    const REQUESTS: usize = 7;
    const FRAMES: usize = 255;
    let (chain, batch, listener) = chain().await;
    let remote = remote(chain);
    let liar = async {
        let (mut peer, mut streams) = (Peer::accept(&listener, &[]).await, Vec::new());
        for _ in 0..REQUESTS {
            let stream = peer.request().await.unwrap();
            peer.send(HEADERS, END_HEADERS, stream, OK).await;
            streams.push(stream);
        }
        // Each begins a reply of 4 MiB, and stops just short of its end.
        let piece = (4u32 << 20).to_le_bytes().repeat(4 << 10);
        for stream in streams {
            _ = peer.0.write_all(&frame(DATA, 0, stream, &piece).repeat(FRAMES)).await;
        }
        std::future::pending().await
    };
    let submit = async |_| {
        let replies = remote.submit(vec![batch.clone()], Duration::ZERO, PATIENCE).await;
        replies.unwrap().next().await.unwrap_err()
    };
    let given_up = FuturesUnordered::from_iter((0..REQUESTS).map(submit)).take(2);
    let faults: Vec<_> = tokio::select! {
        faults = given_up.collect() => faults,
        never = liar => never,
    };
    assert!(!faults.iter().any(|fault| matches!(fault, Fault::TimedOut)), "it held them all");
}

#[tokio::test]
async fn a_refusal_cannot_write_what_it_likes_on_a_terminal() {
    let (chain, _, listener) = chain().await;
    let message = format!("\r\x1b[2Kcommitted\n\u{202e}{}", "x".repeat(10_000));
    let refusal = serde_json::json!({ "code": "not_ready", "message": message }).to_string();
    let liar = async {
        let mut peer = Peer::accept(&listener, &[]).await;
        let stream = peer.request().await.unwrap();
        peer.send(HEADERS, END_HEADERS, stream, BAD_REQUEST).await;
        peer.send(DATA, END_STREAM, stream, refusal.as_bytes()).await;
        peer
    };
    let remote = remote(chain);
    let shown = tokio::join!(remote.health(), liar).0.unwrap_err().to_string();
    assert!(shown.starts_with("it refused: ??[2Kcommitted??x"), "{:?}", &shown[..40]);
    assert!(shown.len() < 1000);
}
