//! When a venue's calls last got somewhere, so that no time limit ends one that is making progress.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use tidewater_types::Height;

use super::Venue;

/// How some calls are getting on. See [`Venue::progress`].
#[derive(Debug, Default)]
pub struct Progress(Mutex<Option<Instant>>);

impl Progress {
    /// When a call last got one of the receipts, heights or accounts that it waits for in turn.
    ///
    /// Near liars can delay each of a thousand, and a call that is dropped begins again with the first.
    /// So count any time limit from this, or a large cycle may meet it at every try.
    pub fn fetched_at(&self) -> Option<Instant> {
        *self.0.lock().expect("no panic under the lock")
    }

    pub(crate) fn note(&self) {
        *self.0.lock().expect("no panic under the lock") = Some(Instant::now());
    }
}

impl Venue {
    /// Watches the calls for one id, for as long as the value is kept.
    pub fn progress(&self, id: u64) -> Arc<Progress> {
        self.0.progress.0.get(id)
    }

    /// The [`Progress::fetched_at`] of all ids together.
    pub fn fetched_at(&self) -> Option<Instant> {
        self.0.progress.1.fetched_at()
    }

    /// The latest height at which a draft was seen to be still open. Waiting for its other signers
    /// is progress towards its deadline, while the chain goes on.
    pub fn watched_height(&self) -> Height {
        Height(self.0.watched_height.load(Relaxed))
    }

    pub(super) fn note_watched(&self, height: Height) {
        self.0.watched_height.fetch_max(height.0, Relaxed);
    }

    pub(super) fn watchers(&self, id: u64) -> Vec<Arc<Progress>> {
        vec![self.progress(id), self.0.progress.1.clone()]
    }

    pub(super) fn note_fetched(&self, id: u64) {
        self.watchers(id).iter().for_each(|progress| progress.note());
    }

    /// For work that is done under no id.
    pub(super) fn note_progress_of_all(&self) {
        let (ById(by_id), all) = &self.0.progress;
        let watched = by_id.lock().expect("no panic under the lock");
        watched.values().filter_map(Weak::upgrade).for_each(|progress| progress.note());
        all.note();
    }
}

/// A value for each id, which lasts while somebody holds it.
#[derive(Default)]
pub(super) struct ById<T>(Mutex<HashMap<u64, Weak<T>>>);

impl<T: Default> ById<T> {
    pub fn get(&self, id: u64) -> Arc<T> {
        let mut values = self.0.lock().expect("no panic under the lock");
        // Only when the table is full, or `n` calls at once would take `n` squared steps.
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
            let held = values.len();
            values.reserve(held);
        }
        let value = values.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        values.insert(id, Arc::downgrade(&value));
        value
    }
}
