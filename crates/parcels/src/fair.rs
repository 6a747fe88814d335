//! Start-time fair queueing, as an order over candidates that its user keeps.
//!
//! A flow's **debt** is what it has been served beyond an equal share. The flow with the least debt
//! goes next, and among equals the lightest item. The arithmetic is in integers, since a height
//! depends on it.

use std::collections::BTreeMap;

/// The debts of the flows `K`, which are venues, or the cycles of one venue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fair<K> {
    /// No entry is zero.
    pub(crate) debts: BTreeMap<K, u64>,
}

impl<K: Copy + Ord> Fair<K> {
    /// Picks the next of the `waiting` items, each with its flow and cost, and charges its flow.
    /// The items of one flow must be adjacent. Among equals the first wins.
    pub fn serve<T>(&mut self, waiting: impl IntoIterator<Item = (K, u64, T)>) -> Option<T> {
        self.serve_if(waiting, |_| true)
    }

    /// The same, unless the next item's cost is not one that `fits`. Nothing passes that item.
    pub fn serve_if<T>(
        &mut self,
        waiting: impl IntoIterator<Item = (K, u64, T)>,
        fits: impl FnOnce(u64) -> bool,
    ) -> Option<T> {
        let (mut flows, mut last) = (0, None);
        let (flow, cost, item) = waiting
            .into_iter()
            .inspect(|(flow, ..)| flows += u64::from(last.replace(*flow) != Some(*flow)))
            .min_by_key(|(flow, cost, _)| (self.debts.get(flow).copied().unwrap_or(0), *cost))?;
        fits(cost).then(|| {
            self.charge(flow, cost, flows);
            item
        })
    }

    /// Charges for an item that was served out of turn, while so many `flows` were waiting.
    pub fn charge(&mut self, flow: K, cost: u64, flows: u64) {
        let debt = self.debts.entry(flow).or_default();
        *debt = debt.saturating_add(cost);
        self.debts.retain(|_, debt| {
            *debt = debt.saturating_sub(cost / flows);
            *debt > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlogged_flows_get_equal_shares_whatever_their_items_cost() {
        let (mut fair, costs, mut served) = (Fair::default(), [4096, 50_000, 1 << 20], [0; 3]);
        for _ in 0..20_000 {
            let flow = fair.serve((0..3).map(|flow| (flow, costs[flow], flow))).unwrap();
            served[flow] += costs[flow];
        }
        assert!(served.iter().all(|one| one.abs_diff(served[0]) <= 2 << 20), "{served:?}");
    }

    #[test]
    fn a_light_newcomer_passes_every_backlog() {
        let (mut fair, backlogs) = (Fair::default(), (0..50).map(|flow| (flow, 1 << 20, flow)));
        for _ in 0..200 {
            fair.serve(backlogs.clone());
            assert_eq!(fair.serve(backlogs.clone().chain([(50, 4096, 50)])), Some(50));
        }
    }
}
