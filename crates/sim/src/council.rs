//! The simulated council. It lists assets, and suspends and resumes two of the awkward venues.

use std::sync::Arc;

use rand::{Rng, RngExt};
use tidewater_types::state::CouncilState;
use tidewater_types::{
    Contribution, Council, Decree, NewAsset, Order, SecretKey, Suspension, Time, VenueId,
};

use super::venues::{VENUES, key};

/// It carries every decree, and sends the probes, so it is never suspended.
pub(super) const CARRIER: VenueId = VenueId(0);
const THRESHOLD: u8 = 2;

fn councillor_key(number: u8) -> SecretKey {
    key(2, number.into())
}

pub(super) fn council() -> Council {
    let members = (0..=THRESHOLD).map(|number| councillor_key(number).public()).collect();
    Council { threshold: THRESHOLD, notice_s: 0, members }
}

/// One order, in a decree that may expire on the way.
pub(super) fn draw(state: &CouncilState, clock: Time, rng: &mut impl Rng) -> Arc<Decree> {
    let venue = VenueId(rng.random_range(1..VENUES));
    let order = if rng.random_ratio(1, 3) {
        let name = format!("BOND-{}", state.serial);
        Order::List(NewAsset { name, decimals: 0, venue, supply: 100, kind: None, issuer: None })
    } else if state.suspended.contains(venue) {
        Order::Resume(venue)
    } else {
        Order::Suspend(Suspension::blocking(venue))
    };
    approved(state, vec![order], Vec::new(), clock + rng.random_range(0..3000))
}

/// Resumes whoever is suspended, so that their batches can have a final answer.
pub(super) fn resume_all(state: &CouncilState) -> Option<Arc<Decree>> {
    let suspended = (0..VENUES).map(VenueId).filter(|&venue| state.suspended.contains(venue));
    let orders = Vec::from_iter(suspended.map(Order::Resume));
    (!orders.is_empty()).then(|| approved(state, orders, Vec::new(), Time::MAX))
}

pub(super) fn approved(
    state: &CouncilState,
    orders: Vec<Order>,
    contributions: Vec<Contribution>,
    until: Time,
) -> Arc<Decree> {
    let mut decree = Decree {
        chain: state.chain,
        serial: state.serial + 1,
        hand_over: state.hand_over,
        deadline: until,
        orders,
        contributions,
        signatures: Vec::new(),
    };
    (0..THRESHOLD).for_each(|number| decree.sign(number, &councillor_key(number)));
    Arc::new(decree)
}
