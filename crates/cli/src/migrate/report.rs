//! `tidewater migrate report`.

use std::fmt;
use std::path::PathBuf;

use clap::builder::NonEmptyStringValueParser;
use serde::Serialize;
use tidewater_hand_over::{Report, Reporting};
use tidewater_store::token_in;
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
    /// Exported history. Any heights that lead on from the folder's own are added to it first.
    #[arg(long, value_name = "FOLDER")]
    history: Option<PathBuf>,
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
    /// Without a seat and its key, it counts towards no quorum.
    has_seat: bool,
    problem: Option<String>,
    /// Only a restart names its attempt.
    #[serde(skip)]
    is_for_a_restart: bool,
}

pub fn run(options: &Options) -> Result<Summary, Failure> {
    let home = Home::open_to_report(&options.config, &options.expected)?;
    let config = &home.file.config;
    let (mut attempts, last_token) = (config.load_attempts()?, token_in(&config.data_dir));
    // An older report with that name would pass for one that was made since the chain last ran.
    if let Some(name) = &options.attempt
        && attempts.get(name).is_some_and(|token| Some(*token) != last_token)
    {
        let message = format!(
            "this validator has reported for an attempt named {name:?} before, and has run or lost \
             its folder since. Tell every operator, and have all report again under a new name"
        );
        return Err(Failure::new("attempt_reused", message));
    }
    config.try_saving_epochs()?;
    // The names refer to the token, and the two cannot be saved at once.
    let keeps_token = attempts.values().any(|token| Some(*token) == last_token);
    let (height, is_brief) = (options.height.map(Height), options.brief);
    let Report { validator, token, drained, problem, heights, .. } =
        REPORT.save(&options.out, || {
            options.history.iter().try_for_each(|it| home.take_history(it, height))?;
            let asked = Reporting { height, is_brief, keeps_token };
            let report = home.describe(asked)?;
            attempts.extend(options.attempt.clone().map(|name| (name, report.token)));
            if !attempts.is_empty() {
                config.save_attempts(&attempts)?;
            }
            // JSON cannot hold a path that is not Unicode.
            let folder = config.data_dir.canonicalize().ok();
            let folder = folder.filter(|it| it.to_str().is_some());
            let named = Report { attempt: options.attempt.clone(), folder, ..report };
            Ok(named.signed(home.chain(), &home.stopped.key))
        })?;
    let height = heights.last().map(|last| last.height).unwrap_or_default();
    let is_for_a_restart = options.attempt.is_some();
    let has_seat = home.stopped.has_seat();
    Ok(Summary { validator, height, token, drained, has_seat, problem, is_for_a_restart })
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Validator {}'s folder is at height {}, ", self.validator, self.height)?;
        if !self.has_seat {
            return f.write_str(
                "and it has NO SEAT, or its key file is gone.\nThe report counts towards no \
                 quorum, but a plan keeps its heights. Send it to every operator.",
            );
        }
        match &self.problem {
            None => writeln!(f, "and is drained.")?,
            Some(problem) => writeln!(f, "and is NOT drained: {problem}.")?,
        }
        f.write_str(match (self.is_for_a_restart, &self.problem) {
            (true, _) => {
                "A restart needs no drained folder. Keep this validator stopped, and send the \
                 report directly to every other operator."
            }
            (false, None) => {
                "Send the report to whoever drafts the plan, and for a `--give-up` to every operator."
            }
            (false, Some(_)) => {
                "Let the chain run for ten seconds with no venue, stop it, and report again. If it \
                 cannot run, see docs/operators/restarting.md."
            }
        })
    }
}
