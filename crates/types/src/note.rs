//! Notes: what a validator itself tells the ledger, in a vertex that it signs.
//!
//! Notes go at the head of a vertex's payload, and a height records those that it orders at the head
//! of its ordering state. Bytes that have no notes have no head, so notes cost nothing until used.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, HeightRecord, MAX_VALIDATORS, Question, Reader, Secrets, ValidatorId, Wire, wire,
    wire_enum,
};

/// Begins a list of notes. It is a padded integer, with which no other encoding begins.
const MARK: [u8; 2] = [0x80, 0x00];

/// A validator's own message to the ledger. It takes no nonce and no position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The validator can run the charter that the pending decree of this digest gives.
    Ready(Digest),
    /// A venue of a private chain has asked this.
    Question(Question),
}
wire_enum!(Note { 0 => Ready(decree), 1 => Question(question) });

impl Note {
    /// The most in one vertex.
    pub const MAX_IN_VERTEX: usize = crate::protocol::notes::MAX_IN_VERTEX;
    /// The most of one author's that a height takes. It passes over any later ones.
    pub const MAX_IN_HEIGHT: usize = crate::protocol::notes::MAX_IN_HEIGHT;
    /// The most that notes add to a payload.
    pub const MAX_PAYLOAD_BYTES: usize = MARK.len() + 1 + Self::MAX_IN_VERTEX * 33;

    /// A vertex's payload, with `notes` at its head.
    pub fn add_to_payload(notes: &[Self], payload: Bytes) -> Bytes {
        assert!(notes.len() <= Self::MAX_IN_VERTEX);
        prepend(notes, payload)
    }

    /// The notes of a vertex, and the rest of its payload. A malformed head spoils both.
    pub fn split_payload(payload: &Bytes) -> (Vec<Self>, Bytes) {
        split(payload, Self::MAX_IN_VERTEX)
    }

    /// A height's ordering state, with its notes and their authors' numbers at its head.
    pub fn add_to_resume(notes: &[(ValidatorId, Self)], resume: Bytes) -> Bytes {
        prepend(notes, resume)
    }

    /// The notes of a height, and its ordering state.
    pub fn split_resume(resume: &Bytes) -> (Vec<(ValidatorId, Self)>, Bytes) {
        split(&Secrets::split_resume(resume).1, MAX_VALIDATORS * Self::MAX_IN_HEIGHT)
    }
}

impl HeightRecord {
    /// The notes that it orders, each with its author's number.
    pub fn notes(&self) -> Vec<(ValidatorId, Note)> {
        Note::split_resume(&self.resume).0
    }
}

fn prepend<T: Wire>(notes: &[T], rest: Bytes) -> Bytes {
    if notes.is_empty() {
        return rest;
    }
    let mut bytes = MARK.to_vec();
    wire::put_list(notes, &mut bytes);
    bytes.extend_from_slice(&rest);
    bytes.into()
}

fn split<T: Wire>(bytes: &Bytes, most: usize) -> (Vec<T>, Bytes) {
    let Some(mut reader) = bytes.strip_prefix(&MARK).map(Reader::of_slice) else {
        return (Vec::new(), bytes.clone());
    };
    let notes = reader.list(most, "number of notes");
    notes.map(|notes| (notes, bytes.slice(bytes.len() - reader.remaining()..))).unwrap_or_default()
}
