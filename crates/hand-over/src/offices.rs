//! The powers over others' money that the council gives to one venue at a time.
//!
//! A restart that loses a decree gives such a power back to its former holder, which can reopen
//! before the council has passed the decree again. So the plan suspends that holder.

use serde::{Deserialize, Serialize};
use tidewater_types::state::CouncilState;
use tidewater_types::{AssetId, Order, VenueId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Office {
    IssuerOf(AssetId),
    AdministratorOf(VenueId),
}

impl Office {
    /// The office that `order` fills or ends, and its holder from then on.
    pub(crate) fn given_by(order: &Order) -> Option<(Self, Option<VenueId>)> {
        match *order {
            Order::Asset { asset, issuer, .. } => Some((Self::IssuerOf(asset), issuer)),
            Order::Administer(it) => Some((Self::AdministratorOf(it.venue), Some(it.by))),
            Order::Resume(venue) => Some((Self::AdministratorOf(venue), None)),
            _ => None,
        }
    }

    /// Each office that is held in `state`, with its holder.
    pub(crate) fn all_in(state: &CouncilState) -> impl Iterator<Item = (Self, VenueId)> {
        let assets = (0..=u16::MAX).map(AssetId).zip(&state.assets);
        let issuers = assets.filter_map(|(id, it)| Some((Self::IssuerOf(id), it.issuer?)));
        issuers
            .chain(state.administrations.iter().map(|it| (Self::AdministratorOf(it.venue), it.by)))
    }

    pub(crate) fn holder_in(self, state: &CouncilState) -> Option<VenueId> {
        match self {
            Self::IssuerOf(asset) => state.assets.get(asset.index())?.issuer,
            Self::AdministratorOf(venue) => state.administrator_of(venue),
        }
    }
}
