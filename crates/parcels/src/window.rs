//! A venue's congestion window and retransmission timeout, much as in TCP.

use std::time::Duration;

use crate::Limits;

/// The window holds what the uplink carries in this long.
const SPAN: Duration = Duration::from_secs(2);
/// An answer that is this much slower than usual narrows it.
const QUEUEING: Duration = Duration::from_millis(400);
/// Any answer opens the window this far. A change of leader times every venue out, and its next
/// cycle would otherwise take two trips.
const REOPENED_BYTES: usize = 1200 << 10;
/// A cycle begins with at most this, unless earlier ones have needed more. Links keep their order, so
/// whatever one venue sends beyond their speed stands ahead of everyone's later pieces.
const FIRST_BYTES: usize = 2 << 20;
const LEAST_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) struct Window {
    /// One stripe, and the eighth that it may not take.
    narrowest: usize,
    /// What the chain's answers allow.
    allowed: usize,
    /// Decaying sums of the stripes' bytes that were uploaded, and of how long their pieces took.
    uploaded: usize,
    upload_took: Duration,
    /// The smoothed time from a stripe's last byte to its answer.
    answer_time: Duration,
    /// The same for stripes that had no other ahead of them.
    unloaded_time: Duration,
}

impl Window {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            narrowest: limits.stripe_bytes * 8 / 7,
            allowed: FIRST_BYTES,
            uploaded: 0,
            upload_took: Duration::ZERO,
            answer_time: LEAST_TIMEOUT,
            unloaded_time: LEAST_TIMEOUT,
        }
    }

    /// How many bytes of stripes may be under way.
    pub(crate) fn bytes(&self) -> usize {
        let took = self.upload_took.max(Duration::from_micros(1));
        let carried = self.uploaded as f64 * SPAN.div_duration_f64(took);
        // Stripes go whole, so without one to spare a thin uplink would stand idle.
        self.allowed.min(self.narrowest.saturating_add(carried as usize))
    }

    /// How long a parcel may go without progress, after so many timeouts in a row.
    pub(crate) fn timeout(&self, timeouts: u32) -> Duration {
        let first = (self.answer_time * 3 / 2).max(LEAST_TIMEOUT);
        (first * (1 << timeouts.min(3))).min(LONGEST_TIMEOUT)
    }

    pub(crate) fn uploaded(&mut self, bytes: usize, took: Duration) {
        self.uploaded = self.uploaded - self.uploaded / 8 + bytes;
        self.upload_took = self.upload_took - self.upload_took / 8 + took;
    }

    /// Takes the answer of a stripe that left behind so many unanswered bytes. As in FAST TCP, the
    /// window moves to what would have made that answer [`QUEUEING`] slower than usual.
    pub(crate) fn answered(&mut self, bytes: usize, behind: usize, took: Duration) {
        self.answer_time = (self.answer_time * 3 + took) / 4;
        if behind == 0 {
            self.unloaded_time = (self.unloaded_time + took) / 2;
        }
        let aim = self.unloaded_time + QUEUEING;
        let fits = (((behind + bytes) * 8 / 7) as f64 * aim.div_duration_f64(took)) as usize;
        let allowed = if took <= aim { self.allowed.max(fits) } else { self.allowed.min(fits) };
        self.allowed = allowed.clamp(REOPENED_BYTES, Limits::PARCEL_BYTES);
    }

    pub(crate) fn timed_out(&mut self) {
        self.allowed = self.narrowest;
    }
}
