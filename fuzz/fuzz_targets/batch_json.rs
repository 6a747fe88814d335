//! A signed batch in JSON.

#![no_main]

use tidewater_fuzz::parse;
use tidewater_types::Batch;
use tidewater_types::api::BatchJson;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(json) = parse::<BatchJson>(input)
        && let Ok(batch) = Batch::try_from(json.clone())
    {
        assert_eq!(BatchJson::from(&batch), json);
    }
});
