//! Counters of a run's round times, duplicate batches, and each validator's work.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::Slot;
use tidewater_types::{Batch, Digest, HeightRecord, ValidatorId, ValidatorSet};
use tidewater_workload::Outage;

/// What one host has done.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    /// On the wire, with headers and copies.
    pub sent_bytes: u64,
    pub sent_messages: u64,
    pub signatures_checked: u64,
    /// Of the thread that orders.
    pub busy: Duration,
}

/// One honest validator's return.
pub(super) struct Return {
    pub validator: ValidatorId,
    pub outage: Outage,
    pub at: Duration,
    pub current_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Gauges {
    /// Every return from a crash, a pause or darkness.
    pub returns: Vec<Return>,
    /// When each vertex of an honest validator was signed, and how long after its last.
    pub rounds: Vec<(Duration, Duration)>,
    /// How long each validator that started again took to propose in its current round and serve reads.
    pub catch_ups: BTreeMap<ValidatorId, Duration>,
    /// Transactions, with each trade of a `net` as one.
    pub ordered: u64,
    pub committed: u64,
    /// When each height was first certified, and how many transactions it committed.
    pub heights: Vec<(Duration, u64)>,
    /// The size of all the batches that were ordered.
    pub ordered_bytes: u64,
    /// Those that an honest validator carried after another had.
    pub duplicated: u64,
    /// The traitors' vertices that honest validators have fetched from each other.
    pub cargo: HashMap<Slot, HashSet<Digest>>,
    /// Who has carried each batch, by the end of its signature.
    carriers: HashMap<[u8; 16], ValidatorSet>,
}

impl Gauges {
    /// An honest validator has sent these batches out as its own.
    pub(super) fn carried(&mut self, by: ValidatorId, batches: &[Bytes]) {
        for bytes in batches {
            let key = *bytes.last_chunk().expect("a batch ends with its signature");
            let carriers = self.carriers.entry(key).or_default();
            if carriers.insert(by) && carriers.len() > 1 {
                self.duplicated +=
                    Batch::parse(bytes.clone()).map_or(0, |it| it.item_count() as u64);
            }
        }
    }

    /// Takes a new height of the one log.
    pub(super) fn commit(&mut self, record: &HeightRecord, now: Duration) {
        let committed = record.results.iter().map(|it| it.outcomes.items().len() as u64).sum();
        self.heights.push((now, committed));
        self.ordered += record.batches.iter().map(|batch| batch.item_count() as u64).sum::<u64>();
        self.ordered_bytes += record.batches.iter().map(|it| it.bytes().len() as u64).sum::<u64>();
        self.committed += committed;
    }
}
