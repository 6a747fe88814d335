//! Repair (*mending*) of the log: fetching again the certified heights that this validator's own
//! disk has lost.
//!
//! The store names a run of them each second, for as long as any is lacking. One run is fetched at
//! a time. Perhaps no peer holds it, so it makes way for the next once nothing has come for a
//! while.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidewater_types::{Chain, Height, ValidatorSet};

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
    /// Takes up a run, unless one is under way.
    pub(super) fn want(&mut self, run: Range<Height>, now: Duration) {
        if self.missing.is_empty() {
            self.missing = (run.start.0..run.end.0).take(MAX_CHUNKS).map(Height).collect();
            (self.progress_at, self.lacking) = (now, ValidatorSet::default());
            self.records.forget_below(run.start);
        }
    }

    pub(super) fn wanted(
        &mut self,
        patience: Duration,
        chain: &Chain,
        now: Duration,
    ) -> Vec<(Chunk, usize)> {
        if now >= self.progress_at + patience {
            self.missing.clear();
            self.records.clear();
        }
        self.records.wanted(self.missing.iter().copied(), chain)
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
