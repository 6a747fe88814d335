//! A read of the state verifies only as it was written, in either protocol.

use bytes::Bytes;
use serde_json::Value;
use tidewater_types::api::{AccountRead, NonceRead};
use tidewater_types::{Chain, Wire};

use super::protocol_9::{self, cases, parse, unhex};

/// Each protocol's chain, and its published reads.
fn published() -> [(Chain, Value); 2] {
    let load = |name| serde_json::from_slice(&std::fs::read(super::path(name)).unwrap()).unwrap();
    [(super::chain(), load("receipts")), (protocol_9::chain(), load("protocol-9/receipts"))]
}

fn assert_only_the_whole_verifies<T: Wire>(whole: &Bytes, verifies: impl Fn(T) -> bool) {
    let passes = |bytes: &Bytes| T::decode(bytes).is_ok_and(&verifies);
    assert!(passes(whole));
    for at in 0..whole.len() {
        assert!(!passes(&whole.slice(..at)), "it passed when cut to {at} bytes");
        for bit in 0..8 {
            let mut changed = whole.to_vec();
            changed[at] ^= 1 << bit;
            assert!(!passes(&changed.into()), "it passed with bit {bit} of byte {at} changed");
        }
    }
}

#[test]
fn no_byte_of_an_account_read_can_be_changed_or_cut_off() {
    for (chain, file) in published() {
        for case in cases(&file["account_reads"]) {
            let id = parse(&case["id"]);
            let verifies = |read: AccountRead| read.verify(&chain, id).is_ok();
            assert_only_the_whole_verifies(&unhex(&case["bytes"]), verifies);
        }
    }
}

#[test]
fn no_byte_of_a_nonce_read_can_be_changed_or_cut_off() {
    for (chain, file) in published() {
        let case = &file["nonce_read"];
        let venue = parse(&case["venue"]);
        let verifies = |read: NonceRead| read.verify(&chain, venue).is_ok();
        assert_only_the_whole_verifies(&unhex(&case["bytes"]), verifies);
    }
}
