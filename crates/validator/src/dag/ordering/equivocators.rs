//! Citing convicts, when a lost disk has left the rest no quorum without them.
//!
//! A validator that has forgotten signs only two rounds above the others, so beside `f` convicts
//! those need a convict's vertex to get there. The slow path would have to make it public, and
//! twins can split its echoes for good.
//!
//! Invariant: this happens only when more than `f` have failed. A convict has, and so has one that
//! says it has lost its disk, whether or not that is true. Even then our history holds no more of
//! the convicts than a peer's stock allows for.

use super::Ordering;
use crate::context::Context;
use crate::dag::bounded::Holdup;
use crate::dag::sync::twin_stock;

/// A stock has room for a share of each liar three times over, and so for this part of it in an
/// honest peer's history.
const PARTS_OF_A_STOCK: usize = 3;

impl Ordering {
    /// How much of the convicts' history, beyond what is public, the next proposal may rest on.
    pub(super) fn bytes_for_convicts(&self, cx: &Context) -> Option<usize> {
        let (committee, convicted) = (self.config.chain.committee(), cx.peers.convicted());
        let mut lost = self.challenges.lost_disks & cx.peers.connected();
        if self.rejoin.has_forgotten() {
            lost.insert(self.config.id);
        }
        let are_too_many = (convicted | lost).len() > committee.max_faulty();
        let is_stuck =
            matches!(self.proposer.pacemaker.as_ref()?.holdup(cx.now), Holdup::Stuck { .. });
        (is_stuck && are_too_many && !convicted.is_empty() && !lost.is_empty())
            .then(|| twin_stock(committee, &self.config.tuning) / PARTS_OF_A_STOCK)
    }
}
