//! A carrier's congestion window: how much weight it may have sent and not yet seen ordered, and which
//! round its next parcel names.
//!
//! A parcel **lapses** if its round is garbage collected before it is ordered, and its batches are then
//! sent again. If uploading takes longer than that, each new copy would queue behind the stale ones and
//! lapse too. So, as in TCP, the window halves when a parcel lapses and grows when one is ordered.
//!
//! A smaller window does not help a carrier that is many rounds behind the others, as it is if liars
//! make it fetch in every round. So after a lapse its parcels also name a later round than its own. The
//! difference is called the **lead**.
//!
//! A parcel that takes seconds needs a **far** lead, which delays it needlessly if it comes quickly. The
//! carrier cannot tell whether its parcels are slow or lost. So it tries far leads that double, by turns
//! with the longest ordinary one.
//!
//! Clocks can keep out a parcel with a deadline that everyone holds. That says nothing of the uplink, so
//! it narrows only the part of the window that parcels of its [`Kind`] may fill.

use std::collections::BTreeMap;

use tidewater_consensus::{Acknowledgements, ParcelId, Resume};
use tidewater_types::Round;

use super::Kind;

/// The smallest window, which is about one full batch. A parcel this small did not lapse because of its
/// size, and a smaller window would take seconds to grow again. It is also less than the burst of a
/// carrier's budget for waste, so peers accept such a parcel even if its batches are dead.
pub(crate) const NARROWEST: usize = 64 << 10;
/// What a lapse adds to the lead. It is small because a parcel cannot be acknowledged before the round
/// that it names, so each needless round of lead delays it by a round.
const LEAD_FOR_A_LAPSE: u64 = 2;
/// The longest ordinary lead. Even peers that are a little behind us check such a parcel at once.
pub(crate) const MAX_LEAD: u64 = 8;
const FIRST_FAR_LEAD: u64 = 32;
/// The search for a far lead starts again after this one, since a try that is too early costs its
/// whole lead. The first search covers 50 s at 50 ms a round, and each covers that much more.
const FIRST_SEARCH: u64 = 1024;

struct UnderWay {
    id: ParcelId,
    kind: Kind,
    lead: u64,
    /// Whether it was common in the first half of its life. No lead would then have saved it.
    came_in_time: bool,
}

pub(crate) struct CarrierWindow {
    widest: usize,
    weight: usize,
    lead: u64,
    /// How much of `weight` may be in parcels of each kind.
    by_kind: [usize; 3],
    /// The next far lead to try, and the last of this search.
    far_lead: u64,
    search: u64,
    /// Our parcels that are neither ordered nor lapsed.
    under_way: BTreeMap<Round, UnderWay>,
}

impl CarrierWindow {
    pub(crate) fn new(widest: usize) -> Self {
        Self {
            widest,
            weight: widest,
            lead: 0,
            by_kind: [usize::MAX, widest, widest],
            far_lead: FIRST_FAR_LEAD,
            search: FIRST_SEARCH,
            under_way: BTreeMap::new(),
        }
    }

    /// The weight that may yet be sent, and whether the next parcel may take one batch that is heavier.
    pub(crate) fn capacity(&self) -> (usize, bool) {
        (self.weight.saturating_sub(self.weight_under_way(|_| true)), self.under_way.is_empty())
    }

    /// The weight after which the next parcel takes no more batches of each kind.
    pub(crate) fn capacity_by_kind(&self) -> [usize; 3] {
        let under_way = |kind| self.weight_under_way(|it| it == kind);
        Kind::ALL.map(|kind| self.by_kind[kind as usize].saturating_sub(under_way(kind)))
    }

    /// How many rounds past our last vertex the next parcel may name.
    pub(crate) fn lead(&self) -> u64 {
        self.lead
    }

    pub(crate) fn sent(&mut self, parcel: &ParcelId, kind: Kind) {
        let under_way = UnderWay { id: *parcel, kind, lead: self.lead, came_in_time: false };
        self.under_way.insert(parcel.slot.round, under_way);
    }

    /// Notes that the last height of `resume` has ordered our parcel of `round`.
    pub(crate) fn ordered(&mut self, round: Round, resume: &Resume) {
        let Some(UnderWay { id, kind, lead, .. }) = self.under_way.remove(&round) else { return };
        self.weight = self.widest.min(self.weight + id.weight as usize / 2);
        if kind != Kind::Plain {
            self.by_kind[kind as usize] = self.widest.min(2 * self.by_kind[kind as usize]);
        }
        (self.far_lead, self.search) =
            ((lead - lead / 8).max(FIRST_FAR_LEAD), lead.max(FIRST_SEARCH));
        if lead > MAX_LEAD {
            self.lead = self.lead.min(MAX_LEAD);
        } else if is_young(round, resume) {
            self.lead = self.lead.min(lead.saturating_sub(1));
        }
    }

    /// Stops waiting for the parcels that peers have no reason to take. Their lapse would say
    /// nothing of the uplink.
    pub(crate) fn forget(&mut self, is_surplus: impl Fn(&ParcelId) -> bool) {
        self.under_way.retain(|_, parcel| !is_surplus(&parcel.id));
    }

    /// Notes which of our parcels have reached enough validators in good time.
    pub(crate) fn count(&mut self, acks: &Acknowledgements, resume: &Resume) {
        for (&round, parcel) in &mut self.under_way {
            parcel.came_in_time |= is_young(round, resume) && resume.is_common(acks.of(&parcel.id));
        }
    }

    /// Halves what was under way and changes the lead, if any of it has lapsed. Returns those rounds.
    pub(crate) fn expire(&mut self, resume: &Resume) -> Vec<Round> {
        let half = |window: usize, under_way: usize| (window.min(under_way) / 2).max(NARROWEST);
        let narrower = half(self.weight, self.weight_under_way(|_| true));
        let by_kind = Kind::ALL
            .map(|kind| half(self.by_kind[kind as usize], self.weight_under_way(|it| it == kind)));
        let lapsed =
            BTreeMap::from_iter(self.under_way.extract_if(..=resume.collected, |_, _| true));
        let (kept_out, late): (Vec<_>, Vec<_>) =
            lapsed.values().partition(|it| it.id.has_deadline && it.came_in_time);
        for parcel in kept_out {
            self.by_kind[parcel.kind as usize] = by_kind[parcel.kind as usize];
        }
        if let Some((tried, came_in_time)) = late.iter().map(|it| (it.lead, it.came_in_time)).max()
        {
            self.weight = narrower;
            self.change_lead(tried, came_in_time);
        }
        lapsed.into_keys().collect()
    }

    fn change_lead(&mut self, tried: u64, came_in_time: bool) {
        self.lead = match self.lead {
            lead if lead < MAX_LEAD => (tried + LEAD_FOR_A_LAPSE).clamp(lead, MAX_LEAD),
            lead if lead != tried || came_in_time => lead,
            MAX_LEAD => self.next_far_lead(),
            _ => MAX_LEAD,
        };
    }

    fn next_far_lead(&mut self) -> u64 {
        if self.far_lead > self.search {
            (self.far_lead, self.search) = (FIRST_FAR_LEAD, self.search + FIRST_SEARCH);
        }
        self.far_lead *= 2;
        self.far_lead / 2
    }

    fn weight_under_way(&self, counts: impl Fn(Kind) -> bool) -> usize {
        let counted = self.under_way.values().filter(|parcel| counts(parcel.kind));
        counted.map(|parcel| parcel.id.weight as usize).sum()
    }
}

/// Whether a parcel of `round` has most of its life left.
fn is_young(round: Round, resume: &Resume) -> bool {
    round.since(resume.collected) > resume.round.since(round)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carrier_whose_parcels_all_lapse_tries_ever_longer_leads() {
        let mut window = CarrierWindow::new(NARROWEST);
        let mut lapse = || {
            window.change_lead(window.lead(), false);
            window.lead()
        };
        assert!((0..10_000).any(|_| lapse() > 100_000));
    }
}
