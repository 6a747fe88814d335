//! Settling a cycle by a cut-off, or else ending its id.
//!
//! The ledger keeps the cut-off, as each batch's deadline. But a batch also expires at the end of
//! its lifetime, and at a setback. So a cycle is late only if a certified header says so. This
//! machine's clock only decides whether to sign again, unasked, after a setback.

use tidewater_types::Timestamp;
use tidewater_types::api::Answer;

use super::Venue;
use crate::{Error, Settled};

impl Venue {
    /// `attempt` signs the cycle once, and gets that signing's answers.
    pub(super) async fn settle_by<F: Future<Output = Result<Vec<Settled>, Error>>>(
        &self,
        cut_off: Timestamp,
        id: u64,
        attempt: impl Fn() -> F,
    ) -> Result<Vec<Settled>, Error> {
        let is_paid = |one: &Settled| one.receipt().is_some();
        let is_late = |one: &Settled| one.answer.certified().header.timestamp > cut_off;
        let cycle = loop {
            let settled = match attempt().await {
                Err(Error::PartlyPruned(_))
                    if self.latest_leaf().await?.certified.header.timestamp > cut_off =>
                {
                    break None;
                }
                settled => settled?,
            };
            if settled.iter().any(|one| !is_paid(one) && is_late(one)) {
                break settled[0].batch.part().map(|part| part.cycle);
            }
            if !(self.client().clock() <= cut_off && settled.iter().any(was_set_back)) {
                return Ok(settled);
            }
        };
        Box::pin(self.withdraw_late(id, cycle)).await?;
        // Another signing may have paid the rest first. The journal now has every answer.
        let mut paid = attempt().await?;
        if paid.iter().all(is_paid) {
            return Ok(paid);
        }
        paid.retain(is_paid);
        Err(Error::TooLate { id, paid })
    }
}

fn was_set_back(one: &Settled) -> bool {
    let Answer::Expired(read) = &one.answer else { return false };
    read.certified.header.time().setbacks > one.batch.terms().expires_after().setbacks
}
