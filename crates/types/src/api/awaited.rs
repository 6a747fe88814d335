//! What a validator must know of a batch to answer it.

use crate::{Batch, Chain, Digest, Nonce, Time, VenueId, wire_struct};

/// Names a batch whose answer is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Awaited {
    /// Its digest.
    pub digest: Digest,
    /// The venue whose nonces it has.
    pub venue: VenueId,
    /// Its first nonce.
    pub first_nonce: Nonce,
    /// How many more it uses.
    pub more_nonces: u64,
    /// Its deadline.
    pub deadline: Option<Time>,
}
wire_struct!(Awaited { digest, venue, first_nonce, more_nonces, deadline });

impl Awaited {
    /// Names `batch`.
    pub fn of(batch: &Batch) -> Self {
        let crate::BatchTerms { venue, first_nonce, deadline, .. } = *batch.terms();
        let more_nonces = batch.nonces().end().since(first_nonce);
        Self { digest: batch.digest(), venue, first_nonce, more_nonces, deadline }
    }

    /// The same, with the end of its history as its deadline if `chain` has gone on to another.
    pub fn on(chain: &Chain, batch: &Batch) -> Self {
        Self { deadline: chain.deadline_of(batch.terms()), ..Self::of(batch) }
    }
}
