//! `tidewater node`.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_node::{Node, NodeConfig, start_logging};

/// The exit status that tells a supervisor not to start the validator again.
const DIVERGED: u8 = 3;

#[derive(clap::Args)]
pub struct Options {
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(options: &Options) -> ExitCode {
    start_logging();
    let ending = Node::run_until_signalled(|| Node::start(&NodeConfig::load(&options.config)?));
    match ending {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error[{}]: {error}", error.code());
            if error.code() == "diverged" { DIVERGED.into() } else { ExitCode::FAILURE }
        }
    }
}
