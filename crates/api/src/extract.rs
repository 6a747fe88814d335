//! Reading a request's parts, and writing a response in the form that it asked for.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{self, FromRequestParts};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::Wire;
use tidewater_types::api::{BINARY, Code};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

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

/// The form of a response: JSON, unless the request accepts binary by name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Json,
    Binary,
}

impl<S: Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let accept = parts.headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
        Ok(if accept.is_some_and(|all| all.contains(BINARY)) { Self::Binary } else { Self::Json })
    }
}

impl Format {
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
    let held = (bytes > SMALL_RESPONSE_BYTES).then(|| quota.hold(Pool::ResponseBytes, bytes));
    match held.transpose() {
        Ok(_held) => json(quota, JSON_EXPANSION * bytes, value).await,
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
pub(super) struct Chunks(mpsc::Sender<Bytes>, Quota);

impl Chunks {
    /// Sends a chunk that has been charged for, or returns `None` if the reader has gone.
    pub async fn send(&self, chunk: Bytes) -> Option<()> {
        self.0.send(chunk).await.ok()
    }

    /// Sends a chunk that the reader is owed, however much it holds. One that is beyond its share counts
    /// against its next requests, and must have gone before this returns.
    pub async fn send_owed(&self, chunk: Vec<u8>) -> Option<()> {
        let chunk = Bytes::from(chunk);
        if let Ok(held) = self.1.hold_response(chunk.clone()) {
            return self.0.send(held).await.ok();
        }
        let held = self.1.overdraw(Pool::Requests, chunk.len().div_ceil(SMALL_RESPONSE_BYTES));
        let (going, gone) = oneshot::channel::<()>();
        self.0.send(guarded(chunk, (held, going))).await.ok()?;
        _ = gone.await;
        Some(())
    }
}

/// A binary response that `write` fills, until it returns, the reader goes, or `limit` passes.
pub(super) fn stream<F>(quota: Quota, limit: Instant, write: impl FnOnce(Chunks) -> F) -> Response
where
    F: Future<Output = Option<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let writing = timeout_at(limit, write(Chunks(sender.clone(), quota.clone())));
    tokio::spawn(quota.timed(async move {
        tokio::select! {
            _ = writing => {}
            () = sender.closed() => {}
        }
    }));
    let chunks = futures_util::stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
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
