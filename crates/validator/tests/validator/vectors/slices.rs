//! The slices of a net, which protocol 11 adds.

use serde_json::json;
use tidewater_types::api::BatchJson;
use tidewater_types::*;

use super::{genesis, pin, venue_key};

#[test]
fn slices() {
    let chain = Chain::new(Genesis { protocol_version: 11, ..genesis(4) }).unwrap();
    let net: Vec<Instruction> =
        serde_json::from_value(json!([{"net": [{"settle": [[1, -5], [2, 5]]}]}])).unwrap();
    let sign = |index: u8| {
        let (first_nonce, after) = (Nonce(7 + u64::from(index)), (index > 0).then_some(Nonce(7)));
        let terms =
            BatchTerms { chain: chain.id(), venue: VenueId(1), first_nonce, deadline: None, after };
        let place = (None, Some(Slice { index, count: 2 }));
        Batch::of_slice(0, &chain, &venue_key(1), terms, place, &[], &net).unwrap()
    };
    let valid = [0, 1].map(sign).map(|batch| {
        assert!(batch.check_kinds(&super::chain()).is_err(), "protocol 10 has no slices");
        let bytes = hex::encode(batch.bytes());
        json!({"json": BatchJson::from(&batch), "bytes": bytes, "digest": batch.digest()})
    });
    let invalid = [
        ("0000010202", "an index that is not below the count"),
        ("0000010041", "65 slices"),
        ("0000010102", "a later slice with no `after`"),
    ]
    .map(|(slice, why)| {
        let bytes = hex::encode(sign(0).bytes()).replacen("0000010002", slice, 1);
        let code = Batch::parse(hex::decode(&bytes).unwrap().into()).unwrap_err().code();
        json!({"bytes": bytes, "code": code, "why": why})
    });
    pin("protocol-11/genesis", json!({"genesis": chain.genesis(), "chain_id": chain.id()}));
    pin("protocol-11/batches", json!({"valid": valid, "invalid": invalid}));
}
