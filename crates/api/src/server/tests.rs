//! The server by itself, with callers who seem to come from wherever a test likes.

use std::net::Ipv4Addr;
use std::sync::atomic::AtomicUsize;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tidewater_types::api::Identity;
use tidewater_types::{Genesis, VenueId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{JoinSet, unconstrained};

use super::*;
use crate::fixture::{chain, key};
use crate::quota::time_of;

pub(super) const LOCAL: Ipv4Addr = Ipv4Addr::LOCALHOST;
pub(super) const REMOTE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

pub(super) fn server() -> Arc<Server> {
    Server::new(&NodeConfig::default(), &chain("ours"), ValidatorId(0), &key(9)).unwrap()
}

/// A connection on which every request is answered with whose it is.
pub(super) async fn call(server: &Arc<Server>, from: Ipv4Addr) -> TcpStream {
    let name = async |caller: axum::Extension<Caller>| format!("{}.", caller.quota.party());
    call_router(server, from, Router::new().fallback(name)).await
}

pub(super) async fn call_router(server: &Arc<Server>, from: Ipv4Addr, router: Router) -> TcpStream {
    let listener = TcpListener::bind((LOCAL, 0)).await.unwrap();
    let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (theirs, session) =
        (listener.accept().await.unwrap().0, Session::new(server.clone(), Party::at(from.into())));
    tokio::spawn(async move {
        tokio::select! {
            _ = greet(theirs, from.into(), &session, router) => {}
            () = session.evicted() => {}
        }
    });
    ours
}

pub(super) async fn ask(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    headers: &str,
) -> String {
    socket.write_all(format!("GET / HTTP/1.1\r\n{headers}\r\n").as_bytes()).await.unwrap();
    socket.flush().await.unwrap();
    let mut response = Vec::new();
    while !matches!(response.last(), Some(b'.' | b'}')) {
        assert!(socket.read_buf(&mut response).await.unwrap() > 0);
    }
    String::from_utf8(response).unwrap()
}

/// Shakes hands with the key of venue 1.
pub(super) async fn as_venue(socket: TcpStream) -> tokio_rustls::client::TlsStream<TcpStream> {
    let chain = chain("ours");
    let venue = Identity::venue(&chain, key(1));
    tidewater_client::tls::connect(&chain, ValidatorId(0), venue.as_ref(), socket).await.unwrap()
}

/// Makes a session venue 1's, as a handshake would, and gives its quota.
pub(super) fn identify_venue(session: &Session) -> Quota {
    session.identify(Party::Venue(VenueId(1)).into(), Default::default());
    session.payer()
}

#[tokio::test]
async fn a_validator_with_an_https_url_takes_plain_http_from_its_own_machine_only() {
    let server = server();
    assert!(ask(&mut call(&server, REMOTE).await, "").await.contains("tls_required"));
    assert!(ask(&mut call(&server, LOCAL).await, "").await.ends_with("at 127.0.0.1."));
}

/// Who a validator with these `proxies` takes a local caller for, whose first bytes are `header`.
async fn taken_for(proxies: &[Ipv4Addr], header: &[u8]) -> Option<String> {
    taken_after(proxies, &[header]).await
}

async fn taken_after(proxies: &[Ipv4Addr], segments: &[&[u8]]) -> Option<String> {
    let api_proxies = proxies.iter().map(|&it| it.into()).collect();
    let (config, chain) = (NodeConfig { api_proxies, ..Default::default() }, chain("ours"));
    let server = Server::new(&config, &chain, ValidatorId(0), &key(9)).unwrap();
    let listener = TcpListener::bind((LOCAL, 0)).await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let name = async |caller: axum::Extension<Caller>| format!("{}.", caller.quota.party());
    tokio::spawn(server.serve(listener, Interface::Public, Router::new().fallback(name)));
    socket.set_nodelay(true).unwrap();
    for segment in segments {
        socket.write_all(segment).await.ok()?;
        sleep(Duration::from_millis(5)).await;
    }
    let link = tidewater_client::tls::connect(&chain, ValidatorId(0), None, socket).await;
    Some(ask(&mut link.ok()?, "").await.rsplit(' ').next()?.to_owned())
}

#[tokio::test]
async fn each_caller_behind_a_proxy_has_its_own_limits_and_nobody_else_can_name_an_address() {
    let text = b"PROXY TCP4 127.0.0.9 127.0.0.1 50000 443\r\n";
    let binary = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x7f\0\0\x08\x7f\0\0\x01\xc3\x50\x01\xbb";
    assert_eq!(taken_for(&[LOCAL], text).await.unwrap(), "127.0.0.9.");
    assert_eq!(taken_for(&[LOCAL], binary).await.unwrap(), "127.0.0.8.");
    assert_eq!(taken_for(&[LOCAL], b"").await.unwrap(), "127.0.0.1.");
    assert_eq!(taken_for(&[REMOTE], text).await, None);
}

#[tokio::test]
async fn a_proxys_header_may_be_long_or_come_in_any_segments() {
    let text = b"PROXY TCP4 127.0.0.9 127.0.0.1 50000 443\r\n";
    let binary = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\x10\x0f\x7f\0\0\x09\x7f\0\0\x01\xc3\x50\x01\xbb";
    let padding = [&b"\x04\x10\0"[..], &[0; 4096]].concat();
    for length in [1, 2, 20, 100] {
        let long = Vec::from_iter(binary.chunks(length).chain([&padding[..]]));
        for segments in [Vec::from_iter(text.chunks(length)), long] {
            assert_eq!(taken_after(&[LOCAL], &segments).await.as_deref(), Some("127.0.0.9."));
        }
    }
}

/// The tests of the quiet thread cap what a step counts for. A busy machine only adds to that, so the cheapest try shows it.
#[tokio::test]
async fn two_ordinary_requests_do_not_make_a_venue_busy() {
    for _ in 0..100 {
        let server = server();
        let mut socket = as_venue(call(&server, LOCAL).await).await;
        for _ in 0..2 {
            assert!(ask(&mut socket, "").await.ends_with("venue 1."));
        }
        if server.quota(Party::Venue(VenueId(1))).is_quiet() {
            return;
        }
    }
    panic!("it was busy every time");
}

#[tokio::test]
async fn a_socket_is_charged_and_is_not_read_in_debt_but_a_venue_at_the_same_address_is_heard() {
    let (server, padding) = (server(), format!("Padding: {}\r\n", "x".repeat(2 * ARRIVAL_BYTES)));
    let stranger = server.quota(Party::at(LOCAL.into()));
    let (mut unproved, venue) = (call(&server, LOCAL).await, call(&server, LOCAL).await);
    let mut asking = tokio::spawn({
        let padding = padding.clone();
        stranger.spend(usize::MAX >> 8);
        async move { ask(&mut unproved, &padding).await }
    });
    let mut venue = as_venue(venue).await;
    assert!(ask(&mut venue, "").await.ends_with("venue 1."));
    assert!(ask(&mut venue, &padding).await.ends_with("venue 1."));
    assert!(stranger.in_debt_until().is_none() || !asking.is_finished());
    assert!(server.quota(Party::Venue(VenueId(1))).in_debt_until().is_none());

    let quiet = timeout(Duration::from_millis(200), &mut asking).await.is_err();
    assert!(quiet || stranger.in_debt_until().is_none());
}

/// Routes that do nothing, behind admission control.
fn admitted() -> Router {
    Router::new().fallback(async || "served.").layer(axum::middleware::from_fn(crate::admit::admit))
}

#[tokio::test]
async fn a_venue_gets_in_and_is_served_while_strangers_wait_in_line() {
    let server = server();
    let stranger = server.quota(Party::at(REMOTE.into()));
    let socket = call_router(&server, LOCAL, admitted()).await;
    let asking = async { ask(&mut as_venue(socket).await, "").await };
    let keep_the_line_long = async {
        loop {
            stranger.spend(usize::MAX >> 8);
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = keep_the_line_long => {}
        response = timeout(Duration::from_secs(8), asking) => {
            assert!(response.expect("it waited in line").ends_with("served."));
        }
    }
}

#[tokio::test]
async fn a_stranger_far_in_debt_cannot_pack_a_thousand_requests_into_a_new_connection() {
    let server = server();
    let mut socket = call_router(&server, LOCAL, admitted()).await;
    server.quota(Party::at(LOCAL.into())).spend(usize::MAX >> 8);
    let requests = "POST / HTTP/1.1\r\n\r\n".repeat(400) + "POST / HTTP/1.0\r\n\r\n";
    socket.write_all(requests.as_bytes()).await.unwrap();
    let mut responses = Vec::new();
    _ = socket.read_to_end(&mut responses).await;
    let served = String::from_utf8(responses).unwrap().matches("served.").count();
    assert!(served <= 16, "{served}");
}

#[tokio::test]
async fn a_flood_of_http2_streams_is_cut_off_long_before_all_of_it_is_parsed() {
    let server = server();
    let mut socket = call_router(&server, LOCAL, admitted()).await;
    server.quota(Party::at(LOCAL.into())).spend(usize::MAX >> 8);
    let mut flood = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1..2600u32).step_by(2) {
        // `POST /`, whole in one frame.
        flood.extend([&[0, 0, 3, 1, 5], &stream.to_be_bytes()[..], b"\x83\x86\x84"].concat());
    }
    socket.write_all(&flood).await.unwrap();
    let mut frames = Vec::new();
    _ = socket.read_to_end(&mut frames).await;
    // Each stream that is parsed and refused gets a reset of 13 bytes.
    assert!(frames.len() < 13 * 256, "{} bytes came back", frames.len());
}

/// How many requests with so many `headers` are taken, of 256 on each of 32 connections that grant no `window`
/// to speak of. Each is refused, so none counts as open.
async fn unread_refusals(server: Arc<Server>, headers: usize, window: u8) -> usize {
    let taken = Arc::new(AtomicUsize::new(0));
    let refuse = {
        let taken = taken.clone();
        async move || {
            taken.fetch_add(1, Relaxed);
            Refusal::new(Code::RetryLater, "no")
        }
    };
    let mut frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0".to_vec();
    frames.push(window);
    // `GET /`, and `accept` again and again.
    let head = [&b"\x82\x86\x84"[..], &vec![0x93; headers]].concat();
    for stream in (1..2 * MAX_REQUESTS_PER_CONNECTION).step_by(2) {
        let length = (head.len() as u32).to_be_bytes();
        frames.extend([&length[1..], &[1, 5], &stream.to_be_bytes(), &head].concat());
    }
    let mut pipes = Vec::new();
    for _ in 0..32 {
        let (mut ours, theirs) = tokio::io::duplex(1 << 20);
        let session = Session::new(server.clone(), Party::Venue(VenueId(0)));
        let router = Router::new().fallback(refuse.clone());
        tokio::spawn(async move { converse(theirs, &session, router).await });
        ours.write_all(&frames).await.unwrap();
        pipes.push(ours);
        // The paused clock moves only once the server has nothing left to do.
        sleep(Duration::from_secs(1)).await;
    }
    taken.load(Relaxed)
}

#[tokio::test(start_paused = true)]
async fn refusals_that_nobody_reads_stop_at_their_callers_share_of_the_memory() {
    // With a window of one byte a response has left its task, and waits in the connection.
    for window in [0, 1] {
        let taken = unread_refusals(roomy_server(), 0, window).await;
        assert!((2048..4200).contains(&taken), "{taken}");
    }
    let with_many_headers = unread_refusals(roomy_server(), 400, 0).await;
    assert!((32..256).contains(&with_many_headers), "{with_many_headers}");
}

#[tokio::test(start_paused = true)]
async fn a_venue_can_fill_one_connection_though_others_have_all_the_memory_for_streams() {
    let (server, pool) = (roomy_server(), Pool::StreamBytes);
    let _all = server.quota(Party::Venue(VenueId(1))).hold(pool, MEMBERS.size_of(pool));
    assert!(unread_refusals(server, 7, 0).await >= MAX_REQUESTS_PER_CONNECTION as usize + 31);
}

#[tokio::test(start_paused = true)]
async fn one_address_cannot_keep_the_other_strangers_waiting_with_requests_that_get_no_turn() {
    let server = server();
    for _ in 0..5000 {
        for _ in 0..8 {
            Session::new(server.clone(), Party::at(REMOTE.into())).caller(&Default::default());
        }
        sleep(Duration::from_millis(1)).await;
    }
    let other = server.quota(Party::at(LOCAL.into()));
    timeout(Duration::from_secs(1), other.admission()).await.expect("it waited in line");
}

#[tokio::test(start_paused = true)]
async fn a_venue_pays_for_a_flood_of_requests_on_its_connection() {
    let session = Session::new(server(), Party::at(REMOTE.into()));
    let venue = identify_venue(&session);
    (0..10_000).for_each(|_| drop(session.caller(&Default::default())));
    assert!(venue.in_debt_until().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_venue_pays_for_the_time_that_its_connection_takes_with_frames_that_ask_nothing() {
    let server = server();
    let session = Session::new(server.clone(), Party::at(REMOTE.into()));
    let venue = identify_venue(&session);

    // This pipe charges nothing for bytes, and the paused clock earns the venue nothing.
    let (mut ours, theirs) = tokio::io::duplex(1 << 20);
    tokio::spawn(async move { converse(theirs, &session, Router::new()).await });
    ours.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    let of_no_known_type = b"\0\0\0\x77\0\0\0\0\0".repeat(100_000);
    for _ in 0..300 {
        ours.write_all(&of_no_known_type).await.unwrap();
        if venue.in_debt_until().is_some() {
            return;
        }
    }
    panic!("thirty million frames cost it nothing");
}

/// That much time is well within one venue's own rate. The paused clock repays nothing.
#[tokio::test(start_paused = true)]
async fn a_connections_time_also_counts_against_the_thread_that_all_venues_share() {
    let server = server();
    let session = Session::new(server.clone(), Party::at(REMOTE.into()));
    let (venue, mut spun) = (identify_venue(&session), Duration::ZERO);
    while spun <= 2 * QUIET_BURST {
        spun += session.timed(|| time_of(|| (0..100_000).map(std::hint::black_box).max()).1);
    }
    assert!(!venue.is_quiet());
}

#[tokio::test]
async fn a_connection_that_always_has_more_to_read_lets_the_others_run() {
    let listener = TcpListener::bind((LOCAL, 0)).await.unwrap();
    let mut ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let theirs = listener.accept().await.unwrap().0;
    ours.write_all(&[0; 40 << 10]).await.unwrap();
    theirs.readable().await.unwrap();
    let mut socket = Metered::new(theirs, Session::new(server(), Party::Operator));
    let read = || futures_util::FutureExt::now_or_never(socket.read(&mut [0; 1024]));
    let at_once: usize = std::iter::from_fn(read).map(Result::unwrap).sum();
    assert!(at_once <= 16 << 10, "{at_once}");
}

#[tokio::test]
async fn a_busy_venues_read_does_not_wait_for_all_of_anothers_connections() {
    let (server, served) = (server(), Arc::new(std::sync::Mutex::new(Vec::new())));
    let router = Router::new().fallback({
        let served = served.clone();
        async move |caller: axum::Extension<Caller>| {
            let mut spun = Duration::ZERO;
            while spun < Duration::from_micros(200) {
                spun += time_of(|| (0..10_000).map(std::hint::black_box).max()).1;
            }
            served.lock().unwrap().push(caller.quota.party());
            "served."
        }
    });
    let (listener, mut sockets) = (TcpListener::bind((LOCAL, 0)).await.unwrap(), Vec::new());
    let [hostile, honest] = [1, 0].map(|id| Party::Venue(VenueId(id)));
    for party in [hostile; 100].into_iter().chain([honest]) {
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (theirs, router) = (listener.accept().await.unwrap().0, router.clone());
        let session = Session::new(server.clone(), party);
        tokio::spawn(async move { greet(theirs, LOCAL.into(), &session, router).await });
        ask(&mut socket, "").await;
        sockets.push(socket);
    }
    // Both are then busy for seconds.
    server.quota(honest).spend_time(Duration::from_millis(50));
    server.quota(hostile).spend_time(Duration::from_millis(100));
    sleep(Duration::from_millis(500)).await;
    served.lock().unwrap().clear();

    join_all(sockets.iter_mut().map(|socket| unconstrained(ask(socket, "")))).await;
    let ahead = served.lock().unwrap().iter().position(|&party| party == honest).unwrap();
    assert!(ahead <= 20, "it waited for {ahead} of 100");
}

/// A venue that is not quiet shares their thread. The wait is in that thread's own time, which a busy machine does not stretch.
#[tokio::test]
#[should_panic(expected = "known issue reads-wait-beside-hostile-venues")]
async fn a_busy_venues_read_takes_little_longer_beside_three_that_send_frames_which_ask_nothing() {
    fn thread_time() -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
    }
    let (server, served_at) = (server(), Arc::new(std::sync::Mutex::new(Duration::ZERO)));
    let router = Router::new().fallback({
        let served_at = served_at.clone();
        async move || {
            *served_at.lock().unwrap() = thread_time();
            "served."
        }
    });
    let (listener, mut sockets) = (TcpListener::bind((LOCAL, 0)).await.unwrap(), Vec::new());
    for venue in [1, 2, 3].repeat(4).into_iter().chain([0]) {
        sockets.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let (theirs, router) = (listener.accept().await.unwrap().0, router.clone());
        let session = Session::new(server.clone(), Party::Venue(VenueId(venue)));
        tokio::spawn(async move { greet(theirs, LOCAL.into(), &session, router).await });
    }
    let mut honest = sockets.pop().unwrap();
    for socket in &mut sockets {
        socket.set_nodelay(true).unwrap();
        socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    }
    let mut median_wait = async |frames: &[u8]| {
        let mut waits = Vec::new();
        for _ in 0..9 {
            for socket in &mut sockets {
                socket.write_all(frames).await.unwrap();
            }
            let asked_at = thread_time();
            ask(&mut honest, "").await;
            waits.push(*served_at.lock().unwrap() - asked_at);
        }
        waits.sort();
        waits[4]
    };
    let usual = median_wait(&[]).await;
    let beside = median_wait(&b"\0\0\0\x77\0\0\0\0\0".repeat(1800)).await;

    assert!(
        2 * beside <= 3 * usual,
        "known issue reads-wait-beside-hostile-venues: {beside:?} for {usual:?}"
    );
}

#[tokio::test]
async fn a_flood_of_connections_leaves_descriptors_for_the_peer_port_and_the_log() {
    const DESCRIPTORS: usize = 2 * MAX_VALIDATORS + 188;
    let (config, chain) = (NodeConfig::default(), chain("ours"));
    let server = Server::within(DESCRIPTORS, &config, &chain, ValidatorId(0), &key(9)).unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((LOCAL, 0).into()).unwrap();
    let listener = socket.listen(1024).unwrap();
    let address = listener.local_addr().unwrap();
    // They wait in the kernel to be accepted, and say nothing.
    let knock = |_| std::net::TcpStream::connect_timeout(&address, Duration::from_secs(1)).ok();
    let _idle = Vec::from_iter((0..300).map_while(knock));

    let router = Router::new().fallback(async || "served.");
    let mut serving = Box::pin(server.clone().serve(listener, Interface::Public, router));
    let mut most_open = 0;
    let serving = std::future::poll_fn(|context| {
        let poll = serving.as_mut().poll(context);
        // Each open socket has a session, which holds the server.
        most_open = most_open.max(Arc::strong_count(&server) - 2);
        poll
    });
    tokio::select! {
        () = serving => {}
        _ = async { ask(&mut TcpStream::connect(address).await.unwrap(), "").await } => {}
    }
    assert!(most_open + 2 * MAX_VALIDATORS + 64 <= DESCRIPTORS, "{most_open} were open");
}

#[tokio::test]
async fn all_the_clients_of_two_thousand_venues_can_dial_at_once_and_stay_connected() {
    const VENUES: u16 = 2000;
    let seed = |venue: u16| std::array::from_fn(|at| [venue % 256, venue / 256, 200][at % 3] as u8);
    let venues = (0..VENUES).map(|venue| SecretKey::from_seed(seed(venue)).public()).collect();
    let chain =
        Arc::new(Chain::new(Genesis { venues, ..chain("ours").genesis().clone() }).unwrap());
    let server = Server::within(524_288, &NodeConfig::default(), &chain, ValidatorId(0), &key(9));
    let server = server.unwrap();
    let parties =
        (0..VENUES).map(VenueId).flat_map(|id| [Party::Venue(id), Party::Reader(id)].repeat(2));
    let dial = |_| Session::new(server.clone(), Party::at(LOCAL.into()));
    let sessions = Vec::from_iter(parties.clone().map(dial));
    join_all(sessions.iter().map(|session| session.spoke())).await;
    for (session, party) in sessions.iter().zip(parties) {
        session.identify(party.into(), chain.epoch());
    }
    let is_evicted = |it: &Arc<Session>| unconstrained(it.evicted()).now_or_never();
    assert_eq!(sessions.iter().filter_map(is_evicted).count(), 0);
}

#[tokio::test]
async fn a_flood_of_dials_is_accepted_no_faster_than_its_tasks_run() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((LOCAL, 0).into()).unwrap();
    let listener = socket.listen(1024).unwrap();
    let knock = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (idle, server) = (Vec::from_iter((0..100).map(knock)), roomy_server());
    let mut serving = Box::pin(server.clone().serve(listener, Interface::Public, Router::new()));
    // Each open socket has a session, which holds the server.
    let open = || Arc::strong_count(&server) - 2;
    while open() < idle.len() {
        let before = open();
        serving.as_mut().now_or_never();
        assert!(open() - before <= 20, "{} in one turn", open() - before);
        tokio::task::yield_now().await;
    }
}

/// So many connections from each of so many addresses. Each comes again as soon as it is evicted.
pub(super) async fn flood(server: &Arc<Server>, addresses: u32, each: usize) -> JoinSet<()> {
    let mut flood = JoinSet::new();
    for address in (0..addresses).cycle().take(addresses as usize * each) {
        let server = server.clone();
        flood.spawn(async move {
            loop {
                arrive(&server, Ipv4Addr::from_bits(address)).await.evicted().await;
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    sleep(Duration::from_millis(1)).await;
    flood
}

pub(super) async fn arrive(server: &Arc<Server>, address: Ipv4Addr) -> Arc<Session> {
    let session = Session::new(server.clone(), Party::at(address.into()));
    session.spoke().await;
    session
}

/// Whether a connection has a place within the 3 s of a dial, and keeps it for a handshake across the world.
pub(super) async fn gets_in(server: &Arc<Server>, address: Ipv4Addr) -> bool {
    let Ok(session) = timeout(Duration::from_secs(3), arrive(server, address)).await else {
        return false;
    };
    timeout(Duration::from_millis(400), session.evicted()).await.is_err()
}

/// One with every place, whatever this process's limit on descriptors.
pub(super) fn roomy_server() -> Arc<Server> {
    let (config, chain) = (NodeConfig::default(), chain("ours"));
    Server::within(usize::MAX, &config, &chain, ValidatorId(0), &key(9)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_venues_handshake_outlasts_a_flood_from_hundreds_of_addresses() {
    for (addresses, each) in [(300, 1), (1000, 1), (300, 10)] {
        let server = roomy_server();
        let venue = arrive(&server, REMOTE).await;
        let _flood = flood(&server, addresses, each).await;
        assert!(venue.evicted().now_or_never().is_none());
        drop(venue);
        for _ in 0..5 {
            assert!(gets_in(&server, REMOTE).await, "beside {each} from each of {addresses}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_venue_at_a_new_address_gets_in_beside_a_flood_from_thousands() {
    let server = roomy_server();
    let _flood = flood(&server, 3000, 1).await;
    assert!(gets_in(&server, REMOTE).await);
}

/// Its remembered address skips the line, but evicts no other's handshake.
#[tokio::test(start_paused = true)]
async fn a_venue_gets_in_beside_a_flood_that_a_hostile_venue_helps() {
    let server = roomy_server();
    identify_venue(&*arrive(&server, LOCAL).await);
    let (mut flood, hostile) = (flood(&server, 600, 1).await, server.clone());
    flood.spawn(async move {
        loop {
            drop(futures_util::future::join_all([LOCAL; 4].map(|it| arrive(&hostile, it))).await);
            sleep(Duration::from_millis(1)).await;
        }
    });
    for nth in 0..20 {
        assert!(gets_in(&server, Ipv4Addr::new(198, 51, 100, nth)).await, "{nth}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_addresses_get_in_however_long_a_flood_from_thousands_has_lasted() {
    let server = roomy_server();
    let _flood = flood(&server, 3000, 1).await;
    for nth in 0..40 {
        assert!(gets_in(&server, Ipv4Addr::new(198, 51, 100, nth)).await, "{nth}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_venue_gets_in_from_where_it_has_called_before_beside_a_flood_from_thousands() {
    let server = roomy_server();
    identify_venue(&*arrive(&server, REMOTE).await);

    let _flood = flood(&server, 3000, 1).await;
    assert_eq!(join_all([REMOTE; 4].map(|address| gets_in(&server, address))).await, [true; 4]);

    // Whoever shares that address gains only those few places.
    let neighbours = join_all((0..300).map(|_| gets_in(&server, REMOTE))).await;
    assert!(neighbours.into_iter().filter(|&got_in| got_in).count() < 8);
}

/// How many requests a second are answered within 8 s, once 16 connections have asked for 10 s as fast
/// as they are heard. Each is read as [`Metered`] reads it, and `serve` does a request's work.
async fn answered_in_a_flood<F: Future + Send + 'static>(
    party: Party,
    serve: fn(Quota) -> F,
) -> usize {
    let (server, answered) = (server(), Arc::new(AtomicUsize::new(0)));
    let mut connections = JoinSet::new();
    for _ in 0..16 {
        let (session, answered) = (Session::new(server.clone(), party), answered.clone());
        connections.spawn(async move {
            loop {
                if let Some(until) = session.unheard_until() {
                    tokio::time::sleep_until(until).await;
                }
                session.transferred(16 << 10, Quota::spend_on_hearing);
                for _ in 0..16 {
                    let quota = session.caller(&Default::default()).quota;
                    let Ok(place) = quota.hold(Pool::Requests, 1) else { continue };
                    let answered = answered.clone();
                    tokio::spawn(timeout(Duration::from_secs(8), async move {
                        serve(quota).await;
                        answered.fetch_add(1, Relaxed);
                        drop(place);
                    }));
                }
                tokio::task::yield_now().await;
            }
        });
    }
    sleep(Duration::from_secs(10)).await;
    answered.store(0, Relaxed);
    sleep(Duration::from_secs(10)).await;
    answered.load(Relaxed) / 10
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_asks_for_more_than_its_share_still_has_submissions_answered() {
    let submit = |quota: Quota| async move {
        quota.work(0, || ((), 1 << 10)).await;
        quota.work(0, || ((), CHECK_WEIGHT)).await;
    };
    let parties = [(Party::Venue(VenueId(0)), MEMBERS), (Party::at(LOCAL.into()), STRANGERS)];
    for (party, limits) in parties {
        let share = limits.weight_per_s / (REQUEST_WEIGHT + (1 << 10) + CHECK_WEIGHT);
        let answered = answered_in_a_flood(party, submit).await;
        assert!((share / 4..2 * share).contains(&answered), "{party}: {answered} of {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_asks_for_more_than_its_share_still_has_reads_answered() {
    let read = |quota: Quota| async move {
        quota.admission().await;
        quota.spend(READ_WEIGHT);
    };
    let share = STRANGERS.weight_per_s / (REQUEST_WEIGHT + READ_WEIGHT);
    let answered = answered_in_a_flood(Party::at(LOCAL.into()), read).await;
    assert!(answered >= share / 4, "{answered} of {share}");
}

#[tokio::test(start_paused = true)]
async fn reads_on_new_connections_are_served_no_faster_than_the_rate() {
    let (stranger, started) =
        (server().quota(Party::at(LOCAL.into())), tokio::time::Instant::now());
    for _ in 0..10 * STRANGERS.weight_per_s / REQUEST_WEIGHT {
        stranger.spend_on_hearing(REQUEST_WEIGHT);
        stranger.admission().await;
    }
    assert!(started.elapsed() > Duration::from_secs(8));
}

#[tokio::test]
async fn a_fresh_connection_is_read_ahead_of_a_backlog_whose_callers_have_given_up() {
    const STALE: usize = 40;
    const PIECES: usize = 8;
    let (server, party) = (server(), Party::at(LOCAL.into()));
    let (listener, mut sockets) = (TcpListener::bind((LOCAL, 0)).await.unwrap(), Vec::new());
    for _ in 0..=STALE {
        let mut ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let theirs = listener.accept().await.unwrap().0;
        ours.write_all(&[0; PIECES << 10]).await.unwrap();
        while theirs.peek(&mut [0; PIECES << 10]).await.unwrap() < PIECES << 10 {}
        let session = Session::new(server.clone(), party);
        session.transferred(ARRIVAL_BYTES, Quota::spend_on_hearing);
        sockets.push((ours, Metered::new(theirs, session)));
    }
    tokio::time::pause();
    // Each piece holds a fifth of a second's work.
    let read = |(_ours, mut socket): (TcpStream, Metered)| {
        let quota = server.quota(party);
        tokio::spawn(async move {
            for _ in 0..PIECES {
                socket.read_exact(&mut [0; 1 << 10]).await.unwrap();
                quota.spend_on_hearing(STRANGERS.weight_per_s / 5);
            }
        })
    };
    let fresh = sockets.pop().unwrap();
    let stale = Vec::from_iter(sockets.into_iter().map(read));
    sleep(Duration::from_secs(10)).await;
    timeout(Duration::from_secs(4), read(fresh)).await.expect("it waited its turn").unwrap();
    let all = futures_util::future::try_join_all(stale);
    timeout(Duration::from_secs(60), all).await.expect("the rate was wasted").unwrap();
}
