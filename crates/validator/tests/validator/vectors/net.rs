//! `net` and the list of short accounts.

use serde_json::{Value, json};
use tidewater_types::api::BatchJson;
use tidewater_types::*;
use tidewater_validator::weight_of;

use super::venues::{cosigned, first_height_of};
use super::{batch, bytes, genesis, pin, venue_key};

const MOST: &str = "9223372036854775807";
const LEAST: &str = "-9223372036854775807";

fn old_chain() -> Chain {
    Chain::new(Genesis { protocol_version: 9, ..genesis(4) }).unwrap()
}

/// Venue 1 keeps accounts 1 to 300, with 1,000 each and account 0 as their funder, and 301 to 600,
/// with 50 bonds each. Venue 0 keeps account 0.
fn batches(chain: &Chain) -> Vec<(&'static str, Batch)> {
    let pay = |from: u32, to: u32, amount: i64| json!({"settle": [[from, -amount], [to, amount]]});
    let net = |trades: Value| json!([{"net": trades}]);
    let huge = json!({"settle": [[20, LEAST], [0, MOST]]});
    let alone = |nonce, txs| batch(chain, nonce, 20_000, None, txs);
    let of_venue_0 = |nonce, txs: Value| {
        let terms = *alone(nonce, json!([{"noop": {}}])).terms();
        let txs: Vec<Instruction> = serde_json::from_value(txs).unwrap();
        Batch::sign(chain, &venue_key(0), BatchTerms { venue: VenueId(0), ..terms }, &txs).unwrap()
    };
    let ring = json!([pay(301, 302, 900), pay(302, 303, 900), pay(303, 301, 900)]);
    let mixed = json!([
        {"settle": [[1, -1200], [2, 1200], [304, 7], [305, -7]], "ref": "T-1"},
        {"settle": [[1, -1], [2, 2]], "ref": "T-2"},
        {"settle": [[306, -60], [307, -70], [308, 130]], "ref": "T-3"},
        pay(309, 310, 51),
        pay(309, 311, 20),
        pay(1, 4000, 1),
    ]);
    let caps = json!([{"cap": {"account": 0, "venue": 1}}, {"room": {"meter": 601, "set": 500}}]);
    let line = json!([pay(10, 12, 1200), pay(11, 12, 1300), pay(11, 12, 100), pay(9, 12, 1300)]);
    let room = json!([pay(0, 13, 900), pay(13, 0, 850), pay(0, 14, 600)]);
    vec![
        ("a ring that no account could pay gross", alone(0, net(ring))),
        ("failures, a draw, and a trade that settles by itself", alone(1, net(mixed))),
        ("a need of 2^63 or more is short", alone(2, net(json!([huge, huge, huge])))),
        ("two short accounts", alone(3, json!([{"settle": [[321, -60], [320, -70], [322, 130]]}]))),
        ("venue 1 gets 500 of room on the funder, in meter 601", of_venue_0(0, caps)),
        (
            "needs that pass the room together: the largest is short, and the lowest of equals",
            alone(4, net(line)),
        ),
        ("a room limits the net debit", alone(5, net(room))),
        ("the room is filled", of_venue_0(2, json!([{"room": {"meter": 601, "set": MOST}}]))),
        ("a room stops at 2^63 - 1", alone(6, net(json!([pay(16, 0, 9), pay(0, 16, 4)])))),
        ("co-signed", cosigned(chain, &alone(7, net(json!([pay(0, 15, 9000)]))), venue_key(0))),
    ]
}

fn malformed(chain: &Chain) -> Vec<(&'static str, Vec<u8>)> {
    const TRADE: [u8; 6] = [0, 2, 1, 1, 2, 2];
    let terms = *batch(chain, 0, 0, None, json!([{"noop": {}}])).terms();
    let raw = |txs: &[&[u8]]| [&terms.encode()[..], &txs.concat(), &[0; 64]].concat();
    vec![
        ("no trades", raw(&[&[1, 9, 0]])),
        ("a trade that is no settle", raw(&[&[1, 9, 1, 5]])),
        ("a net in a net", raw(&[&[1, 9, 1, 9, 1], &TRADE])),
        ("a malformed trade", raw(&[&[1, 9, 1], &[0, 2, 1, 1, 1, 2]])),
        ("a transaction after it", raw(&[&[2, 9, 1], &TRADE, &[5]])),
        ("a transaction before it", raw(&[&[2, 5, 9, 1], &TRADE])),
    ]
}

#[test]
fn nets_and_their_receipts() {
    let chain = super::chain();
    let (whys, batches): (Vec<_>, Vec<_>) = batches(&chain).into_iter().unzip();
    let (record, _) = first_height_of(&chain, batches);
    let tree = HeightRecord::results_tree(&record.results);
    let valid = whys.into_iter().zip(&record.batches).enumerate().map(|(index, (why, batch))| {
        let receipt = record.receipt(&tree, index);
        assert_eq!(serde_json::from_value(json!(receipt)).ok().as_ref(), Some(&receipt));
        let json = serde_json::from_value::<BatchJson>(json!(BatchJson::from(batch))).unwrap();
        assert_eq!(Batch::try_from(json.clone()).as_ref(), Ok(batch));
        json!({
            "why": why,
            "json": json,
            "bytes": hex::encode(batch.bytes()),
            "weight": weight_of(batch),
            "outcomes": receipt.result.outcomes,
            "receipt": bytes(&receipt),
        })
    });
    let invalid = malformed(&chain).into_iter().map(|(why, bytes)| {
        let code = Batch::parse(bytes.clone().into()).unwrap_err().code();
        json!({"why": why, "bytes": hex::encode(bytes), "code": code})
    });
    pin(
        "nets",
        json!({
            "genesis": chain.genesis(),
            "chain_id": chain.id(),
            "valid": Vec::from_iter(valid),
            "invalid": Vec::from_iter(invalid),
            "state_root": record.header().state,
        }),
    );
}

#[test]
fn any_other_chain_refuses_a_net_as_it_does_an_unknown_kind() {
    let refusal = |chain: &Chain| Batch::verify_all(&[batches(chain).remove(0).1], chain).err();
    let terms = *batches(&old_chain())[0].1.terms();
    let unknown = Batch::parse([&terms.encode()[..], &[1, 99], &[0; 64]].concat().into());
    assert_eq!(refusal(&old_chain()), Some((0, unknown.unwrap_err())));
    assert_eq!(refusal(&super::chain()), None);
}

#[test]
fn the_heaviest_net_fits_a_parcel_at_its_full_weight_and_a_larger_is_malformed() {
    let chain = super::chain();
    let terms = *batches(&chain)[0].1.terms();
    let sign = |trades: usize, postings_in_first: u32| {
        let trade = |postings| {
            let posting = |n| Posting { account: AccountId(n), delta: 1 };
            Instruction::from(Transaction::Settle((0..postings).map(posting).collect()))
        };
        let trades = [vec![trade(postings_in_first)], vec![trade(4); trades - 1]].concat();
        let net = Transaction::from(Net::try_from(trades).unwrap());
        Batch::sign(&chain, &venue_key(1), terms, &[net])
    };
    let fullest = sign(MAX_NET_TRADES, 4).unwrap();
    let room = MAX_BATCH_BYTES - fullest.bytes().len();
    let cosigners = MAX_COSIGNERS * protocol::SIGNATURE_WEIGHT as usize;
    assert!(weight_of(&fullest) + room + cosigners < protocol::MAX_PARCEL_WEIGHT as usize);
    for refused in [sign(MAX_NET_TRADES + 1, 2), sign(MAX_NET_TRADES, 5)] {
        assert_eq!(refused.unwrap_err().code(), "malformed_batch");
    }
}

#[test]
fn outcomes_that_no_net_can_have_are_refused() {
    let nested = [7, 1].repeat(1 << 20);
    for refused in [&nested[..], &[7, 1, 1, 5, 0], &[4, 10, 0]] {
        assert!(Outcome::decode(&refused.to_vec().into()).is_err());
    }
    let short = |fields| json!({"failed": {"insufficient_funds": fields}});
    for refused in [
        json!({"netted": {"trades": [{"netted": {"trades": [], "draws": []}}], "draws": []}}),
        short(json!({"account": 1, "short": []})),
        short(json!({"account": 1, "short": [{"account": 2, "shortfall": 1}]})),
        short(json!({"account": 1, "short": [{"account": 1, "shortfall": 1}], "more": 1})),
    ] {
        assert!(serde_json::from_value::<Outcome>(refused).is_err());
    }
}
