//! Serves HTTP to the programs on a venue's machine, for the gateway and the proxy.
//!
//! Invariant: idle connections never keep a new caller out. When there is no room for another, the
//! one that has been idle for longest is closed. One with a request under way is never closed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

const MOST_CONNECTIONS: u64 = 16_384;
/// Descriptors that are kept for a link to each validator, and for files.
const KEPT_DESCRIPTORS: u64 = 400;
/// How often to look for an idle connection while all are busy.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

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

/// What closes each idle connection, in the order in which they fell idle.
#[derive(Default)]
struct Idle(Mutex<Line>);

#[derive(Default)]
struct Line {
    last_ticket: u64,
    closers: BTreeMap<u64, Arc<Notify>>,
}

const POISONED: &str = "nothing panics under the lock";

impl Idle {
    fn join(&self, closer: Arc<Notify>) -> u64 {
        let line = &mut *self.0.lock().expect(POISONED);
        line.last_ticket += 1;
        line.closers.insert(line.last_ticket, closer);
        line.last_ticket
    }

    fn leave(&self, ticket: u64) {
        self.0.lock().expect(POISONED).closers.remove(&ticket);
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
    ticket: Mutex<u64>,
}

impl Connection {
    fn new(idle: Arc<Idle>) -> Self {
        let closer = Arc::<Notify>::default();
        Self { ticket: idle.join(closer.clone()).into(), idle, closer }
    }

    async fn converse(&self, socket: TcpStream, router: Router) {
        _ = socket.set_nodelay(true);
        let router = &TowerToHyperService::new(router);
        let service = service_fn(|request| async move {
            self.idle.leave(*self.ticket.lock().expect(POISONED));
            let response = router.call(request).await;
            *self.ticket.lock().expect(POISONED) = self.idle.join(self.closer.clone());
            response
        });
        // A whole request is carried out, even if its caller has hung up.
        let conversation =
            http1::Builder::new().half_close(true).serve_connection(TokioIo::new(socket), service);
        tokio::select! {
            biased;
            () = self.closer.notified() => {}
            _ = conversation => {}
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.idle.leave(*self.ticket.lock().expect(POISONED));
    }
}
