//! `tidewater`: what operators and venues run. It holds no code that lies.

mod node;

use std::process::ExitCode;

use clap::Parser;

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
