//! The chain's time.

use std::ops::Add;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Timestamp, wire_struct};

/// A moment on a chain whose clock can be set back.
///
/// Times compare by `setbacks` first, so a chain's time never falls even when `ms` does. A deadline
/// that has passed therefore stays passed, and a setback ends every earlier deadline.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    JsonSchema,
)]
#[serde(from = "(u64, Timestamp)", into = "(u64, Timestamp)")]
pub struct Time {
    /// Rises whenever `ms` is set back. Protocol 9 never sets it back, so there this is 0.
    pub setbacks: u64,
    /// The reading of the chain's clock.
    pub ms: Timestamp,
}
wire_struct!(Time { setbacks, ms });

impl Time {
    /// A deadline that never passes.
    pub const MAX: Self = Self { setbacks: u64::MAX, ms: Timestamp(u64::MAX) };
}

/// So many milliseconds later, with no setback between.
impl Add<u64> for Time {
    type Output = Self;

    fn add(self, ms: u64) -> Self {
        Self { ms: self.ms + ms, ..self }
    }
}

impl From<(u64, Timestamp)> for Time {
    fn from((setbacks, ms): (u64, Timestamp)) -> Self {
        Self { setbacks, ms }
    }
}

/// A reading on a chain that has had no setback.
impl From<Timestamp> for Time {
    fn from(ms: Timestamp) -> Self {
        Self { setbacks: 0, ms }
    }
}

impl From<Time> for (u64, Timestamp) {
    fn from(time: Time) -> Self {
        (time.setbacks, time.ms)
    }
}
