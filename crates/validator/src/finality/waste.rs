//! Counts the transactions that were ordered only to be dropped, by who carried them.
//!
//! Nearly all are second copies of a batch. Only heights that were ordered here are counted, since
//! a height that comes from a peer does not name its carriers.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidewater_ledger::Gathering;
use tidewater_types::protocol::early::EARLY_HEIGHTS;
use tidewater_types::{Batch, BatchResult, Chain, Digest, Height, ValidatorId, ValidatorSet};

use super::Computed;
use crate::{Number, Status, weight_of};

/// Who carried a height's batches: in their order, each carrier with how many it brought.
pub(crate) type Carriers = Vec<(ValidatorId, usize)>;

/// What a height makes of a batch that it orders.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fate {
    Commits,
    /// It has this weight, and begins to wait for another.
    Waits(Digest, usize),
    /// It has so many transactions, and is a copy or is dropped.
    Wasted(usize),
}

/// A height's ordered batches, each with whether it was waiting already.
pub(super) struct Arrivals(Vec<(Batch, bool)>);

impl Arrivals {
    pub(super) fn new(ordered: &[Batch], before: &Gathering) -> Self {
        Self(ordered.iter().map(|batch| (batch.clone(), before.holds(batch))).collect())
    }

    pub(super) fn fates(self, results: &[BatchResult], after: &Gathering) -> Vec<Fate> {
        let committed: HashSet<_> = results.iter().map(|result| result.batch).collect();
        let mut seen = HashSet::new();
        let fate = |(batch, was_waiting): (Batch, bool)| {
            let is_first = !was_waiting && seen.insert(batch.digest());
            if is_first && committed.contains(&batch.digest()) {
                Fate::Commits
            } else if is_first && after.holds(&batch) {
                Fate::Waits(batch.digest(), weight_of(&batch))
            } else {
                Fate::Wasted(batch.count())
            }
        };
        self.0.into_iter().map(fate).collect()
    }
}

#[derive(Default)]
pub(super) struct Waste {
    /// Who carried each batch that has lately begun to wait, and when, and its weight.
    waiting: HashMap<Digest, (Number, Height, usize)>,
    committed: u64,
    dropped_by_carrier: BTreeMap<Number, u64>,
}

impl Waste {
    /// Takes one height. Gives those who carried what it orders or commits, and how much more
    /// weight it has run than it has ordered.
    pub(super) fn count(
        &mut self,
        carriers: &Carriers,
        fates: &[Fate],
        Computed { header, executed, .. }: &Computed,
        chain: &Chain,
    ) -> (ValidatorSet, isize) {
        self.committed += header.transactions;
        let (mut concerned, mut more) =
            (ValidatorSet::from_iter(carriers.iter().map(|it| it.0)), 0);
        for (carrier, _, weight) in
            executed.results.iter().filter_map(|it| self.waiting.remove(&it.batch))
        {
            concerned |= carrier.seat(chain).into_iter().collect();
            more += weight as isize;
        }
        self.waiting.retain(|_, (_, since, _)| header.height.since(*since) < EARLY_HEIGHTS);
        let each = carriers
            .iter()
            .flat_map(|&(seat, count)| std::iter::repeat_n(Number::of(seat, chain), count));
        for (&fate, carrier) in fates.iter().zip(each) {
            match fate {
                Fate::Commits => {}
                Fate::Waits(digest, weight) => {
                    self.waiting.insert(digest, (carrier, header.height, weight));
                    more -= weight as isize;
                }
                Fate::Wasted(count) => {
                    *self.dropped_by_carrier.entry(carrier).or_default() += count as u64;
                }
            }
        }
        (concerned, more)
    }

    pub(super) fn describe(&self, chain: &Chain, status: &mut Status) {
        status.transactions_committed = self.committed;
        let seated = chain.entries().map(|(number, _)| Number(number));
        let Number(last) =
            seated.chain(self.dropped_by_carrier.keys().copied()).max().unwrap_or_default();
        let dropped =
            |it| self.dropped_by_carrier.get(&Number(ValidatorId(it))).map_or(0, |it| *it);
        status.transactions_dropped = (0..=last.0).map(dropped).collect();
    }
}
