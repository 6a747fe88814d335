//! `tidewater migrate report`.

use std::fmt;
use std::path::PathBuf;

use clap::builder::NonEmptyStringValueParser;
use serde::Serialize;
use tidewater_hand_over::Report;
use tidewater_types::{Digest, Height, ValidatorId};

use super::files::REPORT;
use super::home::{Expected, Home};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where to write the report.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// For a `draft --give-up`: a name that all operators have agreed on since the chain last ran,
    /// and have never used before, such as the date and time.
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    attempt: Option<String>,
    /// End the report at this height, for a `draft --height`.
    #[arg(long, value_name = "H")]
    height: Option<u64>,
    /// Leave a drained folder's state out, which only a `draft --give-up` can need.
    #[arg(long, conflicts_with = "height")]
    brief: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Summary {
    validator: ValidatorId,
    height: Height,
    token: Digest,
    drained: bool,
    problem: Option<String>,
}

pub fn run(options: &Options) -> Result<Summary, Failure> {
    let home = Home::open(&options.config, &options.expected)?;
    let Report { validator, token, drained, problem, heights, .. } =
        REPORT.save(&options.out, || {
            let report = match options.brief {
                true => home.seat.report_briefly(rand::random())?,
                false => home.seat.report_up_to(options.height.map(Height), rand::random())?,
            };
            // JSON cannot hold a path that is not Unicode.
            let folder = home.file.config.data_dir.canonicalize().ok();
            let folder = folder.filter(|it| it.to_str().is_some());
            let named = Report { attempt: options.attempt.clone(), folder, ..report };
            Ok(named.signed(home.chain(), &home.seat.key))
        })?;
    let height = heights.last().map(|last| last.height).unwrap_or_default();
    Ok(Summary { validator, height, token, drained, problem })
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Validator {}'s folder is at height {}, ", self.validator, self.height)?;
        match &self.problem {
            None => write!(
                f,
                "and is drained. Send the report to whoever drafts the plan, and for a \
                 `--give-up` to every operator."
            ),
            Some(problem) => write!(
                f,
                "and is NOT drained: {problem}.\nLet the chain run for ten seconds with no venue, \
                 stop it, and report again. If it cannot run, see `--give-up` in docs/operators/recovering.md."
            ),
        }
    }
}
