//! The `tidewater-lab` program.

mod exec;
mod generate;
mod pests;
mod processes;
