//! A small tree of digests: the profile tree, the venue tree, and the top of the balance tree.

use tidewater_types::Digest;
use tidewater_types::state::layout::{self, ARITY};

use crate::hashing::{Cell, Hasher, LANES};
use crate::{each_line, prefetch, prefetch_to_write};

/// The levels at the bottom of a tree that are hashed in [`Span`]s.
const SPAN_LEVELS: usize = 3;
/// A span has a multiple of this many leaves, so that it shares no cell with the next.
const SPAN_UNIT: usize = ARITY.pow(SPAN_LEVELS as u32 + 1);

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

    /// A tree of the first `count` leaves.
    pub fn prefix(&self, count: usize) -> Self {
        let mut tree = Self::new(self.levels.len() - 1);
        (0..count).for_each(|index| tree.set(index, self.node(0, index)));
        tree.root();
        tree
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
        drain_bits(&mut self.changed, &mut self.pending);
        self.root_from(0)
    }

    /// How many leaves each span has, if `leaves` are cut into at most `count` spans.
    pub fn span_leaves(leaves: usize, count: usize) -> usize {
        leaves.div_ceil(count).max(1).next_multiple_of(SPAN_UNIT)
    }

    /// The bottom of a tree of `leaves`, in parts that can be written and hashed side by side.
    pub fn spans(&mut self, leaves: usize, span_leaves: usize) -> Vec<Span<'_>> {
        let count = leaves.div_ceil(span_leaves);
        let span = |nth| Span {
            first_leaf: nth * span_leaves,
            levels: Default::default(),
            changed: Vec::new(),
            pending: Vec::new(),
        };
        let mut spans = Vec::from_iter((0..count).map(span));
        for (level, cells) in self.levels[..=SPAN_LEVELS].iter_mut().enumerate() {
            let each = span_leaves / ARITY.pow(level as u32 + 1);
            cells.resize(cells.len().max(count * each), [0; _]);
            for (span, cells) in spans.iter_mut().zip(cells.chunks_mut(each)) {
                span.levels[level] = cells;
            }
        }
        spans
    }

    /// Hashes the nodes above the cells that [`Span::into_changed`] gave, in rising order.
    pub fn root_above_spans(&mut self, changed: Vec<usize>) -> Digest {
        changed.iter().flat_map(|&at| each_line(&self.levels[SPAN_LEVELS][at])).for_each(prefetch);
        self.pending = changed;
        self.root_from(SPAN_LEVELS)
    }

    fn root_from(&mut self, lowest: usize) -> Digest {
        let depth = self.levels.len() - 1;
        for level in lowest..depth {
            let (below, above) = self.levels.split_at_mut(level + 1);
            let cells = self.pending.last().map_or(0, |last| last / ARITY + 1);
            let above = &mut above[0];
            above.resize(cells.max(above.len()), [0; _]);
            hash_level(&below[level], above, &mut self.pending);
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

/// Neighbouring leaves of a tree, and the nodes just above them. Aligned, so that no two share a
/// cache line.
#[repr(align(128))]
pub(crate) struct Span<'a> {
    first_leaf: usize,
    levels: [&'a mut [Cell]; SPAN_LEVELS + 1],
    /// As in a [`Tree`], but counted from its own first cell.
    changed: Vec<u64>,
    pending: Vec<usize>,
}

impl Span<'_> {
    /// Sets some of its leaves, each given by its index in the tree, and hashes the nodes above.
    pub fn update<'l>(&mut self, leaves: impl Iterator<Item = &'l (u32, Digest)>) {
        self.changed.resize(self.levels[0].len().div_ceil(64), 0);
        for &(index, leaf) in leaves {
            let (cell, slot) = ((index as usize - self.first_leaf) / ARITY, index as usize % ARITY);
            self.levels[0][cell].iter().step_by(64).for_each(prefetch_to_write);
            self.levels[0][cell].as_chunks_mut().0[slot] = leaf.0;
            self.changed[cell / 64] |= 1 << (cell % 64);
        }
        drain_bits(&mut self.changed, &mut self.pending);
        for level in 0..SPAN_LEVELS {
            let (below, above) = self.levels.split_at_mut(level + 1);
            hash_level(below[level], above[0], &mut self.pending);
        }
    }

    /// The cells of its highest level that have changed, by their indices in the tree.
    pub fn into_changed(self) -> impl Iterator<Item = usize> {
        self.pending.into_iter().map(move |cell| cell + self.first_leaf / SPAN_UNIT)
    }
}

/// Appends the index of each bit that is set, in rising order, and clears it.
fn drain_bits(words: &mut [u64], indices: &mut Vec<usize>) {
    for (word, bits) in words.iter_mut().enumerate() {
        while *bits != 0 {
            indices.push(word * 64 + bits.trailing_zeros() as usize);
            *bits &= *bits - 1;
        }
    }
}

/// Stores the digest of each pending cell in its parent, and makes the parents pending.
fn hash_level(below: &[Cell], above: &mut [Cell], pending: &mut Vec<usize>) {
    let hasher = Hasher::fastest();
    for group in pending.chunks(LANES) {
        let digests = hasher.hash(layout::NODE, group.iter().map(|&at| &below[at]));
        for (&node, digest) in group.iter().zip(digests) {
            above[node / ARITY].as_chunks_mut().0[node % ARITY] = digest;
        }
    }
    pending.iter_mut().for_each(|node| *node /= ARITY);
    pending.dedup();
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
