//! The frames of a link between validators. Where they are cut must make no difference.

#![no_main]

use bytes::Bytes;
use tidewater_fuzz::bounded_beyond;
use tidewater_validator::MAX_MESSAGE_BYTES;

// Private to the node, so it is compiled here a second time.
#[allow(dead_code)]
#[path = "../../crates/node/src/transport/frame.rs"]
mod frame;

#[derive(Debug, PartialEq)]
enum LinkError {
    BadFrame,
}

fn read(stream: &[u8], step: usize) -> (Vec<Bytes>, Result<usize, LinkError>) {
    let (mut deframer, mut messages) = (frame::Deframer::default(), Vec::new());
    let mut deliver = |message| messages.push(message);
    let frames = stream.chunks(step).map(|bytes| deframer.push(bytes, &mut deliver)).sum();
    (messages, frames)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&step, stream)) = input.split_first() else { return };
    let whole = bounded_beyond(MAX_MESSAGE_BYTES, input, || read(stream, usize::MAX));
    assert!(whole.0.iter().map(Bytes::len).sum::<usize>() <= stream.len());
    assert_eq!(whole, read(stream, 1 + usize::from(step)));
});
