//! A socket whose other end is probed from each write until the next read.
//!
//! A handshake or a request that awaits its answer sends nothing, so it would not learn that the
//! validator's machine has been reset. Kernels answer TCP's keep-alives however busy or paused a
//! program is. So they tell a dead socket from a slow one in seconds, and cause no dial while CPU is
//! short. They are not always on, since a validator may have thousands of idle callers.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// After so many with no answer, the socket fails.
const PROBES: u32 = 4;

pub(crate) struct Probed {
    socket: TcpStream,
    is_probing: bool,
}

impl Probed {
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&socket).set_tcp_keepalive(&probes.with_retries(PROBES))?;
        Ok(Self { socket, is_probing: true })
    }

    fn probe(&mut self, is_wanted: bool) {
        if std::mem::replace(&mut self.is_probing, is_wanted) != is_wanted {
            // It fails only on a socket that has failed, which its next read or write reports.
            _ = SockRef::from(&self.socket).set_keepalive(is_wanted);
        }
    }
}

impl AsyncRead for Probed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.probe(false);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Probed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.probe(true);
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.probe(true);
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockFilter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;
    use crate::dialler::DEAD_AFTER;

    /// A socket that has been answered once, and whose next request has come to the other end.
    async fn greeted() -> (Probed, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut ours, mut theirs) =
            (Probed::new(ours).unwrap(), listener.accept().await.unwrap().0);
        theirs.write_u8(0).await.unwrap();
        ours.read_u8().await.unwrap();
        ours.write_u8(1).await.unwrap();
        theirs.read_u8().await.unwrap();
        SockRef::from(&theirs).set_tcp_quickack(true).unwrap();
        (ours, theirs)
    }

    #[tokio::test]
    async fn a_request_fails_if_the_machine_is_gone_and_goes_on_if_the_program_is_only_slow() {
        let ((mut slow, mut paused), (mut lost, gone)) = (greeted().await, greeted().await);
        // The filter is `ret 0`, so this end's kernel hears no more.
        SockRef::from(&gone).attach_filter(&[SockFilter::new(6, 0, 0, 0)]).unwrap();
        timeout(DEAD_AFTER, lost.read_u8()).await.expect("it went unnoticed").unwrap_err();

        paused.write_u8(2).await.unwrap();
        assert_eq!(slow.read_u8().await.unwrap(), 2);
        assert!(!SockRef::from(&slow.socket).keepalive().unwrap());
    }
}
