//! Workloads: a ledger, a trace of what venues send, and a scenario. `docs/lab.md` gives the files.

mod scenario;
mod timetable;
mod trace;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_cli::testnet::read_toml;
use tidewater_types::{Genesis, LedgerFile, SecretKey, ValidatorEntry};

pub use scenario::{Action, Behaviour, Fault, Liars, Scenario};
pub use timetable::{Blackout, Standing};
pub use trace::{Line, Trace, timed_until_ms};

/// A workload's folder, with its two small files read and checked.
#[derive(Clone, Debug)]
pub struct Workload {
    dir: PathBuf,
    /// The network and its faults.
    pub scenario: Scenario,
    /// The genesis accounts.
    pub ledger: LedgerFile,
}

impl Workload {
    /// Reads the scenario and the ledger.
    pub fn open(dir: &Path) -> Result<Self> {
        let mut scenario: Scenario = read_toml(&dir.join("scenario.toml"))?;
        scenario.settle().with_context(|| format!("in {}/scenario.toml", dir.display()))?;
        let ledger = read_toml(&dir.join(&scenario.ledger))?;
        Ok(Self { dir: dir.into(), scenario, ledger })
    }

    /// Reads the trace, on all cores.
    pub fn trace(&self) -> Result<Trace> {
        let path = self.dir.join(&self.scenario.trace);
        let trace = Trace::read(&path).with_context(|| format!("reading {}", path.display()))?;
        for (line, number) in trace.lines.iter().zip(1..) {
            let venue = line.venue;
            ensure!(
                venue.index() < self.ledger.venues,
                "line {number} of the trace names venue {venue}, which the ledger does not have"
            );
            ensure!(
                line.via.iter().all(|id| id.index() < self.scenario.validators),
                "line {number} of the trace goes via a validator that the scenario does not have"
            );
        }
        Ok(trace)
    }

    /// The scenario's delay profile: a name, or a path, which may be relative to the folder.
    pub fn network(&self) -> String {
        let (name, beside) = (&self.scenario.network, self.dir.join(&self.scenario.network));
        let is_beside = !matches!(name.as_str(), "world" | "none") && beside.is_file();
        if is_beside { beside.display().to_string() } else { name.clone() }
    }

    /// A genesis for executing the trace without a network: `key` is every member's.
    pub fn offline_genesis(&self, key: &SecretKey) -> Genesis {
        let only = ValidatorEntry { key: key.public(), address: String::new(), api: String::new() };
        self.ledger.test_genesis("offline", vec![key.public(); self.ledger.venues], vec![only])
    }
}
