//! Gathering: a batch that is ordered before it can commit waits here, and a later height runs it.
//!
//! A slice waits for the rest of its net, and a chained batch for the nonce that it follows. Both are
//! ordered like any batch, by any carriers and in any heights, so a height's list is completed from
//! here. The ledger's rules alone decide what commits. Waiting does only what anyone could do by
//! sending the batch again.
//!
//! Invariants:
//! - What waits follows from the heights since the last checkpoint, that one included, and from
//!   nothing else. Every validator has those heights, so nothing here is ever stored. A checkpoint's
//!   list therefore ends with the batches that are to wait on.
//! - A height that orders nothing commits nothing.
//!
//! [Unfinished nets](nets) and [early batches](early) have a room each, since a net needs all its
//! places at once and a chain can use any number. [`timing`] judges whether a batch is in time.

mod early;
mod nets;
mod timing;

use std::cell::LazyCell;
use std::collections::HashSet;

use tidewater_types::{Batch, Digest, DropReason, Height, HeightRecord, Time};

use self::early::Early;
use self::nets::Nets;
use self::timing::Timing;
pub use self::timing::{InDoubt, LeftOut};
use crate::{Block, Ration, State};

/// The batches that have been ordered, and wait for others.
#[derive(Default, PartialEq)]
pub struct Gathering {
    nets: Nets,
    early: Early,
}

impl Gathering {
    /// What waits at a checkpoint, whose height is `record` and whose ledger is `state`.
    pub fn after(record: &HeightRecord, state: &State) -> Self {
        let mut gathering = Self::default();
        gathering.note(Block::of(record), record.height(), state, || true, &mut Vec::new());
        gathering
    }

    /// Every batch that waits.
    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.nets.slices().chain(self.early.batches())
    }

    /// Whether this one does.
    pub fn holds(&self, batch: &Batch) -> bool {
        self.nets.holds(batch) || self.early.holds(batch)
    }

    /// The list of batches for the height that follows `state`, and has `ordered` these. Each net
    /// that they complete stands whole where the first of them stood, and each early batch straight
    /// after the one that it waited for. With it come those that are left out, for some `doubts`.
    pub fn complete(
        &self,
        ordered: Vec<Batch>,
        doubts: &InDoubt,
        ration: Ration,
        state: &State,
        now: Time,
    ) -> (Vec<Batch>, Vec<LeftOut>) {
        let mut timing = Timing::new(state, now, doubts);
        let ordered = self.nets.complete(ordered, state, now);
        (self.early.complete(ordered, &mut timing, ration, state, now), timing.left_out)
    }

    /// What a checkpoint at `height` lists in place of these [completed](Self::complete) `batches`.
    pub fn at_checkpoint(
        &self,
        mut batches: Vec<Batch>,
        state: &State,
        now: Time,
        height: Height,
    ) -> Vec<Batch> {
        batches.extend(self.early.waiting_on(&batches, state, now, height));
        self.nets.at_checkpoint(&batches, state, now, height).unwrap_or(batches)
    }

    /// Keeps what is to wait of a `block` that has just led to `state`. If its `height`
    /// `is_checkpoint`, it keeps nothing else.
    ///
    /// Venues send again what is `dropped`. So that loses the batches that wait, and gains those that
    /// no longer do.
    pub fn note(
        &mut self,
        block: Block<'_>,
        height: Height,
        state: &State,
        is_checkpoint: impl FnOnce() -> bool,
        dropped: &mut Vec<(Digest, DropReason)>,
    ) {
        let is_checkpoint = LazyCell::new(is_checkpoint);
        self.nets.note(block, height, state, || *is_checkpoint, dropped);
        let let_go = self.early.note(block, height, state, || *is_checkpoint);
        if !(dropped.is_empty() && let_go.is_empty()) {
            let mut told: HashSet<_> = dropped.iter().map(|(digest, _)| *digest).collect();
            let untold = let_go.into_iter().filter(|digest| told.insert(*digest));
            dropped.extend(untold.map(|digest| (digest, DropReason::AfterUnused)));
            let waiting: HashSet<_> = self.early.batches().map(Batch::digest).collect();
            dropped.retain(|(digest, _)| !waiting.contains(digest));
        }
    }

    /// Lets go of the batches that may not `stay`, and gives them.
    pub fn retain(&mut self, stays: impl Fn(&Batch) -> bool) -> Vec<Batch> {
        [self.nets.retain(&stays), self.early.retain(&stays)].concat()
    }
}

/// Whether a batch might yet commit.
pub(crate) fn is_live(batch: &Batch, state: &State, now: Time) -> bool {
    let leaf = state.venues().get(batch.terms().venue.index());
    let is_suspended =
        state.council().is_some_and(|it| it.suspended_keys.contains(batch.terms().venue));
    !is_suspended
        && !batch.terms().has_expired_at(now)
        && leaf.is_some_and(|it| it.reaches(*batch.ids().end()))
        && leaf
            .is_some_and(|it| !it.used.overlaps(batch.nonces()) && !it.barred.overlaps(batch.ids()))
}
