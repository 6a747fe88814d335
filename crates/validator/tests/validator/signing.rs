//! Batches, parcels and vertices that a test signs with the network's keys.

use std::ops::Range;

use bytes::Bytes;
use tidewater_consensus::{Layer, ParcelId, Slot, UnsignedVertex, Vertex};
use tidewater_types::protocol::MIN_PARCEL_WEIGHT;
use tidewater_types::{
    AccountId, Batch, BatchTerms, Nonce, Posting, Round, Time, Timestamp, Transaction, ValidatorId,
    VenueId,
};
use tidewater_validator::Parcel;

use crate::network::{Network, cosigner_key, key, venue_key};

fn slot(round: u64, author: u16) -> Slot {
    Slot { round: Round(round), author: ValidatorId(author) }
}

impl Network {
    /// Signs a batch of the only venue. With `u64::MAX` it has no deadline.
    pub fn batch(&self, nonce: u64, valid_until: u64, transactions: &[Transaction]) -> Batch {
        let terms = BatchTerms {
            chain: self.chain.id(),
            venue: VenueId(0),
            first_nonce: Nonce(nonce),
            deadline: (valid_until < u64::MAX).then(|| Timestamp(valid_until).into()),
            after: None,
        };
        Batch::sign(&self.chain, &venue_key(), terms, transactions).unwrap()
    }

    /// Signs a batch with a cosigner.
    pub fn draft(&self, nonce: u64, deadline: Time) -> Batch {
        let (chain, cosigner, noop) = (&self.chain, VenueId(1), [Transaction::Noop {}]);
        let terms = BatchTerms { deadline: Some(deadline), ..*self.batch(nonce, 0, &noop).terms() };
        let draft = Batch::of_cycle(chain, &venue_key(), terms, None, &[cosigner], &noop);
        draft.unwrap().cosigned(chain, cosigner, &cosigner_key()).unwrap()
    }

    /// An expired batch of 84 kB.
    pub fn replay(&self) -> Bytes {
        let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
        self.batch(0, 0, &[Transaction::Settle((0..7000).map(posting).collect())]).bytes().clone()
    }

    /// Signs a parcel of anything.
    pub fn parcel(&self, round: u64, carrier: u16, batches: &[Bytes]) -> Parcel {
        Parcel::sign(&self.chain, &key(carrier), slot(round, carrier), batches)
    }

    /// As many acknowledgements as a vertex may have, of parcels that do not exist.
    pub fn invented_acks(&self) -> Vec<ParcelId> {
        let before = |carrier: ValidatorId| ParcelId::before(slot(1, carrier.0));
        let members = self.chain.committee().members();
        members.map(|carrier| ParcelId { weight: MIN_PARCEL_WEIGHT, ..before(carrier) }).collect()
    }

    /// Signs a vertex with any layers, at the present time.
    pub fn sign(&self, round: u64, author: u16, layers: Vec<Layer>) -> Vertex {
        let (slot, timestamp) = (slot(round, author), Timestamp(self.now_ms()));
        self.sign_draft(UnsignedVertex { slot, timestamp, layers, ..UnsignedVertex::default() })
    }

    pub fn sign_draft(&self, draft: UnsignedVertex) -> Vertex {
        Vertex::sign(&self.chain, &key(draft.slot.author.0), draft)
    }

    /// Signs a vertex with no acknowledgements. Those that differ only in `twin` are twins.
    pub fn vertex(&self, round: u64, author: u16, twin: u64, parents: &[Vertex]) -> Vertex {
        self.loaded_vertex(round, author, twin, parents, Vec::new())
    }

    pub fn loaded_vertex(
        &self,
        round: u64,
        author: u16,
        twin: u64,
        parents: &[Vertex],
        acks: Vec<ParcelId>,
    ) -> Vertex {
        let mut parents = parents.to_vec();
        parents.sort_by_key(Vertex::author);
        let digests: Vec<_> = parents.iter().map(|parent| parent.digest().0).collect();
        let layer = parents.first().map(|_| Layer {
            round: Round(round - 1),
            authors: parents.iter().map(Vertex::author).collect(),
            digest: Layer::digest_of(&digests),
        });
        let (salt, layers) = (twin.to_le_bytes(), Vec::from_iter(layer));
        self.sign_draft(UnsignedVertex {
            slot: slot(round, author),
            salt,
            layers,
            acks,
            ..UnsignedVertex::default()
        })
    }

    /// A vertex from each of `authors`, all with the same parents.
    pub fn round(&self, round: u64, authors: Range<u16>, parents: &[Vertex]) -> Vec<Vertex> {
        authors.map(|author| self.vertex(round, author, 0, parents)).collect()
    }
}
