//! Notes: what a validator itself tells the ledger, in a parcel that it signs.

use serde::{Deserialize, Serialize};

use crate::{Digest, wire_enum};

/// A validator's own message to the ledger. It takes no nonce and no position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The validator can run the charter that the pending decree of this digest gives.
    Ready(Digest),
}
wire_enum!(Note { 0 => Ready(decree) });
