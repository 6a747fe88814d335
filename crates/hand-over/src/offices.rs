//! The powers that the council gives to a venue, and can take away without suspending it.
//!
//! A restart that loses a decree gives such a power back to its former holder, which can reopen
//! before the council has passed the decree again. So the plan suspends that holder.

use serde::{Deserialize, Serialize};
use tidewater_types::state::CouncilState;
use tidewater_types::{AssetId, Lister, Order, VenueId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Office {
    IssuerOf(AssetId),
    AdministratorOf(VenueId),
    Lister(VenueId),
}

/// Who holds an office, and how far its power goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub office: Office,
    holder: Option<VenueId>,
    /// What a lister may list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    leave: Option<Lister>,
    /// Whether an administrator must leave the pledgees their rights.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    spares_pledges: bool,
}

impl Office {
    /// Each one that is held in `state`.
    pub(crate) fn all_in(state: &CouncilState) -> impl Iterator<Item = Self> {
        let assets = (0..=u16::MAX).map(AssetId).zip(&state.assets);
        (assets.filter(|(_, it)| it.issuer.is_some()).map(|(id, _)| Self::IssuerOf(id)))
            .chain(state.administrations.iter().map(|it| Self::AdministratorOf(it.venue)))
            .chain(state.listers.iter().map(|it| Self::Lister(it.venue)))
    }

    fn held_by(self, holder: Option<VenueId>) -> Tenure {
        Tenure { office: self, holder, leave: None, spares_pledges: false }
    }

    fn tenure_in(self, state: &CouncilState) -> Tenure {
        let order = match self {
            Self::IssuerOf(asset) => {
                return self.held_by(state.assets.get(asset.index()).and_then(|it| it.issuer));
            }
            Self::AdministratorOf(venue) => {
                let found = state.administrations.iter().find(|it| it.venue == venue);
                found.copied().map(Order::Administer)
            }
            Self::Lister(venue) => {
                state.listers.iter().find(|it| it.venue == venue).cloned().map(Order::AllowListing)
            }
        };
        order.as_ref().and_then(Tenure::given_by).unwrap_or(self.held_by(None))
    }

    /// Its holder in `base`, if the council has taken some of that power away by the `later` state.
    pub(crate) fn ousted(self, base: &CouncilState, later: &CouncilState) -> Option<VenueId> {
        let mut tenure = self.tenure_in(later);
        // A lister uses its leave up by itself. Beside a decree, nothing shows who listed what.
        if let Some(leave) = self.tenure_in(base).leave.filter(|_| later.serial == base.serial) {
            let is_its = |name: &str| name.starts_with(&leave.prefix);
            let listed = later.assets.iter().skip(base.assets.len()).filter(|it| is_its(&it.name));
            let listed = u16::try_from(listed.count()).unwrap_or(u16::MAX);
            let left = tenure.leave.get_or_insert(Lister { count: 0, ..leave.clone() });
            left.count = left.count.saturating_add(listed);
            tenure.holder = Some(leave.venue);
        }
        tenure.exceeded_in(base)
    }

    /// A part of the name of a councillor's note.
    pub(crate) fn name(self) -> String {
        match self {
            Self::IssuerOf(asset) => format!("issuer-{asset}"),
            Self::AdministratorOf(venue) => format!("administrator-{venue}"),
            Self::Lister(venue) => format!("lister-{venue}"),
        }
    }

    pub(crate) fn in_words(self) -> String {
        match self {
            Self::IssuerOf(asset) => format!("who issues asset {asset}"),
            Self::AdministratorOf(venue) => format!("who administers venue {venue}"),
            Self::Lister(venue) => format!("what venue {venue} may list"),
        }
    }
}

impl Tenure {
    /// What `order` makes of an office, if it decides on one.
    pub(crate) fn given_by(order: &Order) -> Option<Self> {
        Some(match *order {
            Order::Asset { asset, issuer, .. } => Office::IssuerOf(asset).held_by(issuer),
            Order::Administer(it) => Self {
                spares_pledges: !it.void_pledges,
                ..Office::AdministratorOf(it.venue).held_by(Some(it.by))
            },
            Order::Resume(venue) => Office::AdministratorOf(venue).held_by(None),
            Order::AllowListing(ref it) => {
                Self { leave: Some(it.clone()), ..Office::Lister(it.venue).held_by(Some(it.venue)) }
            }
            // These take nothing away, or end a right in the charter, or are suspensions.
            Order::List(_) | Order::LiftHold(_) | Order::Admit(_) | Order::Seat(_) => return None,
            Order::Unseat(_) | Order::Rekey(_) | Order::Remove(_) | Order::Set(_) => return None,
            Order::Council { .. } | Order::Auditors(_) | Order::Version(_) => return None,
            Order::Suspend(_) => return None,
        })
    }

    /// The venue that has more of this office in `state` than this leaves to it, if one has.
    pub(crate) fn exceeded_in(&self, state: &CouncilState) -> Option<VenueId> {
        let held = self.office.tenure_in(state);
        let lists_more = held.leave.zip(self.leave.as_ref()).is_some_and(|(held, left)| {
            held.count > left.count || !held.prefix.starts_with(&left.prefix)
        });
        let voids_more = self.spares_pledges && !held.spares_pledges;
        held.holder.filter(|venue| Some(*venue) != self.holder || lists_more || voids_more)
    }
}
