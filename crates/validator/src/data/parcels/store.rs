//! The parcels that are held here: acknowledged, or fetched in order to be executed.
//!
//! Invariants: at most one parcel of a slot is acknowledged, and one that is acknowledged has gone
//! to the log first. It is kept until the collection round of a certified height reaches its round,
//! or, if memory is short, until a certified height has ordered a parcel of its slot.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use tidewater_consensus::{ParcelId, Resume, Slot};
use tidewater_types::{Batch, Committee, Digest, Round, ValidatorId, VenueId, has_deadline};

use tidewater_types::Opened;

pub(crate) struct Held {
    pub(crate) opened: Opened,
    /// When it came, by the standbys' clock.
    pub(crate) seen_at: Duration,
    /// Whether it was checked here, and so has been or will be acknowledged.
    pub(crate) checked: bool,
    pub(crate) ordered: bool,
}

/// Where one batch has been seen.
pub(crate) struct Sighting {
    pub(crate) venue: VenueId,
    pub(crate) bytes: u32,
    pub(crate) has_deadline: bool,
    /// Its signatures as they were checked here, if they were.
    checked: Option<Box<[u8]>>,
    /// When it first came, by the standbys' clock.
    pub(crate) seen_at: Duration,
    /// The slot of the parcel in which it first came.
    pub(crate) first_in: Slot,
    /// The parcels that hold it, earliest first, and only the latest of each carrier.
    pub(crate) parcels: Vec<ParcelId>,
}

#[derive(Default)]
pub(crate) struct ParcelStore {
    held: BTreeMap<ParcelId, Held>,
    unacknowledged: BTreeSet<ParcelId>,
    sightings: HashMap<Digest, Sighting>,
    bytes: usize,
}

impl ParcelStore {
    pub(crate) fn get(&self, id: &ParcelId) -> Option<&Held> {
        self.held.get(id)
    }

    pub(crate) fn sighting(&self, batch: Digest) -> Option<&Sighting> {
        self.sightings.get(&batch)
    }

    /// The parcels that hold a batch.
    pub(crate) fn holders(&self, batch: &Batch) -> impl Iterator<Item = &Held> {
        self.holders_of(batch.digest())
    }

    /// The same for the batch with this digest.
    pub(crate) fn holders_of(&self, batch: Digest) -> impl Iterator<Item = &Held> {
        let parcels = self.sightings.get(&batch).into_iter().flat_map(|seen| &seen.parcels);
        parcels.filter_map(|id| self.get(id))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether exactly these bytes have had their signatures checked. A batch's digest does not cover
    /// its signatures, so a liar can put a false cosignature on a batch that is known here.
    pub(crate) fn has_checked(&self, batch: &Batch) -> bool {
        self.sighting(batch.digest())
            .is_some_and(|seen| seen.checked.as_deref() == Some(batch.signature_bytes()))
    }

    /// Whether a parcel of `slot` has been checked here.
    pub(crate) fn has_checked_slot(&self, slot: Slot) -> bool {
        self.checked_in(slot).is_some()
    }

    /// The parcel of `slot` that has been checked here.
    pub(crate) fn checked_in(&self, slot: Slot) -> Option<&ParcelId> {
        let mut in_slot =
            self.held.range(ParcelId::before(slot)..).take_while(|(id, _)| id.slot == slot);
        in_slot.find(|(_, held)| held.checked).map(|(id, _)| id)
    }

    /// The parcels that could still be ordered.
    pub(crate) fn open<'a>(&'a self, resume: &'a Resume) -> impl Iterator<Item = &'a Opened> {
        let current = self.held.range(ParcelId::after(resume.collected)..);
        current.filter(|(id, _)| resume.is_open(id.slot)).map(|(_, held)| &held.opened)
    }

    /// What those weigh, for each carrier.
    pub(crate) fn open_weights(&self, committee: Committee, resume: &Resume) -> Vec<usize> {
        let mut weights = vec![0; committee.size()];
        for Opened { id, .. } in self.open(resume) {
            weights[id.carrier().index()] += id.weight as usize;
        }
        weights
    }

    /// Keeps a parcel. One that is `checked` must have gone to the log, and will be acknowledged.
    pub(crate) fn put(&mut self, opened: Opened, checked: bool, clock: Duration) {
        let id = opened.id;
        if checked {
            assert!(!self.has_checked_slot(id.slot), "one parcel of a slot is acknowledged");
            self.unacknowledged.insert(id);
        }
        for batch in &opened.batches {
            let unseen = || Sighting {
                venue: batch.terms().venue,
                bytes: batch.bytes().len() as u32,
                has_deadline: has_deadline(batch),
                checked: None,
                seen_at: clock,
                first_in: id.slot,
                parcels: Vec::with_capacity(1),
            };
            let sighting = self.sightings.entry(batch.digest()).or_insert_with(unseen);
            if checked {
                sighting.checked = Some(batch.signature_bytes().into());
            }
            if !sighting.parcels.contains(&id) {
                sighting.parcels.retain(|other| other.carrier() != id.carrier());
                sighting.parcels.push(id);
            }
        }
        let held = self.held.entry(id).or_insert_with(|| {
            self.bytes += opened.parcel.bytes();
            Held { opened, seen_at: clock, checked, ordered: false }
        });
        held.checked |= checked;
    }

    pub(crate) fn note_ordered(&mut self, id: &ParcelId) {
        self.held.get_mut(id).into_iter().for_each(|held| held.ordered = true);
    }

    /// The acknowledgements for our vertex of `round`. If more are due than fit, carriers take
    /// turns, so that none is crowded out.
    pub(crate) fn acknowledge(
        &mut self,
        round: Round,
        most: usize,
        resume: &Resume,
        withheld: &BTreeSet<ParcelId>,
    ) -> Vec<ParcelId> {
        self.unacknowledged.retain(|id| resume.is_open(id.slot));
        let mut turns = BTreeMap::<ValidatorId, usize>::new();
        let in_turn = |id: &ParcelId| {
            let turn = turns.entry(id.carrier()).or_default();
            *turn += 1;
            (*turn, *id)
        };
        let due = self.unacknowledged.range(..ParcelId::after(round));
        let due: BTreeSet<_> = due.filter(|id| !withheld.contains(id)).map(in_turn).collect();
        let acks: BTreeSet<_> = due.into_iter().take(most).map(|(_, id)| id).collect();
        self.unacknowledged.retain(|id| !acks.contains(id));
        acks.into_iter().collect()
    }

    pub(crate) fn acknowledge_again(&mut self, id: &ParcelId) {
        if self.get(id).is_some_and(|held| held.checked) {
            self.unacknowledged.insert(*id);
        }
    }

    /// How many parcels are yet to be acknowledged.
    pub(crate) fn unacknowledged(&self) -> usize {
        self.unacknowledged.len()
    }

    /// Whether the carrier of `slot` has a parcel there or earlier that is yet to be acknowledged.
    pub(crate) fn is_unacknowledged_up_to(&self, slot: Slot) -> bool {
        let due = self.unacknowledged.range(..ParcelId::after(slot.round));
        due.into_iter().any(|id| id.carrier() == slot.author)
    }

    /// Forgets the parcels at or below the collection round of a certified height.
    pub(crate) fn collect(&mut self, round: Round) {
        let kept = self.held.split_off(&ParcelId::after(round));
        self.unacknowledged = self.unacknowledged.split_off(&ParcelId::after(round));
        std::mem::replace(&mut self.held, kept).into_values().for_each(|held| self.forget(&held));
    }

    /// While more than `most_bytes` are held, forgets the oldest parcels whose slots a `certified` height
    /// has closed. Whoever asks for one is sent to that height, as if it had been collected.
    ///
    /// Liars keep to no rate limit. With a hostile venue they can fill every height, and the 32 that are
    /// not yet collected weigh 512 MiB.
    pub(crate) fn shed(&mut self, certified: &Resume, most_bytes: usize) {
        if self.bytes <= most_bytes {
            return;
        }
        let closed =
            Vec::from_iter(self.held.keys().copied().filter(|id| !certified.is_open(id.slot)));
        for id in closed {
            if self.bytes > most_bytes
                && let Some(held) = self.held.remove(&id)
            {
                self.unacknowledged.remove(&id);
                self.forget(&held);
            }
        }
    }

    fn forget(&mut self, Held { opened, .. }: &Held) {
        self.bytes -= opened.parcel.bytes();
        for digest in opened.batches.iter().map(Batch::digest) {
            let Some(sighting) = self.sightings.get_mut(&digest) else { continue };
            sighting.parcels.retain(|holder| *holder != opened.id);
            if sighting.parcels.is_empty() {
                self.sightings.remove(&digest);
            }
        }
    }
}
