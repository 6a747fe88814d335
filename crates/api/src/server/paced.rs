//! A wrapper between TLS and HTTP, which hands over a stranger's first bytes a piece at a time.
//!
//! Those bytes are read whatever its address owes, and HTTP/2 parses all that it is given before it
//! hands over one request. In pieces, a flood's requests are charged, and cut off, before most are parsed.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use super::session::Session;
use crate::limits::ARRIVAL_BYTES;

/// Enough for an ordinary request, so that one is not held up.
const PIECE_BYTES: usize = 1 << 10;
const PAUSE: Duration = Duration::from_millis(1);

pub(super) struct Paced<S> {
    socket: S,
    session: Arc<Session>,
    read_bytes: usize,
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S> Paced<S> {
    pub fn new(socket: S, session: Arc<Session>) -> Self {
        Self { socket, session, read_bytes: 0, pause: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_bytes >= ARRIVAL_BYTES || !self.session.is_a_strangers() {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
        }
        let left = PIECE_BYTES - self.read_bytes % PIECE_BYTES;
        let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(left.min(buffer.remaining())));
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut piece))?;
        let read = piece.filled().len();
        buffer.advance(read);
        self.read_bytes += read;
        self.pause = (read == left).then(|| Box::pin(sleep(PAUSE)));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<S> {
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
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
