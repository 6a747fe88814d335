//! `tidewater-lab node`: the validator of `tidewater node`, with what only a test chain may use.

use std::path::PathBuf;

use tidewater_cli::hosting::host;
use tidewater_node::{Node, NodeConfig};

/// How one honest validator is run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The validator's config file. It may set `fast_signatures`.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Stand in for the next release, to rehearse an upgrade. Once a decree has raised the
    /// version to 14, the ledger refuses to list an asset that has no supply.
    #[arg(long)]
    next_version: bool,
}

/// Runs the validator until it is signalled, and ends the process.
pub fn run(options: &Options) -> ! {
    host(&options.config, |config| {
        let config = NodeConfig { is_next_program: options.next_version, ..config };
        Node::start_with(&config, Some(tidewater_fast_signatures::quickest))
    })
}
