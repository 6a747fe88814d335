//! Accusations must not outlast the bad network that earned them, since liars can add their own. Nor must long waits.

use std::time::Duration;

use tidewater_sim::{Figures, Plan, Rigour, simulate};
use tidewater_types::{Committee, ValidatorId};
use tidewater_workload::Behaviour;

use crate::script::{liar, storm};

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

/// Slow leaders fail whatever the waits, since they are suspects. Those once grew to 11 s, which the liar then used up.
#[test]
fn slow_validators_do_not_earn_a_liar_long_waits() {
    for seed in 0..12 {
        let mut plan = Plan::internet(4, seed);
        plan.traitors.insert(ValidatorId(3), liar(Behaviour::Hoard));
        let [at, lasts, target] = [1, 40, 10].map(Duration::from_secs);
        plan.add(at, lasts, [0, 1].map(ValidatorId).into_iter().collect(), storm(0.0, 400));
        let figures = Figures::of(&plan, at, 3 * target);
        assert_eq!(figures.violation, None, "with seed {seed}");
        assert!(figures.wait_ms.max < target.as_millis() as u64, "seed {seed}: {figures:?}");
    }
}
