//! Choosing a hand-over's base from the validators' reports.
//!
//! A signature seals its folder for good. So this refuses whatever the signers later would, while
//! every validator can still be started again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::{Chain, Digest, Header, Height, Plan, ValidatorId};

use crate::{Heights, Proposal, Refusal};

/// What one stopped validator says of its folder. It is not signed, and only its heights prove
/// anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    /// Whose folder.
    pub validator: ValidatorId,
    /// The digest of the hand-over that began its epoch, or the chain id.
    pub previous: Digest,
    /// Its new token.
    pub token: Digest,
    /// Whether it shows that nothing was paid above its last height.
    pub drained: bool,
    /// Why not, if not.
    pub problem: Option<String>,
    /// The lowest height at which it can rebuild the state.
    pub replays_from: Height,
    /// The heights up to the highest at which it can.
    pub heights: Heights,
}

/// A plan in the making. It takes one report at a time, and keeps the heights of only one.
pub struct Draft {
    chain: Chain,
    wanted: Option<Height>,
    gives_up: bool,
    /// Each reporter's token and last header.
    reported: BTreeMap<ValidatorId, (Digest, Option<Header>)>,
    /// They end with the best base so far.
    heights: Heights,
}

impl Draft {
    /// Begins a plan to end the latest epoch at the highest height reported, or at `height`. If two
    /// reports differ there, the one that is added first counts.
    ///
    /// With `gives_up`, the reports need not be drained, and need not agree with the base.
    pub fn new(chain: &Chain, height: Option<Height>, gives_up: bool) -> Self {
        let (reported, heights) = (BTreeMap::new(), Heights::default());
        Self { chain: chain.latest(), wanted: height, gives_up, reported, heights }
    }

    /// Takes one validator's report.
    pub fn add(&mut self, report: Report) -> Result<(), Refusal> {
        let Report { validator, previous, token, drained, problem, replays_from, heights } = report;
        let bad = |problem: &str| Refusal::BadReport { validator, problem: problem.into() };
        if previous != self.chain.epoch_id() || self.chain.seat_of(validator).is_none() {
            return Err(bad("is of another chain or epoch; check the genesis and the epochs file"));
        } else if self.reported.insert(validator, (token, heights.last().copied())).is_some() {
            return Err(bad("is given twice; give only its latest"));
        } else if !drained && !self.gives_up {
            let problem = problem.unwrap_or_default().escape_debug().to_string();
            return Err(Refusal::NotDrained { validator, problem });
        }

        let offered = self.wanted.or(heights.last().map(|last| last.height));
        let best = self.heights.last().map(|base| base.height);
        if offered > best && offered >= Some(replays_from) {
            self.heights =
                Heights::up_to(offered.and_then(|at| heights.get(at)), |at| heights.get(at));
            let verified =
                self.heights.all().iter().try_for_each(|it| it.verify_unanchored(&self.chain));
            verified.map_err(|why| bad(&format!("is false: {why}")))?;
        }
        Ok(())
    }

    /// The plan, with no signature. It changes nothing in the charter but the epoch and the version.
    pub fn finish(self) -> Result<Proposal, Refusal> {
        let Self { chain, wanted, gives_up, reported, mut heights } = self;
        let (found, needed) = (reported.len(), chain.committee().quorum());
        if found < needed {
            return Err(Refusal::TooFew { what: "validators' reports", found, needed });
        }
        let base = *heights.last().ok_or(Refusal::NoBase(wanted))?;
        for (&validator, (_, last)) in reported.iter().filter(|_| !gives_up) {
            let height = last.map(|last| last.height).unwrap_or_default();
            let digest = last.map_or(chain.id(), |last| last.digest());
            match heights.get(height + 1) {
                _ if digest == base.digest() => {}
                Some(next) if next.header().previous == digest => {}
                None if height < base.height => return Err(Refusal::Behind { validator, height }),
                _ => return Err(Refusal::WouldGiveUp { validator, height }),
            }
        }
        // A plan is copied once for each signer, so it carries no trades that all of them have.
        let heights_held = reported.values().map(|(_, last)| last.map(|last| last.height));
        if let Some(held) = heights_held.min().flatten().filter(|_| !gives_up) {
            heights.drop_batches_up_to(held);
        }
        let tokens =
            reported.into_iter().map(|(validator, (token, _))| (validator, token)).collect();
        let proposal =
            Proposal::new(Plan { gives_up, tokens, ..Plan::after(&chain, base) }, heights);
        proposal.plan().check(&chain)?;
        Ok(proposal)
    }
}
