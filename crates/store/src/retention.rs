//! Keeping the folder within its size, by whole segments and checkpoints, oldest first.
//!
//! Whatever the size, nothing goes that the newest ripe checkpoint needs: no later height, and no
//! vertex or parcel above its collection round. Nor does the newest segment on disk, which holds the
//! last own vertex.

use std::io;

use tidewater_types::Height;

use crate::catalogue::{Catalogue, Shared};
use crate::checkpoint::KEPT;
use crate::name::Name;

/// How much history to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// All of it.
    Archive,
    /// The same, but the heights below this one are given up if they are missing.
    ArchiveFrom(Height),
    /// As much as fits in a folder of this size. The folder is larger only if it must be to hold
    /// two checkpoints, the heights since the newest ripe one, and whatever is
    /// not yet collected.
    Bytes(u64),
}

impl Retention {
    /// The height from which an archive must hold every one, or `None` if this is no archive.
    pub fn archive_from(self) -> Option<Height> {
        match self {
            Self::Archive => Some(Height(1)),
            Self::ArchiveFrom(first) => Some(first.max(Height(1))),
            Self::Bytes(_) => None,
        }
    }

    /// A size for segments: small enough to prune finely and to scan quickly at start.
    pub fn segment_bytes(self) -> u64 {
        const LARGEST: u64 = 64 << 20;
        match self {
            Self::Archive | Self::ArchiveFrom(_) => LARGEST,
            Self::Bytes(limit) => (limit / 16).clamp(64 << 10, LARGEST),
        }
    }

    /// What the full segments and the checkpoints may take, which leaves two segments to spare.
    pub(crate) fn room(self) -> u64 {
        match self {
            Self::Archive | Self::ArchiveFrom(_) => u64::MAX,
            Self::Bytes(limit) => limit.saturating_sub(2 * self.segment_bytes()),
        }
    }

    /// Segments are compacted while they take more than this. An archive compacts all that are worth it, or
    /// liars could fill its disk with what is never ordered.
    pub(crate) fn compacted_above(self) -> u64 {
        if self.archive_from().is_some() { 0 } else { self.room() }
    }

    /// How large the open segment may grow before the last one, of `sealed_bytes`, has been dealt
    /// with. They share the two segments to spare with compaction, which needs half of one.
    pub(crate) fn headroom_after(self, sealed_bytes: u64) -> u64 {
        (self.segment_bytes() * 3 / 2).saturating_sub(sealed_bytes)
    }

    /// Prunes until there is room for two more segments and one more checkpoint.
    ///
    /// Only segments below `newest` may go. That one must be on disk already.
    pub(crate) fn prune(self, shared: &Shared, newest: u64) -> io::Result<()> {
        let Self::Bytes(_) = self else { return Ok(()) };
        let pruned = shared.catalogue.lock().prune(self.room(), newest);
        shared.remove(&pruned)
    }
}

impl Catalogue {
    pub(crate) fn disk_bytes(&self) -> u64 {
        let segments = self.sealed.iter().map(|summary| summary.disk_bytes());
        let checkpoints = self.checkpoints.iter().map(|checkpoint| checkpoint.disk_bytes());
        segments.chain(checkpoints).fold(0, u64::saturating_add)
    }

    /// Whether the folder, with one more checkpoint, would take more than `room`.
    pub(crate) fn exceeds(&self, room: u64) -> bool {
        let next_checkpoint = self.checkpoints.last().map_or(0, |newest| newest.disk_bytes());
        self.disk_bytes().saturating_add(next_checkpoint) > room
    }

    /// Forgets the oldest files until the rest fit, and names them.
    fn prune(&mut self, room: u64, newest: u64) -> Vec<Name> {
        let (mut pruned, mut nth) = (Vec::new(), 0);
        while self.exceeds(room)
            && self.stays_ripe(0)
            && let Some(base) = self.checkpoints.get(nth)
        {
            let unneeded = self.sealed.pop_front_if(|oldest| {
                oldest.number < newest
                    && oldest.highest_round <= base.collected()
                    && oldest.highest_height() <= base.height
            });
            match unneeded {
                Some(gone) => {
                    self.unwritten_indexes.remove(&gone.number);
                    pruned.extend([Name::Segment(gone.number), Name::Index(gone.number)]);
                }
                None if self.checkpoints.len() > KEPT && self.stays_ripe(1) => {
                    pruned.push(self.retire_oldest_checkpoint());
                }
                None if self.stays_ripe(nth + 1) => nth += 1,
                None => break,
            }
        }
        self.recount_retained();
        pruned
    }
}
