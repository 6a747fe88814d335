//! Every reason for which a validator refuses a plan. They all come before the seal.
//!
//! What is asked of a plan depends on its [`Kind`]:
//!
//! | Kind | It claims | The signer checks |
//! | --- | --- | --- |
//! | `Decreed` | A decree has ended the epoch at the base. | That decree, and its own log |
//! | `Lossless` | Nothing was paid above the base. | Its log, its witness and its graph |
//! | `GivingUp` | It keeps all that can be kept. | Those, and every validator's report |
//!
//! Invariant: a first signature undoes no payment that could be kept, above the height that the
//! operator has named.

use std::sync::Arc;

use tidewater_store::{Choice, Replayed, Stopped};
use tidewater_types::state::CouncilState;
use tidewater_types::{CertifiedHeader, Chain, Header, Height, Plan, ProofError};
use tidewater_validator::{Execution, UnloggedGraph, UnloggedHeight};

use super::StoppedValidator;
use super::place::{Kept, logged_and_left_out, shown_and_left_out};
use super::stage::{Stage, Step};
use crate::ending::has_ended;
use crate::{FirstHand, Landmarks, Proposal, Refusal, Room};

/// A folder that may be sealed for a plan.
pub(super) struct Verdict {
    pub folder: Stopped,
    /// What keeps a second plan from ending the epoch.
    pub choice: Choice,
    /// The stage to which the seal takes it.
    pub sealed: Stage,
    /// The highest height with payments that the plan gives up.
    pub gives_up: Option<Height>,
    /// False if the signer had to start from the plan's state.
    pub is_own_ledger: bool,
}

/// What a plan claims.
enum Kind {
    /// It finishes a change of epoch that the running validators began.
    Decreed,
    /// It keeps every payment.
    Lossless,
    /// It admits that payments may be lost.
    GivingUp,
}

impl Kind {
    fn of(plan: &Plan) -> Self {
        match plan.online {
            Some(_) => Self::Decreed,
            None if plan.gives_up => Self::GivingUp,
            None => Self::Lossless,
        }
    }
}

/// A plan, and the place of one folder's history in it.
struct Case<'a> {
    folder: &'a Stopped,
    proposal: &'a Proposal,
    /// The chain in the epoch that the plan ends.
    ending: &'a Chain,
    /// The folder is sealed for the plan already, so a refusal could only strand it. What its
    /// operator decided then is not asked again.
    has_signed: bool,
    /// The operator consents to undoing payments up to here.
    discard_to: Option<Height>,
    /// The last of the folder's heights that the plan keeps.
    keeps: Height,
    /// Whether the folder's history parts from the plan's at or below the base.
    is_of_other_side: bool,
    /// The folder's highest height, if the plan leaves that out.
    above: Option<Height>,
    /// The same, if anything was paid in the heights that are left out.
    logged: Option<Height>,
}

/// What a folder shows once it has executed as far towards the base as it can.
struct Survey {
    at: Replayed<Execution>,
    is_own_ledger: bool,
    is_at_base: bool,
    /// The highest of the plan's receipts that the folder's log contradicts.
    refuted: Option<Height>,
    /// The height of the folder's witness, if the plan leaves that out.
    shown: Option<Height>,
    /// Why the folder cannot vouch that nothing more was paid.
    undrained: Option<String>,
}

impl Survey {
    fn council(&self) -> Option<&CouncilState> {
        self.at.execution.council().map(|it| &**it)
    }
}

/// The highest heights with payments that a plan leaves out, as one signer sees them.
#[derive(Clone, Copy, Default)]
struct Loss {
    /// Its folder or a report holds those payments.
    held: Option<Height>,
    /// It only knows of them.
    known: Option<Height>,
}

impl Loss {
    /// The highest that another plan might keep. What no reporter holds is gone, whatever the plan,
    /// unless a validator that was not heard holds it.
    fn avoidable(self, are_all_heard: bool) -> Option<Height> {
        if are_all_heard { self.held } else { self.highest() }
    }

    fn highest(self) -> Option<Height> {
        self.held.max(self.known)
    }
}

impl Case<'_> {
    /// Whether the folder keeps another header of that height.
    fn refutes(&self, header: &Header) -> bool {
        let own = self.folder.height(header.height).filter(|own| own.height() <= self.keeps);
        own.is_some_and(|own| own.header() != header)
    }

    /// The last hand-over's base, if the plan goes back behind its payments. Clients have been told
    /// that all below it is anchored.
    fn anchored_and_left_out(&self) -> Option<Height> {
        let kept = self.proposal.plan().base.next_position();
        self.ending.base().filter(|it| it.next_position() > kept).map(|it| it.height)
    }

    /// A validator that has left since the base is on no list of reporters, and may hold more.
    fn have_all_reported(&self) -> bool {
        self.proposal.absent(self.ending).is_empty()
            && !self.ending.has_retired_keys(self.proposal.plan().base.epoch())
    }
}

impl StoppedValidator<'_> {
    /// Refuses a plan, or says how to seal the folder for it.
    pub(super) fn judge(
        &self,
        proposal: &Proposal,
        discard_to: Option<Height>,
        reports: Option<&FirstHand>,
    ) -> Result<Verdict, Refusal> {
        let (plan, chain) = (proposal.plan(), self.chain());
        let ending = proposal.check(&chain)?;
        plan.check(&chain)?;
        let folder = self.open_for_a_plan()?;

        let has_council = !chain.charter().councillors.is_empty();
        let choice = if has_council { Choice::CouncilPicks } else { Choice::OnePlan };
        let has_signed = folder.is_sealed_for(plan.digest());
        let step = if has_signed { Step::SignAgain } else { Step::Sign(plan.digest(), choice) };
        let sealed = Stage::of(&folder).after(step)?;
        // A plan of an earlier release retires nothing, and must be finished once it is signed.
        if !has_signed {
            proposal.check_version()?;
            if plan.retires_below != plan.due_to_retire(&chain) {
                let problem = "could give an account's number out again";
                return Err(ProofError::BadHandOver(problem).into());
            }
        }
        if plan.rebuilt != proposal.rebuilt_count() {
            return Err(ProofError::BadHandOver("makes fewer heights again than it says").into());
        }

        let heights = proposal.heights.followed_by(proposal.rebuilt.as_ref());
        let kept =
            Kept { ending: &ending, plan, heights: &heights, landmarks: &proposal.landmarks };
        let keeps = kept.last_in_common(&folder).unwrap_or(kept.before_any_fork());
        let last_to_base = folder.highest_up_to(plan.base.height);
        let case = Case {
            folder: &folder,
            proposal,
            ending: &ending,
            has_signed,
            discard_to,
            keeps,
            is_of_other_side: last_to_base.is_some_and(|it| it.height() > keeps),
            above: folder.highest().map(|it| it.height()).filter(|height| *height > keeps),
            logged: logged_and_left_out(&folder, &plan.base, keeps),
        };
        self.refuse_lost_side(&case)?;
        let (loss, is_own_ledger) = match Kind::of(plan) {
            Kind::Decreed => (self.judge_decreed(&case)?, true),
            Kind::Lossless => self.judge_lossless(&case)?,
            Kind::GivingUp => self.judge_giving_up(&case, reports)?,
        };
        assert!(has_signed || loss.held <= discard_to, "no held payment is undone without consent");
        Ok(Verdict { folder, choice, sealed, gives_up: loss.highest(), is_own_ledger })
    }

    /// The chain forked, a hand-over kept one side, and this plan goes back to the other. Clients
    /// have been told that the receipts of that side are given up, and may have paid again.
    fn refuse_lost_side(&self, case: &Case) -> Result<(), Refusal> {
        let (chain, base) = (self.chain(), &case.proposal.plan().base);
        // A folder that has been converted for the latest epoch is of the kept side.
        let is_placed = case.folder.epoch() == Some(chain.epoch());
        let is_lost = || chain.has_lost(base) || (is_placed && case.is_of_other_side);
        if base.height < chain.base_height() && is_lost() {
            return Err(Refusal::LostSide(base.height));
        }
        Ok(())
    }

    /// The plan is held to no report: it gives nothing up, unless the chain has forked as well.
    fn judge_decreed(&self, case: &Case) -> Result<Loss, Refusal> {
        case.proposal.check_ending(&self.chain())?;
        self.require_consent(case, case.logged)?;
        Ok(Loss { held: case.logged, known: None })
    }

    /// Any sign of a payment above the base refutes the plan, and no consent overrides that.
    /// Also gives [`Verdict::is_own_ledger`].
    fn judge_lossless(&self, case: &Case) -> Result<(Loss, bool), Refusal> {
        let (validator, survey) = (self.options.validator, self.survey(case)?);
        // Every folder is an old image, and only a venue's receipt shows it.
        if let Some(height) = survey.refuted {
            return Err(Refusal::Refuted(height));
        }
        // The drafter has left this validator's report out, or has used an earlier one.
        if let Some(height) = survey.shown.max(case.above) {
            return Err(Refusal::WouldGiveUp { validator, height });
        }
        // The validators were stopped under load, and had answered for heights that no log holds.
        if let Some(problem) = survey.undrained.clone() {
            return Err(Refusal::NotDrained { validator, problem });
        }
        self.require_base(case, &survey)?;
        // Even an empty height may have been certified, and its number must not mean two headers.
        if !case.has_signed
            && let Some(height) = self.made_and_left_out(case.folder, &survey.at, case.proposal)?
        {
            return Err(Refusal::WouldNumberAgain { validator, height });
        }
        if !case.has_signed {
            case.proposal.count_reports(case.ending)?;
            case.proposal.check_names_pending(case.ending, survey.council())?;
            Room::check_named(survey.at.execution.state(), case.ending, &case.proposal.rooms)?;
        }
        let loss = Loss { held: case.logged, known: case.anchored_and_left_out() };
        self.require_consent(case, loss.avoidable(case.have_all_reported()))?;
        Ok((loss, survey.is_own_ledger))
    }

    /// The plan may lose payments, but none that a better plan could keep, unless the operator
    /// consents. Also gives [`Verdict::is_own_ledger`].
    fn judge_giving_up(
        &self,
        case: &Case,
        reports: Option<&FirstHand>,
    ) -> Result<(Loss, bool), Refusal> {
        let (&Case { folder, proposal, .. }, validator) = (case, self.options.validator);
        // A quorum may have signed a decree's hand-over before it stopped, and this would be its
        // rival. But the lost side of a fork has no say in how the kept side ends.
        if !case.is_of_other_side && self.has_logged_an_ending(folder)? {
            return Err(Refusal::Ending(validator));
        }
        let survey = self.survey(case)?;
        self.require_base(case, &survey)?;
        let unlogged = match survey.undrained {
            Some(_) => self.unlogged_and_left_out(folder, &survey.at, proposal)?,
            None => Loss::default(),
        };

        // An old image looks whole, so every signer judges by the others' reports as well.
        let reports = reports.filter(|_| !case.has_signed);
        let reported = match reports {
            Some(reports) => {
                reports.check_not_ending(proposal)?;
                reports.check(proposal)?
            }
            None if case.has_signed => proposal.check_reports(&self.chain()).unwrap_or_default(),
            None => proposal.check_reports(&self.chain())?,
        };
        let loss = Loss {
            // No review could name the loss of an old receipt, so a refuted one needs consent too.
            held: case.logged.max(unlogged.held).max(survey.refuted).max(reported),
            known: survey.shown.max(unlogged.known).max(case.anchored_and_left_out()),
        };
        let are_all_heard = case.have_all_reported() && reports.is_none_or(FirstHand::is_of_all);
        self.require_consent(case, loss.avoidable(are_all_heard))?;

        // Even a whole folder cannot show a fork, or a suspension, that only others hold.
        if let Some(reports) = reports {
            reports.check_suspensions(proposal, survey.council(), |it| case.refutes(it))?;
            proposal.check_names_pending(case.ending, survey.council())?;
            reports.check_disputes(proposal, &side_of(folder, proposal.plan())?)?;
            reports.count(validator)?;
        }
        Ok((loss, survey.is_own_ledger))
    }

    /// Executes towards the base, and checks the plan's orders against the council's state there.
    fn survey(&self, case: &Case) -> Result<Survey, Refusal> {
        let &Case { folder, proposal, keeps, .. } = case;
        let (chain, base) = (self.chain(), &proposal.plan().base);
        let (at, is_own_ledger) = self.reach_base(folder, keeps, proposal)?;
        let is_at_base = at.record.as_ref().is_some_and(|it| it.header() == base);
        let council = at.execution.council().filter(|_| is_at_base);
        proposal.check_orders(&chain, council.map(|it| &**it))?;

        let is_refuted = |it: &&Arc<CertifiedHeader>| {
            case.refutes(&it.header) && it.verify_unanchored(&chain).is_ok()
        };
        let refuted = proposal.receipts.iter().filter(is_refuted).map(|it| it.header.height).max();
        let shown = shown_and_left_out(folder, base)?;
        let undrained = self.undrained(folder, &at)?;
        Ok(Survey { at, is_own_ledger, is_at_base, refuted, shown, undrained })
    }

    /// Refuses unless the folder has reached the base, and is as its report described it.
    fn require_base(&self, case: &Case, survey: &Survey) -> Result<(), Refusal> {
        // Nothing but its own execution shows a signer that a rebuilt base is true, or that anyone
        // honest will have the base's state once the later ones are deleted.
        if !survey.is_at_base {
            let height = survey.at.record.as_ref().map(|it| it.height()).unwrap_or_default();
            return Err(Refusal::Behind { validator: self.options.validator, height });
        }
        self.check_token(case.folder, case.proposal.plan(), case.above)
    }

    /// Refuses a first signature that would undo payments up to `lost`, unless the operator consents.
    fn require_consent(&self, case: &Case, lost: Option<Height>) -> Result<(), Refusal> {
        match lost {
            Some(height) if lost > case.discard_to && !case.has_signed => {
                Err(Refusal::NeedsConsent { validator: self.options.validator, height })
            }
            _ => Ok(()),
        }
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
