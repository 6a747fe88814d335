//! A pledge ends for good at the first header whose timestamp is past its `until`.
//!
//! While the time rises, a lapsed pledge can stay recorded, since it counts as none. So only a
//! height that sets the time back has anything to clear, and no other pays for the search.
//!
//! Invariant: from protocol 12, each recorded pledge that any header has passed is also past the
//! timestamp of the header at which the state stands.

use tidewater_types::Timestamp;
use tidewater_types::state::Restriction;

use crate::State;

impl State {
    /// Moves on to a height with the timestamp `now`.
    pub(crate) fn set_time(&mut self, now: Timestamp) {
        let standing = &self.profiles.standing;
        if now < standing.now && standing.rules.lapses_are_final() {
            self.clear_lapsed_pledges();
        }
        self.profiles.standing.now = now;
        self.date_holds(now);
    }

    /// Clears each pledge that has lapsed at the header at which the state stands. Besides a
    /// setback, an export needs this, since its successor's clocks may be behind.
    pub fn clear_lapsed_pledges(&mut self) {
        let standing = self.profiles.standing.clone();
        self.profiles.rewrite_pledges(|keeper, pledge| match standing.has_lapsed(keeper, pledge) {
            true => Restriction::None,
            false => Restriction::Pledged(pledge),
        });
        self.summary = None;
    }
}
