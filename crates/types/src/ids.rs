//! The numbers that name things, each with its own type so that none is taken for another.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, Wire};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $int);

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
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name(u64));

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
    /// A validator's number, which it keeps for as long as it sits.
    ValidatorId(u16)
}
index! {
    /// A venue's number. Numbers are dense, from 0, and never used again.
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
    /// A run of heights under one [`Charter`](crate::Charter). The genesis begins epoch 0.
    Epoch
}
counter! {
    /// A layer of the graph. The first vertices are in round 1.
    Round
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
    /// A number that a venue uses for at most one committed transaction.
    Nonce
}
counter! {
    /// How many times a venue has [fenced](crate::Batch::fence) all that it had signed.
    Generation
}
counter! {
    /// How many [sessions](crate::Batch::session) a venue has ended in its present generation.
    Session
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
