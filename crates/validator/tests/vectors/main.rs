//! Pins the formats to the files in `/vectors`, which other implementations test against.
//!
//! A format changes only on purpose. This rewrites them all, and the difference is then reviewed:
//!
//! ```sh
//! WRITE_VECTORS=1 cargo test -p tidewater-validator --test vectors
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
mod peers;
mod pieces;
mod privacy;
mod protocol_9;
mod transcript;
mod venues;

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tidewater_types::*;

const REWRITE: &str = "WRITE_VECTORS=1 cargo test -p tidewater-validator --test vectors";

/// The newest protocol that has been released. Raise it with each release, which freezes its vectors.
const RELEASED_PROTOCOL: u32 = 9;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"))
}

#[track_caller]
fn pin(name: &str, vectors: Value) {
    let text = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path(name), &text).unwrap();
    }
    let pinned = std::fs::read_to_string(path(name)).unwrap();
    assert!(pinned == text, "vectors/{name}.json differs; if that is meant, run `{REWRITE}`");
}

/// Like [`pin`], but a released version's vectors cannot be rewritten.
///
/// Links and data folders are refused on the protocol's version too, so a new one covers them.
#[track_caller]
fn pin_to_version(name: &str, of: Versioned, vectors: Value) {
    let Versions { protocol, links, data_folder } = Versions::OURS;
    let (versions, home) = match of {
        Versioned::Protocol => (json!({"protocol": protocol}), "protocol.rs"),
        Versioned::Links => (json!({"protocol": protocol, "links": links}), "version.rs"),
        Versioned::DataFolder => {
            (json!({"protocol": protocol, "data_folder": data_folder}), "version.rs")
        }
    };
    let pinned = std::fs::read(path(name)).unwrap_or_default();
    let pinned: Value = serde_json::from_slice(&pinned).unwrap_or_default();
    assert!(
        protocol > RELEASED_PROTOCOL
            || pinned.get("versions") != Some(&versions)
            || pinned["vectors"] == vectors,
        "vectors/{name}.json no longer holds, so this program would misread the last one: \
         bump the version of {of} in crates/types/src/{home}, and then run `{REWRITE}`"
    );
    pin(name, json!({"versions": versions, "vectors": vectors}));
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
