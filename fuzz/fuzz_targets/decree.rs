//! A decree, in binary and in JSON, tried against the states of two epochs; or a proof of such a
//! state. Only what the council signed may pass, and orders that are allowed can be carried out.

#![no_main]

use std::sync::Arc;

use bytes::Bytes;
use tidewater_fuzz::council::STORY;
use tidewater_fuzz::{bounded, decode, parse};
use tidewater_types::state::{CouncilProof, CouncilState};
use tidewater_types::{Decree, Digest, Time, Timestamp, Wire};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(proof) = bounded(input, || CouncilProof::decode(&Bytes::copy_from_slice(input))) {
        assert_eq!(proof.encode(), input, "a value has two encodings");
        assert!(STORY.iter().all(|step| proof.verify(step.root).is_err() || proof == step.proof));
    }
    let Some(decree) = decode::<Decree>(input).or_else(|| parse(input)) else { return };
    let decree = Arc::new(decree);
    for state in STORY.iter().map(|step| &step.proof.state) {
        if state.pass(&decree, Time::default()).is_ok() {
            assert!(STORY.iter().any(|step| step.decree.digest() == decree.digest()));
        }
        let Ok(after) = state.carry_out(&decree, Timestamp(0)) else { continue };
        let pending = after.pending.as_ref().map(|pending| &pending.decree);
        let next = pending.map(|decree| after.next_epoch(decree, Digest::default()).unwrap());
        for state in next.into_iter().chain([after]) {
            assert_eq!(CouncilState::decode(&state.encode()), Ok(state));
        }
    }
});
