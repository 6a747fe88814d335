//! What the folder holds, as the two writers tell the readers.
//!
//! The lock is never held across I/O, so a slow read cannot delay the log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_types::{Height, HeightRecord, VenueId};

use crate::Disk;
use crate::blocks::Span;
use crate::checkpoint::Checkpoint;
use crate::index::{Index, Key, Run, Summary};

/// Most questions are about the last few heights, so this many bytes of them stay in memory.
const RECENT_BYTES: u64 = 2 << 20;

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub catalogue: Mutex<Catalogue>,
}

#[derive(Default)]
pub(crate) struct Catalogue {
    /// The full segments, oldest first.
    pub sealed: VecDeque<Arc<Summary>>,
    pub open_number: u64,
    pub open_index: Index,
    /// The finished checkpoints, oldest first.
    pub checkpoints: Vec<Arc<Checkpoint>>,
    /// The unbroken run of heights that ends at the highest.
    pub retained: Option<Run>,
    /// Each venue's highest nonce in any full segment. Most questions are about higher ones.
    highest_nonces: BTreeMap<VenueId, u64>,
    recent: VecDeque<Recent>,
    recent_bytes: u64,
}

struct Recent {
    record: Arc<HeightRecord>,
    bytes: u64,
    /// The segment and the offset that must be written before the disk can answer for it.
    written_at: (u64, u64),
}

impl Catalogue {
    pub(crate) fn add_sealed(&mut self, summary: Summary) {
        for &(venue, nonces) in &summary.venues {
            let highest = self.highest_nonces.entry(venue).or_default();
            *highest = nonces.last.max(*highest);
        }
        self.sealed.push_back(Arc::new(summary));
    }

    /// The full segments to search. The newest come first, since a height that was logged again
    /// was perhaps damaged the first time.
    pub(crate) fn candidates(&self, key: Key) -> Vec<Arc<Summary>> {
        if let Key::Nonces(venue, nonces) = key
            && self.highest_nonces.get(&venue) < Some(&nonces.first)
        {
            return Vec::new();
        }
        self.sealed.iter().rev().filter(|summary| summary.may_hold(key)).cloned().collect()
    }

    /// Keeps a height that has just been given the entry at `span`, of which the open segment has
    /// written nothing past `written_offset`.
    pub(crate) fn add_height(
        &mut self,
        record: Arc<HeightRecord>,
        span: Span,
        written_offset: u64,
    ) {
        let height = record.height().0;
        if !self
            .retained
            .as_mut()
            .is_some_and(|run| run.absorb(Run { first: height, last: height }))
        {
            self.recount_retained();
        }

        let bytes = span.len + record.batches.iter().map(|b| b.bytes().len() as u64).sum::<u64>();
        self.recent_bytes += bytes;
        self.recent.push_back(Recent { record, bytes, written_at: (self.open_number, span.end()) });
        let written = (self.open_number, written_offset);
        while self.recent_bytes > RECENT_BYTES
            && let Some(oldest) = self.recent.pop_front_if(|oldest| oldest.written_at <= written)
        {
            self.recent_bytes -= oldest.bytes;
        }
    }

    /// A height from memory. One that has been pruned is not held, wherever it may linger.
    pub(crate) fn recent(&self, height: Height) -> Option<Arc<HeightRecord>> {
        let first_segment = self.sealed.front().map_or(self.open_number, |oldest| oldest.number);
        let found = self.recent.iter().rev().find(|recent| recent.record.height() == height)?;
        (found.written_at.0 >= first_segment).then(|| found.record.clone())
    }

    pub(crate) fn recount_retained(&mut self) {
        let mut runs = self.open_index.height_runs();
        runs.extend(self.sealed.iter().flat_map(|summary| &summary.heights));
        runs.sort_by_key(|run| run.first);
        runs.dedup_by(|next, kept| kept.absorb(*next));
        self.retained = runs.pop();
    }
}
