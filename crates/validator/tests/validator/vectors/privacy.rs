//! A height of a private chain: its salts, its views and an answer.

use serde_json::json;
use tidewater_types::api::NonceRead;
use tidewater_types::*;

use super::venues::{cosigned, first_height_of};
use super::{batch, bytes, genesis, pin, venue_key};

fn private(protocol_version: u32) -> Genesis {
    Genesis { protocol_version, private: true, auditors: vec![venue_key(9).public()], ..genesis(4) }
}

#[test]
fn views_and_salted_proofs() {
    pin_a_height("protocol-12/privacy", private(12));
    pin_a_height("protocol-13/privacy", private(13));
}

#[test]
fn before_protocol_12_only_a_preview_was_private() {
    let mut genesis = private(10);
    assert!(Chain::new(genesis.clone()).is_err() && Chain::new(private(11)).is_err());
    genesis.protocol.preview = vec!["core".to_owned()].try_into().unwrap();
    pin_a_height("privacy", genesis);
}

fn pin_a_height(name: &str, genesis: Genesis) {
    let chain = Chain::new(genesis).unwrap();
    let drawn =
        json!([{"settle": [[1, -1500], [2, 1500]], "ref": "T-1"}, {"settle": [[1, -1], [2, 2]]}]);
    let mut net = json!([{"net": [{"settle": [[3, -5], [0, 5]], "ref": "T-2"}, {"settle": [[4, -6], [3, 6]]}]}]);
    if chain.rules().shows_nets_references() {
        net[0]["ref"] = json!("N-1");
    }
    let trade = batch(&chain, 3, 20_000, None, json!([{"settle": [[0, -7], [5, 7]]}]));
    let [drawn, net] =
        [(0, drawn), (2, net)].map(|(nonce, txs)| batch(&chain, nonce, 20_000, None, txs));
    let (record, state) =
        first_height_of(&chain, vec![drawn, net, cosigned(&chain, &trade, venue_key(0))]);
    assert_eq!(record.verify(&chain).map(drop), Ok(()));

    let tree = record.tree();
    let of_venue = |venue| {
        let view = record.view(venue, &tree, state.keepers());
        let (certified, proof) = (record.certified.clone(), state.prove_nonces(venue).unwrap());
        let nonces = NonceRead { certified, proof };
        assert!(view.verify_parts(&chain).is_ok() && nonces.verify(&chain, venue).is_ok());
        let question =
            Question { salt: Salt([7; 16]), venue, account: AccountId(0), kind: Asked::Account };
        let answer = state.answer(&question);
        let mut vectors = json!({
            "lines": Vec::from_iter(view.lines()),
            "view": bytes(&Seen::<HeightRecord, _>::Part(view)),
            "nonces": bytes(&nonces),
            "question": bytes(&question),
            "answer": bytes(&answer),
            "answer_leaf": question.leaf(&answer),
        });
        if let Some(cover) = state.cover(&question) {
            vectors["covers"] = json!([venue]);
            vectors["cover"] = json!(cover);
        }
        vectors
    };
    pin(
        name,
        json!({
            "genesis": chain.genesis(),
            "chain_id": chain.id(),
            "charter": bytes(chain.charter()),
            "record": bytes(&record),
            "receipts": Vec::from_iter((0..3).map(|index| bytes(&record.receipt(&tree, index)))),
            "venues": ([0, 1].map(VenueId).map(of_venue)),
        }),
    );
}
