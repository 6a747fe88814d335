//! Faults on a chain with a past.

use tidewater_sim::Count::*;
use tidewater_sim::{Harm, Moment, Rigour, Variant, sweep_variant};

use crate::script::*;

#[test]
fn the_heir_loses_its_disk_and_then_everyone_loses_power() {
    let tallies = validators(4)
        .with_a_past()
        .during(500..3000, [0], harm(Harm::Wipe))
        .during(6000..6500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_through(&[DisksHarmed, CheckpointsFetched, PowerCuts]);
    for count in [Seatings, Unseatings, Rekeys] {
        assert!(tallies.iter().all(|it| it.of(count) == 1), "{tallies:?}");
    }
}

#[test]
fn drawn_faults_break_no_promise() {
    let variant = Variant { past: true, ..Variant::default() };
    let summary = sweep_variant(variant, 4..8, 0..12, Rigour::MET, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    assert_eq!(summary.tally.of(Unseatings), 12);
}
