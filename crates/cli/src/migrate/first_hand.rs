//! The reports against which `tidewater migrate sign` judges a plan that gives heights up.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::builder::NonEmptyStringValueParser;
use tidewater_hand_over::{Attempt, FirstHand};
use tidewater_types::{Chain, Plan, ValidatorId};

use super::files::REPORT;
use crate::files::unreadable;
use crate::output::Failure;

/// An older file may be left from a hand-over that was abandoned, so the operator must name it.
const RECENT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Sent {
    /// For a plan that gives heights up: each validator's report, as its own operator sent it, or a
    /// folder of only those [default: the reports saved in the current folder in the last hour].
    #[arg(long, value_name = "PATH", num_args = 1.., requires = "config")]
    reports: Vec<PathBuf>,
    /// The name that every operator gave `report`. Without it, a report counts only if its data
    /// folder is on this machine, and has neither run nor reported since.
    #[arg(long, value_name = "NAME", requires = "config")]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    attempt: Option<String>,
    /// The validators that you have asked for a report, and that can give none.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', requires = "config")]
    absent: Vec<u16>,
}

impl Sent {
    pub fn load(&self, plan: &Plan, chain: &Chain) -> Result<FirstHand, Failure> {
        let attempt = self.attempt.clone().map_or(Attempt::OnThisMachine, Attempt::Named);
        let absent = self.absent.iter().copied().map(ValidatorId).collect();
        let mut all = FirstHand::new(chain, attempt, absent);
        for path in if plan.gives_up { self.paths()? } else { Vec::new() } {
            all.add(&REPORT.load(&path)?).map_err(|why| {
                let advice = "Have it sent again, or go on without that file";
                Failure::new(why.code(), format!("{}: {why}. {advice}", path.display()))
            })?;
        }
        Ok(all)
    }

    fn paths(&self) -> Result<Vec<PathBuf>, Failure> {
        let mut paths = Vec::new();
        for path in &self.reports {
            paths.extend(if path.is_dir() { files_in(path)? } else { vec![path.clone()] });
        }
        if self.reports.is_empty() {
            let age = |path: &Path| {
                Some(path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default())
            };
            paths = files_in(Path::new(".")).unwrap_or_default();
            paths.retain(|path| age(path).is_some_and(|age| age < RECENT) && is_report(path));
        }
        Ok(paths)
    }
}

/// Whether it begins as `report` saves one. What `report --json` prints has the same first key.
fn is_report(path: &Path) -> bool {
    let mut start = String::new();
    path.is_file()
        && File::open(path).and_then(|file| file.take(40).read_to_string(&mut start)).is_ok()
        && start.starts_with(r#"{"validator":"#)
        && start.contains(r#""previous":"#)
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>, Failure> {
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.map_err(|why| unreadable(folder, why))?.into_iter();
    // An interrupted save leaves a hidden file.
    let shown = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
    Ok(shown.map(|it| it.path()).filter(|it| !it.is_dir()).collect())
}
