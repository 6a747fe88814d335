//! The numbers that name things, each with its own type so that none is taken for another.

use std::fmt;
use std::ops::{Add, Sub};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, Wire};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        number!($(#[$doc])* #[derive(JsonSchema)] $name($int),);
    };
    ($(#[$doc:meta])* $name:ident($int:ty), $(#[$json:meta])?) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name($(#[$json])? pub $int);

        impl Wire for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                self.0.put(out);
            }

            #[inline(always)]
            fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                reader.take().map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

/// A dense number that indexes a table.
macro_rules! index {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        number!($(#[$doc])* $name($int));

        impl $name {
            /// The number, for indexing.
            #[inline]
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

/// A point on a line. Arithmetic saturates, since the numbers often come from a stranger.
macro_rules! counter {
    ($(#[$doc:meta])* $name:ident $(, #[$json:meta])?) => {
        number!($(#[$doc])* $name(u64) $(, #[$json])?);

        impl $name {
            /// How far this is past `earlier`, or zero.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            fn sub(self, steps: u64) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }
    };
}

index! {
    /// A validator's place in the genesis.
    ValidatorId(u16)
}
index! {
    /// A venue's place in the genesis.
    VenueId(u16)
}
index! {
    /// A currency or a security.
    AssetId(u16)
}
index! {
    /// An account. Numbers are dense, from 0.
    AccountId(u32)
}
counter! {
    /// A layer of the graph. The first vertices are in round 1.
    Round
}
counter! {
    /// A run of heights under one charter. The genesis gives the charter of epoch 0.
    Epoch
}
counter! {
    /// One step of the committed order. Height 0 is the genesis, and has no header.
    Height
}
counter! {
    /// A transaction's place in the whole chain, from 0.
    Position
}
counter! {
    /// A number that a venue uses for at most one committed transaction. In JSON it is written as a
    /// string, since many readers round numbers past 2^53.
    Nonce, #[serde(with = "crate::amount")]
}
counter! {
    /// Milliseconds since the Unix epoch.
    Timestamp
}

impl From<std::time::SystemTime> for Timestamp {
    fn from(time: std::time::SystemTime) -> Self {
        Self(time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}
