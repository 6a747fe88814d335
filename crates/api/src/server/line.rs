//! The line of addresses that wait for a stranger's place.
//!
//! A venue needs one turn, and its address is then remembered. A flood must come back for more. So
//! addresses that have not been served go first, the newest foremost, and the rest in order of arrival.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;

use crate::party::Party;

/// At least this many of the addresses that were last served are remembered, in under 1 MB.
const REMEMBERED: usize = 50_000;

#[derive(Default)]
pub(super) struct Line {
    state: Mutex<State>,
    hasher: RandomState,
}

#[derive(Default)]
struct State {
    /// How to wake each that waits, by rank.
    waiting: BTreeMap<i64, Arc<Notify>>,
    arrivals: i64,
    /// The hashes of those that were served, in two generations, the newer first.
    served: [HashSet<u32>; 2],
}

/// Dropping it leaves the line.
pub(super) struct Place<'a> {
    line: &'a Line,
    rank: i64,
    hash: u32,
    moved_up: Arc<Notify>,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.lock().waiting.is_empty()
    }

    pub fn join(&self, party: Party) -> Place<'_> {
        let (mut state, hash) = (self.lock(), self.hasher.hash_one(party) as u32);
        state.arrivals += 1;
        let is_back = state.served.iter().any(|served| served.contains(&hash));
        let rank = if is_back { state.arrivals } else { -state.arrivals };
        Place { line: self, rank, hash, moved_up: state.waiting.entry(rank).or_default().clone() }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under the lock")
    }
}

impl Place<'_> {
    /// Returns when nobody is ahead.
    pub async fn is_first(&self) {
        while self.line.lock().waiting.keys().next() != Some(&self.rank) {
            self.moved_up.notified().await;
        }
    }

    pub fn serve(self) {
        let [newer, older] = &mut self.line.lock().served;
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(self.hash);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.line.lock();
        state.waiting.remove(&self.rank);
        if let Some(first) = state.waiting.values().next() {
            first.notify_one();
        }
    }
}
