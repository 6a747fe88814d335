//! A batch that heights list again and again, because it waits, is on the disk once.

use std::sync::Arc;

use tidewater_ledger::State;
use tidewater_store::Record;
use tidewater_types::{HeightRecord, Nonce};

use crate::compaction::{LIMIT, log_lapsing};
use crate::script::*;

/// What a folder takes whose heights list so many `early` batches each, and keep them all.
fn bytes_with(early: u16, has_liars: bool) -> u64 {
    let (disk, chain) = (new_disk(), &SCRIPT.chain);
    let (mut store, mut state) = (start(&disk, LIMIT), State::genesis(chain.genesis()));
    let mut records: Vec<Arc<HeightRecord>> = Vec::new();
    let waiting = |number| batch_after(chain, 1000, number, Some(Nonce(u64::MAX)));
    for round in 1..=40 {
        let mut batches = SCRIPT.scene(round).height.batches.clone();
        (0..early).for_each(|number| batches.insert(number.into(), waiting(number)));
        let last = records.last().map(|record| *record.header());
        let record = Arc::new(execute(chain, &mut state, last, batches));
        if has_liars {
            log_lapsing(&mut store, round).unwrap();
        }
        SCRIPT.scene(round).append_vertices(&mut store).unwrap();
        let collected = collected(record.height());
        store.log.append(Record::Height { record: record.clone(), collected }).unwrap();
        store.log.sync().unwrap();
        records.push(record);
    }
    let store = start(&disk, LIMIT);
    assert!(records.iter().all(|it| store.reader.height(it.height()).as_ref() == Some(it)));
    disk.used_bytes()
}

#[test]
fn a_batch_that_is_listed_again_is_not_written_again() {
    let each = batch_after(&SCRIPT.chain, 1000, 0, None).bytes().len() as u64;
    let more = bytes_with(4, false) - bytes_with(0, false);
    assert!(more < 40 * 4 * each / 4, "{more} bytes more, for batches of {each}");
}

#[test]
fn it_is_still_read_back_once_its_segment_is_compacted() {
    assert!(bytes_with(4, true) < 40 * 200_000 / 2, "nothing was compacted");
}
