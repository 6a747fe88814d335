//! A stripe that a validator has rebuilt and checked.

use bytes::Bytes;
use tidewater_types::{Batch, Committee, ValidatorId, Wire};

use crate::{Message, Piece, Shape, Stripe};

/// What a parsed batch takes beside its bytes.
const BYTES_FOR_A_BATCH: usize = 256;

pub(super) struct Held {
    pub(super) stripe: Stripe,
    pub(super) batches: Vec<Batch>,
    /// At least the memory that it takes, with `repair`.
    pub(super) footprint: usize,
    /// Our answer to requests. It is kept so that beggars cannot have a stripe coded twice.
    repair: Option<Bytes>,
}

impl Held {
    pub(super) fn new(stripe: Stripe, batches: Vec<Batch>, committee: Committee) -> Box<Self> {
        let footprint = Self::footprint(stripe.contents.len(), batches.len(), committee);
        Box::new(Self { stripe, batches, footprint, repair: None })
    }

    pub(super) fn footprint(bytes: usize, batches: usize, committee: Committee) -> usize {
        bytes + BYTES_FOR_A_BATCH * batches + Piece::footprint(Shape::of_repair(bytes, committee))
    }

    pub(super) fn repair(&mut self, committee: Committee, me: ValidatorId) -> Bytes {
        let code = || Message::Piece(Piece::repair(&self.stripe, committee, me).into()).encode();
        self.repair.get_or_insert_with(code).clone()
    }
}
