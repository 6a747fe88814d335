//! The stages through which a hand-over takes a data folder, and the steps that each one allows.
//!
//! ```text
//!               sign, with a council
//!        +---------------------------> Candidate ---+     A candidate may sign more plans.
//!        |      sign, with none                     |
//!     Current -----------------------> Bound -------+
//!      ^  |  |                                      |
//!      |  |  +--------------------------------------+ the chain follows a hand-over
//!      |  |                                         v
//!      |  |                                    Unconverted     It may sign, as Current does.
//!      |  |                                         |
//!      |  |  apply, if that brings the base         v apply
//!      |  +-----------------------------------> Converting <---> Ahead
//!      |                                            |         the epochs file is lost,
//!      +--------------------------------------------+         or is put back
//!                  the conversion ends
//! ```
//!
//! A stage is read from the folder and the chain's latest epoch, and is never stored. So after a
//! crash there is nothing to reconcile, and the operator repeats the step that was cut short.
//!
//! [`Stage::after`] says only what the folder's past allows. Whether a plan deserves a signature is
//! for [`judge`](super::judge).
//!
//! Invariant: a folder that has signed becomes `Current` only through `Converting`. So its validator
//! never runs again in the epoch that it has agreed to end.

use tidewater_store::{Choice, Stopped};
use tidewater_types::Digest;

use crate::Refusal;

/// Where a folder stands, as seen from the chain's latest epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It is of that epoch, and has signed no plan. Its validator may run.
    Current,
    /// It has signed one plan or several to end the epoch, among which the council will pick.
    Candidate,
    /// It has signed this plan to end the epoch, and no council could pick between two.
    Bound(Digest),
    /// It is of an earlier epoch, has the first release's format, or has no log.
    Unconverted,
    /// Its conversion for this plan has begun, so its log may already be cut short.
    Converting(Digest),
    /// It is being converted for this plan, which the chain does not know to be enacted.
    Ahead(Digest),
}

/// What an operator asks of a folder.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// Describes it to a drafter.
    Report,
    /// Signs a plan that it has not signed before.
    Sign(Digest, Choice),
    /// Signs a plan for which it is sealed already, as after the signed copy was lost.
    SignAgain,
    /// Takes it into the latest epoch, which `plan` began.
    Apply {
        plan: Digest,
        /// Whether the folder lacks the plan's base, and would gain it.
        brings_base: bool,
    },
}

impl Stage {
    pub fn of(folder: &Stopped) -> Self {
        let is_converting = folder.was_keeping().is_some();
        match (folder.bound_to(), folder.has_ended_the_epoch()) {
            (Some(plan), true) if is_converting => Self::Ahead(plan),
            (Some(plan), true) => Self::Bound(plan),
            (Some(plan), false) => Self::Converting(plan),
            (None, true) => Self::Candidate,
            (None, false) if folder.needs_converting() => Self::Unconverted,
            (None, false) => Self::Current,
        }
    }

    /// The stage to which `step` leads, or why it is refused.
    pub fn after(self, step: Step) -> Result<Self, Refusal> {
        use Stage::{Ahead, Bound, Candidate, Converting, Current, Unconverted};
        match (self, step) {
            // The power failed during `apply`. A report would describe a log that is half cut.
            (Converting(plan) | Ahead(plan), Step::Report) => Err(Refusal::Sealed(plan)),
            (_, Step::Report | Step::SignAgain) => Ok(self),

            // Two drafters each gather signatures. With no council, only this refusal keeps both
            // from reaching a quorum, which would fork the chain.
            (Bound(plan) | Converting(plan) | Ahead(plan), Step::Sign(..)) => {
                Err(Refusal::Sealed(plan))
            }
            (Current | Candidate | Unconverted, Step::Sign(plan, choice)) => match choice {
                Choice::OnePlan => Ok(Bound(plan)),
                Choice::CouncilPicks => Ok(Candidate),
            },

            (Unconverted | Converting(_), Step::Apply { plan, .. }) => Ok(Converting(plan)),
            // It was converted before its operator had the plan's file, which leads to the base.
            (Current, Step::Apply { plan, brings_base: true }) => Ok(Converting(plan)),
            // An operator repeats an old `apply`. Converting again would drop the seal of the next
            // hand-over, and let the validator run in an epoch that it has signed away.
            (Current | Candidate | Bound(_) | Ahead(_), Step::Apply { .. }) => Ok(self),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLANS: [Digest; 2] = [Digest([1; 32]), Digest([2; 32])];

    /// Every stage that the operator's steps can reach from `start`, while the epoch stays.
    fn reachable(start: Stage) -> Vec<Stage> {
        let mut steps = vec![Step::Report, Step::SignAgain];
        for plan in PLANS {
            steps.extend([Choice::OnePlan, Choice::CouncilPicks].map(|it| Step::Sign(plan, it)));
            steps.extend([false, true].map(|brings_base| Step::Apply { plan, brings_base }));
        }
        let (mut reached, mut unexplored) = (Vec::new(), vec![start]);
        while let Some(stage) = unexplored.pop() {
            if !reached.contains(&stage) {
                reached.push(stage);
                unexplored.extend(steps.iter().filter_map(|&step| stage.after(step).ok()));
            }
        }
        reached
    }

    #[test]
    fn no_step_frees_a_folder_from_its_only_plan() {
        for stage in [Stage::Bound(PLANS[0]), Stage::Ahead(PLANS[0])] {
            assert_eq!(reachable(stage), [stage]);
            assert!(stage.after(Step::Sign(PLANS[1], Choice::CouncilPicks)).is_err());
        }
    }

    #[test]
    fn no_step_unseals_a_folder_before_its_epoch_has_ended() {
        let is_sealed = |stage: &Stage| matches!(stage, Stage::Candidate | Stage::Bound(_));
        assert!(reachable(Stage::Candidate).iter().all(is_sealed));
    }

    #[test]
    fn a_conversion_that_was_cut_short_can_only_be_finished() {
        let stage = Stage::Converting(PLANS[0]);
        assert!(reachable(stage).iter().all(|it| matches!(it, Stage::Converting(_))));
        assert!(stage.after(Step::Report).is_err());
    }
}
