//! Answers in JSON, as a venue saves them and verifies them later, and refusals.

#![no_main]

use tidewater_fuzz::parse;
use tidewater_fuzz::world::{ACCOUNT, VENUE, WORLD};
use tidewater_types::Nonce;
use tidewater_types::api::{AccountRead, ApiError, Lookup, Reply};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(Reply::Final(answer)) = parse(input) {
        let _ = answer.verify_under_header(&WORLD.chain, &WORLD.batches[0]);
    }
    let _ = parse::<Lookup>(input).map(|lookup| lookup.verify_path(VENUE, Nonce(0)));
    let _ = parse::<AccountRead>(input).map(|read| read.verify_path(ACCOUNT));
    let _ = parse::<ApiError>(input);
});
