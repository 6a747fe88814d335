//! What a council has decided that is still in force, as it passes to a successor chain.
//!
//! Invariant: with the same accounts and keys, every venue has the same rights on both chains.

use serde::{Deserialize, Serialize};
use tidewater_types::state::{CouncilState, Hold};
use tidewater_types::{
    Administration, Asset, AssetId, Genesis, Lister, Pledgees, PublicKey, Suspension, Timestamp,
    VenueId,
};

/// One fact that a successor must keep, and that the accounts do not show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Decision {
    /// What an asset's number stands for, and who issues it.
    Asset(AssetId, Asset),
    /// A venue's accounts may not be debited.
    Suspended {
        /// The venue.
        venue: VenueId,
        /// Its key, unless that has been replaced since. A new key works, as after a `rekey`.
        key: Option<PublicKey>,
        /// Whether its pledgees keep their rights.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        honours_pledges: bool,
    },
    /// A suspended venue has an administrator.
    Administered(Administration),
    /// This key of a venue's has been removed or replaced.
    Removed(VenueId, PublicKey),
    /// A venue has not reopened since a restart. Its pledges outlast the move to a successor too.
    Held(Hold),
    /// An asset has been halted since this time.
    Halted(AssetId, Timestamp),
    /// A venue may list assets of its own.
    MayList(Lister),
    /// This was a venue's key, so it must not get another venue's number and accounts.
    Numbered(VenueId, PublicKey),
    /// This key of a validator, a councillor or an auditor has been retired.
    Retired(PublicKey),
}

impl Decision {
    /// All that are in force, in the order in which they are carried over. Any asset that is not as
    /// it was `founded` counts as one.
    pub fn in_force(founded: &[Asset], council: &CouncilState) -> Vec<Self> {
        let assets = (0..=u16::MAX).map(AssetId).zip(council.assets.iter().map(|it| it.asset()));
        let changed = assets.filter(|(id, asset)| founded.get(id.index()) != Some(asset));
        let last_key = |venue: VenueId| council.charter.venues[venue.index()].key.clone();
        let suspension = |venue| Self::Suspended {
            venue,
            key: council
                .charter
                .venue_key(venue)
                .filter(|_| !council.has_working_key(venue))
                .cloned(),
            honours_pledges: council.honours_pledges.contains(venue),
        };
        (changed.map(|(id, asset)| Self::Asset(id, asset)))
            .chain(council.halts().map(|(asset, since)| Self::Halted(asset, since)))
            .chain(council.listers.iter().cloned().map(Self::MayList))
            .chain(council.suspended.iter().map(suspension))
            .chain(council.holds.iter().copied().map(Self::Held))
            .chain(council.administrations.iter().copied().map(Self::Administered))
            .chain(
                council.charter.removed.iter().map(|venue| Self::Removed(venue, last_key(venue))),
            )
            .collect()
    }

    /// Puts into a successor's genesis the part of this that belongs there, and says if that
    /// overrules its ledger.
    pub fn amend(&self, genesis: &mut Genesis) -> bool {
        if let Self::Removed(venue, key) | Self::Suspended { venue, key: Some(key), .. } = self
            && !genesis.venues.contains(key)
        {
            genesis.removed_keys.push((*venue, key.clone()));
        }
        if let Self::Retired(key) = self {
            genesis.removed_keys.push((Genesis::NO_VENUE, key.clone()));
        }
        let Self::Asset(id, asset) = self else { return false };
        let is_next = id.index() == genesis.assets.len();
        match genesis.assets.get_mut(id.index()) {
            Some(listed) if listed != asset => listed.clone_from(asset),
            None if is_next => genesis.assets.push(asset.clone()),
            _ => return false,
        }
        true
    }

    /// Puts it into a successor's first state.
    pub(crate) fn carry_into(self, council: &mut CouncilState) -> Result<(), &'static str> {
        let require = |holds: bool, problem| if holds { Ok(()) } else { Err(problem) };
        let venues = council.charter.venues.len();
        match self {
            Self::Asset(id, asset) => require(
                council.assets.get(id.index()).is_some_and(|it| it.asset() == asset),
                "the genesis has an asset that is not as the council left it",
            ),
            Self::Suspended { venue, key, honours_pledges } => {
                require(venue.index() < venues, "a suspended venue is not in the genesis")?;
                require(
                    council.charter.threshold > 0,
                    "a venue is suspended, and this chain has no council to resume it",
                )?;
                require(
                    !honours_pledges || council.charter.rules().spares_pledgees(),
                    "a suspended venue's pledgees keep their rights, which needs protocol 12",
                )?;
                let pledgees = if honours_pledges { Pledgees::Keep } else { Pledgees::Block };
                council.suspend_accounts(Suspension { venue, pledgees });
                if let Some(key) = key.filter(|key| is_held(key, council)) {
                    require(
                        council.charter.venue_key(venue) == Some(&key),
                        "a suspended venue's key has another venue's number",
                    )?;
                    council.suspended_keys = council.suspended_keys.iter().chain([venue]).collect();
                }
                require(
                    council.suspended_keys.iter().count() < venues,
                    "every venue's key is suspended",
                )
            }
            Self::Held(hold) => {
                let is_next = council.holds.last().is_none_or(|it| it.venue < hold.venue);
                council.holds.push(hold);
                require(
                    is_next && hold.venue.index() < venues && council.charter.rules().has_holds(),
                    "holds are of venues, come in order, and need protocol 12",
                )
            }
            Self::Halted(id, since) => {
                require(council.charter.rules().empowers_issuers(), "a halt needs protocol 12")?;
                let asset = council.assets.get_mut(id.index());
                asset.ok_or("a halted asset is not in the genesis")?.halted_since = Some(since);
                Ok(())
            }
            Self::MayList(lister) => {
                require(
                    lister.venue.index() < venues,
                    "a venue that may list is not in the genesis",
                )?;
                council.allow_listing(lister)
            }
            Self::Numbered(venue, key) => require(
                council.charter.venue_of(&key).is_none_or(|now| now == venue),
                "a venue's key has another number than it had, and would get another's accounts; \
                 give the venues' contributions in their old order",
            ),
            Self::Removed(_, key) => require(
                council.charter.members().all(|it| it.key != key),
                "the genesis has a removed venue's key, or a replaced one; give that number another",
            ),
            Self::Retired(key) => require(
                council.charter.members().all(|it| it.key != key),
                "the genesis has a validator's, councillor's or auditor's key that the old chain had \
                 retired; that member needs a new one",
            ),
            Self::Administered(new) => {
                let is_next = council.administrations.last().is_none_or(|it| it.venue < new.venue);
                council.administrations.push(new);
                require(
                    is_next && council.suspended.contains(new.venue) && new.by.index() < venues,
                    "administrators are venues, and come in order after their venues' suspensions",
                )
            }
        }
    }
}

fn is_held(key: &PublicKey, council: &CouncilState) -> bool {
    council.charter.venues.iter().any(|it| it.key == *key)
}
