//! Backpressure on a validator that sends what answers nothing: a token bucket for the bytes of one
//! connection, but for those of response bodies.
//!
//! TLS and HTTP/2 parse and drop any number of tickets, interim responses and unknown frames, on the
//! thread that serves the other validators too. So every byte is charged beneath TLS, and above it
//! bodies and requests earn the charge back. A connection that is in debt is not read.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// Enough for any handshake.
const BURST_BYTES: isize = 64 << 10;
const BYTES_PER_MS: isize = 16;
/// What a request earns, for the head of its response. A proxy may add many headers.
const REQUEST_BYTES: usize = 1 << 10;
/// The most that a frame of a body earns for its framing, and for an update of its window.
const FRAMING_BYTES: usize = 64;
/// A connection gives way to the others after this many bytes.
const TURN_BYTES: usize = 16 << 10;
const PAUSE: Duration = Duration::from_millis(50);

/// HTTP/2's preface, the head of a frame, three kinds of frame, and a flag.
const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PING: u8 = 6;
const ACK: u8 = 1;

/// The bytes that one connection may yet send, and when time last added to them.
#[derive(Clone)]
pub(crate) struct Credit(Arc<Mutex<(isize, Instant)>>);

impl Credit {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((BURST_BYTES, Instant::now()))))
    }

    /// Says what is left.
    fn add(&self, bytes: isize) -> isize {
        let (left, at) = &mut *self.0.lock().expect("no panic under the lock");
        let millis = at.elapsed().as_millis() as u64;
        *at += Duration::from_millis(millis);
        *left = BURST_BYTES.min(*left + millis as isize * BYTES_PER_MS) + bytes;
        *left
    }

    /// Wraps the socket beneath TLS.
    pub fn charging<S>(&self, socket: S) -> Watched<S, Charging> {
        Watched { socket, watch: Charging { credit: self.clone(), pause: None, turn_bytes: 0 } }
    }

    /// Wraps the stream that carries HTTP/2.
    pub fn earning<S>(&self, socket: S) -> Watched<S, Earning> {
        let sent = Frames::of_a_client();
        Watched {
            socket,
            watch: Earning { credit: self.clone(), received: Frames::default(), sent },
        }
    }
}

/// What is told of a stream's bytes.
pub(crate) trait Watch: Unpin {
    fn poll_may_read(&mut self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
    fn read(&mut self, bytes: &[u8]);
    fn written(&mut self, _: &[u8]) {}
}

pub(crate) struct Charging {
    credit: Credit,
    pause: Option<Pin<Box<Sleep>>>,
    turn_bytes: usize,
}

impl Watch for Charging {
    fn poll_may_read(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        while self.credit.add(0) <= 0 {
            ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(PAUSE))).as_mut().poll(context));
            self.pause = None;
        }
        Poll::Ready(())
    }

    fn read(&mut self, bytes: &[u8]) {
        self.turn_bytes += bytes.len();
        self.credit.add(-(bytes.len() as isize));
    }
}

pub(crate) struct Earning {
    credit: Credit,
    received: Frames,
    sent: Frames,
}

impl Watch for Earning {
    fn read(&mut self, bytes: &[u8]) {
        let seen = self.received.scan(bytes);
        self.credit.add((seen.body_bytes + seen.framing_bytes) as isize);
    }

    fn written(&mut self, bytes: &[u8]) {
        let seen = self.sent.scan(bytes);
        self.credit.add((REQUEST_BYTES * seen.heads + seen.framing_bytes) as isize);
    }
}

/// Follows the frames of one direction, however they are cut.
#[derive(Default)]
pub(crate) struct Frames {
    head: Vec<u8>,
    /// How much of the present frame is still to come, and whether it is of a body.
    left: usize,
    is_body: bool,
    length: usize,
}

#[derive(Default)]
pub(crate) struct Seen {
    heads: usize,
    body_bytes: usize,
    framing_bytes: usize,
    /// For each answer to a ping, where its kind is in the bytes, unless that came earlier.
    pub pongs: Vec<Option<usize>>,
}

impl Frames {
    pub fn of_a_client() -> Self {
        Self { left: PREFACE_BYTES, ..Self::default() }
    }

    /// The length of the last frame, if it is of a body, and the stream is just at its end.
    pub fn just_ended_body(&self) -> Option<usize> {
        (self.is_body && self.left == 0 && self.head.is_empty()).then_some(self.length)
    }

    pub fn scan(&mut self, mut bytes: &[u8]) -> Seen {
        let (mut seen, all) = (Seen::default(), bytes.len());
        while !bytes.is_empty() {
            let payload = self.left.min(bytes.len());
            self.left -= payload;
            seen.body_bytes += if self.is_body { payload } else { 0 };
            let head = (HEAD_BYTES - self.head.len()).min(bytes.len() - payload);
            self.head.extend_from_slice(&bytes[payload..payload + head]);
            bytes = &bytes[payload + head..];
            if let [a, b, c, kind, flags, _, _, _, _] = self.head[..] {
                self.head.clear();
                (self.left, self.is_body) =
                    (u32::from_be_bytes([0, a, b, c]) as usize, kind == DATA);
                self.length = self.left;
                if kind == PING && flags & ACK != 0 {
                    seen.pongs.push((all - bytes.len()).checked_sub(HEAD_BYTES - 3));
                }
                seen.heads += usize::from(kind == HEADERS);
                seen.framing_bytes +=
                    if self.is_body { FRAMING_BYTES.min(self.left / 8) } else { 0 };
            }
        }
        seen
    }
}

pub(crate) struct Watched<S, W> {
    socket: S,
    watch: W,
}

impl<S: AsyncRead + Unpin, W: Watch> AsyncRead for Watched<S, W> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.watch.poll_may_read(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.watch.read(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, W: Watch> AsyncWrite for Watched<S, W> {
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
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, slices))?;
        let mut left = written;
        for slice in slices {
            let bytes = &slice[..left.min(slice.len())];
            self.watch.written(bytes);
            left -= bytes.len();
        }
        Poll::Ready(Ok(written))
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn frame(kind: u8, length: usize) -> Vec<u8> {
        [&(length as u32).to_be_bytes()[1..], &[kind, 0, 0, 0, 0, 1], &vec![0; length]].concat()
    }

    /// The clock is paused, so it moves only if the connection is made to wait.
    #[tokio::test(start_paused = true)]
    async fn answers_are_never_held_up_however_many_or_long_and_however_they_are_cut() {
        for piece_bytes in [7, 1 << 20] {
            let ((ours, mut theirs), credit) = (tokio::io::duplex(piece_bytes), Credit::new());
            let (mut ours, started) = (credit.earning(credit.charging(ours)), Instant::now());
            let mut exchange = async |request: &[u8], response: &[u8]| {
                let (mut asked, mut heard) = (request.to_vec(), response.to_vec());
                tokio::try_join!(ours.write_all(request), theirs.read_exact(&mut asked)).unwrap();
                tokio::try_join!(theirs.write_all(response), ours.read_exact(&mut heard)).unwrap();
            };
            exchange(&[0; PREFACE_BYTES], &[]).await;
            let short = [frame(HEADERS, 600), frame(DATA, 7), frame(DATA, 0)].concat();
            for _ in 0..1000 {
                exchange(&frame(HEADERS, 40), &short).await;
            }
            exchange(&frame(HEADERS, 40), &frame(DATA, 100).repeat(20_000)).await;
            assert_eq!(started.elapsed(), Duration::ZERO);
        }
    }
}
