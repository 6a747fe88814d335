//! Systematic Reed–Solomon coding of a stripe, by `reed-solomon-simd`.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::ReedSolomonDecoder;
use tidewater_types::{Committee, wire_struct};

use crate::Supply;

/// A stripe is cut into pieces of up to this length, unless that would make too many.
const PIECE_BYTES: usize = 12 << 10;
/// With this many carriers beyond twice the need, liars spoil under one draw in a thousand.
const SPARE_CARRIERS: usize = 5;
const SUPPORTED: &str = "the pieces are few, distinct, and of one even length";

/// How a stripe is coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The stripe's length.
    pub bytes: usize,
    /// How many pieces rebuild it.
    pub needed: usize,
    /// How many pieces there are.
    pub total: usize,
    /// Whether all but the first `needed` are **spares**, which their carriers hold back at first.
    pub has_spares: bool,
}
wire_struct!(Shape { bytes, needed, total, has_spares });

impl Shape {
    /// A venue's coding, whose carriers have been doubled `widenings` times.
    pub fn of_venue(bytes: usize, validators: usize, widenings: u32) -> Self {
        let needed = bytes.div_ceil(PIECE_BYTES).min(validators * 3 / 5).max(1);
        let total = (2 * needed + SPARE_CARRIERS) << widenings.min(8);
        Self { bytes, needed, total: total.min(validators), has_spares: false }
    }

    /// The coding for a repair. Every validator has a piece, and the honest holders suffice.
    pub fn of_repair(bytes: usize, committee: Committee, supply: Supply) -> Self {
        let (needed, total) = (supply.repair_pieces(committee), committee.size());
        Self { bytes, needed, total, has_spares: false }
    }

    /// A relay's one piece is its whole stripe.
    pub fn of_relay(bytes: usize) -> Self {
        Self { bytes, needed: 1, total: 1, has_spares: false }
    }

    /// The length of each piece. The code works on pairs of bytes.
    pub fn piece_bytes(self) -> usize {
        match self.needed {
            1 => self.bytes,
            needed => self.bytes.div_ceil(needed).next_multiple_of(2),
        }
    }

    /// All the pieces of a stripe.
    pub fn split(self, stripe: &Bytes) -> Vec<Bytes> {
        assert_eq!(stripe.len(), self.bytes);
        if self.needed == 1 {
            return vec![stripe.clone(); self.total];
        }
        let length = self.piece_bytes();
        Work::add(Work { encoded_bytes: (length * self.total) as u64, ..Work::default() });
        let mut padded = stripe.to_vec();
        padded.resize(length * self.needed, 0);
        let padded = Bytes::from(padded);
        let plain = padded.chunks(length);
        let extra = reed_solomon_simd::encode(self.needed, self.total - self.needed, plain.clone());
        let extra = extra.expect(SUPPORTED).into_iter().map(Bytes::from);
        plain.map(|piece| padded.slice_ref(piece)).chain(extra).collect()
    }

    /// Decodes enough pieces, by their positions. If the coding was false, so is the result.
    pub fn join(self, pieces: &BTreeMap<usize, Bytes>) -> Bytes {
        assert!(pieces.len() >= self.needed);
        if self.needed == 1 {
            return Bytes::copy_from_slice(pieces.values().next().expect("there is one"));
        }
        if pieces.range(..self.needed).count() == self.needed {
            let plain = Vec::from_iter(pieces.values().take(self.needed).map(|it| &it[..]));
            return Bytes::from(plain.concat()).slice(..self.bytes);
        }
        Work::add(Work { decodings: 1, decoded_bytes: self.bytes as u64, ..Work::default() });
        let (extra, length) = (self.total - self.needed, self.piece_bytes());
        let mut decoder = ReedSolomonDecoder::new(self.needed, extra, length).expect(SUPPORTED);
        for (&position, piece) in pieces {
            match position.checked_sub(self.needed) {
                None => decoder.add_original_shard(position, piece).expect(SUPPORTED),
                Some(index) => decoder.add_recovery_shard(index, piece).expect(SUPPORTED),
            }
        }
        let restored = decoder.decode().expect(SUPPORTED);
        let mut stripe = Vec::with_capacity(length * self.needed);
        for position in 0..self.needed {
            let given = pieces.get(&position).map(|piece| &piece[..]);
            stripe.extend(given.or_else(|| restored.restored_original(position)).expect(SUPPORTED));
        }
        stripe.truncate(self.bytes);
        stripe.into()
    }
}

/// A count of the coding that a thread has done, which the simulator charges for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The bytes of all the pieces that were made.
    pub encoded_bytes: u64,
    /// How many stripes were decoded.
    pub decodings: u64,
    /// Their bytes.
    pub decoded_bytes: u64,
}

thread_local! {
    static DONE: Cell<Work> = Cell::default();
}

impl Work {
    /// Does `work`, and counts its coding. Calls do not nest.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        DONE.take();
        (work(), DONE.take())
    }

    fn add(more: Self) {
        DONE.set(Self {
            encoded_bytes: DONE.get().encoded_bytes + more.encoded_bytes,
            decodings: DONE.get().decodings + more.decodings,
            decoded_bytes: DONE.get().decoded_bytes + more.decoded_bytes,
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_needed_pieces_rebuild_a_stripe() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for validators in [1, 2, 3, 4, 7, 31, 150, 256, 320] {
            for bytes in [1, 111, PIECE_BYTES, PIECE_BYTES + 1, 100_001, 1 << 20] {
                let stripe = Bytes::from_iter((0..bytes).map(|_| rng.random::<u8>()));
                let committee = Committee::of(validators);
                let repair = |supply: &Supply| Shape::of_repair(bytes, committee, *supply);
                let repairs = Supply::all(committee).iter().map(repair);
                for shape in repairs.chain([Shape::of_venue(bytes, validators, 0)]) {
                    let mut pieces = Vec::from_iter(shape.split(&stripe).into_iter().enumerate());
                    assert_eq!(pieces.len(), shape.total);
                    pieces.shuffle(rng);
                    pieces.truncate(shape.needed);
                    assert!(shape.join(&pieces.into_iter().collect()) == stripe, "{shape:?}");
                }
            }
        }
    }

    #[test]
    fn the_honest_suffice_for_the_widest_coding() {
        for validators in 1..=320 {
            let shape = Shape::of_venue(1 << 20, validators, u32::MAX);
            assert!(shape.total - Committee::of(validators).max_faulty() >= shape.needed);
        }
    }
}
