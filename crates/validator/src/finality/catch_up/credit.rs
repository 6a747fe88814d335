//! How quickly each peer may be asked for history.
//!
//! A peer drops a request that is over our share, and fines us for it. So this mirrors that share,
//! with room to spare. An archive also counts on what a peer lends, until a request is lost: others
//! may have borrowed that, and an earlier release lends nothing.

use std::time::Duration;

use tidewater_types::{Committee, ValidatorId};

use crate::Budget;
use crate::finality::MAX_REPLY_BYTES;
use crate::peers::Peers;

/// Half of the burst that a peer allows.
const REPLIES_AT_ONCE: usize = 2;
/// A refusal costs a few seconds, so the next try is this much later.
const BETWEEN_REFUSALS: Duration = Duration::from_secs(120);

pub(super) struct Credit {
    committee: Committee,
    is_archive: bool,
    /// For each peer, with when an archive that it has refused may count on a loan again.
    budgets: Vec<(Budget, Option<Duration>)>,
}

impl Credit {
    pub(super) fn new(committee: Committee, is_archive: bool) -> Self {
        let budget = match is_archive {
            true => Peers::hopeful_history_budget(committee, REPLIES_AT_ONCE),
            false => Peers::history_budget(committee, REPLIES_AT_ONCE),
        };
        Self { committee, is_archive, budgets: vec![(budget, None); committee.size()] }
    }

    pub(super) fn allows(&self, peer: ValidatorId, now: Duration) -> bool {
        self.budgets[peer.index()].0.allows(now)
    }

    pub(super) fn spend(&mut self, peer: ValidatorId, cost: usize, now: Duration) {
        let (budget, modest_until) = &mut self.budgets[peer.index()];
        if modest_until.take_if(|until| now >= *until).is_some() {
            *budget = Peers::hopeful_history_budget(self.committee, REPLIES_AT_ONCE);
        }
        budget.spend(cost, now);
    }

    /// A request to `peer` or its reply was lost. Our share there may be used up.
    pub(super) fn note_loss(&mut self, peer: ValidatorId, now: Duration) {
        let (budget, modest_until) = &mut self.budgets[peer.index()];
        if self.is_archive && modest_until.is_none() {
            *budget = Peers::history_budget(self.committee, REPLIES_AT_ONCE);
            budget.spend(2 * REPLIES_AT_ONCE * MAX_REPLY_BYTES, now);
            *modest_until = Some(now + BETWEEN_REFUSALS);
        }
    }
}
