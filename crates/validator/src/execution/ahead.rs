//! Executing a height one round before it is committed, so that its header is ready to sign.
//!
//! Invariant: while a guess stands, only the state is ahead. The header is the last committed
//! one, and nothing is reported. Whatever else would use the state takes the guess back first.

use bytes::Bytes;
use tidewater_ledger::Undo;
use tidewater_types::{Batch, Timestamp};

use super::{Computed, Execution};
use crate::Halt;

/// A height that the state has run, and that is not yet committed.
pub(super) struct Guess {
    computed: Computed,
    undo: Undo,
}

impl Execution {
    pub(super) fn run_ahead(
        &mut self,
        timestamp: Timestamp,
        batches: Vec<Batch>,
        resume: Bytes,
    ) -> Result<(), Halt> {
        self.settle()?;
        let undo = self.state.prepare_undo(&batches);
        self.guess = Some(Guess { computed: self.execute(timestamp, batches, resume), undo });
        Ok(())
    }

    /// The guess's result, if it had all the inputs of the committed height.
    pub(super) fn confirm(
        &mut self,
        timestamp: Timestamp,
        batches: &[Batch],
        resume: &Bytes,
    ) -> Option<Computed> {
        let is_right = |Guess { computed, .. }: &mut Guess| {
            computed.header.timestamp == timestamp
                && computed.resume == resume
                && computed.batches == batches
        };
        self.guess.take_if(is_right).map(|guess| guess.computed)
    }

    /// Returns the state to the last committed height. Settling then checks it against that header.
    pub(super) fn take_back(&mut self) {
        if let Some(Guess { computed, undo }) = self.guess.take() {
            self.state.undo(undo, &computed.batches, &computed.executed);
            self.settled = false;
        }
    }
}
