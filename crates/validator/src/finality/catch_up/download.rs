//! Fetching one checkpoint: its record, then its manifest, then its pieces. Execution checks the
//! manifest against the record's state root, and each piece against the manifest.
//!
//! Headers say which checkpoint to fetch, so no peer can offer one of its own. But a validator
//! skips a checkpoint that falls due while it is stopped or still writing the last, so all may lack
//! the one that is named. The search then goes back through the earlier ones. A newer name begins
//! a new search, and the old one goes on in turn with it: names may come faster than a search ends.
//!
//! Invariant: a download is left only if an honest peer lacks its checkpoint, or all that are
//! linked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{Chain, Height, HeightRecord, ValidatorId, ValidatorSet};

use super::records::Records;
use super::{Falsehood, MeanBytes, collected_after};
use crate::finality::execution::Task;
use crate::finality::history::{Answer, Chunk, Item, MAX_CHUNKS};
use crate::peers::Peers;

/// Each lap of the search may go back by this many more checkpoints than the last.
const STEPS_IN_A_LAP: u32 = 8;

/// Goes to execution with a manifest or a piece, and comes back with the verdict.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    pub(super) peer: ValidatorId,
    /// When its download began.
    download: Duration,
}

enum Stage {
    Record(Records),
    Manifest(Arc<HeightRecord>),
    Pieces { record: Arc<HeightRecord>, missing: BTreeSet<u32>, mean: MeanBytes },
}

/// How far the search for a checkpoint that some peer holds has come.
///
/// A silent peer may be a liar, or the only holder. So the search waits for those before each step
/// back. It begins again from the named checkpoint in laps, each more patient than the last.
#[derive(Clone, Copy)]
struct Search {
    named: Height,
    /// The checkpoint whose turn it is.
    at: Height,
    lap: u32,
    waits: u32,
}

impl Search {
    fn from(named: Height) -> Self {
        Self { named, at: named, lap: 1, waits: 0 }
    }

    /// Steps back to the `earlier` checkpoint, or else begins again.
    fn step(mut self, mut earlier: Option<Height>) -> Self {
        if self.waits > STEPS_IN_A_LAP * self.lap {
            (self.lap, self.waits, earlier) = (self.lap + 1, 0, None);
        }
        Self { at: earlier.unwrap_or(self.named), ..self }
    }
}

pub(super) struct Download {
    pub(super) height: Height,
    stage: Stage,
    search: Search,
    /// The next checkpoint of an older search. That has no laps, and ends where the heights do.
    deep: Option<Height>,
    began_at: Duration,
    /// When something last verified.
    progress_at: Duration,
    /// The peers whose last word was that they lack it.
    lacking: ValidatorSet,
}

impl Download {
    /// Starts on the checkpoint that is `named`.
    pub(super) fn new(named: Height, now: Duration) -> Self {
        Self::of(named, Search::from(named), None, now)
    }

    fn of(height: Height, search: Search, deep: Option<Height>, now: Duration) -> Self {
        let (stage, lacking) = (Stage::Record(Records::default()), ValidatorSet::default());
        Self { height, stage, search, deep, began_at: now, progress_at: now, lacking }
    }

    /// Its verified record.
    pub(super) fn record(&self) -> Option<&Arc<HeightRecord>> {
        match &self.stage {
            Stage::Record(_) => None,
            Stage::Manifest(record) | Stage::Pieces { record, .. } => Some(record),
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        matches!(&self.stage, Stage::Pieces { missing, .. } if missing.is_empty())
    }

    fn do_all_lack(&self, peers: &Peers) -> bool {
        let connected = peers.connected();
        !connected.is_empty() && (connected - self.lacking).is_empty()
    }

    fn is_lacked(&self, peers: &Peers) -> bool {
        self.do_all_lack(peers) || peers.has_one_honest(self.lacking)
    }

    /// Whether the newest checkpoint that is `named` may have no holder: an honest peer lacks it,
    /// or nothing has come for all of `patience`.
    pub(super) fn is_in_doubt(
        &self,
        named: Height,
        patience: Duration,
        peers: &Peers,
        now: Duration,
    ) -> bool {
        self.is_lacked(peers) && named == self.search.named || now >= self.progress_at + patience
    }

    /// The download that should replace this one, if any, for a validator that needs `next`.
    pub(super) fn successor(
        &mut self,
        (next, named): (Height, Height),
        patience: Duration,
        peers: &Peers,
        now: Duration,
    ) -> Option<Self> {
        // A newer checkpoint is no reason to leave this one. Otherwise a download that takes longer
        // than the gap between checkpoints would never end.
        if self.is_complete() || !self.is_lacked(peers) {
            return None;
        }
        let is_deep = self.height != self.search.at;
        let is_outdated = named > self.search.named;
        if is_deep || !is_outdated {
            if now >= self.progress_at + patience * self.search.lap {
                self.progress_at = now;
                self.search.waits += u32::from(!is_deep);
            } else if !self.do_all_lack(peers) || matches!(self.stage, Stage::Pieces { .. }) {
                return None;
            }
        }
        let earlier = self.record().map(|record| record.header().previous_checkpoint());
        let earlier = earlier.filter(|earlier| *earlier >= next);
        let (mut search, mut deep) = (self.search, self.deep.filter(|deep| *deep >= next));
        if is_deep {
            deep = earlier;
        } else if !is_outdated {
            search = search.step(earlier);
        } else if deep.is_none() && (earlier.is_some() || search.at < search.named) {
            deep = Some(search.at);
        }
        if is_outdated {
            search = Search::from(named);
        }
        // The newer search takes over from the older one where it meets it.
        deep.take_if(|deep| *deep == search.at);
        let has_turn = !is_deep && self.deep.is_some();
        let height = deep.filter(|_| has_turn).unwrap_or(search.at);
        if height == self.height {
            (self.search, self.deep) = (search, deep);
            return None;
        }
        Some(Self::of(height, search, deep, now))
    }

    pub(super) fn wanted(&mut self, chain: &Chain) -> Vec<(Chunk, usize)> {
        let height = self.height;
        match &mut self.stage {
            Stage::Record(records) => records.wanted([height].into_iter(), chain),
            Stage::Manifest(_) => vec![(Chunk::Item(Item::Manifest(height)), 0)],
            Stage::Pieces { missing, mean, .. } => (missing.iter().take(MAX_CHUNKS))
                .map(|index| (Chunk::Item(Item::Piece(height, *index)), mean.get()))
                .collect(),
        }
    }

    /// Whether it is what this download is fetching now.
    pub(super) fn needs(&self, item: Item) -> bool {
        if let (Stage::Record(_), Item::Header(height)) = (&self.stage, item) {
            return height > self.height;
        }
        item.height() == self.height
            && match (&self.stage, item) {
                (Stage::Record(_), Item::Record(_)) | (Stage::Manifest(_), Item::Manifest(_)) => {
                    true
                }
                (Stage::Pieces { missing, .. }, Item::Piece(_, index)) => missing.contains(&index),
                _ => false,
            }
    }

    pub(super) fn note_lacking(&mut self, peer: ValidatorId) {
        self.lacking.insert(peer);
    }

    /// Takes a chunk that it [needs](Self::needs). Returns the task that will check it, if it
    /// cannot be checked here.
    pub(super) fn receive(
        &mut self,
        peer: ValidatorId,
        (chunk, answer): (Chunk, &Answer),
        chain: &Chain,
        now: Duration,
    ) -> Result<Option<Task>, Falsehood> {
        self.lacking.remove(peer);
        let ticket = Ticket { peer, download: self.began_at };
        match (&mut self.stage, chunk.item(), answer) {
            (Stage::Record(records), ..) => {
                records.receive(chunk, answer, chain)?;
                if let Some(record) = records.take(self.height) {
                    (self.stage, self.progress_at) = (Stage::Manifest(record), now);
                }
                Ok(None)
            }
            (Stage::Manifest(record), _, Answer::Whole(manifest)) => {
                let (record, manifest) = (record.clone(), manifest.clone());
                let collected = collected_after(&record, chain)?;
                Ok(Some(Task::Restore { ticket, record, collected, manifest }))
            }
            (Stage::Pieces { mean, .. }, Item::Piece(_, index), Answer::Whole(bytes)) => {
                mean.add(bytes.len());
                Ok(Some(Task::Piece { ticket, index, bytes: bytes.clone() }))
            }
            _ => Err(Falsehood),
        }
    }

    /// Execution has found a manifest true.
    pub(super) fn add_manifest(&mut self, ticket: Ticket, pieces: u32, now: Duration) {
        // The verdict comes from another thread, and may be about a download that has been
        // replaced.
        if let Stage::Manifest(record) = &self.stage
            && ticket.download == self.began_at
        {
            tracing::info!(height = %self.height, "fetching a checkpoint");
            let (record, missing) = (record.clone(), (0..pieces).collect());
            self.stage = Stage::Pieces { record, missing, mean: MeanBytes::default() };
            self.progress_at = now;
        }
    }

    /// Execution has found a piece true.
    pub(super) fn add_piece(&mut self, ticket: Ticket, index: u32, now: Duration) {
        if let Stage::Pieces { missing, .. } = &mut self.stage
            && ticket.download == self.began_at
            && missing.remove(&index)
        {
            self.progress_at = now;
        }
    }
}
