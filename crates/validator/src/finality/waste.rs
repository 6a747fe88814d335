//! Counts the transactions that were ordered only to be dropped, by who carried them.
//!
//! Nearly all are second copies of a batch. Only heights that were ordered here are counted, since
//! a height that comes from a peer does not name its carriers.

use tidewater_types::{Batch, BatchResult, Committee, ValidatorId};

use crate::Status;

/// Who carried a height's batches: in their order, each carrier with how many it brought.
pub(crate) type Carriers = Vec<(ValidatorId, usize)>;

pub(super) struct Waste {
    committed: u64,
    dropped_by_carrier: Vec<u64>,
}

impl Waste {
    pub(super) fn new(committee: Committee) -> Self {
        Self { committed: 0, dropped_by_carrier: vec![0; committee.size()] }
    }

    /// Goes on counting by seat, whoever sits there now.
    pub(super) fn resize(&mut self, committee: Committee) {
        self.dropped_by_carrier.resize(committee.size(), 0);
    }

    /// Takes one height. Its `results` are those of the `batches` that committed, in order.
    pub(super) fn count(
        &mut self,
        carriers: &Carriers,
        batches: &[Batch],
        results: &[BatchResult],
    ) {
        let each = carriers.iter().flat_map(|&(id, count)| std::iter::repeat_n(id, count));
        // Slices that waited make the list longer, and shift the blame within that height.
        let each = each.chain(carriers.last().into_iter().map(|(id, _)| *id).cycle());
        let mut results = results.iter().peekable();
        for (batch, carrier) in batches.iter().zip(each) {
            let count = match results.next_if(|result| result.batch == batch.digest()) {
                Some(_) => &mut self.committed,
                None => &mut self.dropped_by_carrier[carrier.index()],
            };
            *count += batch.count() as u64;
        }
    }

    pub(super) fn describe(&self, status: &mut Status) {
        status.transactions_committed = self.committed;
        status.transactions_dropped.clone_from(&self.dropped_by_carrier);
    }
}
