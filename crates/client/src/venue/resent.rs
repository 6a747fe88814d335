//! Transactions that failed in a height which a hand-over has since given up.
//!
//! The venue was told that the failure was final, and may have sent the transaction again under
//! another id. A repeat of the first id could succeed this time, and both would then be paid.
//! Only the journal knows of either, so it is searched for an equal transaction.

use std::collections::HashMap;

use bytes::Bytes;
use tidewater_types::{Batch, Wire};

use super::Venue;
use super::paid::{items, outcomes};
use crate::Error;
use crate::journal::{Recorded, Taker};

impl Venue {
    /// Fails if repeating `id` could pay something that a later id has paid, or may yet.
    pub(super) async fn refuse_resent(&self, id: u64, recorded: &Recorded) -> Result<(), Error> {
        let is_open =
            |it: &&Taker| self.taker_of(&recorded.takers, it.nonces_of(self.id())).is_none();
        let lost = recorded.given_up.iter().filter(is_open);
        let failed = lost.flat_map(|it| outcomes(&it.batch, &it.receipt)).filter(|it| !it.1);
        let failed: HashMap<Bytes, _> = failed.map(|(item, _)| (item.encode(), item)).collect();
        if failed.is_empty() {
            return Ok(());
        }
        let equal_in = |batch: &Batch| {
            batch.instructions().flat_map(items).find_map(|item| failed.get(&item.encode()))
        };
        for later in self.on_disk(move |journal| Ok(journal.begun_since_answer(id))).await? {
            let other = self.on_disk(move |journal| journal.read(later)).await?;
            self.note_fetched(id);
            let mut batches = other.signed.iter().chain(other.takers.iter().map(|it| &it.batch));
            let Some(equal) = batches.find_map(equal_in) else { continue };
            let takers = self.recall(later).await?.takers;
            let mut answers = takers.iter().flat_map(|it| outcomes(&it.batch, &it.receipt));
            if !self.have_all_of(later, &takers)
                || answers
                    .any(|(item, has_settled)| has_settled && failed.contains_key(&item.encode()))
            {
                return Err(Error::Resent { id, later, transaction: Box::new(equal.clone()) });
            }
        }
        Ok(())
    }
}
