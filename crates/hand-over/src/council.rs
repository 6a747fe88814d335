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

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_types::{
    Chain, Claim, Decree, Digest, Domain, Epoch, Kind, Order, Plan, Pledgees, PublicKey, SecretKey,
    Signature, Suspension, VenueId,
};

use crate::offices::Office;
use crate::orders::state_in;
use crate::proposal::merge;
use crate::{Proposal, Refusal};

/// It keeps a call from ever passing for a signature on the plan.
const CALL: Domain = Domain::new("tidewater/hand-over-call");

/// What one councillor has signed on one chain. It must be saved before a signature is shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notes {
    /// The plan that it has picked, by the digest of the hand-over or the genesis before it.
    plans: BTreeMap<Digest, Digest>,
    /// The suspensions that it has signed, and has not agreed to lift since.
    suspensions: Vec<Suspended>,
    /// The last holder that it has agreed on for each office.
    #[serde(default)]
    appointments: Vec<Appointed>,
    /// The epoch and the serial of each decree that it has signed to change the charter.
    #[serde(default)]
    endings: BTreeSet<(Epoch, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Appointed {
    office: Office,
    holder: Option<VenueId>,
    epoch: Epoch,
    serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Suspended {
    order: Suspension,
    epoch: Epoch,
    serial: u64,
}

/// What a councillor has added to a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Approval {
    /// Its call. It must come back once a quorum of validators has signed.
    Call,
    /// All that is needed of it. It will approve no other plan for that epoch.
    Final,
}

impl Notes {
    /// Notes a decree of this `epoch` that the councillor signs.
    pub fn add_decree(&mut self, decree: &Decree, epoch: Epoch) {
        let serial = decree.serial;
        self.endings.extend(decree.changes_charter().then_some((epoch, serial)));
        for (office, holder) in decree.orders.iter().filter_map(Office::given_by) {
            self.appointments
                .retain(|it| it.office != office || (it.epoch, it.serial) >= (epoch, serial));
            self.appointments.push(Appointed { office, holder, epoch, serial });
        }
        for order in &decree.orders {
            let (&Order::Suspend(Suspension { venue, .. }) | &Order::Resume(venue)) = order else {
                continue;
            };
            // Which decree of a serial passes is unknown, so a suspension's rival does not replace it.
            let is_earlier = |it: &Suspended| (it.epoch, it.serial) < (epoch, serial);
            self.suspensions.retain(|it| it.order.venue != venue || !is_earlier(it));
            if let &Order::Suspend(order) = order {
                self.suspensions.push(Suspended { order, epoch, serial });
            }
        }
    }

    /// Forgets the decree with this serial, on the councillor's word that it never took effect, or
    /// that a later one which others signed has replaced it.
    pub fn waive(&mut self, serial: u64) {
        self.suspensions.retain(|it| it.serial != serial);
        self.appointments.retain(|it| it.serial != serial);
        self.endings.retain(|(_, it)| *it != serial);
    }

    /// Refuses a plan under which somebody could act whom a noted decree has stopped. The reports
    /// cannot show a decree whose height was lost with every disk that had it.
    fn check_decrees(&self, proposal: &Proposal, ending: &Chain) -> Result<(), Refusal> {
        let (plan, at_base) = (proposal.plan(), proposal.council_at_base());
        if !plan.gives_up {
            return Ok(());
        }
        // The base's serial shows nothing: a fork that nobody has reported uses serials again.
        let may_be_lost = |epoch: Epoch| epoch >= plan.base.epoch();
        if let Some(&(_, serial)) = self.endings.iter().find(|(epoch, _)| *epoch == ending.epoch())
        {
            return Err(Refusal::MayHaveBegun(serial));
        }
        let after = state_in(ending, at_base)?.after_hand_over(plan)?;
        for it in self.appointments.iter().filter(|it| may_be_lost(it.epoch)) {
            let former = it.office.holder_in(&after).filter(|venue| Some(*venue) != it.holder);
            if at_base.is_none() || former.is_some_and(|venue| after.has_working_key(venue)) {
                return Err(Refusal::RestoresOffice {
                    venue: at_base.and(former),
                    serial: it.serial,
                });
            }
        }
        let is_kept =
            |&Suspended { order: Suspension { venue, pledgees }, epoch, .. }: &Suspended| {
                let key = plan.charter.venues.get(venue.index()).map(|it| &it.key);
                let has_new_key =
                    ending.in_epoch(epoch).is_some_and(|it| it.venue_key(venue) != key);
                after.suspended.contains(venue)
                    && (has_new_key || after.suspended_keys.contains(venue))
                    && (pledgees == Pledgees::Keep || !after.honours_pledges.contains(venue))
            };
        // One of an earlier epoch may have passed only after the base, unless that is proved to have ended it.
        let was_waiting = |it: &Suspended| match at_base {
            Some(base) => base.could_suspend(it.order.venue, it.epoch, it.serial),
            None => ending.charter().rules().keeps_signed_suspensions(),
        };
        let mut lost =
            self.suspensions.iter().filter(|it| may_be_lost(it.epoch) || was_waiting(it));
        match lost.find(|it| !is_kept(it)) {
            Some(&Suspended { order, serial, .. }) => {
                Err(Refusal::DropsSuspension { venue: order.venue, serial })
            }
            None => Ok(()),
        }
    }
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
