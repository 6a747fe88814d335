//! Who gets which batches of a cycle, at first.
//!
//! A proposer uploads its vertex to every other validator, so a large cycle is spread over the
//! near ones. But the cycle is as late as its latest part, so the parts share their standbys: a
//! cycle of twenty parts then meets a run of bad standbys no more often than a cycle of one.

use std::ops::Range;
use std::time::Duration;

use tidewater_types::ValidatorId;
use tidewater_types::api::{MAX_REQUEST_BATCHES, MAX_REQUEST_BYTES};

use crate::ranking::Order;

/// About two full batches. Spreading more thinly only meets more bad proposers.
const WORTH_A_PROPOSER_BYTES: usize = 64 << 10;
/// Half a vertex, which leaves room for other venues. More goes further afield instead.
const MAX_PARCEL_BYTES: usize = 256 << 10;
/// How much of a cycle shares one set of standbys.
const MAX_STANDBY_BYTES: usize = 1 << 20;

/// Consecutive batches that travel together.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Parcel {
    /// Their places in the cycle.
    pub batches: Range<usize>,
    /// Who gets them, with what hold.
    pub recipients: Vec<(ValidatorId, Duration)>,
}

/// How one cycle may travel.
pub(crate) struct Route<'a> {
    pub order: Order,
    pub standby_holds: &'a [Duration],
    /// The proposers that the venue asked for, if any.
    pub via: &'a [ValidatorId],
    /// Chained batches stay together, since only one validator's queue keeps their order.
    pub chained: bool,
}

impl Route<'_> {
    /// The parcels for batches of these sizes.
    pub fn parcels(&self, sizes: &[usize]) -> Vec<Parcel> {
        let cuts = cut(sizes, self.parcel_bytes(sizes.iter().sum()));
        let (order, proposers) = (&self.order.validators, cuts.len());
        let mut bytes_before = 0;
        let parcel = |(number, batches): (usize, Range<usize>)| {
            let mut recipients: Vec<_> = match self.via {
                [] => vec![(order[number % order.len()], Duration::ZERO)],
                via => via.iter().map(|&id| (id, Duration::ZERO)).collect(),
            };
            let first = proposers + bytes_before / MAX_STANDBY_BYTES * self.standby_holds.len();
            bytes_before += sizes[batches.clone()].iter().sum::<usize>();
            let standbys: Vec<_> = (first..first + order.len())
                .map(|rank| order[rank % order.len()])
                .filter(|id| recipients.iter().all(|(taken, _)| taken != id))
                .zip(self.standby_holds.iter().copied())
                .collect();
            recipients.extend(standbys);
            Parcel { batches, recipients }
        };
        cuts.into_iter().enumerate().map(parcel).collect()
    }

    /// The size at which a parcel is closed.
    fn parcel_bytes(&self, cycle_bytes: usize) -> usize {
        if self.chained || !self.via.is_empty() {
            return MAX_REQUEST_BYTES / 2;
        }
        let proposers = self.order.near.saturating_sub(self.standby_holds.len()).max(1);
        cycle_bytes.div_ceil(proposers).clamp(WORTH_A_PROPOSER_BYTES, MAX_PARCEL_BYTES)
    }
}

/// Runs of batches, each closed by the batch that takes it to `bytes`.
fn cut(sizes: &[usize], bytes: usize) -> Vec<Range<usize>> {
    let mut cuts: Vec<Range<usize>> = Vec::new();
    let mut filled = 0;
    for (index, size) in sizes.iter().enumerate() {
        match cuts.last_mut() {
            Some(cut) if filled < bytes && cut.len() < MAX_REQUEST_BATCHES => cut.end += 1,
            _ => {
                cuts.push(index..index + 1);
                filled = 0;
            }
        }
        filled += size;
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_BATCH: usize = 33 << 10;
    const HOLDS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(300)];

    fn route(validators: u16, near: usize) -> Route<'static> {
        let order = Order { validators: (0..validators).map(ValidatorId).collect(), near };
        Route { order, standby_holds: &HOLDS, via: &[], chained: false }
    }

    fn shape(route: Route<'_>, batches: usize) -> Vec<(Range<usize>, Vec<u16>)> {
        let ids = |parcel: &Parcel| parcel.recipients.iter().map(|(id, _)| id.0).collect();
        let parcels = route.parcels(&vec![FULL_BATCH; batches]);
        parcels.iter().map(|parcel| (parcel.batches.clone(), ids(parcel))).collect()
    }

    #[test]
    fn a_large_cycle_has_many_proposers_and_one_set_of_standbys() {
        let expected = [(0..2, vec![0, 3, 4]), (2..4, vec![1, 3, 4]), (4..5, vec![2, 3, 4])];
        assert_eq!(shape(route(150, 18), 5), expected);
    }

    #[test]
    fn with_few_near_validators_parcels_grow_before_they_go_far() {
        assert_eq!(shape(route(10, 1), 10), [(0..8, vec![0, 2, 3]), (8..10, vec![1, 2, 3])]);
    }

    #[test]
    fn chained_batches_stay_together() {
        assert_eq!(shape(Route { chained: true, ..route(150, 18) }, 20), [(0..20, vec![0, 1, 2])]);
    }

    #[test]
    fn named_proposers_replace_the_first_choice_and_nobody_gets_a_batch_twice() {
        let via = [ValidatorId(1), ValidatorId(3)];
        assert_eq!(shape(Route { via: &via, ..route(4, 4) }, 1), [(0..1, vec![1, 3, 2, 0])]);
        assert_eq!(shape(route(1, 1), 1), [(0..1, vec![0])]);
    }
}
