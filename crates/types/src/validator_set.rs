//! Sets of validators as bitmaps. Counting one always counts distinct validators.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, BitXor, Sub};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{DecodeError, MAX_VALIDATORS, Reader, ValidatorId, Wire};

const WORDS: usize = MAX_VALIDATORS / 64;

/// A set of validators.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ValidatorSet([u64; WORDS]);

impl ValidatorSet {
    /// Nobody.
    pub const EMPTY: Self = Self([0; WORDS]);

    /// Every member of a committee of `size`.
    pub fn below(size: usize) -> Self {
        let word = |at: usize| size.saturating_sub(64 * at).min(64);
        Self(std::array::from_fn(|at| ((1u128 << word(at)) - 1) as u64))
    }

    /// Adds a member of the committee, and says whether it is new to the set.
    pub fn insert(&mut self, id: ValidatorId) -> bool {
        let new = !self.contains(id);
        self.0[id.index() / 64] |= 1 << (id.0 % 64);
        new
    }

    /// Takes a member of the committee out.
    pub fn remove(&mut self, id: ValidatorId) {
        self.0[id.index() / 64] &= !(1 << (id.0 % 64));
    }

    /// Whether `id` is in the set.
    pub fn contains(&self, id: ValidatorId) -> bool {
        self.0.get(id.index() / 64).is_some_and(|word| word >> (id.0 % 64) & 1 == 1)
    }

    /// How many validators are in the set.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has nobody.
    pub fn is_empty(&self) -> bool {
        self.0 == [0; WORDS]
    }

    /// The validators, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let (mut words, mut at) = (self.0, 0);
        std::iter::from_fn(move || {
            while *words.get(at)? == 0 {
                at += 1;
            }
            let bit = words[at].trailing_zeros();
            words[at] &= words[at] - 1;
            Some(ValidatorId(at as u16 * 64 + bit as u16))
        })
    }

    fn combine(self, other: Self, op: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|i| op(self.0[i], other.0[i])))
    }
}

impl BitAnd for ValidatorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.combine(other, |a, b| a & b)
    }
}

impl BitOr for ValidatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.combine(other, |a, b| a | b)
    }
}

impl BitOrAssign for ValidatorSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl BitXor for ValidatorSet {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        self.combine(other, |a, b| a ^ b)
    }
}

impl Sub for ValidatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }
}

impl FromIterator<ValidatorId> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(ids: I) -> Self {
        let mut set = Self::default();
        for id in ids {
            set.insert(id);
        }
        set
    }
}

impl fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|id| id.0)).finish()
    }
}

impl Serialize for ValidatorSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for ValidatorSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let checked = |id: ValidatorId| match id.index() < MAX_VALIDATORS {
            true => Ok(id),
            false => Err(D::Error::custom(format_args!("no validator can have the number {id}"))),
        };
        Vec::deserialize(deserializer)?.into_iter().map(checked).collect()
    }
}

/// A length and then the bitmap, lowest validator in the lowest bit, without trailing zero bytes.
impl Wire for ValidatorSet {
    fn put(&self, out: &mut Vec<u8>) {
        let words = self.0.map(u64::to_le_bytes);
        let bytes = words.as_flattened();
        let len = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        len.put(out);
        out.extend_from_slice(&bytes[..len]);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let len = reader.length(WORDS * 8, "set of validators")?;
        let bytes = reader.slice(len)?;
        if bytes.last() == Some(&0) {
            return Err(DecodeError::Invalid("set of validators"));
        }
        let mut words = [[0; 8]; WORDS];
        words.as_flattened_mut()[..len].copy_from_slice(bytes);
        Ok(Self(words.map(u64::from_le_bytes)))
    }
}
