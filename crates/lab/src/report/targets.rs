//! The project's targets, and how a run's figures compare with them.
//!
//! They are set for 150 validators and 20,000,000 accounts, with a machine for each validator. A run
//! of another size is shown beside the same numbers. A miss never fails a run: only a broken promise does.

use std::fmt;

use serde::Serialize;
use tidewater_workload::{Scenario, to_ms};

use super::waits::round;
use super::{Report, Waits};
use crate::record::LineRecord;

/// The rates that have targets, in transactions a second. A run has those of the first that is not
/// below its own. The first is the main job.
const RATES: [f64; 3] = [40_000.0, 400_000.0, 1_000_000.0];
/// Whole cycles fall due, so the offered rate of a short run may be this many times the nominal one.
const RATE_TOLERANCE: f64 = 1.1;

/// One figure, and the most that it should be.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Target {
    pub figure: &'static str,
    pub value: f64,
    pub at_most: f64,
    pub met: bool,
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.met { "met" } else { "MISSED" };
        write!(f, "{} against at most {}: {verdict}", self.value, self.at_most)
    }
}

/// The targets for a workload's cycle times, in milliseconds.
#[derive(Debug, Default, PartialEq)]
struct CycleTargets {
    p99: Option<f64>,
    last_15_s_p99: Option<f64>,
    longest: Option<f64>,
}

impl CycleTargets {
    /// `rate` is an index into [`RATES`].
    fn of(workload: &str, scenario: &Scenario, rate: Option<usize>) -> Self {
        let p99 = |ms| Self { p99: Some(ms), ..Self::default() };
        let dark = Self { longest: Some(2500.0), ..p99(1500.0) };
        let lied_to = |ms| Self { last_15_s_p99: Some(1600.0), longest: Some(5000.0), ..p99(ms) };
        match (workload, rate) {
            ("standard", Some(rate)) => p99([700.0, 1000.0, 1500.0][rate]),
            ("crash", Some(0)) => p99(1100.0),
            ("crash", Some(1)) => p99(1800.0),
            (_, None | Some(1..)) => Self::default(),
            ("dark", _) => dark,
            ("dark-regions", _) => Self { p99: Some(1400.0), last_15_s_p99: Some(1300.0), ..dark },
            ("spoil", _) => lied_to(1500.0),
            ("usurp", _) => Self { longest: Some(4000.0), ..lied_to(2500.0) },
            ("besieged" | "smother", _) => lied_to(1600.0),
            ("split" | "unseat", _) => lied_to(3000.0),
            _ if !scenario.liars.is_empty() => lied_to(2400.0),
            _ if !scenario.decrees.is_empty() => Self::default(),
            // Without a quorum, transactions are promised only to wait.
            _ if !scenario.blackouts().is_empty() => Self::default(),
            _ if !scenario.faults.is_empty() => p99(1500.0),
            _ => p99(1000.0),
        }
    }
}

/// Every target that applies to a run, whose `timed` lines these are.
pub(super) fn of(report: &Report, scenario: &Scenario, timed: &[LineRecord]) -> Vec<Target> {
    let workload = report.conditions.workload.as_str();
    let rate = RATES.iter().position(|rate| report.offered_tps <= rate * RATE_TOLERANCE);
    let cycles = CycleTargets::of(workload, scenario, rate);
    let is_healthy = scenario.liars.is_empty() && scenario.faults.is_empty();
    let (Waits { p99, max, .. }, last) = (report.cycle_ms, report.last_15_s_cycle_ms);

    // These two targets are ratios to `standard`, for which a calm part of the same run stands in.
    let pests_ms = scenario.pests.iter().map(|pest| to_ms(pest.at_s)).min();
    let calm = timed.iter().filter(|line| Some(line.due_ms) < pests_ms);
    let calm_p99 = Waits::of(calm.map(|line| line.cycle_ms)).p99;
    let with_pests = (calm_p99 > 0.0).then_some(1.25);
    let at_the_bell = (workload == "open-bell").then_some(1.5);

    let most_duplicates = report.duplicate_share.map(|_| if is_healthy { 0.02 } else { 0.25 });
    let slowest_return = Waits::of(report.catch_up_s.iter().copied()).max;
    let turned_away = report.checked.get("newcomers_with_a_key_turned_away");
    let slow = report.checked.get("newcomers_with_a_key_slow");
    let near_a_change = report.changes.change_cycle_ms;
    let rows = [
        ("Cycle p99, ms", p99, cycles.p99),
        ("Last 15 s p99, ms", last.p99, cycles.last_15_s_p99),
        ("Longest cycle, ms", max, cycles.longest),
        (
            "Longest near a change, ms",
            near_a_change.unwrap_or_default().max,
            near_a_change.map(|_| 2500.0),
        ),
        ("p99 over that before pests", round(p99 / calm_p99, 2), with_pests),
        ("Longest over last 15 s's", round(max / last.max, 2), at_the_bell),
        ("Lines unanswered", report.unanswered as f64, Some(0.0)),
        ("Duplicate share", report.duplicate_share.unwrap_or_default(), most_duplicates),
        ("Peak memory, MB", report.peak_rss_mb, (rate == Some(0)).then_some(800.0)),
        ("Slowest to catch up, s", slowest_return, report.catch_up_s.first().map(|_| 15.0)),
        ("Key holders turned away", *turned_away.unwrap_or(&0) as f64, turned_away.map(|_| 0.0)),
        ("Key holders over 3 s", *slow.unwrap_or(&0) as f64, slow.map(|_| 0.0)),
    ];
    let target = |(figure, value, at_most): (_, f64, Option<f64>)| {
        at_most.map(|at_most| Target { figure, value, at_most, met: value <= at_most })
    };
    rows.into_iter().filter_map(target).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_follows_the_workload_and_the_rate() {
        let calm = Scenario::calm(150, "world", 10.0);
        let p99 = |workload, rate| CycleTargets::of(workload, &calm, rate).p99;
        let standard = [Some(0), Some(1), Some(2), None].map(|rate| p99("standard", rate));
        assert_eq!(standard, [Some(700.0), Some(1000.0), Some(1500.0), None]);
        assert_eq!([p99("aligned", Some(0)), p99("aligned", Some(1))], [Some(1000.0), None]);
        assert_eq!(CycleTargets::of("dark-regions", &calm, Some(0)).longest, Some(2500.0));
    }
}
