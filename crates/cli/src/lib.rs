//! The part of the `tidewater` program that the lab shares: starting a network of processes.

pub mod testnet;
