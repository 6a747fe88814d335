//! A height's batches cost about its cap at most, whatever their accounts lead to.
//!
//! Cost is counted in balances that change: reading, writing and hashing those is most of it.

use tidewater_ledger::{Gathering, InDoubt, State, reference};
use tidewater_types::api::BatchJson;
use tidewater_types::protocol::rationing::{self, REACHED_WEIGHT};
use tidewater_types::*;

use crate::common::{NOW, batch, block, genesis, range, restored, terms};

const MEMBERS: u32 = 40_000;
const POSTINGS: u32 = 2000;
const CAP: u64 = 1 << 20;
const PLAIN: u32 = 2 * MEMBERS;
const HOUSE: u16 = 0;
const OTHER_HOUSE: u16 = 3;

/// Each member has a meter for the house, a funder, and a meter on that.
fn ledger(protocol_version: u32) -> (Genesis, State) {
    let open = |it| AccountRange { mandates: Some(Mandates::All), ..it };
    let ranges = [range(MEMBERS, 0, 1, 0), range(MEMBERS, 0, 2, 9), range(MEMBERS, 0, 2, 9)];
    let genesis = genesis(4, 1, MEMBERS.into(), ranges.map(open).into());
    let genesis = Genesis { protocol_version, ..genesis };
    let (mut state, mut nonces) = (State::genesis(&genesis), (0..).step_by(1000));
    for (keeper, first) in [(1, 0), (2, MEMBERS)] {
        let (venue, meters) = (VenueId(keeper - 1), state.account_count());
        let amend = |n| {
            let account = AccountId(first + n);
            let from = (keeper == 1).then_some(AccountId(MEMBERS + n));
            let room = Transaction::Room(RoomChange::set(AccountId(meters + n), 9));
            [Transaction::Funder { account, from }, Transaction::Cap { account, venue }, room]
        };
        for lines in Vec::from_iter((0..MEMBERS).flat_map(amend)).chunks(1000) {
            let batch = batch(terms(keeper, nonces.next().unwrap()), lines);
            reference::execute(&mut state, block(&[batch]));
        }
    }
    (genesis, state)
}

/// One `settle` that debits `count` accounts from `first` on.
fn debits(venue: u16, first: u32, count: u32) -> Batch {
    let debits = (first..first + count).map(|n| Posting { account: AccountId(n), delta: -1 });
    let credit = Posting { account: AccountId(3 * MEMBERS - 1), delta: count.into() };
    let settle = Transaction::Settle(debits.chain([credit]).collect());
    batch(terms(venue, (1 << 30) + u64::from(first)), &[settle])
}

fn flood(first: u32) -> Vec<Batch> {
    (0..MEMBERS / POSTINGS - 1).map(|n| debits(HOUSE, first + n * POSTINGS, POSTINGS)).collect()
}

/// Runs one height, and gives how many balances it changed, and what it left out.
fn run(state: &mut State, mut ordered: Vec<Batch>) -> (u64, Vec<Batch>) {
    assert!(ordered.iter().map(weight_of).sum::<usize>() as u64 <= CAP);
    let balances = |state: &State| {
        Vec::from_iter((0..state.account_count()).map(|n| state.balance(AccountId(n))))
    };
    let (before, unfit) = (
        balances(state),
        state.ration(&ordered, CAP, NOW.into()).trim(&mut ordered, state, NOW.into()),
    );
    reference::execute(state, block(&ordered));
    (before.iter().zip(balances(state)).filter(|(was, is)| **was != *is).count() as u64, unfit)
}

#[test]
fn from_protocol_13_a_height_changes_no_more_balances_than_its_cap_pays_for() {
    let paid_for = CAP / REACHED_WEIGHT + 2 * u64::from(POSTINGS);
    assert!(run(&mut ledger(12).1, flood(0)).0 > 2 * paid_for);
    let (mut state, mut left, mut heights) = (ledger(13).1, flood(0), 0);
    while !left.is_empty() {
        let changed;
        (changed, left) = run(&mut state, left);
        assert!((1..=paid_for).contains(&changed), "{changed} balances");
        heights += 1;
    }
    assert!(heights <= 6, "it took {heights} heights");
}

#[test]
fn a_flood_of_dear_batches_keeps_out_no_plain_one_and_no_other_venues_share() {
    let (plain, dear) = (debits(HOUSE, PLAIN, POSTINGS), debits(OTHER_HOUSE, 0, POSTINGS));
    // A liar copies the other's batch.
    let ordered = [flood(0), vec![plain.clone()], vec![dear.clone(); 20]].concat();
    let (_, unfit) = run(&mut ledger(13).1, ordered);
    assert!(!unfit.is_empty() && !unfit.contains(&plain) && !unfit.contains(&dear));
    assert_eq!(run(&mut ledger(13).1, flood(PLAIN)).1, []);
}

#[test]
fn a_validator_that_began_from_a_checkpoint_leaves_out_the_same_batches() {
    let (genesis, mut state) = ledger(13);
    let mut other = restored(&genesis, &mut state);
    let unfit = run(&mut state, flood(0)).1;
    assert_eq!(run(&mut other, flood(0)).1, unfit);
    let unfit = Vec::from_iter(unfit.iter().map(Batch::digest));
    let vectors = serde_json::json!({"constants": rationing::CONSTANTS, "left_out": unfit});
    crate::ceilings::hold_vectors(13, "rationing", &vectors);
}

#[test]
fn dear_batches_that_have_piled_up_are_not_all_released_in_one_height() {
    for (first, released) in [(0, 5..=15), (PLAIN, 19..=19)] {
        let (mut state, mut gathering) = (ledger(13).1, Gathering::default());
        let chained = |it: &Batch| BatchJson { after: Some(Nonce(0)), ..it.into() }.try_into();
        let parked = Vec::from_iter(flood(first).iter().map(|it| chained(it).unwrap()));
        gathering.note(block(&parked), Height(1), &state, || false, &mut Vec::new());
        let ordered = vec![batch(terms(HOUSE, 0), &[Transaction::Noop {}])];
        let ration = state.ration(&ordered, CAP, NOW.into());
        let (listed, _) =
            gathering.complete(ordered, &InDoubt::default(), ration, &state, NOW.into());
        assert!(released.contains(&(listed.len() - 1)), "{} are listed", listed.len());
    }
}
