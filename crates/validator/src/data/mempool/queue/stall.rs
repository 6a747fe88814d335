//! Noticing that accepted batches are not being ordered, whatever the cause.
//!
//! A batch is *stalled* for as long as it waits while none of this queue's batches is ordered, and
//! none of its own venue's, by any carrier. So a venue cannot stall its own batches, to make
//! validators look unhealthy:
//!
//! - If it floods, the rate limiter holds it back only while its other batches are being ordered.
//! - A standby's batch is meant to wait, so it does not count.
//! - A batch that has expired or lost its nonces leaves the queue, and its wait ends with it.
//!
//! Times here are real ones. The standbys' clock stops in a stall.

use std::time::Duration;

use tidewater_types::Batch;

use super::{Line, Queue};

impl Queue {
    /// Begins the wait of a batch that was just submitted, unless it has begun or does not count.
    pub(crate) fn begin_wait(&mut self, batch: &Batch, now: Duration) {
        let entry = self.entry(batch).filter(|it| !it.stage.is_standby());
        if let Some(entry) = entry {
            entry.waits_since.get_or_insert(now);
        }
    }

    /// Takes a batch that has been ordered, whoever carried it.
    pub(crate) fn ordered(&mut self, batch: &Batch, now: Duration) {
        if let Some(line) = self.lines.get_mut(&batch.terms().venue) {
            line.ordered_at = now;
        }
        if self.by_digest.contains_key(&batch.digest()) {
            self.ordered_at = now;
            self.remove(batch);
        }
    }

    /// The longest that any batch has been stalled.
    pub(crate) fn stalled_for(&self, now: Duration) -> Duration {
        let stalled_since = |line: &Line| {
            let oldest = line.entries.values().filter_map(|entry| entry.waits_since).min()?;
            Some(oldest.max(line.ordered_at).max(self.ordered_at))
        };
        let since = self.lines.values().filter_map(stalled_since).min();
        since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }
}
