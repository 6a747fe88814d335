//! Workloads: a ledger, a trace of what venues send, and a scenario. `docs/reference/lab.md` gives
//! the files.

mod casting;
mod churn;
mod decrees;
pub mod netting;
mod past;
mod pest;
mod regions;
mod scenario;
mod timetable;
mod trace;

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_node::{DelayProfile, FileKind, load_ledger};
use tidewater_types::{Flaw, Genesis, LedgerFile, SecretKey, ValidatorEntry};

pub use casting::{Leaders, Swaps};
pub use churn::{Absence, Churn};
pub use decrees::PlannedDecree;
pub use pest::{Pest, PestKind};
pub use regions::worst_regions_first;
pub use scenario::{Action, Behaviour, Fault, Liars, Scenario};
pub use timetable::{Blackout, Cut, Outage, Standing};
pub use trace::{Line, Trace, timed_until_ms};

/// The size of the one cycle that the workload `giant` adds.
pub const GIANT_TRANSACTIONS: usize = 600_000;
/// The most that the workload `auction` adds. Half of it is one cycle.
pub const AUCTION_TRANSACTIONS: usize = 2_000_000;
/// Validators on different continents reach a height up to this far apart, so it counts as current.
pub const CURRENT_WITHIN_MS: u64 = 500;

const SCENARIO: FileKind = FileKind::new("scenario", "bad_scenario");

/// A scenario's seconds as milliseconds.
pub fn to_ms(seconds: f64) -> u64 {
    (seconds * 1000.0).round() as u64
}

/// A workload's folder, with its two small files read and checked.
#[derive(Clone, Debug)]
pub struct Workload {
    dir: PathBuf,
    /// How much later each line is due than the trace's file says.
    delay_ms: u64,
    /// The network and its faults.
    pub scenario: Scenario,
    /// The genesis accounts.
    pub ledger: LedgerFile,
}

impl Workload {
    /// Reads the scenario and the ledger.
    pub fn open(dir: &Path) -> Result<Self> {
        let scenario = SCENARIO.load(&dir.join("scenario.toml"), Scenario::settled)?;
        let mut ledger = load_ledger(&dir.join(&scenario.ledger))?;
        // A trace's outcomes depend on the quota, so a workload's default is not a chain's.
        ledger.open_quota.get_or_insert(ledger.fitting_quota().min(1_000_000));
        Ok(Self { dir: dir.into(), delay_ms: 0, scenario, ledger })
    }

    /// Reads the trace, on all cores.
    pub fn trace(&self) -> Result<Trace> {
        let (venues, validators) = (self.ledger.venues, self.scenario.validators);
        let mut trace = Trace::read(&self.dir.join(&self.scenario.trace), |line| {
            Flaw::unless(line.venue.index() < venues, "venue", "is not in the ledger")?;
            let is_known = line.via.iter().all(|id| id.index() < validators);
            Flaw::unless(is_known, "via", "names a validator that the scenario does not have")?;
            Flaw::unless_distinct(line.via.iter().map(|id| (format!("via {id}"), id)))
        })?;
        for line in &mut trace.lines {
            line.refuse_unknown_cosigners(venues);
            line.at_ms += self.delay_ms;
        }
        Ok(trace)
    }

    /// What reports call it.
    pub fn name(&self) -> String {
        let folder = || Some(self.dir.canonicalize().ok()?.file_name()?.display().to_string());
        self.scenario.name.clone().or_else(folder).unwrap_or_default()
    }

    /// The size of the trace's file.
    pub fn trace_bytes(&self) -> Result<u64> {
        Ok(self.dir.join(&self.scenario.trace).metadata()?.len())
    }

    /// The scenario's delay profile: a name, or a path, which may be relative to the folder.
    pub fn network(&self) -> String {
        let (name, beside) = (&self.scenario.network, self.dir.join(&self.scenario.network));
        let is_beside = !DelayProfile::is_built_in(name) && beside.is_file();
        if is_beside { beside.display().to_string() } else { name.clone() }
    }

    /// A genesis for executing the trace without a network: `key` is every member's.
    pub fn offline_genesis(&self, key: &SecretKey) -> Genesis {
        let only = ValidatorEntry { key: key.public(), address: String::new(), api: String::new() };
        let keys = vec![key.public(); self.ledger.venues];
        let genesis = self.ledger.test_genesis("offline", keys, vec![only]);
        Genesis { private: self.scenario.private, ..genesis }
    }
}
