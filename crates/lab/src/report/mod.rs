//! The report of a run, made from its machines' records. `docs/reference/lab.md` defines every key.

mod burst;
mod changes;
mod conditions;
mod html;
mod merge;
mod returns;
mod summary;
mod targets;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewater_types::VenueId;
use tidewater_workload::netting::Shares;
use tidewater_workload::{Action, Behaviour, Outage, PestKind, Scenario};

use crate::check::Violation;
use crate::pests::Nuisance;
use crate::record::{CatchUp, HostRecord, LineKind, LineRecord, Usage, VenuesRecord};
use conditions::Conditions;
use merge::Merged;
pub use merge::RECORD_SUFFIX;
use targets::Target;
pub use waits::Waits;
use waits::{longest_stall_ms, round};

const SLOWEST_LINES: usize = 20;
/// The end of a run shows what a fault costs once its onset is over.
const LAST_MS: u64 = 15_000;

/// Which records to merge.
#[derive(Clone, Debug, clap::Args)]
pub struct MergeOptions {
    /// The hosts' records, or folders that hold them.
    #[arg(required = true)]
    pub records: Vec<PathBuf>,
    /// The folder for report.json and report.html.
    #[arg(long)]
    pub out: PathBuf,
}

/// Writes the report of a run on several machines, and says whether it passed.
pub fn merge(options: &MergeOptions) -> Result<bool> {
    publish(merge::read_records(&options.records)?, &options.out)
}

/// Writes `report.json` and `report.html`, prints the JSON, and says whether the run passed.
pub fn publish(records: Vec<HostRecord>, out: &Path) -> Result<bool> {
    let merged = Merged::new(records)?;
    let report = Report::new(&merged);
    let write = || -> Result<()> {
        fs::create_dir_all(out)?;
        fs::write(out.join("report.json"), serde_json::to_string_pretty(&report)? + "\n")?;
        Ok(fs::write(out.join("report.html"), html::page(&report, &merged.run))?)
    };
    write().with_context(|| format!("writing the report in {}", out.display()))?;
    for (name, value) in report.headlines() {
        eprintln!("{name:>28}  {value}");
    }
    eprintln!("{:>28}  as set for 150 validators on real machines", "Targets");
    for target in &report.targets {
        eprintln!("{:>28}  {target}", target.figure);
    }
    for problem in report.problems() {
        eprintln!("{problem}");
    }
    println!("{}", serde_json::to_string(&report)?);
    conclude(report.result != Verdict::Failed, &report.unchecked)
}

/// A run that broke nothing that it checked, but could not check everything, is the lab's failure.
pub fn conclude(held: bool, unchecked: &[String]) -> Result<bool> {
    ensure!(!held || unchecked.is_empty(), "could not check the run: {}", unchecked.join("; "));
    Ok(held)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Passed,
    /// A promise was broken, a line went unanswered, or the liars or the pests did nothing.
    Failed,
    /// None of that was seen, but not everything could be looked at.
    CouldNotCheck,
}

impl Verdict {
    fn of(merged: &Merged, unanswered: usize) -> Self {
        let lies = &merged.validators.lies;
        let is_whole = merged.unchecked.is_empty();
        // A lost record may be the one that counted the lies.
        let lied = merged.run.scenario.liars().is_empty() || lies.values().any(|&lies| lies > 0);
        let pestered = merged.venues.pests.values().all(|nuisance| nuisance.requests > 0);
        let has_decreed = merged.venues.decrees.len() == merged.run.scenario.decrees.len();
        if !merged.violations.is_empty()
            || unanswered > 0
            || (is_whole && !(lied && pestered && has_decreed))
        {
            Self::Failed
        } else if is_whole {
            Self::Passed
        } else {
            Self::CouldNotCheck
        }
    }
}

#[derive(Debug, Serialize)]
struct Report {
    passed: bool,
    result: Verdict,
    #[serde(flatten)]
    conditions: Conditions,
    validators: usize,
    accounts: u64,
    cores: usize,
    offered_tps: f64,
    committed_tps: f64,
    #[serde(flatten)]
    shares: Shares,
    cycle_ms: Waits,
    last_15_s_cycle_ms: Waits,
    tx_ms: Waits,
    worst_venue_p99_ms: f64,
    small_venues_cycle_ms: Waits,
    longest_stall_ms: u64,
    unanswered: usize,
    cpu_us_per_tx: f64,
    peak_rss_mb: f64,
    sent_kb_s: f64,
    disk_kb_s: f64,
    vertex_overhead_bytes: f64,
    catch_up_s: Vec<Option<f64>>,
    catch_up_s_by_kind: BTreeMap<Outage, returns::Returns>,
    duplicate_share: Option<f64>,
    #[serde(flatten)]
    changes: changes::Changes,
    #[serde(flatten)]
    burst: Option<burst::Burst>,
    violations: Vec<Violation>,
    unchecked: Vec<String>,
    targets: Vec<Target>,

    warnings: Vec<String>,
    timed_s: f64,
    lines: BTreeMap<&'static str, usize>,
    lies: BTreeMap<Behaviour, u64>,
    pests: BTreeMap<PestKind, Nuisance>,
    recoveries: Vec<Recovery>,
    catch_ups: Vec<CatchUp>,
    cpu_cores: BTreeMap<&'static str, f64>,
    per_second: BTreeMap<String, f64>,
    stages_ms: BTreeMap<String, Waits>,
    client: BTreeMap<String, u64>,
    checked: BTreeMap<String, u64>,
    slowest_lines: Vec<LineRecord>,
    timeline: Vec<Second>,
}

/// How long after a heal the first receipt came, and the last for what was sent before it.
#[derive(Debug, Serialize)]
struct Recovery {
    at_ms: u64,
    first_receipt_ms: Option<u64>,
    backlog_cleared_ms: Option<u64>,
}

/// The lines that fell due in one second, and the receipts that were verified in it.
#[derive(Debug, Serialize)]
struct Second {
    s: u64,
    lines: usize,
    #[serde(flatten)]
    cycle_ms: Waits,
    offered: u64,
    committed: u64,
}

impl Report {
    fn new(merged: &Merged) -> Self {
        let Merged { run, venues, validators, .. } = merged;
        let (timed_ms, scenario) = (run.timed(), &run.scenario);
        let timed_s = (timed_ms.end - timed_ms.start) as f64 / 1000.0;
        let per_timed_s = |count: u64| if timed_s > 0.0 { count as f64 / timed_s } else { 0.0 };

        let due = || venues.lines.iter().filter(|line| timed_ms.contains(&line.due_ms));
        let timed: Vec<_> = due().filter(|line| line.kind == LineKind::Ordinary).copied().collect();
        let committed_tps =
            per_timed_s(venues.committed.range(timed_ms.clone()).map(|(_, n)| n).sum());
        let (honest, _) = usage_by_honesty(merged);
        let counted = |name: &str| venues.protocol.get(name).map_or(0.0, |tally| tally.amount);
        let overhead = counted("proposal_overhead_bytes") / counted("proposals").max(1.0);
        let duplicates = counted("honest_transactions_dropped") / counted("transactions_committed");
        let lines = count_lines(&venues.lines);
        let result = Verdict::of(merged, lines["unanswered"]);
        let last = timed.iter().filter(|line| line.due_ms + LAST_MS >= timed_ms.end);

        let report = Self {
            passed: result == Verdict::Passed,
            result,
            conditions: merged.conditions.clone(),
            validators: scenario.validators,
            accounts: run.accounts,
            cores: merged.cores,
            offered_tps: round(per_timed_s(due().map(|line| line.txs).sum()), 1),
            committed_tps: round(committed_tps, 1),
            shares: venues.netting.shares(venues.trades_submitted),
            cycle_ms: cycle_waits(&timed),
            last_15_s_cycle_ms: Waits::of(last.map(|line| line.cycle_ms)),
            tx_ms: Waits::of_counts(&venues.tx_waits, venues.tx_unanswered),
            worst_venue_p99_ms: worst_venue_p99_ms(&timed),
            small_venues_cycle_ms: small_venues_cycle_waits(&timed),
            longest_stall_ms: longest_stall_ms(
                outstanding(merged),
                &venues.committed,
                timed_ms.start,
            ),
            unanswered: lines["unanswered"],
            cpu_us_per_tx: round(honest.cpu_s.rate() * 1e6 / committed_tps, 3),
            peak_rss_mb: round(honest.peak_rss_bytes as f64 / 1e6, 1),
            sent_kb_s: round(honest.sent_bytes.rate() / 1e3, 1),
            disk_kb_s: round(honest.disk_bytes.rate() / 1e3, 1),
            vertex_overhead_bytes: round(overhead, 1),
            catch_up_s: venues.catch_ups.iter().map(|catch_up| catch_up.seconds).collect(),
            catch_up_s_by_kind: returns::by_outage(scenario, &venues.catch_ups),
            duplicate_share: duplicates.is_finite().then(|| round(duplicates, 4)),
            changes: changes::Changes::of(venues, &timed),
            burst: scenario.burst_at_ms.map(|at_ms| burst::Burst::of(at_ms, &venues.lines)),
            violations: merged.violations.clone().into_vec(),
            unchecked: merged.unchecked.clone(),
            targets: Vec::new(),

            warnings: warnings(merged),
            timed_s,
            lines,
            lies: validators.lies.clone(),
            pests: venues.pests.clone(),
            recoveries: recoveries(scenario, venues),
            catch_ups: venues.catch_ups.clone(),
            cpu_cores: cpu_cores(merged),
            per_second: (venues.protocol.iter())
                .map(|(name, tally)| (name.clone(), round(tally.rate(), 2)))
                .collect(),
            stages_ms: (venues.stages.iter())
                .map(|(stage, counts)| (stage.clone(), Waits::of_counts(counts, 0)))
                .collect(),
            client: venues.client.clone(),
            checked: venues.checked.clone(),
            slowest_lines: slowest(timed.clone()),
            timeline: timeline(merged),
        };
        Self { targets: targets::of(&report, scenario, &timed), ..report }
    }
}

fn cpu_cores(merged: &Merged) -> BTreeMap<&'static str, f64> {
    let (honest, liars) = usage_by_honesty(merged);
    [
        ("machines", merged.busy_cores),
        ("lab", merged.lab_cores),
        ("mean_validator", honest.cpu_s.rate()),
        ("mean_validator_system", honest.system_s.rate()),
        ("mean_liar", liars.cpu_s.rate()),
    ]
    .map(|(name, cores)| (name, round(cores, 3)))
    .into()
}

/// The use of all the honest validators together, and of all the liars.
fn usage_by_honesty(merged: &Merged) -> (Usage, Usage) {
    let liars = merged.run.scenario.liars();
    let mut sums = (Usage::default(), Usage::default());
    for (&id, usage) in &merged.usage {
        if liars.contains(id) { &mut sums.1 } else { &mut sums.0 }.add(usage);
    }
    sums
}

fn count_lines(lines: &[LineRecord]) -> BTreeMap<&'static str, usize> {
    let of = |kind| lines.iter().filter(move |line| line.kind == kind);
    let unanswered = |kind| of(kind).filter(|line| line.cycle_ms.is_none()).count();
    BTreeMap::from([
        ("all", lines.len()),
        ("unanswered", unanswered(LineKind::Ordinary)),
        ("forced", of(LineKind::Forced).count()),
        ("forced_unanswered", unanswered(LineKind::Forced)),
        ("hostile", of(LineKind::Hostile).count()),
        ("hostile_unanswered", unanswered(LineKind::Hostile)),
        ("refused", of(LineKind::Refused).count()),
    ])
}

fn cycle_waits(lines: &[LineRecord]) -> Waits {
    Waits::of(lines.iter().map(|line| line.cycle_ms))
}

fn by_venue(lines: &[LineRecord]) -> Vec<Vec<LineRecord>> {
    let mut by_venue = BTreeMap::<VenueId, Vec<_>>::new();
    for line in lines {
        by_venue.entry(line.venue).or_default().push(*line);
    }
    by_venue.into_values().collect()
}

/// Of the half of the venues that offered the fewest transactions.
fn small_venues_cycle_waits(timed: &[LineRecord]) -> Waits {
    let mut venues = by_venue(timed);
    venues.sort_by_key(|lines| lines.iter().map(|line| line.txs).sum::<u64>());
    cycle_waits(&venues[..venues.len().div_ceil(2)].concat())
}

fn worst_venue_p99_ms(timed: &[LineRecord]) -> f64 {
    by_venue(timed).iter().map(|lines| cycle_waits(lines).p99).fold(0.0, f64::max)
}

fn outstanding(Merged { venues, .. }: &Merged) -> Vec<(u64, u64)> {
    let wait = |line: &LineRecord| {
        let end_ms = line.cycle_ms.map_or(venues.ended_ms, |ms| line.due_ms + ms as u64);
        (line.due_ms, end_ms.max(line.due_ms))
    };
    venues.lines.iter().filter(|line| line.kind == LineKind::Ordinary).map(wait).collect()
}

/// What followed each heal, and each other end of a blackout.
fn recoveries(scenario: &Scenario, venues: &VenuesRecord) -> Vec<Recovery> {
    let heals = scenario.faults.iter().filter(|fault| fault.action == Action::Heal);
    let mut times: BTreeSet<_> = heals.map(|fault| fault.at_ms()).collect();
    times.extend(scenario.blackouts().iter().filter_map(|blackout| blackout.until_ms));
    let recovery = |at_ms: u64| {
        let ordinary = venues.lines.iter().filter(|line| line.kind == LineKind::Ordinary);
        let mut answered_ms = (ordinary.filter(|line| line.due_ms < at_ms))
            .map(|line| Some(line.due_ms + line.cycle_ms? as u64));
        let cleared_ms = answered_ms.try_fold(at_ms, |latest, ms| Some(latest.max(ms?)));
        Recovery {
            at_ms,
            first_receipt_ms: venues.committed.range(at_ms..).next().map(|(ms, _)| ms - at_ms),
            backlog_cleared_ms: cleared_ms.map(|ms| ms - at_ms),
        }
    };
    times.into_iter().map(recovery).collect()
}

fn warnings(merged: &Merged) -> Vec<String> {
    let truthful = merged.validators.lies.iter().filter(|(_, lies)| **lies == 0);
    let truthful = truthful.map(|(behaviour, _)| format!("the `{behaviour}` liars told no lie"));
    let harmless = merged.venues.pests.iter().filter(|(_, nuisance)| nuisance.requests == 0);
    let harmless = harmless.map(|(kind, _)| format!("the `{kind}` pests sent nothing"));
    let unfinished = merged.run.scenario.decrees.get(merged.venues.decrees.len());
    let unfinished =
        unfinished.map(|it| format!("the decree due at {} s never took effect", it.at_s));
    merged.warnings.iter().cloned().chain(truthful).chain(harmless).chain(unfinished).collect()
}

fn slowest(mut timed: Vec<LineRecord>) -> Vec<LineRecord> {
    let wait = |line: &LineRecord| line.cycle_ms.unwrap_or(f64::INFINITY);
    timed.sort_by(|a, b| wait(b).total_cmp(&wait(a)));
    timed.truncate(SLOWEST_LINES);
    timed
}

fn timeline(Merged { run, venues, .. }: &Merged) -> Vec<Second> {
    let last_receipt_ms = venues.committed.last_key_value().map_or(0, |(&ms, _)| ms);
    let mut due = vec![Vec::new(); run.end_ms.max(last_receipt_ms + 1).div_ceil(1000) as usize];
    for line in &venues.lines {
        due[(line.due_ms / 1000) as usize].push(*line);
    }
    let second = |(lines, s): (Vec<LineRecord>, u64)| {
        let ordinary = lines.iter().filter(|line| line.kind == LineKind::Ordinary);
        Second {
            s,
            lines: lines.len(),
            cycle_ms: Waits::of(ordinary.map(|line| line.cycle_ms)),
            offered: lines.iter().map(|line| line.txs).sum(),
            committed: venues.committed.range(s * 1000..(s + 1) * 1000).map(|(_, txs)| txs).sum(),
        }
    };
    due.into_iter().zip(0..).map(second).collect()
}
