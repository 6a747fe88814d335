//! What each reporter has signed of its report. A plan that gives heights up carries those
//! statements, which tell where each folder ends and which side of a fork it is of.
//!
//! A statement has only a digest of its report's graph, so a liar's junk never reaches the plan.
//! Signers judge by the graphs in the reports that they have at [`FirstHand`](crate::FirstHand).
//!
//! Invariant: a plan counts a validator as present only with the statement that it signed.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::{
    CertifiedHeader, Chain, Claim, Digest, Domain, Header, Height, HeightRecord, Kind,
    MAX_DESCENDANTS, SecretKey, Signature, ValidatorId, Wire,
};
use tidewater_validator::UnloggedGraph;

use crate::{Landmarks, Proposal, Refusal, Report};

const REPORT: Domain = Domain::new("tidewater/report");

/// What a report comes to, but for its vertices and parcels.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Statement {
    pub validator: ValidatorId,
    /// The digest of its attempt's name.
    attempt: Option<Digest>,
    /// The last of its heights.
    pub last: Option<Header>,
    /// The digest of its vertices and parcels, and of the state of the ordering at `last`.
    graph: Digest,
    /// Its landmarks, which tell its side of a fork.
    trail: Vec<(Height, Digest)>,
    /// Where its state stands. The slices that wait follow from the heights since.
    state_at: Option<Height>,
    /// The highest height that its own graph orders, and the highest of those with a parcel.
    orders_to: Option<Height>,
    pays_to: Option<Height>,
    signature: Option<Signature>,
}

impl Statement {
    pub(crate) fn of(report: &Report, chain: &Chain) -> Self {
        let heights = report.heights.all();
        let ordered =
            UnloggedGraph::close(chain, heights.last().map(|it| &**it), &[&report.remains]);
        let place = report.state.as_ref().and_then(|it| it.place_in(&report.heights));
        Self {
            validator: report.validator,
            attempt: report.attempt.as_ref().map(|name| REPORT.hash(name.as_bytes())),
            last: report.heights.last().copied(),
            graph: graph_digest(report),
            trail: report.landmarks.digests().collect(),
            state_at: place.map(|at| heights[at].height()),
            orders_to: ordered.heights.last().map(|it| it.height),
            pays_to: ordered.heights.iter().rfind(|it| it.may_pay()).map(|it| it.height),
            signature: report.signature,
        }
    }

    /// Whether it is of a fork's other side than the plan.
    pub(crate) fn has_parted_from(&self, proposal: &Proposal, chain: &Chain) -> bool {
        self.last.is_some_and(|own| proposal.heights.contradict(&own))
            || proposal.has_forked_from(&self.trail, chain)
    }

    pub(crate) fn is_signed(&self, chain: &Chain, token: Digest) -> bool {
        let key = chain.seat_of(self.validator).and_then(|seat| chain.validator_key(seat));
        key.zip(self.signature.as_ref()).is_some_and(|(key, signature)| {
            let digest = self.digest(chain, token);
            Claim::new(Kind::HandOver, chain, digest, key, signature).holds()
        })
    }

    /// What the reporter signs. Its domain keeps it from ever being a plan's digest.
    fn digest(&self, chain: &Chain, token: Digest) -> Digest {
        let mut bytes = ((chain.epoch_id(), token), (self.validator, self.last)).encode().to_vec();
        ((self.attempt, self.state_at), (self.orders_to, self.pays_to)).put(&mut bytes);
        self.graph.put(&mut bytes);
        self.trail.put(&mut bytes);
        REPORT.hash(&bytes)
    }
}

fn resume_of(report: &Report) -> Bytes {
    report.heights.all().last().map(|it| it.resume.clone()).unwrap_or_default()
}

fn graph_digest(report: &Report) -> Digest {
    let mut bytes = REPORT.hash(&resume_of(report)).encode().to_vec();
    for list in [&report.remains.vertices, &report.remains.parcels] {
        Vec::from_iter(list.iter().map(|it| REPORT.hash(it))).put(&mut bytes);
    }
    REPORT.hash(&bytes)
}

/// What a drafter or a signer keeps of a report that it holds.
pub(crate) struct Heard {
    pub said: Statement,
    pub remains: UnloggedGraph,
    /// The state of the ordering at its last height.
    resume: Bytes,
    /// Whether it is a seat's report for this attempt.
    pub is_current: bool,
    pub has_seat: bool,
}

impl Heard {
    pub(crate) fn of(
        report: &Report,
        is_current: bool,
        chain: &Chain,
        shared: &mut BTreeSet<Bytes>,
    ) -> Self {
        let mut remains = report.remains.clone();
        share(&mut remains, shared);
        let (said, has_seat) = (Statement::of(report, chain), report.has_seat_in(chain));
        let is_current = is_current && has_seat;
        Self { said, remains, resume: resume_of(report), is_current, has_seat }
    }

    /// Whether the `graphs` give every height from this reporter's last up to `end`, whole.
    fn leads_to(&self, end: Height, chain: &Chain, graphs: &[&UnloggedGraph]) -> bool {
        let Statement { last, orders_to, .. } = self.said;
        let Some(header) = last.filter(|_| orders_to >= Some(end)) else { return false };
        let count = end.since(header.height) as usize;
        let certified = CertifiedHeader { header, certificate: Default::default() }.into();
        let (resume, batches, results) = (self.resume.clone(), Vec::new(), Vec::new());
        let last = HeightRecord { certified, resume, batches, results };
        // The certificate of the height after them must serve for them all.
        count <= MAX_DESCENDANTS / 2 && {
            let ordered = UnloggedGraph::close(chain, Some(&last), graphs).heights;
            ordered.iter().take_while(|it| it.batches.is_some()).count() >= count
        }
    }
}

/// Has `remains` use the `shared` copy of each vertex and parcel, which most reports have alike.
pub(crate) fn share(remains: &mut UnloggedGraph, shared: &mut BTreeSet<Bytes>) {
    for bytes in remains.vertices.iter_mut().chain(&mut remains.parcels) {
        match shared.get(bytes) {
            Some(known) => *bytes = known.clone(),
            None => _ = shared.insert(bytes.clone()),
        }
    }
}

impl Report {
    /// The same, signed with its validator's `key`.
    pub fn signed(self, chain: &Chain, key: &SecretKey) -> Self {
        let chain = &chain.latest();
        let digest = Statement::of(&self, chain).digest(chain, self.token);
        Self { signature: Some(key.sign(Kind::HandOver, chain, digest)), ..self }
    }
}

/// Every reporter's signed statement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony(Vec<Statement>);

impl Testimony {
    pub(crate) fn of(reports: &[Heard]) -> Self {
        Self(reports.iter().filter(|it| it.has_seat).map(|it| it.said.clone()).collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What `validator` reported with `token`, if that is here as it was signed.
    fn open(&self, chain: &Chain, validator: ValidatorId, token: Digest) -> Option<&Statement> {
        self.0.iter().find(|it| it.validator == validator).filter(|it| it.is_signed(chain, token))
    }
}

impl Proposal {
    /// Holds a [checked](Self::check) plan to what its reporters signed. Gives the highest height
    /// with payments that they, or its drafter, say that it leaves out.
    ///
    /// A plan that gives nothing up needs none of this, since each of its signers has a whole folder.
    pub fn check_reports(&self, ending: &Chain) -> Result<Option<Height>, Refusal> {
        self.check_reports_and(ending, &[])
    }

    /// The same, also by the graphs of `more` reports that the caller holds.
    pub(crate) fn check_reports_and(
        &self,
        ending: &Chain,
        more: &[Heard],
    ) -> Result<Option<Height>, Refusal> {
        if !self.plan().gives_up {
            return Ok(None);
        }
        let bad = |validator, problem: &str| Refusal::BadReport {
            validator,
            problem: format!(
                "{problem}. Have someone else draft from new reports, and leave that one out only \
                 if this happens again"
            ),
        };
        let open = |&(validator, token): &(_, _)| {
            (self.testimony.open(ending, validator, token))
                .ok_or_else(|| bad(validator, "is not in the plan as that validator signed it"))
        };
        let carried: Vec<_> = self.plan().tokens.iter().map(open).collect::<Result<_, _>>()?;
        let is_unheard =
            |said: &&Statement| more.iter().all(|it| it.said.signature != said.signature);
        let mut all = Vec::from_iter(more.iter().map(|it| (&it.said, Some(it))));
        all.extend(carried.into_iter().filter(is_unheard).map(|said| (said, None)));

        let last = self.heights.all().last().expect("the proposal has been checked");
        let is_of_a_fork = |own: &Header, trail| {
            self.heights.contradict(own)
                || own.height > last.height()
                    && (ending.has_lost(own) || self.has_forked_from(trail, ending))
        };
        all.retain(|&(said, _)| said.last.is_none_or(|own| !is_of_a_fork(&own, &said.trail)));
        let held = all.iter().filter_map(|&(_, heard)| Some(&heard?.remains));
        let graphs = Vec::from_iter(held.chain(self.rebuilt.iter().map(|it| &it.remains)));

        let kept = self.heights.followed_by(self.rebuilt.as_ref());
        let state = self.state.as_ref().filter(|_| self.rebuilt.is_some());
        let place = state.and_then(|it| it.place_in(&self.heights));
        let state_at = place.map(|at| self.heights.all()[at].height());
        let mut dropped = self.drops.max(self.undoes_receipt);
        let below = self.heights.all()[0].height() - 1;
        for (said, heard) in all {
            let Some(own) = said.last else { continue };
            // Its folder has gone on since, or has been lost with all that led to the plan's state.
            let current = || more.iter().filter(|it| it.is_current).map(|it| &it.said);
            let is_lost = said.orders_to.max(Some(own.height)) < state_at
                && current().all(|it| it.signature != said.signature);
            let is_outdated = current().any(|other| {
                other.validator == said.validator
                    && other.last.map_or(is_lost, |it| it.height > own.height)
            });
            if own.height > last.height() {
                let logged = kept.leave_out_payments_of(&own).then_some(own.height);
                dropped = dropped.max(logged).max(said.pays_to);
            } else if own.height < below {
                // The heights between may then be in no log.
                let leads_there = heard.is_some_and(|it| it.leads_to(below, ending, &graphs));
                dropped = dropped.max(leads_there.then_some(below));
            } else if !is_outdated && said.state_at.is_some_and(|own| Some(own) < state_at) {
                let problem = "has a state below the plan's, which may hide part of a net";
                return Err(bad(said.validator, problem));
            }
        }

        let ordered = UnloggedGraph::close(ending, Some(last), &graphs).heights;
        let whole = self.left_out_of(&ordered).iter().take_while(|it| it.batches.is_some());
        Ok(dropped.max(whole.filter(|it| it.may_pay()).map(|it| it.height).max()))
    }

    /// What its reporters have truly signed.
    pub(crate) fn statements(&self, ending: &Chain) -> impl Iterator<Item = &Statement> {
        let open = |&(id, token): &(_, _)| self.testimony.open(ending, id, token);
        self.plan().tokens.iter().filter_map(open)
    }

    /// Those of its landmarks that `f + 1` reporters of the kept side have signed. Any other may be
    /// of a fork's lost side, whose certificates are as true.
    pub(crate) fn vouched_landmarks(&self, ending: &Chain) -> Landmarks {
        let is_kept =
            |own: Header| self.heights.get(own.height).is_some_and(|it| *it.header() == own);
        let mut all = Vec::from_iter(self.statements(ending));
        all.retain(|said| said.last.is_some_and(is_kept));
        self.landmarks.filtered(|header| {
            let mark = (header.height, header.digest());
            all.iter().filter(|said| said.trail.contains(&mark)).count()
                >= ending.committee().one_honest()
        })
    }

    /// Whether a certified header of the plan contradicts one of `trail`.
    fn has_forked_from(&self, trail: &[(Height, Digest)], ending: &Chain) -> bool {
        let mut landmarks = Landmarks::default();
        landmarks.merge(&self.landmarks, ending);
        let heights = self.heights.all().iter().map(|it| (it.height(), it.header().digest()));
        // The lost side of an earlier epoch's fork has true certificates too.
        let recent = landmarks.digests().filter(|it| it.0 > ending.base_height());
        (heights.chain(recent))
            .any(|(height, digest)| trail.iter().any(|it| it.0 == height && it.1 != digest))
    }
}
