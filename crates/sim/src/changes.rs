//! Plans in which the council keeps changing the charter, while validators fail at each step.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::protocol::VERSION;
use tidewater_types::state::CouncilState;
use tidewater_types::{
    Contribution, Decree, KeyUse, Order, Parameters, Role, SecretKey, Suspension, Time,
    ValidatorSet, VenueId,
};
use tidewater_workload::Behaviour;

use crate::council;
use crate::judge::tolerated;
use crate::plan::{Crash, Fault, Harm, Moment, Plan, Traitor, ms, pick};
use crate::venues::{VENUES, key, validator_key};

impl Plan {
    /// The same plan with `spares` more machines, and a council that begins a new epoch as often as
    /// it can. The committee never gets smaller than it began, so the traitors stay within its `f`.
    pub fn changing_epochs(mut self, spares: usize) -> Self {
        let (founders, all) =
            (ValidatorSet::below(self.size), ValidatorSet::below(self.size + spares));
        for incident in self.incidents.iter_mut().filter(|it| it.victims == founders) {
            incident.victims = all;
        }
        Self { has_council: true, changes_epochs: true, size: self.size + spares, spares, ..self }
    }

    /// The same with drawn spares, and with crashes that wait for the steps of a change.
    pub fn with_drawn_changes(self) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed ^ (self.size as u64) << 48);
        rng.set_stream(7);
        let most = tolerated(self.size);
        let mut plan = self.changing_epochs(pick(rng, &[0, 2, 3, most + 1]));
        // The steady load's venues know only the founders.
        plan.rate *= u64::from(plan.spares == 0);
        if rng.random_ratio(1, 3) {
            let liar = Traitor::Liar(pick(rng, &Behaviour::AGAINST_EPOCHS), ms(0));
            plan.traitors.values_mut().for_each(|traitor| *traitor = liar);
        }
        let span = plan.calm.max(ms(8000));
        plan.calm = span;
        for _ in 0..rng.random_range(0..5) {
            let entering = Moment::Entering(rng.random_range(0..12));
            let moment = pick(rng, &[Moment::HandOver, entering, Moment::NewEpoch]);
            let harm =
                pick(rng, &[None, None, Some(Harm::Wipe), Some(Harm::Wipe), Some(Harm::Damage)]);
            let victims = plan.any(pick(rng, &[1, 1, most, most + 1, plan.size]), rng);
            let crash = Fault::Crash(Crash { moment, power_cut: rng.random(), harm });
            plan.add(span.mul_f64(rng.random()), ms(rng.random_range(500..3000)), victims, crash);
        }
        plan
    }

    /// The same with five changes after `from`, as in the lab's workload `epochs`. The fourth
    /// replaces the `leavers`. It needs a steady load.
    pub(crate) fn with_five_changes(self, from: Duration, leavers: ValidatorSet) -> Self {
        let mut plan = self.changing_epochs(leavers.len());
        let spares = ValidatorSet::below(plan.size) - ValidatorSet::below(plan.founders());
        let changes = [
            vec![Order::Admit(VenueId(VENUES + plan.venues))],
            vec![set_checkpoint_heights(512)],
            vec![Order::Rekey(VenueId(1))],
            spares.iter().map(Order::Seat).chain(leavers.iter().map(Order::Unseat)).collect(),
            vec![set_checkpoint_heights(4096)],
        ];
        let times = (1..).map(|nth| from + (plan.calm - from) * (2 * nth - 1) / 11);
        plan.decrees = times.zip(changes).collect();
        plan
    }

    /// The size of the first committee.
    pub(crate) fn founders(&self) -> usize {
        self.size - self.spares
    }
}

/// The key that the decree with this serial gives a venue.
pub(crate) fn new_key(serial: u64) -> SecretKey {
    key(3, serial as u16)
}

/// A decree that needs a new epoch.
pub(crate) fn draw(state: &CouncilState, plan: &Plan, rng: &mut impl Rng) -> Arc<Decree> {
    let mut orders = Vec::new();
    match rng.random_range(0..6) {
        0 => orders.push(Order::Admit(VenueId(state.charter.venues.len() as u16))),
        1 | 2 => {
            let (venue, is_stolen) =
                (VenueId(rng.random_range(1..VENUES)), pick(rng, &[false, true]));
            orders.extend(is_stolen.then_some(Order::Suspend(Suspension::blocking(venue))));
            orders.push(Order::Rekey(venue));
        }
        _ => orders.push(set_checkpoint_heights(pick(rng, &[3, 8, 16, 4096]))),
    }
    let seated = state.charter.validator_set();
    let idle =
        ValidatorSet::below(plan.size) - seated - plan.traitors_who(|_| true) - plan.departed();
    let count = rng.random_range(0..=tolerated(plan.founders()));
    let joiners = idle.iter().sample(rng, count);
    let count = rng.random_range(0..=seated.len() + joiners.len() - plan.founders());
    orders.extend(seated.iter().sample(rng, count).into_iter().map(Order::Unseat));
    let keeps_committee = count == 0 && joiners.is_empty();
    orders.extend(joiners.into_iter().map(Order::Seat));
    if keeps_committee && state.charter.version < VERSION {
        orders.push(Order::Version(VERSION));
    }
    decree(state, orders)
}

/// A decree that replaces the pending one, and leaves the committee as it is.
pub(crate) fn without_seatings(state: &CouncilState) -> Option<Arc<Decree>> {
    let orders = state.pending.as_ref()?.decree.orders.iter();
    let is_left =
        |it: &&Order| !matches!(it, Order::Seat(_) | Order::Unseat(_) | Order::Suspend(_));
    Some(decree(state, orders.filter(is_left).cloned().collect()))
}

/// The next decree, with the keys that its `orders` bring in.
pub(crate) fn decree(state: &CouncilState, orders: Vec<Order>) -> Arc<Decree> {
    let contribution = |order: &Order| match *order {
        Order::Admit(_) | Order::Rekey(_) => {
            Some(Contribution::sign(&new_key(state.serial + 1), KeyUse::Test, Role::Venue))
        }
        Order::Seat(number) => {
            let (address, api) = (format!("v{number}:1"), format!("http://v{number}:2"));
            let (key, role) = (validator_key(number), Role::Validator { address, api });
            Some(Contribution::unsigned(key.public(), KeyUse::Test, role).signed_by(&key))
        }
        _ => None,
    };
    let keys = orders.iter().filter_map(contribution).collect();
    council::approved(state, orders, keys, Time::MAX)
}

pub(crate) fn set_checkpoint_heights(heights: u64) -> Order {
    Order::Set(Parameters([("checkpoint_heights".into(), heights)].into()))
}
