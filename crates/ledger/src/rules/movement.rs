//! What a transfer moves, once its outcome is known. This reads no balance, so an executor can
//! take a wrong guess back exactly.

use tidewater_types::{AccountId, Draw, Outcome, Posting, Signers, Transaction, TransactionRef};

use super::Directory;
use super::settle::credit_line;
use crate::tally::Tally;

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
            if let Transaction::Settle(postings) = transaction
                && directory.may_have_meters()
                && directory.standing().rules.restores_only_what_stays()
            {
                take_back_room(directory, signers, postings, draws, add);
            }
        }
        (Transaction::Room(change), &Outcome::RoomChanged(delta)) => add(change.meter, delta),
        _ => {}
    }
}

/// Takes back the room that a `settle`'s credits have given for money that its draws took out again.
fn take_back_room<'a>(
    directory: impl Directory<'a>,
    signers: &Signers,
    postings: &[Posting],
    draws: &[Draw],
    add: &mut impl FnMut(AccountId, i64),
) {
    let mut drawn = Tally::default();
    for draw in draws {
        let line = directory.profile(draw.account).and_then(|of| credit_line(directory, of));
        for source in [draw.funder].into_iter().chain(line.and_then(|line| line.meter)) {
            *drawn.sum(source.0) += i128::from(draw.amount);
        }
    }
    for &Posting { account, delta } in postings.iter().filter(|posting| posting.delta > 0) {
        let meter = |of| directory.standing().meter(of, signers, delta);
        if let Some(meter) = directory.profile(account).and_then(meter) {
            let [from_account, from_meter] = [account, meter].map(|it| *drawn.sum(it.0));
            let rise = i128::from(delta) - from_meter;
            add(meter, -(unearned_room(rise, from_account - from_meter) as i64));
        }
    }
}

/// How much of a meter's `rise` in one transaction is for money that has left its account again, by
/// `unmetered` draws. Without this a holder could pay a funder with that funder's own money.
pub(super) fn unearned_room(rise: i128, unmetered: i128) -> i128 {
    rise.clamp(0, unmetered)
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
