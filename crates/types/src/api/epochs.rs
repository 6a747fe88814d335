//! Hand-overs as they travel: from validators, in files, and beside the proofs that need them.

use std::sync::Arc;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Chain, Claim, Digest, HandOver, Kind, SecretKey, Signature, ValidatorId, wire_struct};

/// The most hand-overs in one list. One a week would take 78 years to reach it.
pub const MAX_HAND_OVERS: usize = 4096;
/// The most headers in one answer of `/v1/ancestors`.
pub const MAX_ANCESTORS: u64 = 256;

/// Consecutive hand-overs, oldest first: the answer of `/v1/epochs`, and the file that `--epochs`
/// names. Other keys of the JSON are passed over, since only [`crate::Chain::follow_all`] decides
/// what is believed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "HandOvers")]
pub struct Epochs {
    /// The hand-overs.
    pub hand_overs: Vec<Arc<HandOver>>,
}
wire_struct!(Epochs { hand_overs[MAX_HAND_OVERS] });

/// How long a client relies on a quorum's [`Confirmation`]s, from when it drew their challenge.
/// Whoever signs a hand-over that gives heights up has been stopped for longer than this.
pub const CONFIRMED_FOR: Duration = Duration::from_secs(10);

/// One validator's answer to a challenge: its newest epoch, signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Confirmation {
    /// One page of the hand-overs that the caller lacks, oldest first.
    pub hand_overs: Vec<Arc<HandOver>>,
    /// Its signature on the challenge, made in its newest epoch.
    pub signature: Signature,
}
wire_struct!(Confirmation { hand_overs[MAX_HAND_OVERS], signature });

impl Epochs {
    /// A binary answer ends with the hand-over that takes it to this size.
    pub const PAGE_BYTES: usize = 1 << 20;
}

/// The first of `hand_overs`, up to the one that takes them to `page_bytes`.
pub fn first_page(mut hand_overs: Vec<Arc<HandOver>>, page_bytes: usize) -> Vec<Arc<HandOver>> {
    hand_overs.truncate(end_of_page(&hand_overs, page_bytes).map_or(usize::MAX, |last| last + 1));
    hand_overs
}

/// Whether more may follow a page that has these.
pub fn is_full_page(hand_overs: &[Arc<HandOver>], page_bytes: usize) -> bool {
    end_of_page(hand_overs, page_bytes).is_some()
}

fn end_of_page(hand_overs: &[Arc<HandOver>], page_bytes: usize) -> Option<usize> {
    let mut bytes = 0;
    hand_overs.iter().position(|one| {
        bytes += crate::Wire::encode(one).len();
        bytes >= page_bytes
    })
}

impl Confirmation {
    /// Like [`Epochs::PAGE_BYTES`], but small, since every validator is asked at once.
    pub const PAGE_BYTES: usize = 64 << 10;

    /// The answer for a caller whose newest epoch has the id `after`.
    pub fn sign(chain: &Chain, key: &SecretKey, after: Digest, challenge: Digest) -> Self {
        let signature = key.sign(Kind::Confirmation, &chain.latest(), challenge);
        Self { hand_overs: first_page(chain.hand_overs_after(after), Self::PAGE_BYTES), signature }
    }

    /// Whether the validator in `seat` signed `challenge` in the epoch of `chain`.
    pub fn confirms(&self, chain: &Chain, seat: ValidatorId, challenge: Digest) -> bool {
        chain.validator_key(seat).is_some_and(|key| {
            Claim::new(Kind::Confirmation, chain, challenge, key, &self.signature).holds()
        })
    }
}
