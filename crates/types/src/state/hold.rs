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

use super::{CouncilState, Pledge, VenueState};
use crate::protocol::holding::MOST_GRACE_MS;
use crate::{Timestamp, VenueId, wire_enum, wire_struct};

/// Nobody may debit this venue's accounts, and no pledge to it or of its own lapses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// The keeper of the accounts.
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

    /// The earliest end of the pledges that it has kept in force, if it is lifted `now`.
    ///
    /// The keeper may choose that moment, perhaps a night or a holiday. So the pledgee gets as long
    /// again as it had to wait, up to a day.
    pub fn pledges_last_until(self, now: Timestamp) -> Timestamp {
        now + now.since(self.pledge_time(now)).min(MOST_GRACE_MS)
    }
}

impl Pledge {
    /// Whether it has run out at `now`, on an account of `keeper`. Its clock stands while either
    /// side is held, since the pledgee cannot take its collateral then.
    #[inline]
    pub fn has_lapsed_under(self, keeper: VenueId, holds: &[Hold], now: Timestamp) -> bool {
        let time = |side| Hold::on(side, holds).map_or(now, |hold| hold.pledge_time(now));
        self.has_lapsed_at(time(keeper).min(time(self.venue)))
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
