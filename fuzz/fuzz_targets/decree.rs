//! A decree, in binary and in JSON, tried against the states of three epochs. Only one that the
//! council signed may pass, and any whose orders are allowed can be carried out.

#![no_main]

use tidewater_fuzz::epochs::STORY;
use tidewater_fuzz::{decode, parse};
use tidewater_types::{Decree, Timestamp};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(decree) = decode::<Decree>(input).or_else(|| parse(input)) else { return };
    for read in &STORY.reads {
        let state = read.verify_path().unwrap();
        let next = STORY.epochs.chain(state.charter.epoch).unwrap().next(&decree);
        assert!(state.check_orders(&decree).is_err() || next.is_ok());
        if let Ok(next) = next {
            let _ = next.check_runnable(true);
            assert!(next.committee().members().eq(next.validators().map(|(id, _)| id)));
        }
        if state.check(&decree, Timestamp(0)).is_ok() {
            assert!(STORY.decrees.iter().any(|signed| signed.digest() == decree.digest()));
        }
    }
});
