//! Coverage counts for the attacks on the bound on history.

use tidewater_types::ValidatorId;
use tidewater_validator::{Hinted, Message};

use super::World;
use crate::tally::Count;

impl World<'_> {
    /// Counts what shows that an attack on the bound on history has struck.
    pub(super) fn count_cargo(&mut self, to: Option<ValidatorId>, message: &Message) {
        let is_traitor = |id| self.plan.traitors.contains_key(&id);
        match message {
            Message::Words(words) => {
                let vouches = words.vouches.iter().filter(|it| is_traitor(it.slot.author));
                self.tally.add(Count::VouchesForTraitors, vouches.count() as u64);
            }
            Message::Fetched(answer) if !to.is_some_and(is_traitor) => {
                for Hinted { vertex, .. } in
                    answer.iter().filter(|it| is_traitor(it.vertex.author()))
                {
                    self.tally.add(Count::CargoBytes, vertex.footprint_bytes() as u64);
                    let seen = self.gauges.cargo.entry(vertex.slot()).or_default();
                    let is_new_twin = seen.insert(vertex.digest()) && seen.len() > 1;
                    self.tally.add(Count::CargoTwins, is_new_twin.into());
                }
            }
            _ => {}
        }
    }
}
