//! The one exception to the budget for [waste](super::waste): a parcel that debt has left unread for
//! long is read in the end, whatever else it holds, if one of its batches has still not been ordered.
//!
//! Liars can make any batch look like waste to some of us, and keep its honest carrier in debt.

use tidewater_types::{Batch, ValidatorId, ValidatorSet};

use super::{Parcels, life_rounds, widest_window};
use crate::context::Context;
use crate::data::mempool::NARROWEST;

impl Parcels {
    /// Reads those parcels, at a narrowest window's weight in a round. They have waited for over a third of their lives,
    /// by when a batch that liars have sat on is usually ordered. So liars seldom get their copies read this way.
    /// `weights` are what each carrier has here unordered.
    pub(super) fn check_stale(&mut self, weights: &[usize], cx: &mut Context) {
        let rounds = 3 * life_rounds(&self.config) / 8;
        let (limit, top) = (2 * widest_window(&self.config), self.clock.round);
        let is_unread = |id: &ValidatorId| {
            weights[id.index()] < limit && !cx.peers.get(*id).waste.allows(cx.now)
        };
        let debtors: ValidatorSet = self.inbox.carriers().iter().filter(is_unread).collect();
        let mut capacity = self.config.tuning.step_weight;
        for carrier in debtors.iter() {
            if capacity == 0 {
                self.deadline = Some(cx.now);
                return;
            }
            let Some(parcel) = self.inbox.take_stale(carrier, rounds, top) else { continue };
            let is_needed = |batch: &Batch| self.is_needed(batch);
            let is_useful = !self.store.has_checked_slot(parcel.slot())
                && parcel.clone().open().is_some_and(|it| it.batches.iter().any(is_needed));
            let weight = if is_useful { self.admit(parcel, cx) } else { parcel.bytes() };
            self.inbox.rest(carrier, top + weight.div_ceil(NARROWEST).max(1) as u64);
            capacity = capacity.saturating_sub(weight);
        }
    }
}
