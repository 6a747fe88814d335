//! Bugs that the simulator found, each cut down to a script. `journal/simulator.md` tells them.

use tidewater_lab::sim::Count::*;

use crate::script::*;

#[test]
fn requests_for_pruned_heights_do_not_crowd_out_the_request_for_a_checkpoint() {
    validators(4)
        .pruning()
        .during(500..12_000, [1], KILL)
        .keeps_its_promises_through(&[CheckpointsFetched]);
}
