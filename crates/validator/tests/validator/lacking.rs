//! Honest peers say that they lack a height which they have yet to certify. Liars then keep them from being asked again.

use std::ops::Range;

use bytes::Bytes;
use tidewater_types::{Height, Round, ValidatorId};
use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::{Network, first_height};

const VICTIM: u16 = 42;
const LIARS: Range<u16> = 43..64;

fn link_the_rest(network: &mut Network, up: bool) {
    for one in 0..VICTIM {
        (0..one).for_each(|other| network.set_link(one, other, up));
    }
}

/// The chain needs the victim, which is too far behind for vertices.
fn with_a_victim_that_has_asked_too_soon() -> Network {
    let (mut network, mut liars) = (Network::of(LIARS.end), Liars::new(LIARS));
    (0..=VICTIM).for_each(|id| network.start(id));
    liars.passed_over.insert(ValidatorId(VICTIM));
    liars.run_ms(&mut network, 1000, 0..LIARS.start, &[]);

    // The rest order some heights, and at first their signatures reach only the victim.
    network.link(VICTIM, false);
    network.stuck.extend(0..VICTIM);
    liars.run_ms(&mut network, 1000, 0..VICTIM, &[]);
    network.run_ms(500);
    link_the_rest(&mut network, false);
    network.stuck.clear();
    network.unanswered.insert(VICTIM);
    network.link(VICTIM, true);
    network.run_ms(8000);

    network.link(VICTIM, false);
    network.unanswered.clear();
    link_the_rest(&mut network, true);
    while network.height(0) < 80 {
        liars.run_ms(&mut network, 100, 0..VICTIM, &[]);
    }
    network.run_ms(1000);
    network.overhear();
    network
}

/// One liar at a time claims the height, and gives a false answer just before the request is overdue.
#[test]
fn a_peer_that_once_lacked_a_height_is_asked_for_it_again() {
    let mut network = with_a_victim_that_has_asked_too_soon();
    let stopped_at = network.height(0);
    let claim = |height| Message::Progress { height: Height(height), round: Round(0) };
    LIARS.for_each(|liar| network.set_link(VICTIM, liar, true));
    let mut answers = 0;
    assert!(LIARS.cycle().take(40).any(|liar| {
        for (_, to, request) in network.history_requests() {
            network.reply(to, VICTIM, &request, Some(Bytes::new()));
            if first_height(&request).is_some() {
                network.say(to, VICTIM, claim(0));
                answers += 1;
            }
        }
        network.say(liar, VICTIM, claim(network.height(VICTIM) + 1));
        if answers == 1 {
            network.link(VICTIM, true);
        }
        network.run_ms(800);
        network.height(0) > stopped_at + 4
    }));
}
