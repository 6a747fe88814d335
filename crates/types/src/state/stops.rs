//! What stops an account for a while: a hold, its asset's halt, or its issuer's freeze.
//!
//! Invariant: no pledge lapses while its pledgee is kept from the collateral by one of these, and
//! each lasts for some time afterwards.

use std::sync::Arc;

use super::{CouncilState, Hold, Pledge};
use crate::protocol::holding::MOST_GRACE_MS;
use crate::{Account, AssetId, Timestamp, VenueId};

/// The holds, the halts and the issuers of one [`CouncilState`]. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stops {
    /// In rising order of venue.
    holds: Vec<Hold>,
    /// Each asset's issuer, and since when it is halted.
    assets: Arc<[(Option<VenueId>, Option<Timestamp>)]>,
    latest_halt: Option<Timestamp>,
}

impl Stops {
    /// Those of `council`.
    pub fn of(council: &CouncilState) -> Self {
        let assets = council.assets.iter().map(|it| (it.issuer, it.halted_since)).collect();
        let latest_halt = council.halts().map(|(_, since)| since).max();
        Self { holds: council.holds.clone(), assets, latest_halt }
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

    /// Whether `account` records a pledge that has run out.
    pub fn has_lapsed(&self, account: &Account, now: Timestamp) -> bool {
        let time = |pledge| self.pledge_time(account.venue, account.asset, pledge, now);
        !account.frozen && account.restriction.pledge().is_some_and(|it| it.has_lapsed_at(time(it)))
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

    /// The same after a freeze. No account records when that began, so it counts as a long one.
    pub fn after_freeze(self, now: Timestamp) -> Self {
        let until = now + MOST_GRACE_MS;
        if self.has_lapsed_at(until) { Self { until, ..self } } else { self }
    }
}
