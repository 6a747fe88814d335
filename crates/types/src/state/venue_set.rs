//! Sets of venues, which profiles share until one changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, VenueId, Wire, wire};

/// A set of venues: a bitmap whose last byte is not zero. In JSON it is a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<VenueId>", into = "Vec<VenueId>")]
pub struct VenueSet(Arc<[u8]>);

impl VenueSet {
    const MAX_BYTES: usize = (1 << u16::BITS) / 8;

    /// Whether `venue` is in the set.
    #[inline]
    pub fn contains(&self, venue: VenueId) -> bool {
        self.0.get(venue.index() / 8).is_some_and(|byte| byte >> (venue.0 % 8) & 1 == 1)
    }

    /// Whether it has no venue.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The set with `venue` in it, or out of it.
    pub fn with(&self, venue: VenueId, member: bool) -> Self {
        let mut bitmap = self.0.to_vec();
        set_bit(&mut bitmap, venue, member);
        while bitmap.pop_if(|byte| *byte == 0).is_some() {}
        Self(bitmap.into())
    }

    /// The venues, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = VenueId> {
        (0..self.0.len() * 8).map(|bit| VenueId(bit as u16)).filter(|&venue| self.contains(venue))
    }
}

fn set_bit(bitmap: &mut Vec<u8>, venue: VenueId, member: bool) {
    let (byte, bit) = (venue.index() / 8, venue.0 % 8);
    bitmap.resize(bitmap.len().max(byte + 1), 0);
    bitmap[byte] = bitmap[byte] & !(1 << bit) | u8::from(member) << bit;
}

impl FromIterator<VenueId> for VenueSet {
    fn from_iter<I: IntoIterator<Item = VenueId>>(venues: I) -> Self {
        let mut bitmap = Vec::new();
        venues.into_iter().for_each(|venue| set_bit(&mut bitmap, venue, true));
        Self(bitmap.into())
    }
}

impl From<Vec<VenueId>> for VenueSet {
    fn from(venues: Vec<VenueId>) -> Self {
        venues.into_iter().collect()
    }
}

impl From<VenueSet> for Vec<VenueId> {
    fn from(set: VenueSet) -> Self {
        set.iter().collect()
    }
}

impl Wire for VenueSet {
    fn put(&self, out: &mut Vec<u8>) {
        wire::put_list(&self.0, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let len = reader.length(Self::MAX_BYTES, "set of venues")?;
        match reader.slice(len)? {
            [] => Ok(Self::default()),
            [.., 0] => Err(DecodeError::Invalid("set of venues")),
            bitmap => Ok(Self(bitmap.into())),
        }
    }
}
