//! The way on for signers who have split between plans, so that none has a quorum.
//!
//! Plans have a fixed rank. A signer leaves its plan only for a higher one, and only if so many have
//! signed higher ones that the rest are no quorum. Those never come down again.
//!
//! Invariants:
//! - A plan that anyone has left never has a quorum, unless some validator breaks that rule.
//! - Once all have signed something, a quorum may come to one plan.

use std::cmp::Reverse;

use tidewater_types::{Chain, Digest, HandOver, Plan, ValidatorSet};

use crate::{Proposal, Refusal};

/// Who has signed which of the plans that would end one epoch.
pub struct Split {
    chain: Chain,
    /// The highest first.
    plans: Vec<(Plan, ValidatorSet)>,
}

/// A plan that keeps more is higher, so that no signer is led to a loss.
fn rank(plan: &Plan) -> impl Ord + use<> {
    let Plan { base, gives_up, tokens, .. } = plan;
    (base.next_position(), *gives_up, base.height, tokens.len(), plan.digest())
}

impl Split {
    /// Of the latest epoch, with no copy yet.
    pub fn new(chain: &Chain) -> Self {
        Self { chain: chain.latest(), plans: Vec::new() }
    }

    /// Counts the true signatures of one copy.
    pub fn add(&mut self, copy: Proposal) -> Result<(), Refusal> {
        let HandOver { plan, validators, .. } = copy.sifted(&self.chain)?.hand_over;
        plan.check(&self.chain)?;
        let signers: ValidatorSet = validators.iter().map(|(seat, _)| *seat).collect();
        match self.plans.iter_mut().find(|(known, _)| *known == plan) {
            Some((_, known)) => *known |= signers,
            None => self.plans.push((plan, signers)),
        }
        self.plans.sort_by_cached_key(|(plan, _)| Reverse(rank(plan)));
        Ok(())
    }

    /// Refuses unless a signer of the plan `from` may sign `to` as well.
    pub(crate) fn allow(&self, from: Digest, to: Digest) -> Result<(), Refusal> {
        let (size, quorum) = (self.chain.committee().size(), self.chain.committee().quorum());
        if self.plans.is_empty() || self.plans.iter().any(|(_, signers)| signers.len() >= quorum) {
            return Err(Refusal::Sealed(from));
        }
        let own = self.plans.iter().position(|(plan, _)| plan.digest() == from);
        let own = own.ok_or(Refusal::StillOpen(from))?;
        let mut higher = ValidatorSet::EMPTY;
        for (plan, signers) in &self.plans[..own] {
            higher |= *signers - self.plans[own].1;
            if size - higher.len() < quorum {
                let way_on = plan.digest();
                return (way_on == to).then_some(()).ok_or(Refusal::OtherWayOn(way_on));
            }
        }
        Err(Refusal::StillOpen(from))
    }
}
