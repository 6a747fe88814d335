//! Acknowledgements: how batches reach the order without travelling in vertices.
//!
//! A validator acknowledges a parcel once it has checked it and has it on disk. Vertices hold only
//! the ids of parcels, so no vertex is ever held up by a parcel. Any `f + 1` acknowledgements
//! include an honest one, and so *attest* that the parcel is valid and can be fetched.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{Committee, ParcelId, Round, Slot, ValidatorSet};

use crate::Vertex;

/// Who acknowledges each parcel, anywhere in one graph.
///
/// This differs between validators. What is ordered depends on an anchor's history alone.
pub struct Acknowledgements {
    committee: Committee,
    /// For each parcel, who acknowledges it, and the lowest round of a vertex that does.
    authors: BTreeMap<ParcelId, (ValidatorSet, Round)>,
    attested: BTreeSet<ParcelId>,
}

impl Acknowledgements {
    /// No acknowledgements.
    pub fn new(committee: Committee) -> Self {
        Self { committee, authors: BTreeMap::new(), attested: BTreeSet::new() }
    }

    /// The authors of accepted vertices that acknowledge `parcel`.
    pub fn of(&self, parcel: &ParcelId) -> ValidatorSet {
        self.authors.get(parcel).map(|(authors, _)| *authors).unwrap_or_default()
    }

    /// No vertex below this round acknowledges `parcel`.
    pub fn first_round(&self, parcel: &ParcelId) -> Round {
        self.authors.get(parcel).map_or(parcel.slot.round, |(_, first)| *first)
    }

    /// The parcels above round `floor`, oldest first, that may have `least` acknowledgements. The
    /// `unseen` authors have twins whose acknowledgements are not recorded here, so they are
    /// assumed to acknowledge everything. `least` is more than `f`.
    pub(crate) fn within_reach_of(
        &self,
        least: usize,
        unseen: ValidatorSet,
        floor: Round,
    ) -> Vec<ParcelId> {
        assert!(least >= self.committee.one_honest());
        let above = ParcelId::after(floor)..;
        if unseen.is_empty() {
            self.attested.range(above).filter(|id| self.of(id).len() >= least).copied().collect()
        } else {
            // A parcel that only a later twin pushes over the line may have under `f + 1` recorded
            // acknowledgements, so `attested` could miss it.
            let could =
                |(_, (authors, _)): &(_, &(ValidatorSet, _))| (*authors | unseen).len() >= least;
            self.authors.range(above).filter(could).map(|(id, _)| *id).collect()
        }
    }

    /// Counts the acknowledgements in `vertex`, except those of parcels at or below the `collected`
    /// round.
    pub fn add(&mut self, vertex: &Vertex, collected: Round) {
        for parcel in vertex.acks().iter().filter(|parcel| parcel.slot.round > collected) {
            self.add_one(*parcel, vertex.slot());
        }
    }

    /// Counts one acknowledgement, by the vertex of the slot `by`.
    pub fn add_one(&mut self, parcel: ParcelId, by: Slot) {
        let (authors, first) =
            self.authors.entry(parcel).or_insert((ValidatorSet::default(), by.round));
        *first = by.round.min(*first);
        if authors.insert(by.author) && authors.len() == self.committee.one_honest() {
            self.attested.insert(parcel);
        }
    }

    /// Forgets the parcels at or below `round`.
    pub fn collect(&mut self, round: Round) {
        self.authors = self.authors.split_off(&ParcelId::after(round));
        self.attested = self.attested.split_off(&ParcelId::after(round));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::Wire;

    use super::*;

    /// Headers depend on these bytes, and no parcel of the vectors has a draft.
    #[test]
    fn the_bytes_of_a_drafts_acknowledgement_are_pinned() {
        let id = ParcelId { weight: 4096, has_deadline: true, ..ParcelId::after(Round(0)) };
        assert_eq!(id.encode(), [&[1, 0, 0x80, 0xa0, 0x80, 0x80, 0x08][..], &[0; 32]].concat());
        assert_eq!(ParcelId::decode(&id.encode()), Ok(id));
    }
}
