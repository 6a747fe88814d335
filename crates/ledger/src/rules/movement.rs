//! What a transfer moves, once its outcome is known. But for [`spent_rooms`] this reads no
//! balance, so an executor can take a wrong guess back exactly.

use std::collections::BTreeMap;

use tidewater_types::{AccountId, Draw, Outcome, Signers, Transaction, TransactionRef};

use super::settle::credit_line;
use super::{Directory, View};

/// Calls `add` with every change to a balance or a room that `transaction` makes when it has
/// `outcome`. They are in range only once all are added, so they are to be added modulo 2^64.
#[inline(always)]
pub fn for_each_movement<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    transaction: TransactionRef,
    outcome: &Outcome,
    mut add: impl FnMut(AccountId, i64),
) {
    for_each_posting(transaction, outcome, &mut add);
    if directory.may_have_meters() || matches!(outcome, Outcome::Drew(_)) {
        for_each_consequence(directory, signers, transaction, outcome, &mut add);
    }
}

/// What follows from the postings, or from a `room`: the movements of meters, and draws.
#[inline(never)]
fn for_each_consequence<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    transaction: TransactionRef,
    outcome: &Outcome,
    add: &mut impl FnMut(AccountId, i64),
) {
    for_each_posting(transaction, outcome, |account, delta| {
        let meter = directory
            .profile(account)
            .and_then(|of| directory.standing().meter(of, signers, delta));
        meter.into_iter().for_each(|meter| add(meter, delta));
    });
    match (transaction, outcome) {
        (_, Outcome::Drew(draws)) => {
            for draw in draws {
                let line =
                    directory.profile(draw.account).and_then(|of| credit_line(directory, of));
                let meter = line.expect("a draw has a credit line").meter;
                let amount = draw.amount as i64;
                [draw.funder].into_iter().chain(meter).for_each(|source| add(source, -amount));
                add(draw.account, amount);
            }
        }
        (Transaction::Room(change), &Outcome::RoomChanged(delta)) => add(change.meter, delta),
        _ => {}
    }
}

/// The further changes to rooms that `transaction` makes when it has `outcome`: each draw spends
/// [its actor's room](meter_spent_by), as far as there is any. Call it before anything has moved.
///
/// No outcome shows that room, so an executor must keep these beside its guess.
#[inline(always)]
pub fn spent_rooms<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    transaction: TransactionRef,
    outcome: &Outcome,
) -> Vec<(AccountId, i64)> {
    match outcome {
        Outcome::Drew(draws) if view.directory().may_have_meters() => {
            rooms_spent_by(view, signers, transaction, outcome, draws)
        }
        _ => Vec::new(),
    }
}

#[inline(never)]
fn rooms_spent_by<'a>(
    view: &mut impl View<'a>,
    signers: &Signers,
    transaction: TransactionRef,
    outcome: &Outcome,
    draws: &[Draw],
) -> Vec<(AccountId, i64)> {
    // For each meter, what is drawn against it, and what else it gains.
    let (directory, mut meters) = (view.directory(), BTreeMap::<AccountId, (i128, i128)>::new());
    for draw in draws {
        if let Some(meter) = meter_spent_by(directory, signers, draw.account) {
            meters.entry(meter).or_default().0 += i128::from(draw.amount);
        }
    }
    if !meters.is_empty() {
        for_each_movement(directory, signers, transaction, outcome, |number, delta| {
            meters.entry(number).and_modify(|(_, gained)| *gained += i128::from(delta));
        });
    }
    let spend = |(meter, (drawn, gained)): (AccountId, (i128, i128))| {
        // An exact room is what a guess most often gets wrong.
        let needed = u64::try_from((drawn - gained).max(0)).unwrap_or(u64::MAX);
        let has_room = view.holds(meter, needed);
        let spent = if has_room { drawn } else { i128::from(view.balance(meter)) + gained };
        (meter, (spent as i64).wrapping_neg())
    };
    meters.into_iter().map(spend).filter(|(_, delta)| *delta != 0).collect()
}

/// The meter that a mandate's holder has on the funder of an account which it overdraws.
///
/// That meter does not limit the draw, which rests on the keeper's right. But the holder could
/// otherwise pay into the funder, draw the money back, and keep the room that it had gained.
#[inline]
pub(super) fn meter_spent_by<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    short: AccountId,
) -> Option<AccountId> {
    let standing = directory.standing();
    let short = directory.profile(short).filter(|_| standing.rules.draws_spend_room())?;
    let holder = standing.mandate_holder(short, signers).filter(|it| *it != short.venue)?;
    directory.profile(short.funder?)?.meter(holder)
}

/// The movements that the signers ask for: a `settle`'s postings, or both sides of a `sweep`.
#[inline(always)]
fn for_each_posting(
    transaction: TransactionRef,
    outcome: &Outcome,
    mut post: impl FnMut(AccountId, i64),
) {
    match (transaction, outcome) {
        (Transaction::Settle(postings), Outcome::Ok | Outcome::Drew(_)) => {
            postings.iter().for_each(|posting| post(posting.account, posting.delta));
        }
        (Transaction::Sweep { from, to, .. }, &Outcome::Swept(amount @ 1..)) => {
            post(from, -(amount as i64));
            post(to, amount as i64);
        }
        _ => {}
    }
}
