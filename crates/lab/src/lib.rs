//! The test harness for real processes: it generates workloads, plays them to a network of validators
//! while injecting faults, checks the record against every promise, and reports the figures.
//!
//! The Byzantine validators that it starts are in `tidewater-adversary`, and the deterministic
//! simulator is in `tidewater-sim`. The program `tidewater-lab` is the command line of all three.

pub mod check;
mod clock;
pub mod exec;
pub mod generate;
mod host;
pub mod node;
pub mod pests;
pub mod record;
pub mod report;
pub mod run;
mod venues;
