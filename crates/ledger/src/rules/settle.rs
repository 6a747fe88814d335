//! `settle`: postings that sum to zero, within every right, restriction and cap, and the draws on
//! funders that cover their shortfalls.
//!
//! Invariant: every balance that it may ask about has been named by the time that any answer
//! decides what it does next.

use tidewater_types::state::{Profile, Restriction};
use tidewater_types::{AccountId, Draw, Failure, Outcome, Posting, Shortfall, Shortfalls, Signers};

use super::movement::meter_spent_by;
use super::standing::Bar;
use super::transfer::has_room;
use super::{Directory, Standing, View, require};
use crate::tally::Tally;

#[inline]
pub(super) fn settle<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<Outcome, Failure> {
    let directory = view.directory();
    let (mut plain, mut covered) = (!directory.standing().has_suspensions(), true);
    // Postings usually come in groups of one asset that each sum to zero, and then no table is
    // needed.
    let (mut grouped, mut group_asset, mut group_sum) = (true, None, 0i128);
    for &Posting { account, delta } in postings {
        let profile = directory.profile(account).ok_or(Failure::UnknownAccount(account))?;
        // One test for all that is rare, since every posting passes here.
        if profile.metering.is_some() | !matches!(profile.restriction, Restriction::None) {
            directory.account(account)?;
            plain = false;
        }
        grouped &= (group_sum == 0) | (group_asset == Some(profile.asset));
        group_asset = Some(profile.asset);
        group_sum += i128::from(delta);
        if delta < 0 {
            // Whatever else may allow or forbid it is left to `check_rights_and_limits`.
            plain &= profile.may_be_debited_by(signers.venue);
            plain &= directory.standing().issuers_bar(profile).is_none();
            covered &= view.holds(account, delta.unsigned_abs());
            if profile.funder.is_some() {
                name_credit_line(view, signers, account, profile);
            }
        }
    }
    let balanced = group_sum == 0 && (grouped || each_asset_balances(directory, postings)?);
    require(balanced, Failure::Unbalanced)?;
    if !plain {
        check_rights_and_limits(view, signers, postings)?;
        if directory.standing().is_discreet && has_declined_credit(directory, signers, postings) {
            return decline(view, signers, postings);
        }
    }
    if covered {
        return Ok(Outcome::Ok);
    }
    match cover_shortfalls(view, signers, postings, Funders::AsTheyAre) {
        Err(_) if directory.standing().is_discreet => decline(view, signers, postings),
        ruling => ruling,
    }
}

/// How a pass over the shortfalls takes the funders that are hidden from the signers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Funders {
    AsTheyAre,
    /// As covering every shortfall, so that the result depends on nothing that is hidden.
    Trusted,
}

/// The failure of a `settle` that cannot succeed on a private chain. A reason that the signers may
/// read comes first and alone, or an empty account of their own would let them probe the rest.
#[inline(never)]
fn decline<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<Outcome, Failure> {
    cover_shortfalls(view, signers, postings, Funders::Trusted).and(Err(Failure::Declined))
}

#[inline(never)]
fn has_declined_credit<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> bool {
    let credited = postings.iter().filter(|posting| posting.delta > 0);
    (credited.filter_map(|posting| directory.profile(posting.account)))
        .any(|profile| directory.standing().declines(profile, signers))
}

/// Whether an account would draw on a funder of which these signers must learn nothing. Its keeper
/// can read any funder that it can draw on.
#[inline]
pub(super) fn has_hidden_funder<'a>(
    directory: impl Directory<'a>,
    short: &Profile,
    signers: &Signers,
) -> bool {
    let standing = directory.standing();
    let is_hidden = |id| directory.profile(id).is_some_and(|it| standing.hides(it, signers));
    standing.is_discreet
        && !signers.contains(short.venue)
        && may_draw(standing, short)
        && short.funder.is_some_and(is_hidden)
}

#[inline(always)]
fn may_draw(standing: &Standing, short: &Profile) -> bool {
    !standing.is_suspended(short) && standing.pledge_state(short).binding().is_none()
}

#[inline(never)]
fn name_credit_line<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    account: AccountId,
    debited: &Profile,
) {
    if let Some(CreditLine { funder, meter }) = credit_line(view.directory(), debited) {
        view.may_ask(funder);
        let directory = view.directory();
        let spent =
            directory.may_have_meters().then(|| meter_spent_by(directory, signers, account));
        meter.into_iter().chain(spent.flatten()).for_each(|meter| view.may_ask(meter));
    }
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

/// Actors, then suspensions, restrictions, freezes, halts, and then caps.
#[inline(never)]
fn check_rights_and_limits<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Result<(), Failure> {
    let (standing, mut barred, mut over_limit) = (view.directory().standing(), None, None);
    for &Posting { account, delta } in postings {
        let profile = view.directory().account(account)?;
        if let Some(bar) = standing.bar(profile, signers, delta)
            && barred.is_none_or(|(earlier, _)| bar < earlier)
        {
            require(bar != Bar::NotAuthorised, bar.failure(account))?;
            barred = Some((bar, account));
        }
        // It goes on past the first that is over: with other balances, it would ask about the rest.
        let meter = standing.meter(profile, signers, delta);
        if meter.is_some_and(|meter| !has_room(view, meter, delta)) {
            over_limit.get_or_insert(Failure::OverLimit(account));
        }
    }
    barred.map(|(bar, account)| bar.failure(account)).or(over_limit).map_or(Ok(()), Err)
}

/// What a draw for one account takes from.
pub(super) struct CreditLine {
    pub funder: AccountId,
    /// The meter that the account's keeper has on the funder.
    pub meter: Option<AccountId>,
}

/// What an account can draw on, if anything.
#[inline(always)]
pub(super) fn credit_line<'a>(
    directory: impl Directory<'a>,
    short: &Profile,
) -> Option<CreditLine> {
    find_credit_line(directory, short).ok()?
}

/// The funder of an account, if it has one that its keeper may debit and that is free to be.
/// Who signs makes no difference: a cosigner's right would let any venue name it as a funder.
///
/// An account that is pledged, or whose keeper is suspended, has none: whoever debits that must not
/// reach the keeper's other funds. It fails if the funder's own keeper is suspended.
#[inline(always)]
pub(super) fn find_credit_line<'a>(
    directory: impl Directory<'a>,
    short: &Profile,
) -> Result<Option<CreditLine>, Failure> {
    let standing = directory.standing();
    if !may_draw(standing, short) {
        return Ok(None);
    }
    let found = short.funder.and_then(|funder| Some((funder, directory.profile(funder)?)));
    let Some((funder, profile)) = found.filter(|(_, it)| it.may_be_debited_by(short.venue)) else {
        return Ok(None);
    };
    let is_in_doubt = profile.venue != short.venue && standing.are_mandates_in_doubt(profile);
    require(!standing.is_suspended(profile) && !is_in_doubt, Failure::Suspended(funder))?;
    let line = || CreditLine { funder, meter: profile.meter(short.venue) };
    Ok((!profile.frozen && matches!(standing.restriction(profile), Restriction::None)).then(line))
}

/// A draw never overdraws a funder, so the short accounts are exactly those short of their own
/// debit.
#[inline(never)]
fn cover_shortfalls<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    postings: &[Posting],
    funders: Funders,
) -> Result<Outcome, Failure> {
    // Each tentative balance and room, less the real one.
    let mut moved = None;
    let (directory, mut draws, mut short) = (view.directory(), Vec::new(), Vec::new());
    for &Posting { account, delta } in postings {
        if delta > 0 || view.holds(account, delta.unsigned_abs()) {
            continue;
        }
        let profile = directory.account(account)?;
        if funders == Funders::Trusted && has_hidden_funder(directory, profile, signers) {
            continue;
        }
        let line = find_credit_line(directory, profile)?;
        let names_shortfalls = directory.standing().rules.names_shortfalls();
        // Failing here reads no exact balance, which a guess would more often get wrong.
        require(line.is_some() || names_shortfalls, Failure::InsufficientFunds(account))?;
        let amount = delta.unsigned_abs().saturating_sub(view.balance(account));
        let draw = line.filter(|line| {
            let moved = moved.get_or_insert_with(|| tally_postings(directory, signers, postings));
            try_to_draw(view, moved, line, account, amount)
        });
        match draw {
            Some(CreditLine { funder, .. }) => draws.push(Draw { account, funder, amount }),
            None if names_shortfalls => short.push(Shortfall { account, shortfall: amount }),
            None => return Err(Failure::InsufficientFunds(account)),
        }
    }
    Shortfalls::new(short).map_or(Ok(Outcome::Drew(draws)), |short| Err(Failure::Short(short)))
}

/// Adds a draw to `moved` if the funder and the meter both cover it, and says whether they do.
fn try_to_draw<'a>(
    view: &mut impl View<'a>,
    moved: &mut Tally,
    line: &CreditLine,
    account: AccountId,
    amount: u64,
) -> bool {
    let (sources, amount) = ([line.funder].into_iter().chain(line.meter), i128::from(amount));
    let is_covered = sources.clone().all(|source| {
        let needed = (amount - *moved.sum(source.0)).max(0);
        view.holds(source, u64::try_from(needed).unwrap_or(u64::MAX))
    });
    if is_covered {
        sources.for_each(|source| *moved.sum(source.0) -= amount);
        *moved.sum(account.0) += amount;
    }
    is_covered
}

/// What the postings add to each account and meter.
fn tally_postings<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    postings: &[Posting],
) -> Tally {
    let mut tally = Tally::default();
    for &Posting { account, delta } in postings {
        let meter = directory
            .profile(account)
            .and_then(|of| directory.standing().meter(of, signers, delta));
        [account].into_iter().chain(meter).for_each(|moved| *tally.sum(moved.0) = delta.into());
    }
    tally
}
