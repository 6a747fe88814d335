//! What a message or a logged record signs, and for which slot, whichever core made it.
//!
//! A validator has no use for this. It lets a checker hold validators to their promises without
//! knowing a core's formats.

use bytes::Bytes;
use tidewater_consensus::{Statement, Vertex};
use tidewater_ordering as ordering;
use tidewater_types::{Chain, Digest, Note, ParcelId, Round, Slot, ValidatorSet, Wire};

use crate::{Hinted, Message};

/// What tells the vertices that a validator has signed in this run from those that it repeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// Its [`crate::Config::salt`], which the released core puts in each vertex.
    pub salt: [u8; 8],
    /// The round of the last vertex that its disk held.
    pub round: Round,
    /// Its chain's depth of rounds.
    pub depth: u64,
}

/// A vertex, or its signed head.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignedVertex {
    /// Its round and author. An honest author signs one digest for a slot.
    pub slot: Slot,
    /// What the signature covers.
    pub digest: Digest,
    /// The parcels that it acknowledges. A bare head shows none.
    pub acks: Vec<ParcelId>,
    /// Its payload under the next core, in which the next data plane has its acknowledgements.
    pub payload: Bytes,
    /// Whom it cites in the round that a quorum had to reach first. A bare head shows nobody.
    pub parents: ValidatorSet,
    /// True if its author is proposing it, and signed it since its [`Start`].
    pub is_new: bool,
}

impl SignedVertex {
    /// Every vertex in a message, whose sender began its run at `start`. No signature is checked.
    pub fn all_in(message: &Message, start: Start) -> Vec<Self> {
        match message {
            Message::Proposal(hinted) | Message::Answer { mine: Some(hinted), .. } => {
                vec![Self::released(&hinted.vertex, hinted.vertex.salt() == start.salt)]
            }
            Message::Relay(hinted) => vec![Self::released(&hinted.vertex, false)],
            Message::Fetched(all) => {
                all.iter().map(|it| Self::released(&it.vertex, false)).collect()
            }
            Message::CoreVertex(bytes) | Message::Core(bytes) | Message::CoreBulk(bytes) => {
                Self::all_next(bytes, start)
            }
            _ => Vec::new(),
        }
    }

    /// The vertex in a [`crate::Memory::LastSigned`], unless that says that all is forgotten.
    pub fn remembered(chain: &Chain, record: &Bytes) -> Option<Self> {
        if chain.protocol().preview.core {
            let Ok(ordering::Record::Signed { vertices, .. }) = Wire::decode(record) else {
                return None;
            };
            return vertices
                .last()
                .map(|vertex| Self::next(vertex, chain.protocol().preview.depth(), false));
        }
        Hinted::decode(record).ok().map(|hinted| Self::released(&hinted.vertex, false))
    }

    fn released(vertex: &Vertex, is_new: bool) -> Self {
        Self {
            slot: vertex.slot(),
            digest: vertex.digest(),
            acks: vertex.acks().to_vec(),
            payload: Bytes::new(),
            parents: vertex.previous_round(),
            is_new,
        }
    }

    fn next(vertex: &ordering::Vertex, depth: u64, is_new: bool) -> Self {
        let ordering::Head { round, author, .. } = *vertex.head;
        let (_, payload) = Note::split_payload(&vertex.body.payload);
        Self {
            slot: Slot { round, author },
            digest: vertex.head.digest(),
            acks: Statement::read(&payload, round).acks,
            payload,
            parents: vertex.cites(round - depth),
            is_new,
        }
    }

    fn all_next(bytes: &Bytes, start: Start) -> Vec<Self> {
        let Ok(message) = ordering::Message::decode(bytes) else { return Vec::new() };
        if let ordering::Message::Vertex(vertex) = &message {
            return vec![Self::next(vertex, start.depth, vertex.head.round > start.round)];
        }
        let head = |head: &ordering::SignedHead| Self {
            slot: Slot { round: head.round, author: head.author },
            digest: head.digest(),
            ..Self::default()
        };
        message.heads().into_iter().map(head).collect()
    }
}
