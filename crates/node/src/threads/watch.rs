//! A watchdog that logs lost peers, stalls and their ends, a frozen disk, a wrong clock and setbacks.
//!
//! It looks at the status once a second, so no peer can make it write more than a line or two in one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_types::{Committee, Height, ValidatorSet};
use tidewater_validator::{Number, PeerStatus, Phase, Status};

use crate::metrics::Signs;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Watch {
    /// A link that is made again at once is not worth a line, and nor is a slow height.
    warn_after: Duration,
    next_look: Instant,
    started: Instant,
    /// When each peer was last seen linked.
    linked_at: BTreeMap<Number, Instant>,
    /// The peers that have been reported lost.
    lost: ValidatorSet,
    phase: Phase,
    height: Height,
    grew_at: Instant,
    /// When the present stall was last reported.
    stall_reported: Option<Instant>,
    clock_reported: Option<Instant>,
    is_disk_reported: bool,
    /// `None` until it is current, since older setbacks are no news.
    setbacks: Option<u64>,
}

impl Watch {
    pub fn new(warn_after: Duration, now: Instant) -> Self {
        Self {
            warn_after,
            next_look: now + BETWEEN_LOOKS,
            started: now,
            linked_at: BTreeMap::new(),
            lost: ValidatorSet::default(),
            phase: Phase::default(),
            height: Height(0),
            grew_at: now,
            stall_reported: None,
            clock_reported: None,
            is_disk_reported: false,
            setbacks: None,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.next_look <= now
    }

    pub fn look(&mut self, status: &Arc<Status>, signs: &Signs, now: Instant) {
        self.next_look = now + BETWEEN_LOOKS;
        signs.look(status, now);
        self.report_disk(signs.disk_wait());
        let is_linked = |peer: &&PeerStatus| peer.connected || peer.validator == status.validator;
        let linked = Vec::from_iter(status.peers.iter().filter(is_linked));
        self.linked_at.extend(linked.iter().map(|peer| (peer.validator, now)));
        let (linked, quorum) = (linked.len(), Committee::of(status.peers.len().max(1)).quorum());

        self.report_links(status, linked, quorum, now);
        if std::mem::replace(&mut self.phase, status.phase) != status.phase {
            tracing::info!(phase = ?status.phase, height = %status.certified_height, "now");
        }
        self.report_stall(status, linked, quorum, now);
        self.report_time(status, now);
    }

    fn report_disk(&mut self, wait: Duration) {
        let is_frozen = wait >= self.warn_after;
        match (std::mem::replace(&mut self.is_disk_reported, is_frozen), is_frozen) {
            (false, true) => tracing::warn!(
                seconds = wait.as_secs(),
                "the disk has not finished a write; see \"A frozen disk\" in docs/operators/recovering.md"
            ),
            (true, false) => tracing::info!("the disk writes again"),
            _ => {}
        }
    }

    fn report_time(&mut self, status: &Status, now: Instant) {
        if let Some(warning) = status.clock_warning()
            && self.clock_reported.is_none_or(|reported| now - reported >= REPEAT_EVERY)
        {
            self.clock_reported = Some(now);
            tracing::warn!("{warning}");
        }
        if status.serves_reads
            && self.setbacks.replace(status.setbacks).is_some_and(|before| before < status.setbacks)
        {
            tracing::warn!(
                setbacks = status.setbacks,
                "the chain's time was set back, which ends every open draft; see \"Clocks\" in docs/operators/running.md"
            );
        }
    }

    fn report_links(&mut self, status: &Status, linked: usize, quorum: usize, now: Instant) {
        let lost: ValidatorSet = (status.peers.iter().map(|peer| peer.validator))
            .filter(|it| now - *self.linked_at.get(it).unwrap_or(&self.started) >= self.warn_after)
            .map(|number| number.0)
            .collect();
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
        } else if status.phase == Phase::Unseated {
            self.grew_at = now;
        } else if now - self.grew_at >= self.warn_after
            && self.stall_reported.is_none_or(|reported| now - reported >= REPEAT_EVERY)
        {
            self.stall_reported = Some(now);
            if let Some(fork) = status.fork {
                return tracing::error!("error[forked]: {fork}");
            }
            if let Some(warning) = status.start_warning() {
                return tracing::warn!("this validator {warning}");
            }
            if status.phase == Phase::Forgotten && status.network_height.0 == 0 {
                return tracing::warn!(
                    linked,
                    quorum,
                    "certifying nothing: this data folder does not show that its key is new, and no \
                     peer has shown a height. If the chain has never begun, see \"A key that is \
                     delivered as a secret\" in docs/operators/starting.md. Otherwise see \"A stalled \
                     chain\" in docs/operators/recovering.md"
                );
            }
            let witness = status.witness_height.map(|height| height.0);
            let Status { phase, round, ordered_height: ordered, network_height: network, .. } =
                status;
            tracing::warn!(
                seconds, %height, %ordered, %network, %round, ?phase, linked, quorum, witness,
                "certifying nothing; see \"A stalled chain\" in docs/operators/recovering.md"
            );
        }
    }
}
