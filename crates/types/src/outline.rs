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
        let chunks = body.chunks(Self::CHUNK_BYTES).map(|chunk| CHUNK.hash(chunk)).collect();
        Self { length: body.len() as u64, chunks }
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
