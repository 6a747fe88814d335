//! Converting a stopped folder for the epoch that a hand-over begins.
//!
//! 1. The seal notes what is decided. From here on no validator starts on the folder.
//! 2. The files take the present format's names.
//! 3. The checkpoints and heights that the hand-over has left behind are taken out.
//! 4. A segment of the new epoch begins, with any heights up to the base that were lacking.
//! 5. The state at the base becomes a checkpoint.
//! 6. The seal goes.
//!
//! Invariant: each step is durable before the next, and can be done twice. So a conversion that is
//! cut short anywhere is finished by running it again.

use std::io;
use std::sync::Arc;

use tidewater_ledger::State;
use tidewater_types::{Height, HeightRecord, Round};

use super::marks::{self, Converting, Seal};
use super::{Stopped, released};
use crate::compaction::rewrite;
use crate::index::Summary;
use crate::name::Name;
use crate::page_roots::PAGE_ROOTS;
use crate::side_file::{self, READS_FROM, WITNESS};
use crate::{
    CheckpointWrite, CheckpointWriter, KeptWitness, LogWriter, Memory, Record, Retention,
    StoreError,
};

/// The files beside the log that mean nothing in a new epoch. A retired key could have planted the
/// witness, and a page may have had heights that are dropped. Only earlier releases wrote the last four.
const OF_THE_ENDED_EPOCH: [&str; 6] =
    [WITNESS, PAGE_ROOTS, "stand-in-token", "awaited", "early-credentials", "running-time"];

/// How to convert a folder.
pub struct Conversion {
    /// The last of the folder's own heights that stays.
    pub keeps: Height,
    /// Whether the validator is known never to have signed in the new epoch.
    pub is_unsigned: bool,
    /// The highest height that a read may have named, unless payments are given up with it.
    pub reads_from: Option<Height>,
    /// Random bytes, for a token.
    pub random: [u8; 32],
    /// Absent if the folder cannot reach the base. Its validator then fetches that from peers.
    pub at_base: Option<AtBase>,
}

/// The ledger at a hand-over's base.
pub struct AtBase {
    /// The state, with its root computed.
    pub state: State,
    /// Consecutive heights that end with the base, and include all that the folder lacks.
    pub heights: Vec<Arc<HeightRecord>>,
}

impl Stopped {
    /// The [`Conversion::keeps`] of a conversion to the latest epoch that was cut short.
    pub fn was_keeping(&self) -> Option<Height> {
        self.seal.as_ref()?.converting.map(|converting| converting.keeps)
    }

    /// Whether its witness is of the latest epoch, as when it has run there without the base. A
    /// conversion keeps such a one.
    pub fn has_present_witness(&self) -> Result<bool, StoreError> {
        let is_present = |it: KeptWitness| it.shown.header.epoch() == self.options.chain.epoch();
        Ok(self.witness()?.is_some_and(is_present))
    }

    /// Makes the folder one of the latest epoch, or gives one of that epoch the base that it lacks.
    pub fn convert(self, conversion: Conversion) -> Result<(), StoreError> {
        assert!(self.needs_converting() || self.seal.is_none() && conversion.at_base.is_some());
        let Converting { keeps, unsigned_with } = self.decide(&conversion)?;
        released::rename_all(&*self.disk)?;
        let earlier = side_file::read_twice(&*self.disk, READS_FROM)?;
        let reads_from = conversion.reads_from.map(|height| height.max(earlier));
        side_file::write_twice(&*self.disk, READS_FROM, reads_from.unwrap_or_default())?;
        self.cut_off_above(keeps, self.has_present_witness()?)?;

        let is_unsigned = unsigned_with.is_some() && unsigned_with == self.token()?;
        let memory = if is_unsigned { Memory::NeverSigned } else { Memory::Forgotten };
        let (shared, owner) = (self.reader.0.clone(), self.options.owner());
        let mut log = LogWriter::start(shared, owner, Retention::Archive, memory)?;
        if let Some(at_base) = conversion.at_base {
            self.write_base(at_base, &mut log)?;
        }

        self.disk.remove(&marks::seal_name())?;
        self.disk.sync()?;
        Ok(marks::discard_token(&*self.disk)?)
    }

    /// Seals the folder with what must be known if the conversion is cut short.
    fn decide(&self, conversion: &Conversion) -> Result<Converting, StoreError> {
        let unsigned_with =
            match (self.seal.as_ref().and_then(|seal| seal.converting), self.token()?) {
                // The log no longer says what it did. No validator has started since it was asked.
                (Some(earlier), _) => earlier.unsigned_with,
                _ if !conversion.is_unsigned => None,
                (None, Some(token)) => Some(token),
                (None, None) => Some(self.new_token(conversion.random)?),
            };
        let converting = Converting { keeps: conversion.keeps, unsigned_with };
        let (epoch, plan) = (self.options.chain.epoch(), self.options.chain.epoch_id());
        Seal { epoch, plan, converting: Some(converting), candidates: Vec::new() }
            .write(&*self.disk)?;
        Ok(converting)
    }

    fn cut_off_above(&self, last: Height, keeps_witness: bool) -> io::Result<()> {
        let shared = &self.reader.0;
        while let Some(above) = shared.catalogue.lock().checkpoints.pop_if(|it| it.height > last) {
            shared.remove(&[Name::Checkpoint(above.height)])?;
        }
        let is_ended =
            |name: &str| OF_THE_ENDED_EPOCH.contains(&name) && !(keeps_witness && name == WITNESS);
        for name in self.disk.list()?.iter().filter(|it| is_ended(it)) {
            self.disk.remove(name)?;
        }
        self.disk.sync()?;

        // The last segment is always rewritten. It may have a torn tail or a stale index, which
        // would pass for damage or for the truth once another follows it.
        let sealed = shared.catalogue.lock().sealed.clone();
        for (at, segment) in sealed.iter().enumerate() {
            if segment.highest_height() > last || at + 1 == sealed.len() {
                self.set_aside(segment, last)?;
                if !rewrite(&self.reader, self.options.owner(), segment, last)? {
                    let name = Name::Segment(segment.number);
                    return Err(io::Error::other(format!("it refused to read `{name}`")));
                }
            }
        }
        shared.write_indexes()
    }

    /// Saves a segment's heights above `last` that paid anything. They are no longer the chain's,
    /// but nothing else may be left to tell the venues what was undone.
    fn set_aside(&self, segment: &Summary, last: Height) -> io::Result<()> {
        let above = segment.heights.iter().flat_map(|run| run.first.max(last.0 + 1)..=run.last);
        let records = above.filter_map(|height| self.height(Height(height)));
        let paying = Vec::from_iter(records.filter(|record| !record.results.is_empty()));
        let Some(first) = paying.first() else { return Ok(()) };
        let name = format!("given-up-by-{}-from-{}", self.options.chain.epoch(), first.height());
        side_file::write(&*self.disk, &name, &paying)
    }

    fn write_base(&self, at_base: AtBase, log: &mut LogWriter) -> io::Result<()> {
        let AtBase { mut state, heights } = at_base;
        let record = heights.last().expect("they end with the base").clone();
        // The new epoch's graph is empty, so all of the ended epoch's is collected.
        let collected = Round(0);
        for record in heights {
            if self.reader.logged(record.height()).is_none() {
                log.append_anchored(Record::Height { record, collected })?;
            }
        }
        log.sync()?;

        let (height, manifest) = (record.height(), state.begin_checkpoint(record.header()));
        let mut checkpoint =
            CheckpointWriter::new(self.reader.0.clone(), crate::Retention::Archive);
        checkpoint.write(CheckpointWrite::Begin { record, collected, manifest })?;
        while let Some((index, bytes)) = state.next_piece() {
            checkpoint.write(CheckpointWrite::Piece { index, bytes })?;
        }
        checkpoint.write(CheckpointWrite::Finish(height))
    }
}
