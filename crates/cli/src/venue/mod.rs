//! A venue's commands. Each believes only what it has verified against the genesis file.

pub mod access;
mod assets;
mod chain;
pub mod cosign;
mod cycle_file;
pub mod desk;
pub mod journal;
pub mod mandate;
pub mod read;
pub mod receipt;
pub mod statement;
pub mod submit;
pub mod verify;
mod words;

use std::path::Path;
use std::{fmt, io};

use tidewater_client::{Client, Error};
use tidewater_types::{Chain, Height, VenueId};

pub use self::chain::{Access, Caller, Following, Genesis, Offline, Unchecked};
use crate::output::Failure;

/// The height of the present. `flag` is how the command can be given a height instead.
pub async fn present(client: &Client, flag: &str) -> Result<Height, Failure> {
    let latest = client.latest_header().await.map_err(|error| {
        Failure::new(
            error.code(),
            format!("{error}. To stop at a height of your choice, pass {flag}"),
        )
    })?;
    Ok(latest.header.height)
}

/// A venue that has a number, even if it has been removed.
pub fn known_venue(chain: &Chain, venue: u16) -> Result<VenueId, Failure> {
    let (last, epoch) = (chain.venue_count() - 1, chain.epoch());
    let message =
        format!("there is no venue {venue}: in epoch {epoch} they are numbered 0 to {last}");
    let is_known = usize::from(venue) <= last;
    is_known.then_some(VenueId(venue)).ok_or_else(|| Failure::new("unknown_venue", message))
}

pub fn unreadable(path: &Path, why: impl fmt::Display) -> Failure {
    Failure::new("unreadable_file", format!("cannot read {}: {why}", path.display()))
}

fn unwritable(path: &Path, why: io::Error) -> Failure {
    Failure::new("unwritable_file", format!("cannot write {}: {why}", path.display()))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::new(error.code(), error)
    }
}
