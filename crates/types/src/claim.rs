//! Checking signatures: alone, together, and in groups that each stand or fall whole.
//!
//! Invariant: whatever is false, no call makes more than twice as many checks as it has claims.
//! Halving a failed lot until every false signature is found would break that: a liar whose
//! signatures are all false would be paid for at every level.

use std::cell::Cell;

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as ed25519;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::keys::{from_array, statement};
use crate::tables::{Signed, Tables};
use crate::verdicts::{self, REMEMBERS_VERDICTS, Transcript};
use crate::{Chain, Digest, Domain, Kind, PublicKey, Signature};

const WEIGHTS: Domain = Domain::new("tidewater/signature-weights");
/// Fewer claims than this are quicker to check one by one.
const WORTH_COMBINING: usize = 3;
/// With this many, the library is as quick as the tables, which false claims would only add to.
const TOO_MANY_FOR_TABLES: usize = 256;

/// The claim that a key signed a digest.
pub struct Claim<'a> {
    kind: Kind,
    key: &'a PublicKey,
    statement: [u8; 72],
    signature: ed25519::Signature,
    tables: Option<&'a Tables>,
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
        let statement = statement(chain.id(), digest);
        Self { kind, key, statement, signature: from_array(&signature.0), tables: chain.tables() }
    }

    /// Whether this processor gains by [`Chain::tabulate_keys`]. With AVX-512 the library checks
    /// eight signatures side by side, and without it takes four times as long.
    pub fn are_quicker_from_tables() -> bool {
        #[cfg(target_arch = "x86_64")]
        return !std::arch::is_x86_feature_detected!("avx512ifma");
        #[cfg(not(target_arch = "x86_64"))]
        true
    }

    /// Checks this claim alone.
    pub fn holds(&self) -> bool {
        Effort::spend(Effort { alone: 1, together: 0 });
        Self::unconfirmed(&[self]).is_empty() || self.verify()
    }

    /// Checks claims together, at about a third of the cost of checking each.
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
        transcript[1..33].copy_from_slice(&self.key.0);
        transcript[33..105].copy_from_slice(&self.statement);
        transcript[105..].copy_from_slice(&self.signature);
        transcript
    }

    fn verify(&self) -> bool {
        if REMEMBERS_VERDICTS && verdicts::is_known_good(&self.transcript()) {
            return true;
        }
        let holds = self.key.0.verify(self.kind.namespace(), &self.statement, &self.signature);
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

    /// The claims that are left for the library, once the chain's tables have been tried.
    fn unconfirmed<'b>(claims: &[&'b Self]) -> Vec<&'b Self> {
        let tables = claims.first().and_then(|claim| claim.tables);
        let Some(tables) = tables.filter(|_| claims.len() < TOO_MANY_FOR_TABLES) else {
            return claims.to_vec();
        };
        let confirmed = tables.confirm(&Vec::from_iter(claims.iter().map(|claim| claim.signed())));
        claims.iter().zip(confirmed).filter(|(_, good)| !good).map(|(claim, _)| *claim).collect()
    }

    fn signed(&self) -> Signed<'_> {
        let Self { kind, key, statement, signature, .. } = self;
        Signed { key, signature, namespace: kind.namespace(), statement }
    }

    fn verify_combined(claims: &[&Self]) -> bool {
        // The weights of the combined equation must be unknown to whoever chose the signatures.
        // Deriving them from all the claims does that without a source of randomness.
        let transcripts: Vec<_> = claims.iter().map(|claim| claim.transcript()).collect();
        ed25519::VerifyingKey::verify_batch(
            &mut ChaCha20Rng::from_seed(WEIGHTS.hash(transcripts.as_flattened()).0),
            claims,
            |_, claim| BatchEntry {
                namespace: claim.kind.namespace(),
                message: &claim.statement,
                public_key: &claim.key.0,
                signature: &claim.signature,
            },
            &commonware_parallel::Sequential,
        )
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
