//! The part of the `tidewater` program that the lab shares: being a validator, and starting a
//! network of them.

#![allow(clippy::disallowed_methods, reason = "it serves no requests")]

pub mod hosting;
pub mod testnet;

/// The plan that `tidewater migrate all` is carrying out, which it keeps beside a config file.
pub const UNDER_WAY: &str = "hand-over-under-way.json";
