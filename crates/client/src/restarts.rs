//! When the validators may last have been stopped or started, as a client's connections show.
//!
//! A hand-over stops a quorum. It takes `f + 1` to count here, so that liars who drop their
//! connections cannot make every answer wait for a canvass.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_types::{Committee, Timestamp, ValidatorId};

use crate::sender::now;

pub(crate) struct Restarts {
    most_faulty: usize,
    /// When each validator's connection last ended, or was made again.
    changed_at: Mutex<Vec<Timestamp>>,
    latest: AtomicU64,
}

impl Restarts {
    pub fn new(committee: Committee) -> Self {
        Self {
            most_faulty: committee.max_faulty(),
            changed_at: Mutex::new(committee.members().map(|_| Timestamp(0)).collect()),
            latest: AtomicU64::new(0),
        }
    }

    pub fn note(&self, validator: ValidatorId) {
        let mut changed_at = self.changed_at.lock().expect("no panic under the lock");
        changed_at[validator.index()] = now();
        let mut times = changed_at.clone();
        let (_, nth, _) = times.select_nth_unstable_by(self.most_faulty, |a, b| b.cmp(a));
        self.latest.store(nth.0, Relaxed);
    }

    /// The latest time since which the connections of `f + 1` validators have changed.
    pub fn latest(&self) -> Timestamp {
        Timestamp(self.latest.load(Relaxed))
    }
}
