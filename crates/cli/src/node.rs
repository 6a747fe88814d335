//! `tidewater node`.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_node::{Node, NodeConfig, with_queued_log};

/// The exit status that tells a supervisor not to start the validator again.
const DIVERGED: u8 = 3;

#[derive(clap::Args)]
pub struct Options {
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(options: &Options) -> ExitCode {
    let start = || Node::start(&NodeConfig::load(&options.config)?);
    match with_queued_log(|| Node::run_until_signalled(start)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.code() == "diverged" => DIVERGED.into(),
        Err(_) => ExitCode::FAILURE,
    }
}
