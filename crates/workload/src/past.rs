//! Workloads that begin with a past, as every chain has that has been in use for a while.
//!
//! The chain is private. Before the trace begins, the council puts an heir in the place of validator
//! 0, which is then killed. It admits a venue, and gives that a new key. Nothing is pruned, since the
//! lab checks every height.

use tidewater_types::{Order, ValidatorId, VenueId};

use crate::{Action, Fault, PlannedDecree, Workload};

const LEAVER: ValidatorId = ValidatorId(0);
/// The trace, and all that the scenario holds, come this much later.
const LASTS_MS: u64 = 6000;

impl Workload {
    /// The same workload after a past. The heir takes validator 0's part, and nobody is cast by
    /// who leads.
    pub fn with_a_past(mut self) -> Self {
        let (scenario, lasts_s) = (&mut self.scenario, LASTS_MS as f64 / 1000.0);
        let heir = ValidatorId(scenario.with_spares().size() as u16);
        // Only a founder can lie. So if validator 0 does, an honest one leaves its own part to the heir.
        let mut founders = (0..scenario.validators as u16).map(ValidatorId);
        let honest = founders.find(|id| !scenario.liars().contains(*id)).unwrap_or(LEAVER);
        let recast = |id: &mut ValidatorId| match *id {
            it if it == honest => *id = heir,
            LEAVER => *id = honest,
            _ => {}
        };
        for liars in &mut scenario.liars {
            liars.validators.iter_mut().for_each(recast);
            (liars.with_leader, liars.without_leader) = (false, false);
            liars.at_s += lasts_s;
        }
        for fault in &mut scenario.faults {
            fault.validators.iter_mut().for_each(recast);
            (fault.at_s, fault.with_leader) = (fault.at_s + lasts_s, false);
        }
        for decree in &mut scenario.decrees {
            decree.at_s += lasts_s;
            for order in &mut decree.orders {
                if let Order::Unseat(id) = order {
                    recast(id);
                }
            }
        }
        scenario.pests.iter_mut().for_each(|pest| pest.at_s += lasts_s);

        let mut past = vec![vec![Order::Seat(heir), Order::Unseat(LEAVER)]];
        // A scenario that admits venues counts on their numbers.
        let mut orders = scenario.decrees.iter().flat_map(|decree| &decree.orders);
        if !orders.any(|order| matches!(order, Order::Admit(_))) {
            let admitted = VenueId(self.ledger.venues as u16);
            past[0].push(Order::Admit(admitted));
            past.push(vec![Order::Rekey(admitted)]);
        }
        scenario
            .decrees
            .splice(..0, past.into_iter().map(|orders| PlannedDecree { at_s: 0.0, orders }));
        let (at_s, validators) = (lasts_s - 1.0, vec![LEAVER]);
        scenario
            .faults
            .insert(0, Fault { at_s, action: Action::Kill, validators, with_leader: false });
        scenario.burst_at_ms = scenario.burst_at_ms.map(|at_ms| at_ms + LASTS_MS);
        (scenario.private, scenario.spares) = (true, scenario.spares + 1);
        scenario.warmup_s += lasts_s;
        Self { delay_ms: LASTS_MS, ..self }
    }
}
