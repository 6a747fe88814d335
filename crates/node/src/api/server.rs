//! Connections: HTTP/1.1 for people and scripts, and HTTP/2 without TLS for the client library,
//! on one port. There are only so many, and one that asks nothing is closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tidewater_types::api::{MAX_REQUEST_BYTES, MAX_WAIT_MS};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 1024;
const MAX_REQUESTS_PER_CONNECTION: u32 = 256;
const MAX_HEAD_BYTES: usize = 16 << 10;
/// Longer than any one request can last, so that only an idle or stalled connection is closed.
const MAX_IDLE: Duration = Duration::from_millis(MAX_WAIT_MS + 30_000);
/// The pause after a failed accept, which usually means that the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves `router` for ever.
pub(crate) async fn serve(listener: TcpListener, router: Router) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        // Closing at once sends the venue elsewhere sooner than leaving it in the backlog would.
        let Ok(place) = places.clone().try_acquire_owned() else { continue };
        let router = router.clone();
        tokio::spawn(async move {
            converse(socket, router).await;
            drop(place);
        });
    }
}

async fn converse(socket: TcpStream, router: Router) {
    let _ = socket.set_nodelay(true);
    let (router, asked) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|request| {
        asked.store(true, Ordering::Relaxed);
        router.call(request)
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(4 * MAX_HEAD_BYTES);
    builder
        .http2()
        .max_concurrent_streams(MAX_REQUESTS_PER_CONNECTION)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        // A whole request fits the window, so an upload never waits a round trip for more.
        .initial_stream_window_size(MAX_REQUEST_BYTES as u32)
        .initial_connection_window_size(MAX_REQUEST_BYTES as u32);

    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), service));
    while timeout(MAX_IDLE, &mut connection).await.is_err() && asked.swap(false, Ordering::Relaxed)
    {
    }
}
