//! Checking signatures: alone, together, and in groups that each stand or fall whole.
//!
//! Invariant: whatever is false, no call makes more than twice as many checks as it has claims.
//! Halving a failed batch until every false signature is found would break that: a liar whose
//! signatures are all false would be paid for at every level.

use std::cell::Cell;
use std::fmt;

use ed25519_zebra::batch;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::keys::{message, statement};
use crate::verdicts::{self, REMEMBERS_VERDICTS, Transcript};
use crate::{Chain, Digest, Domain, Kind, PublicKey, Signature};

const WEIGHTS: Domain = Domain::new("tidewater/signature-weights");
/// Fewer claims than this are quicker to check one by one.
const WORTH_COMBINING: usize = 3;

/// A quicker way to confirm good signatures, which [`Chain::accelerate`] lets a test chain use.
pub trait Accelerator: fmt::Debug + Send + Sync {
    /// Says of each signature whether it is certainly good. The rest go to ed25519-zebra, so
    /// nothing is refused on an accelerator's word.
    fn confirm(&self, signatures: &[Signed<'_>]) -> Vec<bool>;
}

/// One signature. Its message is the namespace's length in a byte, the namespace, and the statement.
#[derive(Clone, Copy)]
pub struct Signed<'a> {
    /// The key that should have signed.
    pub key: &'a PublicKey,
    /// 64 bytes.
    pub signature: &'a [u8],
    /// The name of its [`Kind`].
    pub namespace: &'a [u8],
    /// The chain, the epoch and the digest.
    pub statement: &'a [u8],
}

/// The claim that a key signed a digest.
pub struct Claim<'a> {
    kind: Kind,
    key: &'a PublicKey,
    statement: [u8; 72],
    signature: Signature,
    accelerator: Option<&'a dyn Accelerator>,
}

impl<'a> Claim<'a> {
    /// States the claim, without checking it.
    pub fn new(
        kind: Kind,
        chain: &'a Chain,
        digest: Digest,
        key: &'a PublicKey,
        signature: &Signature,
    ) -> Self {
        let statement = kind.statement(chain, digest);
        Self { kind, key, statement, signature: *signature, accelerator: chain.accelerator() }
    }

    /// The same for a signature that is as good in one epoch as in another.
    pub(crate) fn timeless(
        kind: Kind,
        chain: Digest,
        digest: Digest,
        key: &'a PublicKey,
        signature: &Signature,
    ) -> Self {
        let statement = statement(chain, digest);
        Self { kind, key, statement, signature: *signature, accelerator: None }
    }

    /// Checks this claim alone.
    pub fn holds(&self) -> bool {
        Effort::spend(Effort { alone: 1, together: 0 });
        Self::unconfirmed(&[self]).is_empty() || self.verify()
    }

    /// Checks claims together, at about half the cost of checking each.
    pub fn all_hold(claims: &[Self]) -> bool {
        Self::hold_together(&Vec::from_iter(claims))
    }

    /// Says of each group whether all of its claims hold. An empty group does.
    ///
    /// A group is what one sender answers for, so nothing is spent on finding out which of its
    /// claims is false. All are checked together, and if that fails, each group by itself.
    pub fn which_groups_hold(groups: &[impl AsRef<[Self]>]) -> Vec<bool> {
        let groups = groups.iter().map(AsRef::as_ref);
        let all: Vec<_> = groups.clone().flatten().collect();
        let worth_combining =
            all.len() >= WORTH_COMBINING && groups.clone().all(|group| group.len() < all.len());
        let all_hold = worth_combining && Self::hold_together(&all);
        groups.map(|group| all_hold || Self::all_hold(group)).collect()
    }

    /// Says which claims hold, where each is a group of its own.
    pub fn which_hold(claims: &[Self]) -> Vec<bool> {
        Self::which_groups_hold(&Vec::from_iter(claims.chunks(1)))
    }

    /// The index of the first claim that does not hold, for an error that must name it.
    pub fn first_false(claims: &[Self]) -> Option<usize> {
        if Self::all_hold(claims) {
            return None;
        }
        // Only one half is ever followed, so all the halves come to one more pass.
        let mut suspects = 0..claims.len();
        while suspects.len() > 1 {
            let middle = suspects.start + suspects.len() / 2;
            if Self::all_hold(&claims[suspects.start..middle]) {
                suspects.start = middle;
            } else {
                suspects.end = middle;
            }
        }
        Some(suspects.start)
    }

    pub(crate) fn transcript(&self) -> Transcript {
        let mut transcript = [self.kind as u8; _];
        transcript[1..33].copy_from_slice(&self.key.to_bytes());
        transcript[33..105].copy_from_slice(&self.statement);
        transcript[105..].copy_from_slice(&self.signature.0);
        transcript
    }

    fn verify(&self) -> bool {
        if REMEMBERS_VERDICTS && verdicts::is_known_good(&self.transcript()) {
            return true;
        }
        let holds = self.key.verifies(&message(self.kind, &self.statement), &self.signature);
        if REMEMBERS_VERDICTS && holds {
            verdicts::remember_good(self.transcript());
        }
        holds
    }

    fn hold_together(claims: &[&Self]) -> bool {
        if claims.len() < WORTH_COMBINING {
            return claims.iter().all(|claim| claim.holds());
        }
        Effort::spend(Effort { alone: 0, together: claims.len() as u64 });
        if REMEMBERS_VERDICTS {
            return claims.iter().all(|claim| claim.verify());
        }
        match &Self::unconfirmed(claims)[..] {
            few if few.len() < WORTH_COMBINING => few.iter().all(|claim| claim.verify()),
            many => Self::verify_combined(many),
        }
    }

    /// The claims that are left for the library, once the chain's accelerator has been tried.
    fn unconfirmed<'b>(claims: &[&'b Self]) -> Vec<&'b Self> {
        let Some(accelerator) = claims.first().and_then(|claim| claim.accelerator) else {
            return claims.to_vec();
        };
        let confirmed =
            accelerator.confirm(&Vec::from_iter(claims.iter().map(|claim| claim.signed())));
        claims.iter().zip(confirmed).filter(|(_, good)| !good).map(|(claim, _)| *claim).collect()
    }

    fn signed(&self) -> Signed<'_> {
        let Self { kind, key, statement, signature, .. } = self;
        Signed { key, signature: &signature.0, namespace: kind.namespace(), statement }
    }

    fn verify_combined(claims: &[&Self]) -> bool {
        // The weights of the combined equation must be unknown to whoever chose the signatures.
        // Deriving them from all the claims does that without a source of randomness.
        let transcripts: Vec<_> = claims.iter().map(|claim| claim.transcript()).collect();
        let mut verifier = batch::Verifier::new();
        for Self { kind, key, statement, signature, .. } in claims {
            verifier.queue((key.to_bytes().into(), signature.0.into(), &message(*kind, statement)));
        }
        verifier.verify(ChaCha20Rng::from_seed(WEIGHTS.hash(transcripts.as_flattened()).0)).is_ok()
    }
}

/// A count of signature checks, by which their cost can be judged without a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effort {
    /// Checks of one signature by itself.
    pub alone: u64,
    /// Signatures that were part of a combined check.
    pub together: u64,
}

thread_local! {
    static SPENT: Cell<Effort> = const { Cell::new(Effort { alone: 0, together: 0 }) };
}

impl Effort {
    /// Does `work`, and counts the checks that it makes on this thread.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let (before, result, after) = (SPENT.get(), work(), SPENT.get());
        let (alone, together) = (after.alone - before.alone, after.together - before.together);
        (result, Self { alone, together })
    }

    /// Checks of both kinds.
    pub fn total(self) -> u64 {
        self.alone + self.together
    }

    fn spend(more: Self) {
        let Self { alone, together } = SPENT.get();
        SPENT.set(Self { alone: alone + more.alone, together: together + more.together });
    }
}
