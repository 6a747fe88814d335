//! The transactions that change profiles: `open`, `mandate`, `funder`, `cap`, `restrict`, `freeze`
//! and `unfreeze`.
//!
//! Invariant: none of them can reach a balance, so an executor may carry them all out first.

use std::sync::Arc;

use tidewater_types::protocol::holding::NO_END_MS;
use tidewater_types::state::{Capped, Meter, Metering, PledgeState, Profile, Restriction};
use tidewater_types::{AccountId, AssetId, Failure, Outcome, Transaction, TransactionRef, VenueId};

use super::{Directory, require};
use crate::venues::Venues;
use crate::{Profiles, State};

/// Carries out `transaction` for the batch's own venue if it is an amendment, and else returns
/// `None`. Cosigners lend it no right.
#[inline]
pub fn amend(state: &mut State, signer: VenueId, transaction: TransactionRef) -> Option<Outcome> {
    if !transaction.is_amendment() {
        return None;
    }
    let assets = state.asset_count();
    let usual = state.opening.open_quota;
    let open_quota = state.council().map_or(usual, |it| it.charter.quota(signer, usual));
    let State { profiles, venues, .. } = state;
    let before = profiles.count();
    let result = Register { profiles, venues, assets, open_quota }.amend(signer, transaction);
    state.balances.extend((state.profiles.count() - before) as usize, 0);
    state.summary = None;
    Some(result.unwrap_or_else(Outcome::Failed))
}

/// All of the state that an amendment may read or change.
struct Register<'a> {
    profiles: &'a mut Profiles,
    venues: &'a mut Venues,
    assets: usize,
    open_quota: u64,
}

type Ruling = Result<Outcome, Failure>;

impl Register<'_> {
    fn amend(&mut self, signer: VenueId, transaction: TransactionRef) -> Ruling {
        match transaction {
            Transaction::Open { asset } => self.open(signer, asset),
            Transaction::Mandate { account, venue, allow } => {
                self.mandate(signer, account, venue, allow)
            }
            Transaction::Funder { account, from } => self.funder(signer, account, from),
            Transaction::Cap { account, venue } => self.cap(signer, account, venue),
            Transaction::Restrict { account, to } => self.restrict(signer, account, to),
            Transaction::Freeze { account } => self.freeze(signer, account, true),
            Transaction::Unfreeze { account } => self.freeze(signer, account, false),
            Transaction::Settle(_)
            | Transaction::Halt { .. }
            | Transaction::Resume { .. }
            | Transaction::List(())
            | Transaction::Sweep { .. }
            | Transaction::Room(_)
            | Transaction::Net(_)
            | Transaction::Issue { .. }
            | Transaction::Redeem { .. }
            | Transaction::Decree(())
            | Transaction::Reopen {}
            | Transaction::Noop {} => unreachable!("it is an amendment"),
        }
    }

    fn open(&mut self, signer: VenueId, asset: AssetId) -> Ruling {
        require(asset.index() < self.assets, Failure::UnknownAsset)?;
        self.take_number(&Profile::new(asset, signer)).map(Outcome::Opened)
    }

    fn mandate(&mut self, signer: VenueId, id: AccountId, venue: VenueId, allow: bool) -> Ruling {
        let profile = self.account(id)?;
        require(self.venues.get(venue).is_some(), Failure::UnknownVenue)?;
        require(profile.venue == signer, Failure::NotAuthorised(id))?;
        let amended = Profile { mandates: profile.mandates.with(venue, allow), ..profile.clone() };
        self.profiles.set(id, amended);
        Ok(Outcome::Ok)
    }

    fn funder(&mut self, signer: VenueId, id: AccountId, funder: Option<AccountId>) -> Ruling {
        let profile = self.account(id)?;
        if let Some(funder) = funder {
            require(self.account(funder)?.asset == profile.asset, Failure::AssetMismatch)?;
        }
        require(profile.venue == signer, Failure::NotAuthorised(id))?;
        let amended = Profile { funder, ..profile.clone() };
        self.profiles.set(id, amended);
        Ok(Outcome::Ok)
    }

    fn cap(&mut self, signer: VenueId, id: AccountId, venue: VenueId) -> Ruling {
        let profile = self.account(id)?.clone();
        require(self.venues.get(venue).is_some(), Failure::UnknownVenue)?;
        require(profile.venue == signer && venue != signer, Failure::NotAuthorised(id))?;
        if let Some(meter) = profile.meter(venue) {
            return Ok(Outcome::Metered(meter));
        }
        let metering = Some(Arc::new(Metering::MeterOf(Capped { account: id, venue })));
        let meter =
            self.take_number(&Profile { metering, ..Profile::new(profile.asset, signer) })?;
        self.profiles.set(id, profile.with_meter(Meter { venue, meter }));
        Ok(Outcome::Metered(meter))
    }

    fn restrict(&mut self, signer: VenueId, id: AccountId, restriction: Restriction) -> Ruling {
        let profile = self.account(id)?;
        let is_known = restriction.pledge().is_none_or(|new| self.venues.get(new.venue).is_some());
        require(is_known, Failure::UnknownVenue)?;
        let standing = Profiles::standing(self.profiles);
        let is_controller = standing.controller(profile) == signer;
        let is_allowed = match (standing.pledge_state(profile).binding(), restriction) {
            (None, _) | (_, Restriction::None) => is_controller,
            // The keeper gives way. If it could name an end, it would name the next moment.
            (Some(old), Restriction::Pledged(new)) if old.disputed => {
                standing.acting_keeper(profile) == signer && { new.venue } == { old.venue } && {
                    new.until
                }
                .0
                    >= NO_END_MS
            }
            // A pledgee may only release: it must not extend its pledge, or close the account.
            (Some(_), _) => false,
        };
        require(is_allowed, Failure::NotAuthorised(id))?;
        let is_void =
            standing.rules.refuses_void_pledges() && standing.stops.voids_pledges_of(profile.venue);
        let is_barred =
            restriction.pledge().is_some() && (is_void || standing.is_shut_out(signer, profile));
        require(!is_barred, Failure::Suspended(id))?;
        // A new pledge would promise what its pledgee cannot take, and could not lapse.
        let is_new =
            restriction.pledge().is_some() && standing.pledge_state(profile).binding().is_none();
        if let Some(bar) = standing.issuers_bar(profile).filter(|_| is_new) {
            return Err(bar.failure(id));
        }
        // As when `until` is in seconds. An `ok` would tell the pledgee that it has collateral.
        let has_lapsed = restriction.pledge().is_some_and(|new| new.has_lapsed_at(standing.now));
        require(!(has_lapsed && standing.rules.lapses_are_final()), Failure::PledgeLapsed(id))?;
        let amended = Profile { restriction, ..profile.clone() };
        self.profiles.set(id, amended);
        Ok(Outcome::Ok)
    }

    /// Its outcome depends only on the account's asset, so the issuer learns nothing of the holder.
    fn freeze(&mut self, signer: VenueId, id: AccountId, frozen: bool) -> Ruling {
        let (profile, standing) = (self.account(id)?, Profiles::standing(self.profiles));
        require(standing.stops.issuer(profile.asset) == Some(signer), Failure::NotAuthorised(id))?;
        if profile.frozen != frozen {
            let restriction = match standing.pledge_state(profile) {
                // No pledge lapses under a freeze, so one that has must not come back.
                PledgeState::Lapsed(_) => Restriction::None,
                PledgeState::InForce(pledge) | PledgeState::Void(pledge) if !frozen => {
                    Restriction::Pledged(pledge.after_freeze(standing.now))
                }
                _ => profile.restriction,
            };
            let amended = Profile { frozen, restriction, ..profile.clone() };
            self.profiles.set(id, amended);
        }
        Ok(Outcome::Ok)
    }

    /// The profile of an account that exists and is not a meter.
    fn account(&self, id: AccountId) -> Result<&Profile, Failure> {
        (&*self.profiles).account(id)
    }

    /// Gives the next account number to `profile`, out of its keeper's quota.
    fn take_number(&mut self, profile: &Profile) -> Result<AccountId, Failure> {
        let keeper = self.venues.get_mut(profile.venue).ok_or(Failure::UnknownVenue)?;
        require(keeper.opened < self.open_quota, Failure::QuotaExceeded)?;
        keeper.opened += 1;
        let number = AccountId(self.profiles.count());
        self.profiles.extend(1, profile);
        Ok(number)
    }
}
