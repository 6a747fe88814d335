//! Congestion control: how many bytes one link may have in flight.
//!
//! A link is quiet for a second or two, and then carries a parcel that should take one trip. So,
//! unlike TCP's, this window is kept while the link is quiet, and a stray loss does not shrink it.
//! It shrinks as CUBIC's does on the two signs of real congestion: several losses together, or a
//! loss while the window is in use and a queue stands on the path.

use std::time::{Duration, Instant};

use super::flight::Sent;
use super::packet::PACKET_BYTES;

/// Twice the usual largest parcel, so that even a link's first takes one trip.
pub(super) const FIRST_WINDOW_BYTES: usize = 128 << 10;
const LEAST_WINDOW_BYTES: usize = 4 * PACKET_BYTES;
const LARGEST_WINDOW_BYTES: usize = 4 << 20;
/// This many packets lost in one round trip are congestion, if they are also 2% of the window.
/// At 0.1% of stray loss, one burst of 64 kB in 50,000 loses so many.
const CONGESTED_PACKETS: usize = 3;
/// For this long after congestion the window grows by a packet a round trip. Then it may double.
const CAUTION: Duration = Duration::from_secs(10);
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(200);
/// Jitter and a busy peer add this much to a round trip without any queue.
const NOISE: Duration = Duration::from_millis(10);

pub(super) struct CongestionWindow {
    bytes: usize,
    shrunk_at: Option<Instant>,
    /// What has arrived towards the next packet of cautious growth.
    earned_bytes: usize,
    losses: Option<Losses>,
}

/// Lost packets that were sent within one round trip.
struct Losses {
    first_sent_at: Instant,
    last_packet: u64,
    packets: usize,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { bytes: FIRST_WINDOW_BYTES, shrunk_at: None, earned_bytes: 0, losses: None }
    }
}

impl CongestionWindow {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn arrived(&mut self, sent: &Sent, now: Instant) {
        if !sent.pressed || self.predates_shrinking(sent) {
            return;
        }
        if self.shrunk_at.is_none_or(|at| now > at + CAUTION) {
            self.bytes += usize::from(sent.bytes);
        } else {
            self.earned_bytes += usize::from(sent.bytes);
            if self.earned_bytes >= self.bytes {
                self.earned_bytes = 0;
                self.bytes += PACKET_BYTES;
            }
        }
        self.bytes = self.bytes.min(LARGEST_WINDOW_BYTES);
    }

    pub fn lost(&mut self, sent: &Sent, round_trip: &RoundTrip, now: Instant) {
        if self.predates_shrinking(sent) {
            return;
        }
        self.losses.take_if(|losses| sent.at > losses.first_sent_at + round_trip.smoothed);
        let first = Losses { first_sent_at: sent.at, last_packet: sent.packet, packets: 1 };
        let losses = self.losses.get_or_insert(first);
        losses.packets += usize::from(sent.packet != losses.last_packet);
        losses.last_packet = sent.packet;

        let several = losses.packets >= CONGESTED_PACKETS.max(self.bytes / PACKET_BYTES / 50);
        if several || (sent.pressed && round_trip.shows_a_queue()) {
            let bytes = LEAST_WINDOW_BYTES.max(self.bytes * 7 / 10);
            *self = Self { bytes, shrunk_at: Some(now), ..Self::default() };
        }
    }

    /// What was sent under the old window says nothing about the new one.
    fn predates_shrinking(&self, sent: &Sent) -> bool {
        self.shrunk_at.is_some_and(|at| sent.at < at)
    }
}

/// The link's round trip, estimated as in RFC 9002, section 5.
pub(super) struct RoundTrip {
    pub least: Option<Duration>,
    latest: Duration,
    smoothed: Duration,
    variation: Duration,
}

impl Default for RoundTrip {
    fn default() -> Self {
        let assumed = ASSUMED_ROUND_TRIP;
        Self { least: None, latest: assumed, smoothed: assumed, variation: assumed / 4 }
    }
}

impl RoundTrip {
    /// Takes the time from a packet to its acknowledgement, which the peer says it `held` back.
    pub fn sample(&mut self, elapsed: Duration, held: Duration) {
        self.latest = elapsed.saturating_sub(held);
        if self.least.is_none() {
            (self.smoothed, self.variation) = (self.latest, self.latest / 2);
        }
        self.least = Some(self.least.map_or(self.latest, |least| least.min(self.latest)));
        self.variation = (3 * self.variation + self.smoothed.abs_diff(self.latest)) / 4;
        self.smoothed = (7 * self.smoothed + self.latest) / 8;
    }

    pub fn least(&self) -> Duration {
        self.least.unwrap_or(ASSUMED_ROUND_TRIP)
    }

    pub fn longest_expected(&self) -> Duration {
        self.smoothed + 4 * self.variation
    }

    /// How long after it was sent a packet that has been overtaken may still be acknowledged.
    pub fn reordering(&self) -> Duration {
        self.smoothed.max(self.latest) * 9 / 8 + Duration::from_millis(1)
    }

    fn shows_a_queue(&self) -> bool {
        self.smoothed > self.least() + NOISE.max(self.least() / 8)
    }
}
