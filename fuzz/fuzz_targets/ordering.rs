//! A real ordering core, with two honest peers in any order and a liar that leads and can sign.
//!
//! Each part of the input is one step. The core may never panic, see a fork, sign a round twice,
//! blame an honest peer, or refuse its own log. Any bytes may also be tried as a record or a state.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use tidewater_fuzz::ordering::{EPOCH, LIAR, RUN, Unsigned, start, step};
use tidewater_fuzz::world::{SALT, key};
use tidewater_fuzz::{bounded, decode, parts};
use tidewater_ordering::{Core, Head, Message, Output, Record, Resume, Vertex};
use tidewater_types::{Round, SecretKey, ValidatorId, Wire};

const MAX_STEPS: usize = 64;

static KEY: LazyLock<SecretKey> = LazyLock::new(|| key(LIAR.0));

fn answer(core: &mut Core, now: Duration) {
    let answer = Message::Answer { challenge: SALT, round: Some(Round(0)), yours: None }.encode();
    (1..4).for_each(|peer| core.receive(ValidatorId(peer), &answer, now));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut core = start(0, Resume::default(), Vec::new()).unwrap();
    let (mut now, mut log, mut last_signed) = (Duration::ZERO, Vec::new(), Round(0));
    answer(&mut core, now);
    for (tag, bytes) in parts(input).into_iter().take(MAX_STEPS) {
        match tag {
            0..64 => {
                let (from, message) = &RUN.messages[usize::from(tag) % RUN.messages.len()];
                core.receive(*from, message, now);
            }
            64..128 => now += Duration::from_millis(20 * u64::from(tag - 63)),
            128 => core.linked(LIAR, now),
            129 => {
                core = start(0, Resume::default(), log.clone()).unwrap();
                answer(&mut core, now);
            }
            130 => {
                let resume = decode::<Resume>(&bytes).unwrap_or_default();
                drop(bounded(&bytes, || Record::decode(&bytes)));
                if let Ok(mut other) = start(1, resume, vec![bytes]) {
                    step(&mut other, now);
                }
            }
            131..192 => {
                let Ok(((head, body), anchor)) = Unsigned::decode(&bytes) else { continue };
                let vertex =
                    Vertex::sign(&EPOCH, &KEY, Head { author: LIAR, ..head }, body, anchor);
                let message = match tag % 2 {
                    0 => Message::Fetched(vec![vertex]),
                    _ => Message::Vertex(vertex),
                };
                core.receive(LIAR, &message.encode(), now);
            }
            192.. => {
                decode::<Message>(&bytes);
                core.receive(LIAR, &bytes, now);
            }
        }
        for output in step(&mut core, now) {
            match output {
                Output::Send { bytes, .. } => assert!(Message::decode(&bytes).is_ok()),
                Output::Log { bytes, .. } => {
                    if let Record::Signed { vertices, .. } = Record::decode(&bytes).unwrap() {
                        for round in vertices.iter().map(|vertex| vertex.head.round) {
                            assert!(std::mem::replace(&mut last_signed, round) < round);
                        }
                    }
                    log.push(bytes);
                }
                Output::Sync(token) => core.synced(token, now),
                Output::Misbehaved(peer, _) => assert_eq!(peer, LIAR),
                Output::Forked(rank) => panic!("a fork at {rank:?}"),
                Output::Seen(_) | Output::Forgotten => {}
            }
        }
    }
});
