//! Wide-area delay for test networks, added beneath HTTP so that everything pays it: handshakes,
//! flow control, and the news that a connection has broken.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;

/// `socket`, as if its other end were `one_way` further off.
pub async fn delayed(socket: TcpStream, one_way: Duration) -> DuplexStream {
    // The TCP handshake would have taken a round trip.
    sleep(2 * one_way).await;
    let (ours, theirs) = tokio::io::duplex(4 * CHUNK_BYTES);
    tokio::spawn(async move {
        let (from_client, to_client) = tokio::io::split(theirs);
        let (from_socket, to_socket) = socket.into_split();
        tokio::select! {
            () = carry(from_client, to_socket, one_way) => {}
            () = carry(from_socket, to_client, one_way) => {}
        }
    });
    ours
}

/// Copies bytes, each `delay` late, until either side closes.
async fn carry(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, delay: Duration) {
    let (depart, mut arrive) = mpsc::channel::<(Instant, Bytes)>(CHUNKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(CHUNK_BYTES / 4);
            let open = matches!(from.read_buf(&mut buffer).await, Ok(1..));
            // The last chunk is empty, and delays the close.
            let chunk = (Instant::now() + delay, buffer.split().freeze());
            if depart.send(chunk).await.is_err() || !open {
                break;
            }
        }
    };
    let write = async move {
        while let Some((due, chunk)) = arrive.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            if to.write_all(&chunk).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read, write);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_and_the_close_each_arrive_one_delay_late() {
        let (mut sender, from) = tokio::io::duplex(64);
        let (to, mut receiver) = tokio::io::duplex(64);
        tokio::spawn(carry(from, to, Duration::from_millis(50)));
        let start = Instant::now();

        sender.write_u8(1).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        sender.write_u8(2).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        drop(sender);

        for (expected, at_ms) in [(Some(1), 50), (Some(2), 60), (None, 70)] {
            assert_eq!(receiver.read_u8().await.ok(), expected);
            assert_eq!(start.elapsed().as_millis(), at_ms);
        }
    }
}
