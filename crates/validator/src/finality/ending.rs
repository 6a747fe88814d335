//! Finality at the end of an epoch, and across it.
//!
//! Execution may have been given heights beyond the last. It skips those, and gives their batches
//! back. It may also be short of the last, and the rest then come from peers.

use std::sync::Arc;

use tidewater_types::{Batch, CertifiedHeader, Header, Height, Verified};

use super::{CatchUp, Doubts, Finality, Task};
use crate::Config;
use crate::context::Context;

impl Finality {
    /// The last certified header.
    pub(crate) fn tip(&self) -> Option<&Header> {
        self.certifier.tip()
    }

    /// The highest certificate that is known here.
    pub(crate) fn highest(&self) -> Option<Arc<CertifiedHeader>> {
        self.witnesses.highest()
    }

    /// The ledger has ended the epoch at this height.
    pub(crate) fn end_at(&mut self, last: Height) {
        (self.last, self.handed_over) = (Some(last), last);
    }

    /// Says whether the epoch's last height is certified and synced, and else hastens that.
    pub(crate) fn sync_last_height(&mut self, cx: &mut Context) -> bool {
        if self.last == Some(self.height()) {
            self.logged.sync(&mut cx.outbox);
        }
        self.last == Some(self.logged.synced_height())
    }

    /// Goes on in the later epoch of `config`.
    pub(crate) fn enter(&mut self, config: &Config, is_seated: bool, cx: &mut Context) {
        let ended = std::mem::replace(&mut self.config, config.clone()).chain;
        let last = ended.end_of(ended.epoch()).expect("a later epoch is known").height;
        // Execution skips what it was given beyond the last height, so the new epoch uses those
        // numbers again.
        self.handed_over = self.handed_over.min(last).max(self.height());
        self.last = None;
        self.carriers.clear();
        // A validator without a seat may be arbitrarily far behind, so its reads could go
        // backwards.
        self.serves_reads &= is_seated;
        self.reads_from = self.reads_from.filter(|_| is_seated);
        self.certifier.enter(config.clone());
        self.logged.enter(config.chain.protocol());
        self.witnesses.enter(config, cx);
        self.doubts = Doubts::new(self.height());
        self.catch_up = CatchUp::new(config);
        self.certified_at = cx.now;
        // The download went with the old `catch_up`, but execution may still report on its pieces.
        self.entering += 1;
        cx.outbox.execute(Task::Abandon);
        cx.outbox.execute(Task::Enter { chain: config.chain.clone(), is_seated });
    }

    /// Those of the batches of a skipped height that this validator carried.
    pub(super) fn carried_here(&mut self, batches: Vec<Batch>) -> Vec<Verified<Batch>> {
        // Execution reports in order, so the skipped height is the lowest beyond the last.
        let skipped = self.last.and_then(|last| self.carriers.range(last + 1..).next());
        let skipped = skipped.map(|(height, _)| *height);
        let carriers = skipped.and_then(|height| self.carriers.remove(&height)).unwrap_or_default();
        let each = carriers.into_iter().flat_map(|(seat, count)| std::iter::repeat_n(seat, count));
        let ours = batches.into_iter().zip(each).filter(|(_, seat)| *seat == self.config.id);
        ours.map(|(batch, _)| Verified::vouch(batch)).collect()
    }
}
