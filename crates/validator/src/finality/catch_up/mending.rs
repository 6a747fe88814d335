//! Repair (*mending*) of the log: fetching again the certified heights that this validator's own
//! disk has lost.
//!
//! The store names a run of them each second, for as long as any is lacking. One run is fetched at
//! a time. Perhaps no peer holds it, so it makes way for the next once nothing has come for a
//! while.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidewater_types::{Chain, Header, Height, ValidatorSet};

use super::lineage::Proof;
use super::records::Records;
use super::{Falsehood, collected_after};
use crate::context::Context;
use crate::finality::history::{Answer, Chunk, Item, MAX_CHUNKS};
use crate::{Effect, Record};

#[derive(Default)]
pub(super) struct Mending {
    missing: BTreeSet<Height>,
    records: Records,
    /// When the run was taken up, or a height of it last came.
    progress_at: Duration,
    /// The peers that had nothing when they were asked for this run. They are not asked again.
    pub(super) lacking: ValidatorSet,
}

impl Mending {
    /// Takes up a run, unless one is under way. If a retired key leaves it unproved, the log is
    /// asked for the height after it: the way down from the hand-over may be lost everywhere.
    pub(super) fn want(&mut self, run: Range<Height>, chain: &Chain, cx: &mut Context) {
        if self.missing.is_empty() {
            self.missing = (run.start.0..run.end.0).take(MAX_CHUNKS).map(Height).collect();
            (self.progress_at, self.lacking) = (cx.now, ValidatorSet::default());
            self.records.forget_below(run.start);
            if self.missing.last().is_some_and(|last| self.is_unproved(*last, chain)) {
                cx.outbox.push(Effect::Recall(run.end));
            }
        }
    }

    /// Takes a header from the validator's own log.
    pub(super) fn recalled(&mut self, header: &Header) {
        if self.missing.last().is_some_and(|last| *last < header.height) {
            self.records.lineage.add_logged(header);
        }
    }

    /// The records that can be proved, and the headers on the way down to the others. Neither waits
    /// for the other, since some header may have no holder.
    pub(super) fn wanted(
        &mut self,
        patience: Duration,
        chain: &Chain,
        now: Duration,
    ) -> [Vec<(Chunk, usize)>; 2] {
        if now >= self.progress_at + patience {
            self.missing.clear();
            self.records.clear();
        }
        let (unproved, proved): (Vec<_>, Vec<_>) =
            self.missing.iter().partition(|height| self.is_unproved(**height, chain));
        [proved, unproved].map(|heights| self.records.wanted(heights.into_iter(), chain))
    }

    fn is_unproved(&self, height: Height, chain: &Chain) -> bool {
        self.records.lineage.proof(height, chain) == Proof::Awaited
    }

    /// Keeps the run while one of its heights is coming in slices, which has its own limit.
    pub(super) fn keep(&mut self, now: Duration) {
        self.progress_at = now;
    }

    pub(super) fn needs(&self, item: Item) -> bool {
        match item {
            Item::Record(height) => self.missing.contains(&height),
            Item::Header(height) => self.missing.first().is_some_and(|first| *first < height),
            Item::Manifest(_) | Item::Piece(..) => false,
        }
    }

    /// Takes a chunk that it [needs](Self::needs), and logs the height again if it is now whole.
    pub(super) fn receive(
        &mut self,
        chunk: Chunk,
        answer: &Answer,
        chain: &Chain,
        cx: &mut Context,
    ) -> Result<(), Falsehood> {
        let height = chunk.item().height();
        // A header brings the lowest missing height nearer.
        let served = *self
            .missing
            .get(&height)
            .filter(|_| chunk.item() == Item::Record(height))
            .or(self.missing.first())
            .expect("it is needed");
        let before = self.records.wanted([served].into_iter(), chain);
        self.records.receive(chunk, answer, chain)?;
        if self.records.wanted([served].into_iter(), chain) != before {
            self.progress_at = cx.now;
        }
        if let Some(record) = self.records.take(height) {
            let collected = collected_after(&record, chain)?;
            cx.outbox.push(Effect::Append(Record::Height { record, collected }));
            self.missing.remove(&height);
            if self.missing.is_empty() {
                tracing::info!(last = %height, "mended heights that the disk had lost");
            }
        }
        Ok(())
    }
}
