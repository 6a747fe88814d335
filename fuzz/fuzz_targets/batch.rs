//! A signed batch. It keeps its bytes, so the round trip goes by way of its transactions.

#![no_main]

use bytes::Bytes;
use tidewater_fuzz::bounded;
use tidewater_types::Batch;
use tidewater_types::api::BatchJson;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(batch) = bounded(input, || Batch::parse(Bytes::copy_from_slice(input))) {
        let nonces = batch.nonces().end().since(*batch.nonces().start()) + 1;
        assert_eq!(nonces, batch.count() as u64 + batch.spare());
        assert!(batch.part().is_none() || batch.numbers().len() + 1 == batch.signature_count());
        assert_eq!(Batch::try_from(BatchJson::from(&batch)), Ok(batch));
    }
});
