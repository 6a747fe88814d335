//! A leaky bucket: a model of a line of fixed speed, and of the queue in front of it.

use std::time::{Duration, Instant};

use super::session::{PACKET_BYTES, stride};

/// What UDP, IP and Ethernet add to a packet.
const ENVELOPE_BYTES: usize = 46;

pub(super) struct Pipe {
    mbit: u64,
    empty_at: Instant,
}

impl Pipe {
    pub fn new(mbit: u64, now: Instant) -> Self {
        Self { mbit: mbit.max(1), empty_at: now }
    }

    /// When everything that has been put in will have left.
    pub fn empty_at(&self) -> Instant {
        self.empty_at
    }

    pub fn packets_in(&self, time: Duration) -> usize {
        (time.as_micros() as u64 * self.mbit / 8) as usize / (PACKET_BYTES + ENVELOPE_BYTES)
    }

    /// Queues a burst of packets.
    pub fn put(&mut self, burst: &[u8], now: Instant) {
        let bytes = burst.len() + burst.len().div_ceil(stride(burst)) * ENVELOPE_BYTES;
        let time = Duration::from_nanos(bytes as u64 * 8000 / self.mbit);
        self.empty_at = self.empty_at.max(now) + time;
    }
}
