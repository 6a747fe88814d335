//! A keeper that makes short pledges, and a pledgee that collects them, in time or too late.
//!
//! No debit has a deadline. Some are signed in time and chained to a batch that is sent later.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, RngExt};
use tidewater_types::state::{Pledge, Restriction};
use tidewater_types::{
    AccountId, AccountRange, AssetId, Batch, Digest, HeightRecord, Outcome, Timestamp, Transaction,
    VenueId,
};

use crate::venues::{ACCOUNTS, Venues};

const KEEPER: VenueId = VenueId(1);
const PLEDGEE: VenueId = VenueId(0);
/// Each is pledged once, and no other batch names it.
const COLLATERAL: std::ops::Range<u32> = ACCOUNTS..ACCOUNTS + 1024;

/// What the genesis needs after the awkward venues' accounts.
pub(super) fn accounts() -> AccountRange {
    let (count, asset) = (COLLATERAL.end, AssetId(0));
    AccountRange { count, asset, venue: KEEPER, balance: 1, mandates: None, funder: None }
}

#[derive(Default)]
pub(super) struct Pledges {
    made: u32,
    /// What the pledgee will send, and when.
    planned: Vec<(Timestamp, Step)>,
    /// For each debit, its pledge's end, and when the last batch that it needs was sent.
    debits: BTreeMap<Digest, (Timestamp, Timestamp)>,
}

enum Step {
    Debit(AccountId, Timestamp),
    /// The batch that a debit waits for.
    Release(Batch),
}

impl Pledges {
    /// The batches that both send at one tick, at the true time `clock`.
    pub(super) fn tick(
        &mut self,
        venues: &mut Venues,
        (clock, now): (Timestamp, Duration),
        rng: &mut impl Rng,
    ) -> Vec<Batch> {
        let mut batches = Vec::new();
        if let Some(account) = COLLATERAL.clone().nth(self.made as usize).map(AccountId) {
            self.made += 1;
            let until = clock + rng.random_range(0..4000);
            let to = Restriction::Pledged(Pledge::new(PLEDGEE, until));
            batches.push(venues.sign_apart(KEEPER, None, Transaction::Restrict { account, to }));
            self.planned.push((clock + rng.random_range(0..10_000), Step::Debit(account, until)));
        }
        for (_, step) in Vec::from_iter(self.planned.extract_if(.., |(at, _)| *at <= clock)) {
            batches.push(match step {
                Step::Release(first) => first,
                Step::Debit(from, until) => {
                    let (mut after, mut sent) = (None, clock);
                    if rng.random_ratio(1, 3) {
                        let first = venues.sign_apart(PLEDGEE, None, Transaction::Noop {});
                        after = Some(first.terms().first_nonce);
                        sent = clock + rng.random_range(0..8000);
                        self.planned.push((sent, Step::Release(first)));
                    }
                    let sweep = Transaction::Sweep { from, to: AccountId(0), keep: 0 };
                    let debit = venues.sign_apart(PLEDGEE, after, sweep);
                    self.debits.insert(debit.digest(), (until, sent));
                    debit
                }
            });
        }
        batches.iter().for_each(|batch| venues.follow(batch, now));
        batches
    }

    /// The batches that are still kept back, and that others wait for.
    pub(super) fn finish(
        &mut self,
        venues: &mut Venues,
        (clock, now): (Timestamp, Duration),
    ) -> Vec<Batch> {
        let kept = self.planned.drain(..).filter_map(|(_, step)| match step {
            Step::Release(first) => Some(first),
            Step::Debit(..) => None,
        });
        let kept = Vec::from_iter(kept);
        for (_, sent) in self.debits.values_mut() {
            *sent = (*sent).min(clock);
        }
        kept.iter().for_each(|batch| venues.follow(batch, now));
        kept
    }

    /// For each pledge that a height pays, its end and when the pledgee came.
    pub(super) fn paid_in(&self, record: &HeightRecord) -> Vec<(Timestamp, Timestamp)> {
        let paid = record.results.iter().filter(|result| {
            result.outcomes.get(0).is_some_and(|it| !matches!(it, Outcome::Failed(_)))
        });
        paid.filter_map(|result| self.debits.get(&result.batch)).copied().collect()
    }
}
