//! The suspensions that a plan would undo with the heights that it gives up, and so must repeat,
//! and those of the venues to which it would give an [`Office`] back.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::state::{CouncilState, VenueSet};
use tidewater_types::{
    Batch, Chain, Epoch, Header, HeightRecord, Order, Outcome, Pledgees, Suspension, VenueId,
};

use crate::offices::Office;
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
        (base, at_base): (&Header, Option<&CouncilState>),
        pool: &Pool,
        councils: &[(Header, Arc<CouncilState>)],
        is_left_out: impl Fn(&Header) -> bool,
    ) -> Self {
        // A damaged folder's council is of a lower height than its last decrees.
        let orders = lost_orders(chain, base, pool, &is_left_out);
        let mut blocked = Vec::from_iter(decreed(&orders).into_values());
        for (office, holder) in at_base.into_iter().flat_map(Office::all_in) {
            let mut given = orders.iter().filter_map(|(order, _)| Office::given_by(order));
            let mut later = councils.iter().filter(|(header, _)| is_left_out(header));
            let was_ousted =
                given.rfind(|(it, _)| *it == office).is_some_and(|(_, to)| to != Some(holder))
                    || later.any(|(_, council)| office.holder_in(council) != Some(holder));
            let can_act = chain.venue_key(holder).is_some();
            if was_ousted && can_act {
                let before = at_base.and_then(|it| it.suspension_of(holder));
                let mild = Suspension { venue: holder, pledgees: Pledgees::Keep };
                blocked.push((before.unwrap_or(mild), chain.epoch()));
            }
        }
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

/// The orders of the decrees that passed in those heights, in their order and with their epochs.
fn lost_orders(
    chain: &Chain,
    base: &Header,
    pool: &Pool,
    is_left_out: impl Fn(&Header) -> bool,
) -> Vec<(Order, Epoch)> {
    let has_decree = |it: &&Arc<HeightRecord>| it.batches.iter().any(|it| it.approval_count() > 0);
    let mut decrees = Vec::new();
    for record in pool.records().filter(has_decree).filter(|it| is_left_out(it.header())) {
        for result in &record.results {
            let batch = record.batches.iter().find(|it| it.digest() == result.batch);
            let has_passed = !result.outcomes.iter().any(|it| matches!(it, Outcome::Failed(_)));
            let decree = batch.and_then(Batch::decree).filter(|_| has_passed);
            decrees
                .extend(decree.map(|it| (record.header().epoch(), it.serial, it.orders.clone())));
        }
    }
    // A decree that has ended an epoch outlasts its height, in its hand-over.
    for later in chain.hand_overs().iter().filter(|it| it.plan.base.height > base.height) {
        let decree = later.plan.online.as_ref().map(|online| &online.decree);
        decrees.extend(decree.map(|it| (later.plan.epoch() - 1, it.serial, it.orders.clone())));
    }
    decrees.sort_by_key(|&(epoch, serial, _)| (epoch, serial));
    let each = |(epoch, _, orders): (_, _, Vec<_>)| orders.into_iter().map(move |it| (it, epoch));
    decrees.into_iter().flat_map(each).collect()
}

/// Each venue that the `orders` leave suspended, with its suspension and the epoch of that.
fn decreed(orders: &[(Order, Epoch)]) -> BTreeMap<VenueId, (Suspension, Epoch)> {
    let mut decreed = BTreeMap::new();
    for (order, epoch) in orders {
        match order {
            Order::Suspend(it) => _ = decreed.insert(it.venue, (*it, *epoch)),
            Order::Resume(venue) => _ = decreed.remove(venue),
            _ => {}
        }
    }
    decreed
}
