//! Pins the formats to the files in `/vectors`, which other implementations test against.
//!
//! A format changes only on purpose: run with `WRITE_VECTORS=1`, and review the difference.

mod peers;
mod venues;

use std::path::Path;

use serde_json::Value;
use tidewater_types::*;

#[track_caller]
fn pin(name: &str, vectors: Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"));
    let text = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    assert!(pinned == text, "vectors/{name}.json differs; if that is meant, set WRITE_VECTORS=1");
}

/// A value's encoding in hexadecimal, once it is seen to decode again.
fn bytes<T: Wire + PartialEq + std::fmt::Debug>(value: &T) -> String {
    assert_eq!(T::decode(&value.encode()).as_ref(), Ok(value));
    hex::encode(value.encode())
}

fn validator_key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

fn venue_key(id: u16) -> SecretKey {
    SecretKey::from_seed([0x80 + id as u8; 32])
}

/// The chain of every vector: four validators, so that `f + 1` is two.
fn chain() -> Chain {
    let entry = |id: u16| ValidatorEntry {
        key: validator_key(id).public(),
        address: format!("validator-{id}.example:7400"),
        api: format!("http://validator-{id}.example:7401"),
    };
    let range = |count, asset, venue, balance, mandates, funder| {
        let (asset, venue) = (AssetId(asset), VenueId(venue));
        AccountRange { count, asset, venue, balance, mandates, funder }
    };
    let genesis = Genesis {
        name: "vectors".into(),
        test: true,
        open_quota: 1000,
        assets: vec!["USD".into(), "GILT-2030".into()],
        venues: vec![venue_key(0).public(), venue_key(1).public()],
        protocol: Protocol {
            collection_depth: 32,
            anchors_per_round: 4,
            anchor_pool_percent: 34,
            checkpoint_heights: 4096,
            checkpoint_transactions: 8_000_000,
        },
        validators: (0..4).map(entry).collect(),
        accounts: vec![
            range(1, 0, 0, 5_000_000_000_000, Some(Mandates::All), None),
            range(300, 0, 1, 1000, None, Some(AccountId(0))),
            range(300, 1, 1, 50, Some(Mandates::Venues(vec![VenueId(0)])), None),
        ],
    };
    Chain::new(genesis).unwrap()
}

/// A batch of venue 1.
fn batch(chain: &Chain, nonce: u64, until: u64, after: Option<u64>, txs: Value) -> Batch {
    let (first_nonce, valid_until) = (Nonce(nonce), Timestamp(1_800_000_000_000 + until));
    let (venue, after) = (VenueId(1), after.map(Nonce));
    let terms = BatchTerms { chain: chain.id(), venue, first_nonce, valid_until, after };
    let transactions: Vec<Transaction> = serde_json::from_value(txs).unwrap();
    Batch::sign(chain, &venue_key(1), terms, &transactions).unwrap()
}
