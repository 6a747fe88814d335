//! The council picks the plan.
//!
//! Validators may sign any number of plans, so they cannot split, and a liar gains nothing by
//! signing two. A councillor is asked twice. Its **call** says that the council is there and wants
//! the plan, so that no folder is sealed in vain, and binds it to nothing. Its signature comes last.
//!
//! Invariants:
//! - A councillor signs one plan for each epoch, and any two majorities share a councillor. So at
//!   most one plan verifies, however many validators lie.
//! - It signs only a plan that lacks nothing but the council's signatures. So its one choice is
//!   never spent on a plan that cannot be finished.

use serde::Serialize;
use tidewater_types::{Chain, Claim, Digest, Domain, Kind, Plan, PublicKey, SecretKey, Signature};

use crate::proposal::merge;
use crate::{Notes, Proposal, Refusal};

/// It keeps a call from ever passing for a signature on the plan.
const CALL: Domain = Domain::new("tidewater/hand-over-call");

/// What a councillor has added to a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Approval {
    /// Its call. It must come back once a quorum of validators has signed.
    Call,
    /// All that is needed of it. It will approve no other plan for that epoch.
    Final,
}

impl Proposal {
    /// Adds a councillor's call, or its signature if the validators have done their part. Gives that
    /// councillor's number. The caller saves its `notes`, and only then the proposal.
    pub fn approve(
        &mut self,
        chain: &Chain,
        key: &SecretKey,
        notes: &mut Notes,
    ) -> Result<(u8, Approval), Refusal> {
        *self = self.clone().sifted(chain)?;
        let (ending, plan) = (self.check(chain)?, self.plan().clone());
        let number =
            ending.charter().councillor_of(&key.public()).ok_or(Refusal::NotACouncillor)?;
        match notes.plans.get(&plan.previous) {
            Some(&picked) if picked != plan.digest() => return Err(Refusal::Picked(picked)),
            Some(_) => {}
            None => {
                self.check_version()?;
                // Its notes may be lost, and its epochs file show that this epoch has ended.
                plan.check(&chain.latest())?;
                self.check_terms(&ending)?;
                notes.check_decrees(self, &ending)?;
            }
        }
        let call = key.sign(Kind::HandOver, &ending, call_for(&plan));
        merge(&mut self.calls, &[(number, call)]);
        if plan.online.is_none() {
            if self.count_validators(&ending).is_err() {
                return Ok((number, Approval::Call));
            }
            merge(&mut self.hand_over.councillors, &[(number, plan.sign(chain, key))]);
        }
        notes.plans.insert(plan.previous, plan.digest());
        Ok((number, Approval::Final))
    }

    /// Refuses a plan that enough of the council has not called for.
    pub fn count_calls(&self, ending: &Chain) -> Result<(), Refusal> {
        let mut calls = self.calls.clone();
        sift(&mut calls, ending, call_for(self.plan()));
        let (found, needed) = (calls.len(), ending.charter().threshold.into());
        if found < needed { Err(Refusal::NotCalled { found, needed }) } else { Ok(()) }
    }
}

/// What a councillor signs to call for `plan`.
pub(crate) fn call_for(plan: &Plan) -> Digest {
    CALL.hash_value(&plan.digest())
}

/// Leaves the councillors' true signatures on `digest`, one for each.
pub(crate) fn sift(signatures: &mut Vec<(u8, Signature)>, ending: &Chain, digest: Digest) {
    let council = &ending.charter().councillors;
    let is_true = |key: &PublicKey, signature: &Signature| {
        Claim::new(Kind::HandOver, ending, digest, key, signature).holds()
    };
    signatures.retain(|(at, signature)| {
        council.get(usize::from(*at)).is_some_and(|member| is_true(&member.key, signature))
    });
    merge(signatures, &[]);
}
