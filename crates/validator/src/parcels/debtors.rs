//! An exception to the budget for [waste](super::waste): a carrier that has overspent it (is *in debt*)
//! still has its small parcels checked and acknowledged, if they hold no waste.
//!
//! The honest run up debts too: after a stall, several of them carry the same backlog. Their next
//! batches must not wait until that is paid off. A liar gains only what any carrier in credit has,
//! and one small parcel opened in vain for each round. A parcel is small (`light` below) if it fits the narrowest
//! window, which is where the window of a carrier whose parcels go unread ends up.
//!
//! But liars can make any batch look like waste to some of us, and so keep an honest carrier in debt. So a parcel that has
//! been left unread for long is read in the end, whatever else it holds, if one of its batches has still not been ordered.

use tidewater_consensus::Resume;
use tidewater_types::{Batch, ValidatorId, ValidatorSet};

use super::{Parcel, Parcels, life_rounds, widest_window};
use crate::context::Context;
use crate::mempool::NARROWEST;

impl Parcels {
    /// `weights` are what each carrier has here unordered.
    pub(super) fn check_debtors(
        &mut self,
        weights: &mut [usize],
        resume: &Resume,
        cx: &mut Context,
    ) {
        let (limit, floor) = (2 * widest_window(&self.config), self.config.tuning.waste.burst);
        for carrier in self.inbox.carriers().iter() {
            while weights[carrier.index()] < limit
                && !cx.peers.get(carrier).waste.allows(cx.now)
                && let Some(parcel) = self.inbox.glance(carrier, NARROWEST)
            {
                let slot = parcel.slot();
                let is_clean = |parcel: Parcel| {
                    parcel.open().is_some_and(|it| self.waste_in(&it, cx.now).cost(floor) == 0)
                };
                if resume.is_open(slot)
                    && !self.store.has_checked_slot(slot)
                    && is_clean(parcel.clone())
                {
                    weights[carrier.index()] += self.admit(parcel, cx);
                }
            }
        }
    }

    /// Reads those parcels, at a narrowest window's weight in a round. They have waited for over a third of their lives,
    /// by when a batch that liars have sat on is usually ordered. So liars seldom get their copies read this way.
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
