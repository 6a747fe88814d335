//! Every reason for which a validator refuses a plan. They all come before the seal.

use std::sync::Arc;

use tidewater_store::{Replayed, Stopped};
use tidewater_types::{CertifiedHeader, Height, Plan, ProofError};
use tidewater_validator::{Execution, UnloggedGraph, UnloggedHeight};

use super::StoppedValidator;
use super::place::{Kept, logged_and_left_out, shown_and_left_out};
use crate::ending::has_ended;
use crate::{FirstHand, Landmarks, Proposal, Refusal};

/// The highest heights with payments that a plan leaves out, as one folder sees them.
#[derive(Clone, Copy, Default)]
struct Loss {
    /// The folder holds those payments.
    held: Option<Height>,
    /// It only knows of them.
    known: Option<Height>,
}

impl StoppedValidator<'_> {
    /// Gives the folder, the highest height with payments that the plan gives up, and whether it
    /// judged on a ledger of its own.
    pub(super) fn judge(
        &self,
        proposal: &Proposal,
        discard_to: Option<Height>,
        reports: Option<&FirstHand>,
    ) -> Result<(Stopped, Option<Height>, bool), Refusal> {
        let (plan, validator, chain) = (proposal.plan(), self.options.validator, self.chain());
        let ending = proposal.check(&chain)?;
        plan.check(&chain)?;
        let folder = self.open_for_a_plan()?;
        let has_signed = folder.is_sealed_for(plan.digest());
        if let Some(only) = folder.bound_to().filter(|_| !has_signed) {
            return Err(Refusal::Sealed(only));
        } else if !has_signed {
            proposal.check_version()?;
        }
        // A plan of an earlier release retires nothing, and must be finished once it is signed.
        if plan.retires_below != plan.due_to_retire(&chain) && !has_signed {
            return Err(ProofError::BadHandOver("could give an account's number out again").into());
        }
        if plan.rebuilt != proposal.rebuilt_count() {
            return Err(ProofError::BadHandOver("makes fewer heights again than it says").into());
        }
        let heights = proposal.heights.followed_by(proposal.rebuilt.as_ref());
        let kept =
            Kept { ending: &ending, plan, heights: &heights, landmarks: &proposal.landmarks };
        let keeps = kept.last_in_common(&folder).unwrap_or(kept.before_any_fork());
        // Clients have been told that such a side's receipts are given up.
        let is_placed = folder.epoch() == Some(chain.epoch());
        let parts = folder.highest_up_to(plan.base.height).is_some_and(|it| it.height() > keeps);
        if plan.base.height < chain.base_height()
            && (chain.has_lost(&plan.base) || is_placed && parts)
        {
            return Err(Refusal::LostSide(plan.base.height));
        }
        let logged = logged_and_left_out(&folder, &plan.base, keeps);
        if plan.online.is_some() {
            // It is held to no report: it gives nothing up, unless the chain has forked as well.
            proposal.check_ending(&chain)?;
            return match logged.filter(|it| Some(*it) > discard_to && !has_signed) {
                Some(height) => Err(Refusal::NeedsConsent { validator, height }),
                None => Ok((folder, logged, true)),
            };
        }
        // The lost side of a fork has no say in how the kept side ends.
        if plan.gives_up && !parts && self.has_logged_an_ending(&folder)? {
            return Err(Refusal::Ending(validator));
        }
        let (at, is_own) = self.reach_base(&folder, keeps, proposal)?;
        let is_at_base = at.record.as_ref().is_some_and(|it| *it.header() == plan.base);
        let council = at.execution.council().filter(|_| is_at_base);
        proposal.check_orders(&chain, council.map(|it| &**it))?;

        let is_lacking = |it: &&Arc<CertifiedHeader>| {
            let own = folder.height(it.header.height).filter(|own| own.height() <= keeps);
            own.is_some_and(|own| *own.header() != it.header)
                && it.verify_unanchored(&chain).is_ok()
        };
        let lacking = proposal.receipts.iter().filter(is_lacking).map(|it| it.header.height).max();
        let shown = shown_and_left_out(&folder, &plan.base)?;
        let above = folder.highest().map(|it| it.height()).filter(|height| *height > keeps);
        let problem = self.undrained(&folder, &at)?;
        if !plan.gives_up {
            if let Some(height) = lacking {
                return Err(Refusal::Refuted(height));
            } else if let Some(height) = shown.max(above) {
                return Err(Refusal::WouldGiveUp { validator, height });
            } else if let Some(problem) = problem {
                return Err(Refusal::NotDrained { validator, problem });
            }
        }
        // Nothing but its own execution shows a signer that a rebuilt base is true, or that anyone
        // honest will have the base's state once the later ones are deleted.
        if !is_at_base {
            let height = at.record.map(|record| record.height()).unwrap_or_default();
            return Err(Refusal::Behind { validator, height });
        }
        self.check_token(&folder, plan, above)?;
        if !plan.gives_up
            && !has_signed
            && let Some(height) = self.made_and_left_out(&folder, &at, proposal)?
        {
            return Err(Refusal::WouldNumberAgain { validator, height });
        }

        let unlogged = match problem {
            Some(_) => self.unlogged_and_left_out(&folder, &at, proposal)?,
            None => Loss::default(),
        };
        // No folder can tell that it is stale, so every signer judges by the reports as well.
        let reports = reports.filter(|_| plan.gives_up && !has_signed);
        reports.iter().try_for_each(|it| it.check_not_ending(proposal))?;
        let reported =
            match reports.map_or_else(|| proposal.check_reports(&chain), |it| it.check(proposal)) {
                Err(_) if has_signed => None,
                reported => reported?,
            };
        // Clients have been told that all below the last hand-over's base is anchored.
        let anchored = ending.base().filter(|it| it.next_position() > plan.base.next_position());
        // No review could name the loss of an old receipt, so that too needs consent.
        let held = logged.max(unlogged.held).max(lacking).max(reported);
        let known = shown.max(unlogged.known).max(anchored.map(|base| base.height));
        // What no reporter holds is gone, whatever the plan. But an absent validator may hold it.
        let has_all =
            proposal.absent(&ending).is_empty() && reports.is_none_or(FirstHand::is_of_all);
        let avoidable = held.max(known.filter(|_| !has_all));
        if let Some(height) = avoidable.filter(|it| Some(*it) > discard_to && !has_signed) {
            return Err(Refusal::NeedsConsent { validator, height });
        }
        if let Some(reports) = reports {
            reports.check_suspensions(proposal, council.map(|it| &**it))?;
            reports.check_disputes(proposal, &side_of(&folder, plan)?)?;
            // Even a whole folder cannot show a fork, or a suspension, that only others hold.
            reports.count(validator)?;
        }
        Ok((folder, held.max(known), is_own))
    }

    /// Whether the validator may have signed a decree's hand-over while it ran.
    fn has_logged_an_ending(&self, folder: &Stopped) -> Result<bool, Refusal> {
        let chain = self.chain();
        if chain.charter().councillors.is_empty() || folder.epoch() != Some(chain.epoch()) {
            return Ok(false);
        }
        let (at, ..) = self.replay(folder, Height(u64::MAX), &Default::default(), None)?;
        Ok(has_ended(&at.execution, &chain))
    }

    /// Why the folder cannot vouch that nothing was paid above the height of `at`, if it cannot.
    pub(super) fn undrained(
        &self,
        folder: &Stopped,
        at: &Replayed<Execution>,
    ) -> Result<Option<String>, Refusal> {
        let chain = self.chain();
        if folder.epoch().is_some_and(|epoch| epoch < chain.epoch()) {
            return Ok(Some("it never reached the base of the last hand-over".into()));
        }
        // It may have signed that decree's online hand-over, of which this one would be a rival.
        if has_ended(&at.execution, &chain) {
            return Ok(Some("a decree has ended the epoch, and the next may have begun".into()));
        }
        if let Some(why) = folder.undrained(at)? {
            return Ok(Some(why.to_string()));
        }
        // A quorum may have no honest holder of a parcel. But it has an honest author of a
        // certificate for the last anchor, and that one's graph names every ordered parcel.
        let closing =
            UnloggedGraph::close(&chain, at.record.as_deref(), &[&self.remains(folder, at)?]);
        let lacking = closing.heights.into_iter().find(|it| it.batches.is_none());
        Ok(lacking.map(|it| format!("it lacks a parcel that height {} may have paid", it.height)))
    }

    /// The ledger at the base, or as near to it as this folder can come, and whether it is its own.
    fn reach_base(
        &self,
        folder: &Stopped,
        keeps: Height,
        proposal: &Proposal,
    ) -> Result<(Replayed<Execution>, bool), Refusal> {
        let last = proposal.heights.all().last().expect("the proposal has been checked");
        let keeps = keeps.min(last.height());
        let (mut at, _, is_own) =
            self.replay(folder, keeps, &proposal.heights, proposal.state.as_ref())?;
        if let Some(rebuilt) = &proposal.rebuilt
            && at.record.as_ref().is_some_and(|it| it.header() == last.header())
        {
            rebuilt.redo(&self.chain(), last, &mut at.execution)?;
            at.record = rebuilt.heights.all().last().cloned();
        }
        Ok((at, is_own))
    }

    /// Refuses a plan that was drafted from a report which no longer describes the folder.
    /// `above` is the folder's highest height, if the plan leaves that out.
    fn check_token(
        &self,
        folder: &Stopped,
        plan: &Plan,
        above: Option<Height>,
    ) -> Result<(), Refusal> {
        let validator = self.options.validator;
        let reported = plan.tokens.iter().find(|(of, _)| *of == validator).map(|(_, it)| *it);
        if reported.is_some() && reported == folder.token()? {
            return Ok(());
        } else if folder.has_forgotten() && !folder.is_sealed_for(plan.digest()) {
            return Err(Refusal::StaleToken);
        }
        reported.and(above).map_or(Ok(()), |height| Err(Refusal::Outrun { validator, height }))
    }

    /// The highest height that the plan lacks, and that was perhaps made, by this folder's graph.
    /// Any quorum has an honest validator whose graph gives every height that was.
    fn made_and_left_out(
        &self,
        folder: &Stopped,
        at: &Replayed<Execution>,
        proposal: &Proposal,
    ) -> Result<Option<Height>, Refusal> {
        let (chain, last) = (self.chain(), proposal.heights.all().last().map(|it| &**it));
        let (core, parcels) = folder.uncollected(at)?;
        let own = UnloggedGraph::new(&chain, last, &core, &parcels);
        let all = Vec::from_iter(proposal.rebuilt.iter().map(|it| &it.remains).chain([&own]));
        let [alone, together] =
            [&[&own], &all[..]].map(|it| UnloggedGraph::close(&chain, last, it).heights);
        // A height that more vertices order otherwise was never made.
        let alike =
            alone.iter().zip(&together).take_while(|(one, other)| one.resume == other.resume);
        Ok(proposal.left_out_of(&together[..alike.count()]).last().map(|it| it.height))
    }

    /// The payments that this folder's graph and the plan's together order, and the plan lacks.
    fn unlogged_and_left_out(
        &self,
        folder: &Stopped,
        at: &Replayed<Execution>,
        proposal: &Proposal,
    ) -> Result<Loss, Refusal> {
        let (chain, last) = (self.chain(), proposal.heights.all().last().map(|it| &**it));
        let (core, parcels) = folder.uncollected(at)?;
        let own = UnloggedGraph::new(&chain, last, &core, &parcels);
        let all = Vec::from_iter(proposal.rebuilt.iter().map(|it| &it.remains).chain([&own]));
        let ordered = UnloggedGraph::close(&chain, last, &all).heights;

        let left_out = proposal.left_out_of(&ordered);
        let whole = left_out.iter().take_while(|it| it.batches.is_some()).count();
        let highest =
            |of: &[UnloggedHeight]| of.iter().rfind(|it| it.may_pay()).map(|it| it.height);

        // A plan that begins just above this folder's log may leave the heights between in no log.
        let below = proposal.heights.all()[0].height() - 1;
        let skipped =
            folder.highest().filter(|logged| logged.height() < below).and_then(|logged| {
                let own = UnloggedGraph::new(&chain, Some(&logged), &core, &parcels);
                let between =
                    UnloggedGraph::close(&chain, Some(&logged), &[&own]).heights.into_iter();
                between
                    .take_while(|it| it.batches.is_some())
                    .map(|it| it.height)
                    .find(|at| *at == below)
            });
        Ok(Loss { held: highest(&left_out[..whole]).max(skipped), known: highest(left_out) })
    }
}

/// The certificates by which the folder's own report would show a fork or a loss.
fn side_of(folder: &Stopped, plan: &Plan) -> Result<Vec<Arc<CertifiedHeader>>, Refusal> {
    let highest = folder.highest().map(|it| it.certified.clone());
    let last = highest.as_ref().map(|it| it.header.height).unwrap_or_default();
    let landmarks = Landmarks::of(folder, last).filtered(|it| it.height <= plan.base.height);
    let shown = folder.witness()?.map(|it| it.shown);
    Ok(landmarks.all().iter().cloned().chain(highest).chain(shown).collect())
}
