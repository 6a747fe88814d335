//! Deficit round robin over the carriers: which of the ready parcels a height takes, when they
//! weigh more than its cap.
//!
//! Invariants: a slot has at most one parcel ordered, ever; a height weighs no more than its cap;
//! and while the cap binds, carriers get equal weight, counted across heights. From protocol 13
//! no parcel with a deadline waits while its carrier has at most an equal share of half a height of
//! those, whatever other carriers send.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{
    Committee, MAX_VALIDATORS, Protocol, Round, Rules, ValidatorId, ValidatorSet, wire_struct,
};

use crate::{ParcelId, Slot};

/// What the committed prefix remembers of parcels. It does not grow with what liars acknowledge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RoundRobin {
    /// For each round above the collection round, lowest first, the carriers whose parcel of that
    /// round has been ordered.
    ordered: Vec<ValidatorSet>,
    /// The deficit counters: how much more weight each carrier has had ordered than the least
    /// served of those whose parcels had to wait. It is empty unless the last height was full.
    leads: Vec<(ValidatorId, u64)>,
}
wire_struct!(RoundRobin { ordered[Protocol::MAX_COLLECTION_DEPTH as usize], leads[MAX_VALIDATORS] });

impl RoundRobin {
    /// Whether `slot`, which is above the collection round `floor`, has had its parcel.
    pub(crate) fn is_taken(&self, slot: Slot, floor: Round) -> bool {
        let carriers = self.ordered.get(index(slot.round, floor));
        carriers.is_some_and(|carriers| carriers.contains(slot.author))
    }

    /// Whether a parcel of `slot` can still be ordered, given the collection round `floor`.
    pub(crate) fn is_open(&self, slot: Slot, floor: Round) -> bool {
        slot.round > floor && !self.is_taken(slot, floor)
    }

    /// Fills a height from `ready`, which are in rising order and whose slots are not taken.
    ///
    /// Parcels with deadlines run first, so that a late withdrawal cannot overtake a draft in its
    /// height. Some are also [assured](Self::assured) of a place, so that it cannot in an earlier one.
    pub(crate) fn take(
        &mut self,
        mut ready: Vec<ParcelId>,
        floor: Round,
        cap: u64,
        rules: Rules,
    ) -> Vec<ParcelId> {
        // A lying carrier may have two parcels of one slot ready at once. The first stands for the
        // slot.
        ready.dedup_by_key(|parcel| parcel.slot);
        let assured = match rules.keeps_room_for_deadlines() {
            true => self.assured(&ready, cap),
            false => BTreeSet::new(),
        };
        ready.retain(|parcel| !assured.contains(parcel));
        let mut queues: BTreeMap<ValidatorId, VecDeque<ParcelId>> = BTreeMap::new();
        ready
            .into_iter()
            .for_each(|parcel| queues.entry(parcel.carrier()).or_default().push_back(parcel));
        let mut leads: BTreeMap<_, _> = self.leads.iter().copied().collect();
        let (mut taken, mut room) = (Vec::new(), cap);
        for parcel in assured {
            // No turn leaves a longer lead, which would keep the carrier's other parcels out.
            let lead = leads.entry(parcel.carrier()).or_default();
            *lead = (*lead + u64::from(parcel.weight)).min(MAX_PARCEL_WEIGHT.into());
            room -= u64::from(parcel.weight);
            self.mark(parcel.slot, floor);
            taken.push(parcel);
        }
        let mut waiting: BTreeSet<_> =
            queues.keys().map(|carrier| (*leads.entry(*carrier).or_default(), *carrier)).collect();

        // A parcel that does not fit ends the height. It then comes first in the next, so light
        // parcels cannot keep a heavy one out.
        while let Some(&(lead, carrier)) = waiting.first()
            && let Some(queue) = queues.get_mut(&carrier)
            && let Some(parcel) = queue.pop_front_if(|parcel| u64::from(parcel.weight) <= room)
        {
            let lead = lead + u64::from(parcel.weight);
            room -= u64::from(parcel.weight);
            waiting.pop_first();
            waiting.extend((!queue.is_empty()).then_some((lead, carrier)));
            leads.insert(carrier, lead);
            self.mark(parcel.slot, floor);
            taken.push(parcel);
        }
        // Leads are carried over only while some parcel waits. So a carrier is not held back later
        // for room that nobody else wanted, and an idle one saves up no credit.
        let least = waiting.first().map_or(u64::MAX, |(lead, _)| *lead);
        let ahead = leads.into_iter().filter(|(_, lead)| *lead > least);
        self.leads = ahead.map(|(carrier, lead)| (carrier, lead - least)).collect();
        debug_assert!(taken.iter().map(|parcel| u64::from(parcel.weight)).sum::<u64>() <= cap);
        taken.sort_by_key(|parcel| !parcel.has_deadline);
        taken
    }

    /// The parcels with deadlines that go before their turns, if not all that are `ready` fit.
    ///
    /// They may have half of the height, which carriers share equally, each from its lightest. So
    /// liars can take neither another carrier's share, nor the other half.
    fn assured(&self, ready: &[ParcelId], cap: u64) -> BTreeSet<ParcelId> {
        let weight = |parcel: &ParcelId| u64::from(parcel.weight);
        if ready.iter().map(weight).sum::<u64>() <= cap {
            return BTreeSet::new();
        }
        let mut dated =
            Vec::from_iter(ready.iter().filter(|it| it.has_deadline).map(|it| (0, *it)));
        dated.sort_by_key(|(_, parcel)| parcel.weight);
        let mut loads = BTreeMap::<ValidatorId, u64>::new();
        for (load, parcel) in &mut dated {
            let so_far = loads.entry(parcel.carrier()).or_default();
            *so_far += weight(parcel);
            *load = *so_far;
        }
        dated.sort();

        // The parcel whose turn it is must still fit, however small the cap.
        let leads = BTreeMap::from_iter(self.leads.iter().copied());
        let turn = |it: &&ParcelId| (leads.get(&it.carrier()), it.carrier());
        let next = ready.iter().min_by_key(turn).map_or(0, weight);
        let (most, mut all) = ((cap / 2).min(cap.saturating_sub(next)), 0);
        let fits = |parcel: &ParcelId| {
            all += weight(parcel);
            all <= most
        };
        dated.into_iter().map(|(_, parcel)| parcel).take_while(fits).collect()
    }

    /// Forgets the lowest `rounds`, whose parcels have lapsed.
    pub(crate) fn lapse(&mut self, rounds: u64) {
        self.ordered.drain(..self.ordered.len().min(rounds as usize));
    }

    pub(crate) fn fits(&self, committee: Committee, depth: u64) -> bool {
        self.ordered.len() as u64 <= depth
            && self.leads.iter().all(|(carrier, _)| committee.contains(*carrier))
    }

    fn mark(&mut self, slot: Slot, floor: Round) {
        let at = index(slot.round, floor);
        self.ordered.resize(self.ordered.len().max(at + 1), ValidatorSet::default());
        assert!(self.ordered[at].insert(slot.author), "a slot has one parcel ordered at most");
    }
}

fn index(round: Round, floor: Round) -> usize {
    assert!(round > floor, "a parcel that has lapsed is forgotten");
    round.since(floor) as usize - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATEST: Rules = Rules::of(13);

    fn dated(parcel: ParcelId) -> ParcelId {
        ParcelId { has_deadline: true, ..parcel }
    }

    fn parcel(round: u64, carrier: u16, weight: u32) -> ParcelId {
        let slot = Slot { round: Round(round), author: ValidatorId(carrier) };
        ParcelId { weight, ..ParcelId::before(slot) }
    }

    /// The weight that each of two carriers gets from `heights` heights of 100.
    fn shares(mut ready: Vec<ParcelId>, heights: usize) -> [u32; 2] {
        let (mut round_robin, mut shares) = (RoundRobin::default(), [0; 2]);
        ready.sort();
        for _ in 0..heights {
            let taken = round_robin.take(ready.clone(), Round(0), 100, LATEST);
            assert!(taken.iter().map(|parcel| parcel.weight).sum::<u32>() <= 100);
            taken.iter().for_each(|parcel| shares[parcel.carrier().index()] += parcel.weight);
            ready.retain(|parcel| !round_robin.is_taken(parcel.slot, Round(0)));
        }
        shares
    }

    #[test]
    fn a_carrier_of_full_heights_gets_no_more_than_one_of_light_parcels() {
        let both = (1..=100).flat_map(|round| [parcel(round, 0, 100), parcel(round, 1, 10)]);
        assert_eq!(shares(both.collect(), 10), [500, 500]);
    }

    #[test]
    fn light_parcels_do_not_keep_a_heavy_one_out() {
        let light = (1..=100).map(|round| parcel(round, 0, 10));
        assert_eq!(shares(light.chain([parcel(1, 1, 100)]).collect(), 2)[1], 100);
    }

    #[test]
    fn a_later_withdrawal_does_not_overtake_a_draft_in_a_full_height_from_protocol_13() {
        let (bulk, draft, withdrawal) =
            (parcel(1, 0, 90), dated(parcel(2, 0, 10)), parcel(3, 1, 10));
        let take =
            |rules| RoundRobin::default().take(vec![bulk, draft, withdrawal], Round(0), 100, rules);
        assert_eq!(take(LATEST), [draft, withdrawal]);
        assert_eq!(take(Rules::of(12)), [bulk, withdrawal]);
    }

    /// Of 150 carriers, 49 flood with parcels that have deadlines, and all have heavy ones before.
    fn is_taken_among_liars(draft: ParcelId, floods_with: u32) -> bool {
        let heavy =
            (0..150).map(|id| ParcelId { has_deadline: id % 2 == 0, ..parcel(1, id, 1 << 20) });
        let flood =
            (0..49).flat_map(|id| (2..30).map(move |at| dated(parcel(at, id, floods_with))));
        let mut ready = Vec::from_iter(heavy.chain(flood).chain([draft]));
        ready.sort();
        let cap = Protocol::default().height_weight;
        RoundRobin::default().take(ready, Round(0), cap, LATEST).contains(&draft)
    }

    #[test]
    fn liars_postpone_no_draft_that_is_within_its_carriers_share() {
        let share = (Protocol::default().height_weight / 2 / 150) as u32;
        for floods_with in [4096, share - 1, share, 1 << 20] {
            assert!(is_taken_among_liars(dated(parcel(31, 148, share)), floods_with));
        }
    }

    #[test]
    #[should_panic(expected = "known issue a-full-height-postpones-a-heavy-draft")]
    fn liars_postpone_no_draft_however_heavy() {
        let is_taken = is_taken_among_liars(dated(parcel(31, 148, 1 << 19)), 1 << 18);
        assert!(is_taken, "known issue a-full-height-postpones-a-heavy-draft");
    }

    #[test]
    fn parcels_with_deadlines_take_no_more_than_their_carriers_share_of_many_heights() {
        let both = (1..=100).flat_map(|round| [dated(parcel(round, 0, 10)), parcel(round, 1, 10)]);
        assert_eq!(shares(both.collect(), 10), [500, 500]);
        let light = (1..=100).map(|round| dated(parcel(round, 0, 10)));
        assert_eq!(shares(light.chain([parcel(1, 1, 100)]).collect(), 2)[1], 100);
    }

    #[test]
    fn of_twin_parcels_one_is_taken() {
        assert_eq!(shares(vec![parcel(1, 0, 10), parcel(1, 0, 20)], 2), [10, 0]);
    }
}
