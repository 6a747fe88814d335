//! Hand-overs as they travel: from validators, in files, and beside the proofs that need them.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Chain, Claim, Digest, HandOver, Kind, SecretKey, Signature, ValidatorId, wire_struct};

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

/// How long a client relies on a quorum's [`Confirmation`]s, from when it drew their challenge.
/// Whoever signs a hand-over that gives heights up has been stopped for longer than this.
pub const CONFIRMED_FOR: Duration = Duration::from_secs(10);

/// One validator's answer to a challenge: its newest epoch, signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Confirmation {
    /// The hand-overs that the caller lacks, oldest first.
    pub hand_overs: Vec<Arc<HandOver>>,
    /// Its signature on the challenge, made in its newest epoch.
    pub signature: Signature,
}
wire_struct!(Confirmation { hand_overs[MAX_HAND_OVERS], signature });

impl Confirmation {
    /// The answer for a caller whose newest epoch has the id `after`.
    pub fn sign(chain: &Chain, key: &SecretKey, after: Digest, challenge: Digest) -> Self {
        let signature = key.sign(Kind::Confirmation, &chain.latest(), challenge);
        Self { hand_overs: chain.hand_overs_after(after), signature }
    }

    /// Whether the validator in `seat` signed `challenge` in the epoch of `chain`.
    pub fn confirms(&self, chain: &Chain, seat: ValidatorId, challenge: Digest) -> bool {
        chain.validator_key(seat).is_some_and(|key| {
            Claim::new(Kind::Confirmation, chain, challenge, key, &self.signature).holds()
        })
    }
}
