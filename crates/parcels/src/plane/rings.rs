//! The pieces that have come from peers, until there are enough to rebuild a stripe.
//!
//! Invariant: each peer's pieces fit its own ring, whose oldest make way. There is no limit on
//! unfinished stripes as such. Carriers would fill one in different orders, and deadlock.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::{Digest, ValidatorId, ValidatorSet};

use crate::{Label, Limits, Piece, Shape, Stripe, StripeId};

/// The pieces of one coding.
struct Partial {
    label: Label,
    shape: Shape,
    /// By position: its sender, its number in that sender's ring, and its data.
    pieces: BTreeMap<usize, (ValidatorId, u64, Bytes)>,
}

#[derive(Clone, Default)]
struct Ring {
    /// The coding and position of each piece, oldest first.
    pieces: BTreeMap<u64, (Digest, usize)>,
    bytes: usize,
}

pub(super) struct Rings {
    ring_bytes: usize,
    rings: Vec<Ring>,
    codings: BTreeMap<Digest, Partial>,
    added: u64,
}

impl Rings {
    pub(super) fn new(limits: &Limits) -> Self {
        let rings = vec![Ring::default(); limits.validators];
        Self { ring_bytes: limits.ring_bytes, rings, codings: BTreeMap::new(), added: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        self.rings.iter().map(|ring| ring.bytes).sum()
    }

    pub(super) fn knows(&self, coding: &Digest) -> bool {
        self.codings.contains_key(coding)
    }

    /// Keeps a checked piece, and says whether its coding now has enough.
    pub(super) fn add(&mut self, from: ValidatorId, coding: Digest, piece: Piece) -> bool {
        let Piece { label, shape, position, data, .. } = piece;
        while self.rings[from.index()].bytes + Piece::footprint(shape) > self.ring_bytes {
            self.drop_oldest(from);
        }
        let new = Partial { label, shape, pieces: BTreeMap::new() };
        let (partial, ring) =
            (self.codings.entry(coding).or_insert(new), &mut self.rings[from.index()]);
        partial.pieces.entry(position).or_insert_with(|| {
            self.added += 1;
            ring.pieces.insert(self.added, (coding, position));
            ring.bytes += Piece::footprint(shape);
            (from, self.added, data)
        });
        assert!(ring.bytes <= self.ring_bytes);
        partial.pieces.len() >= shape.needed
    }

    fn drop_oldest(&mut self, of: ValidatorId) {
        let ring = &mut self.rings[of.index()];
        let (_, (coding, position)) = ring.pieces.pop_first().expect("any piece fits a ring");
        let partial = self.codings.get_mut(&coding).expect("a ring lists only what is kept");
        partial.pieces.remove(&position);
        ring.bytes -= Piece::footprint(partial.shape);
        if partial.pieces.is_empty() {
            self.codings.remove(&coding);
        }
    }

    /// The codings that have enough pieces, each with its stripe's length, in order of stripes.
    pub(super) fn complete(&self) -> Vec<(StripeId, usize, Digest)> {
        let complete = self.codings.iter().filter(|(_, it)| it.pieces.len() >= it.shape.needed);
        let mut complete =
            Vec::from_iter(complete.map(|(coding, it)| (it.label.id(), it.shape.bytes, *coding)));
        complete.sort_unstable();
        complete
    }

    /// Drops a coding's pieces.
    pub(super) fn discard(&mut self, coding: &Digest) {
        self.remove(coding);
    }

    /// Uses up a complete coding. Gives what it decodes to, unchecked, and who sent the pieces.
    pub(super) fn rebuild(&mut self, coding: &Digest) -> (Stripe, ValidatorSet) {
        let Partial { label, shape, pieces } = self.remove(coding);
        let senders = pieces.values().map(|(from, ..)| *from).collect();
        let pieces = pieces.into_iter().map(|(position, (.., data))| (position, data)).collect();
        (Stripe { label, contents: shape.join(&pieces) }, senders)
    }

    fn remove(&mut self, coding: &Digest) -> Partial {
        let partial = self.codings.remove(coding).expect("it is kept");
        for (from, number, _) in partial.pieces.values() {
            let ring = &mut self.rings[from.index()];
            ring.pieces.remove(number);
            ring.bytes -= Piece::footprint(partial.shape);
        }
        partial
    }
}
