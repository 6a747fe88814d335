//! The decrees and the faults of the workloads in which the chain changes.

use tidewater_types::protocol::REHEARSAL_VERSION;
use tidewater_types::{MAX_VALIDATORS, Order, ValidatorId, VenueId};
use tidewater_workload::{Action, Fault, PlannedDecree, Scenario};

use super::books::VENUES;

/// Replaces one validator, admits a venue, replaces `f` validators, replaces the council, and replaces
/// one more validator. The `faulty` stay, so with `f` of those the third change needs every joiner.
pub fn five(scenario: &mut Scenario, faulty: &[ValidatorId], times_s: [f64; 5]) {
    let (committee, first) = (scenario.committee(), scenario.validators as u16);
    let mut leavers = committee.members().filter(|id| !faulty.contains(id));
    let mut joiners = (first..MAX_VALIDATORS as u16).map(ValidatorId);
    let council = || vec![Order::Council { threshold: 3, size: 5 }];
    let mut replace = |count: usize| {
        let pairs = joiners.by_ref().zip(&mut leavers).take(count.min(committee.max_faulty()));
        let orders =
            pairs.flat_map(|(joiner, leaver)| [Order::Unseat(leaver), Order::Seat(joiner)]);
        let orders = Vec::from_iter(orders);
        scenario.spares += orders.len() / 2;
        if orders.is_empty() { council() } else { orders }
    };
    let admit = vec![Order::Admit(VenueId(VENUES as u16))];
    let orders = [replace(1), admit, replace(usize::MAX), council(), replace(1)];
    let decree = |(at_s, orders)| PlannedDecree { at_s, orders };
    scenario.decrees.extend(times_s.into_iter().zip(orders).map(decree));
}

/// Upgrades `everyone` one at a time, and then raises the version. If the committee can spare one, the
/// first sleeps through the change, and is upgraded afterwards.
pub fn upgrade(scenario: &mut Scenario, everyone: &[ValidatorId], twelfths: impl Fn(usize) -> f64) {
    let (sleepers, others) = everyone.split_at(scenario.committee().max_faulty().min(1));
    let fault = |at_s, action, id| Fault { at_s, action, validators: vec![id] };
    let step_ms = (twelfths(7) - twelfths(1)) * 1000.0 / others.len() as f64;
    for (turn, &id) in others.iter().enumerate() {
        let at_s = (twelfths(1) * 1000.0 + step_ms * turn as f64).round() / 1000.0;
        scenario.faults.push(fault(at_s, Action::Upgrade, id));
    }
    for &id in sleepers {
        scenario.faults.push(fault(twelfths(7), Action::Kill, id));
        scenario.faults.push(fault(twelfths(11), Action::Upgrade, id));
    }
    let orders = vec![Order::Version(REHEARSAL_VERSION)];
    scenario.decrees.push(PlannedDecree { at_s: twelfths(8), orders });
}
