//! The suspensions that a plan would undo with the heights that it gives up, and so must repeat,
//! and those of the venues to which it would give an [`Office`] back.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::api::CouncilRead;
use tidewater_types::state::{CouncilState, Decided, VenueSet};
use tidewater_types::{
    Batch, Chain, Epoch, Header, HeightRecord, Order, Outcome, Plan, Pledgees, Suspension, VenueId,
};

use crate::Refusal;
use crate::offices::{Office, Tenure};
use crate::pool::Pool;

pub(crate) struct Suspensions {
    /// The venues whose accounts were suspended.
    pub accounts: VenueSet,
    /// Those of them whose present keys were.
    pub keys: VenueSet,
    /// Those of them whose pledgees kept their rights, by every account that is left.
    honours_pledges: VenueSet,
    /// Those of them that would have an office back, and so must have no key that works.
    pub ousted: VenueSet,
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
        let given = Vec::from_iter(orders.iter().filter_map(|(order, _)| Tenure::given_by(order)));
        let later = Vec::from_iter(councils.iter().filter(|(header, _)| is_left_out(header)));
        let mut holders = VenueSet::default();
        if let Some(at_base) = at_base {
            let ousted = |office: Office| {
                let decreed = given.iter().rfind(|it| it.office == office);
                (decreed.and_then(|it| it.exceeded_in(at_base)))
                    .or_else(|| later.iter().find_map(|(_, it)| office.ousted(at_base, it)))
            };
            let can_act = |holder: &VenueId| chain.venue_key(*holder).is_some();
            holders = Office::all_in(at_base).filter_map(ousted).collect();
            for venue in holders.iter().filter(can_act) {
                let mild = Suspension { venue, pledgees: Pledgees::Keep };
                blocked.push((at_base.suspension_of(venue).unwrap_or(mild), chain.epoch()));
            }
        }
        let mut rekeyed = Vec::new();
        for (header, council) in later {
            let of = |venue| Suspension::of(venue, &council.honours_pledges);
            blocked.extend(council.suspended_keys.iter().map(|venue| (of(venue), header.epoch())));
            // Any other was suspended before the hand-over that gave it a new key.
            if base.height < chain.base_height() {
                let others =
                    council.suspended.iter().filter(|it| !council.suspended_keys.contains(*it));
                rekeyed.extend(others.map(of));
            }
        }
        blocked.retain(|&(suspension, epoch)| {
            let at = suspension.venue.index();
            let key = |chain: &Chain| Some(chain.charter().venues.get(at)?.key.clone());
            let has_its_key = chain.in_epoch(epoch).is_none_or(|then| key(&then) == key(chain));
            rekeyed.extend((!has_its_key).then_some(suspension));
            has_its_key
        });
        rekeyed.retain(|it| at_base.and_then(|base| base.suspension_of(it.venue)) != Some(*it));
        // A plan can spare pledgees only with a key's suspension. To block them could cost them
        // their collateral, while the venue's new key need only wait for a decree.
        let spares = |it: &&Suspension| !rekeyed.contains(&Suspension::blocking(it.venue));
        blocked.extend(rekeyed.iter().filter(spares).map(|it| (*it, chain.epoch())));
        let accounts = rekeyed.iter().chain(blocked.iter().map(|(it, _)| it)).map(|it| it.venue);
        let keys = VenueSet::from_iter(blocked.iter().map(|(it, _)| it.venue));
        let is_kept = |venue: &_| blocked.iter().all(|(it, _)| *it != Suspension::blocking(*venue));
        let honours_pledges = keys.iter().filter(is_kept).collect();
        Self { accounts: accounts.collect(), keys, honours_pledges, ousted: holders }
    }

    /// Refuses a plan that does not repeat them all.
    pub(crate) fn check(&self, plan: &Plan, ending: &Chain) -> Result<(), Refusal> {
        let has_new_key = |venue| {
            plan.charter.venue_key(venue).is_some_and(|key| Some(key) != ending.venue_key(venue))
        };
        if let Some(venue) = self.ousted.iter().find(|venue| has_new_key(*venue)) {
            return Err(Refusal::RekeysOusted(venue));
        }
        let is_repeated = |venue| {
            plan.suspends.contains(venue)
                || plan.suspends_accounts.contains(venue) && !self.keys.contains(venue)
        };
        let lifted = self.accounts.iter().find(|venue| !is_repeated(*venue));
        lifted.map_or(Ok(()), |venue| Err(Refusal::LiftsSuspension(venue)))
    }

    /// The suspension that repeats that of `venue`.
    pub(crate) fn of(&self, venue: VenueId) -> Suspension {
        Suspension::of(venue, &self.honours_pledges)
    }
}

/// The headers of those `councils` that cannot have led to the `base`. So they are lost, even if they
/// lie on a fork's other side far below it, where no header of the plan contradicts them.
///
/// Their states may show that. Otherwise it takes a folder that holds another header at that height,
/// and so `is_refuted`. An offline hand-over has judged whatever came before it.
pub(crate) fn parted(
    chain: &Chain,
    (base, at_base): (&Header, Option<&CouncilState>),
    councils: &[(Header, Arc<CouncilState>)],
    is_refuted: impl Fn(&Header) -> bool,
) -> Vec<Header> {
    let plans = chain.hand_overs();
    let offline = plans.iter().filter(|it| it.plan.online.is_none()).map(|it| it.plan.epoch());
    let epochs = offline.filter(|it| *it <= base.epoch()).max().unwrap_or_default()..=base.epoch();
    let has_parted = |(header, it): &&(Header, Arc<CouncilState>)| {
        epochs.contains(&header.epoch())
            && (is_refuted(header) || at_base.is_some_and(|own| !may_lead_to(it, own)))
    };
    councils.iter().filter(has_parted).map(|(header, _)| *header).collect()
}

/// Whether decrees alone could have made the `later` state of the `earlier` one.
fn may_lead_to(earlier: &CouncilState, later: &CouncilState) -> bool {
    let place = (earlier.charter.epoch, earlier.serial);
    let is_of_one_epoch = earlier.charter.epoch == later.charter.epoch;
    // Each state knows when the council last decided on each venue.
    let (old, new) = (&earlier.superseded.venues, &later.superseded.venues);
    let is_since = |it: &Decided| (it.epoch, it.serial) > place;
    let is_kept = |it: &Decided| match new.iter().find(|last| last.venue == it.venue) {
        Some(last) if last == it => {
            !is_of_one_epoch || earlier.suspension_of(it.venue) == later.suspension_of(it.venue)
        }
        last => last.is_some_and(is_since),
    };
    let has_same_effect = || {
        let pending = |it: &CouncilState| it.pending.as_ref().map(|it| it.decree.digest());
        let (a, b) = (earlier, later);
        (&a.suspended_keys, &a.honours_pledges, &a.administrations, pending(a))
            == (&b.suspended_keys, &b.honours_pledges, &b.administrations, pending(b))
            && a.assets.iter().zip(&b.assets).all(|(one, other)| one.issuer == other.issuer)
    };
    earlier.serial <= later.serial
        && (earlier.serial < later.serial || !is_of_one_epoch || has_same_effect())
        && old.iter().all(is_kept)
        && new.iter().all(|it| is_since(it) || old.contains(it))
}

/// The header and the state that `read` proves, even if a restart would have to anchor it.
///
/// Retired keys can certify a header of an ended epoch. Its state must not pass for a later one's.
pub(crate) fn proved(read: &CouncilRead, chain: &Chain) -> Option<(Header, Arc<CouncilState>)> {
    let header = read.certified.header;
    let state = read.certified.verify_unanchored(chain).and(read.verify_path()).ok()?;
    (chain.in_epoch(header.epoch())?.epoch_id() == state.hand_over).then(|| (header, state.clone()))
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
