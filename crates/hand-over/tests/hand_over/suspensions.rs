//! A plan repeats every suspension that its reports show it to undo.

use std::sync::Arc;

use tidewater_hand_over::{Draft, Orders, Proposal, Report};
use tidewater_types::*;

use crate::network::{COUNCILLOR, Network, key};

const ALL: [u16; 4] = [0, 1, 2, 3];
const ROBBED: VenueId = VenueId(1);

/// Suspends that venue, lets `ms` pass, and stops the validators.
fn suspend(network: &mut Network, ms: u64) -> Arc<HeightRecord> {
    let (chain, (contributions, signatures)) = (network.chain.id(), Default::default());
    let (orders, deadline) = (vec![Order::Suspend(ROBBED)], Time::MAX);
    let mut decree =
        Decree { chain, serial: 1, hand_over: chain, deadline, orders, contributions, signatures };
    decree.sign(0, &key(COUNCILLOR));
    let receipt = network.commit(0, 99, Transaction::Decree(decree.into()));
    network.run_ms(ms);
    network.stop_all();
    receipt
}

fn repeats_it(proposal: &Proposal) -> bool {
    proposal.plan().suspends.contains(ROBBED)
}

#[test]
fn a_suspension_beyond_damage_in_the_only_log_is_repeated() {
    let [mut network, mut damaged] = [(); 2].map(|()| Network::with_a_ledger());
    damaged.run_ms(1000);
    damaged.stop_all();
    network.run_ms(3000);
    let stranded = [suspend(&mut network, 0)].into_iter().collect();
    let mut draft = Draft::new(&damaged.chain, None, true);
    draft.add(Report { stranded, ..damaged.report(0).unwrap() }).unwrap();
    (1..4).for_each(|id| draft.add(damaged.report(id).unwrap()).unwrap());
    assert!(repeats_it(&draft.finish().unwrap()));
}

#[test]
fn going_back_below_the_suspension_of_a_venue_with_a_new_key_repeats_it() {
    let mut network = Network::with_a_ledger();
    let before = network.pay(0, 0).height();
    suspend(&mut network, 1000);
    let mut draft = Draft::new(&network.chain, None, false);
    ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    let contributions = vec![Contribution::sign(&key(200), KeyUse::Test, Role::Venue)];
    let orders = Orders { orders: vec![Order::Rekey(ROBBED)], contributions };
    let mut rekey = draft.finish_with(orders).unwrap();
    rekey.approve(&network.chain, &key(COUNCILLOR)).unwrap();
    network.enact(&mut rekey, &ALL);
    ALL.into_iter().for_each(|id| network.join(id, &rekey));
    let after = network.pay(0, 1).height();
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
