//! Workloads, liars, the simulator and the checker.
