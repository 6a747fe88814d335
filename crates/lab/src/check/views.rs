//! Comparing the views that venues were given with an auditor's log, filtered.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_client::movements;
use tidewater_ledger::State;
use tidewater_types::{Height, HeightRecord, Line, VenueId, View, committed};

use super::{Promise, Violation};

/// Of heights with many times this many transactions, only one in so many is compared.
const COMPARED_TRANSACTIONS: u64 = 20_000;

/// What one venue sees of one height: how many lines and batches, and a hash of them in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    items: usize,
    hash: u64,
}

/// The sums of some venues' views.
#[derive(Debug, Default)]
pub struct Sums(HashMap<(VenueId, Height), Sum>);

impl Sum {
    fn add(&mut self, item: impl Hash) {
        let mut hasher = DefaultHasher::new();
        (self.hash, item).hash(&mut hasher);
        *self = Self { items: self.items + 1, hash: hasher.finish() };
    }
}

impl Sums {
    /// Adds a view that a venue has verified.
    pub fn add_view(&mut self, view: &View) {
        let sum =
            self.0.entry((view.venue, view.certified.header.height)).insert_entry(Sum::default());
        let sum = sum.into_mut();
        view.batches.iter().for_each(|batch| sum.add(batch.digest()));
        for Line { position, signer, account, asset, delta, cause, reference, .. } in view.lines() {
            sum.add((position, signer, account, asset, i128::from(delta), cause.name(), reference));
        }
    }

    /// Adds what the `viewers` should see of a height, by other code than makes the views.
    pub(super) fn add_filtered(
        &mut self,
        viewers: &[VenueId],
        record: &HeightRecord,
        after: &State,
    ) {
        let height = record.height();
        if !height.0.is_multiple_of(1 + record.header().transactions / COMPARED_TRANSACTIONS) {
            return;
        }
        let mut sums = vec![Sum::default(); after.venues().len()];
        for (batch, _) in committed(&record.batches, &record.results) {
            batch.signers().iter().for_each(|venue| sums[venue.index()].add(batch.digest()));
        }
        for it in movements(record) {
            let of = after.profiles().get(it.account).expect("an account that moved exists");
            if !viewers.contains(&of.venue) {
                continue;
            }
            let line = (
                it.position,
                it.signer,
                it.account,
                of.asset,
                it.delta,
                it.cause.name(),
                it.reference,
            );
            sums[of.venue.index()].add(line);
        }
        self.0.extend(viewers.iter().map(|&venue| ((venue, height), sums[venue.index()])));
    }

    /// Takes in another venue's.
    pub fn absorb(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// Holds these against what was `expected`, and says how many lines and batches it compared.
    pub fn check(&self, expected: &Self, violations: &mut Vec<Violation>) -> u64 {
        let mut compared = 0;
        for (key @ (venue, height), seen) in &self.0 {
            let Some(expected) = expected.0.get(key) else { continue };
            compared += expected.items as u64;
            if seen != expected {
                let is_leak = seen.items > expected.items;
                let promise = if is_leak { Promise::ViewsPrivate } else { Promise::ViewsComplete };
                let evidence = format!(
                    "venue {venue}'s view of height {height} has {seen:?}, not {expected:?}"
                );
                violations.push(Violation { promise, evidence });
            }
        }
        compared
    }
}

/// Whose views are followed, of the `venues` that a machine plays: the first, the last and one
/// between.
pub fn viewers(venues: &[VenueId]) -> Vec<VenueId> {
    let places = BTreeSet::from([0, venues.len() / 2, venues.len().saturating_sub(1)]);
    places.into_iter().filter_map(|place| venues.get(place).copied()).collect()
}
