//! Proofs of equivocation as people need them: by validator's number, and for longer than an epoch.
//!
//! Ordering stops holding a proof against its author after [a few minutes](crate::peers), and at the
//! end of its epoch. Only the council can do more, and it takes days. So the [`Dossier`] keeps the
//! latest proof against each validator for good, and the driver keeps that on disk.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Equivocation;
use tidewater_types::{Chain, Epoch, Member, PublicKey, Round, ValidatorId, Wire};

use crate::Number;

/// Proof that a validator signed two different vertices for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Evidence {
    /// Its number.
    pub validator: ValidatorId,
    /// The epoch in which it did so.
    pub epoch: Epoch,
    /// The round of that epoch.
    pub round: Round,
    /// Both signatures, in hexadecimal.
    pub proof: String,
}

impl Evidence {
    /// The member against whom it holds, or what is wrong with it. `chain` must know its epoch.
    pub fn verify(&self, chain: &Chain) -> Result<Member, &'static str> {
        self.open(chain).map(|(member, _)| member)
    }

    fn open(&self, chain: &Chain) -> Result<(Member, Equivocation), &'static str> {
        let chain = chain.in_epoch(self.epoch).ok_or("its epoch is not known")?;
        let proof = hex::decode(&self.proof).ok();
        let proof = proof.and_then(|bytes| Equivocation::decode(&bytes.into()).ok());
        let proof = proof.filter(|it| it.holds(&chain)).ok_or("its proof is false")?;
        let (number, member) = &chain.charter().validators[proof.slot().author.index()];
        let is_named = (*number, proof.slot().round) == (self.validator, self.round);
        is_named.then(|| (member.clone(), proof)).ok_or("it names another validator or round")
    }
}

/// The latest evidence against each number, with the key that it is against.
#[derive(Default)]
pub(crate) struct Dossier(BTreeMap<Number, (PublicKey, Evidence)>);

impl Dossier {
    /// Takes a true proof of the epoch that `chain` is in.
    pub(crate) fn add(&mut self, proof: &Equivocation, chain: &Chain) {
        let (validator, member) = &chain.charter().validators[proof.slot().author.index()];
        let (round, proof) = (proof.slot().round, hex::encode(proof.encode()));
        tracing::warn!(peer = %validator, %round, "convicted: a validator signed twins");
        let evidence = Evidence { validator: *validator, epoch: chain.epoch(), round, proof };
        self.0.insert(Number(*validator), (member.key.clone(), evidence));
    }

    /// Takes what was kept, if it is true. It gives the proof if that is of `chain`'s own epoch.
    pub(crate) fn restore(&mut self, evidence: Evidence, chain: &Chain) -> Option<Equivocation> {
        let ((member, proof), epoch) = (evidence.open(chain).ok()?, evidence.epoch);
        self.0.insert(Number(evidence.validator), (member.key, evidence));
        (epoch == chain.epoch()).then_some(proof)
    }

    /// Whether it has any against the key that now sits under `number`.
    pub(crate) fn convicts(&self, number: Number, chain: &Chain) -> bool {
        let both = self.0.get(&number).zip(chain.charter().validator(number.0));
        both.is_some_and(|((key, _), member)| *key == member.key)
    }

    pub(crate) fn all(&self) -> Vec<Evidence> {
        self.0.values().map(|(_, evidence)| evidence.clone()).collect()
    }
}
