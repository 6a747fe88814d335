//! A header commits to all earlier headers. A validator must compute the same
//! root however it came by its state.

use tidewater_sim::Count::*;
use tidewater_sim::{Harm, Moment};

use crate::script::*;

#[test]
fn validators_agree_on_the_history_after_power_cuts_a_lost_disk_and_a_peers_checkpoint() {
    validators(4)
        .pruning()
        .during(500..12_000, [1], harm(Harm::Wipe))
        .during(20_000..20_500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_through(&[CheckpointsFetched, PowerCuts]);
}
