//! Contributions, weak keys and altered genesis files, on which every reader must agree.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde_json::{Value, json};
use tidewater_types::*;

use super::{genesis, pin, validator_key, venue_key};

fn validator(usage: KeyUse, address: &str, api: &str) -> Contribution {
    let role = Role::Validator { address: address.into(), api: api.into() };
    Contribution::sign(&validator_key(0), usage, role)
}

fn alder() -> Contribution {
    validator(KeyUse::Real, "alder.example:7400", "https://alder.example:7401")
}

fn moved() -> Contribution {
    Contribution::sign_numbered(&validator_key(0), KeyUse::Real, alder().role, 300)
}

fn north() -> Contribution {
    Contribution::sign(&venue_key(0), KeyUse::Real, Role::Venue)
}

/// A real chain of this validator and one venue.
fn real(validator: Contribution) -> Genesis {
    let (validators, venues, accounts) = Default::default();
    let mut genesis = Genesis { test: false, validators, venues, accounts, ..genesis(1) };
    genesis.admit(validator);
    genesis.admit(north());
    genesis
}

fn case(why: &str, valid: bool, genesis: Genesis) -> Value {
    assert_eq!(genesis.check_members().is_ok(), valid, "{why}");
    assert!(genesis.test || Chain::new(genesis.clone()).is_ok() == valid, "{why}");
    json!({"why": why, "valid": valid, "genesis": genesis})
}

fn altered(why: &str, change: impl FnOnce(&mut Genesis)) -> Value {
    let mut genesis = real(alder());
    change(&mut genesis);
    case(why, false, genesis)
}

fn files() -> Vec<Value> {
    let at = |api| real(validator(KeyUse::Real, "alder.example:7400", api));
    let of_test_key = || real(validator(KeyUse::Test, "alder:7400", "http://alder:7401"));
    let as_venue = Contribution::sign(&validator_key(0), KeyUse::Real, Role::Venue);
    let renumbered = |serials: &[u64]| {
        let mut genesis = real(moved());
        genesis.signatures.serials = serials.to_vec();
        genesis
    };
    vec![
        case("a real chain", true, real(alder())),
        case("a validator that has moved", true, real(moved())),
        case("a move with another serial", false, renumbered(&[299])),
        case("a move without its serial", false, renumbered(&[])),
        case("a serial too many", false, renumbered(&[300, 0])),
        case("plain HTTP on loopback", true, at("http://[::1]:7401")),
        case(
            "a test key and plain HTTP on a test chain",
            true,
            Genesis { test: true, ..of_test_key() },
        ),
        case(
            "a test key on a real chain",
            false,
            real(validator(KeyUse::Test, "a:1", "https://a:2")),
        ),
        case("plain HTTP that its validator signed", false, at("http://alder.example:7401")),
        case("a host that only begins like loopback", false, at("http://127.0.0.1.example:7401")),
        case("an API with a user", false, at("http://127.0.0.1:1@alder.example:7401")),
        case("a port beyond 16 bits", false, at("https://alder.example:65536")),
        case("a port with a sign", false, at("https://alder.example:+7401")),
        case("an address with no port", false, real(validator(KeyUse::Real, "a", "https://a:2"))),
        altered("another API", |it| it.validators[0].api = "https://thorn.example:7401".into()),
        altered("another address", |it| it.validators[0].address = "thorn.example:7400".into()),
        altered("another venue's key", |it| it.venues[0] = venue_key(1).public()),
        altered("a signature for another role", |it| {
            it.signatures.validators[0] = as_venue.signature
        }),
        altered("a venue that has not signed", |it| it.venues.push(venue_key(1).public())),
        altered("no signatures", |it| it.signatures = MemberSignatures::default()),
        altered("one key in two roles", |it| it.admit(as_venue.clone())),
        altered("a key of zeros, for which a signature of zeros holds", |it| {
            it.admit(Contribution {
                key: PublicKey::from_bytes([0; 32]),
                signature: Signature::BLANK,
                ..north()
            });
        }),
        altered("another API on a test chain that has signatures", |it| {
            (it.test, it.validators[0].api) = (true, "https://thorn.example:7401".into());
        }),
    ]
}

fn weak_keys() -> Vec<Value> {
    let sound = CompressedEdwardsY(venue_key(0).public().to_bytes()).decompress().unwrap();
    let small = EIGHT_TORSION.map(|point| ("of small order", point.compress().0));
    let mixed = EIGHT_TORSION[1..].iter().map(|point| (sound + point).compress().0);
    let mixed = mixed.map(|key| ("a sound key plus a point of small order", key));
    let with = |first: u8, middle: u8, last: u8| {
        let mut key = [middle; 32];
        (key[0], key[31]) = (first, last);
        key
    };
    let odd = [
        ("the identity, with a negative zero", with(1, 0, 0x80)),
        ("the identity, not reduced", with(0xee, 0xff, 0x7f)),
        ("a point of large order, not reduced", with(0xf0, 0xff, 0x7f)),
        ("not a point", with(2, 0, 0)),
    ];
    let refused = |(why, key): (&str, [u8; 32])| {
        let (key, mut genesis) = (PublicKey::from_bytes(key), genesis(1));
        genesis.venues[1] = key.clone();
        assert!(genesis.check_members().unwrap_err().problem.contains("weak key"), "{why}");
        json!({"why": why, "key": key})
    };
    small.into_iter().chain(mixed).chain(odd).map(refused).collect()
}

#[test]
fn members() {
    let contribution = |one: Contribution| {
        one.check().unwrap();
        json!({"digest": one.digest(), "contribution": one})
    };
    let contributions = [alder(), north(), moved()].map(contribution);
    pin(
        "members",
        json!({"contributions": contributions, "weak_keys": weak_keys(), "files": files()}),
    );
}
