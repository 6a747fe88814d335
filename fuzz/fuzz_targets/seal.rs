//! The seal that a hand-over leaves in a data folder, as `migrate` and a starting validator read it.

#![no_main]

use std::sync::Arc;

use tidewater_fuzz::{bounded_beyond, folder};
use tidewater_store::{Disk, SimulatedDisk, Stopped};
use tidewater_validator::Execution;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (disk, options) = (Arc::new(SimulatedDisk::default()), folder::options());
    tidewater_store::initialise(&*disk, &options.chain, options.validator).unwrap();
    disk.create(&folder::name("sealed")).unwrap().write_at(0, input).unwrap();
    bounded_beyond(4 << 20, input, || {
        if let Ok(stopped) = Stopped::open(disk.clone(), folder::options()) {
            _ = (stopped.needs_converting(), stopped.bound_to());
        }
        let started = tidewater_store::open::<Execution>(disk, &options);
        assert!(started.is_err(), "a validator has started on a sealed folder");
    });
});
