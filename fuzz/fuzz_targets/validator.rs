//! A real validator, with two honest peers in any order and one liar that can sign.
//!
//! Each part of the input is one step. It may never panic, halt, sign twice in a round, send what
//! its peers would ignore it for, or acknowledge a parcel that is false, not logged, or a twin.

#![no_main]

use std::collections::BTreeMap;
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Valid, Vertex};
use tidewater_fuzz::parts;
use tidewater_fuzz::world::{SALT, WORLD, key};
use tidewater_types::{Round, SecretKey, Timestamp, ValidatorId, Wire};
use tidewater_validator::*;

const LIAR: ValidatorId = ValidatorId(3);
const MAX_STEPS: usize = 32;

static KEYS: LazyLock<[SecretKey; 2]> = LazyLock::new(|| [0, LIAR.0].map(key));
static HONEST: LazyLock<Vec<(ValidatorId, Bytes)>> =
    LazyLock::new(|| WORLD.messages().iter().map(|(from, one)| (*from, one.encode())).collect());

struct Synced;

impl Log for Synced {
    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn at(ms: u64) -> Now {
    Now { elapsed: Duration::from_millis(ms), timestamp: Timestamp(ms) }
}

fn start() -> Validator {
    let config = Config {
        chain: WORLD.chain.clone(),
        id: ValidatorId(0),
        key: KEYS[0].clone(),
        salt: SALT,
        tuning: Tuning {
            waits: Waits { min_round: Duration::ZERO, ..Waits::default() },
            queue_bytes: 1 << 20,
            ..Tuning::default()
        },
        shares: [].into(),
        lift_history_bound: false,
        archive: false,
    };
    let (memory, core, parcels) = (Memory::NeverSigned, Vec::new(), Vec::new());
    let nonces = Default::default();
    let recovered = Recovered {
        reads_from: Default::default(),
        absentees: Default::default(),
        council: None,
        memory,
        height: None,
        nonces,
        core,
        parcels,
        witness: None,
    };
    let mut validator = Validator::new(config, recovered, at(0));
    (1..4).for_each(|peer| validator.connected(ValidatorId(peer)));
    validator
}

/// Signs whichever vertices or parcel of the liar's the message holds.
fn signed(bytes: Bytes) -> Bytes {
    let Ok(mut message) = Message::decode(&bytes) else { return bytes };
    let sign = |Hinted { vertex, .. }: &mut Hinted| {
        if vertex.author() == LIAR {
            *vertex = Vertex::sign(&WORLD.chain, &KEYS[1], vertex.draft().clone());
        }
    };
    match &mut message {
        Message::Proposal(hinted)
        | Message::Relay(hinted)
        | Message::Answer { mine: Some(hinted), .. } => sign(hinted),
        Message::Fetched(vertices) => vertices.iter_mut().for_each(sign),
        Message::Parcel(parcel) if parcel.slot().author == LIAR => {
            if let Some(batches) = parcel.batches() {
                *parcel = Parcel::sign(&WORLD.chain, &KEYS[1], parcel.slot(), &batches);
            }
        }
        _ => {}
    }
    message.encode()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut validator, mut now_ms, mut last_signed) = (start(), 0, Round(0));
    let mut logged = BTreeMap::new();
    for (tag, bytes) in parts(input).into_iter().take(MAX_STEPS) {
        match (tag, HONEST.get(usize::from(tag))) {
            (_, Some((from, message))) => validator.receive(*from, message.clone()),
            (0..128, None) => now_ms += 50 * (u64::from(tag) + 1 - HONEST.len() as u64),
            (128, None) => validator.disconnected(LIAR),
            (129, None) => validator.connected(LIAR),
            _ => validator.receive(LIAR, signed(bytes)),
        }
        for effect in validator.step(at(now_ms)) {
            match effect {
                Effect::Send(_, message) | Effect::Broadcast(message, _) => {
                    assert!(
                        message.len() <= MAX_MESSAGE_BYTES && Message::decode(&message).is_ok()
                    );
                }
                Effect::Append(Record::Signed(Hinted { vertex, .. })) => {
                    assert!(std::mem::replace(&mut last_signed, vertex.round()) < vertex.round());
                    assert!(vertex.acks().iter().all(|id| logged.get(&id.slot) == Some(id)));
                    assert!(Valid::logged(vertex, &WORLD.chain).is_ok());
                }
                Effect::Append(Record::Parcel(parcel)) => {
                    let is_true = |bytes| WORLD.batches.iter().any(|batch| batch.bytes() == bytes);
                    assert!(parcel.batches().unwrap().iter().all(is_true));
                    assert!(logged.insert(parcel.slot(), parcel.id().unwrap()).is_none());
                }
                Effect::Certified { record, .. } => assert!(record.verify(&WORLD.chain).is_ok()),
                Effect::Sync(unsent) => validator.synced(unsent.sync(&mut Synced).unwrap()),
                Effect::Halt(halt) => panic!("{halt}"),
                _ => {}
            }
        }
    }
});
