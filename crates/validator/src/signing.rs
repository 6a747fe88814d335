//! What a message or a logged record signs, and for which slot.
//!
//! A validator has no use for this. It lets a checker hold validators to their promises.

use bytes::Bytes;
use tidewater_consensus::Vertex;
use tidewater_types::{Digest, ParcelId, Slot, Wire};

use crate::{Hinted, Message};

/// What a checker needs of a vertex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedVertex {
    /// Its round and author. An honest author signs one digest for a slot.
    pub slot: Slot,
    /// What the signature covers.
    pub digest: Digest,
    /// The parcels that it acknowledges.
    pub acks: Vec<ParcelId>,
    /// True if its author is proposing it, and has signed it since it started.
    pub is_new: bool,
}

impl SignedVertex {
    /// Every vertex in a message whose sender runs with this [`crate::Config::salt`]. No signature
    /// is checked.
    pub fn all_in(message: &Message, salt: [u8; 8]) -> Vec<Self> {
        match message {
            Message::Proposal(hinted) | Message::Answer { mine: Some(hinted), .. } => {
                vec![Self::of(&hinted.vertex, hinted.vertex.salt() == salt)]
            }
            Message::Relay(hinted) => vec![Self::of(&hinted.vertex, false)],
            Message::Fetched(all) => all.iter().map(|it| Self::of(&it.vertex, false)).collect(),
            _ => Vec::new(),
        }
    }

    /// The vertex in a [`crate::Memory::LastSigned`].
    pub fn remembered(record: &Bytes) -> Option<Self> {
        Hinted::decode(record).ok().map(|hinted| Self::of(&hinted.vertex, false))
    }

    fn of(vertex: &Vertex, is_new: bool) -> Self {
        Self { slot: vertex.slot(), digest: vertex.digest(), acks: vertex.acks().to_vec(), is_new }
    }
}
