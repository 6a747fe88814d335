//! Every validator completes a net in the same height, whatever happens while its slices wait.

use tidewater_types::*;

use crate::network::{Network, venue_key};

/// A net of `count` slices, from `first_nonce` on.
fn slices(network: &Network, first_nonce: u64, count: u8) -> Vec<Batch> {
    let posting = |(account, delta)| Posting { account: AccountId(account), delta };
    let trade = Instruction::from(Transaction::Settle([(0, -1), (1, 1)].map(posting).into()));
    let net = [Transaction::from(Net::try_from(vec![trade]).unwrap())];
    let slice = |index: u8| {
        let plain = *network.batch(first_nonce + u64::from(index), u64::MAX, &net).terms();
        let terms = BatchTerms { after: (index > 0).then(|| plain.first_nonce - 1), ..plain };
        let place = (None, Some(Slice { index, count }));
        Batch::of_slice(0, &network.chain, &venue_key(), terms, place, &[], &net).unwrap()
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
        let slices = slices(&network, 3 * net as u64, 3);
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
    for slice in slices(&network, 0, 3) {
        network.submit(0, &slice, 0);
        network.run_ms(3000);
    }
    assert_eq!(network.records(0).map(|record| record.results.len()).max(), Some(3));
}
