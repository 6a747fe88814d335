//! One party takes all that it can of something, and another is served all the same.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use tidewater_client::{Client, LogStart, Options, Remote};
use tidewater_types::api::{BINARY, Code, Identity, MAX_REQUEST_BYTES, Reply, ReplyDecoder};
use tidewater_types::*;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};

use super::network::*;

/// Validator 0, as a venue or a stranger newly reaches it.
fn newly(network: &Network, venue: Option<u16>) -> Remote {
    let identity = venue.and_then(|venue| Identity::venue(&network.chain, venue_key(venue)));
    let client =
        Client::unsurveyed(network.chain.clone(), Options { identity, ..Options::default() });
    client.unwrap().validator(ValidatorId(0))
}

async fn connect_from(network: &Network, host: u8) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
    socket.connect(network.address(0)).await.unwrap()
}

async fn commit(network: &Network, through: &Remote) {
    let batch = network.sign(network.terms(0), &[pay(0, 1, 1)]);
    let mut replies = through.submit(vec![batch], Duration::ZERO, WAIT).await.unwrap();
    assert!(matches!(replies.next().await.unwrap(), Some((0, Reply::Final(_)))));
}

#[tokio::test]
async fn a_stranger_with_more_connections_than_there_are_seats_loses_only_its_own() {
    let network = Network::start().await;
    let mut earlier = connect_from(&network, 1).await;
    earlier.write_all(b"GET /openapi.json HTTP/1.0\r\n").await.unwrap();
    let mut held = Vec::new();
    for _ in 0..600 {
        held.push(connect_from(&network, 2).await);
        held.last_mut().unwrap().write_all(b"GET").await.unwrap();
    }
    let closed = tokio::time::timeout(WAIT, held[0].read(&mut [0])).await.unwrap();
    assert_eq!(closed.unwrap_or(0), 0);

    commit(&network, &newly(&network, Some(0))).await;
    newly(&network, None).latest_header().await.unwrap();
    let mut response = Vec::new();
    earlier.write_all(b"\r\n").await.unwrap();
    earlier.read_to_end(&mut response).await.unwrap();
    assert!(response.starts_with(b"HTTP/1.0 200"));
}

#[tokio::test]
async fn unfinished_bodies_from_a_venues_own_address_leave_it_room_for_the_largest_cycle() {
    let network = Network::start().await;
    let head = format!(
        "POST /v1/batches HTTP/1.1\r\nContent-Type: {BINARY}\r\n\
         Content-Length: {MAX_REQUEST_BYTES}\r\n\r\n"
    );
    let mut pests = tokio::task::JoinSet::new();
    for _ in 0..8 {
        let (mut socket, head) = (connect_from(&network, 1).await, head.clone());
        pests.spawn(async move {
            _ = socket
                .write_all(&[head.as_bytes(), &vec![0; MAX_REQUEST_BYTES - 1]].concat())
                .await;
            _ = socket.read(&mut [0]).await;
        });
    }
    // The first to end was refused, so the strangers have all that they may.
    pests.join_next().await;

    let large = vec![pay(0, 1, i64::MAX); MAX_BATCH_TRANSACTIONS];
    let batches = (0..128).map(|n| network.sign(network.terms(n * 1024), &large)).collect();
    newly(&network, Some(0)).submit(batches, Duration::ZERO, Duration::ZERO).await.unwrap();
}

#[tokio::test]
async fn those_who_take_all_the_readers_of_the_log_that_they_can_leave_some_for_others() {
    let network = Network::start().await;
    let (mut held, start) = (Vec::new(), LogStart::Height(Height(u64::MAX)));
    for party in [None, Some(1)] {
        let validator = newly(&network, party);
        let refusal = loop {
            match validator.log(start, WAIT).await {
                Ok(heights) => held.push(heights),
                Err(fault) => break fault,
            }
        };
        assert_eq!(refusal.code(), Some(Code::RetryLater));
    }
    let mut log = newly(&network, Some(0)).log(LogStart::Height(Height(1)), WAIT).await.unwrap();
    assert!(log.next().await.unwrap().is_some());

    let (mut stranger, mut status) = (connect_from(&network, 2).await, [0; 12]);
    stranger.write_all(b"GET /v1/log?limit=1 HTTP/1.0\r\n\r\n").await.unwrap();
    stranger.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.0 200");
}

#[tokio::test]
async fn a_search_for_nonces_pays_for_every_index_that_it_goes_through() {
    let network = Network::start_with(|config| config.retention_mb = 16).await;
    let between = Nonce(1 << 30)..=Nonce(1 << 30);
    let indexes = || network.handle(0).store().indexes_for_nonces(VenueId(0), between.clone());
    let postings =
        (0..16_384).map(|account| Posting { account: AccountId(account), delta: 1 << 20 });
    let ballast = [Transaction::Settle(postings.collect())];
    // A low and a high nonce in each segment put every nonce between within its range.
    for nonce in 0..200 {
        if indexes() > 6 {
            break;
        }
        let ends = [0, 1 << 40].map(|end| network.sign(network.terms(end + nonce), &ballast));
        network.submit(0, &ends, WAIT).await;
    }
    let expired =
        BatchTerms { deadline: Some(Timestamp(1).into()), ..network.terms(between.start().0) };
    let questions = vec![network.sign(expired, &[Transaction::Noop {}]); 8192];
    // By hand, since the library waits only 5 s for a response to begin, and 3.5 s of that are owed.
    let mut body = Vec::new();
    wire::put_list(&questions, &mut body);
    let head = format!(
        "POST /v1/batches?wait_ms=30000 HTTP/1.0\r\nTidewater-Share: venue 0\r\n\
         Content-Type: {BINARY}\r\nAccept: {BINARY}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let (before, started) = (indexes(), Instant::now());
    let mut socket = BufReader::new(connect_from(&network, 1).await);
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(socket.read_line(&mut head).await.unwrap() > 0, "{head}");
    }
    assert!(head.starts_with("HTTP/1.0 200"), "{head}");
    let mut replies = ReplyDecoder::new(questions);
    while replies.pop().unwrap().is_none() {
        let mut bytes = Vec::new();
        assert!(socket.read_buf(&mut bytes).await.unwrap() > 0, "there is no reply");
        replies.push(&bytes);
    }

    // A venue earns 16,384 seeks a second, and may be a little in debt. A busy machine only adds to this.
    let owed = Duration::from_millis(500) * before.min(indexes()) as u32;
    assert!(started.elapsed() + Duration::from_millis(500) > owed, "{:?}", started.elapsed());
}
