//! Reads at validators that are cut off, slow or far away.

use std::time::Duration;

use tidewater_types::Transaction;

use crate::network::Network;

#[test]
fn a_validator_that_is_cut_off_reads_its_last_certified_state() {
    let mut were_ahead = 0;
    for ms in (2000..2400).step_by(20) {
        let mut network = Network::of(4);
        network.world = true;
        (0..4).for_each(|id| network.start(id));
        network.run_ms_with(ms, |network| {
            let batch = network.batch(network.now_ms() / 10, u64::MAX, &[Transaction::Noop {}]);
            network.offer(1, &batch, 0);
        });
        network.link(0, false);
        network.run_ms(500);
        let status = network.status(0);
        let certified = *network.record(0, status.certified_height).header();
        were_ahead += usize::from(network.read_height(0) > Some(certified.height));
        assert_eq!(network.root_at(0, certified.height), Some(certified.state), "at {ms} ms");
    }
    assert!(were_ahead > 0);
}

/// Each of its syncs takes as long as 100 heights, so it orders none of them itself.
#[test]
fn a_validator_with_a_very_slow_disk_serves_reads_after_a_restart() {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(2000);
    let before = network.read_height(3);
    network.salts.insert(3, [99; 8]);
    network.slow_disks.insert(3);
    network.cut_power(3);
    for _ in 0..6 {
        network.run_ms(10_000);
        network.finish_one_sync(3);
    }
    assert!(network.read_height(3) > before);
}

#[test]
fn a_far_validator_catches_up_with_peers_that_set_no_least_round() {
    let mut network = Network::of(4);
    (network.keeps_logs, network.tuning.waits.min_round) = (true, Duration::ZERO);
    network.far.insert(3, 600);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(2000);
    network.link(3, false);
    network.run_ms(4000);
    network.salts.insert(3, [99; 8]);
    network.cut_power(3);
    network.run_ms(20_000);
    let lag = network.height(0) - network.height(3);
    assert!(network.status(3).serves_reads && lag < 32, "it is {lag} heights behind");
}

/// Its clock and its peers' play no part.
#[test]
fn a_read_index_names_no_height_that_was_final_before_it_was_taken() {
    let mut network = Network::with_protocol(4, Default::default());
    network.far.insert(3, 150);
    (0..4).for_each(|id| network.start(id));
    for _ in 0..20 {
        network.run_ms(130);
        let (last_final, sent) = (network.height(0), network.read_index(3).sent);
        assert!((0..500).any(|_| {
            network.run_ms(10);
            network.read_index(3).ordered > sent
        }));
        assert!(network.read_index(3).height.0 > last_final);
    }
}
