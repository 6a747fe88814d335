//! A verifiable random function over the same keys that sign.
//!
//! This is ECVRF-EDWARDS25519-SHA512-TAI of [RFC 9381](https://www.rfc-editor.org/rfc/rfc9381). A
//! signature would not do for a lot, since a liar can make many good signatures of one message and
//! show the lowest. It can make many tickets too, but all of them draw the same lot.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::{Digest, PublicKey, SecretKey, wire_struct};

const SUITE: u8 = 3;

/// What a ticket draws: the RFC's `beta_string`.
pub type Lot = [u8; 64];

/// A VRF proof, which may be false. Its encoding is the RFC's `pi_string`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// The secret key times the input's point.
    pub gamma: [u8; 32],
    /// The challenge.
    pub c: [u8; 16],
    /// The response.
    pub s: [u8; 32],
}
wire_struct!(Ticket { gamma, c, s });

impl Ticket {
    /// The ticket of `key` for an input.
    pub fn draw(key: &SecretKey, input: Digest) -> Self {
        Self::prove(key, &input.0)
    }

    /// Whether it is the ticket of `key` for an input.
    pub fn is_of(&self, key: &PublicKey, input: Digest) -> bool {
        self.verify(key, &input.0).is_some()
    }

    /// What it draws, if it is true. That is much quicker than checking it.
    pub fn lot(&self) -> Option<Lot> {
        Some(hash(3, &[point(self.gamma)?.mul_by_cofactor().compress().as_bytes()]))
    }

    fn prove(key: &SecretKey, alpha: &[u8]) -> Self {
        let expanded: [u8; 64] = Sha512::digest(key.expose_seed()).into();
        let x = Scalar::from_bytes_mod_order(clamp_integer(prefix(&expanded)));
        let y = EdwardsPoint::mul_base(&x);
        let h = encode_to_curve(&y, alpha);
        let gamma = h * x;
        // Ed25519 derives its nonces from the same secret and its message. Neither this crate nor
        // TLS signs a message of 32 bytes, so no signature shares a nonce with a ticket.
        let k = Sha512::new().chain_update(&expanded[32..]).chain_update(h.compress().as_bytes());
        let k = Scalar::from_bytes_mod_order_wide(&k.finalize().into());
        let c = challenge([y, h, gamma, EdwardsPoint::mul_base(&k), h * k]);
        Self { gamma: gamma.compress().0, c, s: (k + scalar(c) * x).to_bytes() }
    }

    fn verify(&self, key: &PublicKey, alpha: &[u8]) -> Option<Lot> {
        let y = point(key.to_bytes()).filter(|y| !y.is_small_order())?;
        let (gamma, c) = (point(self.gamma)?, scalar(self.c));
        let s = Scalar::from_canonical_bytes(self.s).into_option()?;
        let h = encode_to_curve(&y, alpha);
        let (u, v) = (EdwardsPoint::mul_base(&s) - y * c, h * s - gamma * c);
        self.lot().filter(|_| challenge([y, h, gamma, u, v]) == self.c)
    }
}

fn hash(purpose: u8, parts: &[&[u8]]) -> [u8; 64] {
    Sha512::digest([&[SUITE, purpose], &parts.concat()[..], &[0]].concat()).into()
}

fn prefix<const N: usize>(bytes: &[u8; 64]) -> [u8; N] {
    std::array::from_fn(|at| bytes[at])
}

/// Decodes a point by RFC 8032, which refuses all but the canonical encoding.
fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress().filter(|point| point.compress().0 == bytes)
}

fn scalar(challenge: [u8; 16]) -> Scalar {
    Scalar::from(u128::from_le_bytes(challenge))
}

fn encode_to_curve(y: &EdwardsPoint, alpha: &[u8]) -> EdwardsPoint {
    let salt = y.compress().0;
    let candidate = |counter| point(prefix(&hash(1, &[&salt, alpha, &[counter]])));
    let mut points = (0..=u8::MAX).filter_map(candidate).map(|point| point.mul_by_cofactor());
    points.find(|point| !point.is_identity()).expect("half of all hashes are points")
}

fn challenge(points: [EdwardsPoint; 5]) -> [u8; 16] {
    prefix(&hash(2, &[points.map(|point| point.compress().0).as_flattened()]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wire;

    /// RFC 9381, appendix B.3: the secret key, the input, the proof, and how the output begins.
    const VECTORS: [[&str; 4]; 2] = [
        [
            "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
            "",
            "8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f\
             26f8a57ccaed74ee1b190bed1f479d9727d2d0f9b005a6e456a35d4fb0daab12\
             68a1b0db10836d9826a528ca76567805",
            "90cf1df3b703cce59e2a35b925d411164068269d7b2d29f3301c03dd757876ff\
             66b71dda49d2de59d03450451af026798e8f81cd2e333de5cdf4f3e140fdd8ae",
        ],
        [
            "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
            "72",
            "f3141cd382dc42909d19ec5110469e4feae18300e94f304590abdced48aed593\
             3bf0864a62558b3ed7f2fea45c92a465301b3bbf5e3e54ddf2d935be3b67926d\
             a3ef39226bbc355bdc9850112c8f4b02",
            "eb4440665d3891d668e7e0fcaf587f1b4bd7fbfe99d0eb2211ccec90496310eb\
             5e33821bc613efb94db5e5b54c70a848a0bef4553a41befc57663b56373a5031",
        ],
    ];

    #[test]
    fn tickets_are_those_of_the_rfc() {
        for vector in VECTORS {
            let [seed, alpha, pi, beta] = vector.map(|text| hex::decode(text).unwrap());
            let key = SecretKey::from_seed(seed.try_into().unwrap());
            let ticket = Ticket::prove(&key, &alpha);
            assert_eq!(ticket.encode(), pi);
            assert_eq!(ticket.verify(&key.public(), &alpha).unwrap()[..], beta);
        }
    }

    #[test]
    fn a_ticket_with_any_bit_changed_or_of_another_key_or_input_is_refused() {
        let [key, other] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let ticket = Ticket::prove(&key, b"term");
        assert_eq!(ticket.verify(&other.public(), b"term"), None);
        assert_eq!(ticket.verify(&key.public(), b"next"), None);
        for bit in 0..80 * 8 {
            let mut bytes = ticket.encode().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let changed = Ticket::decode(&bytes.into()).unwrap();
            assert_eq!(changed.verify(&key.public(), b"term"), None, "bit {bit}");
        }
    }
}
