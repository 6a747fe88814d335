//! The reports that a signer's operator was sent by the other operators themselves.
//!
//! A drafter chooses which reports a plan carries. It can call a receipt's only holder absent, or use
//! an older report of that holder, and a folder that has lost its data cannot tell. These do not pass
//! through the drafter's hands.
//!
//! Invariants:
//! - A report only adds to what a plan must keep. So an older one beside it does no harm.
//! - A validator counts as heard only by a report that is shown to be of this [`Attempt`].

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_store::token_in;
use tidewater_types::state::CouncilState;
use tidewater_types::{CertifiedHeader, Chain, Header, Height, ValidatorId, ValidatorSet};
use tidewater_validator::UnloggedGraph;

use crate::ending::closing_decree;
use crate::fork::Sides;
use crate::pool::Pool;
use crate::suspensions::{Suspensions, parted, proved};
use crate::testimony::{Heard, Statement};
use crate::{Proposal, Refusal, Report};

/// How a signer tells that a report was made since the chain last ran.
pub enum Attempt {
    /// It bears this name, which the operators have given to no earlier attempt.
    Named(String),
    /// Its folder is on this machine, and still has its token.
    OnThisMachine,
    /// The signer's own command has made it, and has held its folder's lock since.
    JustMade,
}

impl Attempt {
    fn has(&self, report: &Report) -> bool {
        match self {
            Self::Named(name) => report.attempt.as_ref() == Some(name),
            Self::JustMade => true,
            Self::OnThisMachine => {
                report.folder.as_deref().and_then(token_in) == Some(report.token)
            }
        }
    }
}

/// What a signer knows of the other folders, without the drafter's word.
pub struct FirstHand {
    chain: Chain,
    attempt: Attempt,
    /// The operator has asked these for a report, and has got none.
    excused: Vec<ValidatorId>,
    heard: ValidatorSet,
    reports: Vec<Heard>,
    /// Headers that a folder holds beyond its reported heights, with its place among those.
    beyond: Vec<(usize, Header)>,
    /// The places of the reports at whose last height a decree has ended the epoch.
    endings: Vec<usize>,
    shared: BTreeSet<Bytes>,
    pool: Pool,
    sides: Sides,
    councils: Vec<(Header, Arc<CouncilState>)>,
}

impl FirstHand {
    /// For the latest epoch, with no report yet. The operator expects none from the `excused`.
    pub fn new(chain: &Chain, attempt: Attempt, excused: Vec<ValidatorId>) -> Self {
        Self {
            chain: chain.latest(),
            attempt,
            excused,
            heard: ValidatorSet::EMPTY,
            reports: Vec::new(),
            beyond: Vec::new(),
            endings: Vec::new(),
            shared: BTreeSet::new(),
            pool: Pool::default(),
            sides: Sides::default(),
            councils: Vec::new(),
        }
    }

    /// Takes one report, unless it is left from another epoch.
    pub fn add(&mut self, report: &Report) -> Result<(), Refusal> {
        if !report.is_for(&self.chain) {
            return Ok(());
        }
        let (validator, is_current) = (report.validator, self.attempt.has(report));
        let heard = Heard::of(report, is_current, &self.chain, &mut self.shared);
        if heard.has_seat && !heard.said.is_signed(&self.chain, report.token) {
            return Err(Refusal::BadReport { validator, problem: "is not signed by it".into() });
        }
        self.pool.add_reported(validator, [&report.heights, &report.stranded], &self.chain)?;
        self.sides.add_reported(report, &self.chain);
        let place = self.reports.len();
        self.beyond.extend(report.stranded.last().map(|it| (place, *it)));
        for (header, state) in report.councils().filter_map(|it| proved(&it, &self.chain)) {
            if report.heights.last() == Some(&header)
                && closing_decree(&state, &self.chain).is_some()
            {
                self.endings.push(place);
            }
            self.councils.push((header, state));
        }
        let highest =
            report.passes_to.iter().filter(|it| it.verify_unanchored(&self.chain).is_ok());
        self.beyond.extend(highest.map(|it| (place, it.header)));
        if heard.is_current {
            self.heard.insert(validator);
        }
        self.reports.push(heard);
        Ok(())
    }

    pub(crate) fn is_of_all(&self) -> bool {
        self.heard == self.chain.charter().validator_set()
    }

    /// Refuses a plan that would be a rival of a decree's hand-over, whose base a report holds.
    pub(crate) fn check_not_ending(&self, proposal: &Proposal) -> Result<(), Refusal> {
        // No height follows an epoch's last, so a lower one than the base is of a fork.
        let is_of_kept_side = |said: &&Statement| {
            said.last.is_some_and(|last| last.height >= proposal.plan().base.height)
                && !said.has_parted_from(proposal, &self.chain)
        };
        let ended = self.endings.iter().map(|at| &self.reports[*at].said).find(is_of_kept_side);
        ended.map_or(Ok(()), |said| Err(Refusal::Ending(said.validator)))
    }

    /// Refuses unless every validator is heard or excused, and a quorum is heard. The `signer` holds
    /// the plan to its own folder, and so needs no report of that.
    pub(crate) fn count(&self, signer: ValidatorId) -> Result<(), Refusal> {
        let mut heard = self.heard;
        heard.insert(signer);
        let unheard = self.chain.charter().validator_set() - heard;
        let missing = Vec::from_iter(unheard.iter().filter(|it| !self.excused.contains(it)));
        let (found, needed) = (heard.len(), self.chain.committee().quorum());
        if !missing.is_empty() {
            Err(Refusal::Unheard(missing))
        } else if found < needed {
            Err(Refusal::TooFew { what: "validators' reports", found, needed })
        } else {
            Ok(())
        }
    }

    /// As [`Proposal::check_reports`], with these reports too.
    pub(crate) fn check(&self, proposal: &Proposal) -> Result<Option<Height>, Refusal> {
        let (plan, chain) = (proposal.plan(), &self.chain);
        let kept = proposal.heights.followed_by(proposal.rebuilt.as_ref());
        let is_left_out = |it: &Header| kept.leave_out_payments_of(it) && !chain.has_lost(it);
        let mut dropped = proposal.check_reports_and(chain, &self.reports)?;

        // No statement covers the heights beyond damage in a log, which another's may lead to.
        let last = proposal.heights.last().expect("the proposal has been checked");
        for (place, header) in self.beyond.iter().filter(|(_, it)| it.height > last.height) {
            if is_left_out(header) && !self.reports[*place].said.has_parted_from(proposal, chain) {
                dropped = dropped.max(Some(header.height));
            }
        }
        if let Some(top) = self.pool.after(last).last() {
            let graphs = Vec::from_iter(self.reports.iter().map(|it| &it.remains));
            let mut later = UnloggedGraph::close(chain, Some(&top), &graphs).heights;
            later.truncate(later.iter().take_while(|it| it.batches.is_some()).count());
            let unlogged = later.iter().rfind(|it| it.may_pay() && it.height > plan.base.height);
            let logged = is_left_out(top.header()).then_some(top.height());
            dropped = dropped.max(logged).max(unlogged.map(|it| it.height));
        }
        Ok(dropped)
    }

    /// Refuses a plan that disputes fewer account numbers than a fork shows it must, by these
    /// reports and the signer's `own` certificates.
    pub(crate) fn check_disputes(
        &self,
        proposal: &Proposal,
        own: &[Arc<CertifiedHeader>],
    ) -> Result<(), Refusal> {
        let (plan, chain, mut sides) = (proposal.plan(), &self.chain, self.sides.clone());
        own.iter().chain(&proposal.fork).for_each(|it| sides.add(it, chain));
        let kept = proposal.heights.followed_by(proposal.rebuilt.as_ref());
        let disputes_enough = match (plan.disputes_from, sides.disputed_from(chain, &kept)) {
            (Some(said), Some(due)) => said <= due,
            // A client that knows of a fork doubts every number, unless the plan names the first.
            (said, due) => said == due,
        };
        if disputes_enough { Ok(()) } else { Err(Refusal::MisstatesFork) }
    }

    /// Refuses a plan that lifts a suspension, or hides a lost decree, which these reports show.
    /// A header `is_refuted` if the signer's folder has another on its way to the base.
    pub(crate) fn check_suspensions(
        &self,
        proposal: &Proposal,
        at_base: Option<&CouncilState>,
        is_refuted: impl Fn(&Header) -> bool,
    ) -> Result<(), Refusal> {
        let (plan, kept) =
            (proposal.plan(), proposal.heights.followed_by(proposal.rebuilt.as_ref()));
        let parted = parted(&self.chain, (&plan.base, at_base), &self.councils, is_refuted);
        let is_left_out = |it: &Header| kept.leave_out_payments_of(it) || parted.contains(it);
        let undone = Suspensions::undone(
            &self.chain,
            (&plan.base, at_base),
            &self.pool,
            &self.councils,
            is_left_out,
        );
        undone.check(plan, &self.chain)?;

        // A review, and a councillor, know of the lost decrees only by the proof in the plan.
        let lost = self.councils.iter().filter(|(header, _)| is_left_out(header));
        let shown =
            proposal.lost_council(&self.chain).map(|it| it.serial).max(at_base.map(|it| it.serial));
        let hidden =
            lost.map(|(_, state)| state.serial).max().filter(|&last| last > shown.unwrap_or(0));
        hidden.map_or(Ok(()), |serial| Err(Refusal::HidesDecree(serial)))
    }
}
