//! Choosing a hand-over's base from the validators' reports.
//!
//! The base is the highest logged height, and then as many more as the reports' graphs give.
//!
//! A signature seals its folder for good. So this refuses whatever the signers later would, while
//! every validator can still be started again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::api::CouncilRead;
use tidewater_types::state::{CouncilProof, CouncilState};
use tidewater_types::{
    CertifiedHeader, Chain, Digest, Header, Height, Order, Plan, ProofError, ValidatorId,
    ValidatorSet, Wire,
};
use tidewater_validator::{Closing, Execution, Hinted, UnloggedGraph, UnloggedHeight};

use crate::ending::plan_at;
use crate::equivocations::thinned;
use crate::fork::Sides;
use crate::orders::pending_in;
use crate::pool::Pool;
use crate::proposal::lateness;
use crate::rebuilt::execute;
use crate::suspensions::{Suspensions, parted, proved};
use crate::testimony::{Heard, Testimony, share};
use crate::{Heights, Landmarks, Orders, Proposal, Rebuilt, Refusal, Report, Room, Snapshot};

/// A plan in the making. It takes one report at a time, and keeps one copy of what they share.
pub struct Planner {
    chain: Chain,
    wanted: Option<Height>,
    gives_up: bool,
    reported: BTreeMap<ValidatorId, Reported>,
    /// The folders that have no seat. They give heights, graphs and states, and sign nothing.
    unseated: Vec<(ValidatorId, Reported)>,
    /// The highest last height of those that retired keys could have forged.
    unanchored: Option<(Height, ValidatorId)>,
    /// Only a plan that gives heights up needs what they have signed.
    heard: Vec<Heard>,
    /// With a wanted height, the first reported header at or below it, which names a fork's side.
    chosen: Option<Header>,
    /// The best logged height so far.
    best: Option<Header>,
    pool: Pool,
    sides: Sides,
    /// Once all have reported, the certified heights that the plan carries.
    heights: Heights,
    /// The lowest true state of each run of heights, and its header, in rising order. A liar's higher
    /// one could hide slices that wait, or a gap below it.
    states: Vec<(Header, Snapshot)>,
    /// The headers of the receipts that were shown.
    receipts: Vec<Arc<CertifiedHeader>>,
    /// The highest of them that an earlier hand-over has left out.
    lost_before: Option<Height>,
    /// One copy of each vertex and parcel, which most reports share.
    shared: BTreeSet<Bytes>,
    /// Headers that are known to be certified.
    certified: Vec<Header>,
    /// The council's state at some of those.
    councils: Vec<(Header, Arc<CouncilState>)>,
    /// Their proofs, by the header's digest.
    proofs: BTreeMap<Digest, CouncilRead>,
}

/// What is kept of every report.
struct Reported {
    token: Digest,
    council: Option<CouncilProof>,
    rooms: Vec<Room>,
    last: Option<Header>,
    /// Whether its folder goes on from its own header of the wanted height.
    passes_wanted: bool,
    /// The headers at which it can rebuild the state. That of height 0 is the chain id.
    starts: Vec<(Height, Digest)>,
    landmarks: Landmarks,
    remains: UnloggedGraph,
    unlogged: Heights,
}

impl Planner {
    /// Begins a plan to end the latest epoch at the highest height that the reports give, or at
    /// `height`. If two reports differ there, the one that is added first counts.
    ///
    /// With `gives_up`, the reports need not be drained, and need not agree with the base.
    pub fn new(chain: &Chain, height: Option<Height>, gives_up: bool) -> Self {
        Self {
            chain: chain.latest(),
            wanted: height,
            gives_up,
            reported: BTreeMap::new(),
            unseated: Vec::new(),
            unanchored: None,
            heard: Vec::new(),
            chosen: None,
            heights: Heights::default(),
            best: None,
            pool: Pool::default(),
            sides: Sides::default(),
            receipts: Vec::new(),
            lost_before: None,
            states: Vec::new(),
            shared: BTreeSet::new(),
            certified: Vec::new(),
            councils: Vec::new(),
            proofs: BTreeMap::new(),
        }
    }

    /// Takes one validator's report.
    pub fn add(&mut self, report: Report) -> Result<(), Refusal> {
        let has_seat = report.has_seat_in(&self.chain);
        self.check(&report, has_seat)?;
        if !has_seat && let Some(last) = report.heights.last().filter(|it| self.may_be_forged(it)) {
            self.unanchored = self.unanchored.max(Some((last.height, report.validator)));
            report.councils().for_each(|read| self.add_council(read));
            return Ok(());
        }
        let heard = self.gives_up.then(|| Heard::of(&report, true, &self.chain, &mut self.shared));
        if self.gives_up {
            self.sides.add_reported(&report, &self.chain);
        }
        let councils = Vec::from_iter(report.councils());
        let Report { validator, token, heights, landmarks, mut remains, unlogged, .. } = report;
        let bad = |problem: &str| Refusal::BadReport { validator, problem: problem.into() };
        let highest = report.council.iter().map(|(it, _)| &it.header).chain(heights.last());
        let highest = highest.map(|it| it.height).max().unwrap_or_default();
        let at_wanted = self.wanted.and_then(|at| heights.get(at)).map(|it| *it.header());
        let passes_wanted = self.wanted.is_some_and(|wanted| wanted < highest);
        if passes_wanted && !self.gives_up {
            return Err(Refusal::WouldGiveUp { validator, height: highest });
        }
        let last = at_wanted.or(heights.last().copied());
        // Otherwise a report of the other side of a fork could give the base.
        if passes_wanted && at_wanted.is_none() && self.chosen.is_none() {
            return Err(bad(
                "comes first, and does not reach back to the chosen height; make it again with \
                 the same `--height`, or if its folder has pruned that height, list first another \
                 report of its side",
            ));
        }
        self.chosen = self.chosen.or(last.filter(|_| self.wanted.is_some()));
        let is_on_side = self.chosen.is_none_or(|chosen| !heights.contradict(&chosen));
        let offered = self.wanted.or(last.map(|last| last.height));
        self.pool.add_reported(validator, [&heights, &report.stranded], &self.chain)?;
        let offer = offered.and_then(|at| self.pool.down_from(heights.get(at)?.header()).next());
        let offer = offer.filter(|it| !self.chain.has_lost(it.header()));
        if is_on_side
            && offered > self.best.map(|it| it.height)
            && offered >= Some(report.replays_from)
        {
            self.best = offer.map(|it| *it.header()).or(self.best);
        }
        let own = heights.all().iter().map(|it| (it.height(), it.header().digest()));
        let mut starts = Vec::from_iter(own.chain([(Height(0), self.chain.id())]));
        starts.retain(|(height, _)| *height >= report.replays_from);
        let is_too_high = |state: &Snapshot| {
            let place = state.place_in(&heights).zip(self.wanted);
            place.is_some_and(|(at, wanted)| heights.all()[at].height() > wanted)
        };
        // One who has left may be of a side that was given up since.
        let is_lost = !has_seat && last.is_some_and(|it| self.chain.has_lost(&it));
        if let Some(state) = report.state.filter(|it| self.gives_up && !is_too_high(it) && !is_lost)
        {
            self.add_state(state, &heights)
                .ok_or_else(|| bad("is false: its state is not certified"))?;
        }
        self.pool.add_guesses(&unlogged);
        // A folder of an ended epoch may hold certificates that were given up long ago.
        report.certificates.iter().for_each(|certified| _ = self.note(certified));
        councils.into_iter().for_each(|read| self.add_council(read));
        share(&mut remains, &mut self.shared);
        self.heard.extend(heard);
        let is_spaced = landmarks.are_spaced_for(heights.last());
        let landmarks = if is_spaced { landmarks } else { Landmarks::default() };
        let reported = Reported {
            token,
            council: report.council.map(|(_, proof)| proof),
            rooms: report.rooms,
            last,
            passes_wanted,
            starts,
            landmarks,
            remains,
            unlogged,
        };
        if has_seat {
            self.reported.insert(validator, reported);
        } else {
            self.unseated.push((validator, reported));
        }
        Ok(())
    }

    /// Refuses a report that cannot serve this plan, whatever heights it has.
    fn check(&self, report: &Report, has_seat: bool) -> Result<(), Refusal> {
        let validator = report.validator;
        let bad = |problem: &str| Err(Refusal::BadReport { validator, problem: problem.into() });
        if !report.is_for(&self.chain) {
            bad("is of another chain or epoch; check the genesis and the epochs file. If its \
                 validator knows a later epoch, all must first `apply` its epochs file")
        } else if report.landmarks.all().len() > Landmarks::MOST {
            bad("is false: it has more landmarks than any folder gives")
        } else if !has_seat {
            Ok(())
        } else if self.reported.contains_key(&validator) {
            bad("is given twice; give only its latest")
        } else if self.gives_up && report.signature.is_none() {
            bad("is not signed; have it made again with the new program")
        } else if !report.drained && !self.gives_up {
            let problem = report.problem.as_deref().unwrap_or_default().escape_debug().to_string();
            Err(Refusal::NotDrained { validator, problem })
        } else {
            Ok(())
        }
    }

    /// Whether only signatures show `header`, and retired keys could have made those. A drafter who
    /// names a height vouches for the reports that lead to it.
    fn may_be_forged(&self, header: &Header) -> bool {
        self.wanted.is_none()
            && self.chain.is_forgeable(header.epoch())
            && self.chain.refuse_unanchored(header).is_err()
    }

    fn all_reported(&self) -> impl Iterator<Item = (ValidatorId, &Reported)> {
        let seated = self.reported.iter().map(|(id, it)| (*id, it));
        seated.chain(self.unseated.iter().map(|(id, it)| (*id, it)))
    }

    /// Refuses unless the validators that the reporters' graphs show to have been running have
    /// reported too, or are named as `absent`. As at a cold start, `f / 4` of them may be silent.
    ///
    /// Old images look whole and drained, and a quorum of them would sign a plan that claims to
    /// give nothing up. The signers of any other plan count the reports themselves.
    pub fn count_awaited(&self, absent: &[ValidatorId]) -> Result<(), Refusal> {
        let chain = &self.chain;
        let vertices = self.reported.values().flat_map(|it| &it.remains.vertices);
        let authors = vertices.filter_map(|it| Some(Hinted::decode(it).ok()?.vertex.author()));
        let is_a_seat = |seat: &ValidatorId| seat.index() < chain.committee().size();
        let mut awaited: ValidatorSet =
            authors.filter(is_a_seat).map(|seat| chain.number_of(seat)).collect();
        if awaited.is_empty() {
            awaited = chain.charter().validator_set();
        }
        let is_missing = |id: &ValidatorId| !self.reported.contains_key(id) && !absent.contains(id);
        let missing = Vec::from_iter(awaited.iter().filter(is_missing));
        let may_be_silent = chain.committee().max_faulty() / 4;
        if missing.len() > may_be_silent { Err(Refusal::Awaited(missing)) } else { Ok(()) }
    }

    fn add_council(&mut self, read: CouncilRead) {
        let Some((header, state)) = proved(&read, &self.chain) else { return };
        self.certified.extend([header, *read.certified.signed_header()]);
        self.proofs.insert(header.digest(), read);
        self.councils.push((header, state));
    }

    /// Keeps a report's state, unless a lower one leads to it. `None` if it is false.
    fn add_state(&mut self, state: Snapshot, heights: &Heights) -> Option<()> {
        let (own, pool) = (*heights.all()[state.place_in(heights)?].header(), &self.pool);
        if self.states.iter().all(|(lower, _)| pool.distance(lower, &own).is_none()) {
            state.advance(&self.chain, &pool.down_from(&own).take(1).collect())?;
            self.states.retain(|(higher, _)| pool.distance(&own, higher).is_none());
            self.states.push((own, state));
            self.states.sort_by_key(|(header, _)| header.height);
        }
        Some(())
    }

    /// Takes the header of a receipt. A plan that leaves it out is refused, or says so.
    pub fn show(&mut self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        certified.refuse_fork(&self.chain).or_else(|why| self.gives_up.then_some(()).ok_or(why))?;
        let header = &certified.header;
        if !self.chain.has_lost(header) {
            let certified = Arc::new(certified.clone());
            self.sides.add(&certified, &self.chain);
            return self.note(&certified).map(|()| self.receipts.push(certified));
        }
        // An earlier hand-over has gone on without it, so every base lacks it.
        certified.verify_signatures(&self.chain)?;
        self.lost_before = self.lost_before.max(Some(header.height));
        let by = self.chain.ending_of(header.epoch()).expect("its epoch has ended").plan.epoch();
        self.gives_up.then_some(()).ok_or(ProofError::GivenUp { height: header.height, by })
    }

    fn note(&mut self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        certified.verify_unanchored(&self.chain)?;
        self.certified.extend([certified.header, *certified.signed_header()]);
        Ok(())
    }

    /// The plan, with no signature. It changes nothing in the charter but the epoch and the version.
    pub fn finish(self) -> Result<Proposal, Refusal> {
        self.finish_with(Orders::default())
    }

    /// The same, but it also carries out `orders`, and repeats any suspension that it would undo.
    ///
    /// If a decree has ended the epoch at the highest logged height, this gives that decree's
    /// online plan instead. It carries out no `orders`, which must wait for the next hand-over.
    pub fn finish_with(mut self, mut orders: Orders) -> Result<Proposal, Refusal> {
        let (found, needed) = (self.reported.len(), self.chain.committee().quorum());
        if found < needed {
            return Err(Refusal::TooFew { what: "validators' reports", found, needed });
        }
        if let Some((height, validator)) = self.unanchored
            && self.best.is_none_or(|best| best.height < height)
        {
            return Err(Refusal::Unanchored { validator, height });
        }
        let logged = self.best.ok_or(Refusal::NoBase(self.wanted))?;
        self.join_heights(&logged);
        let all_reach = self.reported.iter().try_for_each(|(id, it)| self.reaches(*id, it.last));
        let all_reach = if self.gives_up { all_reach.is_ok() } else { all_reach.map(|()| true)? };
        self.check_state(&logged)?;
        let state = self.states.first().map(|(_, it)| it);
        let mut execution = state.and_then(|it| it.advance(&self.chain, &self.heights));
        let last = self.heights.all().last().expect("there is a base");
        if let Some(plan) = execution.as_ref().and_then(|it| plan_at(&self.chain, last, it)) {
            return Ok(Proposal { state: state.cloned(), ..Proposal::new(plan, self.heights) });
        }
        let rebuilt = self.rebuild(self.close().unwrap_or_default(), execution.as_mut());
        let executed = execution.and_then(|it| it.state().prove_council());
        // A folder that must go down to a chosen height may find damage on its way there.
        let needs_state = !all_reach || self.wanted.is_some();

        let kept = self.heights.followed_by(rebuilt.as_ref());
        let base = *kept.last().unwrap_or(&logged);
        let mut landmarks = Landmarks::default();
        for (_, on_side) in
            self.all_reported().filter(|(id, it)| self.reaches(*id, it.last).is_ok())
        {
            landmarks.merge(&on_side.landmarks, &self.chain);
        }
        let proof = (executed.iter().chain(self.all_reported().flat_map(|(_, it)| &it.council)))
            .find(|it| self.gives_up && it.verify(base.state).is_ok())
            .cloned();
        let at_base = (&base, proof.as_ref().map(|it| &*it.state));
        let parted = parted(&self.chain, at_base, &self.councils, |_| false);
        let is_of_a_fork = |it: &Header| kept.contradict(it) || landmarks.contradict(it);
        let is_left_out = |header: &Header| {
            kept.leave_out_payments_of(header)
                || parted.contains(header)
                || kept.get(header.height).is_none()
                    && self.pool.down_from(header).any(|it| is_of_a_fork(it.header()))
        };
        let left_out = self.certified.iter().filter(|it| is_left_out(it));
        let leaves_out = left_out.map(|header| header.height).max().max(self.lost_before);
        if let Some(height) = leaves_out.filter(|_| !self.gives_up) {
            return Err(Refusal::Refuted(height));
        }
        let shown = self.receipts.iter().map(|it| &it.header);
        let undoes_receipt = shown.filter(|it| is_left_out(it)).map(|it| it.height).max();
        let lost = self.proofs.values().filter(|it| is_left_out(&it.certified.header));
        let lost_council = lost.max_by_key(|it| lateness(it)).cloned();
        let last_decree = lost_council.as_ref().map(|it| it.proof.state.serial);
        let undone =
            Suspensions::undone(&self.chain, at_base, &self.pool, &self.councils, is_left_out);
        for venue in undone.keys.iter() {
            let suspends_it = |it: &Order| matches!(it, Order::Suspend(it) if it.venue == venue);
            if !orders.orders.iter().any(suspends_it) {
                orders.orders.push(Order::Suspend(undone.of(venue)));
            }
        }
        // Only a transaction changes who is suspended.
        let is_as_base =
            |it: &Header| it.next_position() == base.next_position() && !is_left_out(it);
        let council = self.councils.iter().find(|(header, _)| is_as_base(header));
        let later = self.councils.iter().filter(|(header, _)| is_left_out(header)).map(|it| &it.1);
        let own = proof.iter().map(|it| &it.state).chain(council.map(|it| &it.1));
        let newest = |states: Vec<_>| {
            let all = states.into_iter().filter_map(|it: &Arc<_>| pending_in(it, &self.chain));
            all.max_by_key(|it| it.serial)
        };
        // After a fork the two may differ, and signers know only of the one that the plan proves.
        let shown = lost_council.iter().map(|it| &it.proof.state).chain(own.clone());
        let pending = newest(later.chain(own).collect());
        for decree in pending.into_iter().chain(newest(shown.collect())) {
            orders.adopt_new_keys(decree, &undone.ousted)?;
        }
        let drops_pending = pending.map(|decree| decree.serial);
        let (charter, suspends, honours_pledges) =
            orders.carry_out(&self.chain, council.map(|it| &*it.1))?;

        self.receipts
            .retain(|it| kept.get(it.header.height).is_none() && it.header.height < base.height);
        // A plan is copied once for each signer, so it carries no trades that all of them have.
        let heights_held = self.reported.values().map(|it| it.last.map(|last| last.height));
        if let Some(held) = heights_held.min().flatten().filter(|_| !self.gives_up) {
            self.heights.drop_batches_up_to(held);
        }
        let Self { chain, gives_up, reported, heard, heights, states, receipts, sides, .. } = self;
        let state = states.into_iter().next().map(|(_, it)| it).filter(|_| needs_state);
        let rooms = Room::agreed(reported.values().map(|it| &it.rooms[..]), &chain);
        let tokens = reported.into_iter().map(|(validator, it)| (validator, it.token)).collect();
        let mut plan = Plan { gives_up, tokens, charter, suspends, ..Plan::after(&chain, base) };
        plan.honours_pledges = honours_pledges;
        plan.retires_below = plan.due_to_retire(&chain);
        plan.rebuilt = rebuilt.as_ref().map_or(0, |it| it.heights.all().len() as u64);
        plan.suspends_accounts =
            undone.accounts.iter().filter(|it| !plan.suspends.contains(*it)).collect();
        plan.check(&chain)?;
        undone.check(&plan, &chain)?;
        let mut proposal = Proposal {
            rebuilt,
            state,
            landmarks,
            orders,
            leaves_out,
            undoes_receipt,
            receipts,
            testimony: Testimony::of(&heard),
            council: proof,
            lost_council,
            last_decree,
            drops_pending,
            rooms,
            fork: sides.proof(&kept),
            ..Proposal::new(plan, heights)
        };
        if gives_up {
            // A report that is at odds with the plan is named by a review.
            proposal.drops = proposal.check_reports_and(&chain, &heard).unwrap_or_default();
            proposal.hand_over.plan.disputes_from = sides.disputed_from(&chain, &kept);
        }
        Ok(proposal)
    }

    /// Chooses the certified heights: those up to `best`, and any that damage had cut off from it.
    fn join_heights(&mut self, best: &Header) {
        // A liar may report the newest height alone. The graphs then give those between.
        let folders = self.reported.values().chain(self.unseated.iter().map(|(_, it)| it));
        let all = Vec::from_iter(folders.map(|it| &it.remains));
        for (own, state) in self.states.iter().filter(|(own, _)| own.height < best.height) {
            if self.pool.distance(own, best).is_none() {
                let run: Heights =
                    self.pool.down_from(own).take(1).chain(self.pool.after(own)).collect();
                let closing =
                    UnloggedGraph::close(&self.chain, run.all().last().map(|it| &**it), &all);
                if let Some(mut execution) = state.advance(&self.chain, &run) {
                    self.pool.add_guesses(&execute(&mut execution, &self.chain, &closing.heights));
                }
            }
        }
        self.states.retain(|(own, _)| self.pool.distance(own, best).is_some());
        let to_state = self.states.first().and_then(|(own, _)| self.pool.distance(own, best));
        let line = Vec::from_iter(self.pool.down_from(best));
        let find = |height| line.get(best.height.since(height) as usize).cloned();
        let usual = Heights::up_to(find(best.height), find).all().len();
        let count = usual.max(to_state.map_or(0, |at| at + 1));
        let later = self.pool.after(best).take_while(|_| self.wanted.is_none());
        self.heights = line[..count].iter().rev().cloned().chain(later).collect();
    }

    /// Refuses a reporter whose folder, which ends at `last`, does not lead to the best height.
    fn reaches(&self, validator: ValidatorId, last: Option<Header>) -> Result<(), Refusal> {
        let best = self.heights.last().expect("there is a base");
        let height = last.map(|last| last.height).unwrap_or_default();
        let digest = last.map_or(self.chain.id(), |last| last.digest());
        match self.heights.get(height + 1) {
            _ if digest == best.digest() => Ok(()),
            Some(next) if next.header().previous == digest => Ok(()),
            None if height < best.height => Err(Refusal::Behind { validator, height }),
            _ => Err(Refusal::WouldGiveUp { validator, height }),
        }
    }

    /// Refuses a plan that some reporter could not sign, for lack of the state at the `logged` base.
    fn check_state(&self, logged: &Header) -> Result<(), Refusal> {
        let is_on_the_way = |(height, digest): &(Height, Digest)| {
            self.heights.get(*height + 1).is_some_and(|next| next.header().previous == *digest)
                || self.heights.last().is_some_and(|last| last.digest() == *digest)
        };
        let all_have_it = self.reported.values().all(|it| it.starts.iter().any(is_on_the_way));
        let is_lacking = self.gives_up && self.states.is_empty() && !all_have_it;
        match self.reported.iter().find(|(_, it)| is_lacking && it.last == Some(*logged)) {
            Some((&holder, _)) => Err(Refusal::NoState { holder, height: logged.height }),
            None => Ok(()),
        }
    }

    /// A chosen height is the base. But if it is the last that its side of a fork has logged, it
    /// names that side, whose later payments are then kept.
    fn ends_at_wanted(&self) -> bool {
        let mut all = self.all_reported();
        all.any(|(_, it)| it.passes_wanted && it.last.as_ref() == self.heights.last())
    }

    /// What the graphs order above the logged heights, if the plan goes on from those.
    fn close(&self) -> Option<Closing> {
        let last = self.heights.all().last().filter(|_| !self.ends_at_wanted())?;
        // A folder that is higher, or of a fork's other side, has no say in what follows `last`.
        let is_on_side = |it: &&Reported| {
            it.last.is_none_or(|own| own.height <= last.height() && !self.heights.contradict(&own))
        };
        let folders = self.all_reported().map(|(_, it)| it);
        let side = Vec::from_iter(folders.filter(is_on_side).map(|it| &it.remains));
        Some(UnloggedGraph::close(&self.chain, Some(last), &side))
    }

    /// The heights above the logged ones that anyone may have seen, as far as they can be made.
    fn rebuild(&self, mut closing: Closing, execution: Option<&mut Execution>) -> Option<Rebuilt> {
        let last = self.heights.all().last()?;
        let whole = closing.heights.iter().take_while(|it| it.batches.is_some()).count();
        // A liar may hide the votes that decided a height, so every height counts, decided or not.
        let is_due = |it: &UnloggedHeight| self.wanted.is_none() || !self.gives_up || it.may_pay();
        let count = 1 + closing.heights[..whole].iter().rposition(is_due)?;
        closing.heights.truncate(count);

        let (heights, copied_from) = match execution {
            Some(execution) => (execute(execution, &self.chain, &closing.heights), None),
            None => self.best_copy(last.header(), &closing.heights)?,
        };
        heights.last()?;
        Some(Rebuilt {
            heights,
            remains: thinned(closing, &self.chain, last),
            copied_from,
            signatures: vec![],
        })
    }

    /// The most of `ordered` that some reporter has executed, and that reporter. Of those that got
    /// equally far, the largest group that agrees counts.
    fn best_copy(
        &self,
        last: &Header,
        ordered: &[UnloggedHeight],
    ) -> Option<(Heights, Option<ValidatorId>)> {
        let copy = |(id, reported): (&ValidatorId, &Reported)| {
            let find = |it: &UnloggedHeight| {
                reported.unlogged.get(it.height).filter(|record| it.is_ordered_in(record))
            };
            let heights = Heights::from_iter(ordered.iter().map_while(find));
            heights.check_after(last).is_ok().then_some((heights, Some(*id)))
        };
        let copies = Vec::from_iter(self.reported.iter().filter_map(copy));
        let votes = |it: &Heights| copies.iter().filter(|(of, _)| of.last() == it.last()).count();
        copies.iter().max_by_key(|(heights, _)| (heights.all().len(), votes(heights))).cloned()
    }
}
