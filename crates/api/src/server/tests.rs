//! The server by itself, with callers who seem to come from wherever a test likes.

use std::net::Ipv4Addr;

use axum::http::header::AUTHORIZATION;
use tidewater_types::VenueId;
use tidewater_types::api::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::admit::Caller;
use crate::fixture::{chain, key};

const LOCAL: Ipv4Addr = Ipv4Addr::LOCALHOST;
const REMOTE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

fn server() -> Arc<Server> {
    Server::new(&NodeConfig::default(), &KnownEpochs::new(chain("ours")), ValidatorId(0), &key(9))
        .unwrap()
}

/// A connection on which every request is answered with whose it is.
async fn call(server: &Arc<Server>, from: Ipv4Addr) -> TcpStream {
    let listener = TcpListener::bind((LOCAL, 0)).await.unwrap();
    let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (theirs, session) =
        (listener.accept().await.unwrap().0, Session::new(server.clone(), Party::at(from.into())));
    let name = async |caller: axum::Extension<Caller>| format!("{}.", caller.quota.party());
    let router = Router::new().fallback(name);
    tokio::spawn(async move { greet(theirs, from.into(), &session, router).await });
    ours
}

async fn ask(socket: &mut TcpStream, headers: &str) -> String {
    socket.write_all(format!("GET / HTTP/1.1\r\n{headers}\r\n").as_bytes()).await.unwrap();
    let mut response = Vec::new();
    while !matches!(response.last(), Some(b'.' | b'}')) {
        assert!(socket.read_buf(&mut response).await.unwrap() > 0);
    }
    String::from_utf8(response).unwrap()
}

fn authorization() -> String {
    authorization_ahead(100)
}

fn authorization_ahead(ms: u64) -> String {
    let chain = chain("ours");
    let venue = Identity::venue(&chain, key(1)).unwrap();
    // 100 ms ahead is the latest that will do, and so the first after a start.
    std::thread::sleep(Duration::from_millis(2));
    let credential = venue.credential(&chain, ValidatorId(0), wall_clock() + ms, rand::random());
    format!("Authorization: {credential}\r\n")
}

#[tokio::test]
async fn a_validator_with_an_https_url_takes_plain_http_from_its_own_machine_only() {
    let server = server();
    assert!(ask(&mut call(&server, REMOTE).await, "").await.contains("tls_required"));
    assert!(ask(&mut call(&server, LOCAL).await, "").await.ends_with("at 127.0.0.1."));
}

#[tokio::test]
async fn a_request_with_no_credential_is_a_strangers_even_on_a_venues_connection() {
    let (mut socket, header) = (call(&server(), LOCAL).await, authorization());
    assert!(ask(&mut socket, &header).await.ends_with("venue 1."));
    assert!(ask(&mut socket, "").await.ends_with("at 127.0.0.1."));
    assert!(ask(&mut socket, &header).await.ends_with("venue 1."));
}

#[tokio::test]
async fn a_credential_gives_one_token_and_a_token_gives_none() {
    let session = Session::new(server(), Party::at(LOCAL.into()));
    let token_for = async |authorization: &str| {
        let headers = [(AUTHORIZATION, authorization.parse().unwrap())].into_iter().collect();
        let response = crate::token::token(axum::Extension(session.caller(&headers))).await.ok()?;
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        let answer: serde_json::Value = serde_json::from_slice(&body).unwrap();
        Some(format!("Bearer {}", answer["token"].as_str().unwrap()))
    };
    let header = authorization();
    let credential = header.strip_prefix("Authorization: ").unwrap().trim();
    let token = token_for(credential).await.unwrap();
    assert_eq!(token_for(credential).await, None);
    assert_eq!(token_for(&token).await, None);
}

#[tokio::test]
async fn a_venue_with_a_fast_clock_gets_in_though_the_strangers_at_its_address_are_in_debt() {
    let server = server();
    let stranger = server.quota(Party::at(LOCAL.into()));
    stranger.spend(usize::MAX >> 8);
    let mut socket = call(&server, LOCAL).await;
    assert!(ask(&mut socket, &authorization_ahead(60_000)).await.ends_with("at 127.0.0.1."));
    assert!(ask(&mut socket, &authorization()).await.ends_with("venue 1."));
}

#[tokio::test]
async fn a_socket_is_charged_and_is_not_read_in_debt_but_a_venue_at_the_same_address_is_heard() {
    let (server, padding) = (server(), format!("Padding: {}\r\n", "x".repeat(2 * ARRIVAL_BYTES)));
    let stranger = server.quota(Party::at(LOCAL.into()));
    let (mut unproved, mut venue) = (call(&server, LOCAL).await, call(&server, LOCAL).await);
    let mut asking = tokio::spawn({
        let padding = padding.clone();
        stranger.spend(usize::MAX >> 8);
        async move { ask(&mut unproved, &padding).await }
    });
    let header = authorization();
    assert!(ask(&mut venue, &header).await.ends_with("venue 1."));
    assert!(ask(&mut venue, &(header + &padding)).await.ends_with("venue 1."));
    assert!(stranger.in_debt_until().is_none() || !asking.is_finished());
    assert!(server.quota(Party::Venue(VenueId(1))).in_debt_until().is_none());

    let quiet = timeout(Duration::from_millis(200), &mut asking).await.is_err();
    assert!(quiet || stranger.in_debt_until().is_none());
}
