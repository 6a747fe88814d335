//! What a transfer moves, once its outcome is known. This reads no balance, so an executor can
//! take a wrong guess back exactly.

use tidewater_types::{AccountId, Outcome, Signers, Transaction, TransactionRef};

use super::Directory;
use super::settle::credit_line;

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
