//! Trying each thing that a payment needs, without paying, for a health check.

use tidewater_types::SigningError;

use crate::journal::Journal;
use crate::{Error, Venue};

/// It is no statement of the protocol's, and neither a certificate nor a handshake.
const TRIAL: &[u8] = b"a trial of this key, which agrees to nothing";

impl Venue {
    /// Fails unless the journal's disk takes a synced write.
    pub async fn try_journal(&self) -> Result<(), Error> {
        self.on_disk(Journal::try_writing).await
    }

    /// Fails unless the key's device signs.
    #[expect(clippy::disallowed_methods, reason = "a trial must not wait behind a burst")]
    pub async fn try_key(&self) -> Result<(), Error> {
        let key = self.0.sender.key().clone();
        let signed = tokio::task::spawn_blocking(move || key.sign_for_tls(TRIAL)).await;
        signed.unwrap_or_else(|stopped| Err(SigningError(stopped.to_string())))?;
        Ok(())
    }

    /// Fails if the key has been replaced or suspended, or the venue is on hold, as of the highest
    /// height that its client has verified.
    pub async fn check_standing(&self) -> Result<(), Error> {
        let (client, id) = (self.client(), self.id());
        let (chain, reads) = (client.chain().latest(), client.at_least(client.verified_height()));
        if chain.venue_key(id) != Some(&self.0.sender.key().public()) {
            return Err(Error::WrongKey(id));
        }
        client.require_migrated().await?;
        if chain.has_council() && reads.council().await?.value.suspended_keys.contains(id) {
            return Err(Error::Suspended(id));
        }
        match reads.holds().await?.iter().any(|hold| hold.venue == id) {
            true => Err(Error::OnHold(id)),
            false => Ok(()),
        }
    }
}
