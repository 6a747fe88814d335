//! Liars that once stopped the heights, or a round, keep no cycle waiting for more than the target of 5 s.

use std::time::Duration;

use tidewater_sim::{Bounds, Count, Figures, Plan, Tally, Traitor};
use tidewater_types::{Committee, ValidatorId};
use tidewater_workload::Behaviour::{self, *};

const ONSET: Duration = Duration::from_secs(1);
const TARGET: Duration = Duration::from_secs(5);

/// Every third validator lies for `seconds`.
#[track_caller]
fn keeps_the_target(behaviour: Behaviour, size: usize, seconds: u64) -> Tally {
    figures_within_the_target(behaviour, size, seconds).tally
}

#[track_caller]
fn figures_within_the_target(behaviour: Behaviour, size: usize, seconds: u64) -> Figures {
    let liars = (0..Committee::of(size).max_faulty() as u16).map(|nth| ValidatorId(3 * nth));
    let traitors = liars.map(|id| (id, Traitor::Liar(behaviour, ONSET))).collect();
    let calm = ONSET + Duration::from_secs(seconds);
    let mut plan = Plan { traitors, calm, rate: 200, ..Plan::internet(size, 0) };
    plan.scale_bytes();
    let figures = Figures::of(&plan, ONSET, TARGET);
    let bounds = Bounds { wait: TARGET, ..Bounds::of(&plan) };
    assert!(figures.are_within(bounds), "under `{behaviour}`: {figures:?}");
    figures
}

#[test]
fn a_conviction_in_every_third_round_does_not_keep_the_slots_undecided() {
    assert!(keeps_the_target(Spoil, 31, 9).of(Count::Convictions) >= 5);
}

/// With fewer validators two full vertices fit one share.
#[test]
fn a_vote_that_is_too_heavy_to_cite_is_not_needed() {
    let tally = keeps_the_target(Seesaw, 64, 6);
    assert!(tally.of(Count::Convictions) == 0 && tally.of(Count::Lies) > 0, "{tally:?}");
}

/// The target alone does not show this: asking one liar after another held a round for 3.4 s, and still met it.
#[test]
fn a_height_that_one_honest_validator_has_is_not_sought_from_each_liar_in_turn() {
    let Figures { tally, round_ms, .. } = figures_within_the_target(Outrun, 31, 8);
    assert!(tally.of(Count::HeightsFetched) > 0 && round_ms.max < 2000, "{round_ms:?} {tally:?}");
}

#[test]
fn lying_leaders_that_leave_their_slots_undecided_are_replaced() {
    let Figures { tally, wait_ms, .. } = figures_within_the_target(Straddle, 31, 30);
    assert!(wait_ms.p50 < 1000 && wait_ms.max < 4500, "{wait_ms:?}");
    assert!(tally.of(Count::TraitorsStruck) > 0, "{tally:?}");
    assert_eq!(tally.of(Count::TraitorsLeading), 0, "{tally:?}");
    assert!(tally.of(Count::AnchorsIndirect) > 0 && tally.of(Count::Convictions) == 0, "{tally:?}");
}

#[test]
fn honest_anchors_that_are_too_slow_to_cite_do_not_stop_the_heights() {
    assert!(keeps_the_target(Topple, 31, 9).of(Count::Convictions) >= 3);
}

/// With fewer validators two full vertices fit one share.
#[test]
fn liars_that_are_for_ever_about_to_come_do_not_stop_the_rounds() {
    assert!(keeps_the_target(Wedge, 64, 8).of(Count::Convictions) >= 7);
}
