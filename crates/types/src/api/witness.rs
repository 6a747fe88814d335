//! The answer to a client that shows a validator a certified header.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Height;

/// What a validator makes of a header that does not contradict it. It proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Shown {
    /// The height of the header that the certificate's signatures are on.
    pub height: Height,
    /// How that stands to the validator's own heights.
    pub standing: Standing,
}

/// How a header that was shown stands to a validator's own heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "WitnessStanding")]
pub enum Standing {
    /// The validator holds the same header.
    Held,
    /// The validator is not that far, and signs no header until it is.
    Awaited,
    /// The validator has pruned or skipped that height, or its operator has given it up.
    NotCompared,
}
