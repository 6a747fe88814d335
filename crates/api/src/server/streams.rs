//! A bound on the memory of HTTP/2 streams, of which each connection may have hundreds.
//!
//! A request takes memory from when it is parsed until its response has been sent, even if that is a
//! refusal. So its party holds that much for that long, and one that has its share gets a reset, which keeps nothing.
//! A connection's only stream is always let in, as a request by HTTP/1.1 is.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Request, Version};
use hyper::body::{Frame, SizeHint};

use crate::limits::{HEADER_BYTES, Pool, STREAM_BYTES};
use crate::quota::{Held, Quota, guarded};

/// The open streams of one connection.
#[derive(Default)]
pub(super) struct Streams(Arc<()>);

/// What one request holds. Clones share it.
#[derive(Clone)]
pub(super) struct Stream(Option<Arc<(Held, Arc<()>)>>);

impl Streams {
    /// `None` if the request is to be dropped.
    pub fn open<B>(&self, request: &mut Request<B>, quota: &Quota) -> Option<Stream> {
        if request.version() != Version::HTTP_2 {
            return Some(Stream(None));
        }
        // A copy, since the target shares the buffer that it was read into.
        let target = request.uri().to_string();
        *request.uri_mut() = target.as_str().try_into().ok()?;
        let headers = request.headers().iter();
        let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let bytes = STREAM_BYTES + target.len() + headers.sum::<usize>();
        let held = match Arc::strong_count(&self.0) {
            1 => quota.overdraw(Pool::StreamBytes, bytes),
            _ => quota.hold(Pool::StreamBytes, bytes).ok()?,
        };
        Some(Stream(Some(Arc::new((held, self.0.clone())))))
    }
}

impl Stream {
    /// The same body, with whose last byte this is dropped.
    pub fn until_sent(self, body: Body) -> Body {
        if self.0.is_some() { Body::new(Unsent(body, self)) } else { body }
    }
}

struct Unsent(Body, Stream);

impl HttpBody for Unsent {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.0).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(|bytes| guarded(bytes, self.1.clone())))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}
