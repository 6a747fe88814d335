//! A council lists assets, and suspends and resumes venues, while validators fail.

use tidewater_sim::Count::*;
use tidewater_sim::{Harm, Moment, Rigour, Variant, sweep_variant};

use crate::script::*;

#[test]
fn a_validator_that_lost_its_disk_takes_the_councils_state_from_a_checkpoint() {
    validators(4)
        .with_decrees_and_nets()
        .pruning()
        .during(3000..15_000, [1], harm(Harm::Wipe))
        .during(20_000..20_500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_through(&[Listings, SuspendedHeights, CheckpointsFetched, PowerCuts]);
}

#[test]
fn decrees_break_no_promise_under_drawn_faults() {
    let variant = Variant { decrees_and_nets: true, ..Variant::default() };
    let summary = sweep_variant(variant, 4..8, 0..12, Rigour::MET, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for count in [Listings, SuspendedHeights, PowerCuts, HeightsFetched] {
        assert!(summary.tally.of(count) > 0, "no {count:?} in the whole sweep");
    }
}
