//! `issue` and `redeem`: the only transactions that change how much there is of an asset.
//!
//! Invariant: an asset's `outstanding` is the sum of its balances, and is below 2^63. So no credit
//! can overflow, and none needs a read.

use std::sync::Arc;

use tidewater_types::{
    AccountId, Failure, Outcome, Shortfall, Shortfalls, Signers, Transaction, TransactionRef,
};

use super::standing::Bar;
use super::{Directory, require};
use crate::State;

/// Carries out `transaction` if it is an `issue` or a `redeem`, and else returns `None`.
#[inline]
pub(crate) fn change_supply(
    state: &mut State,
    signers: &Signers,
    transaction: TransactionRef,
) -> Option<Outcome> {
    let ruling = match transaction {
        Transaction::Issue { account, amount } => add(state, signers, account, amount),
        Transaction::Redeem { account, amount } => add(state, signers, account, -amount),
        _ => return None,
    };
    Some(ruling.map_or_else(Outcome::Failed, |()| Outcome::Ok))
}

#[inline(never)]
fn add(state: &mut State, signers: &Signers, id: AccountId, delta: i64) -> Result<(), Failure> {
    let State { profiles, balances, council, .. } = state;
    let council = council.as_mut().ok_or(Failure::NotAuthorised(id))?;
    let (profile, standing) = ((&*profiles).account(id)?, Directory::standing(&&*profiles));
    let asset = &council.state.assets[profile.asset.index()];
    require(asset.issuer == Some(signers.venue), Failure::NotAuthorised(id))?;
    // A halt binds the holders, and an asset that has matured is redeemed under one.
    let bar = standing.bar(profile, signers, delta).filter(|&bar| bar != Bar::Halted);
    bar.map_or(Ok(()), |bar| Err(bar.failure(id)))?;

    // An issue moves no meter, or an issuer could give itself room on any account.
    let meter = standing.meter(profile, signers, delta).filter(|_| delta < 0);
    let covers = |number| balances.get(number).checked_add_signed(delta).is_some();
    let outstanding =
        (asset.outstanding as i64).checked_add(delta).ok_or(Failure::OverLimit(id))?;
    require(meter.is_none_or(covers), Failure::OverLimit(id))?;
    if !covers(id) {
        let short = Shortfall { account: id, shortfall: delta.unsigned_abs() - balances.get(id) };
        return Err(Failure::Short(Shortfalls::new(vec![short]).expect("one is short")));
    }
    require(delta < 0 || !standing.declines(profile, signers), Failure::Declined)?;

    [id].into_iter().chain(meter).for_each(|number| _ = balances.add(number, delta));
    let asset = &mut Arc::make_mut(&mut council.state).assets[profile.asset.index()];
    asset.outstanding = outstanding.try_into().expect("no balance is more than is outstanding");
    (council.digest, state.summary) = (None, None);
    Ok(())
}
