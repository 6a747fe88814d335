//! Who has acknowledged each parcel in the vertices ordered so far, until the parcel is ordered.
//!
//! The next core orders each vertex once, and a validator that catches up by heights never sees the
//! older ones. So the counts are part of the ordering state, which every height stores.
//!
//! Invariant: their number is bounded whatever liars acknowledge. Each takes a place of some
//! validator's, and one that finds no place is dropped. That costs only time, since a validator
//! repeats an acknowledgement for as long as the counts lack it.

use std::collections::BTreeMap;

use tidewater_types::{
    Committee, DecodeError, MAX_VALIDATORS, ParcelId, Reader, ValidatorId, ValidatorSet, Wire,
};

/// A parcel that `f + 1` acknowledge is its carrier's own, and takes one of this many places of that
/// carrier's. So liars cannot displace an honest carrier's. It is twice a carrier's longest burst.
const PLACES_FOR_A_CARRIER: usize = 16;
/// Any other may be invented, and takes a place of one who acknowledges it. The committee shares
/// this many equally, but none has more than a carrier, since liars can fill theirs in every height.
const PLACES_FOR_THE_UNATTESTED: usize = 2 * MAX_VALIDATORS;
const MAX_TALLIES: usize = PLACES_FOR_A_CARRIER * MAX_VALIDATORS + PLACES_FOR_THE_UNATTESTED;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Tallies(BTreeMap<ParcelId, ValidatorSet>);

impl Tallies {
    pub(super) fn of(&self, parcel: &ParcelId) -> ValidatorSet {
        self.0.get(parcel).copied().unwrap_or_default()
    }

    /// In rising order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (ParcelId, ValidatorSet)> {
        self.0.iter().map(|(parcel, holders)| (*parcel, *holders))
    }

    pub(super) fn add(&mut self, parcel: ParcelId, holder: ValidatorId) {
        self.0.entry(parcel).or_default().insert(holder);
    }

    /// Keeps the counts of the parcels that are open and find a place.
    pub(super) fn trim(&mut self, committee: Committee, is_open: impl Fn(&ParcelId) -> bool) {
        let size = committee.size();
        let mut as_carrier = vec![PLACES_FOR_A_CARRIER; size];
        let mut as_holder =
            vec![(PLACES_FOR_THE_UNATTESTED / size).min(PLACES_FOR_A_CARRIER); size];
        let take = |places: &mut usize| places.checked_sub(1).map(|left| *places = left).is_some();
        let open = self.iter().filter(|(parcel, _)| is_open(parcel));
        let (mut attested, unattested): (Vec<_>, Vec<_>) =
            open.partition(|(_, holders)| holders.len() >= committee.one_honest());
        attested.retain(|(parcel, _)| take(&mut as_carrier[parcel.carrier().index()]));
        // The newest go first. An honest parcel is attested within a few rounds, and one that liars
        // show to a few would otherwise keep its place until it lapsed.
        let placed = unattested.into_iter().rev().filter(|(_, holders)| {
            holders.iter().any(|holder| take(&mut as_holder[holder.index()]))
        });
        self.0 = attested.into_iter().chain(placed).collect();
        assert!(self.0.len() <= MAX_TALLIES);
    }

    /// Whether it names only members.
    pub(super) fn fits(&self, committee: Committee) -> bool {
        self.iter().all(|(parcel, holders)| {
            holders.iter().chain([parcel.carrier()]).all(|id| committee.contains(id))
        })
    }
}

impl Wire for Tallies {
    fn put(&self, out: &mut Vec<u8>) {
        Vec::from_iter(self.iter()).put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let list: Vec<(ParcelId, ValidatorSet)> = reader.list(MAX_TALLIES, "number of tallies")?;
        if !list.is_sorted_by(|first, second| first.0 < second.0) {
            return Err(DecodeError::Invalid("order of tallies"));
        }
        Ok(Self(list.into_iter().collect()))
    }
}
