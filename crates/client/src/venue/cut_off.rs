//! Settling a cycle by a cut-off, or else ending its id.
//!
//! The ledger keeps the cut-off, as each batch's deadline. But a batch also expires at the end of
//! its lifetime, and at a setback. So a cycle is late only if a certified header says so. This
//! machine's clock only decides whether to sign again, unasked, after a setback.
//!
//! Invariant: a call that is given a cut-off succeeds only if nothing was paid later.

use std::slice;

use tidewater_types::api::Answer;
use tidewater_types::{Batch, Digest, Nonce, Receipt, Timestamp};
use tokio::time::timeout;

use super::Venue;
use super::cycles::digest_of;
use crate::remote::GRACE;
use crate::{Error, Settled};

impl Venue {
    /// Fails if this journal has signed the cycle without so early a deadline, and that signing can
    /// still commit. Nothing can take a signature back, so no repeat could keep the cut-off.
    pub(super) async fn check_cut_off(
        &self,
        id: u64,
        cut_off: Timestamp,
        is_ours: impl Fn(Digest) -> bool,
    ) -> Result<(), Error> {
        let signings = self.on_disk(move |journal| journal.signings(id)).await?;
        let chain = self.client().chain();
        let outlasts = |first: &Batch| {
            first.terms().deadline.is_none_or(|deadline| deadline.ms > cut_off)
                && is_ours(digest_of(slice::from_ref(first)))
                && Batch::verify_all(slice::from_ref(first), &chain.latest()).is_ok()
        };
        if !signings.iter().any(outlasts) || self.has_all_receipts(id).await? {
            return Ok(());
        }
        // The id may have ended meanwhile, and this read may bring a hand-over that voids them.
        let read = timeout(GRACE, self.latest_leaf()).await.ok().and_then(Result::ok);
        let has_ended = read.is_some_and(|it| it.proof.leaf.used.contains_all(Nonce::all_of(id)));
        if has_ended || !signings.iter().any(outlasts) {
            return Ok(());
        }
        Err(Error::CutOffRefused(id))
    }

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
        // An error has no place for the mark of a withdrawal that a hand-over may have given up.
        self.client().require_newest_epoch().await?;
        Box::pin(self.refuse_doubted_withdrawal(id)).await?;
        Err(Error::TooLate { id, paid })
    }
}

/// Passes on the answers for `id`, unless a signing without this cut-off has paid after it.
pub(super) fn refuse_late(
    id: u64,
    cut_off: Option<Timestamp>,
    settled: Vec<Settled>,
) -> Result<Vec<Settled>, Error> {
    let has_paid = |receipt: &&Receipt| {
        let outcomes = receipt.result.outcomes.items();
        outcomes.failed_count() < outcomes.len()
    };
    let paid = settled.iter().filter_map(Settled::receipt).filter(has_paid);
    let times = paid.map(|receipt| receipt.certified.header.timestamp);
    match times.max().zip(cut_off) {
        Some((last, cut_off)) if last > cut_off => {
            Err(Error::PaidLate { id, late_ms: last.since(cut_off) })
        }
        _ => Ok(settled),
    }
}

fn was_set_back(one: &Settled) -> bool {
    let Answer::Expired(read) = &one.answer else { return false };
    read.certified.header.time().setbacks > one.batch.terms().expires_after().setbacks
}
