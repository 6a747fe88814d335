//! The core by itself, through its public interface.

mod decoys;
mod fixture;
mod gang;
mod judge;
mod liars;
mod lost_holders;
mod model;
mod pace;
mod padding;
mod plots;
mod puppets;
mod rest;
mod seeds;
mod tickets;
mod twins;
mod validity;
mod world;

use fixture::{epoch, id, key, ms, serving};
