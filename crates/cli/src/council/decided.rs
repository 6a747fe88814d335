//! What decrees have done to a ledger, for an audit's report. A file of accounts shows none of it.

use std::fmt;

use serde::Serialize;
use tidewater_ledger::State;
use tidewater_types::state::{AssetState, VenueSet};
use tidewater_types::{AssetId, Chain};

#[derive(Serialize)]
pub struct Decided {
    /// How many have passed.
    decrees: u64,
    listed: Vec<(AssetId, AssetState)>,
    suspended: VenueSet,
}

impl Decided {
    /// `None` on a chain that has no council.
    pub fn of(chain: &Chain, state: &State) -> Option<Self> {
        let council = state.council().filter(|_| chain.has_council())?;
        let assets = (0..=u16::MAX).map(AssetId).zip(council.assets.iter().cloned());
        let listed = assets.skip(chain.genesis().assets.len()).collect();
        Some(Self { decrees: council.serial, listed, suspended: council.suspended.clone() })
    }
}

impl fmt::Display for Decided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Decrees       {}", self.decrees)?;
        for (number, listed) in &self.listed {
            let supply = listed.asset().display(listed.outstanding).to_string();
            write!(f, "\nListed        {supply}, as asset {number}, which is not in the genesis")?;
        }
        self.suspended.iter().try_for_each(|venue| write!(f, "\nSuspended     venue {venue}"))
    }
}
