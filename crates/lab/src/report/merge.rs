//! Adds the records of a run's machines together.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::AddAssign;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_types::ValidatorId;

use super::Conditions;
use crate::check::{Promise, Violations, check_blackouts};
use crate::record::{Host, HostRecord, Run, Tally, Usage, ValidatorsRecord, VenuesRecord};

/// The ending of a record's file name.
pub const RECORD_SUFFIX: &str = ".record.json";

/// A whole run, as if one machine had recorded it.
pub struct Merged {
    pub run: Run,
    pub conditions: Conditions,
    pub cores: usize,
    pub busy_cores: f64,
    pub lab_cores: f64,
    pub usage: BTreeMap<ValidatorId, Usage>,
    pub validators: ValidatorsRecord,
    pub venues: VenuesRecord,
    pub violations: Violations,
    pub unchecked: Vec<String>,
    pub warnings: Vec<String>,
}

/// Reads every record in `paths`, looking through folders.
pub fn read_records(paths: &[PathBuf]) -> Result<Vec<HostRecord>> {
    let read = |path: &Path| -> Result<Vec<HostRecord>> {
        if !path.is_dir() {
            return Ok(vec![serde_json::from_slice(&fs::read(path)?)?]);
        }
        let within = fs::read_dir(path)?.flatten().map(|entry| entry.path());
        let wanted =
            |path: &PathBuf| path.is_dir() || path.to_string_lossy().ends_with(RECORD_SUFFIX);
        read_records(&within.filter(wanted).collect::<Vec<_>>())
    };
    let each =
        paths.iter().map(|path| read(path).with_context(|| format!("reading {}", path.display())));
    Ok(each.collect::<Result<Vec<_>>>()?.concat())
}

impl Merged {
    /// Merges, and makes the checks that need more than one machine's record.
    pub fn new(records: Vec<HostRecord>) -> Result<Self> {
        let run = records.first().context("there is no record to merge")?.run.clone();
        ensure!(
            records.iter().all(|record| record.run == run),
            "the records are of different runs; merge one run's at a time"
        );
        let hosts: BTreeSet<_> = records.iter().map(|record| record.host).collect();
        let missing = run.hosts.iter().enumerate().filter(|(index, _)| !hosts.contains(index));
        let unchecked = missing.map(describe_missing).collect();

        let by_host = |part: fn(&HostRecord) -> Tally| -> f64 {
            let mut tallies = BTreeMap::new();
            add_all(&mut tallies, records.iter().map(|record| (record.host, part(record))));
            tallies.into_values().map(Tally::rate).sum()
        };
        let cores: BTreeMap<_, _> =
            records.iter().map(|record| (record.host, record.cores)).collect();
        let mut merged = Self {
            run,
            conditions: Conditions::of(&records),
            unchecked,
            cores: cores.values().sum(),
            busy_cores: by_host(|record| record.usage.machine_cpu_s),
            lab_cores: by_host(|record| record.usage.lab_cpu_s),
            usage: BTreeMap::new(),
            validators: ValidatorsRecord::default(),
            venues: VenuesRecord::default(),
            violations: Violations::default(),
            warnings: Vec::new(),
        };
        for record in records {
            merged.add_usage(record.usage.validators);
            merged.add_validators(record.validators);
            merged.add_venues(record.venues.unwrap_or_default());
        }
        merged.check();
        Ok(merged)
    }

    fn add_usage(&mut self, usage: BTreeMap<ValidatorId, Usage>) {
        for (id, more) in usage {
            self.usage.entry(id).or_default().add(&more);
        }
    }

    fn add_validators(&mut self, record: ValidatorsRecord) {
        for (fault, done_ms) in record.faults_done_ms {
            let latest = self.validators.faults_done_ms.entry(fault).or_default();
            *latest = done_ms.max(*latest);
        }
        add_all(&mut self.validators.lies, record.lies);
        self.violations.extend(record.violations);
        self.unchecked.extend(record.unchecked);
        self.warnings.extend(record.warnings);
    }

    fn add_venues(&mut self, record: VenuesRecord) {
        let all = &mut self.venues;
        all.lines.extend(record.lines);
        all.tx_unanswered += record.tx_unanswered;
        all.trades_submitted += record.trades_submitted;
        // Every machine replays the one log, each as far as it needs.
        all.netting = all.netting.max(record.netting);
        add_all(&mut all.tx_waits, record.tx_waits);
        add_all(&mut all.committed, record.committed);
        add_all(&mut all.client, record.client);
        add_all(&mut all.pests, record.pests);
        add_all(&mut all.checked, record.checked);
        add_all(&mut all.protocol, record.protocol);
        for (stage, counts) in record.stages {
            add_all(all.stages.entry(stage).or_default(), counts);
        }
        all.decrees.extend(record.decrees);
        all.epochs.extend(record.epochs.into_iter().skip(all.epochs.len()));
        all.catch_ups.extend(record.catch_ups);
        all.milestones.extend(record.milestones);
        all.ended_ms = all.ended_ms.max(record.ended_ms);
        self.violations.extend(record.violations);
        self.unchecked.extend(record.unchecked);
        self.warnings.extend(record.warnings);
    }

    fn check(&mut self) {
        let Self { run, validators, venues, violations, .. } = self;
        let neighbours = venues.milestones.iter().zip(venues.milestones.iter().skip(1));
        for ((height, one), (_, other)) in neighbours.filter(|(a, b)| a.0 == b.0) {
            let evidence = format!("two hosts replayed height {height} as {one} and as {other}");
            violations.add(Promise::OneLog, evidence);
        }
        let lines =
            check_blackouts(&run.scenario, &validators.faults_done_ms, &venues.lines, violations);
        venues.checked.insert("lines_sent_without_quorum".into(), lines);
    }
}

fn describe_missing((index, Host { name, validators }): (usize, &Host)) -> String {
    let loss = match Vec::from_iter(validators.iter().map(|id| id.0)) {
        ids if ids.is_empty() => "its venues' lines are in no figure".into(),
        ids => format!("validators {ids:?} may have stopped, and their use is in no figure"),
    };
    format!("there is no record from host {index}, {name}: {loss}")
}

fn add_all<K: Ord, V: AddAssign + Default>(
    sums: &mut BTreeMap<K, V>,
    more: impl IntoIterator<Item = (K, V)>,
) {
    for (key, value) in more {
        *sums.entry(key).or_default() += value;
    }
}
