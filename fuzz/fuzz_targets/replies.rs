//! The stream of replies to a submission. Where it is cut must make no difference.

#![no_main]

use tidewater_fuzz::bounded;
use tidewater_fuzz::world::WORLD;
use tidewater_types::DecodeError;
use tidewater_types::api::{Reply, ReplyDecoder};

fn read(stream: &[u8], step: usize) -> Result<Vec<(usize, Reply)>, DecodeError> {
    let (mut decoder, mut replies) = (ReplyDecoder::new(WORLD.batches.to_vec()), Vec::new());
    for bytes in stream.chunks(step) {
        decoder.push(bytes);
        while let Some(reply) = decoder.pop()? {
            replies.push(reply);
        }
    }
    Ok(replies)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (Some((&step, stream)), batches) = (input.split_first(), &WORLD.batches) else { return };
    let replies = bounded(input, || read(stream, usize::MAX));
    assert_eq!(replies, read(stream, 16 + usize::from(step)));
    for (index, reply) in replies.unwrap_or_default() {
        if let Reply::Final(answer) = reply {
            let _ = answer.verify_under_header(&WORLD.chain, &batches[index]);
        }
    }
});
