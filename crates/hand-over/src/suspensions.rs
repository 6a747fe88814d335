//! The suspensions that a plan would undo with the heights that it gives up, and so must repeat.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::state::{CouncilState, VenueSet};
use tidewater_types::{
    Batch, Chain, Epoch, Header, HeightRecord, Order, Outcome, Suspension, VenueId,
};

use crate::pool::Pool;

pub(crate) struct Suspensions {
    /// The venues whose accounts were suspended.
    pub accounts: VenueSet,
    /// Those of them whose present keys were.
    pub keys: VenueSet,
    /// Those of them whose pledgees kept their rights, by every account that is left.
    honours_pledges: VenueSet,
}

impl Suspensions {
    /// By the reported heights and councils that a plan with this `base` leaves out.
    pub(crate) fn undone(
        chain: &Chain,
        base: &Header,
        pool: &Pool,
        councils: &[(Header, Arc<CouncilState>)],
        is_left_out: impl Fn(&Header) -> bool,
    ) -> Self {
        // A damaged folder's council is of a lower height than its last decrees.
        let mut blocked = Vec::from_iter(decreed(pool, &is_left_out).into_values());
        let mut accounts = Vec::new();
        for (header, council) in councils.iter().filter(|(header, _)| is_left_out(header)) {
            let of = |venue| Suspension::of(venue, &council.honours_pledges);
            blocked.extend(council.suspended_keys.iter().map(|venue| (of(venue), header.epoch())));
            // Any other was suspended before the hand-over that gave it a new key.
            if base.height < chain.base_height() {
                accounts.extend(council.suspended.iter());
            }
        }
        accounts.extend(blocked.iter().map(|(it, _)| it.venue));
        blocked.retain(|(Suspension { venue, .. }, epoch)| {
            let key = |chain: &Chain| Some(chain.charter().venues.get(venue.index())?.key.clone());
            chain.in_epoch(*epoch).is_none_or(|then| key(&then) == key(chain))
        });
        let keys = VenueSet::from_iter(blocked.iter().map(|(it, _)| it.venue));
        let is_kept = |venue: &_| blocked.iter().all(|(it, _)| *it != Suspension::blocking(*venue));
        let honours_pledges = keys.iter().filter(is_kept).collect();
        Self { accounts: accounts.into_iter().collect(), keys, honours_pledges }
    }

    /// The suspension that repeats that of `venue`.
    pub(crate) fn of(&self, venue: VenueId) -> Suspension {
        Suspension::of(venue, &self.honours_pledges)
    }
}

/// Each venue that those decrees leave suspended, with its suspension and the epoch of that.
fn decreed(
    pool: &Pool,
    is_left_out: impl Fn(&Header) -> bool,
) -> BTreeMap<VenueId, (Suspension, Epoch)> {
    let has_decree = |it: &&Arc<HeightRecord>| it.batches.iter().any(|it| it.approval_count() > 0);
    let mut records = Vec::from_iter(pool.records().filter(has_decree));
    records.retain(|it| is_left_out(it.header()));
    records.sort_by_key(|it| it.height());
    let mut decreed = BTreeMap::new();
    for record in records {
        for result in &record.results {
            let batch = record.batches.iter().find(|it| it.digest() == result.batch);
            let has_passed = !result.outcomes.iter().any(|it| matches!(it, Outcome::Failed(_)));
            let decree = batch.and_then(Batch::decree).filter(|_| has_passed);
            for order in decree.iter().flat_map(|it| &it.orders) {
                match order {
                    Order::Suspend(it) => {
                        _ = decreed.insert(it.venue, (*it, record.header().epoch()))
                    }
                    Order::Resume(venue) => _ = decreed.remove(venue),
                    _ => {}
                }
            }
        }
    }
    decreed
}
