//! What a validator answers to a read. Under a true header, nothing but the truth may verify.

#![no_main]

use tidewater_fuzz::decode;
use tidewater_fuzz::world::{ACCOUNT, VENUE, WORLD};
use tidewater_types::api::{AccountRead, Lookup, NonceRead};
use tidewater_types::{CertifiedHeader, Header};

fn is_true(header: &Header) -> bool {
    WORLD.records.iter().any(|record| record.header() == header)
}

fn check_nonces(read: NonceRead) {
    if read.verify_path(VENUE).is_ok() && read.certified.header == *WORLD.last().header() {
        assert_eq!(read.proof, WORLD.nonces.proof);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(certified) = decode::<CertifiedHeader>(input) {
        assert!(certified.verify(&WORLD.chain).is_err() || is_true(&certified.header));
    }
    if let Some(read) = decode::<AccountRead>(input)
        && read.verify_path(ACCOUNT).is_ok()
        && read.certified.header == *WORLD.last().header()
    {
        assert_eq!(read.proof, WORLD.account.proof);
    }
    decode(input).into_iter().for_each(check_nonces);
    match decode(input) {
        Some(Lookup::Unused(read)) => check_nonces(read),
        Some(Lookup::Committed(receipt))
            if receipt.verify_path().is_ok() && is_true(&receipt.certified.header) =>
        {
            assert!(WORLD.receipts().any(|real| real.result == receipt.result));
        }
        _ => {}
    }
});
