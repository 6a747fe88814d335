//! A stripe that a validator has rebuilt and checked.

use bytes::Bytes;
use tidewater_types::{Batch, Committee, ValidatorId, Wire};

use crate::{Message, Piece, Shape, Stripe, Supply};

/// What a parsed batch takes beside its bytes.
const BYTES_FOR_A_BATCH: usize = 256;

pub(super) struct Held {
    pub(super) stripe: Stripe,
    pub(super) batches: Vec<Batch>,
    /// At least the memory that it takes, with `repairs`.
    pub(super) footprint: usize,
    /// Our answers, by [`Supply`]. They are kept so that beggars cannot have a stripe coded again.
    repairs: [Option<Bytes>; 2],
}

impl Held {
    pub(super) fn new(stripe: Stripe, batches: Vec<Batch>, committee: Committee) -> Box<Self> {
        let footprint = Self::footprint(stripe.contents.len(), batches.len(), committee);
        Box::new(Self { stripe, batches, footprint, repairs: [None, None] })
    }

    pub(super) fn footprint(bytes: usize, batches: usize, committee: Committee) -> usize {
        let repair = |it: &Supply| Piece::footprint(Shape::of_repair(bytes, committee, *it));
        bytes
            + BYTES_FOR_A_BATCH * batches
            + Supply::all(committee).iter().map(repair).sum::<usize>()
    }

    pub(super) fn repair(
        &mut self,
        committee: Committee,
        supply: Supply,
        me: ValidatorId,
    ) -> Bytes {
        let piece = || Piece::repair(&self.stripe, committee, supply, me);
        let code = || Message::Piece(piece().into()).encode();
        self.repairs[supply as usize].get_or_insert_with(code).clone()
    }
}
