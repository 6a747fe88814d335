//! A watchdog that logs when peers are lost and when the chain stalls, and when that is over.
//!
//! It looks at the status once a second, so no peer can make it write more than a line or two in one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewater_types::{Committee, Height, ValidatorId, ValidatorSet};
use tidewater_validator::{PeerStatus, Phase, Status};

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Watch {
    /// A link that is made again at once is not worth a line, and nor is a slow height.
    warn_after: Duration,
    next_look: Instant,
    /// When each member was last seen linked, or else first seen.
    linked_at: BTreeMap<ValidatorId, Instant>,
    /// The peers that have been reported lost.
    lost: ValidatorSet,
    phase: Phase,
    height: Height,
    grew_at: Instant,
    /// When the present stall was last reported.
    stall_reported: Option<Instant>,
}

impl Watch {
    pub fn new(warn_after: Duration, now: Instant) -> Self {
        Self {
            warn_after,
            next_look: now + BETWEEN_LOOKS,
            linked_at: BTreeMap::new(),
            lost: ValidatorSet::default(),
            phase: Phase::default(),
            height: Height(0),
            grew_at: now,
            stall_reported: None,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.next_look <= now
    }

    pub fn look(&mut self, status: &Status, now: Instant) {
        self.next_look = now + BETWEEN_LOOKS;
        let seen = |peer: &PeerStatus| {
            let before = self.linked_at.get(&peer.validator).filter(|_| !peer.connected);
            (peer.validator, before.copied().unwrap_or(now))
        };
        self.linked_at = status.peers.iter().map(seen).collect();
        let linked = status.peers.iter().filter(|peer| peer.connected).count();
        let quorum = Committee::of(status.peers.len().max(1)).quorum();

        self.report_links(status, linked, quorum, now);
        if std::mem::replace(&mut self.phase, status.phase) != status.phase {
            tracing::info!(phase = ?status.phase, height = %status.certified_height, "now");
        }
        self.report_stall(status, linked, quorum, now);
    }

    fn report_links(&mut self, status: &Status, linked: usize, quorum: usize, now: Instant) {
        let is_lost =
            |(_, linked_at): &(&ValidatorId, &Instant)| now - **linked_at >= self.warn_after;
        let lost: ValidatorSet = self.linked_at.iter().filter(is_lost).map(|(id, _)| *id).collect();
        self.lost = self.lost & status.peers.iter().map(|peer| peer.validator).collect();
        let numbers = |set: ValidatorSet| Vec::from_iter(set.iter().map(|peer| peer.0));
        let (gone, back) = (numbers(lost - self.lost), numbers(self.lost - lost));
        if !gone.is_empty() {
            tracing::warn!(peers = ?gone, linked, quorum, "no link to peers");
        }
        if !back.is_empty() {
            tracing::info!(peers = ?back, linked, quorum, "linked to peers again");
        }
        self.lost = lost;
    }

    fn report_stall(&mut self, status: &Status, linked: usize, quorum: usize, now: Instant) {
        let (seconds, height) = ((now - self.grew_at).as_secs(), status.certified_height);
        if std::mem::replace(&mut self.height, height) != height {
            self.grew_at = now;
            if self.stall_reported.take().is_some() {
                tracing::info!(seconds, %height, "certifying again");
            }
        } else if now - self.grew_at >= self.warn_after
            && !matches!(status.phase, Phase::Joining | Phase::Retired)
            && self.stall_reported.is_none_or(|reported| now - reported >= REPEAT_EVERY)
        {
            self.stall_reported = Some(now);
            let Status { phase, round, ordered_height: ordered, network_height: network, .. } =
                status;
            tracing::warn!(
                seconds, %height, %ordered, %network, %round, ?phase, linked, quorum,
                "certifying nothing; see \"A stalled chain\" in docs/operations.md"
            );
        }
    }
}
