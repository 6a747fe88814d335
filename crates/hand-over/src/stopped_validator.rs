//! One validator's part in a hand-over: reporting on its folder, signing, and converting.
//!
//! [`stage`] says which of those a folder may do, [`judge`] whether it signs a plan, and [`convert`]
//! how it enters the new epoch.
//!
//! Invariants:
//! - A signature exists only once the folder is durably sealed for that plan. So a validator signs
//!   nothing more in the epoch that it ends, and no other plan unless a council picks among them.
//! - Unless a plan says that it gives heights up, its signer held nothing that could have been paid
//!   above the base.
//! - If it does, its signer holds no payment that it leaves out, beyond a height that the operator
//!   has named.

mod convert;
mod judge;
mod place;
mod stage;

use std::sync::Arc;

use tidewater_ledger::{Gathering, State};
use tidewater_store::{Disk, Options, Replayed, Stopped, StoreError};
use tidewater_types::{Chain, Header, Height, HeightRecord, Plan, SecretKey};
use tidewater_validator::{Execution, UnloggedGraph};

pub use self::convert::{Applied, Consent};
use self::judge::Verdict;
use self::place::Kept;
use self::stage::{Stage, Step};
use crate::proposal::merge;
use crate::rebuilt::execute;
use crate::{FirstHand, Heights, Landmarks, Proposal, Refusal, Report, Room, Snapshot};

/// A ledger, the heights that it took from a plan, and whether it began as the folder's own.
type Reached = (Replayed<Execution>, Vec<Arc<HeightRecord>>, bool);

/// A validator that is not running.
pub struct StoppedValidator<'a> {
    /// Its data folder.
    pub disk: Arc<dyn Disk>,
    /// How to open that. Each step works in the latest epoch that the chain then knows.
    pub options: Options,
    /// Its key.
    pub key: SecretKey,
    /// Gives the state at height 0, or says why it cannot.
    pub opening: Box<dyn Fn() -> Result<State, String> + 'a>,
}

/// How far a folder has come with some plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// Nothing binds it to the plan.
    Unsealed,
    /// It is sealed for the plan, or knows it to be enacted, and is not yet converted.
    Bound,
    /// It is converted, and has no height of the new epoch.
    Converted,
    /// It has gone on from the plan's base.
    Outrun,
}

/// What an operator asks of a report.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reporting {
    /// If the folder goes on from this height, the report's heights end there.
    pub height: Option<Height>,
    /// Leaves out a drained folder's state, which only a plan that gives heights up needs.
    pub is_brief: bool,
    /// Keeps the folder's token, if that still lasts.
    pub keeps_token: bool,
}

impl StoppedValidator<'_> {
    /// Whether its key has a seat in the latest epoch. If not, it can report and `apply`.
    pub fn has_seat(&self) -> bool {
        self.chain().charter().validator_of(&self.key.public()).is_some()
    }

    /// Describes the folder, and gives it a new token from `random`. One that is sealed keeps its
    /// token, so that it is current for whichever of the plans that it signs is picked.
    pub fn report(&self, random: [u8; 32]) -> Result<Report, Refusal> {
        self.report_up_to(None, random)
    }

    /// The same, but if the folder goes on from `height`, the report's heights end there.
    pub fn report_up_to(
        &self,
        height: Option<Height>,
        random: [u8; 32],
    ) -> Result<Report, Refusal> {
        self.describe(Reporting { height, ..Reporting::default() }, random)
    }

    /// A report without a drained folder's state, which only a plan that gives heights up needs.
    pub fn report_briefly(&self, random: [u8; 32]) -> Result<Report, Refusal> {
        self.describe(Reporting { is_brief: true, ..Reporting::default() }, random)
    }

    /// Any of those.
    pub fn describe(&self, asked: Reporting, random: [u8; 32]) -> Result<Report, Refusal> {
        let (height, has_seat) = (asked.height, self.has_seat());
        // A folder with no seat signs nothing, so it need not be converted, and is asked only for
        // what it holds.
        let with_state = !asked.is_brief || !has_seat;
        let folder = if has_seat { self.open_for_a_plan()? } else { self.open()? };
        let chain = self.chain();
        let stage = Stage::of(&folder).after(Step::Report)?;
        let is_sealed = matches!(stage, Stage::Candidate | Stage::Bound(_));
        let kept_token = folder.token()?.filter(|_| is_sealed || asked.keeps_token);
        let end = folder.epoch().and_then(|epoch| chain.end_of(epoch));
        let end = end.map_or(Height(u64::MAX), |end| end.height);
        let (mut at, ..) = self.replay(&folder, end, &Heights::default(), None)?;
        let is_passed = |it: &Height| at.record.as_ref().is_some_and(|last| *it < last.height());
        let lower = height.filter(is_passed).and_then(|height| folder.height(height));
        let problem = self.undrained(&folder, &at)?;
        let remains =
            if lower.is_none() { self.remains(&folder, &at)? } else { UnloggedGraph::default() };

        let last = at.record.as_deref();
        let council = last.map(|it| it.certified.clone()).zip(at.execution.state().prove_council());
        let rooms = Room::of_note(at.execution.state(), &chain);
        let (end_record, mut unlogged) = (at.record.clone(), Heights::default());
        if problem.is_none() {
            let closing = UnloggedGraph::close(&chain, last, &[&remains]);
            unlogged = execute(&mut at.execution, &chain, &closing.heights);
        }
        let last = lower.clone().or(end_record.clone());
        let mut state = None;
        if let Some(last) = last.as_ref().filter(|_| with_state || problem.is_some()) {
            if lower.is_some() || unlogged.last().is_some() {
                // Two states may not fit in memory.
                drop(at);
                at = self.replay(&folder, last.height(), &Heights::default(), None)?.0;
            }
            if at.record.is_some_and(|it| it.header() == last.header()) {
                state = Some(self.snapshot(&folder, at.execution, last.clone())?);
            }
        }
        let highest = folder.highest().map(|it| it.certified.clone());
        let passes_to = highest.clone().filter(|_| lower.is_some());
        let reached = end_record.map_or(0, |it| it.height().0);
        let top = highest.as_ref().filter(|_| lower.is_none()).map_or(0, |it| it.header.height.0);
        let stranded = (reached + 1..=top.min(end.0)).filter_map(|at| folder.height(Height(at)));
        let heights = Heights::up_to(last, |height| folder.height(height));
        let (stands_at, state) = state.unzip();
        let lowest = heights.all().first().map_or(0, |it| it.height().0);
        let earlier = stands_at.map_or(lowest, |it| it.0)..lowest;
        let earlier = earlier.filter_map(|at| folder.height(Height(at)));
        let heights = Heights::from_iter(earlier.chain(heights.all().iter().cloned()));
        let report = Report {
            rooms,
            validator: self.options.validator,
            previous: chain.epoch_id(),
            drained: problem.is_none(),
            problem,
            replays_from: folder.replays_from(),
            landmarks: Landmarks::of(
                &folder,
                heights.last().map(|it| it.height).unwrap_or_default(),
            ),
            heights,
            stranded: Heights::first_of(stranded),
            passes_to,
            remains,
            unlogged,
            state,
            certificates: highest.into_iter().chain(folder.witness()?.map(|it| it.shown)).collect(),
            council,
            remembered: None,
            token: kept_token.map_or_else(|| folder.new_token(random), Ok)?,
            attempt: None,
            folder: None,
            has_no_seat: !has_seat,
            signature: None,
        };
        Ok(report.signed(&chain, &self.key))
    }

    /// The state at `record`, or at a lower height from which the batches that wait there follow.
    fn snapshot(
        &self,
        folder: &Stopped,
        mut execution: Execution,
        mut record: Arc<HeightRecord>,
    ) -> Result<(Height, Snapshot), Refusal> {
        let (last, mut back) = (record.height(), 16);
        let lowest = folder.checkpoint_up_to(last).max(Height(1));
        while record.height() > lowest
            && Gathering::after(&record, execution.state()) != *execution.gathering()
        {
            // Two states may not fit in memory.
            drop(execution);
            let (at, ..) =
                self.replay(folder, lowest.max(last - back), &Heights::default(), None)?;
            (execution, record) = (at.execution, at.record.expect("it has been replayed before"));
            back *= 4;
        }
        Ok((record.height(), Snapshot::of(execution, record.header())))
    }

    fn remains(
        &self,
        folder: &Stopped,
        at: &Replayed<Execution>,
    ) -> Result<UnloggedGraph, Refusal> {
        let (core, parcels) = folder.uncollected(at)?;
        Ok(UnloggedGraph::new(&self.chain(), at.record.as_deref(), &core, &parcels))
    }

    /// How far the folder has come with `plan`.
    pub fn progress(&self, plan: &Plan) -> Result<Progress, Refusal> {
        let (folder, chain) = (self.open()?, self.chain());
        let is_enacted =
            chain.in_epoch(plan.epoch()).is_some_and(|it| it.epoch_id() == plan.digest());
        let has_gone_on = chain.epoch() > plan.epoch()
            || folder.highest().is_some_and(|it| it.height() > plan.base.height);
        Ok(if folder.is_sealed_for(plan.digest()) {
            Progress::Bound
        } else if !is_enacted {
            Progress::Unsealed
        } else if folder.epoch() < Some(plan.epoch()) && chain.epoch() == plan.epoch() {
            // A folder that was emptied since needs no converting.
            if folder.epoch().is_some() { Progress::Bound } else { Progress::Converted }
        } else if has_gone_on {
            Progress::Outrun
        } else {
            Progress::Converted
        })
    }

    /// Refuses the plan as [`Self::sign_discarding`] and then [`Self::apply`] would, and changes
    /// nothing.
    pub fn consider(
        &self,
        proposal: &Proposal,
        discard_to: Option<Height>,
        shared_to: Option<Height>,
        leads_to_base: impl FnMut(&Header) -> Option<bool>,
    ) -> Result<(), Refusal> {
        self.consider_against(None, proposal, discard_to, shared_to, leads_to_base)
    }

    /// The same, and with `reports` as [`Self::sign_against`] would.
    pub fn consider_against(
        &self,
        reports: Option<&FirstHand>,
        proposal: &Proposal,
        discard_to: Option<Height>,
        shared_to: Option<Height>,
        leads_to_base: impl FnMut(&Header) -> Option<bool>,
    ) -> Result<(), Refusal> {
        let folder = self.judge(proposal, discard_to, reports)?.folder;
        let (ending, plan) = (&self.chain(), proposal.plan());
        let landmarks = &proposal.vouched_landmarks(ending);
        let kept = Kept { ending, plan, heights: &proposal.heights, landmarks };
        self.last_to_keep(&folder, &kept, proposal.state.is_some(), shared_to, leads_to_base)
            .map(drop)
    }

    /// The highest header that the folder holds.
    pub fn highest(&self) -> Result<Option<Header>, Refusal> {
        Ok(self.open()?.highest().map(|it| it.certified.header))
    }

    /// Whether the folder holds any header of `height`.
    pub fn holds(&self, height: Height) -> bool {
        self.open().is_ok_and(|folder| folder.height(height).is_some())
    }

    /// Whether `base` descends from `header`, if this folder holds every height between them.
    pub fn joins(&self, header: &Header, base: &Header) -> Option<bool> {
        if header.height >= base.height {
            return Some(header.digest() == base.digest());
        }
        let (folder, mut child) = (self.open().ok()?, *base);
        while child.height > header.height + 1 {
            let parent = *folder.height(child.height - 1)?.header();
            child = (parent.digest() == child.previous).then_some(parent)?;
        }
        Some(child.previous == header.digest())
    }

    /// Seals the folder and signs the plan, unless that undoes a payment which could be kept. Gives
    /// the highest height with payments that it knows to be given up.
    ///
    /// This is for an operator who has drafted the plan. Others call [`Self::sign_against`].
    pub fn sign(&self, proposal: &mut Proposal) -> Result<Option<Height>, Refusal> {
        self.sign_discarding(proposal, None)
    }

    /// The same, with the operator's consent to undo payments up to the height `discard_to`.
    pub fn sign_discarding(
        &self,
        proposal: &mut Proposal,
        discard_to: Option<Height>,
    ) -> Result<Option<Height>, Refusal> {
        self.seal_and_sign(self.judge(proposal, discard_to, None)?, proposal)
    }

    /// The same, for a plan that anyone may have drafted.
    pub fn sign_against(
        &self,
        reports: &FirstHand,
        proposal: &mut Proposal,
        discard_to: Option<Height>,
    ) -> Result<Option<Height>, Refusal> {
        self.seal_and_sign(self.judge(proposal, discard_to, Some(reports))?, proposal)
    }

    fn seal_and_sign(
        &self,
        Verdict { mut folder, choice, sealed, gives_up, is_own_ledger }: Verdict,
        proposal: &mut Proposal,
    ) -> Result<Option<Height>, Refusal> {
        let digest = proposal.plan().digest();
        // A seal stops the validator for good, so it waits until the council wants the plan.
        if !folder.is_sealed_for(digest) {
            proposal.count_calls(&self.chain())?;
        }
        folder.seal(digest, choice)?;
        assert_eq!(Stage::of(&folder), sealed, "the seal takes the folder to its next stage");
        assert!(folder.is_sealed_for(digest), "a signature exists only once the seal does");
        let signature = proposal.plan().sign(&self.chain(), &self.key);
        let seat = self.options.chain.seat_of(self.options.validator).expect("it is a validator");
        merge(&mut proposal.hand_over.validators, &[(seat, signature)]);
        if let Some(rebuilt) = &mut proposal.rebuilt {
            let last = proposal.heights.all().last().expect("the proposal has been checked");
            // The plan's own state may hide slices, so what follows from it must not outlive the plan.
            let own = is_own_ledger.then_some(&**last);
            rebuilt.sign((&self.chain(), &proposal.hand_over.plan), own, seat, &self.key);
        }
        Ok(gives_up)
    }

    /// [Counts the absent](Proposal::count_absent) of each hand-over that the folder has yet to
    /// pass. One that has no log has nothing to lose by them.
    pub fn count_absent(&self) -> Result<(), Refusal> {
        let chain = self.chain();
        let passed = self.open()?.epoch().unwrap_or(chain.epoch());
        chain.hand_overs().iter().skip(passed.0 as usize).try_for_each(|it| {
            let ending = chain.in_epoch(it.plan.epoch() - 1).expect("earlier epochs are known");
            Proposal::count_absent(&it.plan, &ending, it.validators.len())
        })
    }

    fn chain(&self) -> Chain {
        self.options.chain.latest()
    }

    fn open(&self) -> Result<Stopped, Refusal> {
        let options = Options { chain: self.chain().into(), ..self.options.clone() };
        Ok(Stopped::open(self.disk.clone(), options)?)
    }

    /// A folder of an ended epoch must be converted first, unless only a holder of the base could
    /// place it. Every holder may have been lost, and this folder be the best that is left.
    fn open_for_a_plan(&self) -> Result<Stopped, Refusal> {
        let folder = self.open()?;
        let Some(own) = folder.epoch().and_then(|epoch| self.chain().in_epoch(epoch)) else {
            return Ok(folder);
        };
        let Some(ending) = own.ending_of(own.epoch()) else { return Ok(folder) };
        let kept = Kept {
            ending: &own,
            plan: &ending.plan,
            heights: &Heights::default(),
            landmarks: &Landmarks::default(),
        };
        match kept.unplaced(&folder) {
            Some(_) => Ok(folder),
            None => Err(StoreError::EpochEnded(own.epoch()).into()),
        }
    }

    /// Executes the folder's own heights up to `keeps`, and then those of `more` that follow them.
    /// If none follows them, it starts from `state` instead. Also gives those that it took, and
    /// whether the ledger is its own.
    fn replay(
        &self,
        folder: &Stopped,
        keeps: Height,
        more: &Heights,
        state: Option<&Snapshot>,
    ) -> Result<Reached, Refusal> {
        let opening = || (self.opening)().map_err(Refusal::NoOpening);
        let mut at: Replayed<Execution> = folder.replay(keeps, opening)?;
        let reached = at.record.as_ref().map(|record| record.height()).unwrap_or_default();
        let taken = Vec::from_iter((1..).map_while(|step| more.get(reached + step)));
        if taken.is_empty()
            && more.last().is_some_and(|last| last.height > reached)
            && let Some(execution) = state.and_then(|it| it.advance(&self.chain(), more))
        {
            (at.execution, at.record) = (execution, more.all().last().cloned());
            more.all().iter().try_for_each(|it| it.verify_unanchored(&self.options.chain))?;
            return Ok((at, more.all().to_vec(), false));
        }
        for record in &taken {
            record.verify_unanchored(&self.options.chain)?;
            at.execution.replay(record).map_err(StoreError::from)?;
            at.record = Some(record.clone());
        }
        at.execution.settle().map_err(StoreError::from)?;
        Ok((at, taken, true))
    }
}
