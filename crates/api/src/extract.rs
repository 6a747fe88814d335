//! Reading a request's parts, and writing a response in the form that it asked for.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{self, FromRequestParts};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::Wire;
use tidewater_types::api::{BINARY, Code};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::Refusal;
use super::limits::{Pool, SMALL_RESPONSE_BYTES};
use super::quota::{Quota, guarded};

/// About how much longer a value is in JSON than in binary.
pub(super) const JSON_EXPANSION: usize = 4;

/// The values in a path.
pub(super) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Sync + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|why| Refusal::new(Code::BadRequest, why))
    }
}

/// The values in a query.
pub(super) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|why| Refusal::new(Code::BadRequest, why))
    }
}

/// A parameter in milliseconds, which may be at most `max`.
pub(super) fn millis(name: &str, value: u64, max: u64) -> Result<Duration, Refusal> {
    if value > max {
        return Err(Refusal::new(Code::BadRequest, format!("{name} may be at most {max}")));
    }
    Ok(Duration::from_millis(value))
}

/// The form of a response: JSON, unless the request names binary and prefers it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Json,
    Binary,
}

impl<S: Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let accept = parts.headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
        Ok(Self::preferred_by(accept.unwrap_or_default()))
    }
}

impl Format {
    /// A generated Java client names both forms, and can read only JSON.
    fn preferred_by(accept: &str) -> Self {
        let weight = |wanted: &str| {
            let mut offers = accept.split(',').map(|offer| offer.split(';').map(str::trim));
            let weight = offers.find_map(|mut parts| {
                parts.next().filter(|name| name.eq_ignore_ascii_case(wanted))?;
                Some(parts.find_map(|it| it.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0))
            });
            weight.unwrap_or(0.0_f32)
        };
        if weight(BINARY) > weight("application/json") { Self::Binary } else { Self::Json }
    }

    pub async fn respond(
        self,
        quota: &Quota,
        value: impl Wire + Serialize + Send + 'static,
    ) -> Response {
        let encoded = value.encode();
        if self == Self::Binary {
            return binary(encoded);
        }
        let bytes = encoded.len();
        drop(encoded);
        json_read(quota, bytes, value).await
    }
}

/// Writes the answer to a read, which takes about `bytes` meanwhile. A party may have thousands of these
/// waiting for its turn, so a large one is charged to it.
pub(super) async fn json_read(
    quota: &Quota,
    bytes: usize,
    value: impl Serialize + Send + 'static,
) -> Response {
    match quota.hold_copy(bytes) {
        Ok(_held) => json(quota, JSON_EXPANSION * bytes, value).await,
        Err(refusal) => refusal.into_response(),
    }
}

/// The same in binary.
pub(super) async fn binary_read(
    quota: &Quota,
    bytes: usize,
    value: impl Wire + Send + 'static,
) -> Response {
    match quota.hold_copy(bytes) {
        Ok(_held) => binary(quota.work(bytes, move || weighed(value.encode().into())).await),
        Err(refusal) => refusal.into_response(),
    }
}

/// Writes JSON of about `estimate` bytes, as a job. A byte of it weighs 1.
pub(super) async fn json(
    quota: &Quota,
    estimate: usize,
    value: impl Serialize + Send + 'static,
) -> Response {
    written_json(quota.work(estimate, move || weighed(to_json(&value))).await)
}

pub(super) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every key in our JSON is a string")
}

pub(super) fn weighed(written: Vec<u8>) -> (Vec<u8>, usize) {
    let weight = written.len();
    (written, weight)
}

pub(super) fn written_json(body: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, "application/json")], body.into()).into_response()
}

pub(super) fn binary(body: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, BINARY)], body.into()).into_response()
}

/// The writing end of a streamed response. It holds one chunk, so a slow reader slows its writer.
pub(super) struct Chunks {
    sender: mpsc::Sender<Bytes>,
    quota: Quota,
    is_inside_a_frame: Arc<AtomicBool>,
    limit: watch::Sender<Instant>,
}

impl Chunks {
    /// Puts off the stream's limit, for a reader that is making progress.
    pub fn extend_to(&self, later: Instant) {
        self.limit.send_modify(|limit| *limit = later.max(*limit));
    }

    /// Sends the pieces of a frame, which have been charged for. Returns `None` if one fails, or the reader has gone.
    pub async fn send_frame(&self, pieces: impl Stream<Item = io::Result<Bytes>>) -> Option<()> {
        let mut pieces = pin!(pieces);
        while let Some(piece) = pieces.next().await {
            self.sender.send(piece.ok()?).await.ok()?;
            self.is_inside_a_frame.store(true, Relaxed);
        }
        self.is_inside_a_frame.store(false, Relaxed);
        Some(())
    }

    /// Sends a chunk that the reader is owed, however much it holds. One that is beyond its share counts
    /// against its next requests, and must have gone before this returns.
    pub async fn send_owed(&self, chunk: Vec<u8>) -> Option<()> {
        let chunk = Bytes::from(chunk);
        if let Ok(held) = self.quota.hold_response(chunk.clone()) {
            return self.sender.send(held).await.ok();
        }
        let held = self.quota.overdraw(Pool::Requests, chunk.len().div_ceil(SMALL_RESPONSE_BYTES));
        let (going, gone) = oneshot::channel::<()>();
        self.sender.send(guarded(chunk, (held, going))).await.ok()?;
        _ = gone.await;
        Some(())
    }
}

/// A binary response that `write` fills, until it returns, the reader goes, or `limit` passes.
///
/// If that is inside a frame the response fails, since a reader takes one that ends there for a lie.
pub(super) fn stream<F>(quota: Quota, limit: Instant, write: impl FnOnce(Chunks) -> F) -> Response
where
    F: Future<Output = Option<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let (limit, latest) = watch::channel(limit);
    let chunks = Chunks {
        limit,
        sender: sender.clone(),
        quota: quota.clone(),
        is_inside_a_frame: Arc::default(),
    };
    let is_inside_a_frame = chunks.is_inside_a_frame.clone();
    let (writing, limit) = (write(chunks), move || *latest.borrow());
    let overdue = async move {
        while Instant::now() < limit() {
            sleep_until(limit()).await;
        }
    };
    quota.spawn(async move {
        tokio::select! {
            biased;
            _ = writing => {}
            () = overdue => {}
            () = sender.closed() => {}
        }
    });
    let chunks = futures_util::stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|chunk| match chunk {
            None if is_inside_a_frame.swap(false, Relaxed) => {
                Some(Err(io::Error::from(io::ErrorKind::UnexpectedEof)))
            }
            chunk => chunk.map(Ok),
        })
    });
    binary(Body::from_stream(chunks))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_types::VenueId;

    use super::*;
    use crate::limits::MEMBERS;
    use crate::party::Party;
    use crate::quota::Class;

    #[test]
    fn only_a_caller_that_prefers_binary_gets_it() {
        for (accept, is_binary) in [
            ("*/*", false),
            ("application/octet-stream", true),
            ("application/octet-stream, */*", true),
            ("application/octet-stream;q=0", false),
            ("application/json, application/octet-stream", false),
            ("application/json; q=0.5, Application/Octet-Stream", true),
        ] {
            assert_eq!(Format::preferred_by(accept) == Format::Binary, is_binary, "{accept}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_whose_time_runs_out_fails_only_inside_a_frame() {
        let quota = Class::new(MEMBERS, [].into()).quota(Party::Venue(VenueId(0)));
        for (pieces, fails) in [(1, false), (2, true)] {
            let limit = Instant::now() + Duration::from_secs(1);
            let unread = stream(quota.clone(), limit, move |chunks| async move {
                loop {
                    let frame = (0..pieces).map(|_| Ok(Bytes::from("piece")));
                    chunks.send_frame(futures_util::stream::iter(frame)).await?;
                }
            });
            tokio::time::sleep(Duration::from_secs(2)).await;
            assert_eq!(axum::body::to_bytes(unread.into_body(), 100).await.is_err(), fails);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_outlasts_its_first_limit_while_its_reader_makes_progress() {
        const STEP: Duration = Duration::from_secs(1);
        let quota = Class::new(MEMBERS, [].into()).quota(Party::Venue(VenueId(0)));
        let response = stream(quota, Instant::now() + STEP, |chunks| async move {
            let pieces = futures_util::stream::iter((0..9).map(|_| Ok(Bytes::from("piece"))));
            chunks.send_frame(pieces.inspect(|_| chunks.extend_to(Instant::now() + 2 * STEP))).await
        });
        let slowly = async |piece| tokio::time::sleep(STEP).map(|()| piece).await;
        let pieces: Vec<_> = response.into_body().into_data_stream().then(slowly).collect().await;
        assert_eq!(pieces.iter().flatten().count(), 9);
    }

    #[tokio::test]
    async fn large_answers_that_wait_to_be_written_stop_at_their_callers_share_of_the_memory() {
        let quota = Class::new(MEMBERS, [].into()).quota(Party::Venue(VenueId(0)));
        let _busy = quota.turn().await;
        let megabyte = || vec![tidewater_types::Digest::default(); 1 << 15];
        let mut waiting = Vec::new();
        for _ in 0..100 {
            let mut response = Box::pin(Format::Json.respond(&quota, megabyte()));
            match response.as_mut().now_or_never() {
                Some(refusal) => assert_eq!(refusal.status(), 429),
                None => waiting.push(response),
            }
        }
        assert!((1..=32).contains(&waiting.len()), "{}", waiting.len());
    }
}
