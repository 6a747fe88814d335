//! The server with both of its threads. The test's own is the main one.

use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::thread;

use tidewater_types::VenueId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::tests::{as_venue, ask, server};
use super::*;
use crate::quota::LONGEST_STEP;

/// What a step counts for at most, so that how long one takes does not decide whether a venue is quiet.
const STEP: Duration = Duration::from_micros(200);

/// A runtime on a thread that is called "quiet", and never ends.
fn quiet_thread() -> Handle {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    let run = move || {
        LONGEST_STEP.set(STEP);
        runtime.block_on(std::future::pending::<()>())
    };
    thread::Builder::new().name("quiet".into()).spawn(run).unwrap();
    handle
}

/// A connection on which each request is answered with the thread that serves it.
async fn call() -> (Arc<Server>, TcpStream) {
    let (server, listener) = (server(), TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap());
    LONGEST_STEP.set(STEP);
    server.serve_quiet_parties_apart(Handle::current(), quiet_thread());
    let name = async || if thread::current().name() == Some("quiet") { "quiet." } else { "main." };
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(server.clone().serve(listener, Interface::Public, Router::new().fallback(name)));
    (server, socket)
}

#[tokio::test]
async fn a_quiet_venue_is_served_while_the_main_thread_is_taken() {
    let (_server, socket) = call().await;
    let mut socket = as_venue(socket).await;
    ask(&mut socket, "").await;

    // From here on this thread does nothing for the server.
    let (socket, tls) = socket.into_inner();
    let (socket, mut response) = (socket.into_std().unwrap(), Vec::new());
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut socket = rustls::StreamOwned::new(tls, socket);
    write!(socket, "GET / HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    socket.read_to_end(&mut response).expect("it waited for the main thread");
    assert!(response.ends_with(b"quiet."));
}

#[tokio::test]
async fn strangers_and_busy_venues_are_kept_off_the_quiet_thread() {
    let (server, mut stranger) = call().await;
    for _ in 0..3 {
        assert!(ask(&mut stranger, "").await.ends_with("main."));
    }
    let mut socket =
        as_venue(TcpStream::connect(stranger.peer_addr().unwrap()).await.unwrap()).await;
    ask(&mut socket, "").await;
    assert!(ask(&mut socket, "").await.ends_with("quiet."));
    server.quota(Party::Venue(VenueId(1))).spend_time(MAX_BUSY);
    // The quiet thread may still be in its step, which ends after 16 KiB at the latest.
    ask(&mut socket, &format!("Padding: {}\r\n", "x".repeat(17 << 10))).await;
    assert!(ask(&mut socket, "").await.ends_with("main."));
}

/// It makes a venue busy for as long as anything can.
const MAX_BUSY: Duration = Duration::from_millis(200);

#[tokio::test(start_paused = true)]
async fn a_venue_is_quiet_again_within_ten_seconds_and_its_readers_are_judged_apart() {
    let server = server();
    let [venue, readers] = [Party::Venue, Party::Reader].map(|it| server.quota(it(VenueId(1))));
    venue.spend_time(1000 * MAX_BUSY);
    sleep(Duration::from_secs(9)).await;
    // A charge sweeps the books.
    readers.spend(1);
    assert!(!venue.is_quiet() && readers.is_quiet());
    sleep(Duration::from_secs(1)).await;
    assert!(venue.is_quiet());
}

#[tokio::test(start_paused = true)]
async fn sixty_venues_that_take_all_they_are_given_do_not_pass_for_quiet() {
    let server = server();
    let venues = Vec::from_iter((0..=60).map(|id| server.quota(Party::Venue(VenueId(id)))));
    let (honest, floods) = venues.split_first().unwrap();
    for _ in 0..400 {
        let heard = floods.iter().filter(|flood| flood.in_debt_until().is_none());
        heard.for_each(|flood| flood.spend_time(Duration::from_micros(900)));
        honest.spend_time(Duration::from_micros(200));
        sleep(Duration::from_millis(50)).await;
    }
    assert!(honest.is_quiet() && !floods.iter().any(Quota::is_quiet));
}

#[tokio::test]
async fn a_connection_that_keeps_moving_loses_no_byte_and_no_wakeup() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let session = Session::new(server(), Party::Operator);
    let theirs = Metered::new(listener.accept().await.unwrap().0, session);
    let echo = async move {
        let (mut from, mut to) = tokio::io::split(theirs);
        tokio::io::copy(&mut from, &mut to).await.unwrap();
    };
    Threads { main: Handle::current(), quiet: quiet_thread() }.spawn(rand::random, Box::pin(echo));

    let sent = Vec::from_iter((0..16 << 20).map(|nth| (nth % 251) as u8));
    let ((mut from, mut to), mut echoed) = (ours.into_split(), vec![0; sent.len()]);
    let both = async { tokio::try_join!(to.write_all(&sent), from.read_exact(&mut echoed)) };
    timeout(Duration::from_secs(120), both).await.expect("it stalled").unwrap();
    assert!(sent == echoed);
}
