//! Payments and reads after a start, a long stall or a silence.

use tidewater_types::{Height, Time, Timestamp, Transaction};
use tidewater_validator::Record;

use crate::network::Network;

/// Four validators, of which the first `running` have run for a while.
fn network(running: u16) -> Network {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    (0..running).for_each(|id| network.start(id));
    network.run_ms(5000);
    network
}

fn committed(network: &Network) -> usize {
    network.records(0).map(|record| record.results.len()).sum()
}

fn pay(network: &mut Network, carrier: u16, nonce: u64) {
    let batch = network.batch((1 << 40) + nonce, u64::MAX, &[Transaction::Noop {}]);
    network.submit(carrier, &batch, 0);
}

#[test]
fn after_a_start_on_a_damaged_log_reads_soon_open_and_never_fall() {
    let mut network = network(4);
    network.run_ms(10_000);
    let before = network.read_height(1).unwrap();
    network.start_damaged(1, |log| log.truncate(log.len() / 2));
    network.run_ms_with(3000, |network| {
        assert!(network.read_height(1).is_none_or(|height| height >= before));
    });
    assert!(network.read_height(1).is_some());
}

/// Parcels lapse by rounds, and standbys wait by them, so both must slow down with the chain.
#[test]
fn payments_commit_beside_f_dead_and_one_validator_that_is_two_seconds_away() {
    let mut network = network(3);
    network.far.insert(2, 2000);
    for (nonce, carrier) in [0, 2].into_iter().enumerate() {
        pay(&mut network, carrier, nonce as u64);
        network.run_ms(120_000);
        assert_eq!(committed(&network), nonce + 1);
    }
}

#[test]
fn the_chain_is_at_its_usual_pace_ten_seconds_after_a_long_stall() {
    let mut network = network(3);
    network.link(2, false);
    pay(&mut network, 0, 0);
    network.run_ms(600_000);
    network.link(2, true);
    network.run_ms(10_000);
    assert_eq!(committed(&network), 1);
    pay(&mut network, 2, 1);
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
    network.salts.insert(1, [9; 8]);
    network.start_damaged(1, |log| {
        log.truncate(log.len() / 2);
        log.retain(|it| !matches!(it, Record::Height { .. }));
    });
    network.link(1, false);
    network.run_ms(3000);
    assert!(network.status(1).ordered_height > Height(0));
    assert_eq!(network.read_height(1), None);
}

/// The draft needs the acknowledgement of one whose vertices reach nobody for a while.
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
