//! What stops an account for a while: a hold, its asset's halt, or its issuer's freeze.
//!
//! Invariant: no pledge lapses while its pledgee is kept from the collateral by one of these, and
//! each lasts for some time afterwards.

use std::sync::Arc;

use super::{CouncilState, Hold, Pledge, Profile, Restriction, VenueSet};
use crate::protocol::holding::MOST_GRACE_MS;
use crate::{Account, AssetId, Timestamp, VenueId};

/// What an account's recorded pledge is worth at one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PledgeState {
    /// The account records none.
    Unpledged,
    /// Only its pledgee controls the account.
    InForce(Pledge),
    /// A restart has lost the heights in which it may have lapsed, so nobody can debit the account.
    Disputed(Pledge),
    /// It counts as none while its keeper has an administrator with `void_pledges`.
    Void(Pledge),
    /// It has run out, and counts as none for good.
    Lapsed(Pledge),
}

impl PledgeState {
    /// The pledge, if it keeps the account from its keeper.
    #[inline]
    pub fn binding(self) -> Option<Pledge> {
        match self {
            Self::InForce(pledge) | Self::Disputed(pledge) => Some(pledge),
            Self::Unpledged | Self::Void(_) | Self::Lapsed(_) => None,
        }
    }
}

/// The parts of an [`Account`] or a [`Profile`] on which its pledge depends.
#[derive(Clone, Copy, Debug)]
pub struct Collateral {
    keeper: VenueId,
    asset: AssetId,
    frozen: bool,
    restriction: Restriction,
}

impl From<&Profile> for Collateral {
    #[inline]
    fn from(&Profile { venue, asset, frozen, restriction, .. }: &Profile) -> Self {
        Self { keeper: venue, asset, frozen, restriction }
    }
}

impl From<&Account> for Collateral {
    fn from(&Account { venue, asset, frozen, restriction, .. }: &Account) -> Self {
        Self { keeper: venue, asset, frozen, restriction }
    }
}

/// The holds, halts, issuers and voided pledges of one [`CouncilState`]. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stops {
    /// In rising order of venue.
    holds: Vec<Hold>,
    /// Each asset's issuer, and since when it is halted.
    assets: Arc<[(Option<VenueId>, Option<Timestamp>)]>,
    latest_halt: Option<Timestamp>,
    /// The keepers whose pledges are void.
    voided: VenueSet,
}

impl Stops {
    /// Those of `council`.
    pub fn of(council: &CouncilState) -> Self {
        let assets = council.assets.iter().map(|it| (it.issuer, it.halted_since)).collect();
        let latest_halt = council.halts().map(|(_, since)| since).max();
        let voiding = council.administrations.iter().filter(|it| it.void_pledges);
        let voided = voiding.map(|it| it.venue).collect();
        Self { holds: council.holds.clone(), assets, latest_halt, voided }
    }

    /// The issuer of `asset`, if that exists and has one.
    #[inline]
    pub fn issuer(&self, asset: AssetId) -> Option<VenueId> {
        self.assets.get(asset.index())?.0
    }

    /// Since when `asset` is halted, if it is.
    #[inline]
    pub fn halted_since(&self, asset: AssetId) -> Option<Timestamp> {
        self.assets.get(asset.index())?.1
    }

    /// Whether any halt has a time after `now`, as a setback may leave it.
    pub fn has_halt_after(&self, now: Timestamp) -> bool {
        self.latest_halt > Some(now)
    }

    /// Whether any venue is held.
    #[inline]
    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty()
    }

    /// The holds on an account of this keeper and asset. The issuer's counts too, since a restart
    /// may have lost a halt or a freeze that only the issuer knows of.
    pub fn holds_on(&self, keeper: VenueId, asset: AssetId) -> impl Iterator<Item = Hold> {
        let issuer = self.issuer(asset).filter(|&issuer| issuer != keeper);
        [keeper].into_iter().chain(issuer).filter_map(|venue| Hold::on(venue, &self.holds))
    }

    /// The time by which `pledge` of such an account is judged, at a height with the timestamp
    /// `now`. A frozen account's is not judged at all.
    pub fn pledge_time(
        &self,
        keeper: VenueId,
        asset: AssetId,
        pledge: Pledge,
        now: Timestamp,
    ) -> Timestamp {
        let holds = self.holds_on(keeper, asset).chain(Hold::on(pledge.venue, &self.holds));
        holds
            .filter_map(|hold| hold.since)
            .chain(self.halted_since(asset))
            .fold(now, Timestamp::min)
    }

    /// Whether every pledge of an account that `keeper` keeps is void.
    #[inline]
    pub fn voids_pledges_of(&self, keeper: VenueId) -> bool {
        self.voided.contains(keeper)
    }

    /// The state of an account's pledge at a height with the timestamp `now`. Nothing else judges
    /// that.
    #[inline]
    pub fn pledge_state(&self, account: impl Into<Collateral>, now: Timestamp) -> PledgeState {
        let Collateral { keeper, asset, frozen, restriction } = account.into();
        let Some(pledge) = restriction.pledge() else { return PledgeState::Unpledged };
        // No stop makes a pledge end sooner, and most are judged before their ends.
        let is_past = pledge.has_lapsed_at(now) && !frozen;
        if is_past && pledge.has_lapsed_at(self.pledge_time(keeper, asset, pledge, now)) {
            PledgeState::Lapsed(pledge)
        } else if self.voids_pledges_of(keeper) {
            PledgeState::Void(pledge)
        } else if pledge.disputed {
            PledgeState::Disputed(pledge)
        } else {
            PledgeState::InForce(pledge)
        }
    }

    /// Whether `next` has the same holds.
    pub fn has_holds_of(&self, next: &Self) -> bool {
        self.holds == next.holds
    }

    /// If it has, only these assets' pledge times can differ under it, at the height that brought it in.
    pub fn assets_changed_by(&self, next: &Self) -> impl Iterator<Item = AssetId> {
        let assets = self.assets.iter().zip(next.assets.iter()).enumerate();
        let changed = assets.filter(|(_, (old, new))| {
            old.1.is_some() && old.1 != new.1 || self.has_holds() && old.0 != new.0
        });
        changed.map(|(asset, _)| AssetId(asset as u16))
    }
}

impl Pledge {
    /// What it becomes when a stop that began at `since` ends `now`.
    ///
    /// Another chooses that moment, perhaps a night or a holiday. So the pledgee gets as long again
    /// as it had to wait, up to a day.
    pub fn after_stop(self, since: Timestamp, now: Timestamp) -> Self {
        let until = now + now.since(since).min(MOST_GRACE_MS);
        let is_extended = !self.has_lapsed_at(since) && self.has_lapsed_at(until);
        if is_extended { Self { until, ..self } } else { self }
    }

    /// The same after a halt, from protocol 13. An issuer could cut a long halt into short ones,
    /// so each counts as a long one.
    pub fn after_halt(self, since: Timestamp, now: Timestamp) -> Self {
        if self.has_lapsed_at(since) { self } else { self.after_freeze(now) }
    }

    /// The same after a freeze. No account records when that began, so it counts as a long one.
    pub fn after_freeze(self, now: Timestamp) -> Self {
        let until = now + MOST_GRACE_MS;
        if self.has_lapsed_at(until) { Self { until, ..self } } else { self }
    }
}
