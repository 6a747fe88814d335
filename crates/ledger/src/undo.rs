//! Taking back one block, for a validator that ran it before it was committed.
//!
//! That is rare, so running the block records almost nothing. What moved follows from the
//! transactions and their outcomes. Only the venues and profiles that it may change are copied.

use std::collections::BTreeMap;

use tidewater_types::state::{Profile, VenueState};
use tidewater_types::{AccountId, Batch, Transaction, VenueId};

use crate::{Executed, State, rules};

/// What a block may overwrite, as it was before.
#[derive(Debug)]
pub struct Undo {
    accounts: u32,
    venues: BTreeMap<VenueId, VenueState>,
    profiles: BTreeMap<AccountId, Profile>,
}

impl State {
    /// To be called just before a block of `batches` runs, if it may have to be taken back.
    pub fn prepare_undo(&self, batches: &[Batch]) -> Undo {
        let (mut venues, mut profiles) = (BTreeMap::new(), BTreeMap::new());
        for signer in batches.iter().map(|batch| batch.terms().venue) {
            if let Some(venue) = self.venues.get(signer) {
                venues.entry(signer).or_insert_with(|| venue.clone());
            }
        }
        let amending = batches.iter().filter(|batch| batch.has_amendments());
        for transaction in amending.flat_map(Batch::transactions) {
            if let Transaction::Mandate { account, .. } | Transaction::Funder { account, .. } =
                transaction
                && let Some(profile) = self.profiles.get(account)
            {
                profiles.entry(account).or_insert_with(|| profile.clone());
            }
        }
        Undo { accounts: self.account_count(), venues, profiles }
    }

    /// Takes back the last block, which ran `batches` and gave `executed`. No snapshot may have
    /// begun since; an earlier one goes on unharmed.
    pub fn undo(&mut self, undo: Undo, batches: &[Batch], executed: &Executed) {
        self.summary = None;
        let mut batches = batches.iter();
        for result in &executed.results {
            let batch = batches.find(|batch| batch.digest() == result.batch).expect("it ran");
            for (transaction, outcome) in batch.transactions().zip(result.outcomes.iter()) {
                rules::for_each_movement(transaction, outcome, |account, delta| {
                    self.balances.add(account, delta.wrapping_neg());
                });
            }
        }
        for (id, before) in undo.venues {
            *self.venues.get_mut(id).expect("it was copied from there") = before;
        }
        for (account, before) in undo.profiles {
            self.profiles.set(account, before);
        }
        if undo.accounts < self.account_count() {
            // Leaves that are to go must not be waiting to be hashed.
            self.root();
            self.summary = None;
            self.balances.truncate(undo.accounts as usize);
            self.profiles.truncate(undo.accounts as usize);
        }
    }
}
