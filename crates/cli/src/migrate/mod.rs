//! `tidewater migrate`: the offline hand-over's steps as commands. `docs/operators/recovering.md` is the guide,
//! and `tidewater-hand-over` has the rules.

mod all;
mod apply;
mod draft;
mod files;
mod first_hand;
mod home;
mod orders;
mod report;
mod review;
mod sign;

use std::process::ExitCode;

use tidewater_hand_over::Refusal;

use crate::output::Failure;
use crate::progress::during;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Describes a stopped validator's data folder, for whoever drafts the plan.
    Report(report::Options),
    /// Makes a plan from the validators' reports.
    Draft(draft::Options),
    /// Checks a plan, and shows what it does and its digest.
    Review(review::Options),
    /// Signs a plan as a validator, which seals its folder, or as a councillor, who does so both
    /// before and after the validators.
    Sign(sign::Options),
    /// Converts a validator's folder, once enough have signed. If it is cut short, run it again.
    Apply(apply::Options),
    /// Takes every step, for validators whose folders are all on this machine.
    All(all::Options),
}

pub fn run(step: &Step) -> ExitCode {
    match step {
        Step::Report(options) => {
            options.format.finish(during("Reading the data folder", || report::run(options)))
        }
        Step::Draft(options) => options.format.finish(draft::run(options)),
        Step::Review(options) => options.format.finish(review::run(options)),
        Step::Sign(options) => {
            options.format.finish(during("Signing the plan", || sign::run(options)))
        }
        Step::Apply(options) => {
            options.format.finish(during("Converting the data folder", || apply::run(options)))
        }
        Step::All(options) => all::run(options),
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::new(refusal.code(), refusal)
    }
}
