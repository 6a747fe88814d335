//! What a `net` promises to those whose money it moves, and that it holds at 131,072 trades, far
//! more than a batch can carry. `model` covers the rules at random.

mod gathering;

use crate::common::{World, batch, block, genesis, range, sliced, terms};
use tidewater_ledger::{State, Tariff, reference, rules};
use tidewater_types::*;

const LARGE: u32 = 131_072;

fn ledger(accounts: Vec<AccountRange>) -> State {
    State::genesis(&genesis(3, 1, 9, accounts))
}

/// Its nets join if they are chained, though they are no slices.
fn ledger_of_12(accounts: Vec<AccountRange>) -> State {
    State::genesis(&Genesis { protocol_version: 12, ..genesis(3, 1, 9, accounts) })
}

fn funded(count: u32, venue: u16, funder: u32) -> AccountRange {
    AccountRange { funder: Some(AccountId(funder)), ..range(count, 0, venue, 0) }
}

fn open_to_all(range: AccountRange) -> AccountRange {
    AccountRange { mandates: Some(Mandates::All), ..range }
}

fn run(state: &mut State, signers: &[u16], net: &Net) -> Netted {
    let cosigners = signers[1..].iter().copied().map(VenueId).collect();
    match rules::net(state, &Signers { venue: VenueId(signers[0]), cosigners }, net) {
        Outcome::Netted(netted) => *netted,
        other => panic!("a net gave {other:?}"),
    }
}

/// Nets payments, each from one account to another, and gives each one's outcome by name.
fn pay(
    state: &mut State,
    signers: &[u16],
    payments: impl IntoIterator<Item = (u32, u32, i64)>,
) -> Vec<&'static str> {
    let trade = |(from, to, amount): (u32, u32, i64)| {
        let posting = |(account, delta)| Posting { account: AccountId(account), delta };
        Instruction::from(Transaction::Settle([(from, -amount), (to, amount)].map(posting).into()))
    };
    let net = Vec::from_iter(payments.into_iter().map(trade)).try_into().unwrap();
    run(state, signers, &net).trades.iter().map(|outcome| outcome.code()).collect()
}

/// Has the keeper, venue 1, give venue 0 this much room on account 0.
fn cap(state: &mut State, room: i64) {
    let room = RoomChange::set(AccountId(state.account_count()), room);
    let cap = Transaction::Cap { account: AccountId(0), venue: VenueId(0) };
    reference::execute(state, block(&[batch(terms(1, 0), &[cap, Transaction::Room(room)])]));
}

fn balances(state: &State) -> Vec<u64> {
    (0..state.account_count()).map(|id| state.balance(AccountId(id))).collect()
}

#[test]
fn a_ring_of_debts_settles_with_no_money_at_all() {
    let state = &mut ledger(vec![range(LARGE, 0, 0, 0)]);
    let outcomes = pay(state, &[0], (0..LARGE).map(|n| (n, (n + 1) % LARGE, i64::MAX)));
    assert!(outcomes.iter().all(|&code| code == "ok"));
    assert!(balances(state).iter().all(|&balance| balance == 0));
}

#[test]
fn one_short_member_unwinds_a_whole_chain_that_rests_on_it() {
    let state = &mut ledger(vec![range(LARGE + 1, 0, 0, 0)]);
    let outcomes = pay(state, &[0], (0..LARGE).map(|n| (n + 1, n, 5)));
    assert!(outcomes.iter().all(|&code| code == "insufficient_funds"));
}

#[test]
fn a_funder_that_many_share_covers_as_many_as_it_can() {
    let state = &mut ledger(vec![range(1, 0, 0, 1000), range(1, 0, 0, 0), funded(LARGE, 0, 0)]);
    let outcomes = pay(state, &[0], (0..LARGE).map(|n| (2 + n, 1, 1)));
    assert_eq!(outcomes.iter().filter(|&&code| code == "ok").count(), 1000);
    assert_eq!(balances(state)[..2], [0, 1000]);
}

#[test]
fn one_members_huge_trade_does_not_unwind_the_others_who_share_its_funder() {
    let state = &mut ledger(vec![range(1, 0, 0, 50), funded(4, 0, 0)]);
    let outcomes = pay(state, &[0], [(1, 2, 900), (2, 1, 870), (3, 4, 9000)]);
    assert_eq!(outcomes, ["ok", "ok", "insufficient_funds"]);
    assert_eq!(balances(state), [20, 0, 30, 0, 0]);
}

#[test]
fn only_the_net_shortfall_is_drawn_although_the_trade_that_pays_a_member_is_taken_out() {
    for (paid, drawn) in [(100, 0), (70, 30)] {
        let state = &mut ledger(vec![range(2, 0, 0, 100), funded(1, 0, 0), range(1, 0, 0, 0)]);
        let outcomes = pay(state, &[0], [(2, 3, 100), (1, 3, 5000), (1, 2, paid)]);
        assert_eq!(outcomes, ["ok", "insufficient_funds", "ok"]);
        assert_eq!(balances(state), [100 - drawn, drawn, 0, 100]);
    }
}

#[test]
fn a_need_that_passes_64_bits_is_never_drawn_at_once() {
    let state = &mut ledger(vec![range(1, 0, 0, 7), funded(1, 0, 0)]);
    assert_eq!(pay(state, &[0], [(1, 0, i64::MAX); 5]), ["ok"; 5]);
    assert_eq!(balances(state), [7, 0]);
}

#[test]
fn a_capped_venue_takes_no_more_than_its_room_when_its_own_payment_is_taken_out() {
    let state = &mut ledger(vec![open_to_all(range(1, 0, 1, 5000)), range(2, 0, 0, 0)]);
    cap(state, 100);
    let outcomes = pay(state, &[0], [(0, 1, 1000), (2, 0, 900)]);
    assert_eq!(outcomes, ["over_limit", "insufficient_funds"]);
    assert_eq!(pay(state, &[0], [(0, 1, 1000), (1, 0, 900)]), ["ok", "ok"]);
    assert_eq!(balances(state), [4900, 100, 0, 0]);
}

#[test]
fn a_cosigners_money_gives_a_capped_venue_no_room() {
    let accounts = vec![open_to_all(range(1, 0, 1, 0)), range(1, 0, 0, 0), range(1, 0, 2, 900)];
    let state = &mut ledger(accounts);
    cap(state, 100);
    assert_eq!(pay(state, &[0, 2], [(2, 0, 900), (0, 1, 900)]), ["ok", "over_limit"]);
    assert_eq!(balances(state), [900, 0, 0, 100]);
}

#[test]
fn draws_for_several_accounts_share_their_keepers_room_on_the_funder() {
    let accounts = vec![open_to_all(range(1, 0, 1, 5000)), funded(2, 0, 0), range(1, 0, 0, 0)];
    let state = &mut ledger(accounts);
    cap(state, 100);
    assert_eq!(pay(state, &[0], [(1, 3, 60), (2, 3, 60)]), ["insufficient_funds", "ok"]);
    assert_eq!(balances(state), [4940, 0, 0, 60, 40]);
}

/// So a cosigner must be shown the trades, and never its net position.
#[test]
fn a_cosigner_pays_its_own_trade_in_full_when_the_other_sides_is_taken_out() {
    let state = &mut ledger(vec![range(2, 0, 0, 0), range(1, 0, 1, 1000)]);
    assert_eq!(pay(state, &[0, 1], [(2, 0, 1000), (1, 2, 990)]), ["ok", "insufficient_funds"]);
    assert_eq!(balances(state), [1000, 0, 0]);
}

#[test]
fn each_account_of_a_large_hostile_net_moves_by_just_its_settled_trades_and_draws() {
    for seed in 0..12 {
        let mut world = World::with_nets(seed, 10);
        let mut state = State::genesis(&world.genesis);
        reference::execute(&mut state, block(&world.batches(500)));
        let (net, supplies) = (world.net(LARGE as usize), state.supplies());
        let mut expected = Vec::from_iter(balances(&state).into_iter().map(i128::from));
        let signers = &[0, 1, 2][..1 + seed as usize % 3];
        let Netted { trades, mut draws } = run(&mut state, signers, &net);
        for (trade, outcome) in net.trades().zip(trades.iter()) {
            match outcome {
                Outcome::Failed(_) => continue,
                Outcome::Drew(own) => draws.extend(own),
                _ => {}
            }
            for posting in trade.postings {
                expected[posting.account.index()] += i128::from(posting.delta);
            }
        }
        for Draw { account, funder, amount } in draws {
            expected[account.index()] += i128::from(amount);
            expected[funder.index()] -= i128::from(amount);
        }
        for (expected, id) in expected.into_iter().zip(0..) {
            let account = state.account(AccountId(id)).unwrap();
            assert!(account.balance < 1 << 63, "seed {seed}");
            assert!(
                account.meter_of.is_some() || expected == account.balance.into(),
                "seed {seed}"
            );
        }
        assert_eq!(state.supplies(), supplies, "seed {seed}");
    }
}

/// A net of payments, which waits for the nonce before its own.
fn slice(nonce: u64, payments: impl IntoIterator<Item = (u32, u32)>) -> Batch {
    let trade = |(from, to)| {
        let posting = |(account, delta)| Posting { account: AccountId(account), delta };
        Instruction::from(Transaction::Settle([(from, -1), (to, 1)].map(posting).into()))
    };
    let net = Net::try_from(Vec::from_iter(payments.into_iter().map(trade))).unwrap();
    batch(BatchTerms { after: nonce.checked_sub(1).map(Nonce), ..terms(0, nonce) }, &[net.into()])
}

fn commit(state: &mut State, batches: &[Batch]) -> Vec<Netted> {
    let results = reference::execute(state, block(batches)).results;
    let read_back = results.iter().map(|result| BatchResult::decode(&result.encode()).unwrap());
    let netted = read_back.filter_map(|result| match result.outcomes.get(0)? {
        Outcome::Netted(netted) => Some(*netted),
        _ => None,
    });
    netted.collect()
}

#[test]
fn on_12_chained_nets_are_netted_as_one_only_if_they_commit_back_to_back() {
    let (there, back) = (slice(0, [(0, 1)]), slice(1, [(1, 0)]));
    let other = batch(terms(1, 0), &[Transaction::Noop {}]);
    let settled = |batches: &[Batch]| {
        let netted = commit(&mut ledger_of_12(vec![range(2, 0, 0, 0)]), batches);
        netted.iter().map(Netted::settled_count).sum::<usize>()
    };
    // The second copy is dropped.
    assert_eq!(settled(&[there.clone(), there.clone(), back.clone()]), 2);
    assert_eq!(settled(&[there, other, back]), 0);
}

#[test]
fn joined_nets_may_draw_for_more_accounts_than_one_receipt_can_list() {
    const EACH: u32 = MAX_NET_TRADES as u32;
    let accounts = || vec![range(2, 0, 0, 1 << 20), funded(5 * EACH, 0, 0)];
    let payers = |nth| (0..EACH).map(move |at| (2 + nth * EACH + at, 1));
    let chained = Vec::from_iter((0..5).map(|nth| slice(nth.into(), payers(nth))));
    let slices = Vec::from_iter(chained.iter().zip(0..).map(|(net, nth)| sliced(net, nth, 5)));
    for (mut state, nets) in [(ledger_of_12(accounts()), chained), (ledger(accounts()), slices)] {
        let draws = Vec::from_iter(commit(&mut state, &nets).iter().map(|one| one.draws.len()));
        assert_eq!(draws, [MAX_NET_TRADES; 5]);
    }
}

/// A `settle` whose every debit changes four balances: its weight, its surcharge, and the weight of a
/// posting for each balance. Reading, writing and hashing those is most of what a transfer costs.
fn costs_of_a_settle_on_credit_lines() -> [usize; 3] {
    const MEMBERS: u32 = 2000;
    let members = (0..MEMBERS).map(|n| open_to_all(funded(1, 1, MEMBERS + n)));
    let accounts = members.chain([open_to_all(range(MEMBERS + 1, 0, 2, 9))]).collect();
    let state = &mut State::genesis(&genesis(3, 1, MEMBERS.into(), accounts));
    for (keeper, first) in [(1, 0), (2, MEMBERS)] {
        let (venue, meters) = (VenueId(keeper - 1), state.account_count());
        let cap = |n| {
            let room = Transaction::Room(RoomChange::set(AccountId(meters + n), 9));
            [Transaction::Cap { account: AccountId(first + n), venue }, room]
        };
        let caps = Vec::from_iter((0..MEMBERS).flat_map(cap));
        for (caps, nonce) in caps.chunks(1000).zip((0..).step_by(1000)) {
            reference::execute(state, block(&[batch(terms(keeper, nonce), caps)]));
        }
    }
    let mut tariff = Tariff::default();
    state.root();
    tariff.apply(state.tariff_change().unwrap());
    assert!(state.tariff_change().is_none());
    let debits = (0..MEMBERS).map(|n| Posting { account: AccountId(n), delta: -1 });
    let credit = Posting { account: AccountId(2 * MEMBERS), delta: MEMBERS.into() };
    let settle = [batch(terms(0, 0), &[Transaction::Settle(debits.chain([credit]).collect())])];
    let before = balances(state);
    reference::execute(state, block(&settle));
    let changed = before.iter().zip(balances(state)).filter(|(was, is)| **was != *is).count();
    let due = changed * protocol::POSTING_WEIGHT as usize;
    let plain = [(2 * MEMBERS, -1), (MEMBERS, 1)]
        .map(|(n, delta)| Posting { account: AccountId(n), delta });
    assert_eq!(tariff.surcharge(&batch(terms(2, 0), &[Transaction::Settle(plain.into())]), 0), 0);
    let amendment =
        batch(terms(1, 0), &[Transaction::Funder { account: AccountId(0), from: None }]);
    assert!(tariff.surcharge(&amendment, 0) > 1024, "its whole page is hashed again");
    // One account that is named again and again stays in the cache.
    let busy =
        [(0, -1), (2 * MEMBERS, 1)].map(|(n, delta)| Posting { account: AccountId(n), delta });
    let busy = batch(terms(0, 0), &vec![Transaction::Settle(busy.into()); 1000]);
    assert!((0..100).all(|salt| tariff.surcharge(&busy, salt) < weight_of(&busy) / 4));
    let least = (0..100).map(|salt| tariff.surcharge(&settle[0], salt)).min().unwrap();
    [weight_of(&settle[0]), least, due]
}

#[test]
fn a_settle_is_charged_in_advance_for_each_balance_that_it_changes() {
    let [weight, surcharge, due] = costs_of_a_settle_on_credit_lines();
    assert!(weight < due && weight + surcharge >= due);
}
