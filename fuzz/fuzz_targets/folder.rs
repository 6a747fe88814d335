//! A whole data folder: segments, indexes and a checkpoint, recovered and then read.

#![no_main]

use std::sync::Arc;

use tidewater_fuzz::world::{VENUE, WORLD};
use tidewater_fuzz::{bounded_beyond, folder};
use tidewater_types::{Nonce, Position};
use tidewater_validator::Execution;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (disk, options) = (Arc::new(folder::from_input(input)), folder::options());
    bounded_beyond(4 << 20, input, || {
        let Ok(store) = tidewater_store::open::<Execution>(disk, &options) else { return };
        let (reader, last) = (store.reader, WORLD.last().height());
        let _ =
            (reader.retained(), reader.disk_bytes(), reader.checkpoint(), reader.piece(last, 0));
        let by_nonce = reader.height_of_nonces(VENUE, Nonce(3)..=Nonce(20));
        let heights = by_nonce.into_iter().chain(reader.height_of_position(Position(7)));
        heights.for_each(|height| drop(reader.height(height)));
    });
});
