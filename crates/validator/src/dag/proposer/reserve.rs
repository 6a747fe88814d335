//! A token bucket of waiting time, for the last votes on an anchor.
//!
//! Beside liars that abstain a slot needs every honest vote, and every honest certificate. One
//! validator that stops waiting for the slowest machine leaves it undecided for three more rounds.
//! So what quick rounds have not used of their timeouts is kept for that wait.
//!
//! Invariant: over any number of rounds, it lengthens the waits by at most one timeout more than
//! those rounds have left unused. See `journal/decisions/741-a-reserve-for-the-last-votes.md`.

use std::time::Duration;

#[derive(Default)]
pub(super) struct Reserve {
    saved: Duration,
    /// Whether the anchor that our next vertex votes for came promptly, and the same for our last.
    is_prompt: bool,
    was_prompt: bool,
}

impl Reserve {
    /// By how long the wait for votes may outlast the timeout.
    ///
    /// An anchor that came at the last moment may have missed some honest validators. The votes
    /// that seem to be on their way are then liars', so it earns nothing.
    pub(super) fn for_votes(&self) -> Duration {
        if self.was_prompt { self.saved } else { Duration::ZERO }
    }

    /// Takes it that the anchor may be cited, `after` so long of the round's `timeout`.
    pub(super) fn has_anchor(&mut self, after: Duration, timeout: Duration) {
        self.is_prompt |= after <= timeout * 3 / 4;
    }

    /// Takes our proposal, which came so long `after` the one before.
    pub(super) fn proposed(&mut self, after: Duration, timeout: Duration) {
        self.saved = (self.saved + timeout).saturating_sub(after).min(timeout);
        self.was_prompt = std::mem::take(&mut self.is_prompt);
    }
}
