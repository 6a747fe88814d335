//! The payload of a vertex: which stripes its author has checked and logged.

use bytes::Bytes;
use tidewater_types::{Round, Wire, wire_struct};

use crate::{Name, StripeId};

/// Acknowledges the stripes of a parcel from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The parcel.
    pub name: Name,
    /// The first stripe that the author has not seen ordered.
    pub start: u8,
    /// One past the last.
    pub end: u8,
}
wire_struct!(Ack { name, start, end });

impl Ack {
    /// The stripes that it acknowledges.
    pub fn stripes(self) -> impl Iterator<Item = StripeId> {
        (self.start..self.end).map(move |index| StripeId { name: self.name, index })
    }
}

/// All the acknowledgements of one vertex.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acks {
    /// The round of the last anchor that the author had made a height of. They age from there.
    pub seen: Round,
    /// The acknowledgements.
    pub ranges: Vec<Ack>,
}
wire_struct!(Acks { seen, ranges[Acks::MAX] });

impl Acks {
    /// The most in one vertex.
    pub const MAX: usize = 75;
    /// The longest payload.
    pub const MAX_BYTES: usize = 11 + Self::MAX * 42;

    /// Its bytes. With nothing to acknowledge there are none, so that the chain can go idle.
    pub fn payload(&self) -> Bytes {
        if self.ranges.is_empty() { Bytes::new() } else { self.encode() }
    }

    /// Reads a payload. What is malformed says nothing, so no vertex is invalid for its payload.
    pub fn read(payload: &Bytes) -> Self {
        let mut acks = Self::decode(payload).unwrap_or_default();
        acks.ranges.retain(|ack| {
            ack.name.is_valid() && ack.start < ack.end && ack.end <= ack.name.stripes
        });
        acks
    }
}
