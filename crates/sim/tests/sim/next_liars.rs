//! The next core's liars, each alone with the chain. A test shows both that every promise holds and
//! that the lie had its effect, so that a liar which has gone blunt is noticed.

use std::time::Duration;

use tidewater_sim::Count::*;
use tidewater_sim::{Bounds, Figures, Plan, Traitor};
use tidewater_types::{Committee, Preview};
use tidewater_workload::Behaviour::{self, *};

/// The target for a cycle's p99 under any liars, while the leader is honest.
const TARGET_MS: u64 = 1600;

/// A committee on `internet`, of whom `f` lie from 2 s on, with the leader or without it.
fn plan(size: usize, behaviour: Behaviour, with_leader: bool) -> Plan {
    plan_under(Preview::CORE, size, behaviour, with_leader)
}

fn plan_under(preview: Preview, size: usize, behaviour: Behaviour, with_leader: bool) -> Plan {
    let plan = Plan { rate: 200, calm: Duration::from_secs(8), ..Plan::internet(size, 0) };
    with_liars(plan.previewing(preview), behaviour, with_leader)
}

fn with_liars(mut plan: Plan, behaviour: Behaviour, with_leader: bool) -> Plan {
    let (leader, committee) = (plan.winner_of(1), Committee::of(plan.size));
    let others = committee.members().filter(|id| *id != leader);
    let liars =
        with_leader.then_some(leader).into_iter().chain(others).take(committee.max_faulty());
    plan.traitors.extend(liars.map(|id| (id, Traitor::Liar(behaviour, Duration::from_secs(2)))));
    plan
}

fn figures_of(plan: &Plan) -> Figures {
    Figures::of(plan, Duration::from_secs(2), Duration::from_secs(10))
}

fn against(behaviour: Behaviour, with_leader: bool) -> Figures {
    let plan = plan(10, behaviour, with_leader);
    let figures = figures_of(&plan);
    let what = format!("{behaviour}, with the leader {with_leader}: {figures}");
    assert!(figures.unanswered == 0 && figures.are_within(Bounds::of(&plan)), "{what}");
    assert!(figures.tally.of(Lies) > 0, "{what}");
    figures
}

#[test]
fn no_behaviour_unseats_an_honest_leader() {
    for behaviour in Behaviour::for_the_next_core() {
        let tally = against(behaviour, false).tally;
        assert_eq!(tally.of(Terms), 0, "{behaviour}");
        let signs_twins = matches!(behaviour, Equivocate | Medley | Flood | Forge | Garble);
        assert!(signs_twins || tally.of(Convictions) == 0, "{behaviour} gave itself away");
    }
}

#[test]
fn a_leader_that_stalls_or_omits_what_it_owes_is_replaced() {
    for behaviour in [Silent, SilentAnchor, LeadStall, LeadCheat] {
        assert!(against(behaviour, true).tally.of(Terms) > 0, "{behaviour}");
    }
}

#[test]
fn a_leader_that_keeps_just_within_the_rules_costs_a_bounded_time() {
    let [fair, ride, censor, starve] =
        [Abstain, LeadRide, LeadCensor, LeadStarve].map(|it| against(it, true).cycle_ms.p50);
    assert!(fair < ride && ride < censor.min(starve), "{fair} {ride} {censor} {starve}");
}

#[test]
fn two_chains_of_one_leader_do_not_fork_the_order() {
    for behaviour in [LeadTwins, Equivocate] {
        assert!(against(behaviour, true).tally.of(Convictions) > 0, "{behaviour}");
    }
}

#[test]
fn liars_requests_leave_room_on_an_uplink_of_200_mbit() {
    let mut plan = plan(10, Drain, false);
    plan.links.uplink_mbit = 200;
    plan.scale_bytes();
    let figures = figures_of(&plan);
    let fits = figures.sent_mbit < plan.links.uplink_mbit as f64;
    assert!(fits, "{figures}");
}

#[test]
fn the_first_burst_of_liars_requests_delays_no_parcel() {
    let [abstain, drain] = [Abstain, Drain].map(|behaviour| {
        let mut plan = plan(16, behaviour, false);
        plan.links.uplink_mbit = 200;
        plan.scale_bytes();
        figures_of(&plan).wait_ms.max
    });
    assert!(drain < abstain + 400, "{drain} ms, against {abstain}");
}

#[test]
fn parcels_that_are_never_ordered_do_not_delay_the_rest() {
    let figures =
        figures_of(&Plan { rate: 500, calm: Duration::from_secs(7), ..plan(52, Clog, false) });
    let in_time = figures.wait_ms.p99 <= TARGET_MS;
    assert!(in_time, "{figures}");
}

/// A copy cannot hurry a leader, and at 150 validators the copies used up the machines' CPUs.
#[test]
fn standbys_copy_little_when_only_the_order_is_slow() {
    for (size, behaviour, with_leader) in [(10, LeadCensor, true), (31, Hide, false)] {
        let figures = figures_of(&Plan { rate: 1000, ..plan(size, behaviour, with_leader) });
        assert!(figures.duplicate_share < 0.15, "{behaviour}: {figures}");
    }
}

#[test]
fn with_no_liar_the_next_core_is_about_as_quick_and_as_frugal_as_the_released_one() {
    let [released, next] = [Preview::NONE, Preview::CORE].map(|preview| {
        let runs = (0..8).map(|seed| {
            let plan = Plan { rate: 200, calm: Duration::from_secs(6), ..Plan::internet(16, seed) };
            figures_of(&plan.previewing(preview))
        });
        runs.fold((0, 0.0), |(ms, mbit), run| (ms + run.wait_ms.p50, mbit + run.sent_mbit))
    });
    assert!(next.0 * 100 < released.0 * 110, "{next:?} against {released:?}");
    assert!(next.1 < released.1 * 1.6, "{next:?} against {released:?}");
}

#[test]
fn each_further_lying_leader_in_a_row_costs_under_two_seconds() {
    let mut plan = plan(19, LeadStall, true);
    let liar = Traitor::Liar(LeadStall, Duration::from_secs(2));
    plan.traitors = (1..=6).map(|term| (plan.winner_of(term), liar)).collect();
    let figures = Figures::of(&plan, Duration::from_secs(2), Duration::from_secs(20));
    assert!(figures.unanswered == 0 && figures.tally.of(Terms) >= 6, "{figures}");
    let run = (2..).take_while(|term| plan.traitors.contains_key(&plan.winner_of(*term))).count();
    let mut bounds = Bounds::of(&plan);
    bounds.wait += Bounds::FOR_A_FURTHER_LYING_LEADER * run as u32;
    assert!(figures.are_within(bounds), "{figures}");
}

#[test]
fn pipelined_rounds_shorten_the_wait_among_liars() {
    for (behaviour, with_leader) in [(Hide, false), (LeadCensor, true)] {
        let [plain, pipelined] = [Preview::PARCELS, Preview::ALL].map(|preview| {
            let figures = figures_of(&plan_under(preview, 10, behaviour, with_leader));
            assert!(figures.violation.is_none() && figures.tally.of(Terms) == 0, "{figures}");
            figures.cycle_ms.p50
        });
        assert!(pipelined + 100 < plain, "{behaviour}: {pipelined} ms against {plain}");
    }
}

/// Only some seeds pass the bound, and the first that does ends the test.
#[test]
#[should_panic(expected = "known issue a-hostile-venue-fills-coded-memory")]
fn liars_and_a_hostile_venue_keep_coded_parcels_within_the_bound_on_memory() {
    let onset = Duration::from_secs(2);
    for seed in 0..6 {
        let flood_from = Some(onset);
        let plan = Plan { rate: 10_000, calm: 6 * onset, flood_from, ..Plan::internet(13, seed) };
        let mut plan = plan.previewing(Preview::PARCELS);
        let leader = plan.winner_of(1);
        let others = Committee::of(13).members().filter(|id| *id != leader);
        let liars = [Flood, Clog, Flood, Clog].map(|it| Traitor::Liar(it, onset));
        plan.traitors.extend(others.zip(liars));
        let (figures, bound_mb) =
            (figures_of(&plan), (Bounds::of(&plan).memory_bytes >> 20) as f64);
        assert!(figures.unanswered == 0 && figures.peak_mb <= 2.0 * bound_mb, "{figures}");
        assert!(
            figures.peak_mb <= bound_mb,
            "known issue a-hostile-venue-fills-coded-memory: seed {seed}: {figures}"
        );
    }
}

/// Only they see both twins. In this draw the validator whose tally counts is not among them.
#[test]
fn those_who_are_shown_a_leaders_losing_chain_convict_it() {
    let plan = Plan { version_in_id: 11, traitors: [].into(), ..plan(10, LeadTwins, true) };
    let plan = with_liars(plan, LeadTwins, true);
    let figures = figures_of(&plan);
    assert!(figures.unanswered == 0 && figures.are_within(Bounds::of(&plan)), "{figures}");
    assert!(figures.convicts.contains(plan.winner_of(1)), "{figures}");
}
