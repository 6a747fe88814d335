//! A validator says nothing that a power cut could make it forget.

use tidewater_types::Transaction;
use tidewater_validator::Record;

use crate::network::Network;

fn running() -> Network {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1500);
    network
}

#[test]
fn a_vertex_is_sent_only_once_it_is_synced() {
    let mut network = running();
    let signed = |network: &Network| network.stamps[&0].len();
    let sent =
        |network: &Network| network.proposed.values().filter(|it| it.contains_key(&0)).count();
    let before = (signed(&network), sent(&network));

    network.slow_disks.insert(0);
    network.run_ms(1000);
    assert!(signed(&network) > before.0);
    assert_eq!(sent(&network), before.1);

    network.slow_disks.clear();
    network.run_ms(1000);
    assert!(sent(&network) > before.1);
}

#[test]
fn a_parcel_is_in_the_log_before_the_vertex_that_acknowledges_it() {
    let mut network = running();
    network.submit(0, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    network.run_ms(1000);
    network.start_damaged(1, |log| {
        let parcel = log.iter().position(|record| matches!(record, Record::Parcel(_)));
        let acknowledgement = log.iter().position(
            |record| matches!(record, Record::Signed(signed) if !signed.vertex.acks().is_empty()),
        );
        assert!(parcel.unwrap() < acknowledgement.unwrap());
    });
}
