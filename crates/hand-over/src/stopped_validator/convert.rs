//! Taking a folder into the epoch that a hand-over has begun: which of its heights stay, and whether
//! its validator may sign there at once.
//!
//! Invariant: a height with payments is dropped only if the plan admits to that loss, or the
//! operator consents to it.

use std::sync::Arc;

use tidewater_store::{AtBase, Conversion, Replayed, Stopped};
use tidewater_types::{Digest, HandOver, Header, Height};

use super::StoppedValidator;
use super::place::{Kept, logged_and_left_out, shown_and_left_out};
use super::stage::{Stage, Step};
use crate::{Proposal, Refusal, Snapshot};

/// A validator syncs its log in every round, so it has served reads at about two heights that its
/// log lacks. This allows for a slow disk.
const UNLOGGED_HEIGHTS: u64 = 8;

/// What only the operator can allow [`StoppedValidator::apply`] to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consent {
    /// Go on although the folder holds payments that the plan does not admit to leaving out.
    pub give_up: bool,
    /// The validator has never run in the new epoch, from this disk or any other.
    pub never_ran: bool,
    /// The validator has had another folder in the new epoch, so this one cannot vouch for that.
    pub was_replaced: bool,
    /// If the folder is of a fork's other side, the last height that both sides share.
    pub shared_to: Option<Height>,
}

/// What [`StoppedValidator::apply`] did.
#[derive(Clone, Copy, Debug)]
pub struct Applied {
    /// Whether the folder has the base. If not, its validator fetches that from its peers.
    pub has_base: bool,
    /// Whether the validator starts as one that has forgotten what it signed.
    pub has_forgotten: bool,
    /// The highest certificate that it has given up, if any of those heights may have paid something.
    pub gave_up: Option<Height>,
}

impl StoppedValidator<'_> {
    /// Converts the folder for the latest epoch, unless that has been done. The chain has followed
    /// that epoch's hand-over, and `proposal` is its signed proposal, if that is at hand.
    ///
    /// A folder that was converted without the base takes it now, if `proposal` leads there.
    ///
    /// If that epoch may have forked, and no heights of a proposal reach down to the folder's own,
    /// `leads_to_base` is asked about its last. Without an answer the folder is refused.
    ///
    /// `before_changing` is called once nothing more can be refused. The caller keeps the hand-over
    /// there, since a converted folder cannot be opened without it. It is told whether the folder
    /// is about to become one that has forgotten what it signed.
    pub fn apply<E: From<Refusal>>(
        &self,
        proposal: Option<&Proposal>,
        consent: Consent,
        random: [u8; 32],
        mut leads_to_base: impl FnMut(&Header) -> Option<bool>,
        before_changing: impl FnOnce(bool) -> Result<(), E>,
    ) -> Result<Option<Applied>, E> {
        let folder = self.open()?;
        let (stage, plan) = (Stage::of(&folder), self.chain().epoch_id());
        let converts = |brings_base| {
            matches!(stage.after(Step::Apply { plan, brings_base }), Ok(Stage::Converting(_)))
        };
        let is_converted = stage == Stage::Current;
        let lacks_base = folder.highest().is_none_or(|it| it.height() < self.chain().base_height());
        let may_bring_base = is_converted && proposal.is_some() && lacks_base;
        if !converts(may_bring_base) {
            return before_changing(false).map(|()| None);
        }
        // A converted folder has been placed already, and its log says whether it has signed since.
        let ask = |last: &Header| if is_converted { Some(true) } else { leads_to_base(last) };
        let (mut conversion, applied) = self.prepare(&folder, proposal, consent, random, ask)?;
        if is_converted {
            conversion.is_unsigned = folder.has_never_signed();
        }
        before_changing(!conversion.is_unsigned && !matches!(stage, Stage::Converting(_)))?;
        if !converts(applied.has_base) {
            return Ok(None);
        }
        folder.convert(conversion).map_err(Refusal::from)?;
        let converted = self.open()?;
        debug_assert_eq!(Stage::of(&converted), Stage::Current);
        Ok(Some(Applied { has_forgotten: converted.has_forgotten(), ..applied }))
    }

    fn prepare(
        &self,
        folder: &Stopped,
        proposal: Option<&Proposal>,
        consent: Consent,
        random: [u8; 32],
        leads_to_base: impl FnMut(&Header) -> Option<bool>,
    ) -> Result<(Conversion, Applied), Refusal> {
        let (chain, hand_overs) = (self.chain(), self.chain().hand_overs());
        let latest = &hand_overs.last().expect("the chain has followed a hand-over").plan;
        // A validator may have slept through several. The lowest base decides which heights stay.
        let epoch = folder.epoch().unwrap_or(chain.epoch()).min(chain.epoch() - 1);
        let ending = chain.in_epoch(epoch).expect("every earlier epoch is known");
        let first = &chain.ending_of(epoch).expect("it is not the latest").plan;
        let signing = chain.in_epoch(chain.epoch() - 1).expect("every earlier epoch is known");
        let heights = &proposal.map(|it| it.certified_heights(&signing)).unwrap_or_default();

        let landmarks = &proposal.map(|it| it.vouched_landmarks(&signing)).unwrap_or_default();
        let kept = Kept { ending: &ending, plan: first, heights, landmarks };
        let state = proposal.and_then(|it| it.state.as_ref());
        let is_true = |it: &Snapshot| it.advance(&chain, heights).is_some();
        let has_state = kept.unplaced(folder).is_some() && state.is_some_and(is_true);
        let keeps =
            self.last_to_keep(folder, &kept, has_state, consent.shared_to, leads_to_base)?;
        let logged = logged_and_left_out(folder, &first.base, keeps);
        let shown = shown_and_left_out(folder, &first.base)?;
        let gave_up = if folder.has_present_witness()? { logged } else { logged.max(shown) };
        // A validator reports, is started again, and pays. The signers gave up what its report
        // showed, and not what it has paid since.
        let token = folder.token()?;
        let has_run_on = logged.is_some()
            && token.is_none()
            && !folder.is_sealed()
            && first.tokens.iter().any(|(of, _)| *of == self.options.validator);
        let plan_admits_it = first.gives_up && !has_run_on;
        // A conversion that was cut short had its consent when it began.
        let has_consent = consent.give_up || folder.was_keeping().is_some();
        if let Some(height) = gave_up
            && !plan_admits_it
            && !has_consent
        {
            return Err(Refusal::PaidAboveBase(height));
        }

        let (Replayed { execution, record, .. }, taken, _) =
            self.replay(folder, keeps, heights, state)?;
        let at_base = record.filter(|it| *it.header() == latest.base).map(|base| AtBase {
            state: execution.into_state(),
            heights: if taken.is_empty() { vec![base] } else { taken },
        });
        let passed = &hand_overs[epoch.0 as usize..];
        let is_unsigned = self.is_unsigned(folder, passed, consent, token);
        // The header at which it halted as forked is of another history than its own.
        let has_forked = folder.witness()?.is_some_and(|it| it.ours.is_some());
        let gave_up = if has_forked { logged } else { gave_up };
        let applied = Applied { has_base: at_base.is_some(), has_forgotten: !is_unsigned, gave_up };
        // After a loss reads go back in any case, and the wait could be as long as the fork was.
        let reads_from = folder.highest().filter(|_| logged.is_none());
        let reads_from = reads_from.map(|it| it.height() + UNLOGGED_HEIGHTS);
        Ok((Conversion { keeps, is_unsigned, reads_from, random, at_base }, applied))
    }

    /// Whether the validator is known never to have signed in the epoch that the last of `passed`
    /// began. If it is not, it starts as one that has forgotten, so that it cannot equivocate.
    fn is_unsigned(
        &self,
        folder: &Stopped,
        passed: &[Arc<HandOver>],
        consent: Consent,
        token: Option<Digest>,
    ) -> bool {
        let validator = self.options.validator;
        let latest = &passed.last().expect("the chain has followed a hand-over").plan;
        // It ran in the new epoch on another disk, and the old one has been put back.
        if consent.was_replaced && !consent.never_ran {
            return false;
        }
        // An image of a whole disk looks intact. It is an old one if it lacks the seal of the last
        // plan that its validator signed.
        let last_signed = passed.iter().rfind(|it| {
            let ended = self.options.chain.in_epoch(it.plan.epoch() - 1);
            let seat =
                ended.and_then(|it| it.seat_of(it.charter().validator_of(&self.options.key)?));
            it.validators.iter().any(|(signer, _)| Some(*signer) == seat)
        });
        if last_signed.is_some_and(|it| !folder.is_sealed_for(it.plan.digest())) {
            return false;
        }
        // A token ends when its validator starts, and no copy of the folder has it.
        if token.is_some_and(|token| latest.tokens.contains(&(validator, token))) {
            return true;
        }
        // A folder that took no part in the hand-over may be an image from any time before it.
        let took_part = folder.is_sealed_for(latest.digest()) || folder.was_awaiting_the_pick();
        let is_newcomer =
            passed.iter().all(|it| it.plan.charter.validator_of(&self.options.key).is_none());
        (took_part || is_newcomer || consent.never_ran) && !folder.has_forgotten()
    }
}
