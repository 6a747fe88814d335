//! Proof of equivocation: that one author signed two different vertices for one round.

use tidewater_types::{Chain, Claim, Digest, Kind, Signature, wire_struct};

use super::vertex::digest_of;
use crate::{Slot, Vertex};

/// Two signatures of one author on different contents for one slot. It takes about 200 bytes,
/// however large the two vertices are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Equivocation {
    slot: Slot,
    /// The hash of each vertex's contents, with its signature.
    first: (Digest, Signature),
    second: (Digest, Signature),
}
wire_struct!(Equivocation { slot, first, second });

impl Equivocation {
    /// The proof that two twins make.
    pub fn of(first: &Vertex, second: &Vertex) -> Self {
        assert!(first.slot() == second.slot() && first != second, "they are twins");
        let signed = |vertex: &Vertex| (vertex.draft().contents_hash(), vertex.signature());
        Self { slot: first.slot(), first: signed(first), second: signed(second) }
    }

    /// The author and the round.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Whether the proof is valid: the contents differ, and both signatures are the author's.
    pub fn holds(&self, chain: &Chain) -> bool {
        let Some(key) = chain.validator_key(self.slot.author) else { return false };
        let is_signed = |(contents, signature): &(Digest, Signature)| {
            Claim::new(Kind::Vertex, chain, digest_of(self.slot, *contents), key, signature).holds()
        };
        self.first.0 != self.second.0 && is_signed(&self.first) && is_signed(&self.second)
    }
}
