//! Adds changes of epoch to the plan of a seed, and faults that are aimed at them.

use rand::seq::IteratorRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::protocol::{MIN_VALIDATORS, REHEARSAL_VERSION};
use tidewater_types::{MAX_VALIDATORS, Order, Parameters, ValidatorId, ValidatorSet};
use tidewater_workload::Behaviour;

use super::bounds::Bounds;
use super::council::REKEYED;
use super::draw::Rigour;
use super::judge::tolerated;
use super::plan::{Change, Crash, Fault, Harm, Milestone, Moment, Plan, Traitor, ms, pick};

impl Plan {
    pub(super) fn draw_with_changes(size: usize, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ (size as u64) << 48);
        rng.set_stream(3);
        let rigour = if rng.random_ratio(1, 8) { Rigour::Cargo } else { Rigour::Full };
        let mut plan = Self::draw(size, seed, rigour);
        if size < MIN_VALIDATORS || rng.random_ratio(1, 4) {
            return plan;
        }
        if rng.random_ratio(1, 6) {
            let liar = Traitor::Liar(Behaviour::FalseReady, ms(0));
            plan.traitors.values_mut().for_each(|kind| *kind = liar);
        }
        let mut times =
            Vec::from_iter((0..pick(rng, &[1, 1, 2, 3])).map(|_| plan.calm.mul_f64(rng.random())));
        times.sort();
        for at in times {
            let (members, orders) = (plan.draw_committee(rng), plan.draw_orders(rng));
            let after_rival = rng.random_ratio(1, 4).then(|| ms(rng.random_range(0..600)));
            plan.changes.push(Change { at, members, orders, after_rival });
        }
        plan.draw_faults_in_changes(rng);
        if rng.random_ratio(1, 3) {
            // As if an hour had passed, so that those who are behind need the chain of headers.
            plan.tuning.trust_ended_epoch = ms(0);
        }
        plan.bounds = plan.bounds.map(|_| Bounds::of(&plan));
        plan
    }

    /// Some leave and some join, as far as the rules and the number of traitors allow. A traitor that leaves
    /// may have a successor.
    fn draw_committee(&mut self, rng: &mut impl Rng) -> ValidatorSet {
        let present = self.committees().last().expect("the genesis has a committee");
        let (most, first_free) = (tolerated(present.len()), self.everyone().len());
        loop {
            let [leaving, joining] = [(); 2].map(|()| pick(rng, &[0, 1, 1, most, most]));
            let leavers = ValidatorSet::from_iter(present.iter().sample(rng, leaving));
            let numbers = first_free..MAX_VALIDATORS.min(first_free + joining);
            let joiners: ValidatorSet = numbers.map(|number| ValidatorId(number as u16)).collect();
            let (members, traitors) = ((present - leavers) | joiners, self.traitors_who(|_| true));
            let tolerated = tolerated(members.len().max(1));
            let Some(room) = tolerated.checked_sub((members & traitors).len()) else { continue };
            if members.len() >= MIN_VALIDATORS && joiners.len() <= tolerated {
                let kinds =
                    Vec::from_iter((leavers & traitors).iter().map(|id| self.traitors[&id]));
                self.traitors.extend(joiners.iter().zip(kinds).take(room));
                return members;
            }
        }
    }

    fn draw_orders(&self, rng: &mut impl Rng) -> Vec<Order> {
        let set = |name: &str, value| Order::Set(Parameters([(name.to_owned(), value)].into()));
        let upgrade = Order::Version(REHEARSAL_VERSION);
        let is_upgraded = self.changes.iter().any(|change| change.orders.contains(&upgrade));
        match rng.random_range(0..8) {
            0 | 1 => vec![Order::Rekey(REKEYED)],
            2 => vec![set("collection_depth", pick(rng, &[4, 6, 12, 32]))],
            3 => vec![set("leader_set_size", pick(rng, &[1, 3, 8]))],
            4 if !is_upgraded => vec![upgrade],
            _ => Vec::new(),
        }
    }

    /// What befalls everyone befalls the joiners too, and each shares the other troubles of some earlier
    /// validator. In half the seeds some also stop at a step of a change.
    fn draw_faults_in_changes(&mut self, rng: &mut impl Rng) {
        let everyone = self.everyone();
        for joiner in everyone.iter().skip(self.size) {
            let model = ValidatorId(rng.random_range(0..self.size as u16));
            for incident in &mut self.incidents {
                let others =
                    if let Fault::Cut(others) = &mut incident.fault { Some(others) } else { None };
                for set in others
                    .into_iter()
                    .chain([&mut incident.victims])
                    .filter(|set| set.contains(model))
                {
                    set.insert(joiner);
                }
            }
        }
        if rng.random() {
            let at = self.changes[rng.random_range(0..self.changes.len())].at;
            let count = pick(rng, &[1, tolerated(self.size), everyone.len(), everyone.len()]);
            let victims = everyone.iter().sample(rng, count).into_iter().collect();
            let harm = pick(rng, &[None, None, Some(Harm::Wipe), Some(Harm::Damage)]);
            let crash =
                Crash { moment: Moment::Change(pick(rng, &Milestone::ALL)), power_cut: true, harm };
            self.add(at, ms(rng.random_range(1500..6000)), victims, Fault::Crash(crash));
        }
    }
}
