//! Plans in which the council keeps changing the charter, while validators fail at each step.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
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
    let (mut orders, mut keys) = (Vec::new(), Vec::new());
    let for_venue = || Contribution::sign(&new_key(state.serial + 1), KeyUse::Test, Role::Venue);
    match rng.random_range(0..6) {
        0 => {
            orders.push(Order::Admit(VenueId(state.charter.venues.len() as u16)));
            keys.push(for_venue());
        }
        1 | 2 => {
            let (venue, is_stolen) =
                (VenueId(rng.random_range(1..VENUES)), pick(rng, &[false, true]));
            orders.extend(is_stolen.then_some(Order::Suspend(Suspension::blocking(venue))));
            orders.push(Order::Rekey(venue));
            keys.push(for_venue());
        }
        _ => {
            let heights = ("checkpoint_heights".into(), pick(rng, &[3, 8, 16, 4096]));
            orders.push(Order::Set(Parameters([heights].into())));
        }
    }
    let seated = state.charter.validator_set();
    let idle = ValidatorSet::below(plan.size) - seated - plan.traitors_who(|_| true);
    let count = rng.random_range(0..=tolerated(plan.founders()));
    let joiners = idle.iter().sample(rng, count);
    let count = rng.random_range(0..=seated.len() + joiners.len() - plan.founders());
    orders.extend(seated.iter().sample(rng, count).into_iter().map(Order::Unseat));
    for number in joiners {
        let (address, api) = (format!("v{number}:1"), format!("http://v{number}:2"));
        let key = validator_key(number);
        orders.push(Order::Seat(number));
        keys.push(
            Contribution::unsigned(key.public(), KeyUse::Test, Role::Validator { address, api })
                .signed_by(&key),
        );
    }
    council::approved(state, orders, keys, Time::MAX)
}
