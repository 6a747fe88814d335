//! No decoder takes more than a few times its input, counted by the allocator.
//!
//! Every value that a vector pins goes through [`stuff_every_list`], so a new format is covered as
//! soon as it has a vector. The tests here add the densest values that are well-formed.

use std::any::type_name;

use bytes::Bytes;
use serde_json::json;
use tidewater_consensus::Orderer;
use tidewater_executor::Executor;
use tidewater_ledger::{Block, Restore, State, reference};
use tidewater_types::api::{BatchJson, ReplyDecoder};
use tidewater_types::*;

use super::venues::first_height;
use super::{batch, chain};

/// The most memory for each byte of input.
const GROWTH: usize = 4;
/// Room for the lists that have a bound of their own.
const FIXED_BYTES: usize = 48 << 10;

fn peak_bytes<T>(work: impl FnOnce() -> T) -> usize {
    allocation_counter::measure(|| drop(work())).bytes_max as usize
}

#[track_caller]
fn assert_bounded<T>(what: &str, input_bytes: usize, work: impl FnOnce() -> T) {
    let taken = peak_bytes(work);
    assert!(
        taken <= GROWTH * input_bytes + FIXED_BYTES,
        "{what}: {input_bytes} bytes took {taken}"
    );
}

/// Cuts an encoding at every byte, and goes on from there with a long list of the shortest items.
/// The list's length is true for items of one byte, and for longer ones it is false.
fn stuffed(encoding: &[u8]) -> impl Iterator<Item = Bytes> {
    const ITEMS: usize = 16 << 10;
    let cuts = (0..=encoding.len()).flat_map(|cut| [0, 1, 5].map(|filler| (cut, filler)));
    cuts.map(|(cut, filler)| [&encoding[..cut], &ITEMS.encode(), &[filler; ITEMS]].concat().into())
}

pub fn stuff_every_list<T: Wire>(value: &T) {
    for input in stuffed(&value.encode()) {
        assert_bounded(type_name::<T>(), input.len(), || T::decode(&input));
    }
}

/// Batches of the transactions that are shortest for what they hold.
fn dense_batches(chain: &Chain) -> [Vec<Batch>; 3] {
    let noops = json!(vec![json!({"noop": {}}); MAX_BATCH_TRANSACTIONS]);
    let postings: Vec<_> = (0..127).map(|account| [account, 1]).collect();
    let settles = json!(vec![json!({ "settle": postings }); 64]);
    [noops, settles, json!([{"noop": {}}])].map(|txs| {
        let one = |nth| batch(chain, nth * MAX_BATCH_TRANSACTIONS as u64, 0, None, txs.clone());
        (0..100).map(one).collect()
    })
}

#[test]
fn a_parsed_batch_holds_nothing_that_grows_with_it() {
    for batches in dense_batches(&chain()) {
        let bytes = batches[0].bytes().clone();
        let held = allocation_counter::measure(|| std::mem::forget(Batch::parse(bytes)));
        assert!(held.bytes_current <= 216, "{held:?}");
    }
}

#[test]
fn a_parsed_batch_holds_at_most_192_bytes() {
    for batches in dense_batches(&chain()) {
        let bytes = batches[0].bytes().clone();
        let held = allocation_counter::measure(|| std::mem::forget(Batch::parse(bytes)));
        assert!(held.bytes_current <= 192, "{held:?}");
    }
}

#[test]
fn dense_heights_decode_in_bounded_memory() {
    let chain = chain();
    let (record, _) = first_height(&chain);
    stuff_every_list(&record);
    for batches in dense_batches(&chain) {
        let block =
            Block { time: Timestamp(0).into(), first_position: Position(0), batches: &batches };
        let results = reference::execute(&mut State::genesis(chain.genesis()), block).results;
        assert_eq!(results.len(), batches.len());
        let bytes = HeightRecord { batches, results, ..record.clone() }.encode();
        assert_bounded("a height", bytes.len(), || HeightRecord::decode(&bytes).unwrap());
    }
}

#[test]
fn a_large_height_of_noops_is_executed_in_bounded_memory() {
    let (chain, noops) = (chain(), json!(vec![json!({"noop": {}}); MAX_BATCH_TRANSACTIONS]));
    let one = |nth| batch(&chain, nth * MAX_BATCH_TRANSACTIONS as u64, 0, None, noops.clone());
    let bytes = Vec::from_iter((0..4096).map(one)).encode();
    let (mut state, mut executor) = (State::genesis(chain.genesis()), Executor::new(1));
    assert_bounded("executing", bytes.len(), || {
        let batches = Vec::<Batch>::decode(&bytes).unwrap();
        let block =
            Block { time: Timestamp(0).into(), first_position: Position(0), batches: &batches };
        assert_eq!(executor.execute(&mut state, block).results.len(), batches.len());
    });
}

#[test]
fn replies_decode_in_bounded_memory() {
    let (record, _) = first_height(&chain());
    let receipt = record.receipt(&HeightRecord::results_tree(&record.results), 0);
    let frames = [
        (0u8, receipt.certified).encode(),
        (1u8, (0u8, (Height(1), (receipt.result, receipt.path)))).encode(),
    ];
    for frame in frames.iter().flat_map(|frame| stuffed(frame)) {
        let stream = [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat();
        let mut decoder = ReplyDecoder::new(record.batches.clone());
        decoder.push(&stream);
        assert_bounded("a reply", stream.len(), || decoder.pop());
    }
}

#[test]
fn manifests_and_ordering_states_decode_in_bounded_memory() {
    let chain = chain();
    let (record, mut state) = first_height(&chain);
    for input in stuffed(&state.begin_snapshot()) {
        let restore = || Restore::new(chain.genesis(), record.header().state, &input).is_ok();
        assert_bounded("a manifest", input.len(), restore);
    }
    for input in stuffed(&[0; 16]) {
        assert_bounded("an ordering state", input.len(), || Orderer::resume(&chain, &input));
    }
}

#[test]
fn batches_in_json_are_read_in_bounded_memory() {
    for batches in dense_batches(&chain()) {
        let text =
            serde_json::to_vec(&Vec::from_iter(batches.iter().map(BatchJson::from))).unwrap();
        assert_bounded("JSON", text.len(), || serde_json::from_slice::<Vec<BatchJson>>(&text));
    }
}
