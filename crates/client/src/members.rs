//! Which venue a key or a number stands for, on a chain whose members change.

use tidewater_types::api::{ApiError, Code, Signer};
use tidewater_types::{Chain, Epoch, PublicKey, VenueId};

use crate::{Client, Error};

/// The venue that has `key` in the newest epoch that `chain` knows.
pub fn venue_of(chain: &Chain, key: &PublicKey) -> Result<VenueId, Error> {
    let epochs = (0..=chain.latest().epoch().0).rev().filter_map(|it| chain.in_epoch(Epoch(it)));
    let mut holder = epochs.map(|epoch| epoch.charter().venue_of(key));
    match holder.next().flatten() {
        Some(venue) => Ok(venue),
        None => Err(holder.flatten().next().map_or(Error::UnknownKey, Error::replaced_key)),
    }
}

impl Error {
    pub(crate) fn replaced_key(venue: VenueId) -> Self {
        let why = format!(
            "this key is no longer venue {venue}'s. What it signed may have committed before, so \
             repeat the id with the new key"
        );
        Self::NotAdmitted(ApiError::new(Code::BadCredential, why))
    }
}

impl Client {
    /// Fails unless the chain has this venue. It asks for hand-overs first if that is in doubt.
    pub async fn require_venue(&self, venue: VenueId) -> Result<(), Error> {
        let is_known = || venue.index() < self.chain().latest().charter().venues.len();
        if is_known() {
            return Ok(());
        }
        match self.ask_for_hand_overs().await {
            _ if is_known() => Ok(()),
            Ok(count) if count < self.committee().quorum() => Err(Error::NoQuorum(count)),
            Ok(_) => Err(Error::UnknownVenue(venue)),
            Err(error) => Err(error),
        }
    }

    /// Fails if validators would refuse, from this client, the batches that `key` signs. A test
    /// chain takes them from anyone whose own key still counts.
    pub(crate) fn check_hands_in_for(&self, key: &PublicKey) -> Result<(), Error> {
        let (Some(identity), chain) = (self.identity(), self.chain().latest()) else {
            return Ok(());
        };
        let own = identity.key().public();
        let still_counts = match identity.signer() {
            Signer::Venue(venue) => chain.venue_key(*venue) == Some(&own),
            Signer::Reader(delegation) => delegation.is_signed(&chain),
            Signer::Auditor => chain.charter().has_auditor(&own),
        };
        let may = still_counts && (own == *key || chain.genesis().test);
        may.then_some(()).ok_or(Error::OtherIdentity)
    }
}
