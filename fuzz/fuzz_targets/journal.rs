//! A venue's journal: as raw bytes, and as entries with their checksums filled in.

#![no_main]

use bytes::Bytes;
use tidewater_client::{Cycle, Error};
use tidewater_fuzz::world::{VENUE, WORLD};
use tidewater_fuzz::{bounded, parts};

// Private to the client, so it is compiled here a second time.
#[allow(dead_code)]
#[path = "../../crates/client/src/journal.rs"]
mod journal;

fn frame((tag, rest): (u8, Bytes)) -> Vec<u8> {
    let entry = [&[tag], &rest[..]].concat();
    let head = [entry.len() as u32, crc32fast::hash(&entry)].map(u32::to_le_bytes);
    [head.as_flattened(), &entry].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let owner = (WORLD.chain.id(), VENUE);
    let file = parts(input).into_iter().flat_map(frame).chain(input.iter().copied()).collect();
    let _ = bounded(input, || journal::replay(file, owner));
});
