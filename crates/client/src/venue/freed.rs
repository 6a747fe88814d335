//! Ids that a new key has freed: what the ledger has forgotten, the venue must not pay again.
//!
//! The epochs between two freeings of an id are a *series*. The ledger pays an id once in each, so
//! before a freed id is used, each nonce that it used in an earlier series must have its receipt.
//!
//! A thief signs with the venue's key, so only contents tell the two apart. An earlier use counts
//! as the venue's own if it shares a payment with the caller's, or is a withdrawal of that one id.
//! By freeing a range the venue has called it a thief's, unless it has freed its own payments too.
//! See `journal/decisions/169-the-leaf-keeps-what-was-freed.md`.

use std::ops::RangeInclusive;

use tidewater_types::{Batch, Epoch, Instruction, Nonce, Receipt};

use super::Venue;
use super::paid::Payments;
use super::takers::{NO_CYCLE, is_touched, spent_of};
use crate::Error;
use crate::journal::{Recorded, Taker};

/// The nonces of a thief's batch that used up many ids in some ended epochs.
pub(super) type Burnt = (RangeInclusive<Epoch>, RangeInclusive<Nonce>);

impl Venue {
    /// The takers with which `id` paid any of `ours` before it was freed, or else none.
    ///
    /// If that left the id partly paid, or if a withdrawal of it has been freed or given up, this
    /// withdraws it now and updates `recorded`. The venue may have sent the rest under a new id, so
    /// "never" must rest on the ledger again, and hold on every machine.
    pub(super) async fn own_before_freeing(
        &self,
        id: u64,
        recorded: &mut Recorded,
        ours: Ours<'_>,
    ) -> Result<Vec<Taker>, Error> {
        let (mut was_withdrawn, mut in_doubt) = (false, None);
        let mut own = Vec::new();
        for series in self.before_freeing(id, recorded).await? {
            if series.iter().all(Taker::is_withdrawal) {
                for Taker { receipt, .. } in &series {
                    match self.is_thiefs_range(receipt).await? {
                        Some(_) => was_withdrawn = true,
                        None => in_doubt = Some(receipt.certified.header.height),
                    }
                }
            }
            if own.is_empty() && ours.are_among(&series) {
                own = series;
            }
        }
        let must_end = if own.is_empty() { was_withdrawn } else { !self.have_all_of(id, &own) };
        if must_end || recorded.was_withdrawn {
            Box::pin(self.end_id(id, recorded)).await?;
        } else if let Some(height) = in_doubt
            && own.is_empty()
            && !self.have_all_of(id, &recorded.takers)
            // Another machine may have been told, and have used the id since.
            && !is_touched(&self.latest_leaf().await?, id)
        {
            return Err(Error::FreedRange(height));
        }
        Ok(own)
    }

    /// The takers of `id` in each earlier series that has any, the latest series first. There are
    /// none if the journal shows a payment since, which is then the id's answer.
    pub(super) async fn before_freeing(
        &self,
        id: u64,
        recorded: &Recorded,
    ) -> Result<Vec<Vec<Taker>>, Error> {
        if !recorded.takers.iter().all(Taker::is_withdrawal) {
            return Ok(Vec::new());
        }
        self.every_earlier_use(id, recorded).await
    }

    /// The same, whatever has been paid since.
    pub(super) async fn every_earlier_use(
        &self,
        id: u64,
        recorded: &Recorded,
    ) -> Result<Vec<Vec<Taker>>, Error> {
        let mut earlier = Vec::new();
        for (place, epochs) in self.earlier_series(id).into_iter().rev() {
            let is_within = |it: &&Taker| epochs.contains(&it.receipt.certified.header.epoch());
            let mut takers =
                self.in_order(recorded.freed.iter().filter(is_within).cloned().collect());
            let is_trusted = takers.is_empty() && self.0.sender.trusts_free_from();
            if !is_trusted && !self.have_all_of(id, &takers) {
                takers.extend(Box::pin(self.search(id, place, epochs)).await?);
                takers = self.in_order(takers);
            }
            let mut kept = Vec::new();
            for taker in takers {
                if self.is_thiefs_range(&taker.receipt).await? != Some(true) {
                    kept.push(taker);
                }
            }
            earlier.extend((!kept.is_empty()).then_some(kept));
        }
        Ok(earlier)
    }

    /// No cycle spans ids. A range is how a thief uses them up, but also how the venue closes a
    /// gap, so this is `None` if nothing says which.
    async fn is_thiefs_range(&self, receipt: &Receipt) -> Result<Option<bool>, Error> {
        let (spent, sender) = (spent_of(receipt, self.id()), &self.0.sender);
        let header = receipt.certified.header;
        Ok(if spent.start().cycle() == spent.end().cycle() {
            Some(false)
        } else if !sender.thefts().is_empty() {
            self.client().chain().is_after_theft(self.id(), &header, sender.thefts())
        } else {
            (sender.trusts_free_from() || !self.has_freed_its_own().await?).then_some(true)
        })
    }

    /// Whether the journal shows that a `--free-from` was too low.
    async fn has_freed_its_own(&self) -> Result<bool, Error> {
        let (chain, venue) = (self.client().chain().latest(), self.id());
        self.on_disk(move |journal| {
            let freed = journal.finished().filter(|it| !chain.charter().honours(venue, it.0, it.1));
            for (id, _) in Vec::from_iter(freed) {
                let Recorded { signed, takers, .. } = journal.read(id)?;
                let is_own = |it: &Taker| {
                    !it.is_withdrawal()
                        && signed.iter().any(|own| own.instructions().eq(it.batch.instructions()))
                };
                if takers.iter().any(is_own) {
                    return Ok(true);
                }
            }
            Ok(false)
        })
        .await
    }

    /// The epochs of each, with the place of the freeing that ended it.
    fn earlier_series(&self, id: u64) -> Vec<(u16, RangeInclusive<Epoch>)> {
        let (chain, mut first) = (self.client().chain().latest(), Epoch(0));
        let freeings = (0..).zip(&chain.charter().series);
        let freeings = freeings.filter(|(_, it)| it.venue == self.id() && it.from <= id);
        let mut until = |epoch| std::mem::replace(&mut first, epoch)..=epoch - 1;
        let series = freeings.map(|(place, it)| (place, until(it.epoch)));
        series.filter(|(_, epochs)| !epochs.is_empty()).collect()
    }

    /// Every taker that `id` had in one series, but for a thief's range.
    async fn search(
        &self,
        id: u64,
        place: u16,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Vec<Taker>, Error> {
        let found = async {
            let receipts = self.receipts_in(id, self.erased_of(id, place).await?, &epochs).await?;
            self.takers(id, receipts, &[]).await
        };
        match found.await {
            Err(Error::NotHeld) => Err(Error::FreedUnchecked(id)),
            found => found,
        }
    }

    /// The receipts that account for all these nonces of `id`.
    async fn receipts_in(
        &self,
        id: u64,
        mut unexplained: Vec<RangeInclusive<Nonce>>,
        epochs: &RangeInclusive<Epoch>,
    ) -> Result<Vec<Receipt>, Error> {
        let burnt = || self.0.burnt.lock().expect("no panic under the lock");
        let mut receipts = Vec::new();
        while let Some((nonce, end)) = unexplained.pop().map(RangeInclusive::into_inner) {
            let known = burnt().iter().find(|it| it.0 == *epochs && it.1.contains(&nonce)).cloned();
            let spent = if let Some((_, spent)) = known {
                spent
            } else {
                let receipt = self.client().earlier_use(self.id(), epochs, nonce).await?;
                self.note_fetched(id);
                let spent = spent_of(&receipt, self.id());
                if self.is_thiefs_range(&receipt).await? == Some(true) {
                    burnt().push((epochs.clone(), spent.clone()));
                } else {
                    receipts.push(receipt);
                }
                spent
            };
            unexplained.extend((*spent.end() < end).then(|| *spent.end() + 1..=end));
        }
        Ok(receipts)
    }
}

/// What a caller wants paid under an id.
#[derive(Clone, Copy)]
pub(super) enum Ours<'a> {
    Signed(&'a [Batch]),
    Trade(&'a [Instruction]),
}

impl Ours<'_> {
    /// Whether `takers` are of this very cycle, or have any of its payments.
    pub fn are_among(self, takers: &[Taker]) -> bool {
        let cycle = |batch: &Batch| batch.part().map(|it| it.cycle).filter(|&it| it != NO_CYCLE);
        let (digest, instructions) = match self {
            Self::Signed(batches) => (
                batches.first().and_then(cycle),
                batches.iter().flat_map(Batch::instructions).collect(),
            ),
            Self::Trade(trade) => (None, trade.to_vec()),
        };
        let ours = Payments::of(instructions);
        takers.iter().any(|Taker { batch, .. }| {
            digest.is_some() && cycle(batch) == digest || ours.find_in(batch).contains(&true)
        })
    }
}
