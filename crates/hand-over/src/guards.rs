//! What a plan that gives heights up must say, so that nothing which it undoes can do harm later.
//!
//! Invariant: the drafter and each signer work that out here, each from the reports that it was sent.

use tidewater_types::{AccountId, Chain};

use crate::Proposal;
use crate::fork::Sides;
use crate::testimony::Heard;

/// The plan's fields of the same names.
pub(crate) struct Guards {
    pub disputes_from: Option<AccountId>,
    pub ends_read_keys: bool,
}

impl Guards {
    /// The caller may know otherwise that the plan `undoes` a payment.
    pub(crate) fn of(
        proposal: &Proposal,
        ending: &Chain,
        sides: &Sides,
        heard: &[Heard],
        undoes: bool,
    ) -> Self {
        let (kept, committee) =
            (proposal.heights.followed_by(proposal.rebuilt.as_ref()), ending.committee());
        let lacking = committee.size().saturating_sub(proposal.count_intact(ending, heard));
        let disputes_from = sides.disputed_from(ending, &kept);
        Self {
            disputes_from,
            ends_read_keys: undoes
                || disputes_from.is_some()
                || sides.headers().any(|it| kept.leave_out_payments_of(it))
                || lacking > committee.one_honest()
                || proposal.statements(ending).any(|it| it.is_cut_short)
                || proposal.plan().base.height < ending.base_height(),
        }
    }
}
