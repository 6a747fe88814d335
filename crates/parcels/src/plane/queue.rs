//! The pieces that venues have handed this validator, until it forwards them.

use std::collections::BTreeMap;

use tidewater_types::{Digest, VenueId};

use super::GIVE_UP_HEIGHTS;
use super::shares::Shares;
use crate::{Fair, Head, Limits, Name, Piece, StripeId};

struct Queued {
    coding: Digest,
    piece: Piece,
    heights_waited: u32,
}

#[derive(Default)]
pub(super) struct Queue {
    /// At most one piece of each stripe. No inner map is empty.
    parcels: BTreeMap<Name, BTreeMap<u8, Box<Queued>>>,
    shares: Shares,
    fair: Fair<VenueId>,
}

impl Queue {
    pub(super) fn bytes(&self) -> usize {
        self.shares.total()
    }

    /// Queues a piece in place of any other of its stripe, and says whether there was room.
    pub(super) fn push(&mut self, id: StripeId, coding: Digest, piece: Piece) -> bool {
        let (venue, bytes) = (id.name.venue, Piece::footprint(piece.shape));
        let of_venue = self.parcels.range(Name { venue, ..Name::default() }..);
        let others = of_venue.take_while(|(it, _)| it.venue == venue).filter(|it| *it.0 != id.name);
        if others.count() >= Limits::HELD_PARCELS
            || !self.shares.admits(venue, bytes, Limits::QUEUE_BYTES)
        {
            return false;
        }
        self.shares.add(venue, bytes, Limits::QUEUE_BYTES);
        let queued = Box::new(Queued { coding, piece, heights_waited: 0 });
        if let Some(old) = self.parcels.entry(id.name).or_default().insert(id.index, queued) {
            self.shares.remove(venue, Piece::footprint(old.piece.shape));
        }
        true
    }

    /// The next piece in fair order, among those whose stripe of so many bytes `has_room`.
    pub(super) fn pop(
        &mut self,
        has_room: impl Fn(StripeId, usize) -> bool,
    ) -> Option<(Digest, Piece)> {
        let firsts = self.parcels.iter().filter_map(|(&name, pieces)| {
            let (&index, first) = pieces.first_key_value()?;
            let (id, shape) = (StripeId { name, index }, first.piece.shape);
            has_room(id, shape.bytes).then_some((name.venue, Piece::footprint(shape) as u64, name))
        });
        let name = self.fair.serve(firsts)?;
        let pieces = self.parcels.get_mut(&name)?;
        let (_, first) = pieces.pop_first()?;
        if pieces.is_empty() {
            self.parcels.remove(&name);
        }
        self.shares.remove(name.venue, Piece::footprint(first.piece.shape));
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
                    self.shares.remove(name.venue, Piece::footprint(queued.piece.shape));
                }
                stays
            });
            !pieces.is_empty()
        });
    }
}
