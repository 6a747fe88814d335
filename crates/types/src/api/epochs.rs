//! What a validator tells anyone, with no credential, about its epochs and its council.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::state::{CouncilProof, CouncilState};
use crate::{CertifiedHeader, Epoch, Epochs, HandOver, ProofError, wire_struct};

/// The most hand-overs in one [`EpochsPage`], or among the replies of one response.
pub const MAX_HAND_OVERS: usize = 8;

/// The most headers in the answer to `GET /v1/ancestors`: about 56 KB.
pub const MAX_ANCESTORS: u64 = 256;

/// The answer to `GET /v1/epochs?from=E`, from one who knows epoch `E`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochsPage {
    /// The latest epoch that the validator knows. It proves nothing, and says whether to ask again.
    pub epoch: Epoch,
    /// The hand-overs that ended epoch `E` and those after it, as many as fit.
    pub hand_overs: Vec<HandOver>,
}
wire_struct!(EpochsPage { epoch, hand_overs[MAX_HAND_OVERS] });

impl EpochsPage {
    /// What one who knows `epochs` tells one who knows only `from`.
    pub fn of(epochs: &Epochs, from: Epoch) -> Self {
        let hand_overs = epochs.since(from).iter().take(MAX_HAND_OVERS).cloned().collect();
        Self { epoch: epochs.epoch(), hand_overs }
    }
}

/// The answer to `GET /v1/council`: the serial, the pending decrees, the assets and the suspended
/// venues, at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CouncilRead {
    /// The height.
    pub certified: Arc<CertifiedHeader>,
    /// The council's state under that header's state root.
    pub proof: CouncilProof,
}
wire_struct!(CouncilRead { certified, proof });

impl CouncilRead {
    /// The council's state as the next height will find it.
    pub fn verify(&self, epochs: &Epochs) -> Result<Arc<CouncilState>, ProofError> {
        epochs.verify(&self.certified)?;
        self.verify_path()
    }

    /// The same, for one who has already verified the header.
    pub fn verify_path(&self) -> Result<Arc<CouncilState>, ProofError> {
        let header = &self.certified.header;
        let state = self.proof.verify(header.state)?;
        if header.decree.is_none() {
            return Ok(state.clone());
        }
        state.after(header).map(Arc::new).ok_or(ProofError::Mismatch("decree"))
    }
}
