//! The pieces that venues have handed this validator, until it forwards them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::Digest;

use super::GIVE_UP_HEIGHTS;
use super::shares::Shares;
use crate::{Fair, Head, Limits, Name, Piece, Source, StripeId};

/// A spare waits this long for its stripe to be rebuilt from the pieces that went at once. Those
/// come by about as short a way as it did.
const SPARE_WAITS: Duration = Duration::from_millis(50);
/// If the stripe is rebuilt, the spare goes only if that is not ordered in this many heights, times
/// the depth of rounds. Liars may have shown it to this carrier, and to few others.
const SPARE_WAITS_HEIGHTS: u32 = 8;

/// What the pool says of a stripe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Pooled,
    Free,
    None,
}

struct Queued {
    coding: Digest,
    piece: Piece,
    heights_waited: u32,
    /// The first step after it came.
    since: Option<Duration>,
}

impl Queued {
    fn is_spare(&self) -> bool {
        self.piece.shape.has_spares && self.piece.position >= self.piece.shape.needed
    }

    fn is_due(&self, place: Place, depth: u32, now: Duration) -> bool {
        match place {
            Place::None => false,
            _ if !self.is_spare() => true,
            Place::Free => self.since.is_some_and(|since| since + SPARE_WAITS <= now),
            Place::Pooled => self.heights_waited >= SPARE_WAITS_HEIGHTS * depth,
        }
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// At most one piece of each stripe. No inner map is empty.
    parcels: BTreeMap<Name, BTreeMap<u8, Box<Queued>>>,
    shares: Shares,
    fair: Fair<Source>,
}

impl Queue {
    pub(super) fn bytes(&self) -> usize {
        self.shares.total()
    }

    /// Queues a piece in place of any other of its stripe, and says whether there was room.
    pub(super) fn push(&mut self, id: StripeId, coding: Digest, piece: Piece) -> bool {
        let (source, bytes) = (id.name.source, Piece::footprint(piece.shape));
        let of_source = self.parcels.range(Name { source, ..Name::default() }..);
        let others =
            of_source.take_while(|(it, _)| it.source == source).filter(|it| *it.0 != id.name);
        if others.count() >= Limits::HELD_PARCELS
            || !self.shares.admits(source, bytes, Limits::QUEUE_BYTES)
        {
            return false;
        }
        self.shares.add(source, bytes, Limits::QUEUE_BYTES);
        let queued = Box::new(Queued { coding, piece, heights_waited: 0, since: None });
        if let Some(old) = self.parcels.entry(id.name).or_default().insert(id.index, queued) {
            self.shares.remove(source, Piece::footprint(old.piece.shape));
        }
        true
    }

    /// Begins the waits of new spares, and says when the next wait ends.
    pub(super) fn time_spares(&mut self, now: Duration) -> Option<Duration> {
        let pieces = self.parcels.values_mut().flat_map(BTreeMap::values_mut);
        let ends =
            pieces.filter(|it| it.is_spare()).map(|it| *it.since.get_or_insert(now) + SPARE_WAITS);
        ends.filter(|end| now < *end).min()
    }

    /// The next piece in fair order, among those that are due. `place` is told a stripe's length.
    pub(super) fn pop(
        &mut self,
        place: impl Fn(StripeId, usize) -> Place,
        depth: u32,
        now: Duration,
    ) -> Option<(Digest, Piece)> {
        let firsts = self.parcels.iter().filter_map(|(&name, pieces)| {
            let mut placed = pieces
                .iter()
                .map(|(&index, it)| {
                    (index, it, place(StripeId { name, index }, it.piece.shape.bytes))
                })
                .take_while(|(.., place)| *place != Place::None);
            let (index, first, _) = placed.find(|(_, it, place)| it.is_due(*place, depth, now))?;
            Some((name.source, Piece::footprint(first.piece.shape) as u64, (name, index)))
        });
        let (name, index) = self.fair.serve(firsts)?;
        let pieces = self.parcels.get_mut(&name)?;
        let first = pieces.remove(&index)?;
        if pieces.is_empty() {
            self.parcels.remove(&name);
        }
        self.shares.remove(name.source, Piece::footprint(first.piece.shape));
        Some((first.coding, first.piece))
    }

    /// After a height, drops the pieces that are of no use or have waited too long.
    pub(super) fn sweep(&mut self, is_of_use: impl Fn(StripeId, &Head) -> bool) {
        self.parcels.retain(|&name, pieces| {
            pieces.retain(|&index, queued| {
                queued.heights_waited += 1;
                let stays = queued.heights_waited < GIVE_UP_HEIGHTS
                    && is_of_use(StripeId { name, index }, &queued.piece.label.head);
                if !stays {
                    self.shares.remove(name.source, Piece::footprint(queued.piece.shape));
                }
                stays
            });
            !pieces.is_empty()
        });
    }
}
