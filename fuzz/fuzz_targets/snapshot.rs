//! A checkpoint's manifest, or the piece that the first byte names. Only the true ones may pass.

#![no_main]

use std::cell::RefCell;

use bytes::Bytes;
use tidewater_fuzz::bounded;
use tidewater_fuzz::world::WORLD;
use tidewater_ledger::{Restore, RestoreError};

fn begin(manifest: &Bytes) -> Result<Restore, RestoreError> {
    Restore::of_checkpoint(&WORLD.chain, WORLD.last().header(), manifest)
}

thread_local! {
    /// Shared by all inputs, since a bad piece must change nothing.
    static RESTORE: RefCell<Restore> = RefCell::new(begin(&WORLD.manifest).unwrap());
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&index, bytes)) = input.split_first() else { return };
    let bytes = Bytes::copy_from_slice(bytes);
    if index < u8::MAX {
        let added = RESTORE.with_borrow_mut(|all| bounded(input, || all.add(index.into(), &bytes)));
        assert_eq!(added.is_ok(), WORLD.pieces.contains(&(index.into(), bytes)));
    } else if bytes != WORLD.manifest {
        assert!(bounded(input, || begin(&bytes)).is_err());
    }
});
