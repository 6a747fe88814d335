//! Every validator completes a net in the same height, whatever happens while its slices wait.

use bytes::Bytes;
use tidewater_ledger::State;
use tidewater_types::*;
use tidewater_validator::Execution;

use crate::network::{Network, venue_key};

/// A net of `count` slices, from `first_nonce` on.
pub fn slices(chain: &Chain, first_nonce: u64, count: u8) -> Vec<Batch> {
    let posting = |(account, delta)| Posting { account: AccountId(account), delta };
    let trade = Instruction::from(Transaction::Settle([(0, -1), (1, 1)].map(posting).into()));
    let net = [Transaction::from(Net::try_from(vec![trade]).unwrap())];
    let slice = |index: u8| {
        let first_nonce = Nonce(first_nonce + u64::from(index));
        let after = (index > 0).then(|| first_nonce - 1);
        let terms = BatchTerms { chain: chain.id(), first_nonce, after, ..Default::default() };
        let place = (None, Some(Slice { index, count }));
        Batch::of_slice(0, chain, &venue_key(), terms, place, &[], &net).unwrap()
    };
    (0..count).map(slice).collect()
}

#[test]
fn slices_that_wait_through_restarts_absences_and_checkpoints_commit_in_one_height() {
    let protocol = Protocol { checkpoint_heights: 100, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    network.keeps_logs = true;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(3000);
    for net in 0..6 {
        let committed = |network: &Network| {
            let counts = network.records(0).map(|record| record.results.len());
            Vec::from_iter(counts.filter(|&count| count > 0))
        };
        let slices = slices(&network.chain, 3 * net as u64, 3);
        for (turn, slice) in slices.iter().rev().cycle().enumerate() {
            assert!(turn < 12, "net {net} has not committed");
            network.link(3, turn != 0 || net % 2 == 0);
            network.submit(turn as u16 % 2, slice, 0);
            network.run_ms(700);
            if turn == 1 && net % 2 == 0 {
                (1..4).for_each(|id| network.start_damaged(id, |_| ()));
            }
            network.run_ms(300);
            if committed(&network).len() > net {
                break;
            }
        }
        assert_eq!(committed(&network), vec![3; net + 1]);
    }
    let reached = network.height(0);
    network.run_ms(3000);
    assert!((0..4).all(|id| network.height(id) > reached));
}

#[test]
fn slices_that_are_each_sent_once_wait_through_many_checkpoints() {
    let protocol = Protocol { checkpoint_heights: 8, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    (0..4).for_each(|id| network.start(id));
    for slice in slices(&network.chain, 0, 3) {
        network.submit(0, &slice, 0);
        network.run_ms(3000);
    }
    assert_eq!(network.records(0).map(|record| record.results.len()).max(), Some(3));
}

/// One validator's execution, with the network that signs for its chain.
fn execution(protocol: Protocol) -> (Network, Execution) {
    let network = Network::with_protocol(4, protocol);
    let (chain, state) = (network.chain.clone(), State::genesis(network.chain.genesis()));
    (network, Execution::new(chain, 1, state, None))
}

#[test]
fn a_net_that_gains_a_slice_every_500_heights_commits_whatever_causes_checkpoints() {
    for (checkpoint_heights, checkpoint_transactions) in
        [(1, 1 << 20), (8, 1 << 20), (300, 1 << 20), (512, 1 << 20), (4096, 1 << 20), (4096, 700)]
    {
        let protocol =
            Protocol { checkpoint_heights, checkpoint_transactions, ..Protocol::default() };
        let (network, mut execution) = execution(protocol);
        let mut order = |batch| execution.execute(Time::default(), vec![batch], Bytes::new());
        let mut others = (100..).map(|it| network.batch(it, u64::MAX, &[Transaction::Noop {}]));
        let committed = slices(&network.chain, 0, 10).into_iter().map(|slice| {
            others.by_ref().take(499).for_each(|other| drop(order(other)));
            order(slice).executed.results.len()
        });
        assert_eq!(committed.sum::<usize>(), 10, "{protocol:?}");
    }
}

#[test]
fn an_abandoned_net_leaves_the_log_and_its_venue_is_told() {
    for checkpoint_heights in [1, 8, 256, 512, 4096] {
        let (network, mut execution) =
            execution(Protocol { checkpoint_heights, ..Protocol::default() });
        let mut order = |batches| execution.execute(Time::default(), batches, Bytes::new());
        let slice = slices(&network.chain, 0, 2).remove(0);
        assert_eq!(order(vec![slice.clone()]).executed.dropped, []);
        let dropped = Vec::from_iter((0..1024).flat_map(|_| order(Vec::new()).executed.dropped));
        assert_eq!(dropped, [(slice.digest(), DropReason::AfterUnused)]);
        assert!((0..4096).all(|_| order(Vec::new()).batches.is_empty()));
    }
}

#[test]
fn checkpoints_that_a_load_causes_do_not_keep_an_abandoned_net() {
    let (network, mut execution) =
        execution(Protocol { checkpoint_transactions: 200, ..Protocol::default() });
    let mut order = |batch| execution.execute(Time::default(), vec![batch], Bytes::new());
    order(slices(&network.chain, 0, 2).remove(0));
    let others = (100..1124).map(|it| network.batch(it, u64::MAX, &[Transaction::Noop {}]));
    assert_eq!(others.flat_map(|other| order(other).executed.dropped).count(), 1);
}
