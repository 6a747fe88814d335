//! The auditor passes an honest log, and names each kind of lie that `f + 1` keys could sign.

use std::sync::Arc;

use tidewater_ledger::{Block, State, reference};
use tidewater_types::{
    Batch, BatchResult, BatchTerms, CertifiedHeader, Chain, Digest, Failure, Header, Height,
    HeightRecord, LedgerFile, Nonce, Outcome, Position, SecretKey, Timestamp, Transaction,
    ValidatorEntry, VenueId,
};

use super::auditor::{Auditor, compare};

const LEDGER: &str = r#"
    venues = 1
    assets = ["USD"]
    accounts = [{ count = 2, asset = 0, venue = 0, balance = 100 }]
"#;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn chain() -> Chain {
    let validator = ValidatorEntry { key: key(1).public(), address: "".into(), api: "".into() };
    let ledger: LedgerFile = toml::from_str(LEDGER).unwrap();
    Chain::new(ledger.test_genesis("audit", vec![key(0).public()], vec![validator])).unwrap()
}

fn two_payments(chain: &Chain, key: &SecretKey, first_nonce: u64) -> Batch {
    let payment: Transaction = serde_json::from_str(r#"{"settle": [[0, -5], [1, 5]]}"#).unwrap();
    let terms = BatchTerms {
        chain: chain.id(),
        venue: VenueId(0),
        first_nonce: Nonce(first_nonce),
        deadline: None,
        after: None,
    };
    Batch::sign(chain, key, terms, &[payment.clone(), payment]).unwrap()
}

/// Audits two heights, of which the second is doctored, and gives the difference.
fn audit(doctor: impl Fn(&mut Header, &mut HeightRecord)) -> Option<String> {
    let chain = chain();
    let (mut state, mut last) = (State::genesis(chain.genesis()), None);
    let mut auditor = Auditor::new(&chain, State::genesis(chain.genesis()));
    for height in 1..=2 {
        let (timestamp, first_position) = (Timestamp(10 * height), Position(2 * height - 2));
        let batches = vec![two_payments(&chain, &key(0), first_position.0)];
        let block = Block { time: timestamp.into(), first_position, batches: &batches };
        let results = reference::execute(&mut state, block).results;
        let mut header = Header {
            height: Height(height),
            previous: last.as_ref().map_or(chain.id(), Header::digest),
            timestamp,
            first_position,
            transactions: 2,
            order: Batch::order_digest(&batches),
            results: HeightRecord::results_tree(&results).root(),
            state: state.root(),
            resume: Header::resume_digest(&[]),
            extension: chain.extension_after(last.as_ref(), state.leave_header(last.as_ref())),
        };
        last = Some(header);
        let certify = |header| Arc::new(CertifiedHeader { header, certificate: <_>::default() });
        let mut record =
            HeightRecord { certified: certify(header), resume: <_>::default(), batches, results };
        if height == 2 {
            doctor(&mut header, &mut record);
            record.certified = certify(header);
        }
        if let Err(difference) = auditor.check(&record) {
            assert_eq!(difference.height, Height(2));
            return Some(difference.what);
        }
    }
    None
}

#[track_caller]
fn assert_names(part: &str, doctor: impl Fn(&mut Header, &mut HeightRecord)) {
    let difference = audit(doctor).expect("the audit passed");
    assert!(difference.contains(part), "{difference}");
}

#[test]
fn an_honest_log_passes() {
    assert_eq!(audit(|_, _| {}), None);
}

#[test]
fn a_false_header_is_named() {
    assert_names("the height", |header, _| header.height = Height(3));
    assert_names("the previous header", |header, _| header.previous = Digest([7; 32]));
    assert_names("the first position", |header, _| header.first_position = Position(3));
    assert_names("the time falls", |header, _| header.timestamp = Timestamp(9));
    assert_names("the number of transactions", |header, _| header.transactions = 1);
    assert_names("the state root", |header, _| header.state = Digest([7; 32]));
}

#[test]
fn a_false_result_is_named() {
    assert_names("the outcome at position 3 (venue 0, nonce 3)", |_, record| {
        let mut outcomes: Vec<_> = record.results[0].outcomes.iter().collect();
        outcomes[1] = Outcome::Failed(Failure::Unbalanced);
        record.results[0].outcomes = outcomes.into();
    });
    assert_names("misstates", |_, record| record.results[0].first_nonce = Nonce(9));
    assert_names("the number of committed batches", |_, record| record.results.clear());
}

#[test]
fn a_false_outcome_in_a_net_is_named_by_its_trade() {
    let chain = chain();
    let net = r#"{"net": [{"settle": [[0, -5], [1, 5]]}, {"settle": [[0, -500], [1, 500]], "ref": "T-2"}]}"#;
    let (net, terms) =
        (serde_json::from_str::<Transaction>(net), *two_payments(&chain, &key(0), 0).terms());
    let batches = [Batch::sign(&chain, &key(0), terms, &[net.unwrap()]).unwrap()];
    let block = Block { time: Timestamp(0).into(), first_position: Position(0), batches: &batches };
    let ours = reference::execute(&mut State::genesis(chain.genesis()), block).results.remove(0);
    let all_ok = serde_json::from_str(r#"[{"netted": {"trades": ["ok", "ok"], "draws": []}}]"#);
    let logged = BatchResult { outcomes: all_ok.unwrap(), ..ours.clone() };
    let difference = compare(&logged, &ours, &batches).unwrap_err();
    assert!(difference.contains("trade 1, ref \"T-2\", is Ok in the log"), "{difference}");
}

#[test]
fn a_forged_or_replayed_batch_is_named() {
    assert_names("not signed by the key of venue 0", |_, record| {
        record.batches[0] = two_payments(&chain(), &key(9), 2);
    });
    assert_names("the number of committed batches", |_, record| {
        record.batches[0] = two_payments(&chain(), &key(0), 0);
    });
}
