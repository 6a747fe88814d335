//! Settling a cycle by a cut-off, or else ending its id.
//!
//! The ledger keeps the cut-off, as each batch's deadline. This machine's clock only decides whether
//! to sign again after a setback, which ends every deadline.

use tidewater_types::Timestamp;
use tidewater_types::api::Answer;

use super::Venue;
use crate::{Cycle, Error, Settled};

impl Venue {
    pub(super) async fn settle_by(
        &self,
        cut_off: Timestamp,
        id: u64,
        cycle: Cycle,
    ) -> Result<Vec<Settled>, Error> {
        let is_paid = |one: &Settled| one.receipt().is_some();
        loop {
            let settled = self.settle_one_signing(id, cycle.clone()).await?;
            let is_early = self.client().clock() <= cut_off;
            let has_expired = settled.iter().any(|one| matches!(one.answer, Answer::Expired(_)));
            // In the second case somebody has withdrawn the id, and not for being late.
            if settled.iter().all(is_paid) || is_early && !has_expired {
                return Ok(settled);
            }
            if !(is_early && settled.iter().any(was_set_back)) {
                break;
            }
        }
        let paid = self.withdraw(id).await?;
        // Another signing may have paid the rest first. The journal now has every answer.
        let settled = self.settle_one_signing(id, cycle).await?;
        if settled.iter().all(is_paid) { Ok(settled) } else { Err(Error::TooLate { id, paid }) }
    }
}

fn was_set_back(one: &Settled) -> bool {
    let Answer::Expired(read) = &one.answer else { return false };
    read.certified.header.time().setbacks > one.batch.terms().expires_after().setbacks
}
