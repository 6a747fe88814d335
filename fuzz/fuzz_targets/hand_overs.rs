//! Hand-overs, as a validator or a saved receipt gives them. None but the true one may be followed.

#![no_main]

use tidewater_fuzz::decode;
use tidewater_fuzz::world::WORLD;
use tidewater_types::api::Epochs;
use tidewater_types::{Chain, SavedReceipt};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let chain = Chain::new(WORLD.chain.genesis().clone()).unwrap();
    for epochs in [decode::<Epochs>(input), serde_json::from_slice(input).ok()].iter().flatten() {
        _ = chain.follow_all(&epochs.hand_overs);
    }
    if let Some(saved) = decode::<SavedReceipt>(input)
        && saved.verify(&chain).is_ok()
    {
        assert!(WORLD.receipts().any(|real| real.result == saved.receipt.result));
    }
    assert!(chain.hand_overs().iter().all(|it| it.plan == WORLD.hand_over().plan));
});
