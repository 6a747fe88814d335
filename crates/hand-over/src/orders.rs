//! The orders that a plan carries out. Its charter follows from them, by a decree's own rules.

use serde::{Deserialize, Serialize};
use tidewater_types::state::{CouncilState, VenueSet};
use tidewater_types::{
    Chain, Charter, Contribution, Council, Decree, Flaw, NOTICE_S, Order, Pledgees, PublicKey,
    Rules, Suspension, Time, VenueId,
};

use crate::Refusal;

/// Orders, as a decree has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    /// The orders.
    pub orders: Vec<Order>,
    /// The signed contribution of each key that they bring in, in their order.
    pub contributions: Vec<Contribution>,
}

impl Orders {
    /// Adds each order by which a `pending` decree stops a venue's key, unless these have one for
    /// that venue. A hand-over drops the decree, and a council that took it for done would resume
    /// the venue, and so the thief.
    ///
    /// A new key ends a key's suspension. So a venue that is `ousted` from an office only loses its
    /// old one, and the council gives it the new one after it has taken the office again.
    pub(crate) fn adopt_new_keys(
        &mut self,
        pending: &Decree,
        ousted: &VenueSet,
    ) -> Result<(), Flaw> {
        let own = VenueSet::from_iter(self.orders.iter().filter_map(key_stopped_by));
        for (order, joining) in pending.orders_with_keys()? {
            match key_stopped_by(order).filter(|venue| !own.contains(*venue)) {
                Some(venue) if ousted.contains(venue) => self.orders.push(Order::Remove(venue)),
                Some(_) => {
                    self.orders.push(order.clone());
                    self.contributions.extend_from_slice(joining);
                }
                None => {}
            }
        }
        Ok(())
    }

    /// The charter of the epoch after `ending`, the venues that begin it suspended, and those of
    /// them whose pledgees keep their rights.
    ///
    /// `at_base` is the council's state at the plan's base. Without it, nobody is taken to be
    /// suspended there.
    pub(crate) fn carry_out(
        &self,
        ending: &Chain,
        at_base: Option<&CouncilState>,
    ) -> Result<(Charter, VenueSet, VenueSet), Refusal> {
        let decree = Decree {
            chain: ending.id(),
            serial: 0,
            hand_over: ending.epoch_id(),
            deadline: Time::MAX,
            orders: self.orders.clone(),
            contributions: self.contributions.clone(),
            signatures: Vec::new(),
        };
        let (mut suspends, mut honours_pledges) = (VenueSet::default(), VenueSet::default());
        for (at, (order, joining)) in decree.orders_with_keys()?.into_iter().enumerate() {
            let flaw = |problem| Flaw { key: format!("orders.{at}"), problem };
            check(order, joining, &self.orders[..at], ending).map_err(flaw)?;
            if let Order::Suspend(Suspension { venue, pledgees }) = *order {
                suspends = suspends.with(venue, true);
                honours_pledges = honours_pledges.with(venue, pledgees == Pledgees::Keep);
            }
        }
        // A chain that is in a bad way already must still be able to restart.
        if !self.orders.is_empty() {
            state_in(ending, at_base)?.check_offline(&decree)?;
        }
        let mut charter = ending.charter().after(&decree)?;
        charter.version = charter.version_handed_on();
        if self.orders.iter().any(|order| matches!(order, Order::Council { .. })) {
            charter.parameters.0.entry(NOTICE_S.into()).or_insert(Council::default_notice_s());
        }
        Ok((charter, suspends, honours_pledges))
    }
}

/// The rules that a hand-over has beyond a decree's. `earlier` are the orders before this one.
fn check(
    order: &Order,
    joining: &[Contribution],
    earlier: &[Order],
    ending: &Chain,
) -> Result<(), String> {
    match order {
        // A key that is replaced at once could free ids, and would be in no review.
        Order::Rekey(venue) if earlier.contains(order) => {
            return Err(format!("gives venue {venue} a second new key"));
        }
        Order::Set(_) => {
            let mut charter = ending.charter().clone();
            let mut sets = earlier.iter().chain([order]).filter(|it| matches!(it, Order::Set(_)));
            sets.try_for_each(|set| charter.apply(set, &[]))?;
            let protocol = ending.protocol().with(&charter.parameters);
            protocol.map_err(|flaw| format!("cannot be carried out: {flaw}"))?;
        }
        Order::Version(version) => {
            if !Rules::of(*version).can_be_run() || *version > ending.newest_version() {
                return Err(format!("sets version {version}, which this program cannot run"));
            }
        }
        Order::Admit(_) | Order::Rekey(_) | Order::Remove(_) | Order::Suspend(_) => {}
        Order::Council { .. } | Order::Auditors(_) => {}
        _ => {
            let taken =
                "`admit`, `rekey`, `remove`, `suspend`, `council`, `auditors`, `set` and `version`";
            return Err(format!("is not an order that a hand-over takes. Those are {taken}"));
        }
    }
    joining.iter().try_for_each(|new| ending.check_not_retired(&new.key))
}

/// The council's state in the epoch of `ending`, which may be later than that of the base.
pub(crate) fn state_in(
    ending: &Chain,
    at_base: Option<&CouncilState>,
) -> Result<CouncilState, Flaw> {
    let genesis = ending.genesis();
    let first = || CouncilState::first(genesis, &vec![0; genesis.assets.len()]);
    let Some(state) = at_base.cloned() else {
        return first().under(ending.charter().clone(), ending.epoch_id());
    };
    let mut later = ending.hand_overs().into_iter().take(ending.epoch().0 as usize);
    let from = state.charter.epoch;
    later.try_fold(state, |state, it| match it.plan.epoch() > from {
        true => state.after_hand_over(&it.plan),
        false => Ok(state),
    })
}

/// The venue whose present key `order` replaces or removes.
fn key_stopped_by(order: &Order) -> Option<VenueId> {
    match *order {
        Order::Rekey(venue) | Order::Remove(venue) => Some(venue),
        _ => None,
    }
}

/// Each venue whose present key `decree` ends, and the key that it gives in its place.
pub(crate) fn keys_stopped_by(decree: &Decree) -> Vec<(VenueId, Option<PublicKey>)> {
    let stop = |(order, joining): (_, &[Contribution])| {
        Some((key_stopped_by(order)?, joining.first().map(|it| it.key.clone())))
    };
    decree.orders_with_keys().into_iter().flatten().filter_map(stop).collect()
}

/// The decree in `state` that is waiting to end the epoch of `ending`. Before protocol 12 none
/// would have acted.
pub(crate) fn pending_in<'a>(state: &'a CouncilState, ending: &Chain) -> Option<&'a Decree> {
    let can_act = state.hand_over == ending.epoch_id() && ending.charter().rules().has_holds();
    Some(&state.pending.as_ref().filter(|_| can_act)?.decree)
}
