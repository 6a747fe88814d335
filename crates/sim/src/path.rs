//! The model of one message's delay from host to host: queueing at the uplink, latency, and packet
//! loss.
//!
//! There is no downlink, and no congestion window unless links [start cold](Links::start_cold). The
//! uplink is the only bottleneck, and it is always used to the full.

use std::time::Duration;

use rand::{Rng, RngExt};
use tidewater_node::DelayProfile;
use tidewater_validator::{Lane, Urgency};

const PACKET_BYTES: usize = 1500;
/// IP, UDP, and the transport's own header and tag.
const HEADER_BYTES: usize = 70;
/// The gap between the copies of a critical message.
const SPACING: Duration = Duration::from_millis(5);
/// A longer message goes once, however critical.
const MAX_COPIED_PACKETS: usize = 4;
/// How long a receiver may sit on an acknowledgement, which its sender must allow for.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);

/// What the network is like in fair weather.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    /// Where the hosts are.
    pub map: Map,
    /// The chance that a packet is lost.
    pub loss: f64,
    /// The most that is added to a message's delay.
    pub jitter: Duration,
    /// The chance that a message of the round lane is delivered twice.
    pub repeats: f64,
    /// What each host can send, to all others together.
    pub uplink_mbit: u64,
    /// How many times a critical message is sent.
    pub copies: u32,
    /// Whether a link takes a handshake to make, and then begins with a small congestion window.
    pub start_cold: bool,
}

/// How far apart hosts are.
#[derive(Clone, Copy, Debug)]
pub enum Map {
    /// They are scattered over a square with a diagonal of this delay, and each message takes up
    /// to a fifth longer than the straight line.
    Square(Duration),
    /// They are in the eight regions of the `world` profile.
    World,
}

impl Links {
    /// The `internet` profile of `docs/reference/lab.md`.
    pub const INTERNET: Self = Self {
        map: Map::World,
        loss: 0.001,
        jitter: Duration::from_millis(4),
        repeats: 0.0,
        uplink_mbit: 1000,
        copies: 3,
        start_cold: false,
    };

    /// The longest that a small message takes if it is not lost.
    pub fn longest_delay(&self) -> Duration {
        let longest = match self.map {
            Map::Square(diagonal) => diagonal + diagonal / 5,
            Map::World => {
                let world = DelayProfile::world();
                let pairs = (0..world.regions()).flat_map(|a| (0..a).map(move |b| (a, b)));
                pairs.map(|(a, b)| world.one_way(a, b)).max().unwrap_or_default()
            }
        };
        longest + self.jitter
    }

    /// How a message of this length is sent.
    pub(super) fn packets(&self, bytes: usize, urgency: Urgency) -> Packets {
        let count = bytes.div_ceil(PACKET_BYTES - HEADER_BYTES).max(1);
        let is_copied = urgency == Urgency::Critical && count <= MAX_COPIED_PACKETS;
        let copies = if is_copied { self.copies } else { 1 };
        // An enclosed message starts in a packet that is going anyway.
        let headers = count - usize::from(urgency == Urgency::Enclosed);
        Packets { count, copies, wire_bytes: (bytes + headers * HEADER_BYTES) * copies as usize }
    }

    /// How much later than they might the last of these packets arrives, for those that are lost.
    pub(super) fn setback(&self, packets: Packets, way: Duration, rng: &mut impl Rng) -> Duration {
        let mut setback = |_| {
            let losses = (0..16).take_while(|_| rng.random_bool(self.loss)).count() as u32;
            match losses.checked_sub(packets.copies) {
                None => SPACING * losses,
                Some(lost_again) => Self::timeout(way) * ((2 << lost_again) - 1),
            }
        };
        (0..packets.count).map(&mut setback).max().unwrap_or_default()
    }

    /// When a packet is given up for lost. It doubles each time.
    pub(super) fn timeout(way: Duration) -> Duration {
        way * 9 / 4 + ACKNOWLEDGEMENT_DELAY
    }
}

/// One message, as it goes on the wire.
#[derive(Clone, Copy)]
pub(super) struct Packets {
    count: usize,
    copies: u32,
    pub wire_bytes: usize,
}

/// A link's congestion window, in slow start. No loss shrinks it.
#[derive(Clone, Copy)]
pub(super) struct SlowStart {
    window_bytes: usize,
}

impl SlowStart {
    pub(super) const NEW: Self = Self { window_bytes: 128 << 10 };

    /// How many round trips a message waits for the window, which doubles with each.
    pub(super) fn round_trips(&mut self, mut bytes: usize) -> u32 {
        let mut round_trips = 0;
        while bytes > self.window_bytes {
            bytes -= self.window_bytes;
            self.window_bytes *= 2;
            round_trips += 1;
        }
        round_trips
    }
}

/// One host's way out. Each lane goes ahead of those after it, and within a lane it is first come.
#[derive(Default)]
pub(super) struct Uplink {
    /// When all that has been queued in each lane will have left.
    drained_at: [Duration; Lane::History as usize + 1],
}

impl Uplink {
    /// When a message that is queued now would begin to leave.
    pub(super) fn free_at(&self, lane: Lane, now: Duration) -> Duration {
        now.max(self.drained_at[lane as usize])
    }

    /// Takes back a message that was queued.
    pub(super) fn unqueue(&mut self, lane: Lane, bytes: usize, mbit: u64) {
        for drained_at in &mut self.drained_at[lane as usize..] {
            *drained_at = drained_at.saturating_sub(time_to_send(bytes, mbit));
        }
    }

    /// Queues a message, and says when its last byte leaves.
    ///
    /// It holds up the later messages of the lanes after it. Those already queued keep their times, so
    /// they may be early by as much as overtakes them, while the rate comes out right.
    pub(super) fn queue(&mut self, lane: Lane, bytes: usize, mbit: u64, now: Duration) -> Duration {
        let rank = lane as usize;
        let takes = time_to_send(bytes, mbit);
        for drained_at in &mut self.drained_at[rank..] {
            *drained_at = now.max(*drained_at) + takes;
        }
        self.drained_at[rank]
    }
}

fn time_to_send(bytes: usize, mbit: u64) -> Duration {
    Duration::from_nanos(bytes as u64 * 8000 / mbit)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const WAY: Duration = Duration::from_millis(100);

    #[test]
    fn parcels_and_history_wait_for_a_vertex_and_never_the_other_way() {
        let mut uplink = Uplink::default();
        let mut queue = |lane, kb: usize| uplink.queue(lane, kb * 1000, 8, Duration::ZERO);
        let lanes = [(Lane::History, 500), (Lane::Parcel, 60), (Lane::Round, 1)];
        assert_eq!(lanes.map(|(lane, kb)| queue(lane, kb).as_millis()), [500, 60, 1]);
        assert_eq!(lanes.map(|(lane, _)| queue(lane, 0).as_millis()), [561, 61, 1]);
    }

    #[test]
    fn a_loss_costs_a_round_trip_unless_the_message_is_critical_and_small() {
        let (links, rng) =
            (Links { loss: 0.01, ..Links::INTERNET }, &mut ChaCha8Rng::seed_from_u64(0));
        let mut late_in_a_thousand = |bytes, urgency| {
            let packets = links.packets(bytes, urgency);
            (0..1000).filter(|_| links.setback(packets, WAY, rng) > 2 * WAY).count()
        };
        assert!((3..20).contains(&late_in_a_thousand(300, Urgency::Now)));
        assert_eq!(late_in_a_thousand(300, Urgency::Critical), 0);
        assert!((300..450).contains(&late_in_a_thousand(64 << 10, Urgency::Critical)));
    }
}
