//! Screening: the part of running in order that threads can share, since it reads no balance.
//!
//! A **plain** transfer is a `settle` that breaks no rule and moves no meter. If each debited
//! account holds enough, its outcome is `Ok` and its postings are all that moves. Any other transaction,
//! and a plain one that is short, runs by the full rules.

use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Cursor, Lookahead};
use tidewater_types::{AccountId, Outcome, Transaction};

use crate::amendments::{ProfileVersions, ProfilesAt};

/// For each of some consecutive transactions, whether it is plain. Aligned, so that no two share a
/// cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Screened(pub Vec<bool>);

impl Screened {
    /// Forgets the last window, and screens `transactions`.
    pub fn screen(&mut self, transactions: Cursor<'_>, profiles: ProfileVersions<'_>) {
        let mut lookahead = Lookahead::new(transactions.clone());
        self.0.clear();
        self.0.extend(transactions.map(|(place, signers, transaction)| {
            lookahead.advance(|account| profiles.latest.prefetch(account));
            let Transaction::Settle(postings) = transaction else { return false };
            let profiles = profiles.at(place);
            let outcome = rules::decide(&mut Rich(profiles), signers, transaction);
            let mut movements = 0;
            rules::for_each_movement(profiles, signers, transaction, &outcome, |_, _| {
                movements += 1;
            });
            matches!(outcome, Outcome::Ok) && movements == postings.len()
        }));
    }
}

/// A ledger in which every account holds enough.
struct Rich<'a>(ProfilesAt<'a>);

impl<'a> View<'a> for Rich<'a> {
    type Directory = ProfilesAt<'a>;

    #[inline]
    fn directory(&self) -> ProfilesAt<'a> {
        self.0
    }

    #[inline]
    fn balance(&mut self, _: AccountId) -> u64 {
        u64::MAX
    }
}
