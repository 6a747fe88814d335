//! Heights that no log holds, made again from the graphs and certified by a plan's signers.
//!
//! Invariants:
//! - A validator signs such a header only if it has ordered and executed that height itself.
//! - A plan that is abandoned leaves no false certificate. The old epoch could still decide
//!   otherwise a height that only the closing rule gives, so the signatures on that one count only
//!   once the plan is enacted.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::{
    Certificate, CertifiedHeader, Chain, Claim, HeightRecord, Kind, Plan, SecretKey, Signature,
    ValidatorId,
};
use tidewater_validator::{Computed, Execution, UnloggedGraph, UnloggedHeight};

use crate::ending::has_ended;
use crate::proposal::merge;
use crate::{Heights, Refusal};

/// The heights from a proposal's last certified one up to its base.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rebuilt {
    /// They have no certificates.
    pub heights: Heights,
    /// The vertices and parcels that order them.
    #[serde(with = "crate::in_hex::OfRemains")]
    pub remains: UnloggedGraph,
    /// The validator from whose report they were copied, unless the drafter executed them.
    pub copied_from: Option<ValidatorId>,
    /// Each signer's signatures on their headers, in rising order of seat.
    pub signatures: Vec<(ValidatorId, Vec<Signature>)>,
}

/// Executes `heights` until one lacks a parcel, or a decree has ended the epoch.
pub(crate) fn execute(
    execution: &mut Execution,
    chain: &Chain,
    heights: &[UnloggedHeight],
) -> Heights {
    let execute = |it: &UnloggedHeight| {
        let batches = it.batches.clone().filter(|_| !has_ended(execution, chain))?;
        let Computed { header, resume, batches, executed, .. } =
            execution.execute_with(it.time, batches, &it.doubts, it.resume.clone());
        let certified = Arc::new(CertifiedHeader { header, certificate: Certificate::default() });
        Some(Arc::new(HeightRecord { certified, resume, batches, results: executed.results }))
    };
    heights.iter().map_while(execute).collect()
}

impl Rebuilt {
    /// Orders and executes the heights again, on a ledger that stands at `last`.
    pub(crate) fn redo(
        &self,
        chain: &Chain,
        last: &HeightRecord,
        execution: &mut Execution,
    ) -> Result<(), Refusal> {
        let mut ordered = UnloggedGraph::close(chain, Some(last), &[&self.remains]).heights;
        ordered.truncate(self.heights.all().len());
        let is_true = execute(execution, chain, &ordered).last() == self.heights.last();
        is_true.then_some(()).ok_or(Refusal::FalselyRebuilt(self.copied_from))
    }

    /// Signs each header, once they have been [redone](Self::redo). `last` is the height before them,
    /// if the signer reached that on a ledger of its own.
    pub(crate) fn sign(
        &mut self,
        (chain, plan): (&Chain, &Plan),
        last: Option<&HeightRecord>,
        seat: ValidatorId,
        key: &SecretKey,
    ) {
        let ordered =
            last.map(|last| UnloggedGraph::close(chain, Some(last), &[&self.remains]).heights);
        let decided = ordered.iter().flatten().filter(|it| it.is_decided).count();
        let sign = |(at, record): (usize, &Arc<HeightRecord>)| match at < decided {
            true => key.sign(Kind::Header, chain, record.header().digest()),
            false => plan.sign_header(record.header().digest(), key),
        };
        let signatures = self.heights.all().iter().enumerate().map(sign).collect();
        merge(&mut self.signatures, &[(seat, signatures)]);
    }

    /// Drops each signer that has not truly signed every header.
    pub(crate) fn sift(&mut self, ending: &Chain, plan: &Plan) {
        let digests = Vec::from_iter(self.heights.all().iter().map(|it| it.header().digest()));
        self.signatures.retain(|(seat, signatures)| {
            let Some(key) = ending.validator_key(*seat) else { return false };
            let holds = |(digest, it): (&_, _)| {
                Claim::new(Kind::Header, ending, *digest, key, it).holds()
                    || plan.has_signed_header(*digest, key, it)
            };
            signatures.len() == digests.len() && digests.iter().zip(signatures).all(holds)
        });
        merge(&mut self.signatures, &[]);
    }

    /// The heights, each with the first `f + 1` signatures.
    pub(crate) fn certified(&self, ending: &Chain) -> impl Iterator<Item = Arc<HeightRecord>> {
        let needed = ending.committee().one_honest();
        self.heights.all().iter().enumerate().map(move |(at, record)| {
            let each =
                self.signatures.iter().filter_map(|(seat, all)| Some((*seat, *all.get(at)?)));
            let signatures = each.take(needed).collect();
            let certificate = Certificate { descendants: Vec::new(), signatures };
            let certified = Arc::new(CertifiedHeader { header: *record.header(), certificate });
            Arc::new(HeightRecord { certified, ..HeightRecord::clone(record) })
        })
    }
}
