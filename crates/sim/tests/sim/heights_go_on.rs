//! Liars that once stopped the heights, or a round, keep no cycle waiting for more than the target of 5 s.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_sim::{Bounds, Count, Figures, Plan, Rigour, Tally, Traitor, simulate, sweep};
use tidewater_types::{Committee, ValidatorId};
use tidewater_workload::Behaviour::{self, *};

const ONSET: Duration = Duration::from_secs(1);
const TARGET: Duration = Duration::from_secs(5);

/// Every third validator lies for `seconds`.
fn among(behaviour: Behaviour, size: usize, seconds: u64) -> Plan {
    let liars = (0..Committee::of(size).max_faulty() as u16).map(|nth| ValidatorId(3 * nth));
    let traitors = liars.map(|id| (id, Traitor::Liar(behaviour, ONSET))).collect();
    let calm = ONSET + Duration::from_secs(seconds);
    let mut plan = Plan { traitors, calm, rate: 200, ..Plan::internet(size, 0) };
    plan.scale_bytes();
    plan
}

#[track_caller]
fn keeps_the_target(behaviour: Behaviour, size: usize, seconds: u64) -> Tally {
    is_within_the_target(&among(behaviour, size, seconds))
}

#[track_caller]
fn is_within_the_target(plan: &Plan) -> Tally {
    let figures = Figures::of(plan, ONSET, TARGET);
    let bounds = Bounds { wait: TARGET, ..Bounds::of(plan) };
    assert!(figures.are_within(bounds), "under {:?}: {figures:?}", plan.traitors);
    figures.tally
}

#[test]
fn a_conviction_in_every_third_round_does_not_keep_the_slots_undecided() {
    assert!(keeps_the_target(Spoil, 31, 9).of(Count::Convictions) >= 5);
}

#[test]
fn such_convictions_keep_the_target_whichever_leaders_are_drawn() {
    (0..20).into_par_iter().for_each(|renamings| {
        let plan = Plan { version_in_id: 11, renamings, ..among(Spoil, 31, 9) };
        let figures = Figures::of(&plan, ONSET, 12 * TARGET);
        assert!(figures.violation.is_none() && figures.unanswered == 0, "{figures}");
        let longest = Duration::from_millis(figures.longest_ms());
        assert!(longest <= TARGET, "{renamings}: {figures}");
    });
}

/// Before such votes were cited, each strike left a slot undecided, and a cycle took over 3 s.
#[test]
fn a_vote_that_rests_on_a_fresh_convict_keeps_no_cycle_waiting_for_a_judge() {
    [Spoil, Bait].into_par_iter().for_each(|behaviour| {
        let plan = Plan { liars_never_lead: true, ..among(behaviour, 31, 5) };
        let figures = Figures::of(&plan, ONSET, TARGET);
        assert!(figures.are_within(Bounds { wait: TARGET / 2, ..Bounds::of(&plan) }), "{figures}");
        assert!(figures.tally.of(Count::Convictions) >= 5, "{figures:?}");
    });
}

/// The liars' vertices come to rest on convicts, and once started the slow path in every round.
#[test]
fn such_convictions_leave_no_slot_undecided_and_seldom_start_the_slow_path() {
    let plan = Plan { liars_never_lead: true, ..among(Spoil, 31, 5) };
    let tally = is_within_the_target(&plan);
    assert!(tally.of(Count::Convictions) >= 5, "{tally:?}");
    assert_eq!(tally.of(Count::AnchorsIndirect), 0, "{tally:?}");
    // To make one vertex public, each of 21 honest validators vouches to the 30 others.
    assert!(tally.of(Count::VouchesForTraitors) <= 2 * 21 * 30, "{tally:?}");
}

#[test]
fn liars_that_are_aimed_at_fresh_convictions_keep_the_target() {
    assert!(keeps_the_target(BaitHeirs, 31, 5).of(Count::Convictions) >= 5);
}

#[test]
fn decoys_keep_no_vote_from_being_fetched_for_long() {
    assert!(keeps_the_target(Hush, 16, 7).of(Count::Lies) > 0);
}

#[test]
fn liars_that_choose_their_own_refusals_break_no_promise() {
    (0..6).into_par_iter().for_each(|seed| {
        let mut plan = Plan::draw(4 + 3 * (seed as usize % 3), seed, Rigour::Stalls);
        plan.traitors.values_mut().for_each(|it| *it = Traitor::Liar(Veto, Duration::ZERO));
        let outcome = simulate(&plan);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(outcome.tally.of(Count::Lies) > 0, "seed {seed}");
    });
}

/// With fewer validators two full vertices fit one share.
#[test]
fn a_vote_that_is_too_heavy_to_cite_is_waited_for() {
    (1..3).into_par_iter().for_each(|renamings| {
        let tally = is_within_the_target(&Plan { renamings, ..among(Seesaw, 64, 6) });
        assert!(tally.of(Count::Convictions) == 0 && tally.of(Count::Lies) > 0, "{tally:?}");
    });
}

/// In this draw of the leaders, an honest one's slot once stayed undecided for 4 s.
#[test]
fn such_a_vote_leaves_no_slot_undecided_beyond_the_target() {
    let plan = among(Seesaw, 64, 6);
    let figures = Figures::of(&plan, ONSET, 2 * TARGET);
    let (tally, bounds) = (&figures.tally, Bounds::of(&plan));
    assert!(figures.are_within(Bounds { wait: 2 * TARGET, ..bounds }), "{figures:?}");
    assert_eq!(figures.unanswered, 0, "{figures}");
    assert!(tally.of(Count::Convictions) == 0 && tally.of(Count::Lies) > 0, "{tally:?}");
    assert!(Duration::from_millis(figures.longest_ms()) <= TARGET, "{figures}");
}

/// It once kept the target at 64, and not at 100.
#[test]
fn a_vote_that_is_too_heavy_to_cite_is_waited_for_in_a_larger_committee() {
    assert!(keeps_the_target(Seesaw, 100, 6).of(Count::Lies) > 0);
}

#[test]
fn a_height_that_one_honest_validator_has_is_not_sought_from_each_liar_in_turn() {
    assert!(keeps_the_target(Outrun, 31, 8).of(Count::HeightsFetched) > 0);
}

#[test]
fn a_public_vertex_is_cited_whatever_is_thought_of_its_author() {
    assert!(keeps_the_target(Wedge, 64, 4).of(Count::Convictions) >= 7);
}

#[test]
fn some_seeds_of_these_liars_among_other_faults_keep_every_promise() {
    let summary = sweep(4..17, 0..13, Rigour::Stalls, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
}

/// In the first, a mute liar led a round that eight skipped ones had made overdue. In the second, a validator that
/// lacked parcels idled after each height that it fetched. In the last, a leader that had failed was waited for in
/// each of its rounds, since its anchors were too heavy to cite.
#[test]
fn seeds_that_once_waited_too_long_keep_their_bound() {
    for (size, seed, rigour) in [
        (16, 6_000_084, Rigour::Cargo),
        (16, 5_002_880, Rigour::Full),
        (10, 700_426, Rigour::Full),
        (28, 9_800_024, Rigour::Cargo),
    ] {
        assert_eq!(simulate(&Plan::draw(size, seed, rigour)).violation, None, "seed {seed}");
    }
}

/// The only leader left one slot undecided, and was refused its next seven. The wait grew by
/// those too, and the next liar to lead used it up.
#[test]
fn refused_slots_behind_an_undecided_one_do_not_lengthen_a_liars_turn() {
    let plan = Plan::draw(13, 9_520_059, Rigour::Stalls).with_drawn_changes();
    assert_eq!(simulate(&plan).violation, None);
}

/// An honest validator had become a suspect, and the traitor acknowledged none of its parcels.
#[test]
fn a_parcel_does_not_wait_for_suspicion_to_expire() {
    assert_eq!(simulate(&Plan::draw(4, 310_352, Rigour::Full)).violation, None);
}

/// Seed 9800024, up to its first incident. About one draw of its leaders in five once waited too long.
#[test]
fn a_liar_that_follows_a_failed_leader_keeps_no_batch_waiting_beyond_the_bound() {
    (3..40).into_par_iter().for_each(|renamings| {
        let mut plan = Plan { renamings, ..Plan::draw(28, 9_800_024, Rigour::Cargo) };
        (plan.incidents, plan.calm) = (Vec::new(), Duration::from_secs(8));
        assert_eq!(simulate(&plan).violation, None, "{renamings}");
    });
}

/// The heights go on, with no other fault. Parcels live for six rounds here.
#[test]
fn no_batch_waits_beyond_the_bound_beside_a_validator_that_runs_twice() {
    [14, 23, 30, 34].into_par_iter().for_each(|seed| {
        let (traitors, calm) = ([(ValidatorId(0), Traitor::Twin)].into(), Duration::from_secs(10));
        let drawn = Plan::draw(4, 77_600_154, Rigour::Full);
        let plan = Plan { seed, traitors, incidents: Vec::new(), calm, ..drawn };
        assert_eq!(simulate(&plan).violation, None, "network {seed}");
    });
}

/// A batch once waited through fourteen heights and a change of epoch, beside two `omit` liars.
#[test]
fn no_batch_waits_beyond_the_bound_across_a_change_of_epoch() {
    let plan = Plan::draw(8, 12_003_009, Rigour::Cargo).with_drawn_changes();
    assert_eq!(simulate(&plan).violation, None);
}
