//! One validator's canvass for many callers: a quorum's signatures on a tree of their challenges.
//!
//! Nobody can know the root before the last challenge is drawn. So each signature shows a caller
//! what it would have on the caller's own challenge, whoever has passed it on.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::Serialize;

use super::MAX_HAND_OVERS;
use crate::{
    Chain, Claim, Digest, Domain, HandOver, Kind, MAX_VALIDATORS, MerklePath, MerkleTree,
    Signature, ValidatorId, wire_struct,
};

const CHALLENGE: Domain = Domain::new("tidewater/challenge");

/// The answer of `/v1/epochs/canvass`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Canvass {
    /// One page of the hand-overs that the caller lacks, oldest first.
    pub hand_overs: Vec<Arc<HandOver>>,
    /// From the caller's challenge to the root that was signed.
    pub path: MerklePath,
    /// A quorum's signatures on that root, in rising order of seat.
    pub signatures: Vec<(ValidatorId, Signature)>,
}
wire_struct!(Canvass { hand_overs[MAX_HAND_OVERS], path, signatures[MAX_VALIDATORS] });

impl Canvass {
    /// The tree whose root validators sign for these challenges.
    pub fn tree(challenges: impl Iterator<Item = Digest>) -> MerkleTree {
        MerkleTree::new(challenges.map(|it| CHALLENGE.hash(&it.0)).collect())
    }

    /// Whether a quorum has signed in the epoch of `chain` since `challenge` was drawn.
    pub fn confirms(&self, chain: &Chain, challenge: Digest) -> bool {
        let Some(root) = self.path.root(CHALLENGE.hash(&challenge.0)) else { return false };
        let claim = |(seat, signature): &(ValidatorId, Signature)| {
            Some(Claim::new(
                Kind::Confirmation,
                chain,
                root,
                chain.validator_key(*seat)?,
                signature,
            ))
        };
        let claims: Option<Vec<_>> = self.signatures.iter().map(claim).collect();
        self.signatures.len() >= chain.committee().quorum()
            && self.signatures.is_sorted_by(|(a, _), (b, _)| a < b)
            && claims.is_some_and(|claims| Claim::all_hold(&claims))
    }
}
