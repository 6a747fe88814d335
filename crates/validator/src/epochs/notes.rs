//! The notes that wait for this validator's next vertex.

use tidewater_types::{Digest, Note};

use crate::questions::Questions;

#[derive(Default)]
pub(crate) struct Notes {
    /// The decree that it is ready for. Every vertex says so, until the ledger has counted that.
    pub(crate) ready: Option<Digest>,
    /// Each of these goes in one vertex, which may never be ordered.
    pub(crate) questions: Questions,
}

impl Notes {
    pub(crate) fn is_empty(&self) -> bool {
        self.ready.is_none() && self.questions.is_empty()
    }

    /// The notes of one vertex.
    pub(crate) fn take(&mut self) -> Vec<Note> {
        let (ready, queued) = (
            self.ready.map(Note::Ready),
            std::iter::from_fn(|| self.questions.pop().map(Note::Question)),
        );
        ready.into_iter().chain(queued).take(Note::MAX_IN_VERTEX).collect()
    }
}
