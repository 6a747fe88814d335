//! A page of the tree of headers, with its path to the last header of an epoch.
//!
//! One page anchors 256 consecutive heights, however far below that header they lie.
//!
//! Invariant: a page that verifies has the true digest of each of its heights. Its path must have
//! the shape of its place, or inner nodes could pass for leaves, and a true header for a false one.

use std::ops::Range;

use schemars::JsonSchema;
use serde::Serialize;

use crate::{Chain, Digest, Header, Height, MerklePath, MerkleTree, ProofError, wire_struct};

/// The digests of consecutive headers, and the path from their subtree to a base's `history`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct HistoryPage {
    /// The digests, lowest height first.
    pub digests: Vec<Digest>,
    /// The path from the root of their tree.
    pub path: MerklePath,
}
wire_struct!(HistoryPage { digests[HistoryPage::HEIGHTS as usize], path });

/// How the heights in one header's `history` are cut into pages.
#[derive(Clone, Copy, Debug)]
pub struct Paging {
    first: Height,
    end: Height,
    root: Digest,
}

impl Paging {
    /// The pages of `base`. A header of protocol 9, or of an unknown epoch, has none.
    pub fn of(chain: &Chain, base: &Header) -> Option<Self> {
        let first = chain.in_epoch(base.epoch())?.history_from();
        Some(Self { first, end: base.height, root: base.extension?.history })
    }

    /// How many pages there are. The last may be short.
    pub fn count(&self) -> u64 {
        self.end.since(self.first).div_ceil(HistoryPage::HEIGHTS)
    }

    /// The number of the page that has `height`, if any has.
    pub fn page_of(&self, height: Height) -> Option<u64> {
        let is_inside = (self.first..self.end).contains(&height);
        is_inside.then(|| height.since(self.first) / HistoryPage::HEIGHTS)
    }

    /// The heights of one page.
    pub fn heights(&self, number: u64) -> Range<u64> {
        let start = self.first.0 + number * HistoryPage::HEIGHTS;
        start..self.end.0.min(start + HistoryPage::HEIGHTS)
    }

    /// Checks that `page` is the one with this number.
    pub fn verify(&self, number: u64, page: &HistoryPage) -> Result<(), ProofError> {
        let (mut sides, mut length) = (0, 0);
        let (mut at, mut width) = (number, self.count());
        while width > 1 {
            if at ^ 1 < width {
                (sides, length) = (sides | (at & 1) << length, length + 1);
            }
            (at, width) = (at / 2, width.div_ceil(2));
        }
        let holds = page.digests.len() == self.heights(number).count()
            && (page.path.sides, page.path.siblings.len()) == (sides, length)
            && page.path.root(MerkleTree::new(page.digests.clone()).root()) == Some(self.root);
        holds.then_some(()).ok_or(ProofError::Mismatch("page of history"))
    }
}

impl HistoryPage {
    /// The heights of a full page. It is a power of two, so each page is a subtree.
    pub const HEIGHTS: u64 = 256;

    /// The whole path from `digests[index]` to the base's `history`.
    pub fn path_of(&self, index: usize) -> MerklePath {
        let mut path = MerkleTree::new(self.digests.clone()).path(index);
        path.sides |= self.path.sides << path.siblings.len();
        path.siblings.extend(&self.path.siblings);
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Frontier, Header};

    #[test]
    fn a_page_verifies_only_in_its_own_place_and_gives_the_path_of_each_of_its_headers() {
        let leaf = |height: u64| Header::resume_digest(&height.to_le_bytes());
        for leaves in [1, 255, 256, 257, 512, 769, 1400] {
            let mut frontier = Frontier::default();
            (7..7 + leaves).for_each(|height| frontier.push(leaf(height)));
            let paging =
                Paging { first: Height(7), end: Height(7 + leaves), root: frontier.root() };
            let digests = |number| Vec::from_iter(paging.heights(number).map(leaf));
            let roots = (0..paging.count()).map(|number| MerkleTree::new(digests(number)).root());
            let roots = MerkleTree::new(roots.collect());
            for number in 0..paging.count() {
                let page =
                    HistoryPage { digests: digests(number), path: roots.path(number as usize) };
                let fits = |place: &u64| paging.verify(*place, &page).is_ok();
                assert!((0..paging.count()).filter(fits).eq([number]));
                for (index, digest) in page.digests.iter().enumerate() {
                    assert_eq!(page.path_of(index).root(*digest), Some(paging.root));
                }
                let node = vec![MerkleTree::new(digests(number)).root()];
                let folded = HistoryPage { digests: node, ..page.clone() };
                assert!(folded == page || paging.verify(number, &folded).is_err());
            }
        }
    }
}
