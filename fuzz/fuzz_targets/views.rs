//! A private chain's views and answers. Under a true header, only the venue's own view may verify.

#![no_main]

use tidewater_fuzz::privacy::PRIVATE;
use tidewater_fuzz::{bounded, decode};
use tidewater_types::api::Awaited;
use tidewater_types::{Answered, Question, View};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(view) = decode::<View>(input)
        && bounded(input, || view.verify_parts(&PRIVATE.chain)).is_ok()
    {
        bounded(input, || view.lines().count());
        let real = PRIVATE.views.iter().find(|real| real.venue == view.venue);
        if let Some(real) = real.filter(|real| real.certified.header == view.certified.header) {
            assert_eq!(view.digest(), real.digest());
        }
    }
    if let Some(answered) = decode::<Answered>(input) {
        let Question { venue, account, kind, .. } = answered.question;
        _ = (answered.verify_path(venue, account, kind), answered.answer.page());
    }
    decode::<Awaited>(input);
});
