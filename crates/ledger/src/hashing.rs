//! BLAKE3 on many 128-byte inputs at once, one in each SIMD lane.
//!
//! This is the only use of `blake3::platform`, which is outside semver. Every digest equals that of
//! the ordinary keyed call.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use tidewater_types::Domain;

/// What is hashed: a leaf of 16 balances, or a node's four children.
pub(crate) type Cell = [u8; 128];
/// How many cells are hashed together: the lanes of AVX-512.
pub(crate) const LANES: usize = 16;

// Flags from the BLAKE3 specification, section 2.2.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// One set of SIMD instructions to hash with. All give the same digests.
#[derive(Clone, Copy, Debug)]
pub struct Hasher(Platform);

impl Hasher {
    /// The widest that this processor has.
    pub fn fastest() -> Self {
        Self(Platform::detect())
    }

    /// Every one that this processor has, from the fastest down to no SIMD at all.
    pub fn available() -> Vec<Self> {
        let mut platforms = vec![Platform::detect()];
        #[cfg(target_arch = "x86_64")]
        platforms.extend([Platform::avx2(), Platform::sse41()].into_iter().flatten());
        platforms.push(Platform::portable());
        platforms.into_iter().map(Self).collect()
    }

    /// The digests of up to [`LANES`] cells.
    #[inline]
    pub(crate) fn hash<'a>(
        self,
        domain: Domain,
        cells: impl ExactSizeIterator<Item = &'a Cell>,
    ) -> [[u8; 32]; LANES] {
        // BLAKE3 takes leftover lanes in ever narrower calls, so it is quicker to pad them.
        let lanes = match cells.len() {
            few @ 0..=2 => few,
            many => many.next_multiple_of(self.0.simd_degree()).min(LANES),
        };
        let mut inputs = [&[0; _]; LANES];
        inputs.iter_mut().zip(cells).for_each(|(input, cell)| *input = cell);
        let mut digests = [[0; 32]; LANES];
        self.0.hash_many(
            &inputs[..lanes],
            &words_from_le_bytes_32(domain.key()),
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END | ROOT,
            digests[..lanes].as_flattened_mut(),
        );
        digests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_agrees_with_the_ordinary_call() {
        let domain = Domain::new("test");
        let cells: [Cell; LANES] =
            std::array::from_fn(|cell| std::array::from_fn(|byte| (cell * 31 + byte) as u8));
        for hasher in Hasher::available() {
            for count in 0..=LANES {
                let digests = hasher.hash(domain, cells[..count].iter());
                for (cell, digest) in cells[..count].iter().zip(digests) {
                    assert_eq!(digest, domain.hash(cell).0, "{hasher:?}, {count} at once");
                }
            }
        }
    }
}
