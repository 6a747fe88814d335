//! What every part of the validator has to work with during one step.

use std::time::Duration;

use tidewater_types::ValidatorId;

use crate::outbox::Outbox;
use crate::peers::{Fault, Peers};

pub(crate) struct Context {
    /// The time of this step, as in [`crate::Now::elapsed`].
    pub(crate) now: Duration,
    pub(crate) peers: Peers,
    pub(crate) outbox: Outbox,
}

impl Context {
    /// Reports that `peer` sent an invalid message, which `what` describes. The peer is ignored and
    /// accused for a while.
    pub(crate) fn nonsense(&mut self, peer: ValidatorId, what: &'static str) {
        tracing::debug!(seat = %peer, "a validator {what}");
        self.peers.report(peer, Fault::Nonsense, self.now);
    }
}
