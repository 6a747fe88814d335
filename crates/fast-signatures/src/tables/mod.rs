//! Confirming signatures of keys that sign all day, from tables of each key's multiples.
//!
//! With the multiples of `B` and of a key `A` at hand, `[s]B − [h]A` is 59 additions and no
//! doubling. If it encodes to the signature's `R`, the signature is good under ZIP-215.
//!
//! Invariant: nothing is refused here. What is not confirmed goes to ed25519-zebra, so a validator
//! with tables and one without give every signature the same verdict.

mod curve;
mod field;

use std::collections::HashMap;
use std::fmt;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use sha2::{Digest as _, Sha512};
use tidewater_types::{Accelerator, Chain, Charter, PublicKey, Signed};

use self::curve::{Addend, Point};

/// 300 kB for each key. One bit more would save a twelfth of the work, and take 520 kB.
const KEY_DIGIT_BITS: usize = 7;
/// 6 MB, once.
const BASE_DIGIT_BITS: usize = 12;
/// A reduced scalar has 253 bits, and writing it in signed digits may carry into one more.
const SCALAR_BITS: usize = 254;
/// The tables are far larger than any cache. A miss takes about as long as this many additions.
const TERMS_PREFETCHED: usize = 8;
/// With this many, the library is as quick as the tables, which false signatures would only add to.
const TOO_MANY: usize = 256;

/// A point from a table, and whether to subtract it.
type Term<'a> = (&'a Addend, bool);

/// For each place of a scalar written in signed digits, a point times every positive digit there.
struct Multiples {
    digit_bits: usize,
    addends: Vec<Addend>,
}

impl Multiples {
    fn of(encoding: [u8; 32], digit_bits: usize) -> Option<Self> {
        let (places, digits) = (SCALAR_BITS.div_ceil(digit_bits), 1 << (digit_bits - 1));
        let (mut addends, mut unit) =
            (Vec::with_capacity(places * digits), Point::decode(encoding)?);
        for _ in 0..places {
            let step = Point::addends(&[unit]).next()?;
            let multiples = std::iter::successors(Some(unit), |sum| Some(sum.add(&step, false)));
            let multiples: Vec<_> = multiples.take(digits).collect();
            addends.extend(Point::addends(&multiples));
            unit = multiples.last()?.add(addends.last()?, false);
        }
        Some(Self { digit_bits, addends })
    }

    /// Terms that add up to `scalar` times the point.
    fn terms(&self, scalar: Scalar) -> impl Iterator<Item = Term<'_>> {
        let (bytes, radix, mut carry) = (scalar.to_bytes(), 1 << self.digit_bits, 0);
        self.addends.chunks(radix / 2).enumerate().filter_map(move |(place, multiples)| {
            let bit = place * self.digit_bits;
            let byte = |nth: usize| bytes.get(bit / 8 + nth).map_or(0, |byte| usize::from(*byte));
            let bits = (byte(0) | byte(1) << 8 | byte(2) << 16) >> (bit % 8);
            let digit = (bits & (radix - 1)) + carry;
            carry = usize::from(digit > radix / 2);
            Some((&multiples[digit.min(radix - digit).checked_sub(1)?], carry == 1))
        })
    }
}

fn sum(terms: &[Term<'_>]) -> Point {
    terms.iter().take(TERMS_PREFETCHED).for_each(|(addend, _)| addend.prefetch());
    let mut sum = Point::IDENTITY;
    for (at, (addend, subtract)) in terms.iter().enumerate() {
        terms.get(at + TERMS_PREFETCHED).inspect(|(later, _)| later.prefetch());
        sum = sum.add(addend, *subtract);
    }
    sum
}

/// The multiples of the base point, and of some keys.
pub struct Tables {
    base: Multiples,
    keys: HashMap<[u8; 32], Multiples>,
}

impl Tables {
    /// Takes 300 kB for each key: the validators', and at most as many venues'.
    pub fn of(chain: &Chain) -> Self {
        let Charter { validators, venues, .. } = chain.charter();
        let members = validators.iter().map(|(_, member)| member);
        Self::new(members.chain(venues.iter().take(validators.len())).map(|member| &member.key))
    }

    /// Leaves out a key that is not the canonical encoding of a point.
    fn new<'a>(keys: impl Iterator<Item = &'a PublicKey>) -> Self {
        let base = Multiples::of(ED25519_BASEPOINT_COMPRESSED.0, BASE_DIGIT_BITS);
        let tabulate = |key| Some((key, Multiples::of(key, KEY_DIGIT_BITS)?));
        Self {
            base: base.expect("the base point is a point"),
            keys: keys.map(PublicKey::to_bytes).filter_map(tabulate).collect(),
        }
    }

    /// `[s]B − [h]A`, unless the key has no table or `s` is not reduced.
    fn expected_r(&self, signed: &Signed<'_>) -> Option<Point> {
        let Signed { key, signature, namespace, statement } = *signed;
        let (key, (r, s)) = (key.to_bytes(), signature.split_last_chunk()?);
        let (a, s) = (self.keys.get(&key)?, Scalar::from_canonical_bytes(*s).into_option()?);
        let challenge = [r, &key, &[namespace.len() as u8], namespace, statement].concat();
        let h = Scalar::from_bytes_mod_order_wide(&Sha512::digest(challenge).into());

        let mut terms = Vec::with_capacity(2 * SCALAR_BITS / KEY_DIGIT_BITS);
        terms.extend(self.base.terms(s));
        terms.extend(a.terms(h).map(|(addend, subtract)| (addend, !subtract)));
        Some(sum(&terms))
    }
}

impl Accelerator for Tables {
    fn confirm(&self, signatures: &[Signed<'_>]) -> Vec<bool> {
        if signatures.len() >= TOO_MANY {
            return vec![false; signatures.len()];
        }
        let expected = |(at, signed)| Some((at, self.expected_r(signed)?));
        let (places, points): (Vec<_>, Vec<_>) =
            signatures.iter().enumerate().filter_map(expected).unzip();
        let mut confirmed = vec![false; signatures.len()];
        if !points.is_empty() {
            for (at, r) in places.into_iter().zip(Point::encode_all(&points)) {
                confirmed[at] = signatures[at].signature.starts_with(&r);
            }
        }
        confirmed
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Tables(of {} keys)", self.keys.len())
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use proptest::prelude::*;
    use tidewater_types::SecretKey;

    use super::*;

    fn multiplies_as_dalek_does(point: EdwardsPoint, scalars: &[Scalar]) -> bool {
        [KEY_DIGIT_BITS, BASE_DIGIT_BITS].into_iter().all(|digit_bits| {
            let multiples = Multiples::of(point.compress().0, digit_bits).unwrap();
            let product = |scalar: &Scalar| sum(&Vec::from_iter(multiples.terms(*scalar)));
            let ours = Point::encode_all(&Vec::from_iter(scalars.iter().map(product)));
            ours.into_iter().eq(scalars.iter().map(|scalar| (point * scalar).compress().0))
        })
    }

    #[test]
    fn carries_run_through_every_place_for_points_of_any_order() {
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let edges = powers.take(253).flat_map(|power| [power, power - Scalar::ONE, -power]);
        let scalars: Vec<_> = edges.collect();
        let mixed = ED25519_BASEPOINT_POINT + EIGHT_TORSION[1];
        for point in EIGHT_TORSION.into_iter().chain([ED25519_BASEPOINT_POINT, mixed]) {
            assert!(multiplies_as_dalek_does(point, &scalars));
        }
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

    /// The key is the identity, so `[s]B` must be `R`. Checking `y` alone would take `−R` too.
    #[test]
    fn the_sign_of_r_counts() {
        let key = PublicKey::from_bytes(EIGHT_TORSION[0].compress().0);
        let [good, bad] = [ED25519_BASEPOINT_POINT, -ED25519_BASEPOINT_POINT]
            .map(|r| [r.compress().0, Scalar::ONE.to_bytes()].concat());
        let signed = |signature| Signed { key: &key, signature, namespace: b"", statement: b"" };
        assert_eq!(
            Tables::new([&key].into_iter()).confirm(&[signed(&good), signed(&bad)]),
            [true, false]
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn any_point_and_scalars_multiply_as_in_dalek(secret: [u8; 32], scalars: Vec<[u8; 32]>) {
            let scalars = Vec::from_iter(scalars.into_iter().map(Scalar::from_bytes_mod_order));
            prop_assert!(multiplies_as_dalek_does(EdwardsPoint::mul_base_clamped(secret), &scalars));
        }

        #[test]
        fn exactly_the_canonical_encodings_of_points_decode(encodings: Vec<[u8; 32]>) {
            let past_the_prime = [&[0xee][..], &[0xff; 30], &[0x7f]].concat().try_into().unwrap();
            for bytes in encodings.into_iter().chain([past_the_prime]) {
                let theirs = CompressedEdwardsY(bytes).decompress().map(|point| point.compress().0);
                prop_assert_eq!(Point::decode(bytes).is_some(), theirs == Some(bytes));
            }
        }
    }
}
