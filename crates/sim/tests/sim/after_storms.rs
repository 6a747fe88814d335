//! Accusations must not outlast the bad network that earned them, since liars can add their own.

use std::time::Duration;

use tidewater_sim::{Plan, Rigour, simulate};
use tidewater_types::Committee;

use crate::script::storm;

/// The network and the liars of the seed that showed it, with one storm for all its faults.
#[test]
fn liars_gain_nothing_from_a_storm_that_is_over() {
    for seed in 0..12 {
        let mut plan = Plan { seed, ..Plan::draw(16, 630_054, Rigour::Cargo) };
        (plan.incidents, plan.calm) = (Vec::new(), Duration::ZERO);
        let [at, lasts] = [1, 3 + seed % 3].map(Duration::from_secs);
        plan.add(at, lasts, Committee::of(16).members().collect(), storm(0.02, 400));
        assert_eq!(simulate(&plan).violation, None, "with seed {seed}");
    }
}
