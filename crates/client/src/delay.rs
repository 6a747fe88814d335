//! A wide-area path for test networks, added beneath HTTP so that everything pays for it:
//! handshakes, flow control, and the news that a connection has broken.
//!
//! Dropping a real TCP packet needs root. So with [`Packets`] this works out when Linux's TCP would
//! have delivered each byte, with its cold windows and its retransmissions, and holds it until then.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;
/// What a packet of 1,500 bytes carries.
const SEGMENT_BYTES: usize = 1448;
const FIRST_WINDOW: f64 = 10.0;
/// Linux's retransmission timeout is about a round trip more than this.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// How far off to make the other end of a socket seem.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Distance {
    /// The delay in each direction.
    pub one_way: Duration,
    /// Without this, any number of bytes takes just that long.
    pub packets: Option<Packets>,
}

/// How packets of 1,500 bytes fare in each direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Packets {
    /// The most that is added at random to the delay.
    pub jitter: Duration,
    /// How many in a hundred are lost, from 0 to 100.
    pub loss_percent: f64,
}

/// `socket`, as if its other end were further off.
pub async fn delayed(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    distance: Distance,
) -> DuplexStream {
    // The TCP handshake would have taken a round trip.
    sleep(2 * distance.one_way).await;
    let (ours, theirs) = tokio::io::duplex(4 * CHUNK_BYTES);
    tokio::spawn(async move {
        let (from_client, to_client) = tokio::io::split(theirs);
        let (from_socket, to_socket) = tokio::io::split(socket);
        tokio::select! {
            () = carry(from_client, to_socket, distance) => {}
            () = carry(from_socket, to_client, distance) => {}
        }
    });
    ours
}

/// Copies bytes, each as late as `distance` makes it, until either side closes.
async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    distance: Distance,
) {
    let (depart, mut arrive) = mpsc::channel::<(Instant, Bytes)>(CHUNKS_IN_FLIGHT);
    let read = async move {
        let (mut buffer, mut tcp) = (BytesMut::new(), Tcp::new(distance, Instant::now()));
        loop {
            buffer.reserve(CHUNK_BYTES / 4);
            let open = matches!(from.read_buf(&mut buffer).await, Ok(1..));
            // The last chunk is empty, and delays the close.
            for (due, len) in tcp.send(buffer.len(), Instant::now()) {
                if depart.send((due, buffer.split_to(len).freeze())).await.is_err() {
                    return;
                }
            }
            if !open {
                return;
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

/// One direction of a connection. Windows are counted in segments.
struct Tcp {
    distance: Distance,
    window: f64,
    /// Below this the window doubles each round trip, and above it grows by one.
    threshold: f64,
    /// When each segment in flight will be acknowledged, and whether that widens the window.
    flight: VecDeque<(Instant, bool)>,
    last_departure: Instant,
}

impl Tcp {
    fn new(distance: Distance, now: Instant) -> Self {
        let flight = VecDeque::new();
        Self { distance, window: FIRST_WINDOW, threshold: f64::MAX, flight, last_departure: now }
    }

    /// Cuts `len` bytes into runs that arrive together, and says when each does.
    fn send(&mut self, len: usize, now: Instant) -> Vec<(Instant, usize)> {
        let Distance { one_way, packets } = self.distance;
        let Some(packets) = packets.filter(|_| len > 0) else { return vec![(now + one_way, len)] };
        self.cool(now);
        let delay = one_way + packets.jitter.mul_f64(rand::random());
        let mut runs = Vec::<(Instant, usize)>::new();
        for start in (0..len).step_by(SEGMENT_BYTES) {
            let (bytes, is_last) = (SEGMENT_BYTES.min(len - start), start + SEGMENT_BYTES >= len);
            let mut due = self.depart(now) + delay;
            if rand::random_bool(packets.loss_percent / 100.0) {
                // Later segments show a loss in a round trip. For the last, a probe goes after two.
                due += (delay + one_way) * if is_last { 2 } else { 1 };
                self.threshold = (0.7 * self.window).max(2.0);
                self.window = self.threshold;
            }
            match runs.last_mut() {
                Some((earlier, run)) if *earlier >= due => *run += bytes,
                _ => runs.push((due, bytes)),
            }
        }
        runs
    }

    /// Halves the window for each timeout of quiet: `tcp_slow_start_after_idle`, on by default.
    fn cool(&mut self, now: Instant) {
        self.acknowledge(now);
        let timeout = 2 * self.distance.one_way + LEAST_TIMEOUT;
        let timeouts = (now - self.last_departure).div_duration_f64(timeout).floor();
        if timeouts > 0.0 {
            self.threshold = self.threshold.max(0.75 * self.window);
            self.window = (self.window / timeouts.exp2()).max(FIRST_WINDOW.min(self.window));
        }
    }

    /// When the window lets the next segment leave.
    fn depart(&mut self, now: Instant) -> Instant {
        let mut at = now.max(self.last_departure);
        while self.flight.len() as f64 >= self.window {
            at = at.max(self.flight[0].0);
            self.acknowledge(at);
        }
        self.flight.push_back((at + 2 * self.distance.one_way, false));
        if self.flight.len() as f64 >= self.window {
            self.flight.iter_mut().rev().take_while(|sent| !sent.1).for_each(|sent| sent.1 = true);
        }
        self.last_departure = at;
        at
    }

    fn acknowledge(&mut self, now: Instant) {
        while let Some((_, widens)) = self.flight.pop_front_if(|(at, _)| *at <= now) {
            if widens {
                self.window += if self.window < self.threshold { 1.0 } else { 1.0 / self.window };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_WAY: Duration = Duration::from_millis(50);

    fn tcp(loss_percent: f64, now: Instant) -> Tcp {
        let packets = Some(Packets { jitter: Duration::ZERO, loss_percent });
        Tcp::new(Distance { one_way: ONE_WAY, packets }, now)
    }

    /// After how many milliseconds how many segments arrive.
    fn arrivals(tcp: &mut Tcp, segments: usize, now: Instant) -> Vec<(u128, usize)> {
        let runs = tcp.send(segments * SEGMENT_BYTES, now).into_iter();
        runs.map(|(due, len)| ((due - now).as_millis(), len / SEGMENT_BYTES)).collect()
    }

    #[test]
    fn a_window_starts_cold_and_is_cold_again_after_a_pause() {
        let start = Instant::now();
        let mut tcp = tcp(0.0, start);
        assert_eq!(arrivals(&mut tcp, 45, start), [(50, 10), (150, 20), (250, 15)]);
        assert_eq!(arrivals(&mut tcp, 30, start + 7 * ONE_WAY), [(50, 30)]);
        assert_eq!(arrivals(&mut tcp, 30, start + 60 * ONE_WAY), [(50, 10), (150, 20)]);
    }

    #[test]
    fn a_lost_segment_costs_a_round_trip_and_the_last_one_two() {
        let start = Instant::now();
        assert_eq!(arrivals(&mut tcp(100.0, start), 2, start), [(150, 1), (250, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_and_the_close_each_arrive_one_delay_late() {
        let (mut sender, from) = tokio::io::duplex(64);
        let (to, mut receiver) = tokio::io::duplex(64);
        tokio::spawn(carry(from, to, Distance { one_way: ONE_WAY, packets: None }));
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
