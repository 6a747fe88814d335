//! The awkward venues send nets too.

use tidewater_sim::Count::*;
use tidewater_sim::{Harm, Moment};

use crate::script::*;

#[test]
fn every_validator_nets_alike_through_power_cuts_and_a_lost_disk() {
    validators(4)
        .with_nets()
        .during(500..4000, [1], harm(Harm::Wipe))
        .during(10_000..10_500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_through(&[TradesSettled, TradesFailed, HeightsFetched, PowerCuts]);
}

#[test]
fn every_validator_gathers_slices_alike_through_checkpoints_power_cuts_and_a_lost_disk() {
    validators(4)
        .with_slices()
        .protocol(|it| it.checkpoint_heights = 8)
        .pruning()
        .during(500..8000, [1], harm(Harm::Wipe))
        .during(12_000..12_500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_through(&[TradesSettled, CheckpointsFetched, PowerCuts]);
}
