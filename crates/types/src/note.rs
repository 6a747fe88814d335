//! Notes: what a validator itself tells the ledger, in a vertex that it signs.
//!
//! A height records those that it orders at the head of its ordering state. A height that has no
//! notes has no such head, so notes cost nothing until used.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, HeightRecord, MAX_VALIDATORS, Question, Reader, Secrets, ValidatorId, wire, wire_enum,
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
    /// The most of those that ask for a page.
    pub const MAX_PAGES_IN_VERTEX: usize = crate::protocol::notes::MAX_PAGES_IN_VERTEX;
    /// The most of one author's that a height takes. It passes over any later ones.
    pub const MAX_IN_HEIGHT: usize = crate::protocol::notes::MAX_IN_HEIGHT;

    /// How many of `notes` ask for a page.
    pub fn count_pages(notes: &[Self]) -> usize {
        notes.iter().filter(|it| matches!(it, Self::Question(it) if it.kind.is_large())).count()
    }

    /// A height's ordering state, with its notes and their authors' numbers at its head.
    pub fn add_to_resume(notes: &[(ValidatorId, Self)], resume: Bytes) -> Bytes {
        if notes.is_empty() {
            return resume;
        }
        let mut bytes = MARK.to_vec();
        wire::put_list(notes, &mut bytes);
        bytes.extend_from_slice(&resume);
        bytes.into()
    }

    /// The notes of a height, and its ordering state.
    pub fn split_resume(resume: &Bytes) -> (Vec<(ValidatorId, Self)>, Bytes) {
        let bytes = Secrets::split_resume(resume).1;
        let Some(mut reader) = bytes.strip_prefix(&MARK).map(Reader::of_slice) else {
            return (Vec::new(), bytes);
        };
        let notes = reader.list(MAX_VALIDATORS * Self::MAX_IN_HEIGHT, "number of notes");
        notes
            .map(|notes| (notes, bytes.slice(bytes.len() - reader.remaining()..)))
            .unwrap_or_default()
    }
}

impl HeightRecord {
    /// The notes that it orders, each with its author's number.
    pub fn notes(&self) -> Vec<(ValidatorId, Note)> {
        Note::split_resume(&self.resume).0
    }
}
