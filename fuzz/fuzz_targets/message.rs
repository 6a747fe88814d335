//! Every message between validators, with the parents and acknowledgements of its vertices. A
//! request for history is served too.

#![no_main]

use tidewater_consensus::Valid;
use tidewater_fuzz::world::WORLD;
use tidewater_fuzz::{bounded, decode};
use tidewater_validator::{MAX_MESSAGE_BYTES, Message, serve};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    match decode(input) {
        Some(Message::Proposal(hinted) | Message::Relay(hinted)) => {
            let chain = &WORLD.chain;
            let _ = bounded(input, || Valid::logged(hinted.vertex, chain));
        }
        Some(Message::Request(request)) => {
            let (asked, reply) = (request.chunks.len(), serve(request, &*WORLD));
            assert!(reply.len() <= MAX_MESSAGE_BYTES);
            assert!(
                matches!(decode(&reply), Some(Message::Reply(it)) if it.answers.len() <= asked)
            );
        }
        _ => {}
    }
});
