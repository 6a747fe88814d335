//! One end of a link, and a peer that has the keys and may seal anything.
//!
//! The input is a script of three-byte steps, so that the peer's packets meet a session that has
//! messages in flight and timers running.

#![no_main]

use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use tidewater_fuzz::bounded_beyond;
use tidewater_transport::session::{Head, Key, PACKET_BYTES, Session, Violation};
use tidewater_types::ValidatorId;
use tidewater_validator::{Lane, MAX_MESSAGE_BYTES};

const PEERS_SECRET: [u8; 32] = [1; 32];
const LANES: [Lane; 4] = [Lane::Round, Lane::Control, Lane::Parcel, Lane::History];

/// Written from `docs/design/storage-and-links.md`, and not with the session's code.
fn seal(number: u64, plain: &[u8]) -> Vec<u8> {
    let len = (12 + plain.len() + 16) as u16;
    let head = [&len.to_le_bytes()[..], &[1, 0], &number.to_le_bytes()].concat();
    let nonce = Nonce::try_assume_unique_for_key(&u128::from(number).to_le_bytes()[..12]).unwrap();
    let secret = hmac::Key::new(hmac::HMAC_SHA256, &PEERS_SECRET);
    let key = hmac::sign(&secret, &(number >> 23).to_le_bytes());
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).unwrap());
    let mut sealed = plain.to_vec();
    key.seal_in_place_append_tag(nonce, Aad::from(&head), &mut sealed).unwrap();
    [head, sealed].concat()
}

fn play(mut script: &[u8], delivered_bytes: &mut usize) -> Result<(), Violation> {
    let mut now = Instant::now();
    let mut session =
        Session::new(ValidatorId(0), 150, Key::new(&[0; 32]), Key::new(&PEERS_SECRET), now);
    while let Some(&[step, a, b]) = script.split_off(..3) {
        let (a, b) = (usize::from(a), usize::from(b));
        match step % 4 {
            1 => {
                let message = Bytes::from_static(&[0; 255 * 32]).slice(..b * 32);
                session.push(message, LANES[a % 4]);
                if a > 127 {
                    session.insist(now);
                }
            }
            2 => now += Duration::from_millis((a + 256 * b) as u64),
            _ => {
                let bytes = script.split_off(..script.len().min(b + 256 * usize::from(step / 32)));
                let bytes = bytes.unwrap();
                let mut packet = if step % 4 == 0 { seal(a as u64, bytes) } else { bytes.to_vec() };
                if let Some(head) = Head::of(&packet) {
                    let mut deliver = |message: Bytes| *delivered_bytes += message.len();
                    session.read(head, &mut packet, now, &mut deliver)?;
                }
            }
        }
        let mut packet = Vec::new();
        while session.write_express(&mut packet, now) || session.write_bulk(&mut packet, now) {
            assert!(packet.len() <= PACKET_BYTES);
            packet.clear();
        }
        assert!(session.due(now).is_none_or(|due| due > now), "the mesh would spin");
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut delivered_bytes, open_bytes) = (0, LANES.len() * (MAX_MESSAGE_BYTES + (256 << 10)));
    let _ = bounded_beyond(open_bytes, input, || play(input, &mut delivered_bytes));
    assert!(delivered_bytes <= input.len());
});
