//! The payload of a vertex of the next core, which that core carries and never reads.

use bytes::Bytes;
use tidewater_types::{ParcelId, Round, Wire, wire_struct};

/// What a validator says about parcels in one vertex.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// The parcels that its author has checked and logged.
    pub acks: Vec<ParcelId>,
}
wire_struct!(Statement { acks[Statement::MAX_ACKS] });

impl Statement {
    /// The most acknowledgements in one.
    pub const MAX_ACKS: usize = 75;
    /// The longest payload. An id has a round, an author, a weight and a digest.
    pub const MAX_BYTES: usize = 1 + Self::MAX_ACKS * (10 + 2 + 5 + 32);

    /// Its bytes. One that says nothing has none, so that the chain can go idle.
    pub fn payload(&self) -> Bytes {
        if *self == Self::default() { Bytes::new() } else { self.encode() }
    }

    /// Reads the payload of a vertex of `round`. A malformed one says nothing, and nor does an
    /// acknowledgement of a later round, so no vertex is invalid for its payload.
    pub fn read(payload: &Bytes, round: Round) -> Self {
        let mut statement = Self::decode(payload).unwrap_or_default();
        statement.acks.retain(|parcel| parcel.slot.round <= round);
        statement
    }
}
