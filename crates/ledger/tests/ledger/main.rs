//! The ledger's rules, from outside the crate.

mod ceilings;
#[path = "../common/mod.rs"]
mod common;
mod council;
mod early;
mod footprint;
mod holds;
mod issuers;
mod lapses;
mod limits;
mod listing;
mod model;
mod nets;
mod numbers;
mod pages;
mod privacy;
mod protocol_13;
mod rationing;
mod reference;
mod root;
mod rules;
mod suspensions;
mod timing;
mod untrusted;
mod vectors;
