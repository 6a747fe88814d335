//! `settle` and `sweep`: the transactions that move balances.
//!
//! Deciding one writes nothing: what moves follows from the transaction and its outcome. And it
//! asks for an exact balance only when the outcome shows that balance, so that an optimistic
//! executor is wrong as rarely as it can be.

use tidewater_types::state::Profile;
use tidewater_types::{
    AccountId, Draw, Failure, Outcome, Posting, Transaction, TransactionRef, VenueId,
};

use crate::tally::Tally;

/// The accounts as they are just before one transaction. Only those that exist are asked about.
pub trait View<'a> {
    /// The profile of `account`, if it exists.
    fn profile(&mut self, account: AccountId) -> Option<&'a Profile>;

    /// The exact balance of `account`.
    fn balance(&mut self, account: AccountId) -> u64;

    /// Whether `account` holds at least `amount`. A `settle` whose outcome is a plain `Ok` has
    /// asked this of each debit once, and has asked nothing else about a balance.
    #[inline]
    fn holds(&mut self, account: AccountId, amount: u64) -> bool {
        self.balance(account) >= amount
    }

    /// Names a funder that would be asked about if balances were different. Whatever the balances,
    /// a transaction asks about or names the same accounts.
    #[inline]
    fn may_ask(&mut self, _funder: AccountId) {}
}

/// The outcome of a transfer or a `noop`. An amendment is for [`super::amend`].
#[inline]
pub fn decide<'a>(
    view: &mut impl View<'a>,
    signer: VenueId,
    transaction: TransactionRef,
) -> Outcome {
    match transaction {
        Transaction::Settle(postings) => settle(view, signer, postings),
        Transaction::Sweep { from, to, keep } => sweep(view, signer, from, to, keep as u64),
        _ => Outcome::Ok,
    }
}

/// Calls `add` with every change to a balance that `transaction` makes when it has `outcome`.
/// Balances are in range only once all are added, so they are to be added modulo 2^64.
#[inline]
pub fn for_each_movement(
    transaction: TransactionRef,
    outcome: &Outcome,
    mut add: impl FnMut(AccountId, i64),
) {
    match (transaction, outcome) {
        (Transaction::Settle(postings), Outcome::Ok) => {
            postings.iter().for_each(|posting| add(posting.account, posting.delta));
        }
        (Transaction::Settle(postings), Outcome::Drew(draws)) => {
            postings.iter().for_each(|posting| add(posting.account, posting.delta));
            for draw in draws {
                add(draw.funder, (draw.amount as i64).wrapping_neg());
                add(draw.account, draw.amount as i64);
            }
        }
        (Transaction::Sweep { from, to, .. }, &Outcome::Swept(amount @ 1..)) => {
            add(from, (amount as i64).wrapping_neg());
            add(to, amount as i64);
        }
        _ => {}
    }
}

#[inline]
fn settle<'a>(view: &mut impl View<'a>, signer: VenueId, postings: &[Posting]) -> Outcome {
    let (mut authorised, mut covered) = (true, true);
    // Postings usually come in groups of one asset that each sum to zero, and then no table is
    // needed.
    let (mut grouped, mut group_asset, mut group_sum) = (true, None, 0i128);
    for posting in postings {
        let Some(profile) = view.profile(posting.account) else {
            return Outcome::Failed(Failure::UnknownAccount);
        };
        grouped &= (group_sum == 0) | (group_asset == Some(profile.asset));
        group_asset = Some(profile.asset);
        group_sum += i128::from(posting.delta);
        if posting.delta < 0 {
            authorised &= profile.may_be_debited_by(signer);
            covered &= view.holds(posting.account, posting.delta.unsigned_abs());
            if let Some(funder) = profile.funder {
                view.may_ask(funder);
            }
        }
    }
    if group_sum != 0 || !(grouped || each_asset_balances(view, postings)) {
        Outcome::Failed(Failure::Unbalanced)
    } else if !authorised {
        Outcome::Failed(Failure::NotAuthorised)
    } else if covered {
        Outcome::Ok
    } else {
        cover_shortfalls(view, postings)
    }
}

fn each_asset_balances<'a>(view: &mut impl View<'a>, postings: &[Posting]) -> bool {
    let mut sums = Tally::default();
    for posting in postings {
        if let Some(profile) = view.profile(posting.account) {
            *sums.sum(profile.asset.0.into()) += i128::from(posting.delta);
        }
    }
    sums.all_zero()
}

/// A draw never overdraws a funder, so the short accounts are exactly those short of their own
/// debit.
fn cover_shortfalls<'a>(view: &mut impl View<'a>, postings: &[Posting]) -> Outcome {
    // Each account's tentative balance, less its real one.
    let mut moved = None;
    let mut draws = Vec::new();
    for &Posting { account, delta } in postings {
        if delta > 0 || view.holds(account, delta.unsigned_abs()) {
            continue;
        }
        let short = Outcome::Failed(Failure::InsufficientFunds(account));
        let Some(funder) = usable_funder(view, account) else { return short };
        let amount = delta.unsigned_abs().saturating_sub(view.balance(account));
        let moved = moved.get_or_insert_with(|| tally_by_account(postings));
        *moved.sum(account.0) += i128::from(amount);
        let from_funder = moved.sum(funder.0);
        *from_funder -= i128::from(amount);
        let needed = u64::try_from((-*from_funder).max(0)).unwrap_or(u64::MAX);
        if !view.holds(funder, needed) {
            return short;
        }
        draws.push(Draw { account, funder, amount });
    }
    Outcome::Drew(draws)
}

fn tally_by_account(postings: &[Posting]) -> Tally {
    let mut tally = Tally::default();
    postings.iter().for_each(|posting| *tally.sum(posting.account.0) = posting.delta.into());
    tally
}

/// The funder of `account`, if it has one that its keeper may debit.
fn usable_funder<'a>(view: &mut impl View<'a>, account: AccountId) -> Option<AccountId> {
    let profile = view.profile(account)?;
    let funder = profile.funder?;
    view.profile(funder)?.may_be_debited_by(profile.venue).then_some(funder)
}

fn sweep<'a>(
    view: &mut impl View<'a>,
    signer: VenueId,
    from: AccountId,
    to: AccountId,
    keep: u64,
) -> Outcome {
    let (Some(source), Some(target)) = (view.profile(from), view.profile(to)) else {
        return Outcome::Failed(Failure::UnknownAccount);
    };
    if source.asset != target.asset {
        Outcome::Failed(Failure::AssetMismatch)
    } else if !source.may_be_debited_by(signer) {
        Outcome::Failed(Failure::NotAuthorised)
    } else if view.holds(from, keep + 1) {
        Outcome::Swept(view.balance(from).saturating_sub(keep))
    } else {
        Outcome::Swept(0)
    }
}
