//! `settle`: postings that sum to zero, within every right, restriction and cap, and the draws on
//! funders that cover their shortfalls.
//!
//! Invariant: every balance that it may ask about has been named by the time that any answer
//! decides what it does next.

use tidewater_types::state::{Profile, Restriction};
use tidewater_types::{AccountId, Draw, Failure, Outcome, Posting, Signers};

use super::transfer::{actors_meter, has_room};
use super::{Directory, View, require};
use crate::tally::Tally;

#[inline]
pub(super) fn settle<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<Outcome, Failure> {
    let directory = view.directory();
    let (mut plain, mut covered) = (true, true);
    // Postings usually come in groups of one asset that each sum to zero, and then no table is
    // needed.
    let (mut grouped, mut group_asset, mut group_sum) = (true, None, 0i128);
    for &Posting { account, delta } in postings {
        let profile = directory.profile(account).ok_or(Failure::UnknownAccount(account))?;
        // One test for all that is rare, since every posting passes here.
        if profile.metering.is_some() | (profile.restriction != Restriction::None) {
            directory.account(account)?;
            plain = false;
        }
        grouped &= (group_sum == 0) | (group_asset == Some(profile.asset));
        group_asset = Some(profile.asset);
        group_sum += i128::from(delta);
        if delta < 0 {
            // Whatever else may allow or forbid it is left to `check_rights_and_limits`.
            plain &= profile.may_be_debited_by(signers.venue);
            covered &= view.holds(account, delta.unsigned_abs());
            if profile.funder.is_some() {
                name_credit_line(view, profile);
            }
        }
    }
    let balanced = group_sum == 0 && (grouped || each_asset_balances(directory, postings)?);
    require(balanced, Failure::Unbalanced)?;
    if !plain || !directory.suspended().is_empty() && debits_a_suspended_venue(directory, postings)
    {
        check_rights_and_limits(view, signers, postings)?;
    }
    if covered { Ok(Outcome::Ok) } else { cover_shortfalls(view, signers, postings) }
}

#[inline(never)]
fn name_credit_line<'a>(view: &mut impl View<'a>, debited: &Profile) {
    if let Some(CreditLine { funder, meter }) = credit_line(view.directory(), debited) {
        view.may_ask(funder);
        meter.into_iter().for_each(|meter| view.may_ask(meter));
    }
}

/// A pass of its own: asked of each debit in the first, it cost every transaction 22 instructions.
#[inline(never)]
fn debits_a_suspended_venue<'a>(directory: impl Directory<'a>, postings: &[Posting]) -> bool {
    let debits = postings.iter().filter(|posting| posting.delta < 0);
    let mut debited = debits.filter_map(|posting| directory.profile(posting.account));
    debited.any(|profile| directory.check_keeper(profile).is_err())
}

#[inline(never)]
fn each_asset_balances<'a>(
    directory: impl Directory<'a>,
    postings: &[Posting],
) -> Result<bool, Failure> {
    let mut sums = Tally::default();
    for posting in postings {
        *sums.sum(directory.account(posting.account)?.asset.0.into()) += i128::from(posting.delta);
    }
    Ok(sums.all_zero())
}

/// Actors, then suspensions, then restrictions, and then caps.
#[inline(never)]
fn check_rights_and_limits<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<(), Failure> {
    let (mut suspended, mut restricted, mut over_limit) = (None, None, None);
    for &Posting { account, delta } in postings {
        let profile = view.directory().account(account)?;
        require(delta > 0 || profile.actor(signers).is_some(), Failure::NotAuthorised(account))?;
        if delta < 0 {
            suspended = suspended.or(view.directory().check_keeper(profile).err());
        }
        let restriction = profile.restriction;
        if !restriction.allows_credits() || delta < 0 && !restriction.allows_debits() {
            restricted.get_or_insert(Failure::Restricted(account));
        }
        // It goes on past the first that is over: with other balances, it would ask about the rest.
        let meter = actors_meter(profile, signers, delta);
        if meter.is_some_and(|meter| !has_room(view, meter, delta)) {
            over_limit.get_or_insert(Failure::OverLimit(account));
        }
    }
    suspended.or(restricted).or(over_limit).map_or(Ok(()), Err)
}

/// What a draw for one account takes from.
pub(super) struct CreditLine {
    pub funder: AccountId,
    /// The meter that the account's keeper has on the funder.
    pub meter: Option<AccountId>,
}

/// The funder of an account, if it has one that is not restricted and that its keeper may debit.
/// Who signs makes no difference: a cosigner's right would let any venue name it as a funder.
#[inline(always)]
pub(super) fn credit_line<'a>(
    directory: impl Directory<'a>,
    short: &Profile,
) -> Option<CreditLine> {
    let funder = short.funder?;
    let profile = directory.profile(funder)?;
    let usable = profile.may_be_debited_by(short.venue) && profile.restriction.allows_debits();
    usable.then(|| CreditLine { funder, meter: profile.meter(short.venue) })
}

/// A draw never overdraws a funder, so the short accounts are exactly those short of their own
/// debit.
#[inline(never)]
fn cover_shortfalls<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<Outcome, Failure> {
    // Each tentative balance and room, less the real one.
    let mut moved = None;
    let (directory, mut draws) = (view.directory(), Vec::new());
    for &Posting { account, delta } in postings {
        if delta > 0 || view.holds(account, delta.unsigned_abs()) {
            continue;
        }
        let short = Failure::InsufficientFunds(account);
        let CreditLine { funder, meter } =
            credit_line(directory, directory.account(account)?).ok_or(short)?;
        directory.check_keeper(directory.account(funder)?)?;
        let amount = delta.unsigned_abs().saturating_sub(view.balance(account));
        let moved = moved.get_or_insert_with(|| tally_postings(directory, signers, postings));
        *moved.sum(account.0) += i128::from(amount);
        for source in [funder].into_iter().chain(meter) {
            let taken = moved.sum(source.0);
            *taken -= i128::from(amount);
            let needed = u64::try_from((-*taken).max(0)).unwrap_or(u64::MAX);
            require(view.holds(source, needed), short)?;
        }
        draws.push(Draw { account, funder, amount });
    }
    Ok(Outcome::Drew(draws))
}

/// What the postings add to each account and meter.
fn tally_postings<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Tally {
    let mut tally = Tally::default();
    for &Posting { account, delta } in postings {
        let meter = directory.profile(account).and_then(|of| actors_meter(of, signers, delta));
        [account].into_iter().chain(meter).for_each(|moved| *tally.sum(moved.0) = delta.into());
    }
    tally
}
