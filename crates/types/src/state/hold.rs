//! What a restart or a successor chain does to each venue, until the venue has looked at its rights.
//!
//! Nobody knows what the lost heights held, so any mandate may be one that had been revoked.
//!
//! ```text
//!            restart                     the venue's `reopen`, under the id N
//! anything -----------> held, and Due ------------------------------------------> At(N)
//!                             |                                                     ^
//!                             +--> the council's `lift_hold`: not held, but Due ----+
//! ```
//!
//! The hold guards the venue's accounts, and is in the council's state, where every member can see
//! it. [`Reopening`] guards what the venue signs, and is in its own leaf.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{CouncilState, VenueState};
use crate::{Timestamp, VenueId, wire_enum, wire_struct};

/// Nobody may debit the accounts that this venue keeps or issues. No pledge of those lapses, nor
/// does any to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// The venue.
    pub venue: VenueId,
    /// The lowest timestamp of any height since the latest restart, once there has been one.
    pub since: Option<Timestamp>,
}
wire_struct!(Hold { venue, since });

impl Hold {
    /// The hold on `venue` among `holds`, which are in rising order.
    #[inline]
    pub fn on(venue: VenueId, holds: &[Self]) -> Option<Self> {
        holds.binary_search_by_key(&venue, |hold| hold.venue).ok().map(|at| holds[at])
    }

    /// The time by which the venue's pledges are judged, at a height with the timestamp `now`.
    pub fn pledge_time(self, now: Timestamp) -> Timestamp {
        self.since.map_or(now, |since| since.min(now))
    }
}

/// What a venue has said about its ids since the latest restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reopening {
    /// Nothing yet, so no batch that it signs can move money.
    Due,
    /// Every id that it had sent before is below this one.
    At(u64),
}
wire_enum!(Reopening { 0 => Due, 1 => At(id) });

impl VenueState {
    /// Whether the venue has yet to reopen.
    pub fn must_reopen(&self) -> bool {
        self.reopening == Some(Reopening::Due)
    }

    /// The highest id of which any nonce is used.
    pub fn highest_id(&self) -> Option<u64> {
        self.first_fresh_id().checked_sub(1)
    }
}

impl CouncilState {
    /// The hold on the accounts of `venue`, if there is one.
    pub fn hold_on(&self, venue: VenueId) -> Option<Hold> {
        Hold::on(venue, &self.holds)
    }

    /// Lifts the hold on `venue`, if there is one. The ledger then extends its pledges.
    pub fn lift_hold(&mut self, venue: VenueId) {
        self.holds.retain(|hold| hold.venue != venue);
    }
}
