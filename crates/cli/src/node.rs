//! `tidewater node`.

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_node::{Node, NodeConfig, NodeError, start_logging};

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
    let ending = NodeConfig::load(&options.config)
        .map_err(NodeError::from)
        .and_then(|config| Node::start(&config)?.run_until_signalled());
    match ending {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error[{}]: {error}", error.code());
            if error.code() == "diverged" { DIVERGED.into() } else { ExitCode::FAILURE }
        }
    }
}
