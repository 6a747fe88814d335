//! Finishing a change of epoch that running validators have begun, and cannot complete.
//!
//! A validator whose log has the last height of a decree's epoch may have signed that decree's
//! hand-over, which a liar could complete at any time. Any other plan would be its rival. So the
//! stopped validators sign that very hand-over, and restart the next epoch afterwards if need be.
//!
//! Invariants:
//! - A validator whose log has that height signs no other plan.
//! - One that is stopped signs this plan only at the council's call, and a councillor calls for it
//!   only as its one plan. So a validator that has signed both cannot have completed both.

use std::sync::Arc;

use tidewater_consensus::Orderer;
use tidewater_types::state::CouncilState;
use tidewater_types::{Chain, Decree, HeightRecord, Plan, ProofError};
use tidewater_validator::Execution;

use crate::{Proposal, Refusal};

/// The decree that has ended the epoch of `chain` in this state, if one has.
pub(crate) fn closing_decree<'a>(
    council: &'a CouncilState,
    chain: &Chain,
) -> Option<&'a Arc<Decree>> {
    council.closing_decree().filter(|_| council.hand_over == chain.epoch_id())
}

/// Whether a decree has ended the epoch of `chain` in this ledger.
pub(crate) fn has_ended(execution: &Execution, chain: &Chain) -> bool {
    execution.council().is_some_and(|council| closing_decree(council, chain).is_some())
}

/// The plan that running validators sign, if the epoch has ended at `last`, where the ledger stands.
pub(crate) fn plan_at(chain: &Chain, last: &HeightRecord, execution: &Execution) -> Option<Plan> {
    let decree = closing_decree(execution.council()?, chain)?.clone();
    let leaders = Orderer::resume(chain, &last.resume).ok()?.leaders_by_age().collect();
    Some(Plan::ending(chain, *last.header(), decree, leaders))
}

impl Proposal {
    /// Refuses an online plan unless it is the true one, and carries all that any validator needs to
    /// sign it, even with an empty folder. The council calls for it without a quorum's signatures,
    /// and cannot turn to another.
    pub(crate) fn check_ending(&self, ending: &Chain) -> Result<(), Refusal> {
        let last = self.heights.all().last().expect("the proposal has been checked");
        let execution = self.state.as_ref().and_then(|it| it.advance(ending, &self.heights));
        let due = execution.and_then(|execution| plan_at(ending, last, &execution));
        let problem = "does not show that its decree has ended the epoch so";
        let is_true = self.rebuilt.is_none() && due.as_ref() == Some(self.plan());
        Ok(is_true.then_some(()).ok_or(ProofError::BadHandOver(problem))?)
    }
}
