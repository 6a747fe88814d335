//! `open`, `mandate` and `funder`: the transactions that change profiles.

use tidewater_types::state::{Profile, VenueSet};
use tidewater_types::{AccountId, AssetId, Failure, Outcome, Transaction, TransactionRef, VenueId};

use crate::State;

/// Carries out `transaction` if it is an amendment, and else returns `None`.
#[inline]
pub fn amend(state: &mut State, signer: VenueId, transaction: TransactionRef) -> Option<Outcome> {
    let result = match transaction {
        Transaction::Open { asset } => open(state, signer, asset),
        Transaction::Mandate { account, venue, allow } => {
            mandate(state, signer, account, venue, allow)
        }
        Transaction::Funder { account, from } => funder(state, signer, account, from),
        Transaction::Settle(_) | Transaction::Sweep { .. } | Transaction::Noop {} => return None,
    };
    state.summary = None;
    Some(result.unwrap_or_else(Outcome::Failed))
}

fn open(state: &mut State, signer: VenueId, asset: AssetId) -> Result<Outcome, Failure> {
    require(asset.index() < state.opening.assets, Failure::UnknownAsset)?;
    let venue = state.venues.get_mut(signer).ok_or(Failure::UnknownVenue)?;
    require(venue.opened < state.opening.open_quota, Failure::QuotaExceeded)?;
    venue.opened += 1;
    let account = AccountId(state.account_count());
    let profile = Profile { asset, venue: signer, funder: None, mandates: VenueSet::default() };
    state.profiles.extend(1, &profile);
    state.balances.extend(1, 0);
    Ok(Outcome::Opened(account))
}

fn mandate(
    state: &mut State,
    signer: VenueId,
    account: AccountId,
    venue: VenueId,
    allow: bool,
) -> Result<Outcome, Failure> {
    let profile = state.profiles.get(account).ok_or(Failure::UnknownAccount)?;
    require(venue.index() < state.opening.venues, Failure::UnknownVenue)?;
    require(profile.venue == signer, Failure::NotAuthorised)?;
    let amended = Profile { mandates: profile.mandates.with(venue, allow), ..*profile };
    state.profiles.set(account, amended);
    Ok(Outcome::Ok)
}

fn funder(
    state: &mut State,
    signer: VenueId,
    account: AccountId,
    funder: Option<AccountId>,
) -> Result<Outcome, Failure> {
    let profile = state.profiles.get(account).ok_or(Failure::UnknownAccount)?;
    if let Some(funder) = funder {
        let funder = state.profiles.get(funder).ok_or(Failure::UnknownAccount)?;
        require(funder.asset == profile.asset, Failure::AssetMismatch)?;
    }
    require(profile.venue == signer, Failure::NotAuthorised)?;
    let amended = Profile { funder, ..profile.clone() };
    state.profiles.set(account, amended);
    Ok(Outcome::Ok)
}

fn require(holds: bool, otherwise: Failure) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(otherwise) }
}
