//! Pins the state tree to `vectors/state.json`. `TIDEWATER_WRITE_VECTORS=1` writes the file anew.

mod common;

use std::path::Path;

use common::{batch, block, genesis, range, terms};
use serde_json::{Value, json};
use tidewater_ledger::{State, reference};
use tidewater_types::{AccountId, AccountRange, Mandates, Transaction, VenueId, Wire};

fn vectors() -> Value {
    let accounts = vec![
        AccountRange { mandates: Some(Mandates::All), ..range(1, 0, 0, 5_000_000_000_000) },
        AccountRange { funder: Some(AccountId(0)), ..range(70_000, 0, 1, 1000) },
        range(20, 1, 9, 7),
    ];
    let mut state = State::genesis(&genesis(10, 2, 5, accounts.clone()));
    let genesis_root = state.root();

    let batches = json!([
        {"venue": 1, "first_nonce": 0, "txs": [
            {"settle": [[1, -1500], [66_000, 1500]]},
            {"mandate": {"account": 1030, "venue": 9, "allow": true}},
            {"open": {"asset": 1}},
            {"cap": {"account": 1030, "venue": 9}},
            {"room": {"meter": 70_022, "set": 250}},
            {"restrict": {"account": 66_000, "to": "debits"}},
        ]},
        {"venue": 1, "first_nonce": 300, "txs": [{"sweep": {"from": 1030, "to": 0, "keep": 1}}]},
    ]);
    let parse = |json: &Value| {
        let transactions: Vec<Transaction> = serde_json::from_value(json["txs"].clone()).unwrap();
        let [venue, nonce] = ["venue", "first_nonce"].map(|key| json[key].as_u64().unwrap());
        batch(terms(venue as u16, nonce), &transactions)
    };
    let parsed: Vec<_> = batches.as_array().unwrap().iter().map(parse).collect();
    reference::execute(&mut state, block(&parsed));
    let root = state.root();

    let account = |id| {
        let proof = state.prove_account(AccountId(id));
        let account = proof.verify(root, AccountId(id)).unwrap();
        assert_eq!(serde_json::from_value(json!(proof)).ok().as_ref(), Some(&proof));
        json!({"id": id, "account": account, "proof": proof, "bytes": hex::encode(proof.encode())})
    };
    let nonces = |venue| {
        let proof = state.prove_nonces(VenueId(venue)).unwrap();
        let used = proof.verify(root, VenueId(venue)).unwrap();
        assert_eq!(serde_json::from_value(json!(proof)).ok().as_ref(), Some(&proof));
        json!({"venue": venue, "used": used, "proof": proof, "bytes": hex::encode(proof.encode())})
    };
    json!({
        "genesis": {"venues": 10, "accounts": accounts, "state_root": genesis_root},
        "batches": batches,
        "state_root": root,
        "account_proofs": ([0, 1030, 66_000, 70_021, 70_022, 70_023].map(account)),
        "nonce_proofs": ([1, 9].map(nonces)),
    })
}

#[test]
fn the_published_vectors_hold() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/state.json");
    if std::env::var_os("TIDEWATER_WRITE_VECTORS").is_some() {
        std::fs::write(&path, format!("{:#}\n", vectors())).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(vectors(), published);
}
