//! Confirming signatures of keys that sign all day, from tables of each key's multiples.
//!
//! With the multiples of `B` and of a key `A` at hand, `[s]B − [h]A` is 69 additions and no
//! doubling. If it encodes to the signature's `R`, the signature is good under ZIP-215.
//!
//! Invariant: nothing is refused here. What is not confirmed goes to the library, so a validator
//! with tables and one without give every signature the same verdict.

use std::collections::HashMap;
use std::fmt;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::PublicKey;

/// 220 kB for each key. One bit more would save a tenth of the work, and take 380 kB.
const KEY_DIGIT_BITS: usize = 6;
/// 2 MB, once.
const BASE_DIGIT_BITS: usize = 10;
/// A reduced scalar has 253 bits, and writing it in signed digits may carry into one more.
const SCALAR_BITS: usize = 254;

/// For each place of a scalar written in signed digits, a point times every positive digit there.
struct Multiples {
    digit_bits: usize,
    points: Vec<EdwardsPoint>,
}

impl Multiples {
    fn of(point: EdwardsPoint, digit_bits: usize) -> Self {
        let (places, digits) = (SCALAR_BITS.div_ceil(digit_bits), 1 << (digit_bits - 1));
        let (mut points, mut unit) = (Vec::with_capacity(places * digits), point);
        for _ in 0..places {
            points.extend(std::iter::successors(Some(unit), |sum| Some(sum + unit)).take(digits));
            unit = points[points.len() - 1] + points[points.len() - 1];
        }
        Self { digit_bits, points }
    }

    /// Points that add up to `scalar` times ours, each with whether to subtract it instead.
    fn terms(&self, scalar: Scalar) -> impl Iterator<Item = (EdwardsPoint, bool)> {
        let (bytes, radix, mut carry) = (scalar.to_bytes(), 1 << self.digit_bits, 0);
        self.points.chunks(radix / 2).enumerate().filter_map(move |(place, multiples)| {
            let bit = place * self.digit_bits;
            let byte = |nth: usize| bytes.get(bit / 8 + nth).map_or(0, |byte| usize::from(*byte));
            let digit = ((byte(0) | byte(1) << 8 | byte(2) << 16) >> (bit % 8)) % radix + carry;
            carry = usize::from(digit > radix / 2);
            Some((multiples[digit.min(radix - digit).checked_sub(1)?], carry == 1))
        })
    }
}

/// One signature, and the parts of the message that it should be over.
pub(crate) struct Signed<'a> {
    pub(crate) key: &'a PublicKey,
    pub(crate) signature: &'a [u8],
    pub(crate) namespace: &'a [u8],
    pub(crate) statement: &'a [u8],
}

/// The multiples of the base point, and of the negative of each of some keys.
pub(crate) struct Tables {
    base: Multiples,
    keys: HashMap<[u8; 32], Multiples>,
}

impl Tables {
    /// Leaves out a key that is not a point.
    pub(crate) fn new<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> Self {
        let tabulate = |key: [u8; 32]| {
            Some((key, Multiples::of(-CompressedEdwardsY(key).decompress()?, KEY_DIGIT_BITS)))
        };
        Self {
            base: Multiples::of(ED25519_BASEPOINT_POINT, BASE_DIGIT_BITS),
            keys: keys.map(PublicKey::to_bytes).filter_map(tabulate).collect(),
        }
    }

    /// Says of each signature whether it is certainly good.
    pub(crate) fn confirm(&self, signatures: &[Signed<'_>]) -> Vec<bool> {
        let sums: Vec<_> = signatures.iter().map(|signed| self.expected_r(signed)).collect();
        let points: Vec<_> = sums.iter().flatten().copied().collect();
        if points.is_empty() {
            return vec![false; signatures.len()];
        }
        // Encoding a point takes an inversion, and these all share one.
        let mut encodings = EdwardsPoint::compress_batch_alloc(&points).into_iter();
        let is_confirmed = |(signed, sum): (&Signed<'_>, &Option<_>)| {
            sum.and_then(|_| encodings.next()).is_some_and(|r| r.0 == signed.signature[..32])
        };
        signatures.iter().zip(&sums).map(is_confirmed).collect()
    }

    /// `[s]B − [h]A`, unless the key has no table or `s` is not reduced.
    fn expected_r(&self, signed: &Signed<'_>) -> Option<EdwardsPoint> {
        let Signed { key, signature, namespace, statement } = *signed;
        let (key, (r, s)) = (key.to_bytes(), signature.split_last_chunk()?);
        let (minus_a, s) = (self.keys.get(&key)?, Scalar::from_canonical_bytes(*s).into_option()?);
        let challenge = [r, &key, &[namespace.len() as u8], namespace, statement].concat();
        let h = Scalar::from_bytes_mod_order_wide(&Sha512::digest(challenge).into());

        // The tables are far larger than any cache. Read all together, the misses overlap.
        let terms: Vec<_> = self.base.terms(s).chain(minus_a.terms(h)).collect();
        let add = |sum, (point, subtract): &(EdwardsPoint, bool)| match subtract {
            true => sum - point,
            false => sum + point,
        };
        Some(terms.iter().fold(EdwardsPoint::default(), add))
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Tables(of {} keys)", self.keys.len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::SecretKey;

    fn multiplies_as_the_library_does(scalar: Scalar) -> bool {
        [KEY_DIGIT_BITS, BASE_DIGIT_BITS].into_iter().all(|digit_bits| {
            let multiples = Multiples::of(ED25519_BASEPOINT_POINT, digit_bits);
            let terms = multiples.terms(scalar).map(|(it, minus)| if minus { -it } else { it });
            terms.sum::<EdwardsPoint>() == EdwardsPoint::mul_base(&scalar)
        })
    }

    #[test]
    fn carries_run_through_every_place() {
        let repeated = [0x00, 0x20, 0x7f, 0x80, 0xff].map(|byte| {
            Scalar::from_bytes_mod_order(std::array::from_fn(|at| byte >> (at / 31 * 4)))
        });
        assert!(repeated.into_iter().chain([-Scalar::ONE]).all(multiplies_as_the_library_does));
    }

    #[test]
    fn a_good_signature_is_confirmed_only_if_its_key_has_a_table() {
        let keys = [0, 1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
        let signatures = [0, 1, 2]
            .map(|seed| ed25519_zebra::SigningKey::from([seed; 32]).sign(b"\x02abc").to_bytes());
        let signed = |(key, signer): (usize, usize)| Signed {
            key: &keys[key],
            signature: &signatures[signer],
            namespace: b"ab",
            statement: b"c",
        };
        let lot = [(2, 2), (0, 0), (0, 1), (1, 1)].map(signed);
        assert_eq!(Tables::new(keys[..2].iter()).confirm(&lot), [false, true, false, true]);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn any_scalar_multiplies_as_in_the_library(bytes: [u8; 32]) {
            prop_assert!(multiplies_as_the_library_does(Scalar::from_bytes_mod_order(bytes)));
        }
    }
}
