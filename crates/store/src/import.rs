//! Adding certified heights to the folder of an archive validator that is not running.
//!
//! They are logged just as heights from a peer are. What the validator remembers of its own
//! signatures stays as it was, so an import can never make it sign twice. Its token stays too.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_consensus::Resume;
use tidewater_types::{Chain, Header, Height, HeightRecord, PublicKey, ValidatorId};

use crate::entry::Owner;
use crate::recovery::survey;
use crate::stopped::marks;
use crate::{Disk, LogWriter, Record, Retention, StoreError, StoreReader};

/// An open data folder that takes heights. It can be cut short at any point, and begun again.
pub struct Import {
    chain: Arc<Chain>,
    log: LogWriter,
    reader: StoreReader,
}

impl Import {
    /// Opens a folder, which may be empty. Nothing is executed until the validator starts.
    pub fn open(
        disk: Arc<dyn Disk>,
        chain: Arc<Chain>,
        validator: ValidatorId,
        key: &PublicKey,
    ) -> Result<Self, StoreError> {
        let owner = Owner::new(&chain, validator);
        if marks::is_bound(&*disk, chain.epoch())? {
            return Err(StoreError::Sealed);
        }
        let (shared, memory) = survey(disk, &chain, validator, key)?;
        shared.write_indexes()?;
        let log = LogWriter::start(shared.clone(), owner, Retention::Archive, memory)?;
        Ok(Self { chain, log, reader: StoreReader(shared) })
    }

    /// Whether the folder has no height and no state.
    pub fn is_empty(&self) -> bool {
        self.checkpoint().is_none() && self.reader.0.catalogue.lock().held_runs().is_empty()
    }

    /// The height of the folder's newest checkpoint. Its state needs no earlier height.
    pub fn checkpoint(&self) -> Option<Height> {
        self.reader.checkpoints().last().map(|it| it.height)
    }

    /// Whether the folder has a header of this height.
    pub fn holds(&self, height: Height) -> bool {
        self.held(height).is_some()
    }

    /// The header that the log or a checkpoint has at a height.
    fn held(&self, height: Height) -> Option<Header> {
        self.reader.logged(height).map(|(record, _)| *record.header()).or_else(|| {
            let checkpoint =
                self.reader.checkpoints().into_iter().find(|it| it.height == height)?;
            checkpoint.head().map(|(record, _)| *record.header())
        })
    }

    /// Whether a run of heights that contradicts nothing is thereby of the folder's history. Its last must lead to a header
    /// that is held, or it must go on from the highest: two histories may part anywhere after a height that they share.
    pub fn is_joined_by(&self, run: RangeInclusive<Height>) -> bool {
        let (first, last) = run.into_inner();
        let logged = self.reader.0.catalogue.lock().held_runs();
        let logged = logged.into_iter().rev().flat_map(|run| (run.first..=run.last).rev());
        let is_held = |height: &Height| self.held(*height).is_some();
        let mut checkpoints = self.reader.checkpoints().into_iter().rev().map(|it| it.height);
        let highest = logged.map(Height).find(is_held).max(checkpoints.find(is_held));
        [last, last + 1].iter().any(is_held)
            || highest.is_none_or(|highest| highest < last && first <= highest + 1)
    }

    /// The base that a run of heights which ends at `last` must go on to, if it cannot stop there.
    ///
    /// An epoch that [needs anchors](Chain::anchor_needed) may have certified two histories. Only
    /// the way to its base, or to a header that is held, shows which is the chain's.
    pub fn base_needed_after(&self, last: &Header) -> Option<Height> {
        let is_held = [last.height, last.height + 1].into_iter().any(|it| self.held(it).is_some());
        let is_anchored = is_held || self.chain.refuse_unanchored(last).is_ok();
        self.chain.anchor_needed(last).filter(|_| !is_anchored).map(|base| base.height)
    }

    /// Whether the folder holds another header at this one's height, or a neighbour that is not its own.
    pub fn contradicts(&self, header: &Header) -> bool {
        let held = |height| self.held(height);
        if let Some(ours) = held(header.height) {
            return ours != *header;
        }
        held(header.height - 1).is_some_and(|before| before.digest() != header.previous)
            || held(header.height + 1).is_some_and(|after| after.previous != header.digest())
    }

    /// Logs a height that has been verified, unless the folder can already read it. Says whether
    /// it did.
    pub fn add(&mut self, record: HeightRecord) -> Result<bool, StoreError> {
        if self.reader.logged(record.height()).is_some() {
            return Ok(false);
        }
        let after = Resume::of(&self.chain, record.header(), &record.resume);
        let collected = after.expect("an honest validator encoded it").collected;
        self.log.append_anchored(Record::Height { record: record.into(), collected })?;
        Ok(true)
    }

    /// Makes them all durable.
    pub fn finish(mut self) -> Result<(), StoreError> {
        Ok(self.log.sync()?)
    }
}
