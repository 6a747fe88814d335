//! A plan repeats every suspension that its reports show it to undo.

use std::sync::Arc;

use tidewater_hand_over::{Orders, Planner, Proposal, Report};
use tidewater_types::*;

use crate::network::{COUNCILLOR, Network, code, key};

const ALL: [u16; 4] = [0, 1, 2, 3];
const ROBBED: VenueId = VenueId(1);

fn pass(network: &mut Network, serial: u64, orders: Vec<Order>) -> Arc<HeightRecord> {
    let (chain, hand_over) = (network.chain.id(), network.chain.latest().epoch_id());
    let (deadline, (contributions, signatures)) = (Time::MAX, Default::default());
    let mut decree =
        Decree { chain, serial, hand_over, deadline, orders, contributions, signatures };
    decree.sign(0, &key(COUNCILLOR));
    network.commit(0, 98 + serial, Transaction::Decree(decree.into()))
}

/// Suspends that venue, lets `ms` pass, and stops the validators.
fn suspend(network: &mut Network, ms: u64) -> Arc<HeightRecord> {
    let serial = network.chain.latest().epoch().0 + 1;
    let receipt = pass(network, serial, vec![Order::Suspend(Suspension::blocking(ROBBED))]);
    network.run_ms(ms);
    network.stop_all();
    receipt
}

fn repeats_it(proposal: &Proposal) -> bool {
    proposal.plan().suspends.contains(ROBBED) || proposal.plan().suspends_accounts.contains(ROBBED)
}

#[test]
fn a_suspension_beyond_damage_in_the_only_log_is_repeated() {
    let [mut network, mut damaged] = [(); 2].map(|()| Network::with_a_ledger());
    damaged.run_ms(1000);
    damaged.stop_all();
    network.run_ms(3000);
    let stranded = [suspend(&mut network, 0)].into_iter().collect();
    let mut draft = Planner::new(&damaged.chain, None, true);
    draft.add(Report { stranded, ..damaged.report(0).unwrap() }).unwrap();
    (1..4).for_each(|id| draft.add(damaged.report(id).unwrap()).unwrap());
    assert!(repeats_it(&draft.finish().unwrap()));
}

#[test]
fn a_plan_repeats_a_lost_suspension_with_its_choice_for_the_pledgees() {
    for pledgees in [Pledgees::Keep, Pledgees::Block] {
        let (mut network, suspension) =
            (Network::with_a_ledger(), Suspension { venue: ROBBED, pledgees });
        let before = network.pay(0, 0).height();
        pass(&mut network, 1, vec![Order::Suspend(suspension)]);
        network.run_ms(1000);
        network.stop_all();
        let back = network.draft_at(Some(before), &ALL, true).unwrap();
        assert_eq!(Plan::decode(&back.plan().encode()).as_ref(), Ok(back.plan()));
        let first = state::CouncilState::first(network.chain.genesis(), &[0]);
        assert_eq!(
            first.after_hand_over(back.plan()).unwrap().suspension_of(ROBBED),
            Some(suspension)
        );
    }
}

/// A running chain, a height before that venue's suspension, and one after it got a new key.
fn suspended_and_rekeyed() -> (Network, Height, Height) {
    let mut network = Network::with_a_ledger();
    let before = network.pay(0, 0).height();
    suspend(&mut network, 1000);
    let mut draft = Planner::new(&network.chain, None, false);
    ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    let contributions = vec![Contribution::sign(&key(200), KeyUse::Test, Role::Venue)];
    let orders = Orders { orders: vec![Order::Rekey(ROBBED)], contributions };
    let mut rekey = draft.finish_with(orders).unwrap();
    network.enact(&mut rekey, &ALL);
    ALL.into_iter().for_each(|id| network.join(id, &rekey));
    let after = network.pay(0, 1).height();
    (network, before, after)
}

#[test]
fn going_back_blocks_a_venues_new_key_only_if_that_was_suspended_too() {
    for is_stolen_again in [false, true] {
        let (mut network, before, _) = suspended_and_rekeyed();
        if is_stolen_again {
            suspend(&mut network, 1000);
        }
        network.stop_all();
        let mut back = network.draft_at(Some(before), &ALL, true).unwrap();
        network.enact_discarding(&mut back, &ALL);
        assert_eq!(Plan::decode(&back.plan().encode()).as_ref(), Ok(back.plan()));
        ALL.into_iter().for_each(|id| network.join(id, &back));
        network.run_ms(2000);
        network.stop_all();
        let council = network.report(0).unwrap().council.unwrap().1.state;
        assert!(council.suspended.contains(ROBBED));
        assert_eq!(council.has_working_key(ROBBED), !is_stolen_again);
    }
}

/// The base has one of two venues suspended, and the heights above it have the other.
#[test]
fn a_recovery_goes_on_although_its_suspensions_leave_no_venue_to_carry_a_decree() {
    let mut network = Network::with_a_ledger();
    let base = pass(&mut network, 1, vec![Order::Suspend(Suspension::blocking(ROBBED))]).height();
    pass(
        &mut network,
        2,
        vec![Order::Resume(ROBBED), Order::Suspend(Suspension::blocking(VenueId(0)))],
    );
    network.run_ms(1000);
    network.stop_all();
    let mut bare = network.draft_at(Some(base), &ALL, true).unwrap();
    let refusal = network.stopped(0).sign(&mut bare).unwrap_err().to_string();
    assert!(refusal.contains("`rekey`"), "{refusal}");

    let mut draft = Planner::new(&network.chain, Some(base), true);
    ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    let contributions = vec![Contribution::sign(&key(200), KeyUse::Test, Role::Venue)];
    let orders = Orders { orders: vec![Order::Rekey(ROBBED)], contributions };
    let mut proposal = draft.finish_with(orders).unwrap();
    network.enact_discarding(&mut proposal, &ALL);
}

#[test]
fn going_back_below_the_suspension_of_a_venue_with_a_new_key_repeats_it() {
    let (mut network, before, after) = suspended_and_rekeyed();
    network.pay(0, 2);
    network.run_ms(1000);
    network.stop_all();
    assert!(repeats_it(&network.draft_at(Some(before), &ALL, true).unwrap()));
    assert!(!repeats_it(&network.draft_at(Some(after), &ALL, true).unwrap()));
}

/// The kept side has more transactions. The other ends above its base, or far below.
#[test]
fn the_quieter_side_of_a_fork_is_named_as_lost_and_its_suspension_is_repeated() {
    for (lost_ms, kept_ms) in [(5000, 0), (2000, 25_000)] {
        let [mut lost, mut network] = [(); 2].map(|()| Network::with_a_ledger());
        let receipt = suspend(&mut lost, lost_ms);
        (0..3).for_each(|nonce| _ = network.pay(0, nonce));
        network.run_ms(kept_ms + 1000);
        network.stop_all();
        network.disks[3] = lost.disk(3).clone();
        let last = network.report(0).unwrap().heights.last().map(|it| it.height);
        let proposal = network.draft_at(last, &ALL, true).unwrap();
        assert!(repeats_it(&proposal) && proposal.leaves_out >= Some(receipt.height()));
    }
}

#[test]
fn a_drafter_can_leave_out_neither_a_suspension_nor_the_heights_beyond_damage() {
    let mut network = Network::with_a_ledger();
    network.run_ms(1000);
    network.stop_all();
    let early = ALL.map(|id| network.report(id).unwrap());
    ALL.into_iter().for_each(|id| network.start(id));
    assert!(network.goes_on());
    let decree = suspend(&mut network, 1000);
    let whole = network.report(0).unwrap().heights;
    network.wipe(3);
    let mut reports = [&early[..3], &[network.report(3).unwrap()]].concat();
    let mut draft = Planner::new(&network.chain, None, true);
    reports.iter().for_each(|it| draft.add(it.clone()).unwrap());
    let mut proposal = draft.finish().unwrap();
    for stranded in [whole, [decree].into_iter().collect()] {
        reports[0].stranded = stranded;
        let sign = |to| code(network.sign_against((&reports, &[]), 3, &mut proposal, to));
        assert_eq!([None, Some(Height(u64::MAX))].map(sign), ["would_give_up", "bad_orders"]);
    }
}
