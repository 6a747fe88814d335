//! A draft's file, as a cosigner reads it.

#![no_main]

use tidewater_client::Draft;
use tidewater_fuzz::world::{ACCOUNT, WORLD};
use tidewater_fuzz::{bounded, decode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(draft) = decode::<Draft>(input) else { return };
    if draft.verify(&WORLD.chain).is_ok() {
        assert!(WORLD.batches.iter().any(|signed| signed.digest() == draft.batch().digest()));
    }
    let accounts = bounded(input, || draft.accounts(&WORLD.chain)).unwrap_or_default();
    if let Some(account) = accounts.get(&ACCOUNT) {
        assert_eq!(WORLD.account.verify_path(ACCOUNT).unwrap().as_ref(), Some(account));
    }
});
