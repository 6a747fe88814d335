//! Liars that claim every height need only one honest peer that seems ahead, and a validator believes that it is behind.

use tidewater_types::{Height, Round, Transaction};
use tidewater_validator::Message;

use crate::network::Network;

/// Every third validator lies: it signs no header, and claims every height. For a while `f + 1` of the honest get no parcel.
/// The other `f` execute far ahead, and are too few to certify anything.
#[test]
fn heights_that_a_few_have_only_executed_do_not_keep_the_rest_from_fetching_parcels() {
    const SIZE: u16 = 16;
    let mut network = Network::of(SIZE);
    let (liars, honest): (Vec<_>, Vec<_>) = (0..SIZE).partition(|id| id % 3 == 2);
    let (holders, rest) = honest.split_at(liars.len());
    let boast = |network: &mut Network| {
        for liar in &liars {
            let claim = Message::Progress { height: Height(1 << 40), round: Round(0) };
            network.tell(*liar, honest.iter().copied(), claim);
        }
    };
    (0..SIZE).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.stuck.extend(&liars);
    network.without_parcels.extend(rest);
    network.submit(holders[0], &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    network.run_ms_with(20_000, boast);
    let status = network.status(holders[0]);
    assert!(status.ordered_height > status.certified_height + 18, "{status:?}");

    network.without_parcels.clear();
    network.run_ms_with(5000, boast);
    for id in honest {
        assert!(network.height(id) >= status.ordered_height.0, "{:?}", network.status(id));
    }
}
