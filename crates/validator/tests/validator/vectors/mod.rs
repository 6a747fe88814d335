//! Pins the formats to the files in `/vectors`, which other implementations test against.
//!
//! Those at the top are protocol 10's, as it was released. The later versions' folders have
//! what each adds. This rewrites the unreleased ones, for review:
//!
//! ```sh
//! scripts/write_vectors.sh
//! ```

mod carriers;
mod cases;
mod damage;
mod folder;
mod history;
mod hostile;
mod members;
mod memory;
mod net;
mod notes;
mod peers;
mod privacy;
mod protocol_9;
mod slices;
mod transcript;
mod venues;

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tidewater_types::*;

const REWRITE: &str = "scripts/write_vectors.sh";

/// The newest protocol that has been released. Raise it with each release, which freezes its vectors.
const RELEASED_PROTOCOL: u32 = 12;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"))
}

/// The protocol that a file of vectors is of.
fn protocol_of(name: &str) -> u32 {
    let folder = name.strip_prefix("protocol-").and_then(|rest| rest.split_once('/'));
    folder.map_or(10, |(version, _)| version.parse().unwrap())
}

#[track_caller]
fn compare(name: &str, vectors: Value, may_change: bool) {
    let text = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if may_change && std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path(name), &text).unwrap();
    }
    let pinned = std::fs::read_to_string(path(name)).unwrap();
    let advice =
        if may_change { "if that is meant" } else { "it is released, so raise its version" };
    assert!(pinned == text, "vectors/{name}.json differs; {advice}, then run `{REWRITE}`");
}

/// A released protocol's vectors cannot be rewritten.
#[track_caller]
fn pin(name: &str, vectors: Value) {
    compare(name, vectors, protocol_of(name) > RELEASED_PROTOCOL);
}

/// Like [`pin`], but they may also change with the version of the links or of the data folder.
#[track_caller]
fn pin_to_version(name: &str, of: Versioned, vectors: Value) {
    let (Versions { links, data_folder, .. }, protocol) = (Versions::OURS, protocol_of(name));
    let versions = match of {
        Versioned::Protocol => json!({"protocol": protocol}),
        Versioned::Links => json!({"protocol": protocol, "links": links}),
        Versioned::DataFolder => json!({"protocol": protocol, "data_folder": data_folder}),
    };
    let pinned = std::fs::read(path(name)).unwrap_or_default();
    let pinned: Value = serde_json::from_slice(&pinned).unwrap_or_default();
    let may_change = protocol > RELEASED_PROTOCOL || pinned.get("versions") != Some(&versions);
    compare(name, json!({"versions": versions, "vectors": vectors}), may_change);
}

#[test]
fn hostile_bytes_are_refused() {
    /// Larger cases are left to `.ci/differential`.
    const MOST_DIGITS: usize = 24_000;
    let chain = chain();
    let cases = hostile::Cases::new(&chain);
    let mut named = cases.named();
    named.retain(|case| case["bytes"].as_str().unwrap().len() <= MOST_DIGITS);
    pin("hostile", cases.file(named));
}

/// A value's encoding in hexadecimal, once it is seen to decode again, and in bounded memory
/// whatever a liar puts in it.
fn bytes<T: Wire + PartialEq + std::fmt::Debug>(value: &T) -> String {
    assert_eq!(T::decode(&value.encode()).as_ref(), Ok(value));
    memory::stuff_every_list(value);
    hex::encode(value.encode())
}

fn validator_key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

fn venue_key(id: u16) -> SecretKey {
    SecretKey::from_seed([0x80 + id as u8; 32])
}

/// Four validators, so that `f + 1` is two.
fn chain() -> Chain {
    Chain::new(genesis(4)).unwrap()
}

fn genesis(size: u16) -> Genesis {
    let entry = |id: u16| ValidatorEntry {
        key: validator_key(id).public(),
        address: format!("validator-{id}.example:7400"),
        api: format!("http://validator-{id}.example:7401"),
    };
    let range = |count, asset, venue, balance, mandates, funder| {
        let (asset, venue) = (AssetId(asset), VenueId(venue));
        AccountRange { count, asset, venue, balance, mandates, funder }
    };
    Genesis {
        protocol_version: 10,
        name: "vectors".into(),
        test: true,
        open_quota: 1000,
        assets: vec![Asset { decimals: 2, .."USD".into() }, "GILT-2030".into()],
        venues: vec![venue_key(0).public(), venue_key(1).public()],
        protocol: Protocol {
            collection_depth: 32,
            anchors_per_round: 4,
            anchor_pool_percent: 34,
            leader_set_size: 6,
            extra_acks_percent: 10,
            height_weight: 16 << 20,
            checkpoint_heights: 4096,
            checkpoint_transactions: 8_000_000,
            preview: Default::default(),
        },
        validators: (0..size).map(entry).collect(),
        accounts: vec![
            range(1, 0, 0, 5_000_000_000_000, Some(Mandates::All), None),
            range(300, 0, 1, 1000, None, Some(AccountId(0))),
            range(300, 1, 1, 50, Some(Mandates::Venues(vec![VenueId(0)])), None),
        ],
        ..Genesis::default()
    }
}

/// A batch of venue 1.
fn batch(chain: &Chain, nonce: u64, until: u64, after: Option<u64>, txs: Value) -> Batch {
    let (first_nonce, deadline) = (Nonce(nonce), Some(Timestamp(1_800_000_000_000 + until).into()));
    let (venue, after) = (VenueId(1), after.map(Nonce));
    let terms = BatchTerms { chain: chain.id(), venue, first_nonce, deadline, after };
    let transactions: Vec<Instruction> = serde_json::from_value(txs).unwrap();
    Batch::sign(chain, &venue_key(1), terms, &transactions).unwrap()
}
