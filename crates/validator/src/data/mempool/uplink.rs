//! Pacing: a token bucket that keeps a carrier's parcels within the speed of its uplink.
//!
//! Whatever a carrier sends beyond that speed waits in the links' buffers, where there is no fair
//! queueing and nothing can be taken back. Such parcels are late, so standbys copy them, peers fetch
//! them, and they lapse. Without pacing, seven overloaded validators committed a twentieth of what
//! their uplinks could carry. So the excess stays in the queue.

use std::time::Duration;

use crate::{Budget, Config};

/// Parcels get this much of the uplink. The rest is for packets' headers, vertices, and answers to
/// fetches.
const SHARE_PERCENT: u64 = 70;

pub(crate) struct Uplink {
    budget: Budget,
    burst: Duration,
}

impl Uplink {
    pub(crate) fn new(config: &Config) -> Self {
        let peers = (config.chain.committee().size() as u64 - 1).max(1);
        let per_s = (config.tuning.uplink_mbit * 125_000 * SHARE_PERCENT / 100 / peers) as usize;
        let burst = config.tuning.uplink_burst;
        Self { budget: Budget::new(per_s, per_s * burst.as_millis() as usize / 1000), burst }
    }

    /// The bytes past which a parcel takes no more batches.
    pub(crate) fn capacity(&self, now: Duration) -> usize {
        self.budget.left(now)
    }

    /// If there is no capacity, how long until there is enough to be worth a parcel.
    pub(crate) fn wait(&self, now: Duration) -> Option<Duration> {
        (self.capacity(now) == 0).then(|| self.budget.wait(now) + self.burst / 2)
    }

    pub(crate) fn sent(&mut self, bytes: usize, now: Duration) {
        self.budget.spend(bytes, now);
    }
}
