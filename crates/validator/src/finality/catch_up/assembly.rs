//! Putting a string of bytes together from its chunks, which may come in any order.

use bytes::Bytes;

use crate::finality::history::CHUNK_BYTES;

pub(super) struct Assembly {
    length: usize,
    chunks: Vec<Option<Box<[u8]>>>,
}

impl Assembly {
    pub(super) fn new(length: usize) -> Self {
        Self { length, chunks: vec![None; length.div_ceil(CHUNK_BYTES)] }
    }

    pub(super) fn length(&self) -> usize {
        self.length
    }

    /// The number and the length of each chunk that has yet to come.
    pub(super) fn missing(&self) -> impl Iterator<Item = (u32, usize)> {
        let missing = (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_none());
        missing.map(|(index, _)| (index, self.length_of(index)))
    }

    /// Keeps a chunk, and says whether it has the right length. It is copied, since it would
    /// otherwise keep its whole message in memory.
    pub(super) fn add(&mut self, index: u32, chunk: &[u8]) -> bool {
        let fits = (index as usize) < self.chunks.len() && chunk.len() == self.length_of(index);
        if fits {
            self.chunks[index as usize].get_or_insert_with(|| chunk.into());
        }
        fits
    }

    pub(super) fn is_complete(&self) -> bool {
        self.missing().next().is_none()
    }

    /// `prefix`, and then all the chunks.
    pub(super) fn join(&self, prefix: &[u8]) -> Bytes {
        assert!(self.is_complete());
        let chunks = self.chunks.iter().flatten().map(|chunk| &**chunk);
        Vec::from_iter(std::iter::once(prefix).chain(chunks)).concat().into()
    }

    fn length_of(&self, index: u32) -> usize {
        CHUNK_BYTES.min(self.length - index as usize * CHUNK_BYTES)
    }
}
