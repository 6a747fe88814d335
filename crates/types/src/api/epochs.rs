//! Hand-overs as they travel: from validators, in files, and beside the proofs that need them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{HandOver, wire_struct};

/// The most hand-overs in one list. One a week would take 78 years to reach it.
pub const MAX_HAND_OVERS: usize = 4096;
/// The most headers in one answer of `/v1/ancestors`.
pub const MAX_ANCESTORS: u64 = 256;

/// Consecutive hand-overs, oldest first: the answer of `/v1/epochs`, and the file that `--epochs`
/// names. Other keys of the JSON are passed over, since only [`crate::Chain::follow_all`] decides
/// what is believed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    /// The hand-overs.
    pub hand_overs: Vec<Arc<HandOver>>,
}
wire_struct!(Epochs { hand_overs[MAX_HAND_OVERS] });
