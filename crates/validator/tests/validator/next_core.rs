//! What the next core's host promises beyond the simulator's judge: drafts, reads and an idle chain.

use tidewater_types::{Preview, Protocol, Transaction};

use crate::drafts::{committed, dated, time_ms};
use crate::network::Network;

const AHEAD_MS: u64 = 100_000;

/// Four validators, of which the first `running` have run for a while with clocks that are fast.
fn network(running: u16) -> Network {
    let protocol = Protocol { preview: Preview::CORE, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    network.keeps_logs = true;
    network.fast.extend((0..4).map(|id| (id, AHEAD_MS)));
    (0..running).for_each(|id| network.start(id));
    network.run_ms(5000);
    network
}

fn pay(network: &mut Network, carrier: u16, nonce: u64, hold_ms: u64) {
    let batch = network.batch((1 << 40) + nonce, u64::MAX, &[Transaction::Noop {}]);
    network.submit(carrier, &batch, hold_ms);
}

#[test]
fn an_idle_chain_slows_down_and_wakes_for_a_carrier_or_a_standby() {
    for (hold_ms, within_ms) in [(0, 600), (500, 1500)] {
        for phase_ms in [0, 700, 1400] {
            let mut network = network(4);
            let before = network.height(0);
            network.run_ms(20_000 + phase_ms);
            assert!((5..=20).contains(&(network.height(0) - before)));
            assert!(network.synced_notes.is_empty(), "the time lags only because the chain rests");
            pay(&mut network, 2, 0, hold_ms);
            network.run_ms(within_ms);
            assert_eq!(committed(&network), 1, "held for {hold_ms} ms, {phase_ms} ms on");
        }
    }
}

#[test]
fn after_a_start_in_an_idle_chain_reads_soon_open_and_never_fall() {
    let mut network = network(4);
    network.run_ms(10_000);
    let before = network.read_height(1).unwrap();
    network.start_damaged(1, |log| log.truncate(log.len() / 2));
    network.run_ms_with(3000, |network| {
        assert!(network.read_height(1).is_none_or(|height| height >= before));
    });
    assert!(network.read_height(1).is_some());
}

#[test]
fn a_draft_commits_beside_f_dead_and_again_after_a_start_of_all() {
    let mut network = network(3);
    for nonce in 0..2 {
        network.submit(0, &dated(&network, nonce, time_ms(&network) + 10_000), 0);
        network.run_ms(2000);
        assert_eq!(committed(&network), nonce as usize + 1);
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        network.run_ms(10_000);
    }
}

/// The clocks are put right just after the draft's date, so the chain's time cannot expire it.
#[test]
fn no_stall_or_start_lets_a_draft_commit_after_its_true_life() {
    type Event = fn(&mut Network);
    let events: [(&str, Event); 5] = [
        ("nothing", |network| network.run_ms(15_000)),
        ("a stall", |network| network.freeze_ms(15_000)),
        ("a stall until the time moves", |network| network.freeze_ms(AHEAD_MS + 1000)),
        ("a stop until the time moves", |network| {
            network.freeze_ms(AHEAD_MS + 1000);
            (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        }),
        ("starts in turn", |network| {
            network.freeze_ms(AHEAD_MS + 1000);
            for id in 0..3 {
                network.start_damaged(id, |_| ());
                network.run_ms(1500);
            }
        }),
    ];
    for (name, event) in events {
        let mut network = network(3);
        let draft = dated(&network, 0, time_ms(&network) + 10_000);
        network.fast.clear();
        event(&mut network);
        network.submit(0, &draft, 0);
        pay(&mut network, 0, 0, 0);
        network.run_ms(8000);
        assert_eq!(committed(&network), 1, "only the payment may commit after {name}");
    }
}

/// The clocks leap, the draft is dated, and they are put right in a stall that lasts as long as the
/// leap. Of those who may then acknowledge it, validator 2 was away throughout, and validator 3 stands
/// for a liar, since its uptime hides the stall. So all depends on validator 1.
#[test]
fn one_that_helped_to_commit_a_drafts_date_never_takes_an_old_draft_for_a_young_one() {
    for (learns_late, restarts) in [(true, false), (false, true)] {
        let mut network = network(4);
        network.link(2, false);
        network.run_ms(5000);
        network.stuck.extend(learns_late.then_some(1));
        network.fast.extend([0, 1, 3].map(|id| (id, 2 * AHEAD_MS)));
        while time_ms(&network) < network.now_ms() + 3 * AHEAD_MS / 2 {
            assert!(network.now_ms() < AHEAD_MS, "the time has not gone ahead");
            network.run_ms(100);
        }
        // The leap itself ends all earlier drafts.
        network.run_ms(15_000);
        let old = dated(&network, 0, time_ms(&network) + 30_000);

        network.fast.extend((0..4).map(|id| (id, AHEAD_MS)));
        network.freeze_ms(AHEAD_MS);
        network.stood_still.insert(3, AHEAD_MS);
        network.stuck.clear();
        if restarts {
            network.start_damaged(1, |_| ());
        }
        network.link(2, true);
        network.link(0, false);
        network.submit(3, &old, 0);
        pay(&mut network, 3, 0, 0);
        network.run_ms(20_000);
        let committed: usize = network.records(1).map(|record| record.results.len()).sum();
        assert_eq!(committed, 1, "only the payment may commit; restarts: {restarts}");
    }
}

/// The first height after the stall may have a time from before it, and then drops the
/// acknowledgements that it orders. The parcel needs all three, and must not wait until it lapses.
#[test]
fn an_acknowledgement_that_no_height_has_counted_is_repeated() {
    for busy_ms in (100..400).step_by(20) {
        let mut network = network(3);
        network.far.insert(1, 40);
        pay(&mut network, 0, 0, 0);
        network.run_ms(busy_ms);
        network.freeze_ms(10_000);
        pay(&mut network, 1, 1, 0);
        network.run_ms(2000);
        assert_eq!(committed(&network), 2, "stalled {busy_ms} ms after a payment");
    }
}

#[test]
fn the_status_shows_the_leader_and_a_graph_with_its_anchors_and_edges() {
    let status = network(3).status(0);
    let leaders = Vec::from_iter(status.peers.iter().filter(|peer| peer.in_leader_set));
    let anchored = status.graph.iter().rfind(|round| !round.committed.is_empty()).unwrap();
    assert!(leaders.len() == 1 && anchored.committed.contains(leaders[0].validator));
    assert_eq!(anchored.authors.len(), 3);
    assert_eq!(anchored.parents, Some(vec![anchored.authors; 3]));
    assert!(status.peers[1].round >= anchored.round && status.peers[3].round.0 == 0);
}

/// Parcels lapse by rounds, and standbys wait by them, so both must slow down with the chain.
#[test]
fn payments_commit_beside_f_dead_and_one_validator_that_is_two_seconds_away() {
    let mut network = network(3);
    network.far.insert(2, 2000);
    for (nonce, carrier) in [0, 2].into_iter().enumerate() {
        pay(&mut network, carrier, nonce as u64, 0);
        network.run_ms(120_000);
        assert_eq!(committed(&network), nonce + 1);
    }
}

#[test]
fn the_chain_is_at_its_usual_pace_ten_seconds_after_a_long_stall() {
    let mut network = network(3);
    network.link(2, false);
    pay(&mut network, 0, 0, 0);
    network.run_ms(600_000);
    network.link(2, true);
    network.run_ms(10_000);
    assert_eq!(committed(&network), 1);
    pay(&mut network, 2, 1, 0);
    network.run_ms(600);
    assert_eq!(committed(&network), 2);
}
