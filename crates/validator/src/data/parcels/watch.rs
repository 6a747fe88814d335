//! Watching: standing by for batches without their bytes.
//!
//! A venue cannot afford to upload a large cycle to every standby. So it names the batches, and
//! uploads them only if the standby says that they are overdue. That is when the standby would have
//! carried them, had it held them.
//!
//! Invariant: nothing is kept here for a watch. Its caller holds it, and looks again when told to.

use std::time::Duration;

use tidewater_types::Round;
use tidewater_types::api::Awaited;

use super::{Parcels, Progress, elsewhere};

/// The clock may be slow or stopped, so a look is not repeated sooner than this.
const LEAST_GAP: Duration = Duration::from_millis(30);
/// Even a parcel that is common can lapse.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// One request's wait for somebody else to carry its batches.
#[derive(Clone, Copy, Debug)]
pub struct Watch {
    hold: Duration,
    /// The graph's round and the standbys' clock at the first look.
    began: Option<(Round, Duration)>,
}

/// What a look at some batches has found.
#[derive(Clone, Copy, Debug)]
pub enum Look {
    /// Nobody seems to be carrying one of them.
    Overdue,
    /// Look again after this long, with this.
    Again(Duration, Watch),
}

impl Watch {
    /// A watch that has yet to begin.
    pub fn new(hold: Duration) -> Self {
        Self { hold, began: None }
    }
}

impl Parcels {
    pub(crate) fn look(
        &self,
        batches: &[Awaited],
        mut watch: Watch,
        at: Progress<'_>,
        now: Duration,
    ) -> Look {
        let clock = self.clock.read(now);
        // A new epoch has another graph, and another clock.
        watch.began.take_if(|began| *began > (self.clock.round, clock));
        let began = *watch.began.get_or_insert((self.clock.round, clock));
        let unspent = batches.iter().filter(|it| !self.spent.is_used(it.venue, it.first_nonce));
        let dues = unspent.filter_map(|it| {
            let seen = elsewhere(it.venue, it.digest, &self.store, &self.config, at, clock);
            Some((
                self.queue.watch_due(it.venue, began.1, watch.hold, seen)?,
                it.venue,
                it.first_nonce,
            ))
        });
        match dues.min() {
            Some((due, venue, first)) if due <= clock => {
                if !self.queue.may_be_held_back(venue, first, began.0) {
                    return Look::Overdue;
                }
                watch.began = Some((began.0, clock));
                Look::Again(watch.hold.clamp(LEAST_GAP, LONGEST_GAP), watch)
            }
            Some((due, ..)) => Look::Again((due - clock).clamp(LEAST_GAP, LONGEST_GAP), watch),
            None => Look::Again(LONGEST_GAP, watch),
        }
    }
}
