//! Hand-overs among real validators on simulated disks. `check/migration` begins from the first
//! release's folders, on real processes.

mod consent;
mod converting;
mod decrees;
mod forging;
mod forks;
mod giving_up;
mod members;
mod network;
mod paths;
mod picking;
mod reaching;
mod rebuilding;
mod signing;
mod suspensions;
