//! Refusing an id that the venue's ceiling keeps out, before anything is recorded or sent.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_types::state::VenueState;

use super::Venue;
use crate::Error;

impl Venue {
    /// Fails if the ledger would drop `id`. This reads only for an id that is not below any ceiling
    /// that has been seen, so the usual cycle waits for nothing.
    pub(super) async fn check_ceiling(&self, id: u64) -> Result<(), Error> {
        if id < self.0.ceiling.load(Relaxed) {
            return Ok(());
        }
        let leaf = Box::pin(self.latest_leaf()).await?.proof.leaf;
        self.0.ceiling.fetch_max(leaf.ceiling.unwrap_or_default(), Relaxed);
        Error::unless_reached(&leaf, id)
    }
}

impl Error {
    pub(crate) fn unless_reached(leaf: &VenueState, id: u64) -> Result<(), Self> {
        match leaf.ceiling.filter(|_| !leaf.reaches(id)) {
            Some(ceiling) => Err(Self::AboveCeiling { id, ceiling }),
            None => Ok(()),
        }
    }
}
