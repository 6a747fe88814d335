//! What the next core's host promises beyond the simulator's judge: reads and an idle chain.

use tidewater_types::{Height, Preview, Protocol, Time, Timestamp, Transaction};
use tidewater_validator::Record;

use crate::network::Network;

/// Four validators, of which the first `running` have run for a while.
fn network(running: u16) -> Network {
    let protocol = Protocol { preview: Preview::CORE, ..Protocol::default() };
    let mut network = Network::resting(4, protocol);
    network.keeps_logs = true;
    (0..running).for_each(|id| network.start(id));
    network.run_ms(5000);
    network
}

fn committed(network: &Network) -> usize {
    network.records(0).map(|record| record.results.len()).sum()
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
            pay(&mut network, 2, 0, hold_ms);
            network.run_ms(within_ms);
            assert_eq!(committed(&network), 1, "held for {hold_ms} ms, {phase_ms} ms on");
        }
    }
}

#[test]
fn an_idle_chain_wakes_for_a_read_and_then_rests_again() {
    let mut network = network(4);
    network.run_ms(10_000);
    for _ in 0..5 {
        let next = network.height(1) + 1;
        network.hasten(1, Height(next));
        network.run_ms(200);
        assert!(network.height(1) >= next);
    }
    let before = network.height(1);
    network.run_ms(10_000);
    assert!(network.height(1) <= before + 8 && network.status(1).term == Some(1));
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

/// A folder without that mark would pass for drained at a hand-over.
#[test]
fn a_wiped_validators_log_says_that_it_has_forgotten() {
    let mut network = network(3);
    network.start_holding(3, &[]);
    network.run_ms(100);
    assert_eq!(network.forgettings(3), 1);
}

#[test]
fn heights_that_a_start_orders_again_from_its_own_log_open_no_reads() {
    let mut network = network(4);
    network.run_ms(10_000);
    network.start_damaged(1, |log| {
        log.truncate(log.len() / 2);
        log.retain(|it| !matches!(it, Record::Height { .. }));
    });
    network.link(1, false);
    network.run_ms(3000);
    assert!(network.status(1).ordered_height > Height(0));
    assert_eq!(network.read_height(1), None);
}

/// The draft needs one whose vertices reach nobody for a while. Its other way in takes a second.
#[test]
fn an_acknowledgement_in_a_vertex_that_was_never_ordered_is_repeated() {
    let mut network = network(4);
    let leader = network.leaders_of(0, network.status(0).round.0 + 1)[0].0;
    let [needed, abstainer] = [1, 2].map(|nth| (leader + nth) % 4);
    network.without_parcels.insert(abstainer);
    network.muffled.insert(needed);
    let draft = network.draft(0, Time { ms: Timestamp(60_000), ..Time::default() });
    network.submit(leader, &draft, 0);
    network.run_ms(300);
    assert_eq!(network.batches_ordered(leader), 0);
    network.muffled.clear();
    network.run_ms(700);
    assert_eq!(network.batches_ordered(leader), 1);
}
