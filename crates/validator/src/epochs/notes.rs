//! The notes that wait for this validator's next vertex.

use std::collections::VecDeque;

use tidewater_types::{Digest, Note};

use crate::QueueFull;

/// What one second of vertices carries.
const MAX_QUEUED: usize = 16 * Note::MAX_IN_VERTEX;

#[derive(Default)]
pub(crate) struct Notes {
    /// The decree that it is ready for. Every vertex says so, until the ledger has counted that.
    pub(crate) ready: Option<Digest>,
    /// Each of these goes in one vertex, which may never be ordered.
    queued: VecDeque<Note>,
}

impl Notes {
    pub(crate) fn push(&mut self, note: Note) -> Result<(), QueueFull> {
        (self.queued.len() < MAX_QUEUED).then(|| self.queued.push_back(note)).ok_or(QueueFull)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ready.is_none() && self.queued.is_empty()
    }

    /// The notes of one vertex.
    pub(crate) fn take(&mut self) -> Vec<Note> {
        let (ready, queued) =
            (self.ready.map(Note::Ready), std::iter::from_fn(|| self.queued.pop_front()));
        ready.into_iter().chain(queued).take(Note::MAX_IN_VERTEX).collect()
    }
}
