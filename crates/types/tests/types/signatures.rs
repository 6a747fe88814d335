//! Signatures follow ZIP-215, as ed25519-zebra does, and get one verdict alone or in any company.
//!
//! Only framed digests are ever signed, so published vectors over other messages cannot go through
//! [`Claim`]. ZIP-215's hold for any message, and do. Wycheproof's go straight to the library where
//! their message can be read as a frame, and the rest are rebuilt over a message of ours.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use sha2::{Digest as _, Sha512};
use tidewater_fast_signatures::{Simd, Tables};
use tidewater_types::*;
use wycheproof::TestResult;
use wycheproof::eddsa::{TestName, TestSet};

use crate::fixture::*;

const DIGEST: Digest = Digest([0x5a; 32]);
/// The order of the base point, little-endian.
const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

/// The bytes under a header's signature, written out from `docs/reference/formats.md`.
fn message(chain: &Chain) -> Vec<u8> {
    [&[16], &b"tidewater/header"[..], &chain.id().0, &[0; 8], &DIGEST.0].concat()
}

fn zebra_accepts(key: [u8; 32], signature: [u8; 64], message: &[u8]) -> bool {
    let key = ed25519_zebra::VerificationKey::try_from(key);
    key.and_then(|key| key.verify(&signature.into(), message)).is_ok()
}

/// Our verdict on each key and signature, once it is seen that every way of checking agrees.
fn verdicts(chain: &Chain, cases: &[([u8; 32], [u8; 64])]) -> Vec<bool> {
    let verdicts = verdicts_on(chain, cases);
    for accelerated in accelerated(chain) {
        assert_eq!(verdicts_on(&accelerated, cases), verdicts);
    }
    // A second implementation of ZIP-215, by itself, holds ed25519-zebra to account.
    let by_simd =
        |&(key, signature): &(_, [u8; 64])| simd_accepts(key, &signature, &message(chain));
    assert!(cases.iter().map(by_simd).eq(verdicts.iter().copied().map(Some)));
    verdicts
}

/// Copies of a chain, one with each accelerator.
fn accelerated(chain: &Chain) -> [Chain; 2] {
    [Box::new(Tables::of(chain)) as Box<dyn Accelerator>, Box::new(Simd)].map(|accelerator| {
        let copy = Chain::new(chain.genesis().clone()).unwrap();
        copy.accelerate(accelerator).unwrap();
        copy
    })
}

/// `None` if the message cannot be read as a frame.
fn simd_accepts(key: [u8; 32], signature: &[u8], message: &[u8]) -> Option<bool> {
    let (&length, rest) = message.split_first().filter(|(length, _)| **length < 128)?;
    let (namespace, statement) = rest.split_at_checked(length.into())?;
    let signed = Signed { key: &PublicKey::from_bytes(key), signature, namespace, statement };
    Some(signature.len() == 64 && Simd.confirm(&[signed]) == [true])
}

#[test]
fn a_real_chain_takes_no_accelerator() {
    /// It would confirm anything.
    #[derive(Debug)]
    struct Gullible;

    impl Accelerator for Gullible {
        fn confirm(&self, signatures: &[Signed<'_>]) -> Vec<bool> {
            vec![true; signatures.len()]
        }
    }

    for test in [true, false] {
        let blank = chain("real", 1).genesis().clone();
        let mut genesis = Genesis { test, venues: vec![], validators: vec![], ..blank };
        let role = Role::Validator { address: "one:1".into(), api: "https://one:2".into() };
        for (member, role) in [(key(0), role), (venue_key(), Role::Venue)] {
            genesis.admit(Contribution::sign(&member, KeyUse::Real, role));
        }
        let chain = Chain::new(genesis).unwrap();
        assert_eq!(chain.accelerate(Box::new(Gullible)).is_ok(), test);
        let (public, forged) = (key(0).public(), key(1).sign(Kind::Header, &chain, DIGEST));
        assert_eq!(Claim::new(Kind::Header, &chain, DIGEST, &public, &forged).holds(), test);
    }
}

fn verdicts_on(chain: &Chain, cases: &[([u8; 32], [u8; 64])]) -> Vec<bool> {
    let honest = (key(0).public(), key(0).sign(Kind::Header, chain, DIGEST));
    let cases: Vec<_> =
        cases.iter().map(|&(key, bytes)| (PublicKey::from_bytes(key), Signature(bytes))).collect();
    let claims = |cases: &mut dyn Iterator<Item = &'_ (PublicKey, Signature)>| -> Vec<bool> {
        let cases: Vec<_> = cases.cloned().collect();
        let claims: Vec<_> = (cases.iter())
            .map(|(key, signature)| Claim::new(Kind::Header, chain, DIGEST, key, signature))
            .collect();
        let alone: Vec<_> = claims.iter().map(Claim::holds).collect();
        assert_eq!(Claim::all_hold(&claims), alone.iter().all(|&holds| holds));
        assert_eq!(Claim::which_hold(&claims), alone);
        assert_eq!(Claim::first_false(&claims), alone.iter().position(|holds| !holds));
        let in_fives: Vec<_> = alone.chunks(5).map(|group| !group.contains(&false)).collect();
        assert_eq!(Claim::which_groups_hold(&Vec::from_iter(claims.chunks(5))), in_fives);
        alone
    };
    for case in &cases {
        let expected = zebra_accepts(case.0.to_bytes(), case.1.0, &message(chain));
        let in_company = claims(&mut [&honest, case, &honest, &honest].into_iter());
        assert_eq!(in_company, [true, expected, true, true], "{case:?}");
    }
    claims(&mut cases.iter())
}

/// A chain whose validators have these keys, and so have tables.
fn chain_of(keys: impl IntoIterator<Item = [u8; 32]>) -> Chain {
    let entry = |key| ValidatorEntry {
        key: PublicKey::from_bytes(key),
        address: "".into(),
        api: "".into(),
    };
    let validators = keys.into_iter().map(entry).collect();
    Chain::new(Genesis { validators, ..chain("keys", 1).genesis().clone() }).unwrap()
}

fn join(r: [u8; 32], s: [u8; 32]) -> [u8; 64] {
    [r, s].as_flattened().try_into().unwrap()
}

/// Every encoding of every point of small order: eight canonical, and six that are not.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let past_the_prime = |excess: u8| {
        let mut y = [0xff; 32];
        (y[0], y[31]) = (0xed + excess, 0x7f);
        y
    };
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let mut all: Vec<_> = (canonical.chain((0..19).map(past_the_prime)))
        .flat_map(|y| [y, std::array::from_fn(|at| if at == 31 { y[at] ^ 0x80 } else { y[at] })])
        .filter(|&y| {
            let point = CompressedEdwardsY(y).decompress();
            point.is_some_and(|point| point.mul_by_cofactor().is_identity())
        })
        .collect();
    all.sort_unstable();
    all.dedup();
    all
}

#[test]
fn keys_and_signatures_are_those_of_rfc_8032() {
    let chain = chain("rfc", 1);
    let theirs = ed25519_zebra::SigningKey::from(*key(0).expose_seed());
    let their_public = ed25519_zebra::VerificationKeyBytes::from(&theirs);
    assert_eq!(key(0).public().to_bytes(), <[u8; 32]>::from(their_public));
    assert_eq!(
        key(0).sign(Kind::Header, &chain, DIGEST).0,
        theirs.sign(&message(&chain)).to_bytes()
    );
}

#[test]
fn all_196_cases_of_zip_215_are_accepted() {
    let points = small_order_encodings();
    let cases: Vec<_> = points
        .iter()
        .flat_map(|&key| points.iter().map(move |&r| (key, join(r, [0; 32]))))
        .collect();
    assert_eq!(verdicts(&chain("zip-215", 1), &cases), [true; 196]);
}

/// These are the cases on which a cofactorless check of one signature disagrees with a batch.
#[test]
fn torsion_in_the_key_or_in_r_makes_no_difference() {
    let (secret, nonce) = (Scalar::from(0x1234_5678_u64), Scalar::from(0x9abc_def0_u64));
    let key_with =
        |torsion: &EdwardsPoint| (EdwardsPoint::mul_base(&secret) + torsion).compress().0;
    let chain = chain_of(EIGHT_TORSION.iter().map(key_with));
    let sign = |in_key: &EdwardsPoint, in_r: &EdwardsPoint| {
        let key = key_with(in_key);
        let r = (EdwardsPoint::mul_base(&nonce) + in_r).compress().0;
        let challenge = Sha512::digest([&r[..], &key, &message(&chain)].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        (key, join(r, s.to_bytes()))
    };
    let cases: Vec<_> =
        EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.iter().map(|r| sign(a, r))).collect();
    assert_eq!(verdicts(&chain, &cases), [true; 64]);
}

#[test]
fn wycheproofs_vectors_pass_where_their_message_is_a_frame() {
    let mut framed = 0;
    for group in TestSet::load(TestName::Ed25519).unwrap().test_groups {
        for test in &group.tests {
            let key = group.key.pk[..].try_into().unwrap();
            let Some(accepted) = simd_accepts(key, &test.sig, &test.msg) else { continue };
            let signature = test.sig[..].try_into();
            let by_zebra =
                signature.is_ok_and(|signature| zebra_accepts(key, signature, &test.msg));
            assert_eq!(by_zebra, accepted, "case {}", test.tc_id);
            assert_eq!(accepted, test.result == TestResult::Valid, "case {}", test.tc_id);
            framed += 1;
        }
    }
    assert!(framed >= 13);
}

/// Each half of each vector replaces that half of a good signature of ours. That carries over
/// Wycheproof's special values and bad encodings of R and of s.
#[test]
fn wycheproofs_halves_are_refused_in_a_signature_of_ours() {
    let chain = chain("wycheproof", 1);
    let (public, good) = (key(0).public().to_bytes(), key(0).sign(Kind::Header, &chain, DIGEST).0);
    let &[r, s] = good.as_chunks().0 else { unreachable!() };
    let mut cases = Vec::new();
    for group in TestSet::load(TestName::Ed25519).unwrap().test_groups {
        for test in &group.tests {
            let (&[their_r, their_s], []) = test.sig.as_chunks() else { continue };
            cases.extend([join(their_r, s), join(r, their_s), join(their_r, their_s)]);
        }
    }
    let cases: Vec<_> = cases.into_iter().map(|signature| (public, signature)).collect();
    assert!(cases.len() > 300 && !verdicts(&chain, &cases).contains(&true));
}

/// Wycheproof's malleability cases: `s` plus a multiple of the order satisfies the equation.
#[test]
fn an_s_that_is_not_reduced_is_refused() {
    let chain = chain("malleability", 1);
    let (public, mut signature) = (key(0).public(), key(0).sign(Kind::Header, &chain, DIGEST).0);
    for _ in 0..14 {
        let mut carry = 0;
        for (byte, add) in signature[32..].iter_mut().zip(hex::decode(ORDER).unwrap()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_le_bytes();
        }
        assert_eq!(verdicts(&chain, &[(public.to_bytes(), signature)]), [false]);
    }
}

/// With equal weights, errors that are opposite would cancel in the combined equation.
#[test]
fn two_false_signatures_do_not_cover_for_each_other() {
    let chain = chain("cancelling", 3);
    let off_by = |signer, error: Scalar| {
        let good = key(signer).sign(Kind::Header, &chain, DIGEST).0;
        let &[r, s] = good.as_chunks().0 else { unreachable!() };
        (
            key(signer).public().to_bytes(),
            join(r, (Scalar::from_bytes_mod_order(s) + error).to_bytes()),
        )
    };
    let cases = [off_by(0, Scalar::ONE), off_by(1, -Scalar::ONE), off_by(2, Scalar::ZERO)];
    assert_eq!(verdicts(&chain, &cases), [false, false, true]);
}

#[test]
fn no_pattern_of_false_signatures_costs_more_than_two_passes() {
    const CLAIMS: usize = 256;
    let (chain, public) = (chain("cost", 1), key(0).public());
    let [good, bad] = [0, 1].map(|signer| key(signer).sign(Kind::Header, &chain, DIGEST));
    for one_in in [1, 2, 8, 50, CLAIMS] {
        let signature = |at| if at % one_in == one_in - 1 { &bad } else { &good };
        let claim = |at| Claim::new(Kind::Header, &chain, DIGEST, &public, signature(at));
        let claims: Vec<_> = (0..CLAIMS).map(claim).collect();
        let in_groups =
            |size| Effort::of(|| Claim::which_groups_hold(&Vec::from_iter(claims.chunks(size)))).1;
        let pass = CLAIMS as u64;
        assert!(Effort::of(|| Claim::which_hold(&claims)).1.total() <= 2 * pass);
        assert_eq!(in_groups(16), Effort { alone: 0, together: 2 * pass });
        assert_eq!(in_groups(CLAIMS), Effort { alone: 0, together: pass });
        let (_, naming) = Effort::of(|| Claim::first_false(&claims));
        assert!(naming.total() <= 2 * pass && naming.alone <= 3, "{naming:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn exactly_the_damaged_signatures_of_a_crowd_are_refused(
        damage in prop::collection::vec(prop::option::weighted(0.2, 0..96 * 8usize), 0..70),
    ) {
        let chain = chain("crowd", 8);
        let case = |(signer, bit): (u16, &Option<usize>)| {
            let mut public = key(signer).public().to_bytes();
            let mut signature = key(signer).sign(Kind::Header, &chain, DIGEST).0;
            if let Some(bit) = bit {
                *public.iter_mut().chain(&mut signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            }
            (public, signature)
        };
        let cases: Vec<_> = (0..).zip(&damage).map(case).collect();
        prop_assert!(verdicts(&chain, &cases).into_iter().eq(damage.iter().map(Option::is_none)));
    }
}

#[test]
fn every_way_of_checking_agrees_on_odd_keys_and_odd_signatures() {
    let h = |a: u64, b: u64| {
        Scalar::from_bytes_mod_order_wide(
            &Sha512::digest([a.to_le_bytes(), b.to_le_bytes()].concat()).into(),
        )
    };
    let small = small_order_encodings();
    let mut keys: Vec<([u8; 32], Scalar)> = small.iter().map(|k| (*k, Scalar::ZERO)).collect();
    for (i, t) in EIGHT_TORSION.iter().enumerate() {
        for j in 0..2 {
            let a = h(i as u64, j);
            keys.push(((EdwardsPoint::mul_base(&a) + t).compress().0, a));
        }
    }
    for e in 0..19u8 {
        for top in [0x7f, 0xff] {
            let mut y = [0xff; 32];
            y[0] = 0xed + e;
            y[31] = top;
            if !small.contains(&y) {
                keys.push((y, Scalar::ZERO));
            }
        }
    }
    for y in 2..8u8 {
        let mut k = [0; 32];
        k[0] = y;
        keys.push((k, Scalar::ZERO));
    }
    let plain = chain_of(keys.iter().map(|k| k.0));
    let [tabulated, simd] = accelerated(&plain);
    let msg = message(&plain);
    let (mut n, mut good, mut blank) = (0, 0, 0);
    for (i, (key, a)) in keys.iter().enumerate() {
        let mut rs: Vec<([u8; 32], Scalar)> = small.iter().map(|r| (*r, Scalar::ZERO)).collect();
        for (j, t) in EIGHT_TORSION.iter().enumerate() {
            for r in [
                Scalar::ONE,
                -Scalar::ONE,
                h(100 + i as u64, j as u64),
                h(900 + i as u64, j as u64),
            ] {
                rs.push(((EdwardsPoint::mul_base(&r) + t).compress().0, r));
            }
        }
        let mut sigs = vec![[0; 64]];
        for (r, nonce) in rs {
            for flip in [0, 0x80] {
                let mut r = r;
                r[31] ^= flip;
                let s = nonce
                    + Scalar::from_bytes_mod_order_wide(
                        &Sha512::digest([&r[..], key, &msg].concat()).into(),
                    ) * a;
                let mut big = s.to_bytes();
                let mut carry = 0;
                for (byte, add) in big.iter_mut().zip(hex::decode(ORDER).unwrap()) {
                    [*byte, carry] =
                        (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_le_bytes();
                }
                let mut top = s.to_bytes();
                top[31] |= 0x80;
                for s in [s.to_bytes(), (-s).to_bytes(), (s + Scalar::ONE).to_bytes(), big, top] {
                    sigs.push(join(r, s));
                }
            }
        }
        let pk = PublicKey::from_bytes(*key);
        let want: Vec<_> = sigs.iter().map(|s| zebra_accepts(*key, *s, &msg)).collect();
        blank += want[0] as u32;
        for chain in [&plain, &tabulated, &simd] {
            let claim = |s: &[u8; 64]| Claim::new(Kind::Header, chain, DIGEST, &pk, &Signature(*s));
            let claims: Vec<_> = sigs.iter().map(claim).collect();
            assert_eq!(claims.chunks(50).flat_map(Claim::which_hold).collect::<Vec<_>>(), want);
            let goods: Vec<_> =
                sigs.iter().zip(&want).filter(|x| *x.1).map(|x| claim(x.0)).collect();
            assert!(Claim::all_hold(&goods));
        }
        n += want.len();
        good += want.iter().filter(|x| **x).count();
    }
    println!("keys {} cases {n} valid {good} blank-valid {blank}", keys.len());
}
