//! Validators' seats and numbers.
//!
//! The council gives each validator a **number**, which it keeps, and by which links and people know
//! it. Its **seat** is its place among one epoch's validators, in rising order of number. Seats run
//! from 0 with no gap, and are what vertices, pieces and certificates name. The two are equal
//! until a decree leaves a gap in the numbers.

use std::collections::BTreeMap;

use super::Chain;
use crate::{
    Contribution, Decree, Epoch, Order, PublicKey, Role, ValidatorEntry, ValidatorId, ValidatorSet,
};

/// Whom a validator keeps links to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// By number: the committee, those who have just left it, and those whom a decree will seat.
    pub entries: BTreeMap<ValidatorId, ValidatorEntry>,
    /// The committee's numbers. Broadcasts go only to those.
    pub seated: ValidatorSet,
    /// The numbers of those whom the pending decree will seat.
    pub joining: ValidatorSet,
}

impl Roster {
    /// The number of the validator that has this key.
    pub fn number_of(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.entries.iter().find(|(_, entry)| entry.key == *key).map(|(number, _)| *number)
    }
}

impl Chain {
    /// The number of the validator in a seat of this epoch.
    pub fn number_of(&self, seat: ValidatorId) -> ValidatorId {
        self.charter().validators[seat.index()].0
    }

    /// The seat of the validator with this number, if it sits in this epoch.
    pub fn seat_of(&self, number: ValidatorId) -> Option<ValidatorId> {
        self.charter().seat(number).ok().map(|seat| ValidatorId(seat as u16))
    }

    /// The key and addresses of the validator in a seat of this epoch.
    pub fn entry(&self, seat: ValidatorId) -> &ValidatorEntry {
        &self.terms.entries[seat.index()]
    }

    /// Each validator of this epoch with its number, in the order of their seats.
    pub fn entries(&self) -> impl Iterator<Item = (ValidatorId, &ValidatorEntry)> {
        self.charter().validators.iter().map(|(number, _)| *number).zip(&self.terms.entries)
    }

    /// The key and addresses of the last validator that is known to have sat under this number.
    pub fn last_entry(&self, number: ValidatorId) -> Option<ValidatorEntry> {
        let mut epochs =
            (0..=self.latest().epoch().0).rev().filter_map(|it| self.in_epoch(Epoch(it)));
        epochs.find_map(|epoch| Some(epoch.entry(epoch.seat_of(number)?).clone()))
    }

    /// The roster of this epoch, while this decree is `pending`.
    pub fn roster(&self, pending: Option<&Decree>) -> Roster {
        let joiners = Vec::from_iter(pending.into_iter().flat_map(joiners));
        let mut roster = Roster {
            seated: self.charter().validator_set(),
            joining: joiners.iter().map(|(number, _)| *number).collect(),
            entries: self.owned_entries().chain(joiners).collect(),
        };
        let before = self.in_epoch(self.epoch() - 1).expect("every earlier epoch is known");
        for (number, entry) in before.owned_entries() {
            if roster.number_of(&entry.key).is_none() {
                roster.entries.entry(number).or_insert(entry);
            }
        }
        roster
    }

    /// The entries of the validators with these `numbers`, who sit now or are seated by `decree`.
    pub(super) fn entries_after(
        &self,
        numbers: ValidatorSet,
        decree: Option<&Decree>,
    ) -> Vec<ValidatorEntry> {
        let joiners = decree.into_iter().flat_map(joiners);
        let known = BTreeMap::from_iter(self.owned_entries().chain(joiners));
        numbers.iter().map(|number| known[&number].clone()).collect()
    }

    fn owned_entries(&self) -> impl Iterator<Item = (ValidatorId, ValidatorEntry)> {
        self.entries().map(|(number, entry)| (number, entry.clone()))
    }
}

fn joiners(decree: &Decree) -> impl Iterator<Item = (ValidatorId, ValidatorEntry)> {
    decree.orders_with_keys().unwrap_or_default().into_iter().filter_map(|seated| match seated {
        (
            Order::Seat(number),
            [Contribution { key, role: Role::Validator { address, api }, .. }],
        ) => {
            let (key, address, api) = (key.clone(), address.clone(), api.clone());
            Some((*number, ValidatorEntry { key, address, api }))
        }
        _ => None,
    })
}
