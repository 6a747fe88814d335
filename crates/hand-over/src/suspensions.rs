//! The suspensions that a plan would undo with the heights that it gives up, and so must repeat.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::state::{CouncilState, VenueSet};
use tidewater_types::{Batch, Chain, Epoch, Header, HeightRecord, Order, Outcome, VenueId};

use crate::pool::Pool;

pub(crate) struct Suspensions {
    /// The venues whose accounts were suspended.
    pub accounts: VenueSet,
    /// Those of them whose present keys were.
    pub keys: VenueSet,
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
        let mut blocked = Vec::from_iter(decreed(pool, &is_left_out));
        let mut accounts = Vec::new();
        for (header, council) in councils.iter().filter(|(header, _)| is_left_out(header)) {
            blocked.extend(council.suspended_keys.iter().map(|venue| (venue, header.epoch())));
            // Any other was suspended before the hand-over that gave it a new key.
            if base.height < chain.base_height() {
                accounts.extend(council.suspended.iter());
            }
        }
        accounts.extend(blocked.iter().map(|(venue, _)| *venue));
        blocked.retain(|(venue, epoch)| {
            let key = |chain: &Chain| Some(chain.charter().venues.get(venue.index())?.key.clone());
            chain.in_epoch(*epoch).is_none_or(|then| key(&then) == key(chain))
        });
        let keys = blocked.into_iter().map(|(venue, _)| venue).collect();
        Self { accounts: accounts.into_iter().collect(), keys }
    }
}

/// Each venue that those decrees leave suspended, with the epoch of its suspension.
fn decreed(pool: &Pool, is_left_out: impl Fn(&Header) -> bool) -> BTreeMap<VenueId, Epoch> {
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
                    Order::Suspend(venue) => _ = decreed.insert(*venue, record.header().epoch()),
                    Order::Resume(venue) => _ = decreed.remove(venue),
                    _ => {}
                }
            }
        }
    }
    decreed
}
