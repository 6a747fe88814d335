//! What a suspended key, its read keys, and a revoked read key may still read.
//!
//! A suspended key keeps what it needs to learn what became of its own ids: its receipts, the heights
//! that hold them, the council's state with its assets, headers, and every venue's used nonces. A
//! key that is revoked, replaced or expired keeps nothing. A private chain has stricter rules, in [`crate::access`].
//!
//! Invariant: whatever shows a trade or a balance is checked after it is read, by a state that is at
//! least as new. So nothing is gained by asking early, or by asking a validator that is behind.

use tidewater_types::api::Code;
use tidewater_types::{Height, HeightRecord, VenueId};
use tokio::time::timeout;

use super::access::Sight;
use super::waiting::signed_in;
use super::{Api, Refusal};

/// Whether a batch that `venue` signed has committed in a height. None can after its suspension.
pub(super) fn has_commit_of(record: &HeightRecord, venue: VenueId) -> bool {
    let is_signed = signed_in(record, Sight::Venue(venue));
    record.results.iter().any(|result| is_signed(result.batch))
}

impl Api {
    /// Why the caller's key has stopped working since its request began.
    pub(super) fn lapse(&self) -> Option<Refusal> {
        self.credential?.lapse(self.node.chain(), Some(self.node.ledger()))
    }

    /// Refuses a lapsed key, and a suspended one unless what it asks for `is_own`.
    pub(super) fn check_key(&self, is_own: impl FnOnce(VenueId) -> bool) -> Result<(), Refusal> {
        match self.suspended_venue() {
            _ if let Some(refusal) = self.lapse() => Err(refusal),
            Some(venue) if !is_own(venue) => Err(Refusal::new(
                Code::NotPermitted,
                format!(
                    "the council has suspended venue {venue}, whose keys now read only what \
                     became of its own ids"
                ),
            )),
            _ => Ok(()),
        }
    }

    /// Waits until [`Self::check_key`] knows of all that happened up to `height`. A validator that
    /// is catching up holds heights that it has yet to execute.
    pub(super) async fn know_keys_at(&self, height: Height) -> Result<(), Refusal> {
        let is_public = self.policy.strangers_may_read && !self.node.chain().is_private();
        if is_public || self.quota.party().venue().is_none() {
            return Ok(());
        }
        let executed = timeout(self.timers.api_read, self.node.ledger().reached(height));
        executed.await.map_err(|_| Refusal::not_ready("is catching up"))
    }

    /// The caller's venue, if its key is suspended and a key is all that it takes to read.
    fn suspended_venue(&self) -> Option<VenueId> {
        let (venue, chain) = (self.quota.party().venue()?, self.node.chain());
        let council = self.node.ledger().council()?;
        let is_suspended = council.suspended_keys.contains(venue)
            && !(self.policy.strangers_may_read || chain.is_private())
            // The state learns of a hand-over's new key only with its next height.
            && council.charter.venue_key(venue) == chain.latest().venue_key(venue);
        is_suspended.then_some(venue)
    }
}
