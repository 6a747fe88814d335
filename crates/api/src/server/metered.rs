//! Backpressure for one connection: a wrapper around its socket that charges every byte to the
//! caller's quota, and stops reading while that quota is overdrawn.
//!
//! It lies beneath TLS and HTTP, so it bounds a flood of anything that they would answer by
//! themselves, and TCP's own windows hold the sender back.
//!
//! Of a party's sockets, the one that has waited least is read first. Were they to take turns, each request
//! of a long backlog would be read just after its caller had given up.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::thread::{self, ThreadId};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use super::session::Session;
use crate::quota::Quota;

/// A connection gives way to the others after this many bytes, which may be 1,800 frames of HTTP/2.
const TURN_BYTES: usize = 16 << 10;
/// A socket lets the others go first for an eighth of the time that it has waited, up to this.
const MAX_DEFERENCE: Duration = Duration::from_millis(500);

pub(super) struct Metered {
    /// `None` if it was lost in a move.
    socket: Option<TcpStream>,
    /// The thread that learns when the socket is ready.
    watcher: ThreadId,
    session: Arc<Session>,
    pause: Pin<Box<Sleep>>,
    /// What has been read since it last gave way.
    turn_bytes: usize,
    /// Since when it has had bytes that were not read.
    unheard_since: Option<Instant>,
}

impl Metered {
    pub fn new(socket: TcpStream, session: Arc<Session>) -> Self {
        Self {
            socket: Some(socket),
            watcher: thread::current().id(),
            session,
            pause: Box::pin(sleep_until(Instant::now())),
            turn_bytes: 0,
            unheard_since: None,
        }
    }

    /// The socket follows its task, or a quiet party's bytes would wait for the busy thread to notice them.
    fn socket(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let here = thread::current().id();
        if std::mem::replace(&mut self.watcher, here) != here
            && let Some(socket) = self.socket.take()
        {
            self.socket = Some(TcpStream::from_std(socket.into_std()?)?);
        }
        self.socket.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if let Some(until) = self.session.unheard_until() {
            // A quiet socket needs no timer, and a party may have a thousand.
            ready!(self.socket()?.poll_read_ready(context))?;
            let waited = until - *self.unheard_since.get_or_insert_with(Instant::now);
            self.pause.as_mut().reset(until + (waited / 8).min(MAX_DEFERENCE));
            ready!(self.pause.as_mut().poll(context));
        }
        self.unheard_since = None;
        let before = buffer.filled().len();
        ready!(self.socket()?.poll_read(context, buffer))?;
        let read = buffer.filled().len() - before;
        self.turn_bytes += read;
        self.session.transferred(read, Quota::spend_on_hearing);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(self.socket()?.poll_write_vectored(context, slices))?;
        self.session.transferred(written, Quota::spend);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket()?.poll_shutdown(context)
    }
}
