//! The first step: deciding a run of transactions on the guess that nothing before them in the
//! window changes their outcomes.
//!
//! Balances are only read here, so runs need nothing from one another.

use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Balances, Cursor, Lookahead, Partitioning, Place};
use tidewater_types::state::Profile;
use tidewater_types::{AccountId, Outcome};

use crate::amendments::ProfileVersions;
use crate::versions::{Predicate, Version};

/// What one thread made of consecutive transactions. Aligned, so that no two share a cache line.
#[repr(align(128))]
pub(crate) struct Run {
    /// Its versions, by partition.
    pub lanes: Vec<Vec<Version>>,
    /// The versions that are reads, in the committed order.
    pub reads: Vec<Read>,
    /// Every outcome but `Ok`.
    pub outcomes: Vec<(Place, Outcome)>,
}

/// The way to one read.
#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub place: Place,
    pub account: AccountId,
    /// Where its version is, in the lane of the account's partition.
    pub slot: u32,
}

impl Run {
    pub fn new(partitions: usize) -> Self {
        let lanes = (0..partitions).map(|_| Vec::new()).collect();
        Self { lanes, reads: Vec::new(), outcomes: Vec::new() }
    }

    /// Forgets the last window, and decides `transactions`.
    pub fn speculate(
        &mut self,
        transactions: Cursor<'_>,
        balances: &Balances,
        profiles: ProfileVersions<'_>,
        partitioning: Partitioning,
    ) {
        self.lanes.iter_mut().for_each(Vec::clear);
        self.reads.clear();
        self.outcomes.clear();
        let mut lookahead = Lookahead::new(transactions.clone());
        let mut guess =
            Guess { run: self, place: Place::default(), balances, profiles, partitioning };
        for (place, signer, transaction) in transactions {
            lookahead.advance(|account| {
                balances.prefetch(account);
                profiles.latest.prefetch(account);
            });
            guess.place = place;
            let outcome = rules::decide(&mut guess, signer, transaction);
            rules::for_each_movement(transaction, &outcome, |account, delta| {
                guess.run.lanes[partitioning.of(account)].push(Version::write(account, delta));
            });
            if !matches!(outcome, Outcome::Ok) {
                guess.run.outcomes.push((place, outcome));
            }
        }
    }
}

/// The balances before the window, with every question about them recorded.
struct Guess<'a, 'run> {
    run: &'run mut Run,
    place: Place,
    balances: &'a Balances,
    profiles: ProfileVersions<'a>,
    partitioning: Partitioning,
}

impl Guess<'_, '_> {
    #[inline(always)]
    fn record(&mut self, account: AccountId, predicate: Predicate, operand: u64) {
        let lane = &mut self.run.lanes[self.partitioning.of(account)];
        self.run.reads.push(Read { place: self.place, account, slot: lane.len() as u32 });
        lane.push(Version::read(account, predicate, operand));
    }
}

impl<'a> View<'a> for Guess<'a, '_> {
    #[inline]
    fn profile(&mut self, account: AccountId) -> Option<&'a Profile> {
        self.profiles.get(account, self.place)
    }

    fn balance(&mut self, account: AccountId) -> u64 {
        let balance = self.balances.get(account);
        self.record(account, Predicate::Exactly, balance);
        balance
    }

    #[inline]
    fn holds(&mut self, account: AccountId, amount: u64) -> bool {
        let holds = self.balances.get(account) >= amount;
        self.record(account, if holds { Predicate::AtLeast } else { Predicate::Below }, amount);
        holds
    }

    /// The read cannot fail. It is there so that a second execution finds the funder's version.
    fn may_ask(&mut self, funder: AccountId) {
        self.record(funder, Predicate::Anything, 0);
    }
}
