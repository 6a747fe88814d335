//! What the log's and the ordering thread leave where it can be read while they hang.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tidewater_api::Vitals;
use tidewater_validator::Status;

use super::attendance::Attendance;

#[derive(Default)]
pub(crate) struct Signs {
    /// When the log's thread began the work that it has not finished.
    writing_since: Mutex<Option<Instant>>,
    /// The ordering thread's status at its last look, and when that was.
    seen: Mutex<Option<(Instant, Arc<Status>)>>,
    attendance: Mutex<Attendance>,
}

/// Stands for a write or a sync that is under way.
pub(crate) struct Writing<'a>(&'a Signs);

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        *lock(&self.0.writing_since) = None;
    }
}

impl Signs {
    pub fn writing(&self) -> Writing<'_> {
        *lock(&self.writing_since) = Some(Instant::now());
        Writing(self)
    }

    pub fn disk_wait(&self) -> Duration {
        lock(&self.writing_since).map(|since| since.elapsed()).unwrap_or_default()
    }

    /// The ordering thread calls this once a second.
    pub fn look(&self, status: &Arc<Status>, now: Instant) {
        let before = lock(&self.seen).replace((now, status.clone()));
        let missed = before.map_or(0, |(then, _)| (now - then).as_secs().saturating_sub(1));
        lock(&self.attendance).look(status, missed as usize);
    }

    pub fn read(&self) -> Vitals {
        Vitals {
            disk_wait: self.disk_wait(),
            last_status: lock(&self.seen).clone(),
            attendance: lock(&self.attendance).percentages(),
        }
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
