//! The notes in a vertex, which protocol 12 adds.

use serde_json::json;
use tidewater_consensus::{Slot, UnsignedVertex, Valid, Vertex};
use tidewater_types::*;

use super::{bytes, genesis, pin, validator_key};

fn vertex(chain: &Chain, notes: &[Note]) -> Vertex {
    let draft = UnsignedVertex {
        slot: Slot { round: Round(1), author: ValidatorId(0) },
        timestamp: Timestamp(1_800_000_000_000),
        seen: Round(0),
        salt: *b"saltsalt",
        ticket: None,
        notes: notes.to_vec(),
        layers: Vec::new(),
        accusations: ValidatorSet::EMPTY,
        convicts: ValidatorSet::EMPTY,
        complaints: ValidatorSet::EMPTY,
        refusals: ValidatorSet::EMPTY,
        acks: Vec::new(),
    };
    Vertex::sign(chain, &validator_key(0), draft)
}

#[test]
fn a_vertex_says_ready_first_and_asks_only_on_a_private_chain() {
    let ready = Note::Ready(Digest([7; 32]));
    let (salt, venue, account) = (Salt([7; 16]), VenueId(1), AccountId(300));
    let question = Note::Question(Question { salt, venue, account, kind: Asked::Account });
    let page = Note::Question(Question { salt, venue, account, kind: Asked::Page });
    let cases = [
        (false, &[ready][..], true),
        (false, &[question], false),
        (true, &[ready, question], true),
        (true, &[question, ready], false),
        (true, &[ready, ready], false),
        (true, &[page, question, page], true),
        (true, &[page, page, page], false),
    ];
    let describe = |(private, notes, is_valid): (bool, &[Note], bool)| {
        let chain = Chain::new(Genesis { protocol_version: 12, private, ..genesis(4) }).unwrap();
        let vertex = vertex(&chain, notes);
        assert_eq!(Valid::check_each(std::slice::from_ref(&vertex), &chain)[0].is_ok(), is_valid);
        json!({"private": private, "notes": notes, "valid": is_valid, "bytes": bytes(&vertex)})
    };
    pin("protocol-12/vertices", json!(cases.map(describe)));
}
