//! Reading the journal in the light of hand-overs.
//!
//! Invariant: no receipt leaves the journal unless the client would believe it from a validator.

use tidewater_types::{Nonce, ProofError};

use super::Venue;
use crate::Error;
use crate::id::check_id;
use crate::journal::{Recorded, Taker};

impl Venue {
    /// What the journal has of `id`. Its receipts are verified again, which also keeps the client's
    /// reads from going back behind them.
    ///
    /// If a hand-over has given any of them up, or may have, the id is as if unanswered: the chain
    /// then says what is paid, and pays the rest.
    pub(super) async fn recall(&self, id: u64) -> Result<Recorded, Error> {
        check_id(id)?;
        let mut recorded = self.on_disk(move |journal| journal.read(id)).await?;
        let mut all_stand = true;
        for taker in &mut recorded.takers {
            all_stand = all_stand && self.stands(id, taker).await?;
        }
        if !all_stand {
            recorded.takers.clear();
        }
        self.record_hand_overs().await?;
        Ok(recorded)
    }

    async fn stands(&self, id: u64, Taker { receipt, .. }: &mut Taker) -> Result<bool, Error> {
        let client = self.client();
        if !client.can_judge(&mut receipt.certified) {
            client.follow_epochs().await?;
        }
        match client.verify_certificate(&mut receipt.certified).and(receipt.verify_path()) {
            Ok(()) if receipt.result.took(self.id(), Nonce::all_of(id)) => {}
            Err(ProofError::GivenUp { .. }) => return Ok(false),
            Err(ProofError::RivalHandOver(epoch)) => return Err(Error::RivalHandOvers(epoch)),
            _ => {
                let why = format!("a receipt that it has for the id {id} is false; move it aside");
                return Err(self.failed(std::io::Error::other(why).into()));
            }
        }
        if !client.chain().latest().charter().honours(
            self.id(),
            id,
            receipt.certified.header.epoch(),
        ) {
            return Ok(false);
        }
        match client.upholds(&receipt.certified.header).await {
            Err(Error::NotHeld) => Ok(false),
            upheld => Ok(upheld? && client.verify(&mut receipt.certified).is_ok()),
        }
    }

    /// Adds the hand-overs that the journal lacks, so that it can verify its receipts offline, and
    /// no later run can be kept from knowing of them.
    pub(super) async fn record_hand_overs(&self) -> Result<(), Error> {
        let known = self.client().chain().hand_overs();
        let Some(newest) = known.last() else { return Ok(()) };
        if self.0.journal.lock().await.hand_overs().iter().any(|it| it.plan == newest.plan) {
            return Ok(());
        }
        self.on_disk(move |journal| journal.follow(&known)).await
    }
}
