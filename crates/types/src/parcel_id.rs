//! The names of vertices and parcels.

use crate::{DecodeError, Digest, Reader, Round, ValidatorId, Wire, wire_struct};

/// A place in the graph. An honest author fills it at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    /// The round.
    pub round: Round,
    /// The author.
    pub author: ValidatorId,
}
wire_struct!(Slot { round, author });

/// The id of a parcel, by which vertices acknowledge it. Acknowledgements are counted together only if
/// all fields agree, and an honest validator takes each from the parcel itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParcelId {
    /// Its carrier, and the round that it names. At most one parcel of a slot is ever ordered.
    pub slot: Slot,
    /// What it costs to check, hold and execute.
    pub weight: u32,
    /// Whether it holds a batch with a deadline, and so needs timely acknowledgements.
    pub has_deadline: bool,
    /// The digest of its slot and its batches.
    pub digest: Digest,
}

/// No parcel weighs nearly so much, so `has_deadline` goes in this bit of the weight, and costs other parcels no byte.
const DRAFT_BIT: u32 = 1 << 31;

impl Wire for ParcelId {
    const MIN_BYTES: usize = Slot::MIN_BYTES + u32::MIN_BYTES + Digest::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        self.slot.put(out);
        (self.weight | if self.has_deadline { DRAFT_BIT } else { 0 }).put(out);
        self.digest.put(out);
    }

    #[inline]
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (slot, weight, digest): (_, u32, _) = (reader.take()?, reader.take()?, reader.take()?);
        Ok(Self { slot, weight: weight & !DRAFT_BIT, has_deadline: weight >= DRAFT_BIT, digest })
    }
}

impl ParcelId {
    /// The validator that packed the parcel.
    pub fn carrier(&self) -> ValidatorId {
        self.slot.author
    }

    /// An id that sorts before every parcel of `slot`, and after every parcel of earlier slots.
    pub fn before(slot: Slot) -> Self {
        Self { slot, weight: 0, has_deadline: false, digest: Digest::default() }
    }

    /// An id that sorts after every parcel up to `round`, and before all later ones.
    pub fn after(round: Round) -> Self {
        Self::before(Slot { round: round + 1, author: ValidatorId(0) })
    }
}
