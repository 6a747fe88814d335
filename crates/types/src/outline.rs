//! How a header commits to the bytes of its height, so that they can be fetched from many peers
//! in chunks that each verify alone.

use crate::{Batch, BatchResult, Digest, Domain, Wire, wire::put_list, wire_struct};

const CHUNK: Domain = Domain::new("tidewater/body-chunk");
const OUTLINE: Domain = Domain::new("tidewater/body");

/// The length of a height's [body](Outline::body), and the digest of each of its chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    /// The body's length in bytes.
    pub length: u64,
    /// The digest of each [`Outline::CHUNK_BYTES`] of it. The last chunk may be shorter.
    pub chunks: Vec<Digest>,
}
wire_struct!(Outline { length, chunks });

impl Outline {
    /// The length of a chunk. Headers depend on it.
    pub const CHUNK_BYTES: usize = 128 << 10;

    /// A height's **body**: its record's encoding, less the certified header. Certificates differ
    /// between validators, and bodies do not.
    pub fn body(resume: &bytes::Bytes, batches: &[Batch], results: &[BatchResult]) -> Vec<u8> {
        const USUAL_RESULT_BYTES: usize = 256;
        let usual = batches.iter().map(|batch| batch.bytes().len() + USUAL_RESULT_BYTES);
        let mut body = Vec::with_capacity(2 * resume.len() + usual.sum::<usize>());
        resume.put(&mut body);
        put_list(batches, &mut body);
        put_list(results, &mut body);
        body
    }

    /// The outline of a body.
    pub fn of(body: &[u8]) -> Self {
        let mut outline = Self { length: 0, chunks: Vec::new() };
        outline.add(body);
        outline
    }

    /// The outline of the [body](Self::body) of these parts. That is never held whole, so each chunk
    /// is hashed while it is in the cache.
    pub fn of_parts(resume: &bytes::Bytes, batches: &[Batch], results: &[BatchResult]) -> Self {
        let (mut outline, mut rest) = (Self::of(&[]), Vec::new());
        resume.put(&mut rest);
        outline.add_list(batches, &mut rest);
        outline.add_list(results, &mut rest);
        outline.add(&rest);
        outline
    }

    /// Adds the whole chunks of `rest` and of a list after it, and leaves what remains there.
    fn add_list(&mut self, items: &[impl Wire], rest: &mut Vec<u8>) {
        items.len().put(rest);
        for item in items {
            item.put(rest);
            self.add(rest.drain(..rest.len() - rest.len() % Self::CHUNK_BYTES).as_slice());
        }
    }

    fn add(&mut self, bytes: &[u8]) {
        self.length += bytes.len() as u64;
        self.chunks.extend(bytes.chunks(Self::CHUNK_BYTES).map(|chunk| CHUNK.hash(chunk)));
    }

    /// What a header holds as its `body`.
    pub fn digest(&self) -> Digest {
        OUTLINE.hash_value(self)
    }

    /// Whether `chunk` is the one at `index`.
    pub fn has(&self, index: usize, chunk: &[u8]) -> bool {
        self.chunks.get(index) == Some(&CHUNK.hash(chunk))
    }
}
