//! The time of a run, which counts from the start of its trace.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tidewater_types::Timestamp;

/// A run's clock. Machines agree on its start by the wall clock, and then each counts steadily.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start: Timestamp,
    read_at: Instant,
    read_ms: f64,
}

impl RunClock {
    /// The clock of a run that starts, or started, at `start`.
    pub fn starting_at(start: Timestamp) -> Self {
        let read_ms = since_epoch().as_secs_f64() * 1000.0 - start.0 as f64;
        Self { start, read_at: Instant::now(), read_ms }
    }

    /// The wall clock's time at `at_ms`.
    pub fn timestamp(&self, at_ms: u64) -> Timestamp {
        self.start + at_ms
    }

    /// The run's time at a time of the wall clock.
    pub fn ms_of(&self, timestamp: Timestamp) -> f64 {
        timestamp.0 as f64 - self.start.0 as f64
    }

    /// The run's time now, which is negative before the start.
    pub fn now_ms(&self) -> f64 {
        self.ms_at(Instant::now())
    }

    /// The run's time at an instant since this clock was made.
    pub fn ms_at(&self, instant: Instant) -> f64 {
        self.read_ms + (instant - self.read_at).as_secs_f64() * 1000.0
    }

    /// How long it is until `at_ms`, or zero if that has passed.
    pub fn until(&self, at_ms: u64) -> Duration {
        Duration::from_secs_f64((at_ms as f64 - self.now_ms()).max(0.0) / 1000.0)
    }

    /// Waits until `at_ms`.
    pub async fn reach(&self, at_ms: u64) {
        tokio::time::sleep(self.until(at_ms)).await;
    }
}

fn since_epoch() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
