//! What measures and attacks Tidewater: workloads, liars, the simulator and the checker.

pub mod generate;
pub mod liar;
pub mod sim;
pub mod workload;
