//! The third step: running again, in order, the transactions whose reads do not hold.
//!
//! A second execution changes what later reads should have seen, so each account carries a
//! correction. At every point of the walk, a read's true balance is what its version saw plus its
//! account's correction so far. A second execution therefore reads the truth, and is the last.

use foldhash::HashMap;
use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Balances, Cursor, Executed, Partitioning, Place};
use tidewater_types::AccountId;
use tidewater_types::state::Profile;

use crate::amendments::ProfileVersions;
use crate::speculation::{Read, Run};
use crate::versions::Version;

/// A second execution costs several plain ones. Repair gives up when it has run this many, and more
/// than one in [`TOLERATED_ONE_IN`] of the transactions that it has passed.
const ALWAYS_TOLERATED: usize = 48;
const TOLERATED_ONE_IN: usize = 3;

/// The buffers of the repair step.
#[derive(Default)]
pub(crate) struct Repair {
    doubted: Doubted,
    corrections: HashMap<AccountId, i64>,
    /// The true balance of each account that one transaction may ask about, sorted.
    truths: Vec<(AccountId, u64)>,
}

/// What is to be repaired.
pub(crate) struct Window<'a> {
    pub transactions: Cursor<'a>,
    pub runs: &'a [Run],
    pub profiles: ProfileVersions<'a>,
    pub partitioning: Partitioning,
}

/// How far repair got.
pub(crate) struct Repaired {
    /// How many of the window's transactions, from its first, now have their true outcomes.
    pub settled: usize,
    /// How many of those ran again.
    pub ran_again: usize,
}

impl Repair {
    /// Has every read of `account` in this window checked again.
    pub fn doubt(&mut self, account: AccountId) {
        self.doubted.insert(account);
    }

    /// Makes the outcomes and balances true, for the whole window or as far as is worth it.
    pub fn run(
        &mut self,
        window: &Window<'_>,
        balances: &mut Balances,
        executed: &mut Executed,
    ) -> Repaired {
        let repaired = self.walk(window, balances, executed);
        self.corrections.clear();
        self.doubted.clear();
        repaired
    }

    fn walk(
        &mut self,
        window: &Window<'_>,
        balances: &mut Balances,
        executed: &mut Executed,
    ) -> Repaired {
        let mut repaired = Repaired { settled: window.transactions.len(), ran_again: 0 };
        let (mut unpassed, mut passed) = (window.transactions.clone(), 0);
        for run in window.runs {
            let version =
                |read: &Read| &run.lanes[window.partitioning.of(read.account)][read.slot as usize];
            let mut reads = run.reads.as_slice();
            while let Some(stale) = reads.iter().position(|read| {
                self.doubted.may_contain(read.account) && !self.holds(version(read))
            }) {
                let place = reads[stale].place;
                passed += unpassed.split_off_front(unpassed.count_before(place)).len();
                if repaired.ran_again >= ALWAYS_TOLERATED.max(passed / TOLERATED_ONE_IN) {
                    return Repaired { settled: passed, ..repaired };
                }
                let is_own = |read: &&Read| read.place == place;
                let first = stale - reads[..stale].iter().rev().take_while(is_own).count();
                let end = stale + reads[stale..].iter().take_while(is_own).count();
                self.learn_truths(reads[first..end].iter().map(version));
                self.run_again(place, window, balances, executed);
                repaired.ran_again += 1;
                reads = &reads[end..];
            }
        }
        repaired
    }

    fn holds(&self, version: &Version) -> bool {
        version.allows(truth(&self.corrections, version))
    }

    fn learn_truths<'v>(&mut self, versions: impl Iterator<Item = &'v Version>) {
        self.truths.clear();
        self.truths.extend(versions.map(|read| (read.account, truth(&self.corrections, read))));
        self.truths.sort_unstable_by_key(|&(account, _)| account);
    }

    fn run_again(
        &mut self,
        place: Place,
        window: &Window<'_>,
        balances: &mut Balances,
        executed: &mut Executed,
    ) {
        let (signer, transaction) = window.transactions.at(place);
        let mut view = Truth { place, truths: &self.truths, profiles: window.profiles };
        let outcome = rules::decide(&mut view, signer, transaction);
        let mut correct = |account, delta: i64| {
            balances.add(account, delta);
            let correction = self.corrections.entry(account).or_default();
            *correction = correction.wrapping_add(delta);
            self.doubted.insert(account);
        };
        let guessed = executed.outcome_mut(place);
        rules::for_each_movement(transaction, guessed, |account, delta| correct(account, -delta));
        rules::for_each_movement(transaction, &outcome, correct);
        *guessed = outcome;
    }
}

fn truth(corrections: &HashMap<AccountId, i64>, version: &Version) -> u64 {
    version.seen().wrapping_add_signed(corrections.get(&version.account).copied().unwrap_or(0))
}

/// The accounts as they truly are just before one transaction.
struct Truth<'a> {
    place: Place,
    truths: &'a [(AccountId, u64)],
    profiles: ProfileVersions<'a>,
}

impl<'a> View<'a> for Truth<'a> {
    fn profile(&mut self, account: AccountId) -> Option<&'a Profile> {
        self.profiles.get(account, self.place)
    }

    fn balance(&mut self, account: AccountId) -> u64 {
        let found = self.truths.binary_search_by_key(&account, |&(account, _)| account);
        self.truths[found.expect("a first execution names all that a second can ask about")].1
    }
}

/// The accounts whose reads may not hold, and a few others: a filter of one hash, in 4 KB.
struct Doubted([u64; 512]);

impl Default for Doubted {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Doubted {
    #[inline]
    fn locate(account: AccountId) -> (usize, u64) {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let hash = account.0.wrapping_mul(GOLDEN_RATIO) >> 17;
        (hash as usize / 64, 1 << (hash % 64))
    }

    fn insert(&mut self, account: AccountId) {
        let (word, bit) = Self::locate(account);
        self.0[word] |= bit;
    }

    #[inline]
    fn may_contain(&self, account: AccountId) -> bool {
        let (word, bit) = Self::locate(account);
        self.0[word] & bit != 0
    }

    fn clear(&mut self) {
        self.0.fill(0);
    }
}
