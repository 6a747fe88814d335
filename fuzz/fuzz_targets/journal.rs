//! A venue's journal: as raw bytes, and as entries with their checksums and the head filled in.

#![no_main]

use bytes::Bytes;
use tidewater_client::Draft;
use tidewater_fuzz::world::{VENUE, WORLD};
use tidewater_fuzz::{bounded, parts};
use tidewater_types::Wire;

// Private to the client, so it is compiled here a second time.
#[allow(dead_code, unused_imports)]
#[path = "../../crates/client/src/journal/mod.rs"]
mod journal;

use journal::file::{HEAD_BYTES, head, prefix_of};
use journal::{Journal, Owner};

const IDS: [u64; 2] = [0, 1];

/// The tag's top bit chooses the id, and the rest is the entry's kind.
fn entry((tag, rest): (u8, Bytes)) -> Vec<u8> {
    let id = IDS[usize::from(tag >> 7)];
    let entry = [(id, tag & 0x7f).encode(), rest].concat();
    [prefix_of(&entry).unwrap(), entry].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let owner = Owner { chain: WORLD.chain.id(), venue: VENUE };
    let headed = |body: &[u8]| [&head(owner, 4, (HEAD_BYTES + body.len()) as u64), body].concat();
    let entries: Vec<u8> = parts(input).into_iter().flat_map(entry).collect();
    // In memory, where a sync costs nothing.
    let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    for bytes in [input.to_vec(), headed(input), headed(&entries)] {
        std::fs::write(&file, bytes).unwrap();
        bounded(input, || {
            let Ok(mut journal) = Journal::open(file.path(), owner) else { return };
            let _ = (journal.unfinished(), IDS.map(|id| journal.read(id)));
        });
    }
});
