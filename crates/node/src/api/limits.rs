//! How much all venues together can make a validator hold or do.

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use tidewater_types::api::Code;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Refusal;

const RESPONSE_BYTES: usize = 64 << 20;
/// Room for a read with its proof, so that strangers who fill the pool do not stop those.
const FREE_RESPONSE_BYTES: usize = 16 << 10;

pub(super) struct Limits {
    /// Bytes of requests that have been received and not yet queued or refused.
    pub body_bytes: Pool,
    /// Bytes of large responses that are ready and not yet sent. Streams bound themselves.
    response_bytes: Pool,
    /// Batches whose signatures are still to be checked. This keeps "retry later" prompt.
    pub unchecked_batches: Pool,
    /// Batches whose answers are awaited.
    pub waiting_batches: Pool,
    /// Reads of the state or of history in progress.
    pub reads: Pool,
    /// Responses that follow the log.
    pub log_streams: Pool,
    /// Threads that read the disk for the API. Requests queue for these, within their own pool.
    pub disk_readers: Arc<Semaphore>,
}

impl Limits {
    pub fn new() -> Self {
        Self {
            body_bytes: Pool::new(32 << 20, "bytes of requests"),
            response_bytes: Pool::new(RESPONSE_BYTES, "unread responses"),
            unchecked_batches: Pool::new(16 << 10, "signatures to check"),
            waiting_batches: Pool::new(128 << 10, "waiting batches"),
            reads: Pool::new(1024, "reads"),
            log_streams: Pool::new(64, "readers of the log"),
            disk_readers: Arc::new(Semaphore::new(2)),
        }
    }
}

/// Charges a large response to its pool until the connection has sent it or dropped it.
pub(super) async fn charge(
    State(limits): State<Arc<Limits>>,
    response: Response,
) -> Result<Response, Refusal> {
    struct Charged {
        bytes: Bytes,
        _share: Share,
    }

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    if length <= FREE_RESPONSE_BYTES {
        return Ok(response);
    }
    let share = limits.response_bytes.take(length.min(RESPONSE_BYTES))?;
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, length).await.map_err(Refusal::not_ready)?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { bytes, _share: share }))))
}

/// A fixed amount, lent out in shares.
pub(super) struct Pool {
    left: Arc<Semaphore>,
    what: &'static str,
}

/// A part of a pool, which returns to it when dropped.
pub(super) type Share = OwnedSemaphorePermit;

impl Pool {
    fn new(total: usize, what: &'static str) -> Self {
        Self { left: Arc::new(Semaphore::new(total)), what }
    }

    /// Takes `amount` now, or refuses.
    pub fn take(&self, amount: usize) -> Result<Share, Refusal> {
        let amount = u32::try_from(amount).unwrap_or(u32::MAX);
        self.left.clone().try_acquire_many_owned(amount).map_err(|_| {
            let problem = format!("this validator has too many {}", self.what);
            Refusal::new(Code::RetryLater, format!("{problem}; retry later, or ask another"))
        })
    }
}
