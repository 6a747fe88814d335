//! Path MTU discovery in the packetization layer, after RFC 8899: how large a packet this link's
//! path carries in our direction. It believes only acknowledgements, and never ICMP.
//!
//! There are four sizes, so a *search* tries them all at once, with one padded packet of each. The
//! largest that is acknowledged is the link's size. A link starts at the largest, and searches
//! when large packets go on being lost while none as large arrives, or from time to time while it
//! is below the largest.
//!
//! Stray loss can make a search choose too small a size. That costs some overhead until the next
//! search, and no message, so nothing is tried twice.

use std::time::{Duration, Instant};

use super::flight::Sent;
use super::packet::{Ack, MAX_PIECE_UNITS, packet_bytes};

/// So many packets must be lost, with none as large arriving meanwhile, for a search.
const SUSPECT_LOSSES: u32 = 3;
/// A peer that claims to lose everything gets no more searches than one in this time.
const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// How soon a path that has widened is used in full again.
const WIDEN_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Mtu {
    /// How many units of a message a packet holds.
    units: u16,
    losses: Option<Losses>,
    searched_at: Option<Instant>,
    /// The numbers of the current search's packets that have been sent, largest packet first.
    search: Option<Vec<u64>>,
}

/// Packets that were lost since one as large as the smallest of them last arrived.
struct Losses {
    smallest_bytes: u16,
    last_packet: u64,
    packets: u32,
}

impl Default for Mtu {
    fn default() -> Self {
        Self { units: MAX_PIECE_UNITS, losses: None, searched_at: None, search: None }
    }
}

impl Mtu {
    pub fn units(&self) -> u16 {
        self.units
    }

    pub fn arrived(&mut self, sent: &Sent) {
        self.losses.take_if(|losses| sent.packet_bytes >= losses.smallest_bytes);
    }

    pub fn lost(&mut self, sent: &Sent) {
        let bytes = sent.packet_bytes;
        // No smaller size could cure the loss of the smallest, and a larger one is already given up.
        if !(packet_bytes(1) + 1..=packet_bytes(self.units)).contains(&bytes.into()) {
            return;
        }
        let first = Losses { smallest_bytes: bytes, last_packet: sent.packet, packets: 1 };
        let losses = self.losses.get_or_insert(first);
        losses.packets += u32::from(sent.packet != losses.last_packet);
        losses.last_packet = sent.packet;
        losses.smallest_bytes = losses.smallest_bytes.min(bytes);
    }

    /// Begins a search if there is reason to. It is called for each packet that arrives, so a
    /// link that is down does not search.
    pub fn consider_search(&mut self, now: Instant) {
        let has_waited = |pause| self.searched_at.is_none_or(|at| now >= at + pause);
        let is_suspect = self.losses.as_ref().is_some_and(|lost| lost.packets >= SUSPECT_LOSSES);
        let may_widen = self.units < MAX_PIECE_UNITS && has_waited(WIDEN_AFTER);
        if self.search.is_none() && (may_widen || is_suspect && has_waited(LEAST_PAUSE)) {
            (self.search, self.searched_at) = (Some(Vec::new()), Some(now));
        }
    }

    /// The size of the padded packet that the search wants sent next, if any.
    pub fn next_trial_bytes(&self) -> Option<usize> {
        let units = MAX_PIECE_UNITS - self.search.as_ref()?.len() as u16;
        (units > 0).then(|| packet_bytes(units))
    }

    /// Notes the number that the packet of [`Mtu::next_trial_bytes`] was given.
    pub fn sent_trial(&mut self, packet: u64) {
        self.search.as_mut().expect("a search asked for it").push(packet);
    }

    /// Ends the search once `ack` tells of all its packets. If none arrived, the size stays.
    pub fn acknowledge(&mut self, ack: Ack) {
        let is_over = |trials: &mut Vec<u64>| {
            trials.get(usize::from(MAX_PIECE_UNITS) - 1).is_some_and(|&last| last < ack.next)
        };
        let Some(trials) = self.search.take_if(is_over) else { return };
        if let Some(lost) = trials.iter().position(|&packet| ack.covers(packet) == Some(true)) {
            (self.units, self.losses) = (MAX_PIECE_UNITS - lost as u16, None);
        }
    }
}
