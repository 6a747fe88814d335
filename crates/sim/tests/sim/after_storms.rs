//! Accusations outlast the bad network that earned them, and liars can add their own.

use std::time::Duration;

use tidewater_sim::{Plan, Promise, Rigour, simulate};
use tidewater_types::Committee;

use crate::script::storm;

/// The network and the liars of the seed that showed it, with one storm for all its faults. About one run in three fails.
#[test]
#[should_panic(expected = "known issue accusations-outlast-a-storm")]
fn liars_gain_nothing_from_a_storm_that_is_over() {
    for seed in 0..40 {
        let mut plan = Plan { seed, ..Plan::draw(16, 630_054, Rigour::Cargo) };
        (plan.incidents, plan.calm) = (Vec::new(), Duration::ZERO);
        let [at, lasts] = [1, 3 + seed % 3].map(Duration::from_secs);
        plan.add(at, lasts, Committee::of(16).members().collect(), storm(0.02, 400));
        if let Some(violation) = simulate(&plan).violation {
            assert_eq!(violation.promise, Promise::BoundedWait, "{violation:?}");
            panic!("known issue accusations-outlast-a-storm: with seed {seed}, {violation:?}");
        }
    }
}
