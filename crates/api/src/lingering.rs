//! A lingering close (RFC 9112, section 9.6), so that a refusal reaches a client that is still sending.
//!
//! A socket that is closed with bytes unread sends a reset. A client that writes its whole body before
//! it reads, as Python's does, then sees a broken pipe, which the manual tells it to repeat.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// A client that has sent nothing for this long is no longer sending.
const QUIET: Duration = Duration::from_secs(2);
/// Time for the gateway's largest body at 100 Mbit/s.
const LONGEST: Duration = Duration::from_secs(60);

/// A socket whose shutdown discards what the client sends, until the client closes too.
pub struct Lingering<S> {
    socket: S,
    /// Once it is shut down: when to stop waiting for more, and when to stop regardless.
    closing: Option<(Pin<Box<Sleep>>, Instant)>,
}

impl<S> Lingering<S> {
    /// Wraps an open socket.
    pub fn new(socket: S) -> Self {
        Self { socket, closing: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Lingering<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Lingering<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, closing } = &mut *self;
        if closing.is_none() {
            ready!(Pin::new(&mut *socket).poll_shutdown(context))?;
        }
        let (quiet, end) =
            closing.get_or_insert_with(|| (Box::pin(sleep(QUIET)), Instant::now() + LONGEST));
        let mut discarded = [0; 16 << 10];
        while Instant::now() < *end {
            let mut buffer = ReadBuf::new(&mut discarded);
            match Pin::new(&mut *socket).poll_read(context, &mut buffer) {
                Poll::Pending => return quiet.as_mut().poll(context).map(Ok),
                Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                    quiet.as_mut().reset(Instant::now() + QUIET);
                }
                Poll::Ready(_) => break,
            }
        }
        Poll::Ready(Ok(()))
    }
}
