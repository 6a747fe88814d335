//! Confirmations: how a parcel with a deadline is ordered though no majority acknowledges it in time.
//!
//! Some of that majority may be too far away for their vertices to count, or have fast clocks. They
//! still say what time it is, and that is all that a deadline needs of them.
//!
//! Invariant: an acknowledgement that [`confirms`] a parcel is given only if, for each batch that can
//! still commit, a majority's clocks were read after it first came here and showed it to be good,
//! by its own deadlines and by its parcel's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::time::confirms;
use tidewater_consensus::{ParcelId, Resume};
use tidewater_types::{Digest, Round, Timestamp, ValidatorId, deadlines_of};

use super::Parcels;

/// The most batches of one carrier whose arrival is remembered. A carrier whose parcels lapse sends
/// fewer than half as many at a time.
const MOST_ARRIVALS: usize = 512;

#[derive(Default)]
pub(super) struct Unconfirmed {
    /// The open parcels with deadlines that were checked here, and when.
    parcels: BTreeMap<ParcelId, Duration>,
    /// When each carrier first brought the batches of its parcels that fell due. A far clock's
    /// answer may come only once the parcel has lapsed, and must then count for the next copy.
    arrivals: BTreeMap<ValidatorId, BTreeMap<Digest, Duration>>,
}

impl Unconfirmed {
    pub(super) fn add(&mut self, id: ParcelId, now: Duration) {
        if id.has_deadline {
            self.parcels.insert(id, now);
        }
    }

    /// Forgets the parcels at or below `round`.
    pub(super) fn collect(&mut self, round: Round) {
        self.parcels = self.parcels.split_off(&ParcelId::after(round));
    }
}

impl Parcels {
    /// Has our vertex of `round` confirm what it can, and returns the parcels that it must leave
    /// unacknowledged. `latest_at` gives a time that had not passed at some moment.
    pub(super) fn confirm(
        &mut self,
        round: Round,
        resume: &Resume,
        latest_at: impl Fn(Duration) -> Option<Timestamp>,
    ) -> BTreeSet<ParcelId> {
        let Self { config, store, spent, unconfirmed: Unconfirmed { parcels, arrivals }, .. } =
            self;
        let protocol = config.chain.protocol();
        let (mut times, mut withheld) = (BTreeMap::new(), BTreeSet::new());
        parcels.retain(|id, came_at| {
            let Some(held) = store.get(id).filter(|_| resume.is_open(id.slot)) else {
                return false;
            };
            if !confirms(id, round, protocol.collection_depth) {
                return true;
            }
            let arrivals = arrivals.entry(id.carrier()).or_default();
            let mut is_good = true;
            for batch in held.opened.batches.iter().filter(|batch| !spent.is_dead(batch)) {
                let deadlines = deadlines_of(batch).chain(held.opened.parcel.deadline());
                let open = deadlines.filter(|it| *it >= spent.time());
                let Some(deadline) = open.min_by_key(|it| it.ms) else { continue };
                if arrivals.len() == MOST_ARRIVALS {
                    arrivals.clear();
                }
                let came_at = *arrivals.entry(batch.digest()).or_insert(*came_at);
                let time = times.entry(came_at).or_insert_with(|| latest_at(came_at));
                is_good &= time.is_some_and(|time| time <= deadline.ms);
            }
            match is_good {
                true => store.acknowledge_again(id),
                false => _ = withheld.insert(*id),
            }
            !is_good
        });
        withheld
    }
}
