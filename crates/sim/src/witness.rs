//! A liar that is honest but for its answers to challenges, with which it tries to trap a validator
//! that has just started, or to talk one into signing a twin.

use bytes::Bytes;
use rand::{Rng, RngExt};
use tidewater_consensus::{Slot, UnsignedVertex, Vertex};
use tidewater_types::{Chain, Round, ValidatorId, Wire};
use tidewater_validator::{Hinted, Message};

use super::venues::validator_key;

/// The false answer that `liar` gives `victim` in place of `message`, if that is an answer.
pub(super) fn perjure(
    chain: &Chain,
    (liar, victim): (ValidatorId, ValidatorId),
    message: &Bytes,
    rng: &mut impl Rng,
) -> Option<Bytes> {
    let Ok(Message::Answer { challenge, mine, .. }) = Message::decode(message) else { return None };
    let round = Round(1 << rng.random_range(4..64));
    let invent = |author| {
        let slot = Slot { round, author };
        Vertex::sign(
            chain,
            &validator_key(liar),
            UnsignedVertex { slot, ..UnsignedVertex::default() },
        )
    };
    let (mine, yours) = match rng.random_range(0..4) {
        0 => (Some(Hinted { hints: Vec::new(), vertex: invent(liar) }), None),
        1 => (mine, Some(invent(victim))),
        2 => (mine, Some(invent(liar))),
        _ => (None, None),
    };
    Some(Message::Answer { challenge, forgotten: false, mine, yours }.encode())
}
