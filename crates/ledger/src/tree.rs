//! A small tree of digests: the profile tree, the venue tree, and the top of the balance tree.

use tidewater_types::Digest;
use tidewater_types::state::layout::{self, ARITY};

use crate::hashing::{Cell, Hasher, LANES};

/// A tree of fixed depth, whose leaves fill from the left.
pub(crate) struct Tree {
    /// Leaves first. Each cell is four siblings, and the last level's holds the root alone.
    levels: Vec<Vec<Cell>>,
    /// A bit for each cell of leaves that changed since the last root.
    changed: Vec<u64>,
    /// The cells of one level that are to be hashed, in rising order.
    pending: Vec<usize>,
}

impl Tree {
    pub fn new(depth: usize) -> Self {
        Self { levels: vec![Vec::new(); depth + 1], changed: Vec::new(), pending: Vec::new() }
    }

    /// The root of a tree of `depth` over `leaves`.
    pub fn root_of(depth: usize, leaves: impl IntoIterator<Item = Digest>) -> Digest {
        let mut tree = Self::new(depth);
        leaves.into_iter().enumerate().for_each(|(index, leaf)| tree.set(index, leaf));
        tree.root()
    }

    #[inline]
    pub fn set(&mut self, index: usize, leaf: Digest) {
        store(&mut self.levels[0], index, leaf.0);
        let cell = index / ARITY;
        if self.changed.len() <= cell / 64 {
            self.changed.resize(cell / 64 + 1, 0);
        }
        self.changed[cell / 64] |= 1 << (cell % 64);
    }

    /// Hashes the nodes above the changed leaves.
    pub fn root(&mut self) -> Digest {
        let depth = self.levels.len() - 1;
        for (word, bits) in self.changed.iter_mut().enumerate() {
            while *bits != 0 {
                self.pending.push(word * 64 + bits.trailing_zeros() as usize);
                *bits &= *bits - 1;
            }
        }
        let hasher = Hasher::fastest();
        for level in 0..depth {
            let (below, above) = self.levels.split_at_mut(level + 1);
            for group in self.pending.chunks(LANES) {
                let digests = hasher.hash(layout::NODE, group.iter().map(|&at| &below[level][at]));
                for (&node, digest) in group.iter().zip(digests) {
                    store(&mut above[0], node, digest);
                }
            }
            self.pending.iter_mut().for_each(|node| *node /= ARITY);
            self.pending.dedup();
        }
        self.pending.clear();
        self.node(depth, 0)
    }

    /// A digest as of the last root. Leaves are level 0.
    pub fn node(&self, level: usize, index: usize) -> Digest {
        let cell = self.levels[level].get(index / ARITY);
        cell.map_or_else(Digest::default, |cell| Digest(cell.as_chunks().0[index % ARITY]))
    }

    /// The siblings on the way from the leaf at `index` to the root.
    pub fn path(&self, index: usize) -> impl Iterator<Item = Digest> {
        self.levels[..self.levels.len() - 1].iter().zip(0..).flat_map(move |(cells, level)| {
            let node = index / ARITY.pow(level);
            siblings(&cells[node / ARITY], node % ARITY)
        })
    }
}

/// The three digests of `cell` beside the one in `slot`.
pub(crate) fn siblings(cell: &Cell, slot: usize) -> impl Iterator<Item = Digest> {
    (0..ARITY).filter(move |&other| other != slot).map(|other| Digest(cell.as_chunks().0[other]))
}

#[inline]
fn store(cells: &mut Vec<Cell>, index: usize, digest: [u8; 32]) {
    if cells.len() <= index / ARITY {
        cells.resize(index / ARITY + 1, [0; _]);
    }
    cells[index / ARITY].as_chunks_mut().0[index % ARITY] = digest;
}
