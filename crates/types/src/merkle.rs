//! A binary Merkle tree over a list of digests.
//!
//! Neighbours are paired level by level, and an odd one out moves up unchanged. Leaves must come
//! from a hashing domain of their own, so that a node cannot pass for one.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, wire_struct};

const NODE: Domain = Domain::new("tidewater/merkle-node");

pub(crate) fn parent(left: Digest, right: Digest) -> Digest {
    NODE.hash([left.0, right.0].as_flattened())
}

/// Every level of a tree, leaves first.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, odd) = level.as_chunks();
            let parents = pairs.iter().map(|&[left, right]| parent(left, right));
            levels.push(parents.chain(odd.iter().copied()).collect());
        }
        Self { levels }
    }

    /// The root. That of no leaves is all zeros.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// The path from the leaf at `index` to the root.
    pub fn path(&self, index: usize) -> MerklePath {
        let mut path = MerklePath::default();
        for (depth, level) in self.levels.iter().enumerate() {
            let at = index >> depth;
            if let Some(&sibling) = level.get(at ^ 1) {
                path.sides |= (at as u64 & 1) << path.siblings.len();
                path.siblings.push(sibling);
            }
        }
        path
    }
}

/// The siblings on the way from a leaf to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MerklePath {
    /// Bit `i` is set when sibling `i` is on the left.
    pub sides: u64,
    /// The siblings, lowest first.
    pub siblings: Vec<Digest>,
}
wire_struct!(MerklePath { sides, siblings });

impl MerklePath {
    /// This path, and then the one `above`, which begins where it ends.
    pub fn then(mut self, above: Self) -> Self {
        self.sides |= above.sides << self.siblings.len();
        self.siblings.extend(above.siblings);
        self
    }

    /// The root that this path gives for `leaf`.
    ///
    /// There is none if `sides` has a bit that no sibling uses, or too few bits. Otherwise whoever
    /// passes on a receipt could change its bytes, and spoil it for a stricter reader.
    pub fn root(&self, leaf: Digest) -> Option<Digest> {
        if self.siblings.len() > u64::BITS as usize {
            return None;
        }
        let (mut node, mut sides) = (leaf, self.sides);
        for &sibling in &self.siblings {
            node = if sides & 1 == 1 { parent(sibling, node) } else { parent(node, sibling) };
            sides >>= 1;
        }
        (sides == 0).then_some(node)
    }
}
