//! Pins the state tree to `vectors/state.json`, and the council to `vectors/council.json`.
//! Both are released, and never change.

use std::path::Path;

use crate::common::council::{self, FIRST_SPARE, approved, carried, freeing, ready, with_council};
use crate::common::{NOW, batch, block, genesis, range, terms};

use serde_json::{Value, json};
use tidewater_ledger::{State, reference};
use tidewater_types::protocol::council::CONSTANTS;
use tidewater_types::*;

fn vectors() -> Value {
    let accounts = vec![
        AccountRange { mandates: Some(Mandates::All), ..range(1, 0, 0, 5_000_000_000_000) },
        AccountRange { funder: Some(AccountId(0)), ..range(70_000, 0, 1, 1000) },
        range(20, 1, 9, 7),
    ];
    // Protocol 9's root covers only the three trees, which every later version keeps.
    let genesis = Genesis { protocol_version: 9, ..genesis(10, 2, 5, accounts.clone()) };
    let mut state = State::genesis(&genesis);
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

/// A venue is suspended, and gets a new key in an epoch that has every other kind of change too.
fn council_vectors() -> Value {
    let open_to_all = AccountRange { mandates: Some(Mandates::All), ..range(1, 0, 0, 100) };
    let funded = AccountRange { funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
    let mut genesis = with_council(genesis(2, 1, 5, vec![open_to_all, funded]));
    genesis.protocol_version = 10;
    genesis.names.venues = vec![String::new(), "South".into()];
    let mut state = State::genesis(&genesis);
    let (genesis_root, mut nonces) = (state.root(), (0..).step_by(10));

    let debits = json!([{"settle": [[0, -1], [1, 1]]}, {"settle": [[1, -9], [0, 9]]}]);
    let euro =
        json!({"name": "EUR", "decimals": 2, "venue": 1, "supply": 1000, "kind": "currency"});
    let charter = json!([
        {"unseat": 3}, {"seat": 4}, {"admit": 2}, {"rekey": 0}, {"remove": 1}, {"version": 11},
        {"council": {"threshold": 1, "size": 1}}, {"set": {"notice_s": 60, "checkpoint_heights": 512}},
    ]);
    // Each has its carrier, its decree's orders, and the validators that then say they are ready.
    let story = [
        (1, json!([{"list": euro}, {"asset": {"asset": 0, "issuer": 0}}, {"suspend": 0}]), 0..0),
        (1, json!([{"suspend": 1}]), 0..0),
        (1, charter, 0..2),
        (1, json!([{"resume": 0}]), 2..3),
        (2, json!([{"resume": 0}]), 0..0),
        (0, json!([]), 0..0),
    ];
    let heights = story.map(|(carrier, orders, authors)| {
        let (before, mut keys) = (state.council().unwrap().clone(), FIRST_SPARE..);
        let orders = serde_json::from_value(orders).unwrap();
        let mut decree = council::decree(&before, orders, || keys.next().unwrap());
        if let Some(offer) = decree.contributions.get_mut(2) {
            let named = Contribution { name: "North".into(), ..freeing(FIRST_SPARE + 2, 0) };
            *offer = named.signed_by(council::key(FIRST_SPARE + 2));
        }
        let decree = approved(decree, &before);
        assert_eq!(serde_json::from_value(json!(decree)).ok().as_ref(), Some(&decree));
        let debits: Vec<Transaction> = serde_json::from_value(debits.clone()).unwrap();
        let mut batches = vec![carried(carrier, nonces.next().unwrap(), decree.clone())];
        for venue in [0, carrier] {
            batches.push(batch(terms(venue, nonces.next().unwrap()), &debits));
        }
        let executed = reference::execute(&mut state, block(&batches));
        let notes =
            if authors.is_empty() { vec![] } else { ready(state.council().unwrap(), authors) };
        state.take_notes(&notes, NOW + 5000);
        let (root, proof) = (state.root(), state.prove_council().unwrap());
        assert_eq!(serde_json::from_value(json!(proof)).ok().as_ref(), Some(&proof));
        let hand_over = state.closing_decree().map(|_| Digest([0xee; 32]));
        hand_over.into_iter().for_each(|digest| state.begin_epoch(digest));
        json!({
            "decree": decree,
            "decree_digest": decree.digest(),
            "batches": Vec::from_iter(batches.iter().map(|batch| hex::encode(batch.bytes()))),
            "results": executed.results,
            "dropped": executed.dropped,
            "notes": notes,
            "state_root": root,
            "council": proof.state,
            "proof": hex::encode(proof.encode()),
            "then_hand_over": hand_over,
        })
    });
    json!({
        "constants": Value::from_iter(CONSTANTS.iter().copied()),
        "genesis": genesis,
        "chain_id": state.council().unwrap().chain,
        "genesis_root": genesis_root,
        "timestamp": NOW,
        "timestamp_of_notes": NOW + 5000,
        "heights": heights,
    })
}

fn pin(name: &str, vectors: Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"));
    let published: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(vectors, published);
}

#[test]
fn the_published_vectors_hold() {
    pin("state", vectors());
}

#[test]
fn the_councils_published_vectors_hold() {
    pin("council", council_vectors());
}
