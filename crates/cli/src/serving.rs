//! Serves HTTP to the programs on a venue's machine, for the gateway and the proxy.
//!
//! Invariant: idle connections never keep a new caller out. When there is no room for another, the
//! one that has been idle for longest is closed. One whose answer is still being sent goes last, and
//! one that waits for an answer is never closed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::serve::Listener;
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};
use tidewater_api::Lingering;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

const MOST_CONNECTIONS: u64 = 16_384;
/// Descriptors that are kept for a link to each validator, and for files.
const KEPT_DESCRIPTORS: u64 = 400;
/// How often to look for an idle connection while all are busy.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The longest pause in an upload. One that never ended would keep its connection and its memory.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(60);

pub async fn serve(mut listener: TcpListener, router: Router) -> Infallible {
    tidewater_node::raise_file_limit();
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let room = files.saturating_sub(KEPT_DESCRIPTORS).max(files / 2).min(MOST_CONNECTIONS);
    let (room, idle) = (Arc::new(Semaphore::new(room as usize)), Arc::new(Idle::default()));
    loop {
        let (socket, _) = Listener::accept(&mut listener).await;
        let place = loop {
            if room.available_permits() == 0 {
                idle.close_oldest();
            }
            if let Ok(place) = timeout(LOOK_AGAIN, room.clone().acquire_owned()).await {
                break place;
            }
        };
        let (connection, router) = (Connection::new(idle.clone()), router.clone());
        tokio::spawn(async move {
            connection.converse(socket, router).await;
            drop(place);
        });
    }
}

/// The answer to a scrape by Prometheus.
pub fn metrics_page(registry: &Registry) -> impl IntoResponse + use<> {
    let mut page = String::new();
    text::encode(&mut page, registry).expect("a string takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], page)
}

#[derive(Debug)]
pub struct Stalled;

impl Stalled {
    pub fn is_cause_of(error: &(dyn Error + 'static)) -> bool {
        error.is::<Self>() || error.source().is_some_and(Self::is_cause_of)
    }
}

impl fmt::Display for Stalled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "nothing has come for {UPLOAD_PATIENCE:?}")
    }
}

impl Error for Stalled {}

/// The same body, which fails once nothing has come for [`UPLOAD_PATIENCE`].
pub fn impatient(body: Body) -> Body {
    let stalled = |_| axum::Error::new(Stalled);
    Body::from_stream(stream::try_unfold(body.into_data_stream(), move |mut rest| async move {
        let piece = timeout(UPLOAD_PATIENCE, rest.try_next()).await.map_err(stalled)??;
        Ok::<_, axum::Error>(piece.map(|piece| (piece, rest)))
    }))
}

/// What closes each connection that has no request under way, in the order in which they go.
#[derive(Default)]
struct Idle(Mutex<Line>);

#[derive(Default)]
struct Line {
    arrivals: u64,
    closers: BTreeMap<Ticket, Arc<Notify>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    has_unsent_answer: bool,
    arrival: u64,
}

const POISONED: &str = "nothing panics under the lock";

impl Idle {
    fn join(&self, closer: Arc<Notify>, has_unsent_answer: bool) -> Ticket {
        let line = &mut *self.0.lock().expect(POISONED);
        line.arrivals += 1;
        let ticket = Ticket { has_unsent_answer, arrival: line.arrivals };
        line.closers.insert(ticket, closer);
        ticket
    }

    fn leave(&self, ticket: Option<Ticket>) {
        if let Some(ticket) = ticket {
            self.0.lock().expect(POISONED).closers.remove(&ticket);
        }
    }

    fn close_oldest(&self) {
        if let Some((_, closer)) = self.0.lock().expect(POISONED).closers.pop_first() {
            closer.notify_one();
        }
    }
}

struct Connection {
    idle: Arc<Idle>,
    closer: Arc<Notify>,
    work: Mutex<Work>,
}

#[derive(Default)]
struct Work {
    /// How many of its requests are at each [`Stage`].
    requests: [usize; 2],
    ticket: Option<Ticket>,
}

#[derive(Clone, Copy)]
enum Stage {
    Answering,
    Sending,
}

/// Counts a request at one stage, until it is dropped.
struct UnderWay(Arc<Connection>, Stage);

/// A piece of an answer, which is dropped once it has been written.
struct Unsent {
    bytes: Bytes,
    _sending: Arc<UnderWay>,
}

impl Connection {
    fn new(idle: Arc<Idle>) -> Arc<Self> {
        let connection = Arc::new(Self { idle, closer: Arc::default(), work: Mutex::default() });
        connection.count(Stage::Answering, 0);
        connection
    }

    /// Changes a count, and takes the place in the line that follows from that.
    fn count(&self, stage: Stage, change: isize) {
        let Work { requests, ticket } = &mut *self.work.lock().expect(POISONED);
        requests[stage as usize] = requests[stage as usize].strict_add_signed(change);
        let [answering, sending] = *requests;
        self.idle.leave(*ticket);
        *ticket = (answering == 0).then(|| self.idle.join(self.closer.clone(), sending > 0));
    }

    fn begin(self: &Arc<Self>, stage: Stage) -> UnderWay {
        self.count(stage, 1);
        UnderWay(self.clone(), stage)
    }

    async fn converse(self: Arc<Self>, socket: TcpStream, router: Router) {
        _ = socket.set_nodelay(true);
        let router = TowerToHyperService::new(router);
        let service = service_fn(|request: Request<_>| {
            let request = request.map(Body::new).map(impatient);
            let (answering, response) = (self.begin(Stage::Answering), router.call(request));
            async move {
                let Ok(response) = response.await;
                let sending = Arc::new(answering.0.begin(Stage::Sending));
                let hold =
                    move |bytes| Bytes::from_owner(Unsent { bytes, _sending: sending.clone() });
                Ok::<_, Infallible>(response.map(|it| it.map_frame(move |it| it.map_data(&hold))))
            }
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        // A whole request is carried out, even if its caller has hung up.
        builder.http1().half_close(true);
        // h2 charges each unread frame up to 256 bytes, and hangs up once that passes half of this
        // window. A stream's own, of 1 MiB, must hold the caller back first, even at a byte a frame.
        builder.http2().initial_connection_window_size(i32::MAX as u32);
        tokio::select! {
            biased;
            () = self.closer.notified() => {}
            _ = builder.serve_connection(TokioIo::new(Lingering::new(socket)), service) => {}
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.idle.leave(self.work.lock().expect(POISONED).ticket);
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.count(self.1, -1);
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use futures_util::StreamExt;

    use super::*;

    fn upload(pauses_s: &'static [u64]) -> Body {
        impatient(Body::from_stream(stream::iter(pauses_s).then(async |&pause| {
            tokio::time::sleep(Duration::from_secs(pause)).await;
            Ok::<_, Infallible>("line\n")
        })))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_is_whole_and_one_that_stops_is_an_error() {
        assert_eq!(to_bytes(upload(&[50; 9]), usize::MAX).await.unwrap(), "line\n".repeat(9));
        let stopped = to_bytes(upload(&[0, 70]), usize::MAX).await.unwrap_err();
        assert_eq!(stopped.to_string(), "nothing has come for 60s");
    }
}
