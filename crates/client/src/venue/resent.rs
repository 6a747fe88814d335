//! Cycles that were told `id_reused`, until a hand-over gave their id back.
//!
//! The venue may have sent those transactions under another id. Once a hand-over has given the
//! other cycle up, a repeat could succeed, and both would be paid. Only the journal
//! knows of either.

use tidewater_types::{Batch, Digest, Epoch, Instruction};

use super::Venue;
use super::cycles::digest_of;
use super::takers::is_touched;
use crate::journal::{Recorded, Taker};
use crate::{Cycle, Error};

impl Venue {
    /// Passes on the answer for `lines`, and first records it if it is `id_reused`.
    pub(super) async fn noting_refusal<T>(
        &self,
        id: u64,
        lines: &[Instruction],
        answer: Result<T, Error>,
    ) -> Result<T, Error> {
        if matches!(answer, Err(Error::IdReused(_))) {
            let digest = digest_of_lines(lines.into())?;
            self.record_hand_overs().await?;
            self.on_disk(move |journal| journal.refuse(id, digest)).await?;
        }
        answer
    }

    /// Fails if `id` is unused, but had gone to another cycle than that of `batches`.
    pub(super) async fn refuse_again(
        &self,
        id: u64,
        batches: &[Batch],
        recorded: &Recorded,
    ) -> Result<(), Error> {
        let (chain, digest) = (self.client().chain().latest(), digest_of(batches));
        // A mandate's digest changes with its meter's number, and granting it twice pays nothing.
        let trade =
            (batches[0].signature_count() > 1).then(|| Vec::from_iter(batches[0].instructions()));
        if chain.epoch() == Epoch(0) || trade.is_none() && batches[0].terms().after.is_some() {
            return Ok(());
        }
        let is_foreign = |it: &Taker| match &trade {
            Some(trade) => !it.is_trade(trade) && !it.is_withdrawal(),
            None => it.is_foreign_to(digest),
        };
        let mut is_given_up = recorded.given_up.iter().any(is_foreign);
        let any_gave_up_since = |epoch: Epoch| {
            chain.hand_overs().iter().skip(epoch.0 as usize).any(|it| it.plan.gives_up)
        };
        for (signed, epoch) in self.on_disk(move |journal| journal.forgotten(id)).await? {
            is_given_up |= digest_of(&signed) == digest && any_gave_up_since(epoch);
        }
        let ours = || Vec::from_iter(batches.iter().flat_map(Batch::instructions));
        for (refused, epoch) in self.on_disk(move |journal| journal.refused_in(id)).await? {
            if any_gave_up_since(epoch) {
                is_given_up |= refused == digest_of_lines(ours())?;
            }
        }
        if is_given_up && !is_touched(&self.latest_leaf().await?, id) {
            return Err(Error::IdReused(id));
        }
        Ok(())
    }
}

/// It is the same for a trade as for a cycle, and however either was signed.
fn digest_of_lines(lines: Vec<Instruction>) -> Result<Digest, Error> {
    Ok(Cycle::new(lines).cut_for_id()?.1)
}
