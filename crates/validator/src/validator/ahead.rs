//! Handing execution the next height as soon as the votes show what it will be.

use bytes::Bytes;
use tidewater_consensus::Commit;
use tidewater_types::Height;

use super::Validator;
use crate::execution::Task;

/// The last prediction. There is at most one for each height, which bounds execution's queue.
#[derive(Default)]
pub(super) struct Foresight {
    height: Height,
    resume: Bytes,
    pub(super) right: u64,
    pub(super) wrong: u64,
}

impl Foresight {
    /// Keeps the score. Execution judges for itself whether its guess was right.
    pub(super) fn count(&mut self, commit: &Commit) {
        if commit.height == self.height {
            self.right += u64::from(commit.resume == self.resume);
            self.wrong += u64::from(commit.resume != self.resume);
        }
    }
}

impl Validator {
    pub(super) fn look_ahead(&mut self) {
        if self.foresight.height <= self.orderer.height()
            && !self.is_congested()
            && let Some(commit) = self.orderer.predict(&self.intake.graph)
        {
            let Commit { height, timestamp, batches, resume, .. } = commit;
            (self.foresight.height, self.foresight.resume) = (height, resume.clone());
            // An empty height takes less time than waking the thread for it.
            if !batches.is_empty() {
                self.outbox.execute(Task::RunAhead { timestamp, batches, resume });
            }
        }
    }
}
