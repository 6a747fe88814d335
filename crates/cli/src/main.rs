//! `tidewater`: what operators and venues run. It holds no code that lies.

mod node;

use std::process::ExitCode;

use clap::Parser;

const _: () =
    assert!(!tidewater_types::REMEMBERS_VERDICTS, "that feature is for the simulator only");

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A settlement chain for trading venues.
#[derive(Parser)]
#[command(name = "tidewater", version)]
enum Command {
    /// Runs one validator, until SIGTERM or SIGINT.
    Node(node::Options),
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Node(options) => node::run(&options),
    }
}
