//! Filling a log's gaps downward, in an epoch that gave heights up.
//!
//! Such an epoch may have certified two histories, so a peer's certificate does not show that a
//! height is the chain's. Only the hand-over's base does, through each header's `previous`.
//!
//! Invariant: a height of such an epoch that comes from a peer is logged only if the base, or the
//! logged height after it, names it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{Chain, Height, HeightRecord};

use crate::index::Run;

/// So many of a gap's last heights are asked for at once. They come in any order.
const AT_ONCE: u64 = 256;
/// Beyond this, the lowest are dropped, and are asked for again later.
const MAX_WAITING_BYTES: usize = 32 << 20;

/// Heights that wait for the one after them.
#[derive(Default)]
pub(crate) struct Unanchored(BTreeMap<Height, (Arc<HeightRecord>, usize)>);

impl Unanchored {
    pub(crate) fn add(&mut self, record: Arc<HeightRecord>) {
        let bytes = record.batches.iter().map(|batch| batch.bytes().len()).sum();
        self.0.insert(record.height(), (record, bytes));
        while self.0.len() as u64 > AT_ONCE
            || self.0.values().map(|(_, bytes)| bytes).sum::<usize>() > MAX_WAITING_BYTES
        {
            self.0.pop_first();
        }
    }

    pub(crate) fn take(&mut self, height: Height) -> Option<Arc<HeightRecord>> {
        self.0.remove(&height).map(|(record, _)| record)
    }
}

/// The parts of the `gaps` that are worth asking for now, in the same order.
pub(crate) fn fillable(mut gaps: Vec<Run>, chain: &Chain) -> Vec<Run> {
    let mut first = 1;
    for hand_over in chain.endings() {
        let base = hand_over.plan.base.height.0;
        let around_the_epoch = |gap: Run| {
            let top = gap.last.min(base);
            [
                Run { last: gap.last.min(first - 1), ..gap },
                Run { first: gap.first.max(first).max(top.saturating_sub(AT_ONCE - 1)), last: top },
                Run { first: gap.first.max(base + 1), ..gap },
            ]
        };
        if hand_over.plan.gives_up {
            gaps = gaps.into_iter().flat_map(around_the_epoch).collect();
            gaps.retain(|gap| gap.first <= gap.last);
        }
        first = base + 1;
    }
    gaps
}
