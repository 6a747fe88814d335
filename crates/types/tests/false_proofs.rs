//! What a liar's proof costs to refuse, in allocations, which a busy machine does not change.
#![allow(unsafe_code, reason = "it counts at the allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bytes::Bytes;
use serde_json::Value;
use tidewater_types::api::AccountRead;
use tidewater_types::{AccountId, HeightRecord, Receipt, Wire};

#[global_allocator]
static ALLOCATOR: Counting = Counting;
thread_local! {
    /// How many allocations this thread has made, and of how many bytes.
    static TAKEN: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

struct Counting;

// SAFETY: each call goes to the system's allocator as it came.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (count, bytes) = TAKEN.get();
        TAKEN.set((count + 1, bytes + layout.size()));
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Whether the refused bytes could be decoded, and how many allocations refusing them took.
fn refusal<T: Wire>(parts: &[&[u8]], holds: impl Fn(T) -> bool) -> (bool, usize) {
    let bytes = Bytes::from(parts.concat());
    TAKEN.set((0, 0));
    let verdict = T::decode(&bytes).map(holds);
    let (count, taken) = TAKEN.get();
    assert_ne!(verdict, Ok(true));
    assert!(taken <= 8 * bytes.len() + (64 << 10), "{} bytes took {taken}", bytes.len());
    (verdict.is_ok(), count)
}

fn vector<T: Wire>(file: &str, pointer: &str) -> T {
    let vectors: Value = serde_json::from_str(file).unwrap();
    let bytes = hex::decode(vectors.pointer(pointer).unwrap().as_str().unwrap()).unwrap();
    T::decode(&bytes.into()).unwrap()
}

fn record() -> HeightRecord {
    vector(include_str!("../../../vectors/headers.json"), "/height_record")
}

fn listed(count: usize, item: &[u8]) -> Vec<u8> {
    [&count.encode()[..], &item.repeat(count)].concat()
}

#[test]
fn false_draws_take_few_steps_to_refuse_whatever_their_integers() {
    let true_one = record();
    let head = HeightRecord { results: Vec::new(), ..true_one.clone() }.encode();
    let long_integer = [&10_000usize.encode()[..], &[1; 29_999], &[0x80; 170_000], &[1]].concat();
    for (outcomes, is_well_formed) in [
        ([&[1, 3][..], &listed(10_000, b"\x01\x81\x01\x01")].concat(), true),
        ([&[1, 3][..], &long_integer].concat(), false),
        ([&[1, 3, 1][..], &[0x80; 400]].concat(), false),
        (listed(200, b"\x04\x01"), true),
    ] {
        let certified = true_one.certified.encode();
        let receipt = [&certified[..], &[0; 37], &outcomes, &[0; 2]];
        let record = [&head[..head.len() - 1], &[1], &[0; 37], &outcomes];
        for (was_decoded, steps) in [
            refusal(&receipt, |it: Receipt| it.verify_path().is_ok()),
            refusal(&record, |it: HeightRecord| it.verify_parts().is_ok()),
        ] {
            assert!(was_decoded == is_well_formed && steps < 100, "{was_decoded}, {steps}");
        }
    }
}

#[test]
fn false_meters_take_few_steps_to_refuse() {
    let mut read: AccountRead =
        vector(include_str!("../../../vectors/receipts.json"), "/account_reads/0/bytes");
    let leaves = read.proof.leaves.as_mut().unwrap();
    (leaves.profiles, leaves.profile_path) = Default::default();
    let (head, meters) = (read.encode(), listed(100_000, &[1, 1]));
    let parts =
        [&head[..head.len() - 2], &[1, 1, 0, 0, 0, 0, 0, 1, 0], &meters, &listed(33, &[0; 32])];
    let holds = |it: AccountRead| it.proof.verify(it.certified.header.state, AccountId(6)).is_ok();
    let (was_decoded, steps) = refusal(&parts, holds);
    assert!(was_decoded && steps < 100, "{was_decoded}, {steps}");
}

#[test]
fn a_false_record_costs_one_step_for_a_batch_and_none_for_its_padding() {
    let true_one = record();
    let least = Bytes::from([&[0; 36][..], &[1, 5], &[0; 64]].concat()).encode();
    let head = (true_one.certified.clone(), true_one.resume.clone()).encode();
    let holds = |it: HeightRecord| it.verify_parts().is_ok();
    let (was_decoded, steps) = refusal(&[&head, &listed(30_000, &least), &[0]], holds);
    assert!(was_decoded && steps < 30_100, "{was_decoded}, {steps}");
    assert!(refusal(&[&true_one.encode(), &[0; 100_000]], holds).1 < 100);
}
