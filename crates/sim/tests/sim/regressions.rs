//! Bugs that the simulator found, each cut down to a script. `journal/decisions/019-simulator.md` tells them.

use tidewater_sim::Count::*;
use tidewater_sim::{Fault, Moment, Traitor};

use crate::script::*;

#[test]
fn requests_for_pruned_heights_do_not_crowd_out_the_request_for_a_checkpoint() {
    validators(4)
        .pruning()
        .during(500..12_000, [1], KILL)
        .keeps_its_promises_in_both_protocols(&[CheckpointsFetched]);
}

/// The chain needs the one that returns, so nothing else moves the turn from peer to peer. All are
/// in one room, so that their answers come back together.
#[test]
fn a_pruned_height_is_not_asked_of_the_same_peer_for_ever() {
    for size in [4, 5, 6] {
        validators(size)
            .in_one_room()
            .pruning()
            .traitors([3], Traitor::Mortal)
            .during(500..8000, [1], KILL)
            .during(6000..6001, [3], KILL)
            .keeps_its_promises_in_both_protocols(&[CheckpointsFetched]);
    }
}

/// In a stall heights are still certified, and nobody proposes, so nothing else syncs the log.
#[test]
fn a_checkpoint_never_reaches_the_disk_before_the_heights_under_it() {
    validators(4)
        .protocol(|protocol| protocol.checkpoint_heights = 1)
        .during(1000..2000, [2, 3], Fault::Pause)
        .during(1900..2000, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_in_both_protocols(&[PowerCuts]);
}

/// Validator 1 logs vertices far faster than it executes them, so after a start it orders past the
/// only checkpoint, with no signatures for any of those heights.
#[test]
fn heights_that_are_ordered_here_and_pruned_everywhere_are_certified_by_a_checkpoint() {
    validators(4)
        .in_one_room()
        .pruning()
        .protocol(|protocol| protocol.checkpoint_heights = 60)
        .traitors([3], Traitor::Mortal)
        .during(0..3800, [1], Fault::Sloth)
        .during(3800..6500, [1], KILL)
        .during(6000..6001, [3], KILL)
        .keeps_its_promises_in_both_protocols(&[HeightsFetched]);
}
