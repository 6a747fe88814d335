//! Ids that protocols 10 and 11 have freed, of which no receipt can show that they were never paid.

use tidewater_types::protocol::ceilings::FORGOTTEN_FROM;
use tidewater_types::state::Reopening;
use tidewater_types::{Header, VenueId};

use crate::{Client, Error};

impl Client {
    /// Whether a receipt with this header may be of only one of several uses of `id`.
    pub(crate) fn may_have_freed(&self, venue: VenueId, id: u64, header: &Header) -> bool {
        let chain = self.chain();
        chain.latest().charter().series_of(venue, id).is_some()
            && chain.in_epoch(header.epoch()).is_some_and(|then| !then.rules().has_ceilings())
    }

    /// Whether `id` may have been paid and freed, too high for the upgrade to use it up.
    ///
    /// The venue then reopened above all such ids. The ledger keeps only its latest reopening, so
    /// after a later restart any id below that one may be such an id.
    pub(crate) async fn may_have_forgotten(&self, venue: VenueId, id: u64) -> Result<bool, Error> {
        if id < FORGOTTEN_FROM || self.chain().latest().charter().series_of(venue, id).is_none() {
            return Ok(false);
        }
        Ok(match self.now().await?.nonce_read(venue).await?.proof.leaf.reopening {
            Some(Reopening::Due) => true,
            Some(Reopening::At(from)) => id < from,
            None => false,
        })
    }
}
