//! The chain needs a validator whose next heights are pruned everywhere, and no further checkpoint will be made without it.

use std::ops::Range;

use tidewater_types::{Height, Protocol, Round, Transaction, ValidatorId};
use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::Network;

const CHECKPOINT: u64 = 64;

/// The victim is the last of the honest.
fn pruning_beside(ids: Range<u16>) -> (Network, Liars) {
    let protocol = Protocol { checkpoint_heights: CHECKPOINT, ..Protocol::default() };
    let mut network = Network::with_protocol(ids.end, protocol);
    network.pruning = true;
    (0..ids.start).for_each(|id| network.start(id));
    let mut liars = Liars::new(ids.clone());
    liars.passed_over.insert(ValidatorId(ids.start - 1));
    (network, liars)
}

/// The victim's graph is full. Each liar claims the height, and drops its link just before the request is overdue.
#[test]
fn requests_for_heights_leave_room_to_ask_for_a_checkpoint() {
    const VICTIM: u16 = 42;
    const LIARS: Range<u16> = 43..64;
    let (mut network, mut liars) = pruning_beside(LIARS);
    liars.run_ms(&mut network, 1000, 0..LIARS.start, &[]);
    network.starved.insert(VICTIM);
    network.submit(0, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    while network.status(0).round <= network.status(VICTIM).round + 1 {
        liars.run_ms(&mut network, 50, 0..LIARS.start, &[]);
    }
    network.run_ms(1000);
    network.overhear();
    let stopped_at = network.height(0);
    assert!(network.height(VICTIM) < CHECKPOINT && stopped_at > 2 * CHECKPOINT);

    let claim = Message::Progress { height: Height(stopped_at), round: Round(0) };
    let mut play = |network: &mut Network| {
        network.overhear();
        for liar in LIARS {
            match (network.now_ms() / 10 + 4 * u64::from(liar)) % 84 {
                0 => network.set_link(VICTIM, liar, false),
                1 => {
                    network.set_link(VICTIM, liar, true);
                    network.say(liar, VICTIM, claim.clone());
                }
                _ => {}
            }
        }
    };
    network.run_ms_with(10_000, &mut play);
    assert_eq!(network.height(0), stopped_at);
    network.starved.clear();
    assert!((0..300).any(|_| {
        network.run_ms_with(1000, &mut play);
        network.height(0) > stopped_at + 4
    }));
}
