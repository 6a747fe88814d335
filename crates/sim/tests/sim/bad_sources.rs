//! Validators come back among peers that serve history badly.

use std::time::Duration;

use tidewater_sim::{Count, Figures, Plan, Rigour, ServingFault, Traitor, simulate};
use tidewater_types::ValidatorId;

use crate::script::KILL;

const SECOND: Duration = Duration::from_secs(1);

/// The liars are its nearest peers.
///
/// The limit is 2 s for the links and the heights, 3.5 s for 32 rounds to be collected, and 1 s for a
/// vertex of its own to be ordered.
#[test]
fn no_way_of_serving_badly_holds_back_a_return() {
    for serving_fault in
        [ServingFault::Drip, ServingFault::Falsify, ServingFault::Deny, ServingFault::Stall]
    {
        let traitors =
            [1, 8, 9].map(|id| (ValidatorId(id), Traitor::BadSource(serving_fault))).into();
        let mut plan = Plan { traitors, rate: 1000, ..Plan::internet(13, 0) };
        plan.add(SECOND, 12 * SECOND, [ValidatorId(0)].into_iter().collect(), KILL);
        plan.calm = 21 * SECOND;
        let figures = Figures::of(&plan, SECOND, Duration::ZERO);
        assert_eq!(figures.violation, None);
        assert!(simulate(&plan).tally.of(Count::Lies) > 0, "no liar was asked");
        assert!(figures.catch_up_ms.max <= 6500, "{serving_fault:?}: {figures:?}");
    }
}

#[test]
fn long_outages_break_no_promise_and_often_end_with_a_checkpoint() {
    const SEEDS: u64 = 16;

    let mut with_a_checkpoint = 0;
    for seed in 0..SEEDS {
        let plan = Plan::draw(4 + seed as usize % 4, seed, Rigour::Returns);
        let outcome = simulate(&plan);
        assert_eq!(outcome.violation, None, "seed {seed}");
        with_a_checkpoint += outcome.tally.of(Count::CheckpointsFetched).min(1);
    }
    assert!(with_a_checkpoint >= SEEDS / 4, "{with_a_checkpoint} of {SEEDS}");
}
