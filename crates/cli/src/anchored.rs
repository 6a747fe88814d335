//! The mark on an answer that a hand-over may have given up, unknown to the client.

use std::fmt;

use schemars::JsonSchema;
use serde::Serialize;

/// Whether an answer [is anchored](tidewater_client::Client::is_anchored). Reports show it only
/// when it is false: in JSON as a field, and in text as a line of its own.
#[derive(Clone, Copy, Serialize, JsonSchema)]
pub struct Anchored(pub bool);

impl Anchored {
    pub fn holds(&self) -> bool {
        self.0
    }
}

impl fmt::Display for Anchored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.holds() {
            return Ok(());
        }
        write!(
            f,
            "\n  NOT ANCHORED: nothing rules out that a hand-over has undone this. Too few validators \
             answered, or none still holds its height"
        )
    }
}
