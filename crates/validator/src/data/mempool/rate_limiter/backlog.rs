//! The bound on all venues' weight under way, which keeps execution's backlog short.
//!
//! Heights are executed in order, so whatever is under way is ahead of the next small cycle. An
//! excess must therefore wait in the carriers' queues, where small venues can pass it. This is a
//! dynamic threshold, as in a switch's shared buffer (Choudhury and Hahne, 1998):
//!
//! - Any venue may send while the total is below what keeps execution busy at its
//!   [`speed`](super::speed).
//! - Half as much again is a reserve. A venue may use it while all that it has, and has lately had,
//!   is less than a part of what is left. So the smallest are the last to wait.
//! - Machines differ in speed, and a cycle needs all its carriers. So the [overtaken] batches of a
//!   venue that is much of the load do not wait for a slow carrier's room.
//!
//! Liars can show parcels that they never let be ordered. So the total counts for no more than our
//! own weight under way times the number of carriers, which no other carrier can raise.
//!
//! See `journal/decisions/341-a-bound-on-executions-backlog.md`.
//!
//! [overtaken]: crate::data::mempool::chains

use tidewater_types::VenueId;

use super::{RateLimiter, Weight};

/// A venue may have one part in this many of what is left of the reserve.
const RESERVE_PARTS: usize = 4;
/// A venue is dominant while it has over one part in this many of all that is under way.
const DOMINANT_ONE_IN: usize = 3;

impl RateLimiter {
    /// How [deep](crate::data::mempool::chains) a venue's batch may be: the room that others leave.
    /// That bounds what the ledger can later run at once.
    pub(crate) fn reach(&self, venue: VenueId) -> usize {
        let Weight { all, ours } = self.under_way;
        let others = (all - self.usage(venue).under_way.all).min(self.validators * ours);
        self.speed.busy_weight().saturating_sub(others)
    }

    /// Whether a venue's weight under way, or that which is `held_up` behind a gap in its cycle, is
    /// a large part of the load. A cycle that is stuck has little under way.
    pub(crate) fn is_dominant(&self, venue: VenueId, held_up: usize) -> bool {
        self.usage(venue).under_way.all.max(held_up) > self.under_way.all / DOMINANT_ONE_IN
    }

    /// Whether execution has room for a batch that costs `weight`, of a venue with `waiting` due.
    pub(super) fn has_room(&self, venue: VenueId, weight: usize, waiting: usize) -> bool {
        let busy = self.speed.busy_weight();
        let Weight { all: checked, ours } = self.under_way;
        let all = checked + self.unchecked;
        let trusted = |total: usize| total.min(self.validators * ours);

        // Every other carrier may have sent as much as we just have, in parcels still on their way.
        let unseen = (self.validators - 1) * self.just_carried.iter().sum::<usize>();
        if trusted(all + unseen) + self.guess(venue, self.validators * weight) < busy {
            return true;
        }

        let (own, most) = (self.usage(venue), busy + busy / 2);
        let alike = self.carriers_alike(&own, waiting, most / RESERVE_PARTS);
        let under_way = own.under_way.all.max(alike * own.under_way.ours);
        let size = own.lately.all + under_way + waiting + self.random_part(venue, alike * weight);
        trusted(all) + RESERVE_PARTS * size / self.share(venue) < most
    }
}
