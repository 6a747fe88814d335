//! Loss detection: which pieces are in flight, and which of them are lost. This follows QUIC (RFC
//! 9002).
//!
//! Only the acknowledgement of a later packet shows a loss. Silence shows none, since a peer is
//! often just busy: it is met with one packet, a probe, whose acknowledgement tells the rest.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::arrivals::ACK_PATIENCE;
use super::mtu::Mtu;
use super::packet::{Ack, Piece, PieceId};
use super::window::{CongestionWindow, RoundTrip};

/// A packet is lost once this many later ones have arrived, or one has and a round trip has passed.
const REORDERING_PACKETS: u64 = 3;
/// A peer reads its sockets every few milliseconds, and so do we.
const HANDLING_TIME: Duration = Duration::from_millis(15);
/// Probes grow rarer up to this, so a link that comes back is in use again within it.
const LONGEST_PROBE_PAUSE: Duration = Duration::from_millis(500);
/// After this many probes with no answer, the path may be dropping them for their size. The next
/// hold only one unit.
const FULL_PROBES: u32 = 1;

/// One piece in one packet.
#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub packet: u64,
    pub at: Instant,
    pub piece: PieceId,
    pub bytes: u16,
    /// The size of its whole packet.
    pub packet_bytes: u16,
    /// Whether half the window was in use. If not, this piece's fate says little about the window.
    pub pressed: bool,
}

pub(super) enum Fate {
    Arrived,
    Lost,
}

#[derive(Default)]
pub(super) struct Flight {
    sent: VecDeque<Sent>,
    bytes: usize,
    /// The latest acknowledgement.
    ack: Ack,
    /// The last packet that asked for a prompt answer, until it or a later one is acknowledged.
    awaited: Option<(u64, Instant)>,
    unanswered_probes: u32,
    /// Packets below this number were sent into an outage, and so tell nothing of the path.
    telling_from: u64,
    /// What has been given up for lost since this was last taken.
    pub lost_bytes: u64,
    pub mtu: Mtu,
    window: CongestionWindow,
    round_trip: RoundTrip,
}

impl Flight {
    pub fn least_round_trip(&self) -> Duration {
        self.round_trip.least()
    }

    pub fn measured_round_trip(&self) -> Option<Duration> {
        self.round_trip.least
    }

    #[cfg(test)]
    pub fn window_bytes(&self) -> usize {
        self.window.bytes()
    }

    pub fn has_capacity(&self) -> bool {
        self.bytes < self.window.bytes()
    }

    /// When the oldest piece that has neither arrived nor been given up for lost was sent.
    pub fn oldest(&self) -> Option<Instant> {
        self.sent.front().map(|sent| sent.at)
    }

    pub fn insert(&mut self, packet: u64, piece: &Piece<'_>, now: Instant) {
        self.bytes += piece.encoded_len();
        let (bytes, pressed) = (piece.encoded_len() as u16, 2 * self.bytes >= self.window.bytes());
        self.sent.push_back(Sent {
            packet,
            at: now,
            piece: piece.id,
            bytes,
            packet_bytes: 0,
            pressed,
        });
    }

    /// Notes the size of the packet whose pieces were just inserted.
    pub fn finish_packet(&mut self, packet: u64, bytes: usize) {
        let pieces = self.sent.iter_mut().rev().take_while(|sent| sent.packet == packet);
        pieces.for_each(|sent| sent.packet_bytes = bytes as u16);
    }

    /// Takes it that an outage has ended, and that `next_packet` is the first to be sent after it.
    pub fn resume(&mut self, next_packet: u64) {
        (self.telling_from, self.window) = (next_packet, CongestionWindow::default());
    }

    pub fn await_prompt_ack(&mut self, packet: u64, now: Instant) {
        self.awaited = Some((packet, now));
    }

    pub fn acknowledge(
        &mut self,
        ack: Ack,
        delay: Duration,
        now: Instant,
        settle: impl FnMut(PieceId, Fate),
    ) {
        if ack.next < self.ack.next || ack == self.ack {
            return;
        }
        if ack.next > self.ack.next {
            self.unanswered_probes = 0;
            self.awaited.take_if(|(packet, _)| *packet < ack.next);
            if let Ok(highest) = self.sent.binary_search_by_key(&ack.next, |sent| sent.packet + 1)
                && ack.next > self.telling_from
            {
                self.round_trip.sample(now - self.sent[highest].at, delay);
            }
        }
        self.ack = ack;
        self.settle(now, settle);
        self.mtu.acknowledge(ack);
    }

    /// When to call [`Flight::expire`].
    pub fn deadline(&self) -> Option<Instant> {
        let oldest = self.sent.front()?;
        if oldest.packet < self.ack.next {
            return Some(oldest.at + self.round_trip.reordering());
        }
        let first_pause = self.round_trip.longest_expected() + HANDLING_TIME;
        let backed_off = first_pause * (1 << self.unanswered_probes.min(8));
        let pause = backed_off.min(LONGEST_PROBE_PAUSE).max(first_pause);
        Some(self.awaited.map_or(oldest.at + ACK_PATIENCE, |(_, at)| at) + pause)
    }

    /// Gives up on pieces that were overtaken long enough ago. If a probe is due, names its piece:
    /// the newest, since nothing that follows it could show its loss.
    pub fn expire(&mut self, now: Instant, settle: impl FnMut(PieceId, Fate)) -> Option<PieceId> {
        self.settle(now, settle);
        self.deadline().filter(|&deadline| deadline <= now)?;
        self.unanswered_probes += 1;
        let most = if self.unanswered_probes > FULL_PROBES { 1 } else { self.mtu.units() };
        self.sent.back().map(|newest| newest.piece.cut_to(most))
    }

    fn settle(&mut self, now: Instant, mut settle: impl FnMut(PieceId, Fate)) {
        let mut undecided = 0;
        while let Some(&sent) = self.sent.get(undecided).filter(|sent| sent.packet < self.ack.next)
        {
            if self.ack.covers(sent.packet) == Some(true) {
                self.window.arrived(&sent, now);
                self.mtu.arrived(&sent);
                settle(sent.piece, Fate::Arrived);
            } else if sent.packet + REORDERING_PACKETS < self.ack.next
                || sent.at + self.round_trip.reordering() <= now
            {
                if sent.packet >= self.telling_from {
                    self.window.lost(&sent, &self.round_trip, now);
                    self.mtu.lost(&sent);
                }
                self.lost_bytes += u64::from(sent.bytes);
                settle(sent.piece, Fate::Lost);
            } else {
                undecided += 1;
                continue;
            }
            self.sent.remove(undecided);
            self.bytes -= usize::from(sent.bytes);
        }
    }
}
