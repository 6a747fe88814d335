//! A plan on its way round the signers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::{
    Chain, Claim, HandOver, Kind, Plan, ProofError, PublicKey, SecretKey, Signature, ValidatorId,
};

use crate::{Heights, Refusal};

/// A plan, the signatures on it so far, and the heights that lead to its base.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The plan, with too few signatures or enough.
    pub hand_over: HandOver,
    /// They end with the base.
    pub heights: Heights,
}

impl Proposal {
    pub(crate) fn new(plan: Plan, heights: Heights) -> Self {
        Self {
            hand_over: HandOver { plan, validators: Vec::new(), councillors: Vec::new() },
            heights,
        }
    }

    /// The plan.
    pub fn plan(&self) -> &Plan {
        &self.hand_over.plan
    }

    /// Checks the plan and its heights, but no signature on the plan. Gives the epoch that it ends.
    pub fn check(&self, chain: &Chain) -> Result<Chain, Refusal> {
        let epoch = self.plan().epoch() - 1;
        let ending = chain.in_epoch(epoch).ok_or(ProofError::UnknownEpoch(epoch))?;
        self.plan().check(&ending)?;
        if self.heights.last() != Some(&self.plan().base) {
            return Err(ProofError::BadHandOver("does not show its base to be certified").into());
        }
        self.heights.verify(chain)?;
        Ok(ending)
    }

    /// The validators that gave no report.
    pub fn absent(&self, ending: &Chain) -> Vec<ValidatorId> {
        let has_reported = |id: &ValidatorId| self.plan().tokens.iter().any(|(of, _)| of == id);
        ending.charter().validator_set().iter().filter(|id| !has_reported(id)).collect()
    }

    /// With this many signatures missing, some honest signer still held every ordered parcel. Each
    /// is on `least_acks` disks, of which `f` may be liars'.
    pub fn safely_absent(ending: &Chain) -> usize {
        ending.protocol().least_acks(ending.committee()) - ending.committee().one_honest()
    }

    /// Adds a councillor's signature, and gives that councillor's number.
    pub fn approve(&mut self, chain: &Chain, key: &SecretKey) -> Result<u8, Refusal> {
        let ending = self.check(chain)?;
        let number =
            ending.charter().councillor_of(&key.public()).ok_or(Refusal::NotACouncillor)?;
        let signature = self.plan().sign(chain, key);
        merge(&mut self.hand_over.councillors, &[(number, signature)]);
        Ok(number)
    }

    /// [Checks](Self::check) a copy that has come from a signer, and drops its false signatures. A
    /// liar could otherwise spoil a hand-over for which a quorum has already sealed its folders.
    pub fn sifted(mut self, chain: &Chain) -> Result<Self, Refusal> {
        let ending = self.check(chain)?;
        let HandOver { plan, validators, councillors } = &mut self.hand_over;
        let (digest, council) = (plan.digest(), &ending.charter().councillors);
        let is_true = |key: Option<&PublicKey>, signature: &Signature| {
            key.is_some_and(|key| Claim::new(Kind::HandOver, chain, digest, key, signature).holds())
        };
        validators.retain(|(id, signature)| is_true(ending.validator_key(*id), signature));
        councillors.retain(|(at, signature)| {
            is_true(council.get(usize::from(*at)).map(|member| &member.key), signature)
        });
        merge(validators, &[]);
        merge(councillors, &[]);
        Ok(self)
    }

    /// Adds the signatures of a copy that has been [sifted](Self::sifted).
    pub fn merge(&mut self, copy: &HandOver) -> Result<(), Refusal> {
        if copy.plan != *self.plan() {
            return Err(Refusal::OtherPlan(self.plan().digest(), copy.plan.digest()));
        }
        merge(&mut self.hand_over.validators, &copy.validators);
        merge(&mut self.hand_over.councillors, &copy.councillors);
        Ok(())
    }

    /// Has `chain` follow the hand-over, if [enough](Self::count_signers) have signed it.
    pub fn enact(&self, chain: &Chain, allow_absent: bool) -> Result<(), Refusal> {
        self.count_signers(chain, self.hand_over.validators.len(), allow_absent)?;
        chain.follow(self.hand_over.clone().into())?;
        Ok(())
    }

    /// Refuses unless so many `validators`, and the councillors who have signed, are enough.
    ///
    /// A plan that gives nothing up says that nothing was paid above its base. Unless the caller
    /// will `allow_absent`, enough must sign for that to hold against `f` liars.
    pub fn count_signers(
        &self,
        chain: &Chain,
        validators: usize,
        allow_absent: bool,
    ) -> Result<(), Refusal> {
        let ending = self.check(chain)?;
        let HandOver { plan, councillors, .. } = &self.hand_over;
        for (what, found, needed) in [
            ("validators' signatures", validators, ending.committee().quorum()),
            ("councillors' signatures", councillors.len(), ending.charter().threshold.into()),
        ] {
            if found < needed {
                return Err(Refusal::TooFew { what, found, needed });
            }
        }
        let absent = ending.committee().size().saturating_sub(validators);
        let most = Self::safely_absent(&ending);
        if absent > most && !plan.gives_up && !allow_absent {
            return Err(Refusal::TooManyAbsent { absent, most });
        }
        Ok(())
    }
}

/// Leaves one signature for each signer, in rising order.
pub(crate) fn merge<Id: Copy + Ord>(into: &mut Vec<(Id, Signature)>, more: &[(Id, Signature)]) {
    *into = BTreeMap::from_iter(into.iter().chain(more).copied()).into_iter().collect();
}
