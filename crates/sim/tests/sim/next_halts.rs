//! Ways in which liars make an honest winner of the next core's lot lose its term.

use std::time::Duration;

use tidewater_sim::Count::Terms;
use tidewater_sim::{Crash, Fault, Figures, Moment, Plan, Traitor};
use tidewater_types::{Committee, Preview, ValidatorId};
use tidewater_workload::Behaviour::{self, *};

const ONSET: Duration = Duration::from_secs(2);

/// `f` liars, who win the lot of `term` and none of the next `fair` lots. Also gives the honest.
fn plan(size: usize, behaviour: Behaviour, term: u64, fair: u64) -> (Plan, Vec<ValidatorId>) {
    let plans = (0..).map(|seed| Plan::internet(size, seed).previewing(Preview::CORE));
    let later = |plan: &Plan| Vec::from_iter((1..=fair).map(|on| plan.winner_of(term + on)));
    let mut plans = plans.filter(|plan| !later(plan).contains(&plan.winner_of(term)));
    let (mut plan, committee) = (plans.next().expect("seeds never end"), Committee::of(size));
    let (first, spared) = (plan.winner_of(term), later(&plan));
    let others = committee.members().filter(|id| *id != first && !spared.contains(id));
    let liars = [first].into_iter().chain(others).take(committee.max_faulty());
    plan.traitors.extend(liars.map(|id| (id, Traitor::Liar(behaviour, ONSET))));
    let honest = committee.members().filter(|id| !plan.traitors.contains_key(id)).collect();
    (plan, honest)
}

fn figures_of(plan: &Plan, timed_from: Duration) -> Figures {
    let figures = Figures::of(plan, timed_from, Duration::from_secs(10));
    assert_eq!(figures.violation, None);
    figures
}

#[test]
fn an_anchor_that_follows_a_stranger_ends_only_its_own_term() {
    let (mut plan, _) = plan(7, Stranger, 1, 1);
    plan.traitors.values_mut().for_each(|it| *it = Traitor::Liar(Stranger, Duration::ZERO));
    plan.calm = 2 * ONSET;
    assert_eq!(figures_of(&plan, ONSET).tally.of(Terms), 1);
}

#[test]
fn an_honest_winner_leads_though_some_enter_its_term_early() {
    let (plan, _) = plan(64, Forestall, 1, 3);
    let figures = figures_of(&Plan { calm: 2 * ONSET, ..plan }, ONSET);
    assert!(figures.tally.of(Terms) == 1, "{figures}");
}

#[test]
fn the_chain_goes_on_once_an_honest_winner_follows_a_long_outage() {
    // The validator is back in term 17, whose lying leader can keep it for under 20 s more.
    let (mut plan, honest) = plan(16, Waylay, 17, 3);
    let kill = Fault::Crash(Crash { moment: Moment::Now, power_cut: false, harm: None });
    plan.add(ONSET, Duration::from_secs(120), honest.into_iter().take(1).collect(), kill);
    let due = plan.calm + Duration::from_secs(35);
    plan.calm = due + ONSET;
    let figures = figures_of(&plan, due);
    assert!(figures.unanswered == 0, "{figures}");
}
