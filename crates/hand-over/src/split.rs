//! The way on for signers who have split between plans, so that none has a quorum.
//!
//! Plans have a fixed rank. A signer leaves its plan only for a higher one, and only if so many have
//! signed higher ones that the rest are no quorum. Those never come down again.
//!
//! Invariants:
//! - A plan that anyone has left never has a quorum, unless some validator breaks that rule.
//! - Once all have signed something, a quorum may come to one plan.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_types::{Chain, Digest, HandOver, Plan, ValidatorSet};

use crate::{Proposal, Refusal};

/// Who has signed which of the plans that would end one epoch.
pub struct Split {
    chain: Chain,
    /// The highest first.
    plans: Vec<(Plan, ValidatorSet)>,
    /// Each councillor, with each plan that it has signed.
    approvals: BTreeSet<(Digest, u8)>,
}

/// A plan that keeps more is higher, so that no signer is led to a loss.
fn rank(plan: &Plan) -> impl Ord + use<> {
    let Plan { base, gives_up, tokens, .. } = plan;
    let guards = plan.suspends.iter().chain(plan.suspends_accounts.iter()).count();
    (base.next_position(), *gives_up, base.height, guards, tokens.len(), plan.digest())
}

impl Split {
    /// Of the latest epoch, with no copy yet.
    pub fn new(chain: &Chain) -> Self {
        Self { chain: chain.latest(), plans: Vec::new(), approvals: BTreeSet::new() }
    }

    /// Counts the true signatures of one copy.
    pub fn add(&mut self, copy: Proposal) -> Result<(), Refusal> {
        let HandOver { plan, validators, councillors } = copy.sifted(&self.chain)?.hand_over;
        plan.check(&self.chain)?;
        self.approvals.extend(councillors.iter().map(|(at, _)| (plan.digest(), *at)));
        let signers: ValidatorSet = validators.iter().map(|(seat, _)| *seat).collect();
        match self.plans.iter_mut().find(|(known, _)| *known == plan) {
            Some((_, known)) => *known |= signers,
            None => self.plans.push((plan, signers)),
        }
        self.plans.sort_by_cached_key(|(plan, _)| Reverse(rank(plan)));
        Ok(())
    }

    /// The validators that have signed `plan`, or another that keeps no more payments than it.
    pub(crate) fn content_with(&self, plan: &Plan) -> ValidatorSet {
        let end = plan.base.next_position();
        let lesser = self.plans.iter().filter(|(it, _)| it.base.next_position() <= end);
        let seats = lesser.fold(ValidatorSet::EMPTY, |all, (_, seats)| all | *seats);
        let has_signed = |id: &_| self.chain.seat_of(*id).is_some_and(|it| seats.contains(it));
        self.chain.charter().validator_set().iter().filter(has_signed).collect()
    }

    /// The other plans that have no quorum. One that has may have been run.
    pub(crate) fn others_than(&self, kept: Digest) -> impl Iterator<Item = Digest> {
        let failed =
            self.plans.iter().filter(|(_, signers)| !self.chain.committee().is_quorum(*signers));
        failed.map(|(plan, _)| plan.digest()).filter(move |it| *it != kept)
    }

    /// Nobody comes down again, so nobody moves to a plan that the council may yet refuse.
    fn count_approvals(&self, plan: Digest) -> Result<(), Refusal> {
        let found = self.approvals.iter().filter(|(of, _)| *of == plan).count();
        let (what, needed) = ("councillors' signatures", self.chain.charter().threshold.into());
        (found >= needed).then_some(()).ok_or(Refusal::TooFew { what, found, needed })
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
                return if way_on == to {
                    self.count_approvals(to)
                } else {
                    Err(Refusal::OtherWayOn(way_on))
                };
            }
        }
        Err(Refusal::StillOpen(from))
    }
}
