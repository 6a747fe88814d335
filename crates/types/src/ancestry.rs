//! The Merkle tree over a chain's headers, whose root a header's extension holds.
//!
//! It is the tree of [RFC 6962](https://www.rfc-editor.org/rfc/rfc6962#section-2.1), with headers'
//! digests as its leaves. So one path shows that a header is an ancestor of another, whichever keys
//! have since been retired or stolen.

use crate::merkle::parent;
use crate::{Digest, wire_struct};

/// The right edge of that tree, which is all that it takes to add a leaf and to compute the root.
///
/// Invariant: there is one peak for each bit of `leaves` that is set, the highest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    leaves: u64,
    peaks: Vec<Digest>,
}
wire_struct!(Frontier { leaves, peaks[u64::BITS as usize] });

impl Frontier {
    /// No frontier's encoding is longer.
    pub const MAX_BYTES: usize = 11 + size_of::<Digest>() * u64::BITS as usize;

    /// Adds the next header's digest.
    pub fn push(&mut self, leaf: Digest) {
        assert_eq!(self.peaks.len(), self.leaves.count_ones() as usize);
        let joined = self.peaks.len() - self.leaves.trailing_ones() as usize;
        let peak = self.peaks.drain(joined..).rfold(leaf, |right, left| parent(left, right));
        self.peaks.push(peak);
        self.leaves += 1;
    }

    /// The root, which equals that of a [`crate::MerkleTree`] of the same leaves.
    pub fn root(&self) -> Digest {
        self.peaks
            .iter()
            .copied()
            .rev()
            .reduce(|right, left| parent(left, right))
            .unwrap_or_default()
    }

    /// Whether this is the frontier of the tree that has `leaves` leaves and `root`.
    ///
    /// The root alone is not enough: it is also the root of a tree whose only peak is that root.
    pub(crate) fn is_of(&self, leaves: u64, root: Digest) -> bool {
        self.leaves == leaves
            && self.peaks.len() == leaves.count_ones() as usize
            && self.root() == root
    }
}
