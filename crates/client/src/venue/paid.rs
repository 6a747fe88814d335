//! Finding what has been paid under an id, by any machine, without signing anything.

use std::ops::RangeInclusive;

use tidewater_types::api::Lookup;
use tidewater_types::{Batch, Height, Nonce};

use super::Venue;
use super::takers::spent_of;
use crate::journal::Taker;
use crate::{Cycle, Error, Settled};

/// What had been paid under an id when it was asked for.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The batches that committed, in order, but for withdrawals.
    pub batches: Vec<Settled>,
    /// Whether the id is used up. Until then more may commit under it, even if nothing has yet.
    pub is_final: bool,
    /// Whether a withdrawal took some or all of the id.
    pub is_withdrawn: bool,
}

impl Venue {
    /// What has been paid under `id`. Unless the journal has the final answer, this reads the
    /// present, and so fails while the chain is stalled.
    pub async fn paid(&self, id: u64) -> Result<Paid, Error> {
        let mut takers = self.recall(id).await?.takers;
        if !self.have_all_of(id, &takers) {
            let used = self.client().used_nonces(self.id()).await?.value;
            let (first, last) = Nonce::all_of(id).into_inner();
            let within = used.runs().map(|run| first.max(*run.start())..=last.min(*run.end()));
            let runs = Vec::from_iter(within.filter(|run| !run.is_empty()));
            takers = self.or_used_before(id, self.takers_of(id, &runs, &[]).await).await?;
            if self.have_all_of(id, &takers) {
                self.record_takers(id, takers.clone()).await?;
            }
        }
        let (batches, is_final) = (payments(&takers), self.have_all_of(id, &takers));
        Ok(Paid { is_withdrawn: batches.len() < takers.len(), batches, is_final })
    }

    /// Every batch that took nonces in these `runs` of `id`, which this client has seen used.
    pub(super) async fn takers_of(
        &self,
        id: u64,
        runs: &[RangeInclusive<Nonce>],
        known: &[Batch],
    ) -> Result<Vec<Taker>, Error> {
        let mut receipts = Vec::new();
        for run in runs {
            let mut next = Some(*run.start());
            while let Some(nonce) = next {
                let lookup = self.client().at_least(Height(0)).lookup(self.id(), nonce).await?;
                // No read goes back behind a verified height, unless that has just been given up.
                let Lookup::Committed(receipt) = lookup else { return Err(Error::NotHeld) };
                self.note_fetched();
                let reached = *spent_of(&receipt, self.id()).end();
                receipts.push(receipt);
                next = (reached < *run.end()).then(|| reached + 1);
            }
        }
        self.takers(id, receipts, known).await
    }
}

/// The takers of an id that are not withdrawals.
pub(super) fn payments(takers: &[Taker]) -> Vec<Settled> {
    // A cycle's last batch may be one `noop`, as a withdrawal of its rest is. The digest tells which.
    let is_whole = takers.last().is_some_and(Taker::is_withdrawal) && are_a_whole_cycle(takers);
    takers.iter().filter(|it| is_whole || !it.is_withdrawal()).map(Taker::paid).collect()
}

fn are_a_whole_cycle(takers: &[Taker]) -> bool {
    let named = takers.first().and_then(|first| first.batch.part()).map(|part| part.cycle);
    let all = takers.iter().flat_map(|taker| taker.batch.instructions());
    let mut cycle = Cycle::new(Vec::from_iter(all));
    let (Some(named), Ok((cuts, digest))) = (named, cycle.cut_for_id()) else { return false };
    named == digest || Some(named) == cycle.marked_digest(&cuts)
}
