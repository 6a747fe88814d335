//! Fetching the receipts of nonces that have been freed since, and so have no ordinary lookup.

use std::ops::RangeInclusive;

use tidewater_types::{Epoch, Height, Nonce, Proof, ProofError, Receipt, VenueId, Wire};

use crate::remote::MAX_LONG_BYTES;
use crate::{Client, Error, Fault, Remote};

impl Client {
    /// The receipt of a `nonce` that is known to have been used in `epochs`, which have ended.
    pub(crate) async fn earlier_use(
        &self,
        venue: VenueId,
        epochs: &RangeInclusive<Epoch>,
        nonce: Nonce,
    ) -> Result<Receipt, Error> {
        self.ask(Height(0), |it| async move { it.earlier_use(venue, epochs, nonce).await }).await
    }
}

impl Remote {
    async fn earlier_use(
        &self,
        venue: VenueId,
        epochs: &RangeInclusive<Epoch>,
        nonce: Nonce,
    ) -> Result<Receipt, Fault> {
        let (first_epoch, last_epoch) = epochs.clone().into_inner();
        let path = format!(
            "/v1/venues/{venue}/freed?first_epoch={first_epoch}&last_epoch={last_epoch}\
             &first_nonce={nonce}&last_nonce={nonce}"
        );
        let mut receipt = Receipt::decode(&self.get(&path, MAX_LONG_BYTES).await?)?;
        self.verify(&mut receipt.certified).await?;
        receipt.check_formats(self.client().chain())?;
        receipt.verify_path()?;
        if !epochs.contains(&receipt.certified.header.epoch())
            || !receipt.result.took(venue, nonce..=nonce)
        {
            return Err(ProofError::Irrelevant("is of other nonces or another epoch").into());
        }
        Ok(receipt)
    }
}
