//! Sets of venues. One of the first 112 takes no allocation, so mandates add nothing to what a profile costs.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, VenueId, Wire};

/// A set of venues: a bitmap whose last byte is not zero. In JSON it is a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(from = "Vec<VenueId>", into = "Vec<VenueId>")]
pub struct VenueSet(Bitmap);

const INLINE_BYTES: usize = 14;

/// Each set has one form: inline if it fits, and padded with zeros.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Bitmap {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<Box<[u8]>>),
}

impl Default for Bitmap {
    fn default() -> Self {
        Self::Inline(0, [0; INLINE_BYTES])
    }
}

impl VenueSet {
    const MAX_BYTES: usize = (1 << u16::BITS) / 8;

    fn of(bitmap: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        let Some(used) = inline.get_mut(..bitmap.len()) else {
            return Self(Bitmap::Shared(Arc::new(bitmap.into())));
        };
        used.copy_from_slice(bitmap);
        Self(Bitmap::Inline(bitmap.len() as u8, inline))
    }

    #[inline]
    fn bitmap(&self) -> &[u8] {
        match &self.0 {
            Bitmap::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Bitmap::Shared(bytes) => bytes,
        }
    }

    /// Whether `venue` is in the set.
    #[inline]
    pub fn contains(&self, venue: VenueId) -> bool {
        self.bitmap().get(venue.index() / 8).is_some_and(|byte| byte >> (venue.0 % 8) & 1 == 1)
    }

    /// Whether no venue is in the set.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self.0, Bitmap::Inline(0, _))
    }

    /// The set with `venue` in it, or out of it.
    pub fn with(&self, venue: VenueId, member: bool) -> Self {
        let mut bitmap = self.bitmap().to_vec();
        set_bit(&mut bitmap, venue, member);
        while bitmap.pop_if(|byte| *byte == 0).is_some() {}
        Self::of(&bitmap)
    }

    /// The venues, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = VenueId> {
        (0..self.bitmap().len() * 8)
            .map(|bit| VenueId(bit as u16))
            .filter(|&venue| self.contains(venue))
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
        Self::of(&bitmap)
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
        self.bitmap().len().put(out);
        out.extend_from_slice(self.bitmap());
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let len = reader.length(Self::MAX_BYTES, "set of venues")?;
        match reader.slice(len)? {
            [.., 0] => Err(DecodeError::Invalid("set of venues")),
            bitmap => Ok(Self::of(bitmap)),
        }
    }
}
