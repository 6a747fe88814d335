//! Undo logs, through which the state of an earlier height can be read and proved.
//!
//! A validator executes a height before it is certified, and answers only from certified ones. If
//! it is cut off in between, these are its way back to the last certified state.
//!
//! Invariant: [`State::before`] leaves the state, its root and any snapshot as they were.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidewater_types::state::{CouncilState, VenueState};
use tidewater_types::{Digest, Keepers, Seed};

use crate::State;
use crate::balances::Delta;
use crate::council::Hashed;
use crate::profiles::Replaced;
use crate::rules::Standing;
use crate::venues::Venues;

/// What one height has overwritten.
pub struct Undo {
    accounts: u32,
    venue_count: usize,
    council: Option<Arc<CouncilState>>,
    seed: Option<Seed>,
    keepers: Arc<Keepers>,
    standing: Standing,
    /// What was added to each balance, in no order.
    deltas: Vec<Vec<Delta>>,
    /// Oldest first.
    profiles: Vec<Replaced>,
    venues: BTreeMap<usize, VenueState>,
}

impl State {
    /// Makes a `change`, and notes what it overwrites.
    pub fn with_undo<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> (T, Undo) {
        let (accounts, venue_count) = (self.account_count(), self.venues.all().len());
        let (council, seed, keepers) = (self.council().cloned(), self.seed, self.keepers.clone());
        let standing = self.profiles.standing.clone();
        self.balances.begin_undo();
        (self.profiles.undo, self.venues.undo) = (Some(Vec::new()), Some(BTreeMap::new()));
        let changed = change(self);
        let deltas = self.balances.end_undo();
        let profiles = self.profiles.undo.take().expect("the change has kept the state");
        let venues = self.venues.undo.take().expect("the change has kept the state");
        (
            changed,
            Undo {
                accounts,
                venue_count,
                council,
                seed,
                keepers,
                standing,
                deltas,
                profiles,
                venues,
            },
        )
    }

    /// Reads the state as it was before the latest changes, whose `undos` are given oldest first.
    /// Also gives that root. It takes about as long as hashing those changes did, twice over.
    pub fn before<T>(&mut self, undos: &[&Undo], read: impl FnOnce(&Self) -> T) -> (Digest, T) {
        let root = self.root();
        let Some(oldest) = undos.first() else { return (root, read(self)) };
        let deltas = || undos.iter().flat_map(|undo| undo.deltas.iter().flatten().copied());
        let mut venues = self.venues.all().to_vec();
        for (&at, venue) in undos.iter().rev().flat_map(|undo| &undo.venues) {
            venues[at] = venue.clone();
        }
        venues.truncate(oldest.venue_count);
        let replaced = undos.iter().flat_map(|undo| &undo.profiles).rev();
        let mut profiles = self.profiles.lend_past(replaced, oldest.accounts as usize);
        profiles.standing = oldest.standing.clone();

        // The balances are too large to copy, so they are wound back in place, and lent.
        deltas().for_each(|it| _ = self.balances.add(it.account, it.amount.wrapping_neg()));
        let opened = self.balances.split_off(oldest.accounts as usize);
        let mut past = Self {
            opening: self.opening.clone(),
            balances: mem::replace(&mut self.balances, crate::Balances::reserve(0, 0)),
            profiles,
            venues: Venues::new(venues),
            council: oldest.council.clone().map(|state| Hashed { state, digest: None }),
            summary: None,
            snapshot: None,
            frontier: Default::default(),
            seed: oldest.seed,
            keepers: oldest.keepers.clone(),
        };
        let answer = (past.root(), read(&past));

        self.profiles.take_back(past.profiles);
        self.balances = past.balances;
        self.balances.append(opened);
        deltas().for_each(|it| _ = self.balances.add(it.account, it.amount));
        self.balances.rehash();
        answer
    }
}
