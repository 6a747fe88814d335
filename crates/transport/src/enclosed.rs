//! Piggybacking: small broadcasts that are not urgent wait here, so that they share the packets of
//! the next vertex.

use std::time::Instant;

use bytes::Bytes;
use tidewater_types::ValidatorSet;

#[derive(Default)]
pub(super) struct Enclosed {
    /// Each with those whom it is for.
    messages: Vec<(ValidatorSet, Bytes)>,
    /// When they must leave by themselves.
    due: Option<Instant>,
}

impl Enclosed {
    /// Holds a message until `latest`, at the longest.
    pub fn push(&mut self, to: ValidatorSet, message: Bytes, latest: Instant) {
        self.messages.push((to, message));
        self.due.get_or_insert(latest);
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn take(&mut self) -> Vec<(ValidatorSet, Bytes)> {
        std::mem::take(self).messages
    }
}
