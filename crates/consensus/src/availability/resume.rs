//! What the rest of a validator knows of the order after one height.

use bytes::Bytes;
use tidewater_types::{Chain, DecodeError, Header, Height, Round, ValidatorSet, wire_struct};

use super::{Readiness, RoundRobin};
use crate::{Orderer, ParcelId, Slot};

/// The weight of the parcels that have been ordered, which is at least the bytes of their batches.
///
/// Ordering does not depend on it. It is kept with the ordering state so that it is certified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// By the last height.
    pub of_last_height: u64,
    /// By all heights.
    pub total: u64,
}
wire_struct!(Load { of_last_height, total });

/// The part of a height's ordering state that parcels, finality and the store may read.
#[derive(Clone, Debug)]
pub struct Resume {
    /// The height.
    pub height: Height,
    /// The round of its anchor.
    pub round: Round,
    /// The collection round: nothing at or below it will be ordered any more.
    pub collected: Round,
    /// How much has been ordered.
    pub load: Load,
    pub(crate) round_robin: RoundRobin,
    pub(crate) readiness: Readiness,
}

impl Resume {
    /// Before the first height of the chain's epoch.
    pub fn genesis(chain: &Chain) -> Self {
        Orderer::first(chain).summary()
    }

    /// The state after `header`, which names the bytes `resume`.
    ///
    /// An ended epoch's bytes are opaque, since another version may have written them. So are
    /// those of an old test chain with a [`tidewater_types::Preview`], which is only ever migrated.
    /// None of this epoch's graph is ordered at such a height.
    pub fn of(chain: &Chain, header: &Header, resume: &Bytes) -> Result<Self, DecodeError> {
        if header.epoch() < chain.epoch() || !chain.protocol().preview.is_none() {
            return Ok(Self { height: header.height, ..Self::genesis(chain) });
        }
        Self::decode(chain, resume)
    }

    /// Reads the ordering state that a header of the chain's epoch names.
    pub fn decode(chain: &Chain, resume: &Bytes) -> Result<Self, DecodeError> {
        Orderer::resume(chain, resume).map(|orderer| orderer.summary())
    }

    /// Whether a parcel in `slot` can still be ordered: it has not lapsed, and nor has a parcel of
    /// that slot been ordered.
    pub fn is_open(&self, slot: Slot) -> bool {
        self.round_robin.is_open(slot, self.collected)
    }

    /// Whether this height could have ordered `parcel`, with these `holders`, if it had no other.
    pub fn is_ready(&self, parcel: &ParcelId, holders: ValidatorSet) -> bool {
        !self.readiness.select([(*parcel, holders)]).is_empty()
    }

    /// Whether a parcel with these `holders` would have been common at this height. A scarce one
    /// may never find room.
    pub fn is_common(&self, holders: ValidatorSet) -> bool {
        self.readiness.is_common(holders)
    }

    /// Whether it will be common at a height at which none but `signers` are still present.
    pub fn is_common_among(&self, holders: ValidatorSet, signers: ValidatorSet) -> bool {
        self.readiness.among(signers).is_common(holders)
    }
}
