//! What a stopped validator tells the drafter.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::api::CouncilRead;
use tidewater_types::state::CouncilProof;
use tidewater_types::{CertifiedHeader, Chain, Digest, Epoch, Height, Signature, ValidatorId};
use tidewater_validator::UnloggedGraph;

use crate::{Heights, Landmarks, Room, Snapshot};

/// What one stopped validator says of its folder. Nobody trusts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    /// Whose folder.
    pub validator: ValidatorId,
    /// The digest of the hand-over that began its epoch, or the chain id.
    pub previous: Digest,
    /// Its new token.
    pub token: Digest,
    /// The name that the operators have given this attempt at a hand-over.
    #[serde(default)]
    pub attempt: Option<String>,
    /// Where the folder is. A signer on the same machine sees there whether the token still lasts.
    #[serde(default)]
    pub folder: Option<PathBuf>,
    /// Whether it shows that nothing was paid above its last height.
    pub drained: bool,
    /// Why not, if not.
    pub problem: Option<String>,
    /// The height from which on it can rebuild the state.
    pub replays_from: Height,
    /// The heights up to the highest at which it can, or up to the one that was asked for.
    pub heights: Heights,
    /// If its log is damaged, the heights that it holds beyond that. Others may fill the gaps.
    #[serde(default)]
    pub stranded: Heights,
    /// If those end where it was asked to, the highest height in its log.
    #[serde(default)]
    pub passes_to: Option<Arc<CertifiedHeader>>,
    /// Some earlier headers, from the lowest that it holds.
    #[serde(default)]
    pub landmarks: Landmarks,
    /// Its vertices and parcels above those, from which later heights can be made again.
    #[serde(default, with = "crate::in_hex::OfRemains")]
    pub remains: UnloggedGraph,
    /// If it is drained, the heights that it has made of those. They have no certificates.
    #[serde(default)]
    pub unlogged: Heights,
    /// Its state at one of `heights`, for the drafter and for the signers that have none.
    #[serde(default)]
    pub state: Option<Snapshot>,
    /// The highest certificate in its log, and the highest that it has been shown.
    #[serde(default)]
    pub certificates: Vec<Arc<CertifiedHeader>>,
    /// What the council had decided at the highest height that it can replay.
    #[serde(default)]
    pub council: Option<(Arc<CertifiedHeader>, CouncilProof)>,
    /// The same after the last decree that its validator saw. That is kept outside the folder, and
    /// so may be all that is left of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remembered: Option<CouncilRead>,
    /// What the upgrade to protocol 12 leaves to the venues whose ids it restricts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rooms: Vec<Room>,
    /// Whether it was made without the key of a seat, as by one who has left or is yet to join.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_no_seat: bool,
    /// Binds what it holds to its token: see [`Testimony`](crate::Testimony).
    #[serde(default)]
    pub signature: Option<Signature>,
}

impl Report {
    /// Whether it speaks for a seat in the epoch of `chain`. Any other report counts towards no
    /// quorum, and needs no signature: its heights and its state prove themselves.
    pub fn has_seat_in(&self, chain: &Chain) -> bool {
        !self.has_no_seat && chain.seat_of(self.validator).is_some()
    }

    /// The council's states that it claims to prove.
    pub(crate) fn councils(&self) -> impl Iterator<Item = CouncilRead> {
        let own = self.council.clone().map(|(certified, proof)| CouncilRead { certified, proof });
        own.into_iter().chain(self.remembered.clone())
    }

    /// Whether it can serve to end the epoch of `chain`. One who has left knows of no later epoch.
    pub(crate) fn is_for(&self, chain: &Chain) -> bool {
        let first = if self.has_seat_in(chain) { chain.epoch().0 } else { 0 };
        let mut epochs = (first..=chain.epoch().0).filter_map(|it| chain.in_epoch(Epoch(it)));
        epochs.any(|it| it.epoch_id() == self.previous)
    }
}
