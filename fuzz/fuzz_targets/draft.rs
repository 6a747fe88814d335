//! A draft's file, as a cosigner reads it.

#![no_main]

use std::sync::Arc;

use tidewater_client::Draft;
use tidewater_fuzz::world::{ACCOUNT, WORLD};
use tidewater_fuzz::{bounded, decode};
use tidewater_types::{Chain, Epochs};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(draft) = decode::<Draft>(input) else { return };
    let mut epochs = Epochs::new(Arc::new(Chain::clone(&WORLD.chain)));
    let Ok(()) = epochs.extend(draft.hand_overs().iter().cloned()) else { return };
    _ = bounded(input, || draft.assets(&epochs));
    if draft.verify_offline(&epochs).is_ok() {
        assert!(WORLD.batches.iter().any(|signed| signed.digest() == draft.batch().digest()));
    }
    let accounts = bounded(input, || draft.accounts(&epochs)).unwrap_or_default();
    if let Some(account) = accounts.get(&ACCOUNT) {
        assert_eq!(WORLD.account.verify_path(ACCOUNT).unwrap().as_ref(), Some(account));
    }
});
