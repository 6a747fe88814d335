//! What the first release wrote still reads as it did. Its vectors are in `/vectors/protocol-9`,
//! byte for byte, and nothing rewrites them.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::api::{AccountRead, Answer, BatchJson};
use tidewater_types::*;

use super::hostile::reading;

fn load(name: &str) -> Value {
    let path = super::path(&format!("protocol-9/{name}"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

pub fn parse<T: DeserializeOwned>(value: &Value) -> T {
    serde_json::from_str(&value.to_string()).unwrap()
}

pub fn unhex(value: &Value) -> Bytes {
    hex::decode(value.as_str().unwrap()).unwrap().into()
}

pub fn cases(list: &Value) -> &[Value] {
    list.as_array().filter(|cases| !cases.is_empty()).unwrap()
}

pub fn chain() -> Chain {
    let mut genesis = load("genesis")["genesis"].take();
    genesis["protocol_version"] = json!(9);
    Chain::new(parse(&genesis)).unwrap()
}

fn record() -> HeightRecord {
    HeightRecord::decode(&unhex(&load("headers")["height_record"])).unwrap()
}

#[test]
fn its_genesis_keeps_its_chain_id() {
    assert_eq!(json!(chain().id()), load("genesis")["chain_id"]);
}

#[test]
fn its_batches_keep_their_digests_and_their_verdicts() {
    let (chain, file) = (chain(), load("batches"));
    let read = |case: &Value| -> Result<Batch, BatchError> {
        let batch = Batch::parse(unhex(&case["bytes"]))?;
        Batch::verify_all(std::slice::from_ref(&batch), &chain).map_err(|(_, why)| why)?;
        Ok(batch)
    };
    for case in cases(&file["valid"]) {
        let batch = read(case).unwrap();
        assert_eq!(json!(batch.digest()), case["digest"]);
        assert_eq!(json!(BatchJson::from(&batch)), case["json"]);
    }
    for case in cases(&file["invalid"]) {
        assert!(read(case).is_err(), "accepted {}", case["why"]);
    }
}

#[test]
fn its_headers_keep_their_bytes_and_their_verdicts() {
    let (chain, file) = (chain(), load("headers"));
    for case in cases(&file["certified"]) {
        let certified = CertifiedHeader::decode(&unhex(&case["bytes"])).unwrap();
        assert_eq!(certified.encode(), unhex(&case["bytes"]));
        assert_eq!(json!(certified), case["json"]);
        assert_eq!(json!(certified.header.digest()), file["digest"]);
        assert_eq!(certified.verify(&chain).is_ok(), case["valid"], "{}", case["why"]);
    }
}

#[test]
fn its_answers_and_reads_prove_what_they_did() {
    let (chain, file, record) = (chain(), load("receipts"), record());
    for case in cases(&file["answers"]) {
        let batch = &record.batches[parse::<usize>(&case["batch"])];
        let verdict = parse::<Answer>(&case["json"]).verify(&chain, batch);
        assert_eq!(verdict.is_ok(), case["valid"], "{}", case["why"]);
    }
    for case in cases(&file["account_reads"]) {
        let read = AccountRead::decode(&unhex(&case["bytes"])).unwrap();
        assert_eq!(json!(read.verify(&chain, parse(&case["id"])).unwrap()), case["account"]);
    }
}

#[test]
fn its_height_replays_to_the_same_results_and_state() {
    let (chain, record) = (chain(), record());
    assert_eq!(record.verify(&chain).map(drop), Ok(()));
    let mut state = State::genesis(chain.genesis());
    assert_eq!(reference::execute(&mut state, Block::of(&record)).results, record.results);
    assert_eq!(state.root(), record.header().state);
}

#[test]
fn none_of_its_batches_commits_after_a_hand_over() {
    let (chain, record) = (chain(), record());
    let block = Block { time: Time { setbacks: 1 << 32, ms: Timestamp(0) }, ..Block::of(&record) };
    let executed = reference::execute(&mut State::genesis(chain.genesis()), block);
    let expired = record.batches.iter().map(|batch| (batch.digest(), DropReason::Expired));
    assert_eq!(executed.dropped, Vec::from_iter(expired));
}

#[test]
fn none_of_its_heights_has_a_batch_of_protocol_10() {
    let (chain, mut record) = (chain(), record());
    let (terms, noop) = (*record.batches[0].terms(), [Transaction::Noop {}]);
    record.batches.push(Batch::sign(&chain, &super::venue_key(1), terms, &noop).unwrap());
    assert!(record.check_formats(&chain).is_err());
}

#[test]
fn its_hostile_bytes_are_read_or_refused_as_they_were() {
    let (chain, file) = (chain(), load("hostile"));
    let asked =
        cases(&file["asked"]["batches"]).iter().map(|one| Batch::parse(unhex(one)).unwrap());
    let asked = Vec::from_iter(asked);
    for case in cases(&file["cases"]) {
        let kind = case["kind"].as_str().unwrap();
        let reads = reading::read(&chain, &asked, kind, unhex(&case["bytes"])).ok();
        assert_eq!(json!(reads), case["reads"], "{kind}: {}", case["why"]);
    }
}
