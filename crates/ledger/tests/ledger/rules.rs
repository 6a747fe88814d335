//! The corners of `docs/reference/ledger.md`, one example each. The model's tests cover the rest
//! at random.

use crate::common::{NOW, batch, block, genesis, range, terms};
use tidewater_ledger::{State, reference};
use tidewater_types::protocol::ceilings::FIRST_CEILING;
use tidewater_types::{
    AccountId, AccountRange, BatchTerms, Draw, DropReason, Failure, Nonce, Outcome, Posting,
    Shortfall, Shortfalls, Transaction, VenueId,
};

/// Accounts of one asset, kept by venue 0: each a balance, and perhaps a funder.
fn ledger(accounts: &[(u64, Option<u32>)]) -> State {
    let account = |&(balance, funder): &(u64, Option<u32>)| AccountRange {
        funder: funder.map(AccountId),
        ..range(1, 0, 0, balance)
    };
    State::genesis(&genesis(2, 1, 1, accounts.iter().map(account).collect()))
}

fn run(state: &mut State, venue: u16, transaction: Transaction) -> Outcome {
    let last = state.used_nonces(VenueId(venue)).unwrap().runs().next_back();
    let batches = [batch(terms(venue, last.map_or(0, |run| run.end().0 + 1)), &[transaction])];
    reference::execute(state, block(&batches)).results[0].outcomes.get(0).unwrap()
}

fn settle(postings: &[(u32, i64)]) -> Transaction {
    let posting = |&(account, delta)| Posting { account: AccountId(account), delta };
    Transaction::Settle(postings.iter().map(posting).collect())
}

fn drew(draws: &[(u32, u32, u64)]) -> Outcome {
    let draw = |&(a, f, amount)| Draw { account: AccountId(a), funder: AccountId(f), amount };
    Outcome::Drew(draws.iter().map(draw).collect())
}

fn short(account: u32, shortfall: u64) -> Outcome {
    let short = vec![Shortfall { account: AccountId(account), shortfall }];
    Outcome::Failed(Failure::Short(Shortfalls::new(short).unwrap()))
}

fn balances(state: &State) -> Vec<u64> {
    (0..state.account_count()).map(|id| state.account(AccountId(id)).unwrap().balance).collect()
}

/// Why a batch of `count` no-ops is dropped, if it is.
fn offer(state: &mut State, terms: BatchTerms, count: usize) -> Option<DropReason> {
    let batches = [batch(terms, &vec![Transaction::Noop {}; count])];
    reference::execute(state, block(&batches)).dropped.pop().map(|(_, reason)| reason)
}

#[test]
fn a_sum_that_is_zero_only_modulo_two_to_the_64_is_unbalanced() {
    let state = &mut ledger(&[(0, None); 3]);
    let wrapping = settle(&[(0, i64::MAX), (1, i64::MAX), (2, 2)]);
    assert_eq!(run(state, 0, wrapping), Outcome::Failed(Failure::Unbalanced));
}

#[test]
fn a_funder_may_cover_with_what_the_same_settle_pays_it() {
    let state = &mut ledger(&[(5, None), (0, Some(0)), (0, Some(0))]);
    assert_eq!(
        run(state, 0, settle(&[(1, -i64::MAX), (0, i64::MAX)])),
        drew(&[(1, 0, i64::MAX as u64)])
    );
    assert_eq!(balances(state), [5, 0, 0]);
}

#[test]
fn draws_on_one_funder_add_up_and_a_failure_leaves_none() {
    let state = &mut ledger(&[(5, None), (1, Some(0)), (0, Some(0)), (0, None)]);
    assert_eq!(run(state, 0, settle(&[(1, -4), (2, -3), (3, 7)])), short(2, 3));
    assert_eq!(balances(state), [5, 1, 0, 0]);
    assert_eq!(run(state, 0, settle(&[(1, -4), (2, -2), (3, 6)])), drew(&[(1, 0, 3), (2, 0, 2)]));
    assert_eq!(balances(state), [0, 0, 0, 6]);
}

#[test]
fn a_funder_draws_for_its_own_posting_but_never_for_a_draw() {
    let state = &mut ledger(&[(100, None), (1, Some(0)), (0, Some(1)), (0, None)]);
    assert_eq!(run(state, 0, settle(&[(2, -2), (3, 2)])), short(2, 2));
    assert_eq!(run(state, 0, settle(&[(1, -3), (2, -1), (3, 4)])), short(2, 1));
    assert_eq!(run(state, 0, settle(&[(1, -3), (3, 3)])), drew(&[(1, 0, 2)]));
}

#[test]
fn a_draw_needs_the_keepers_right_to_the_funder_and_not_the_signers() {
    let funded = AccountRange { funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
    let state = &mut State::genesis(&genesis(2, 1, 0, vec![range(2, 0, 0, 9), funded]));
    let grant = |account, venue| Transaction::Mandate {
        account: AccountId(account),
        venue: VenueId(venue),
        allow: true,
    };
    assert_eq!(run(state, 1, grant(2, 0)), Outcome::Ok);
    assert_eq!(run(state, 0, settle(&[(2, -1), (1, 1)])), short(2, 1));
    assert_eq!(run(state, 0, grant(0, 1)), Outcome::Ok);
    assert_eq!(run(state, 0, settle(&[(2, -1), (1, 1)])), drew(&[(2, 0, 1)]));
}

#[test]
fn a_revoked_mandate_leaves_the_keepers_right() {
    let state = &mut ledger(&[(5, None), (0, None)]);
    let revoke = Transaction::Mandate { account: AccountId(0), venue: VenueId(0), allow: false };
    assert_eq!(run(state, 0, revoke), Outcome::Ok);
    assert_eq!(run(state, 0, settle(&[(0, -1), (1, 1)])), Outcome::Ok);
}

#[test]
fn drops_apply_in_their_order_and_leave_no_trace() {
    let state = &mut ledger(&[]);
    assert_eq!(offer(state, terms(0, 10), 5), None);
    let root = state.root();
    let waiting = BatchTerms { after: Some(Nonce(9)), ..terms(0, 14) };
    let expired = BatchTerms { deadline: Some((NOW - 1).into()), ..waiting };
    assert_eq!(offer(state, expired, 1), Some(DropReason::Expired));
    assert_eq!(offer(state, waiting, 1), Some(DropReason::NonceUsed));
    let waits_for_itself = BatchTerms { first_nonce: Nonce(9), ..waiting };
    assert_eq!(offer(state, waits_for_itself, 1), Some(DropReason::AfterUnused));
    assert_eq!(state.root(), root);
    assert_eq!(offer(state, terms(1, 10), 5), None, "nonces belong to the venue");
}

#[test]
fn at_the_limit_of_runs_a_batch_must_touch_one() {
    let (state, top) = (&mut ledger(&[]), (FIRST_CEILING << 20) - 1);
    for run in 0..4095 {
        assert_eq!(offer(state, terms(0, 4 * run), 1), None);
    }
    assert_eq!(offer(state, terms(0, top), 1), None);
    assert_eq!(offer(state, terms(0, 2), 1), Some(DropReason::TooManyRuns));
    assert_eq!(offer(state, terms(0, top - 2), 2), None);
    assert_eq!(offer(state, terms(0, 5), 3), None, "joins two runs");
    assert_eq!(offer(state, terms(0, 2), 1), None);

    let used = state.used_nonces(VenueId(0)).unwrap();
    assert_eq!(used.runs().len(), 4096);
    assert!(used.contains_all(Nonce(4)..=Nonce(8)) && !used.contains_all(Nonce(2)..=Nonce(4)));
    assert!(used.overlaps(Nonce(9)..=Nonce(12)) && !used.overlaps(Nonce(9)..=Nonce(11)));
}
