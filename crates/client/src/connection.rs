//! One HTTP/2 connection, and the responses that come on it.
//!
//! The HTTP library keeps a connection, and all that was queued on it, for as long as the other side
//! likes. Here it ends once no request or response is using it, whatever the validator does.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper::http::response::Parts;
use hyper_util::rt::TokioIo;
use tidewater_types::DecodeError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Fault;
use crate::witness::Shown;

/// Enough that no response of ordinary size waits a round trip for permission to go on.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// Longer than any caller waits for a request to be taken.
const CLOGGED_AFTER: Duration = Duration::from_secs(10);
/// A response fails if the others on its connection hold this much that is not yet an answer.
const MAX_UNFINISHED_BYTES: usize = 16 << 20;

/// Who has proved a key on a connection, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Security {
    Plain,
    /// The validator.
    Tls,
    /// The validator and the caller.
    MutualTls,
}

#[derive(Clone)]
pub(crate) struct Connection {
    requests: SendRequest<Full<Bytes>>,
    pub security: Security,
    pub shown: Arc<Shown>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    /// The connection's tasks end when this is dropped.
    life: watch::Sender<()>,
    /// When each request was made, and whether the library still holds any of it.
    unsent: Mutex<VecDeque<(Instant, Weak<()>)>>,
    unfinished_bytes: AtomicUsize,
}

impl Connection {
    /// Starts HTTP/2. The future drives it, and ends when it can take no more requests.
    pub async fn over<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        socket: S,
        security: Security,
    ) -> Result<(Self, BoxFuture<'static, ()>), Fault> {
        let shared = Arc::<Shared>::default();
        let tasks = Tasks(shared.life.subscribe());
        let (requests, driver) = http2::Builder::new(tasks.clone())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(TokioIo::new(socket))
            .await?;
        // Whatever ends it is reported to the requests that are on it.
        Ok((
            Self { requests, security, shown: Arc::default(), shared },
            Box::pin(tasks.run(driver)),
        ))
    }

    /// Whether the validator has long left a request untaken, by a window or a limit on streams.
    pub fn is_clogged(&self) -> bool {
        let mut unsent = self.shared.unsent.lock().expect("no panic under the lock");
        while unsent.pop_front_if(|(_, held)| held.strong_count() == 0).is_some() {}
        unsent.front().is_some_and(|(made_at, _)| made_at.elapsed() > CLOGGED_AFTER)
    }

    pub async fn send(&mut self, mut request: Request<Bytes>) -> Result<(Parts, Body), Fault> {
        struct Tracked(Bytes, #[expect(dead_code, reason = "it is counted")] Arc<()>);

        impl AsRef<[u8]> for Tracked {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        let held = Arc::new(());
        let entry = (Instant::now(), Arc::downgrade(&held));
        self.shared.unsent.lock().expect("no panic under the lock").push_back(entry);
        request.extensions_mut().insert(held.clone());
        let request = request.map(|body| Full::new(Bytes::from_owner(Tracked(body, held))));
        let (head, frames) = self.requests.send_request(request).await?.into_parts();
        Ok((head, Body { frames, shared: self.shared.clone(), unfinished_bytes: 0 }))
    }
}

/// Runs a connection's tasks for no longer than it is in use.
#[derive(Clone)]
struct Tasks(watch::Receiver<()>);

impl Tasks {
    async fn run(mut self, task: impl Future) {
        tokio::select! {
            biased;
            _ = task => {}
            _ = self.0.changed() => {}
        }
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, task: F) {
        tokio::spawn(self.clone().run(task));
    }
}

/// The body of a response. Dropping it cancels the request.
pub(crate) struct Body {
    frames: Incoming,
    shared: Arc<Shared>,
    unfinished_bytes: usize,
}

impl Body {
    /// The next bytes, or `None` at the end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Fault> {
        Ok(self.frames.frame().await.transpose()?.and_then(|frame| frame.into_data().ok()))
    }

    /// The same, for one of any number of responses. The bytes count until [`Body::finished`].
    pub async fn counted_chunk(&mut self) -> Result<Option<Bytes>, Fault> {
        let Some(chunk) = self.chunk().await? else { return Ok(None) };
        let all = self.shared.unfinished_bytes.fetch_add(chunk.len(), Relaxed);
        let others = all - self.unfinished_bytes;
        self.unfinished_bytes += chunk.len();
        if others > MAX_UNFINISHED_BYTES {
            return Err(Fault::Unreachable("it leaves too many answers unfinished".into()));
        }
        Ok(Some(chunk))
    }

    /// Takes it that the bytes so far have made an answer.
    pub fn finished(&mut self) {
        self.shared.unfinished_bytes.fetch_sub(std::mem::take(&mut self.unfinished_bytes), Relaxed);
    }

    /// All of it, unless that is more than `most` bytes.
    pub async fn whole(mut self, most: usize) -> Result<Bytes, Fault> {
        let mut whole = Vec::new();
        while let Some(chunk) = self.counted_chunk().await? {
            if whole.len() + chunk.len() > most {
                return Err(DecodeError::Invalid("length of response").into());
            }
            whole.extend_from_slice(&chunk);
        }
        Ok(whole.into())
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        self.finished();
    }
}
