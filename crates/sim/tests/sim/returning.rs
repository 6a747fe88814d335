//! Validators that come back among liars gain on the chain until they sign and serve reads.

use std::time::Duration;

use tidewater_sim::{Figures, Harm, Plan, Traitor};
use tidewater_types::ValidatorId;
use tidewater_workload::Behaviour;

use crate::script::harm;

const SECOND: Duration = Duration::from_secs(1);

/// Of the 21 that may be faulty, 8 are wiped and 13 hide their vertices from some. Ordering takes two
/// thirds of each validator's time before any has to catch up.
///
/// The limit is 2 s for the links and the heights, 5 s for 32 rounds to be collected, and 1 s for a vertex of
/// its own to be ordered.
#[test]
fn wiped_validators_with_little_cpu_to_spare_are_current_once_their_gap_is_collected() {
    let faulty = Vec::from_iter((0..21).map(|nth| ValidatorId(3 * nth + 1)));
    let (wiped, liars) = faulty.split_at(8);
    let traitors = liars.iter().map(|id| (*id, Traitor::Liar(Behaviour::Withhold, SECOND)));
    let mut plan = Plan { traitors: traitors.collect(), rate: 3000, ..Plan::internet(64, 0) };
    plan.add(2 * SECOND, 8 * SECOND, wiped.iter().copied().collect(), harm(Harm::Wipe));
    (plan.ordering_slowdown, plan.calm) = (22, 19 * SECOND);
    plan.scale_bytes();
    let figures = Figures::of(&plan, SECOND, Duration::ZERO);
    assert!(figures.violation.is_none() && figures.catch_up_ms.max <= 8000, "{figures:?}");
}
