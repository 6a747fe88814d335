//! `tidewater-lab`. A command that judges something prints one JSON object as its last line, and
//! exits non-zero if the judgement is against.

use std::process::ExitCode;

use clap::Parser;
use tidewater_lab::{exec, generate, node, pests, report, run};
use {tidewater_adversary as adversary, tidewater_sim as sim};

/// Measures and attacks Tidewater.
#[derive(Parser)]
#[command(name = "tidewater-lab", version)]
enum Command {
    /// Writes a named workload.
    Generate(generate::Options),
    /// Compares the parallel executor with the serial reference, on a workload's trace.
    Exec(exec::Options),
    /// Runs the deterministic simulator.
    Sim(sim::Options),
    /// Runs a named scenario in the simulator, and prints its figures.
    Measure(sim::measure::Options),
    /// Searches the simulator for the liars who make honest batches wait longest.
    Attack(sim::attack::Options),
    /// Runs one honest validator, with fast signatures or as the next release. `run` starts these.
    Node(node::Options),
    /// Runs one validator that lies. `run` starts these.
    #[command(hide = true)]
    Liar(adversary::Options),
    /// Runs one pest. `run` starts these.
    #[command(hide = true)]
    Pest(pests::Options),
    /// Runs a workload on real processes, checks every promise, and reports.
    Run(Box<run::Options>),
    /// Makes the report of a run on several machines from their records.
    Merge(report::MergeOptions),
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Generate(options) => generate::generate(&options).map(|()| true),
        Command::Exec(options) => exec::exec(&options),
        Command::Sim(options) => sim::run(&options),
        Command::Measure(options) => sim::measure::run(&options),
        Command::Attack(options) => sim::attack::run(&options),
        Command::Node(options) => node::run(&options),
        Command::Liar(options) => adversary::run(&options).map(|()| true),
        Command::Pest(options) => pests::run(&options).map(|()| true),
        Command::Run(options) => run::run(&options),
        Command::Merge(options) => report::merge(&options),
    };
    match passed {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
