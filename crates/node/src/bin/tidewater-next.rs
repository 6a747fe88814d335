//! Stands in for the next release of `tidewater node`, so that an upgrade can be rehearsed.
//!
//! It runs a test chain as today's program does, until a decree raises the protocol's version by
//! one. The ledger then refuses to list an asset that has no supply.

use std::path::PathBuf;

use clap::Parser;
use tidewater_node::{Node, NodeConfig, start_logging};

#[derive(Parser)]
enum Command {
    /// Runs one validator of a test chain.
    Node {
        /// Its config file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    let Command::Node { config } = Command::parse();
    start_logging();
    let config = NodeConfig { is_next_program: true, ..NodeConfig::load(&config)? };
    Ok(Node::run_until_signalled(|| Node::start(&config))?)
}
