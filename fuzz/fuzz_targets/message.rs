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
            let asked = request.chunks.len();
            for bytes in serve(request, &*WORLD) {
                let Some(Message::Reply(reply)) = decode(&bytes) else { panic!("it is no reply") };
                assert!(
                    bytes.len() <= MAX_MESSAGE_BYTES
                        && reply.skipped + reply.answers.len() <= asked
                );
            }
        }
        _ => {}
    }
});
